package io.regionstore.coordination;

import io.regionstore.coordination.CoordinatorMessages.LogPosition;
import io.regionstore.coordination.CoordinatorMessages.MemberStatus;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.MetricSink;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs ZooKeeper only on a disk that is new or current, or whose old data has been retired.
 *
 * <p>Before ZooKeeper starts, and every second while it runs, a member raises its disk's generation
 * and publishes it to its peers. A disk that is behind a generation which a peer knows has been
 * wiped or rolled back. A rollback within the last published generation goes unnoticed, and {@link
 * LeaderApproval} makes it harmless.
 *
 * <p>Confined to the event loop. One step runs at a time, and a step that fails is repeated.
 */
final class DiskGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskGuard.class);
  private static final Duration STARTUP_STEP_INTERVAL = Duration.ofMillis(50);
  private static final Duration GENERATION_INTERVAL = Duration.ofSeconds(1);
  private static final int STEPS_PER_WAIT_MESSAGE = 100;
  private static final int GENERATIONS_PER_PURGE = 300;

  private enum Phase {
    /** The peers' answers do not yet show what the disk is. */
    CHECKING,
    /** The disk is old or unreadable, and the others must form a quorum without it. */
    AWAITING_QUORUM,
    /** The disk has a new generation, which a majority must store before ZooKeeper starts. */
    PUBLISHING,
    /** ZooKeeper runs, and accepts only an approved leader until it has been in a quorum. */
    JOINING,
    RUNNING
  }

  private final Environment environment;
  private final Ensemble ensemble;
  private final EmbeddedZooKeeper zooKeeper;
  private final GenerationFile generations;
  private final PeerExchange peers;
  private final LeaderApproval leaderApproval = new LeaderApproval();
  private final long absentMemberTimeoutSteps;
  private Phase phase = Phase.CHECKING;

  /** Waits are counted in steps, so that a pause of this process does not end one. */
  private long stepsInPhase;

  private long stepCount;

  /** Also read by ZooKeeper's thread. It takes a member index. */
  private volatile IntPredicate isApprovedLeader = _ -> false;

  private CompletableFuture<Void> currentStep = Futures.completedVoid();
  private boolean isStopped;

  DiskGuard(
      Environment environment,
      Transport transport,
      Ensemble ensemble,
      EmbeddedZooKeeper zooKeeper,
      GenerationFile generations,
      Duration absentMemberTimeout) {
    this.environment = environment;
    this.ensemble = ensemble;
    this.zooKeeper = zooKeeper;
    this.generations = generations;
    this.peers =
        new PeerExchange(ensemble, transport, generations, this::describeMember, leaderApproval);
    this.absentMemberTimeoutSteps = absentMemberTimeout.dividedBy(STARTUP_STEP_INTERVAL);
  }

  void start() {
    runStep();
  }

  /** Completes when ZooKeeper has stopped and nothing writes to the disk. */
  CompletableFuture<Void> stop() {
    isStopped = true;
    return currentStep
        // A member that has just joined would otherwise have no record of that.
        .thenCompose(
            _ ->
                zooKeeper.isServing()
                    ? Futures.awaitEnd(advanceGeneration())
                    : Futures.completedVoid())
        .thenCompose(_ -> peers.close())
        .thenCompose(_ -> DiskTasks.runOnDisk(environment, zooKeeper::stop));
  }

  Optional<String> findUnreadyReason() {
    if (phase != Phase.RUNNING && phase != Phase.JOINING) {
      return Optional.of("it is verifying its disk, in phase " + phase);
    }
    return zooKeeper.isServing() ? Optional.empty() : Optional.of("it is in no quorum");
  }

  void reportMetrics(MetricSink sink) {
    sink.addGauge("znodes", "ZooKeeper nodes on this coordinator", zooKeeper.getZnodeCount());
  }

  private void runStep() {
    if (isStopped) {
      return;
    }
    stepsInPhase++;
    stepCount++;
    currentStep = Futures.invoke(this::advancePhase).handle((_, failure) -> finishStep(failure));
  }

  private @Nullable Void finishStep(@Nullable Throwable failure) {
    if (failure != null) {
      LOGGER.error("Coordinator phase {} failed, and is retried", phase, Futures.unwrap(failure));
    }
    peers.callPeers();
    boolean isStarting = failure == null && phase != Phase.RUNNING;
    environment
        .getEventLoop()
        .schedule(isStarting ? STARTUP_STEP_INTERVAL : GENERATION_INTERVAL, this::runStep);
    return null;
  }

  private CompletableFuture<Void> advancePhase() {
    if (generations.isDiskOld() && phase != Phase.AWAITING_QUORUM) {
      LOGGER.warn(
          "This disk is empty or old: it has generation {}, and this member had reached {}",
          generations.getDiskGeneration(),
          generations.getKnownGenerations().get(ensemble.ownIndex()));
      return DiskTasks.runOnDisk(environment, zooKeeper::stop)
          .thenRun(() -> enterPhase(Phase.AWAITING_QUORUM));
    }
    if (zooKeeper.hasCrashed()) {
      LOGGER.error("ZooKeeper's main thread has ended, and is restarted");
      return DiskTasks.runOnDisk(environment, zooKeeper::stop)
          .thenRun(() -> enterPhase(Phase.PUBLISHING));
    }
    return switch (phase) {
      case CHECKING -> generations.getDiskGeneration() == 0 ? admitNewDisk() : admitUsedDisk();
      case AWAITING_QUORUM -> renewOldDisk();
      case PUBLISHING -> startZooKeeper();
      case JOINING -> approveLeaders();
      case RUNNING -> advanceGeneration().thenCompose(_ -> purgeSnapshotsIfDue());
    };
  }

  /** An empty disk is new only if no peer knows it, so there is no timeout for an absent peer. */
  private CompletableFuture<Void> admitNewDisk() {
    if (peers.countAnsweredPeers() < ensemble.getMemberCount() - 1) {
      return reportWait("every other coordinator, because this disk is empty");
    }
    return DiskTasks.runOnDisk(environment, zooKeeper::initializeData)
        .thenCompose(_ -> advanceGeneration())
        .thenRun(() -> enterPhase(Phase.PUBLISHING));
  }

  /**
   * Every quorum that this member was in includes a peer from any majority that excludes it. After
   * the timeout, a smaller set suffices, if one of them was in the last quorum that this disk
   * shares with each absent peer. A rollback to any earlier moment shows in that one's generations,
   * and a disk from a later moment waits here.
   */
  private CompletableFuture<Void> admitUsedDisk() {
    int requiredAnswerCount =
        ensemble.getQuorumPeerCount() + (stepsInPhase > absentMemberTimeoutSteps ? 0 : 1);
    if (peers.countAnsweredPeers() < requiredAnswerCount) {
      return reportWait(
          requiredAnswerCount + " other coordinators to confirm this disk is current");
    }
    if (peers.countAnsweredPeers() == ensemble.getQuorumPeerCount() && peers.needsAbsentPeer()) {
      return reportWait(
          "the absent coordinator, or an empty one in its place, because this disk was last in a"
              + " quorum with it alone");
    }
    return advanceGeneration().thenRun(() -> enterPhase(Phase.PUBLISHING));
  }

  /** The data stays in place until a quorum without this member shows that it is not needed. */
  private CompletableFuture<Void> renewOldDisk() {
    if (!peers.isQuorumServing()) {
      return reportWait(
          "a quorum of other coordinators, because this disk is empty, old or corrupt");
    }
    LOGGER.info("Copying the coordination data from the leader before this member votes");
    return DiskTasks.runOnDisk(environment, zooKeeper::retireData)
        .thenCompose(_ -> generations.renewDisk())
        .thenRun(() -> enterPhase(Phase.PUBLISHING));
  }

  private CompletableFuture<Void> startZooKeeper() {
    if (peers.countInformedPeers() < ensemble.getQuorumPeerCount()) {
      return reportWait("a majority to store this disk's generation");
    }
    isApprovedLeader = _ -> false;
    return DiskTasks.supplyOnDisk(
            environment, () -> zooKeeper.start(index -> isApprovedLeader.test(index)))
        .thenAccept(isLoaded -> enterPhase(isLoaded ? Phase.JOINING : Phase.AWAITING_QUORUM));
  }

  /** Requires the same peers as {@link #admitUsedDisk}, and after the same timeout fewer. */
  private CompletableFuture<Void> approveLeaders() {
    if (zooKeeper.isServing()) {
      isApprovedLeader = _ -> true;
      enterPhase(Phase.RUNNING);
      return advanceGeneration();
    }
    zooKeeper
        .findLogPosition()
        .ifPresent(position -> leaderApproval.recordPosition(ensemble.ownIndex(), position));
    boolean hasTimedOut = stepCount > absentMemberTimeoutSteps;
    IntPredicate isWitness =
        index -> index != ensemble.ownIndex() && !(hasTimedOut && peers.isSilent(index));
    Set<Integer> leaders =
        leaderApproval.countMembers(isWitness)
                >= ensemble.getQuorumPeerCount() + (hasTimedOut ? 0 : 1)
            ? leaderApproval.findApprovedLeaders(isWitness)
            : Set.of();
    isApprovedLeader = leaders::contains;
    return reportWait("a leader that has all that the other coordinators have logged");
  }

  private CompletableFuture<Void> advanceGeneration() {
    return generations.advanceGeneration(zooKeeper.isServing());
  }

  private MemberStatus.Builder describeMember() {
    MemberStatus.Builder status = MemberStatus.newBuilder().setIsServing(zooKeeper.isServing());
    if (phase == Phase.AWAITING_QUORUM) {
      return status.setLogPosition(LogPosition.getDefaultInstance());
    }
    zooKeeper.findLogPosition().ifPresent(status::setLogPosition);
    return status;
  }

  private CompletableFuture<Void> purgeSnapshotsIfDue() {
    return generations.getDiskGeneration() % GENERATIONS_PER_PURGE == 0
        ? DiskTasks.runOnDisk(environment, zooKeeper::purgeSnapshots)
        : Futures.completedVoid();
  }

  private void enterPhase(Phase newPhase) {
    LOGGER.info("Coordinator {} is {}", ensemble.ownIndex() + 1, newPhase);
    phase = newPhase;
    stepsInPhase = 0;
  }

  private CompletableFuture<Void> reportWait(String subject) {
    if (stepsInPhase % STEPS_PER_WAIT_MESSAGE == 0) {
      LOGGER.warn("Not voting. Waiting for {}. Errors: {}", subject, peers.listErrors());
    }
    return Futures.completedVoid();
  }
}
