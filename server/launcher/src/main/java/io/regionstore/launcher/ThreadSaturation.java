package io.regionstore.launcher;

import java.util.OptionalLong;

/** Decides from periodic samples whether a thread hardly ever sleeps. */
final class ThreadSaturation {
  private static final double START_SHARE = 0.9;

  /** Below {@link #START_SHARE}, because a pinned thread waits less for a CPU. */
  private static final double END_SHARE = 0.7;

  private long lastSampleNanos;
  private OptionalLong lastRunnableNanos = OptionalLong.empty();
  private boolean isSaturated;

  /**
   * Returns whether the thread is saturated.
   *
   * @param runnableNanos the time for which it has run or waited for a CPU, if that is known
   */
  boolean addSample(long nowNanos, OptionalLong runnableNanos) {
    isSaturated =
        runnableNanos.isPresent()
            && lastRunnableNanos.isPresent()
            && (double) (runnableNanos.getAsLong() - lastRunnableNanos.getAsLong())
                > (isSaturated ? END_SHARE : START_SHARE) * (double) (nowNanos - lastSampleNanos);
    lastSampleNanos = nowNanos;
    lastRunnableNanos = runnableNanos;
    return isSaturated;
  }
}
