package io.regionstore.regionserver;

import io.regionstore.protocol.ClusterTimes;
import java.util.HashMap;
import java.util.Map;

/**
 * Detects the forward jumps of the file servers' wall clocks that no vote has covered yet. A pause
 * of this machine looks like such a jump, so cluster time may be behind by it. After the vote, a
 * remaining lead counts as that clock's error.
 *
 * <p>Each offset is a time minus this machine's monotonic clock.
 */
final class PeerClockJumps {
  private record Jump(long offsetMicros, long detectionMicros) {}

  private final Map<String, Long> errorMicrosByName = new HashMap<>();
  private final Map<String, Jump> jumpsByName = new HashMap<>();

  /**
   * Records a clock whose offset was within the given bounds at the monotonic time {@code
   * nowMicros}.
   */
  void recordReading(
      String name,
      long minOffsetMicros,
      long maxOffsetMicros,
      long clusterOffsetMicros,
      long nowMicros) {
    long maxLeadMicros = maxOffsetMicros - clusterOffsetMicros;
    errorMicrosByName.computeIfPresent(
        name, (_, errorMicros) -> maxLeadMicros > 0 ? Math.min(errorMicros, maxLeadMicros) : null);
    Jump jump = jumpsByName.get(name);
    if (computeLeadMicros(name, maxOffsetMicros, clusterOffsetMicros) == 0) {
      jumpsByName.remove(name);
    } else if (computeLeadMicros(name, minOffsetMicros, clusterOffsetMicros) > 0
        && (jump == null
            || ClusterTimes.filterForwardStep(minOffsetMicros - jump.offsetMicros()) > 0)) {
      jumpsByName.put(name, new Jump(minOffsetMicros, nowMicros));
    }
  }

  /** Records a vote whose readings all follow the monotonic time {@code startMicros}. */
  void recordVote(long startMicros, long clusterOffsetMicros) {
    for (Map.Entry<String, Jump> entry : Map.copyOf(jumpsByName).entrySet()) {
      String name = entry.getKey();
      Jump jump = entry.getValue();
      if (computeLeadMicros(name, jump.offsetMicros(), clusterOffsetMicros) == 0) {
        jumpsByName.remove(name);
      } else if (startMicros >= jump.detectionMicros()) {
        jumpsByName.remove(name);
        errorMicrosByName.put(name, jump.offsetMicros() - clusterOffsetMicros);
      }
    }
  }

  /** Returns the size of the largest jump, or 0. */
  long computeLagMicros(long clusterOffsetMicros) {
    return jumpsByName.isEmpty()
        ? 0
        : jumpsByName.entrySet().stream()
            .mapToLong(
                entry ->
                    computeLeadMicros(
                        entry.getKey(), entry.getValue().offsetMicros(), clusterOffsetMicros))
            .reduce(0, Math::max);
  }

  boolean hasJumpSince(long startMicros) {
    return !jumpsByName.isEmpty()
        && jumpsByName.values().stream().anyMatch(jump -> jump.detectionMicros() >= startMicros);
  }

  private long computeLeadMicros(String name, long offsetMicros, long clusterOffsetMicros) {
    return ClusterTimes.filterForwardStep(
        offsetMicros - clusterOffsetMicros - errorMicrosByName.getOrDefault(name, 0L));
  }
}
