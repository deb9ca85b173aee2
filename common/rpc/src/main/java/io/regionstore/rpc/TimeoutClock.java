package io.regionstore.rpc;

import io.regionstore.runtime.EventLoop;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A clock that leaves out the event loop's own pauses, so that a response which arrived during a
 * pause is read before its call can time out. It never runs faster than real time.
 *
 * <p>Each tick wakes the process, which is costly for a lightly loaded one. So the clock ticks only
 * while a deadline is pending, after an eighth of the time that remains until the earliest.
 */
final class TimeoutClock {
  static final long NEVER = Long.MAX_VALUE;

  private static final int TICKS_PER_REMAINING_TIME = 8;
  private static final long MIN_TICK_INTERVAL_NANOS = Duration.ofMillis(25).toNanos();
  private static final long MAX_TICK_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  /** A tick's delay beyond this is a pause. */
  private static final long MAX_TICK_DELAY_NANOS = Duration.ofMillis(25).toNanos();

  private final EventLoop loop;
  private final LongSupplier tickListener;
  private long pausedNanos;
  private long nextTickNanos;
  private EventLoop.@Nullable ScheduledTask nextTick;

  /** {@code tickListener} returns the earliest pending deadline, or {@link #NEVER}. */
  TimeoutClock(EventLoop loop, LongSupplier tickListener) {
    this.loop = loop;
    this.tickListener = tickListener;
    this.pausedNanos = loop.getMonotonicNanos();
  }

  long getNanos() {
    long nowNanos = loop.getMonotonicNanos() - pausedNanos;
    if (nextTick == null || nowNanos <= nextTickNanos + MAX_TICK_DELAY_NANOS) {
      return nowNanos;
    }
    pausedNanos += nowNanos - (nextTickNanos + MAX_TICK_DELAY_NANOS);
    return nextTickNanos + MAX_TICK_DELAY_NANOS;
  }

  /** Schedules a tick for {@code deadlineNanos}, unless an earlier one is scheduled. */
  void scheduleTick(long nowNanos, long deadlineNanos) {
    long intervalNanos =
        Math.max(
            MIN_TICK_INTERVAL_NANOS,
            Math.min(
                MAX_TICK_INTERVAL_NANOS, (deadlineNanos - nowNanos) / TICKS_PER_REMAINING_TIME));
    if (nextTick != null) {
      if (nextTickNanos <= nowNanos + intervalNanos) {
        return;
      }
      nextTick.cancel();
    }
    nextTickNanos = nowNanos + intervalNanos;
    nextTick = loop.schedule(Duration.ofNanos(intervalNanos), this::runTick);
  }

  private void runTick() {
    long deadlineNanos = getNanos();
    try {
      deadlineNanos = tickListener.getAsLong();
    } finally {
      long nowNanos = getNanos();
      nextTick = null;
      if (deadlineNanos != NEVER) {
        scheduleTick(nowNanos, deadlineNanos);
      }
    }
  }
}
