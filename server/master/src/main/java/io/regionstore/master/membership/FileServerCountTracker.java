package io.regionstore.master.membership;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Tracks how many operational file servers one region server reports. */
final class FileServerCountTracker {
  /** Spans so many probes of a flapping file server that each process sees one of them fail. */
  private static final Duration DECREASE_RETENTION = Duration.ofSeconds(60);

  /** The last time at which the count fell to each value. */
  private final Map<Integer, Long> decreaseNanosByCount = new HashMap<>();

  private int lastCount;
  private int stableCount;

  void recordCount(int count, long nowNanos) {
    if (count < lastCount) {
      decreaseNanosByCount.put(count, nowNanos);
    }
    decreaseNanosByCount.values().removeIf(it -> nowNanos - it > DECREASE_RETENTION.toNanos());
    lastCount = count;
    stableCount = decreaseNanosByCount.keySet().stream().reduce(count, Math::min);
  }

  int getLastCount() {
    return lastCount;
  }

  /** Returns the last count, or the lowest to which it fell within {@link #DECREASE_RETENTION}. */
  int getStableCount() {
    return stableCount;
  }
}
