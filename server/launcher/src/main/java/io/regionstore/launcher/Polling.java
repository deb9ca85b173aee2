package io.regionstore.launcher;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Blocking waits for conditions of other processes. */
public final class Polling {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private Polling() {}

  /** Returns true once {@code condition} holds, or false after {@code timeout} or an interrupt. */
  public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (!sleepBeforeNextPoll(deadlineNanos)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Repeats {@code query} until its result is empty or {@code timeout} ends. Returns the last
   * result.
   */
  public static <T> List<T> pollUntilEmpty(
      Duration timeout, Duration interval, Supplier<List<T>> query) {
    long deadlineNanos = System.nanoTime() + TimeUnit.NANOSECONDS.convert(timeout);
    List<T> result = query.get();
    while (!result.isEmpty() && sleepBeforeNextPoll(deadlineNanos, interval)) {
      result = query.get();
    }
    return result;
  }

  /** Returns false without sleeping after {@code deadlineNanos} or an interrupt. */
  static boolean sleepBeforeNextPoll(long deadlineNanos) {
    return sleepBeforeNextPoll(deadlineNanos, POLL_INTERVAL);
  }

  private static boolean sleepBeforeNextPoll(long deadlineNanos, Duration interval) {
    if (System.nanoTime() - deadlineNanos >= 0 || Thread.currentThread().isInterrupted()) {
      return false;
    }
    LockSupport.parkNanos(interval.toNanos());
    return true;
  }
}
