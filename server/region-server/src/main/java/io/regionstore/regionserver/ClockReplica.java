package io.regionstore.regionserver;

import io.regionstore.protocol.ClockStepHistory;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.HeartbeatRequest;
import java.util.List;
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
  private long stableOffsetMicros;
  private long erasureOffsetMicros;
  private long latestOffsetMicros;
  private long jumpMicros;
  private List<Long> formerTimeLagsMicros = List.of();
  private long lastStepOffsetMicros;
  private long lastStepTimeMicros;
  private ClockStepHistory masterStepHistory = ClockStepHistory.getDefaultInstance();
  private long lastMasterTerm;
  private long lastSequence;
  private long maxStableLagMicros;
  private long maxLagMicros = Long.MAX_VALUE;

  ClockReplica(LongSupplier monotonicNanos) {
    this.monotonicNanos = monotonicNanos;
  }

  /** Returns the cluster time, or 0, which clients ignore, until a heartbeat has carried one. */
  long getTimeMicros() {
    return offsetMicros == NO_OFFSET ? 0 : getMonotonicMicros() + offsetMicros;
  }

  /** Returns the offset from the monotonic clock, or 0 until a heartbeat has carried a time. */
  long getOffsetMicros() {
    return offsetMicros == NO_OFFSET ? 0 : offsetMicros;
  }

  /**
   * Returns how far an assigned timestamp can be behind. After a confirmed time, only a step back
   * raises it.
   */
  long getMaxLagMicros() {
    return Math.max(maxLagMicros, maxStableLagMicros);
  }

  ClusterTimes getTimes() {
    if (offsetMicros == NO_OFFSET) {
      return ClusterTimes.createWithoutSteps(0);
    }
    long nowMicros = getMonotonicMicros();
    return new ClusterTimes(
        nowMicros + offsetMicros,
        nowMicros + stableOffsetMicros,
        nowMicros + erasureOffsetMicros,
        nowMicros + latestOffsetMicros,
        jumpMicros,
        formerTimeLagsMicros);
  }

  /** Returns the cluster time after its last step, or else the first one that was received. */
  long getLastStepTimeMicros() {
    return lastStepTimeMicros;
  }

  /**
   * Returns the master's history, with the lower of two upper bounds on the time of the last step.
   * The master counts a failover as a step, and this process counts its own start.
   */
  ClockStepHistory getStepHistory() {
    return masterStepHistory.hasLastStepTimeMicros()
            && masterStepHistory.getLastStepTimeMicros() <= lastStepTimeMicros
        ? masterStepHistory
        : masterStepHistory.toBuilder().setLastStepTimeMicros(lastStepTimeMicros).build();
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
    maxStableLagMicros = heartbeat.getMaxStableTimeLagMicros();
    // A lead over an unconfirmed time can be a step that the new master has not seen.
    long delayMicros =
        heartbeat.getIsClusterTimeLowerBound() ? 0 : offsetMicros - receivedOffsetMicros;
    stableOffsetMicros = heartbeat.getStableTimeMicros() + delayMicros - nowMicros;
    erasureOffsetMicros = heartbeat.getErasureTimeMicros() - nowMicros;
    latestOffsetMicros =
        Math.max(
            Math.max(offsetMicros, stableOffsetMicros),
            heartbeat.getLatestTimeMicros() + delayMicros - nowMicros);
    masterStepHistory = heartbeat.getStepHistory();
    jumpMicros = heartbeat.getJumpMicros();
    formerTimeLagsMicros = List.copyOf(heartbeat.getFormerTimeLagsMicrosList());
    if (ClusterTimes.isStep(offsetMicros - lastStepOffsetMicros)) {
      lastStepOffsetMicros = offsetMicros;
      lastStepTimeMicros = nowMicros + offsetMicros;
    }
  }

  private long getMonotonicMicros() {
    return monotonicNanos.getAsLong() / 1_000;
  }
}
