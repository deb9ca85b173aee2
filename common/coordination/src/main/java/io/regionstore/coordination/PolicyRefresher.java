package io.regionstore.coordination;

import io.regionstore.runtime.Futures;
import java.util.concurrent.CompletableFuture;

/** Brings a process's copy of the clients' rights up to date. */
public interface PolicyRefresher {
  /** For a process without TLS, which enforces no rights. */
  PolicyRefresher NONE = _ -> Futures.completedVoid();

  /**
   * Completes once the process enforces every change that was stored before this call. It makes one
   * attempt, with the event loop and the coordination store of {@code context}, so that a failover
   * waits for no second session.
   */
  CompletableFuture<Void> refreshPolicy(ProcessContext context);
}
