package io.regionstore.runtime;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.Executor;

/**
 * The one thread that owns a process's protocol state.
 *
 * <p>Unless a class states otherwise, its methods are called on this thread and the futures that it
 * returns complete on this thread. Tasks never block. {@link #execute} may be called from any
 * thread, never runs the task inline, and preserves the order of each thread's tasks.
 */
public interface EventLoop extends Executor {
  /**
   * Runs {@code task} on this loop after {@code delay}. If a task calls this method, the loop polls
   * its sockets first, even for a {@code delay} of zero.
   */
  ScheduledTask schedule(Duration delay, Runnable task);

  /**
   * As {@link #schedule}, but the loop may shift a multiple of 50 ms by up to 25 ms either way, so
   * that one wake-up serves several periodic tasks.
   */
  default ScheduledTask scheduleCoalesced(Duration delay, Runnable task) {
    return schedule(delay, task);
  }

  /**
   * For the next {@code duration}, lets an idle loop delay its sockets and other threads' tasks by
   * up to {@code maxDelay}, so that one wake-up serves several. It replaces the previous call.
   */
  default void coalesceWakeUps(Duration maxDelay, Duration duration) {}

  /** Returns the monotonic time. It is comparable only within this process. */
  long getMonotonicNanos();

  /** Returns the total time for which this loop has waited for work, if it measures that. */
  default OptionalLong getIdleNanos() {
    return OptionalLong.empty();
  }

  /** Returns the total CPU time of this loop's thread, if it measures that. */
  default OptionalLong getCpuNanos() {
    return OptionalLong.empty();
  }

  /** Returns the total measured time of the process's pauses that its own load cannot cause. */
  default long getExternalPauseNanos() {
    return 0;
  }

  /** Returns whether the calling thread runs this loop. May be called from any thread. */
  boolean isCurrentThread();

  /** A task that has been scheduled. */
  interface ScheduledTask {
    /** Prevents the task from running, unless it has started. */
    void cancel();
  }
}
