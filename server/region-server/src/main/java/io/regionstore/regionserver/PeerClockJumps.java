package io.regionstore.regionserver;

import io.regionstore.protocol.ClusterTimes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Detects the forward jumps of the file servers' wall clocks. A pause of this machine looks like
 * such a jump, so cluster time may be behind by it. It counts as that clock's error once later
 * readings refute a pause: those of the master's vote, or those of more file servers.
 *
 * <p>Each offset is a time minus this machine's monotonic clock.
 */
final class PeerClockJumps {
  /** One file server may have paused with this machine. */
  private static final int MIN_WITNESS_COUNT = 2;

  private record Jump(long offsetMicros, long detectionMicros) {}

  /** An error is negative for a clock that is behind, so that its jumps count too. */
  private final Map<String, Long> errorMicrosByName = new HashMap<>();

  private final Map<String, Jump> jumpsByName = new HashMap<>();

  /** The send time of each clock's last reading, if that showed cluster time and no jump. */
  private final Map<String, Long> witnessMicrosByName = new HashMap<>();

  /**
   * Records a clock that showed {@code peerMicros} between the monotonic times {@code sendMicros}
   * and {@code nowMicros}.
   */
  void recordReading(
      String name, long peerMicros, long sendMicros, long nowMicros, long clusterOffsetMicros) {
    long minOffsetMicros = peerMicros - nowMicros;
    long maxOffsetMicros = peerMicros - sendMicros;
    long maxLeadMicros = maxOffsetMicros - clusterOffsetMicros;
    errorMicrosByName.put(name, Math.min(errorMicrosByName.getOrDefault(name, 0L), maxLeadMicros));
    witnessMicrosByName.remove(name);
    Jump jump = jumpsByName.get(name);
    if (computeLeadMicros(name, maxOffsetMicros, clusterOffsetMicros) == 0) {
      jumpsByName.remove(name);
      if (!ClusterTimes.isStep(maxLeadMicros)) {
        witnessMicrosByName.put(name, sendMicros);
        dismissJumps(entry -> isOutvoted(entry.getValue()), clusterOffsetMicros);
      }
    } else if (computeLeadMicros(name, minOffsetMicros, clusterOffsetMicros) > 0
        && (jump == null
            || ClusterTimes.filterForwardStep(minOffsetMicros - jump.offsetMicros()) > 0)) {
      jumpsByName.put(name, new Jump(minOffsetMicros, nowMicros));
    }
  }

  /**
   * Records a vote whose readings all follow the monotonic time {@code startMicros}.
   *
   * @param isDecided tests whether the vote has decided on the clock of the named file server
   */
  void recordVote(long startMicros, Predicate<String> isDecided, long clusterOffsetMicros) {
    dismissJumps(
        entry ->
            startMicros >= entry.getValue().detectionMicros() && isDecided.test(entry.getKey()),
        clusterOffsetMicros);
  }

  private boolean isOutvoted(Jump jump) {
    long witnessCount =
        witnessMicrosByName.values().stream()
            .filter(sendMicros -> sendMicros > jump.detectionMicros())
            .count();
    return witnessCount >= MIN_WITNESS_COUNT && witnessCount > jumpsByName.size();
  }

  /** Removes the jumps that cluster time has followed, and those that are errors. */
  private void dismissJumps(Predicate<Map.Entry<String, Jump>> isError, long clusterOffsetMicros) {
    if (jumpsByName.isEmpty()) {
      return;
    }
    var dismissedNames = new ArrayList<String>();
    for (Map.Entry<String, Jump> entry : jumpsByName.entrySet()) {
      String name = entry.getKey();
      long offsetMicros = entry.getValue().offsetMicros();
      if (computeLeadMicros(name, offsetMicros, clusterOffsetMicros) == 0) {
        dismissedNames.add(name);
      } else if (isError.test(entry)) {
        dismissedNames.add(name);
        errorMicrosByName.put(name, offsetMicros - clusterOffsetMicros);
      }
    }
    dismissedNames.forEach(jumpsByName::remove);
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
