package io.regionstore.runtime;

import java.util.concurrent.CompletableFuture;

/** A server role. Both methods are called once, on the event loop. */
public interface Service {
  /** Starts the role. The future fails, with a message for the operator, if it cannot run. */
  CompletableFuture<Void> start();

  /** Hands the role's work to other processes where possible. The process exits afterwards. */
  CompletableFuture<Void> stop();
}
