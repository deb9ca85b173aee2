package io.regionstore.log;

import java.time.Duration;

/**
 * Excludes the event loop's own pauses from a log's stall. During such a pause, the responses wait
 * in the sockets, so it is no evidence against the log. Owned by the event loop.
 */
final class StallFilter {
  /** A periodic check that is later than this has been delayed by a pause. */
  private static final Duration MAX_CHECK_DELAY = Duration.ofMillis(250);

  /** What an interval with a pause counts for, so that pauses cannot hide a stall permanently. */
  private static final long PAUSED_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  private final long maxIntervalNanos;
  private long lastCheckNanos;
  private long stallNanosAtLastCheck;

  StallFilter(Duration checkInterval, long nowNanos) {
    maxIntervalNanos = checkInterval.plus(MAX_CHECK_DELAY).toNanos();
    lastCheckNanos = nowNanos;
  }

  /** Returns {@code stallNanos} less the pauses in it. */
  long excludePauses(long stallNanos, long nowNanos) {
    long intervalNanos = nowNanos - lastCheckNanos;
    long countedNanos = intervalNanos > maxIntervalNanos ? PAUSED_INTERVAL_NANOS : intervalNanos;
    return Math.min(stallNanos, stallNanosAtLastCheck + countedNanos);
  }

  void recordCheck(long stallNanos, long nowNanos) {
    stallNanosAtLastCheck = excludePauses(stallNanos, nowNanos);
    lastCheckNanos = nowNanos;
  }
}
