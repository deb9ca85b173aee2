package io.regionstore.regionserver;

import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.HeartbeatRequest;
import java.util.function.LongSupplier;

/**
 * A region server's copy of cluster time: the monotonic clock plus an offset from the heartbeats.
 *
 * <p>A delayed heartbeat carries a time that is behind, and would reveal expired cells. So that
 * time is only a lower bound. The offset falls only to an upper bound, which the master derives
 * from an earlier response. A delay in either direction widens these bounds, and never shifts them.
 */
final class ClockReplica {
  private static final long NO_OFFSET = Long.MIN_VALUE;

  private final LongSupplier monotonicNanos;
  private long offsetMicros = NO_OFFSET;
  private long trustedOffsetMicros;
  private long erasureOffsetMicros;
  private long latestOffsetMicros;
  private long protectedOffsetMicros;
  private long uptimeOffsetMicros;
  private long lastMasterTerm;
  private long lastSequence;
  private long maxLatestLagMicros;
  private long maxLagMicros = Long.MAX_VALUE;

  ClockReplica(LongSupplier monotonicNanos) {
    this.monotonicNanos = monotonicNanos;
  }

  /** Returns the cluster time, or 0 until a heartbeat has carried one. */
  long getTimeMicros() {
    return offsetMicros == NO_OFFSET ? 0 : getMonotonicMicros() + offsetMicros;
  }

  /** Returns the uptime, or 0, which clients ignore, until a heartbeat has carried one. */
  long getUptimeMicros() {
    return offsetMicros == NO_OFFSET ? 0 : getMonotonicMicros() + uptimeOffsetMicros;
  }

  /**
   * Returns how far an assigned timestamp can be behind. After a synchronized time, only a step
   * back raises it.
   */
  long getMaxLagMicros() {
    return Math.max(maxLagMicros, maxLatestLagMicros);
  }

  ClusterTimes getTimes() {
    if (offsetMicros == NO_OFFSET) {
      return ClusterTimes.createWithoutSteps(0);
    }
    long nowMicros = getMonotonicMicros();
    return new ClusterTimes(
        nowMicros + offsetMicros,
        nowMicros + erasureOffsetMicros,
        nowMicros + trustedOffsetMicros,
        nowMicros + latestOffsetMicros,
        nowMicros + protectedOffsetMicros);
  }

  void applyHeartbeat(HeartbeatRequest heartbeat) {
    if (heartbeat.getClusterTimeMicros() == 0
        || (heartbeat.getMasterTerm() == lastMasterTerm
            && heartbeat.getClockSequence() < lastSequence)) {
      return;
    }
    lastMasterTerm = heartbeat.getMasterTerm();
    lastSequence = heartbeat.getClockSequence();
    if (heartbeat.hasMaxClockOffsetMicros()) {
      offsetMicros = Math.min(offsetMicros, heartbeat.getMaxClockOffsetMicros());
    }
    long nowMicros = getMonotonicMicros();
    long receivedOffsetMicros = heartbeat.getClusterTimeMicros() - nowMicros;
    offsetMicros = Math.max(offsetMicros, receivedOffsetMicros);
    maxLagMicros = Math.min(maxLagMicros, heartbeat.getMaxClusterTimeLagMicros());
    maxLatestLagMicros = heartbeat.getMaxLatestTimeLagMicros();
    // A lead over a lower bound can be a step that the new master has not seen.
    long delayMicros =
        heartbeat.getIsClusterTimeLowerBound() ? 0 : offsetMicros - receivedOffsetMicros;
    long sendMicros = nowMicros - delayMicros;
    uptimeOffsetMicros = heartbeat.getUptimeMicros() - sendMicros;
    erasureOffsetMicros = heartbeat.getErasureTimeMicros() - nowMicros;
    trustedOffsetMicros = Math.max(offsetMicros, heartbeat.getTrustedTimeMicros() - sendMicros);
    latestOffsetMicros = Math.max(offsetMicros, heartbeat.getLatestTimeMicros() - sendMicros);
    protectedOffsetMicros =
        heartbeat.getMaxProtectedTimestampMicros()
            - nowMicros
            + offsetMicros
            - receivedOffsetMicros;
  }

  private long getMonotonicMicros() {
    return monotonicNanos.getAsLong() / 1_000;
  }
}
