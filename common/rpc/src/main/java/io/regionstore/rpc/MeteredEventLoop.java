package io.regionstore.rpc;

import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.time.Duration;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;

/** A Netty event loop that measures how long it waits for events, and can coalesce wake-ups. */
final class MeteredEventLoop extends SingleThreadIoEventLoop {
  /**
   * A wait that outlasts its timeout by more than this was a pause of the process, and is not idle.
   */
  private static final long MAX_WAKE_UP_DELAY_NANOS = 10_000_000;

  /** Equals the superclass's private context, except for the use of the active time. */
  private final IoHandlerContext context =
      new IoHandlerContext() {
        @Override
        public boolean canBlock() {
          return !isCoalescing && !hasTasks() && !hasScheduledTasks();
        }

        @Override
        public long delayNanos(long currentTimeNanos) {
          return MeteredEventLoop.this.delayNanos(currentTimeNanos);
        }

        @Override
        public long deadlineNanos() {
          return MeteredEventLoop.this.deadlineNanos();
        }

        @Override
        public boolean shouldReportActiveIoTime() {
          return true;
        }

        @Override
        public void reportActiveIoTime(long activeNanos) {
          activeNanosOfPoll = activeNanos;
        }
      };

  // Confined to the loop's thread.
  private long activeNanosOfPoll;
  private long idleNanos;
  private boolean isCoalescing;
  private long coalescingEndNanos;
  private long coalescingDelayNanos;

  MeteredEventLoop(
      ThreadFactory threadFactory, IoHandlerFactory handlerFactory, long taskQuantumMillis) {
    super(
        null,
        threadFactory,
        handlerFactory,
        Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        taskQuantumMillis);
  }

  long getIdleNanos() {
    return idleNanos;
  }

  void coalesceWakeUps(Duration maxDelay, Duration duration) {
    coalescingDelayNanos = maxDelay.toNanos();
    coalescingEndNanos = System.nanoTime() + duration.toNanos();
    isCoalescing = true;
  }

  @Override
  protected int runIo() {
    activeNanosOfPoll = 0;
    long startNanos = System.nanoTime();
    long timeoutNanos = delayNanos(startNanos);
    isCoalescing = isCoalescing && startNanos - coalescingEndNanos < 0;
    int handleCount = ioHandler().run(context);
    if (isCoalescing && handleCount == 0 && !hasTasks()) {
      // Unlike a blocking poll, this sleep is not ended by each message.
      LockSupport.parkNanos(Math.min(coalescingDelayNanos, timeoutNanos));
    }
    long waitNanos = System.nanoTime() - startNanos - activeNanosOfPoll;
    idleNanos += waitNanos - timeoutNanos > MAX_WAKE_UP_DELAY_NANOS ? timeoutNanos : waitNanos;
    return handleCount;
  }
}
