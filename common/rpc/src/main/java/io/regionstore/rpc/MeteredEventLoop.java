package io.regionstore.rpc;

import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.ThreadFactory;

/** A Netty event loop that measures how long it waits for events. */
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
          return !hasTasks() && !hasScheduledTasks();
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

  @Override
  protected int runIo() {
    activeNanosOfPoll = 0;
    long startNanos = System.nanoTime();
    long timeoutNanos = delayNanos(startNanos);
    int handleCount = ioHandler().run(context);
    long waitNanos = System.nanoTime() - startNanos - activeNanosOfPoll;
    idleNanos += waitNanos - timeoutNanos > MAX_WAKE_UP_DELAY_NANOS ? timeoutNanos : waitNanos;
    return handleCount;
  }
}
