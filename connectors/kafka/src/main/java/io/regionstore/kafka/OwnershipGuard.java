package io.regionstore.kafka;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells when a task may have lost its partitions without a revocation, so that its rows could
 * replace later ones of the next owner. A worker that is paused, or reaches no broker, does not
 * learn that its session has expired. So the task writes only under a lease, which starts when it
 * asks the broker to confirm its membership.
 *
 * <p>Confined to the task's thread, except for {@link #isUnconfirmed}.
 */
final class OwnershipGuard {
  /** Below a broker's minimum session timeout of 6 s. A confirmation restarts that timeout. */
  static final Duration LEASE_DURATION = Duration.ofSeconds(5);

  /** Leaves the rest of the lease to the task's longest waits between two renewals. */
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);

  /** Only the wall clock may count the suspend of a machine. */
  private record ClockReading(long monotonicNanos, long wallMillis) {
    boolean hasElapsed(Duration duration) {
      return System.nanoTime() - monotonicNanos >= duration.toNanos()
          || System.currentTimeMillis() - wallMillis >= duration.toMillis();
    }
  }

  private volatile @Nullable ClockReading leaseStart;

  boolean isUnconfirmed() {
    return !hasLeaseYoungerThan(LEASE_DURATION);
  }

  /** A confirmation counts from its start, since the process may be paused before its response. */
  void confirmIfNeeded(BooleanSupplier confirmation) {
    var start = new ClockReading(System.nanoTime(), System.currentTimeMillis());
    if (!hasLeaseYoungerThan(RENEWAL_INTERVAL) && confirmation.getAsBoolean()) {
      leaseStart = start;
    }
  }

  private boolean hasLeaseYoungerThan(Duration maxAge) {
    ClockReading start = leaseStart;
    return start != null && !start.hasElapsed(maxAge);
  }
}
