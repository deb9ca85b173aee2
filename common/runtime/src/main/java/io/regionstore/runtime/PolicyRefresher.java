package io.regionstore.runtime;

import java.util.concurrent.CompletableFuture;

/** Brings a process's copy of the clients' rights up to date. Thread-safe. */
public interface PolicyRefresher {
  /** For a process without TLS, which enforces no rights. */
  PolicyRefresher NONE = loop -> Futures.completedVoid();

  /**
   * Completes on {@code loop} once the process enforces every change that was stored before this
   * call. It makes one attempt.
   */
  CompletableFuture<Void> refreshPolicy(EventLoop loop);
}
