package io.regionstore.kafka;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Tells when a task may have lost its partitions without a revocation, so that its rows could
 * replace later ones of the next owner. Connect calls a running task many times per second. After a
 * longer interval, the consumer's session may have expired, and the task writes nothing until the
 * broker has confirmed its membership.
 *
 * <p>Confined to the task's thread, except for {@link #isUnconfirmed}.
 */
final class OwnershipGuard {
  /** A broker's minimum session timeout of 6 s, less the default heartbeat interval. */
  static final Duration MAX_CALL_INTERVAL = Duration.ofSeconds(3);

  /** Only the wall clock may count the suspend of a machine. */
  private record Activity(long monotonicNanos, long wallMillis, boolean isConfirmed) {
    boolean isConfirmedAt(long nowNanos, long nowMillis) {
      return isConfirmed
          && nowNanos - monotonicNanos < MAX_CALL_INTERVAL.toNanos()
          && nowMillis - wallMillis < MAX_CALL_INTERVAL.toMillis();
    }
  }

  private volatile Activity lastActivity =
      new Activity(System.nanoTime(), System.currentTimeMillis(), /* isConfirmed= */ true);

  boolean isUnconfirmed() {
    return !lastActivity.isConfirmedAt(System.nanoTime(), System.currentTimeMillis());
  }

  void recordActivity() {
    long nowNanos = System.nanoTime();
    long nowMillis = System.currentTimeMillis();
    lastActivity =
        new Activity(nowNanos, nowMillis, lastActivity.isConfirmedAt(nowNanos, nowMillis));
  }

  /** A confirmation counts from its start, since the process may be paused before its response. */
  void confirmIfNeeded(BooleanSupplier confirmation) {
    recordActivity();
    Activity start = lastActivity;
    if (!start.isConfirmed && confirmation.getAsBoolean()) {
      lastActivity = new Activity(start.monotonicNanos, start.wallMillis, /* isConfirmed= */ true);
      recordActivity();
    }
  }
}
