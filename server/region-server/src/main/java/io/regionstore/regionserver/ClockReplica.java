package io.regionstore.regionserver;

import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.HeartbeatRequest;
import io.regionstore.protocol.LifetimeExtension;
import io.regionstore.protocol.LifetimeExtensions;
import io.regionstore.protocol.PeerClocks;
import io.regionstore.protocol.WallClockJumpDetector;
import io.regionstore.runtime.BootClockReading;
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

  /** Covers a master failover. Afterwards, only the writes that the lag would harm are refused. */
  private static final long VOTE_TIMEOUT_MICROS = 10_000_000;

  /** The master reports a lag at its first witness, and a majority may still follow within this. */
  private static final long MAJORITY_TIMEOUT_MICROS = 2_000_000;

  private final LongSupplier wallClockMicros;
  private final LongSupplier monotonicNanos;
  private final WallClockJumpDetector jumpDetector;
  private final PeerClockJumps peerJumps = new PeerClockJumps();
  private long offsetMicros = NO_OFFSET;
  private long trustedOffsetMicros;
  private long erasureOffsetMicros;
  private long latestOffsetMicros;
  private long protectedOffsetMicros;
  private long uptimeOffsetMicros;
  private long lastMasterTerm;
  private long lastSequence;
  private long maxLatestLagMicros;
  private long reportedLagMicros;
  private List<LifetimeExtension> lifetimeExtensions = List.of();

  /** After a synchronized time, a new master's lower bound does not raise it. */
  private long maxLagMicros = Long.MAX_VALUE;

  ClockReplica(LongSupplier wallClockMicros, LongSupplier monotonicNanos) {
    this.wallClockMicros = wallClockMicros;
    this.monotonicNanos = monotonicNanos;
    jumpDetector = new WallClockJumpDetector(wallClockMicros, monotonicNanos);
  }

  /** Returns the cluster time, or 0 until a heartbeat has carried one. */
  long getTimeMicros() {
    return offsetMicros == NO_OFFSET ? 0 : getMonotonicMicros() + offsetMicros;
  }

  /** Returns the uptime, or 0, which clients ignore, until a heartbeat has carried one. */
  long getUptimeMicros() {
    return offsetMicros == NO_OFFSET ? 0 : getMonotonicMicros() + uptimeOffsetMicros;
  }

  ClusterTimes getTimes() {
    if (offsetMicros == NO_OFFSET) {
      return ClusterTimes.createWithoutSteps(0);
    }
    long wallMicros = wallClockMicros.getAsLong();
    long nowMicros = getMonotonicMicros();
    long jumpMicros =
        Math.max(
            jumpDetector.computeJumpMicros(wallMicros - nowMicros),
            computeUnreportedLagMicros(Long.MIN_VALUE, nowMicros));
    return new ClusterTimes(
        nowMicros + offsetMicros,
        nowMicros + erasureOffsetMicros,
        nowMicros + trustedOffsetMicros,
        nowMicros + latestOffsetMicros,
        nowMicros + protectedOffsetMicros,
        reportedLagMicros + jumpMicros,
        Math.max(reportedLagMicros + jumpMicros, Math.max(maxLagMicros, maxLatestLagMicros)));
  }

  /** Records a file server's clocks that were read since the monotonic time {@code sendNanos}. */
  void recordPeerClock(
      String serverName, long peerMicros, BootClockReading bootClock, long sendNanos) {
    peerJumps.recordReading(
        serverName,
        new PeerClocks.Reading(peerMicros, bootClock, sendNanos / 1_000, getMonotonicMicros()));
  }

  boolean isAwaitingVote() {
    long nowMicros = getMonotonicMicros();
    return peerJumps.computeLagMicros(nowMicros - MAJORITY_TIMEOUT_MICROS, nowMicros) > 0
        || computeUnreportedLagMicros(nowMicros - VOTE_TIMEOUT_MICROS, nowMicros) > 0;
  }

  private long computeUnreportedLagMicros(long startMicros, long nowMicros) {
    return ClusterTimes.filterForwardStep(
        peerJumps.computeLagMicros(startMicros, nowMicros) - reportedLagMicros);
  }

  List<LifetimeExtension> getLifetimeExtensions() {
    return lifetimeExtensions;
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
    peerJumps.setClusterOffset(offsetMicros, nowMicros);
    maxLagMicros = Math.min(maxLagMicros, heartbeat.getMaxClusterTimeLagMicros());
    maxLatestLagMicros = heartbeat.getMaxLatestTimeLagMicros();
    reportedLagMicros =
        heartbeat.getReportedTimeMicros() == 0
            ? 0
            : ClusterTimes.filterForwardStep(
                heartbeat.getReportedTimeMicros() - nowMicros - offsetMicros);
    long voteStartMicros =
        heartbeat.hasVoteStartMicros() ? heartbeat.getVoteStartMicros() : Long.MAX_VALUE;
    jumpDetector.recordVote(voteStartMicros);
    // A new term has measured no earlier pause, so it needs a majority to confirm this server's
    // time.
    boolean isConclusive =
        !heartbeat.getIsClusterTimeLowerBound()
            || !heartbeat.hasVoteStartMicros()
            || maxLagMicros > 0;
    peerJumps.recordVote(
        voteStartMicros,
        name -> isConclusive && !heartbeat.getUnreadFileServerNamesList().contains(name));
    // A master of 0.4.0 sends neither field, and the cells must keep their lifetimes under it.
    lifetimeExtensions =
        heartbeat.hasVoteStartMicros()
            ? heartbeat.getLifetimeExtensionsList()
            : LifetimeExtensions.selectReached(lifetimeExtensions, heartbeat.getLatestTimeMicros());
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
