package io.regionstore.master.membership;

import io.regionstore.runtime.EventLoop;

/**
 * The longest recent silence that nearly caused a wrong verdict on any peer, or did cause one. Such
 * pauses come from the hosts or the JVMs' options, so the next one may hit any other peer.
 */
final class PauseTail {
  private static final int SAFETY_FACTOR = 3;
  private static final int RETENTION_FACTOR = 600;

  private final EventLoop loop;
  private final long failureTimeoutNanos;
  private long pauseNanos;
  private long expiryNanos;

  PauseTail(EventLoop loop, long failureTimeoutNanos) {
    this.loop = loop;
    this.failureTimeoutNanos = failureTimeoutNanos;
    expiryNanos = loop.getMonotonicNanos();
  }

  /** A silence below a tenth of the failure timeout is harmless, and one above half is a fault. */
  void recordSurvivedSilence(long durationNanos) {
    if (10 * durationNanos >= failureTimeoutNanos && 2 * durationNanos <= failureTimeoutNanos) {
      pauseNanos = Math.max(getPauseNanos(), durationNanos);
      expiryNanos = loop.getMonotonicNanos() + RETENTION_FACTOR * failureTimeoutNanos;
    }
  }

  /** Returns zero, or at most half of the failure timeout. */
  long computeMinTimeoutNanos() {
    return Math.min(SAFETY_FACTOR * getPauseNanos(), failureTimeoutNanos / 2);
  }

  private long getPauseNanos() {
    return loop.getMonotonicNanos() - expiryNanos < 0 ? pauseNanos : 0;
  }
}
