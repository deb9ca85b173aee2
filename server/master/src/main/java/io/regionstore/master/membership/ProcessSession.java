package io.regionstore.master.membership;

import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.HeartbeatResponse;
import io.regionstore.rpc.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * What this term knows of the region server process at one address. It outlasts the sessions of its
 * shards, so that a fence does not erase the record of its pauses.
 */
final class ProcessSession {
  /** The time constant of the moving mean in {@link #getPausedShare}. */
  private static final double PAUSE_MEMORY_NANOS = 1e9;

  private static final double MIN_BUSY_OPERATIONS_PER_SECOND = 500;

  final Address address;

  /** The live shards, in id order. */
  final List<ServerSession> shards = new ArrayList<>();

  // Only MapPropagator assigns these.
  boolean isMapUpdateInFlight;

  /** Whether the last update has failed and is still needed. Shorter heartbeats may succeed. */
  boolean hasFailedMapUpdate;

  /** The last version that this process must get before its next periodic heartbeat. */
  long urgentMapVersion;

  /** The round of the next periodic heartbeat, or 0 before the first. */
  long nextHeartbeatRound;

  private HeartbeatResponse lastResponse = HeartbeatResponse.getDefaultInstance();
  private OptionalLong lastResponseNanos = OptionalLong.empty();
  private long leadFallMicros = Long.MIN_VALUE;
  private double pausedShare;

  ProcessSession(Address address) {
    this.address = address;
  }

  void recordResponse(HeartbeatResponse response, long nowNanos) {
    long leadMicros = nowNanos / 1_000 - response.getMonotonicClockMicros();
    if (isJoined()
        && ClusterTimes.filterForwardStep(getMaxMonotonicLeadMicros() - leadMicros) > 0) {
      leadFallMicros = nowNanos / 1_000;
    }
    if (lastResponseNanos.isPresent()) {
      long pauseNanos =
          Math.max(0, response.getExternalPauseNanos() - lastResponse.getExternalPauseNanos());
      double decay = Math.exp((lastResponseNanos.getAsLong() - nowNanos) / PAUSE_MEMORY_NANOS);
      pausedShare = Math.min(1, pausedShare * decay + pauseNanos / PAUSE_MEMORY_NANOS);
    }
    lastResponse = response.toBuilder().clearShards().build();
    lastResponseNanos = OptionalLong.of(nowNanos);
  }

  /** Returns the share of the recent time in pauses that the process's load cannot have caused. */
  double getPausedShare() {
    return pausedShare;
  }

  /** Returns an upper bound on the master's monotonic clock minus that of this joined process. */
  long getMaxMonotonicLeadMicros() {
    return lastResponseNanos.orElseThrow() / 1_000 - lastResponse.getMonotonicClockMicros();
  }

  /**
   * Returns the monotonic time at which that bound last fell by a step, as after a master's pause.
   */
  long getLeadFallMicros() {
    return leadFallMicros;
  }

  OptionalLong getLastResponseNanos() {
    return lastResponseNanos;
  }

  /** Returns whether a stall of this process would delay many requests. */
  boolean isBusy() {
    return shards.stream().mapToDouble(shard -> shard.load.operationsPerSecond()).sum()
        >= MIN_BUSY_OPERATIONS_PER_SECOND;
  }

  boolean isJoined() {
    return shards.stream().anyMatch(ServerSession::isJoined);
  }

  /** After an overtaken response this is too low, and the process ignores the resulting update. */
  long getMapVersion() {
    return lastResponse.getMapVersion();
  }

  long getMapDigest() {
    return lastResponse.getMapDigest();
  }

  boolean hasLocations() {
    return lastResponse.getHasLocations();
  }
}
