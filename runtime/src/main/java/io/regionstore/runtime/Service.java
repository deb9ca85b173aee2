package io.regionstore.runtime;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A server role. Its methods run on the event loop, {@link #start} and {@link #stop} only once. */
public interface Service {
  /** Starts the role. The future fails, with a message for the operator, if it cannot run. */
  CompletableFuture<Void> start();

  /** Hands the role's work to other processes where possible. The process exits afterwards. */
  CompletableFuture<Void> stop();

  /** Says why the role cannot do its work now. Empty if it is ready. */
  default Optional<String> findUnreadyReason() {
    return Optional.empty();
  }

  /** Reports the role's own metrics. */
  default void reportMetrics(MetricSink sink) {}
}
