package io.regionstore.runtime;

import java.util.Collection;
import java.util.List;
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

  /** Returns whether the service works, but is not ready for its share of the load yet. */
  default boolean isWarmingUp() {
    return false;
  }

  /** Returns the absent processes without which a recovery in this role cannot proceed. */
  default Collection<String> getAwaitedNodeNames() {
    return List.of();
  }

  /** Returns the file servers whose replaced or lost disks a recovery in this role needs. */
  default Collection<String> getAwaitedDiskServerNames() {
    return List.of();
  }

  /** Returns whether the process uses TLS with a certificate outside its validity period. */
  default boolean hasInvalidCertificate() {
    return false;
  }

  /** Returns whether the process owns regions although its certificate is invalid. */
  default boolean hasUnreachableRegions() {
    return false;
  }

  /** Returns whether the unready reason is that the coordinators are older than a file server. */
  default boolean isHaltedByRollback() {
    return false;
  }

  /** Reports the role's own metrics. */
  default void reportMetrics(MetricSink sink) {}
}
