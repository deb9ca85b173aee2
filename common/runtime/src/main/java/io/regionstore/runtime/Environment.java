package io.regionstore.runtime;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * A process's only source of time, randomness and threads, so that a simulation can run production
 * code deterministically.
 */
public interface Environment {
  EventLoop getEventLoop();

  /** Returns a bounded pool for CPU-bound tasks. Such a task never waits for another. */
  Executor getBackgroundExecutor();

  /**
   * As {@link #getBackgroundExecutor}, for tasks that an offline range or a move waits for. They
   * neither queue behind flushes and compactions nor share their low thread priority.
   */
  Executor getRecoveryExecutor();

  /** Returns one thread for short CPU-bound tasks that a group commit waits for. */
  Executor getLogExecutor();

  /** Returns a bounded pool for blocking {@link Disk} calls. Tasks may run in any order. */
  Executor getDiskExecutor();

  /** Returns microseconds since the Unix epoch. The clock may be wrong and may step either way. */
  long getWallClockMicros();

  /**
   * Reads the machine's boot clock. Without one, each process has a boot id of its own, and its
   * slew is unknown.
   */
  BootClockReading readBootClock();

  /** Returns the generator for ids and jitter. It is confined to the event loop. */
  RandomGenerator getRandom();

  /** Marks a protocol step at which a test can kill or pause the process. A no-op otherwise. */
  void reachFailpoint(Failpoint failpoint);
}
