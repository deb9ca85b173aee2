package io.regionstore.master;

import io.regionstore.runtime.Environment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * The median of the region servers' wall clocks and the master's own. Of two middle clocks it takes
 * the earlier, because a clock that is ahead would expire cells for good.
 */
final class ClusterClock {
  private final Environment environment;

  /** Each server's wall clock minus this process's monotonic clock. */
  private final Map<Long, Long> offsetMicrosByServerId = new HashMap<>();

  private long medianOffsetMicros;

  ClusterClock(Environment environment) {
    this.environment = environment;
    updateMedian();
  }

  long getTimeMicros() {
    return getMonotonicMicros() + medianOffsetMicros;
  }

  int getSampleCount() {
    return offsetMicrosByServerId.size();
  }

  /** Records a clock that a server read during a round trip that has just ended. */
  void recordSample(long serverId, long wallClockMicros, long roundTripNanos) {
    long readMicros = getMonotonicMicros() - roundTripNanos / 2_000;
    if (offsetMicrosByServerId.put(serverId, wallClockMicros - readMicros) == null) {
      updateMedian();
    }
  }

  void removeServer(long serverId) {
    offsetMicrosByServerId.remove(serverId);
  }

  void updateMedian() {
    var offsets = new ArrayList<>(offsetMicrosByServerId.values());
    offsets.add(environment.getWallClockMicros() - getMonotonicMicros());
    Collections.sort(offsets);
    medianOffsetMicros = offsets.get((offsets.size() - 1) / 2);
  }

  private long getMonotonicMicros() {
    return environment.getEventLoop().getMonotonicNanos() / 1_000;
  }
}
