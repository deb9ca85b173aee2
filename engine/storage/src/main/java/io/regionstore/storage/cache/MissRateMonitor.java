package io.regionstore.storage.cache;

import io.regionstore.runtime.EventLoop;
import java.time.Duration;

/** Decides from the rate of cache misses whether the cache should grow. Owned by the event loop. */
final class MissRateMonitor {
  private static final long WINDOW_NANOS = Duration.ofSeconds(4).toNanos();

  /** At this rate, loads take about a seventh of the event loop. */
  private static final int HIGH_MISSES_PER_SECOND = 900;

  private static final int LOW_MISSES_PER_SECOND = 200;

  private final EventLoop loop;
  private long windowStartNanos;
  private long missCount;
  private boolean isHigh;

  MissRateMonitor(EventLoop loop) {
    this.loop = loop;
    windowStartNanos = loop.getMonotonicNanos();
  }

  void recordMiss() {
    updateWindow();
    missCount++;
  }

  /** Returns true from a window with a high rate until one with a low rate. */
  boolean isMissRateHigh() {
    updateWindow();
    return isHigh;
  }

  private void updateWindow() {
    long elapsedNanos = loop.getMonotonicNanos() - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      isHigh =
          1e9 * missCount / elapsedNanos
              > (isHigh ? LOW_MISSES_PER_SECOND : HIGH_MISSES_PER_SECOND);
      windowStartNanos += elapsedNanos;
      missCount = 0;
    }
  }
}
