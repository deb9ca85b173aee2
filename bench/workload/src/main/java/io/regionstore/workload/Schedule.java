package io.regionstore.workload;

import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.LockSupport;

/** The phases of a load as {@link System#nanoTime} values: a warm-up, then the measurement. */
record Schedule(long startNanos, long measurementStartNanos, long endNanos) {
  static Schedule startNow(Duration warmup, Duration duration) {
    long nowNanos = System.nanoTime();
    return new Schedule(
        nowNanos, nowNanos + warmup.toNanos(), nowNanos + warmup.plus(duration).toNanos());
  }

  static Schedule startAt(long startNanos, Duration duration) {
    return new Schedule(startNanos, startNanos, startNanos + duration.toNanos());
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
