package io.regionstore.launcher;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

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

  /** Returns false without sleeping after {@code deadlineNanos} or an interrupt. */
  static boolean sleepBeforeNextPoll(long deadlineNanos) {
    if (System.nanoTime() - deadlineNanos >= 0 || Thread.currentThread().isInterrupted()) {
      return false;
    }
    LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    return true;
  }
}
