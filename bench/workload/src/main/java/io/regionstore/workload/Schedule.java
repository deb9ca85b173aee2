package io.regionstore.workload;

import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.LockSupport;

/**
 * The phases of a load as {@link System#nanoTime} values: a warm-up, then the measurement.
 * Thread-safe.
 */
final class Schedule {
  private static final Duration MAX_DURATION = Duration.ofDays(1);

  private final long startNanos;
  private final long measurementStartNanos;
  private volatile long endNanos;

  private Schedule(long startNanos, long measurementStartNanos, long endNanos) {
    this.startNanos = startNanos;
    this.measurementStartNanos = measurementStartNanos;
    this.endNanos = endNanos;
  }

  /** Returns a schedule whose end the caller sets later, with {@link #setEndNanos}. */
  static Schedule startUnbounded() {
    return startNow(Duration.ZERO, MAX_DURATION);
  }

  static Schedule startNow(Duration warmup, Duration duration) {
    long nowNanos = System.nanoTime();
    return new Schedule(
        nowNanos, nowNanos + warmup.toNanos(), nowNanos + warmup.plus(duration).toNanos());
  }

  static Schedule startAt(long startNanos, Duration duration) {
    return new Schedule(startNanos, startNanos, startNanos + duration.toNanos());
  }

  long getStartNanos() {
    return startNanos;
  }

  long getMeasurementStartNanos() {
    return measurementStartNanos;
  }

  long getEndNanos() {
    return endNanos;
  }

  void setEndNanos(long endNanos) {
    this.endNanos = endNanos;
  }

  boolean isMeasured(long timeNanos) {
    return timeNanos - measurementStartNanos >= 0 && !hasEnded(timeNanos);
  }

  boolean hasEnded(long timeNanos) {
    return timeNanos - endNanos >= 0;
  }

  double getMeasuredSeconds() {
    return (endNanos - measurementStartNanos) / 1e9;
  }

  static void sleepFor(Duration duration) {
    sleepUntil(System.nanoTime() + duration.toNanos());
  }

  static void sleepUntil(long timeNanos) {
    for (long remainingNanos; (remainingNanos = timeNanos - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(remainingNanos);
      if (Thread.currentThread().isInterrupted()) {
        throw new CancellationException("the benchmark was interrupted");
      }
    }
  }
}
