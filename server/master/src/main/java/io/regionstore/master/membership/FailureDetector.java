package io.regionstore.master.membership;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides from missing responses and log stalls which peers have failed. A wrong verdict costs
 * time, never safety.
 *
 * <p>It measures time on its own clock, which advances by at most two intervals per {@link
 * #detectFailures} call, so that a pause of this process is not counted against its peers.
 */
public final class FailureDetector {
  /**
   * The factor on the timeout when all peers are unresponsive, and for a peer that has not joined.
   */
  private static final int MAX_TIMEOUT_FACTOR = 10;

  /** A peer that has just survived a long pause is overloaded, and may take this much longer. */
  private static final int SURVIVED_PAUSE_FACTOR = 3;

  /** A survived pause counts for this many timeouts. */
  private static final int SURVIVED_PAUSE_LIFETIME_FACTOR = 10;

  /** Pauses that most processes survive show an overload, which a failover would only increase. */
  private static final int SHARED_PAUSE_FACTOR = 8;

  private final long maxStepNanos;
  private final long timeoutNanos;
  private final Map<Long, Peer> peersById = new TreeMap<>();

  /** The peers that responded and later timed out, until their process responds again. */
  private final Map<String, Peer> timedOutPeersByAddress = new TreeMap<>();

  private long lastCallNanos;
  private long clockNanos;
  private boolean isDiskStallShared;

  /** A peer that has failed, and has been removed from the detector. */
  record Verdict(long peerId, String reason) {}

  public FailureDetector(Duration interval, Duration timeout, long nowNanos) {
    maxStepNanos = 2 * interval.toNanos();
    timeoutNanos = timeout.toNanos();
    lastCallNanos = nowNanos;
  }

  /** Peers with one {@code processAddress} fail together, so they count once in every share. */
  public void addPeer(long peerId, String processAddress, boolean isJoined) {
    peersById.put(peerId, new Peer(processAddress, clockNanos, isJoined));
  }

  /** Counts {@code duration}, for which the peer was unresponsive before it was added. */
  void addUnresponsiveTime(long peerId, Duration duration) {
    Peer peer = requireNonNull(peersById.get(peerId));
    peer.lastResponseNanos -= duration.toNanos();
  }

  public Duration getTimeout() {
    return Duration.ofNanos(timeoutNanos);
  }

  /** While {@code isDiskStallShared}, a stalled log counts against no peer. */
  void setDiskStallShared(boolean isDiskStallShared) {
    this.isDiskStallShared = isDiskStallShared;
  }

  void removePeer(long peerId) {
    peersById.remove(peerId);
  }

  public void recordResponse(long peerId, Duration logStall) {
    Peer peer = peersById.get(peerId);
    if (peer != null) {
      if (peer.isJoined && getUnresponsiveNanos(peer) >= getSurvivedPauseNanos(peer)) {
        peer.survivedPauseNanos = Math.min(getUnresponsiveNanos(peer), timeoutNanos);
        peer.survivedAtNanos = clockNanos;
      }
      peer.isJoined = true;
      peer.hasResponded = true;
      timedOutPeersByAddress.remove(peer.processAddress);
      peer.lastResponseNanos = clockNanos;
      peer.replayExtension.recordResponse(clockNanos, maxStepNanos);
      peer.isLogStalled = logStall.toNanos() > timeoutNanos / 2;
    }
  }

  /**
   * Leaves the next {@code duration} out of a peer's unresponsive time. It has an effect only once
   * between two responses, so a dead peer is still detected.
   */
  public void extendTimeout(long peerId, Duration duration) {
    Peer peer = peersById.get(peerId);
    if (peer != null && peer.lastResponseNanos >= peer.extensionStartNanos) {
      peer.extensionStartNanos = clockNanos + 1;
      peer.extensionEndNanos = clockNanos + duration.toNanos();
    }
  }

  /** Extends the peer's timeout while {@code replay} runs, by at most {@code maxDuration}. */
  void extendTimeoutForReplay(long peerId, CompletableFuture<?> replay, Duration maxDuration) {
    Peer peer = peersById.get(peerId);
    if (peer != null) {
      peer.replayExtension.recordReplayStart(clockNanos, maxDuration.toNanos());
      var _ = replay.whenComplete((_, _) -> peer.replayExtension.recordReplayEnd(clockNanos));
    }
  }

  /**
   * Returns the unresponsive time of each joined peer that has missed a response, less what earlier
   * pauses add to its timeout. A detector that continues from these declares no peer dead sooner
   * than this one would.
   */
  Map<Long, Long> getUnresponsiveMillisByPeerId() {
    long minTimeoutNanos = computeMinTimeoutNanos();
    var millisByPeerId = new TreeMap<Long, Long>();
    peersById.forEach(
        (peerId, peer) -> {
          long marginNanos =
              Math.max(minTimeoutNanos, SURVIVED_PAUSE_FACTOR * getSurvivedPauseNanos(peer))
                  - timeoutNanos;
          long unresponsiveNanos = getUnresponsiveNanos(peer) - marginNanos;
          if (peer.isJoined && unresponsiveNanos >= maxStepNanos) {
            millisByPeerId.put(peerId, unresponsiveNanos / 1_000_000);
          }
        });
    return millisByPeerId;
  }

  boolean isResponsive(long peerId) {
    Peer peer = peersById.get(peerId);
    return peer != null && peer.isJoined && !isSuspect(peer);
  }

  /** Returns whether the peer has responded recently and its log progresses. */
  boolean isHealthy(long peerId) {
    Peer peer = peersById.get(peerId);
    return peer != null && isHealthy(peer);
  }

  /**
   * Returns whether there are joined or timed-out peers, and each has been unresponsive for the
   * timeout plus {@code timeoutExtension}.
   */
  boolean areAllUnresponsive(Duration timeoutExtension) {
    long minTimeoutNanos =
        Math.max(computeMinTimeoutNanos(), timeoutNanos + timeoutExtension.toNanos());
    List<Peer> peers =
        Stream.concat(peersById.values().stream(), timedOutPeersByAddress.values().stream())
            .filter(peer -> peer.isJoined)
            .toList();
    return !peers.isEmpty()
        && peers.stream().allMatch(peer -> getUnresponsiveNanos(peer) > minTimeoutNanos);
  }

  /**
   * Returns what to add to a timeout because most processes, and at least two, have just survived a
   * pause of over two intervals.
   */
  Duration computeSharedPauseMargin() {
    Map<String, Long> pauseNanosByProcess =
        peersById.values().stream()
            .filter(peer -> peer.isJoined)
            .collect(
                Collectors.toMap(
                    peer -> peer.processAddress, this::getSurvivedPauseNanos, Math::max));
    long sharedPauseNanos =
        pauseNanosByProcess.values().stream()
            .sorted(Comparator.reverseOrder())
            .skip(Math.max(1, pauseNanosByProcess.size() / 2))
            .findFirst()
            .orElse(0L);
    return Duration.ofNanos(SHARED_PAUSE_FACTOR * Math.max(0, sharedPauseNanos - maxStepNanos));
  }

  /** Advances the clock, and returns the peers that have failed. Call it once per interval. */
  public List<Verdict> detectFailures(long nowNanos) {
    long stepNanos = Math.min(nowNanos - lastCallNanos, maxStepNanos);
    lastCallNanos = nowNanos;
    clockNanos += stepNanos;
    int otherCount = countProcesses(peer -> peer.isJoined) - 1;
    int otherSuspectCount = Math.max(0, countProcesses(this::isSuspect) - 1);
    double suspectShare = (double) otherSuspectCount / Math.max(1, otherCount);
    double timeoutFactor = 1 + (MAX_TIMEOUT_FACTOR - 1) * suspectShare * suspectShare;
    // A stall that most logs share is caused by the file service, and new owners would stall too.
    boolean doMostLogsProgress =
        !isDiskStallShared && 2 * countProcesses(this::isHealthy) > otherCount;
    long minTimeoutNanos = computeMinTimeoutNanos();
    var verdicts = new ArrayList<Verdict>();
    peersById.forEach(
        (peerId, peer) -> {
          peer.isolatedStallNanos =
              peer.isLogStalled && doMostLogsProgress ? peer.isolatedStallNanos + stepNanos : 0;
          long unresponsiveNanos = getUnresponsiveNanos(peer);
          if (unresponsiveNanos
                  > timeoutNanos * (peer.isJoined ? timeoutFactor : MAX_TIMEOUT_FACTOR)
              && unresponsiveNanos > minTimeoutNanos
              && unresponsiveNanos > SURVIVED_PAUSE_FACTOR * getSurvivedPauseNanos(peer)) {
            verdicts.add(
                new Verdict(peerId, "unresponsive for " + unresponsiveNanos / 1_000_000 + " ms"));
            if (peer.hasResponded) {
              timedOutPeersByAddress.put(peer.processAddress, peer);
            }
          } else if (peer.isolatedStallNanos > minTimeoutNanos) {
            verdicts.add(new Verdict(peerId, "its log is stalled while other logs progress"));
          }
        });
    verdicts.forEach(verdict -> removePeer(verdict.peerId()));
    return verdicts;
  }

  private long computeMinTimeoutNanos() {
    return timeoutNanos + computeSharedPauseMargin().toNanos();
  }

  private boolean isHealthy(Peer peer) {
    return peer.isJoined && !peer.isLogStalled && !isSuspect(peer);
  }

  private boolean isSuspect(Peer peer) {
    return peer.isJoined && getUnresponsiveNanos(peer) > timeoutNanos / 2 + maxStepNanos / 2;
  }

  private long getUnresponsiveNanos(Peer peer) {
    long extensionEndNanos = Math.max(peer.extensionEndNanos, peer.replayExtension.getEndNanos());
    return clockNanos - Math.max(peer.lastResponseNanos, extensionEndNanos);
  }

  private long getSurvivedPauseNanos(Peer peer) {
    return clockNanos - peer.survivedAtNanos < SURVIVED_PAUSE_LIFETIME_FACTOR * timeoutNanos
        ? peer.survivedPauseNanos
        : 0;
  }

  private int countProcesses(Predicate<Peer> condition) {
    return (int)
        peersById.values().stream()
            .filter(condition)
            .map(peer -> peer.processAddress)
            .distinct()
            .count();
  }

  private static final class Peer {
    final String processAddress;
    final ReplayExtension replayExtension = new ReplayExtension();
    long lastResponseNanos;
    long extensionStartNanos = Long.MIN_VALUE;
    long extensionEndNanos = Long.MIN_VALUE;
    long survivedPauseNanos;
    long survivedAtNanos;
    boolean isJoined;
    boolean hasResponded;
    boolean isLogStalled;
    long isolatedStallNanos;

    Peer(String processAddress, long lastResponseNanos, boolean isJoined) {
      this.processAddress = processAddress;
      this.lastResponseNanos = lastResponseNanos;
      this.isJoined = isJoined;
    }
  }
}
