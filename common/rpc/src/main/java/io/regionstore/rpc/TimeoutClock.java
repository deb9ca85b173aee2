package io.regionstore.rpc;

import io.regionstore.runtime.EventLoop;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * A clock that leaves out the event loop's own pauses, so that a response which arrived during a
 * pause is read before its call can time out. It never runs faster than real time, and it ticks
 * only while a deadline is pending.
 */
final class TimeoutClock {
  /** Each tick wakes the process, which is costly for a lightly loaded one. */
  private static final Duration TICK_INTERVAL = Duration.ofMillis(25);

  /** What exceeds this between two ticks is a pause. */
  private static final long MAX_STEP_NANOS = Duration.ofMillis(50).toNanos();

  private final EventLoop loop;
  private final BooleanSupplier tickListener;
  private long nanosAtLastTick;
  private long monotonicNanosAtLastTick;
  private boolean isRunning;

  /** {@code tickListener} returns whether the clock is still needed. */
  TimeoutClock(EventLoop loop, BooleanSupplier tickListener) {
    this.loop = loop;
    this.tickListener = tickListener;
    this.monotonicNanosAtLastTick = loop.getMonotonicNanos();
  }

  /** Returns the time, and resumes the ticks if they have stopped. */
  long getNanos() {
    long monotonicNanos = loop.getMonotonicNanos();
    if (!isRunning) {
      isRunning = true;
      // No deadline was pending, so the time without ticks is no pause.
      nanosAtLastTick += monotonicNanos - monotonicNanosAtLastTick;
      monotonicNanosAtLastTick = monotonicNanos;
      loop.schedule(TICK_INTERVAL, this::runTick);
    }
    return nanosAtLastTick + Math.min(monotonicNanos - monotonicNanosAtLastTick, MAX_STEP_NANOS);
  }

  private void runTick() {
    nanosAtLastTick = getNanos();
    monotonicNanosAtLastTick = loop.getMonotonicNanos();
    EventLoop.ScheduledTask nextTick = loop.schedule(TICK_INTERVAL, this::runTick);
    if (!tickListener.getAsBoolean()) {
      nextTick.cancel();
      isRunning = false;
    }
  }
}
