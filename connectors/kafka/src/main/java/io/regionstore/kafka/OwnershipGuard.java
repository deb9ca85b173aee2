package io.regionstore.kafka;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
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

  /** Both durations count from {@code start}. */
  private record Lease(ClockReading start, Duration duration, Duration renewalDelay) {}

  private final Duration maxLeaseDuration;
  private volatile @Nullable Lease lease;

  /** A slow confirmation extends its lease beyond {@link #LEASE_DURATION}, to this maximum. */
  OwnershipGuard(Duration maxLeaseDuration) {
    this.maxLeaseDuration = Collections.max(List.of(LEASE_DURATION, maxLeaseDuration));
  }

  boolean isUnconfirmed() {
    Lease current = lease;
    return current == null || current.start.hasElapsed(current.duration);
  }

  /**
   * A lease counts from the start of its confirmation, since the process may be paused before the
   * response. The task consumes nothing during a confirmation, so the next one is due only after it
   * has had as much time to consume. The lease covers all three intervals.
   *
   * @param confirmation takes its timeout, and returns whether the broker has confirmed
   */
  void confirmIfNeeded(Predicate<Duration> confirmation) {
    Lease current = lease;
    if (current != null && !current.start.hasElapsed(current.renewalDelay) && !isUnconfirmed()) {
      return;
    }
    var start = new ClockReading(System.nanoTime(), System.currentTimeMillis());
    if (confirmation.test(maxLeaseDuration)) {
      Duration latency = Duration.ofNanos(System.nanoTime() - start.monotonicNanos);
      lease =
          new Lease(
              start,
              Collections.min(
                  List.of(maxLeaseDuration, LEASE_DURATION.plus(latency.multipliedBy(3)))),
              latency.plus(Collections.max(List.of(RENEWAL_INTERVAL, latency))));
    }
  }
}
