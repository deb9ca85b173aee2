package io.regionstore.coordinator;

import io.regionstore.coordination.CoordinatorMessages.LogPosition;
import io.regionstore.coordination.CoordinatorMessages.MemberReport;
import io.regionstore.coordination.CoordinatorMessages.MemberStatus;
import io.regionstore.coordination.DiskTasks;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.MetricSink;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs ZooKeeper only on a disk that is new or current, or whose old data has been retired.
 *
 * <p>Before ZooKeeper starts, and every second while it runs, a member raises its disk's epoch and
 * publishes it to its peers. A disk that is behind a disk epoch which a peer knows has been wiped
 * or rolled back. A rollback within the last published disk epoch goes unnoticed, and {@link
 * LeaderApproval} makes it harmless. {@link RestartEvidence} decides which peers must respond.
 *
 * <p>Confined to the event loop. One step runs at a time, and a step that fails is repeated.
 */
final class DiskGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskGuard.class);
  private static final Duration STARTUP_STEP_INTERVAL = Duration.ofMillis(50);
  private static final Duration DISK_EPOCH_INTERVAL = Duration.ofSeconds(1);
  private static final Duration WAIT_MESSAGE_INTERVAL = Duration.ofSeconds(5);
  private static final int DISK_EPOCHS_PER_PURGE = 300;
  private static final int CHECKING_STEPS_BEFORE_PURGE = 40;
  private static final int STEPS_PER_LOAD_RETRY = 200;
  private static final String SUPERSEDED_REASON =
      "another process with its address has replaced it. Stop this one, or stop the other and"
          + " restart this one";

  private enum Phase {
    /** The peers' responses do not yet show what the disk is. */
    CHECKING,
    /** The disk is old or unreadable, and the others must form a quorum without it. */
    AWAITING_QUORUM,
    /** The disk has a new epoch, which a majority must store before ZooKeeper starts. */
    PUBLISHING,
    /** ZooKeeper runs, and accepts only an approved leader until it has been in a quorum. */
    JOINING,
    RUNNING,
    /** ZooKeeper has failed, and is reloaded when the disk accepts a write. */
    RECOVERING,
    /** The data verifies but differs from a leader's, so it is kept until an operator decides. */
    DIVERGED,
    /** Another process has started as this member. A new incarnation here would displace it. */
    SUPERSEDED
  }

  private final Environment environment;
  private final Ensemble ensemble;
  private final EmbeddedZooKeeper zooKeeper;
  private final DiskEpochFile diskEpochs;
  private final PeerExchange peers;
  private final LeaderApproval leaderApproval = new LeaderApproval();
  private final QuorumPin pin;
  private final RestartEvidence evidence;
  private final RetirementEvidence retirementEvidence;
  private final SnapshotApproval snapshotApproval;
  private final DivergenceMarker divergenceMarker;
  private final IncarnationFence fence;
  private final DiskMonitor monitor;
  private final boolean isPinningEnabled;
  private Phase phase = Phase.CHECKING;

  /** Waits are counted in steps, so that a pause of this process does not end one. */
  private long stepsInPhase;

  /** Whether the last step could not proceed without a further peer. */
  private boolean isAwaitingPeers;

  /** Whether this process has found its disk current, or has renewed it. */
  private boolean wasDiskCurrent;

  /** Whether this process has drawn an incarnation, and ZooKeeper has not started since. */
  private boolean isIncarnationPending;

  /** Whether the data is unusable for a reason that may be transient, such as a read error. */
  private boolean isLoadRetryable;

  /** Also read by ZooKeeper's thread. It takes a member index. */
  private volatile IntPredicate isApprovedLeader = _ -> false;

  /** The error of the last step, which is empty if that succeeded. */
  private Optional<String> stepError = Optional.empty();

  private CompletableFuture<Void> currentStep = Futures.completedVoid();
  private boolean isStopped;

  DiskGuard(
      Environment environment,
      Transport transport,
      Ensemble ensemble,
      EmbeddedZooKeeper zooKeeper,
      DiskEpochFile diskEpochs,
      DiskMonitor monitor,
      boolean isPinningEnabled) {
    this.environment = environment;
    this.ensemble = ensemble;
    this.zooKeeper = zooKeeper;
    this.diskEpochs = diskEpochs;
    this.peers =
        new PeerExchange(ensemble, transport, diskEpochs, this::describeMember, leaderApproval);
    this.pin = new QuorumPin(ensemble, zooKeeper, diskEpochs, peers);
    this.evidence = new RestartEvidence(ensemble, diskEpochs, peers, pin, leaderApproval);
    this.retirementEvidence = new RetirementEvidence(ensemble, zooKeeper, peers);
    this.snapshotApproval =
        new SnapshotApproval(
            ensemble,
            diskEpochs,
            peers,
            retirementEvidence,
            zooKeeper.getUnconfirmedDataCopy()::createCopy);
    this.divergenceMarker = zooKeeper.getDivergenceMarker();
    this.fence = new IncarnationFence(diskEpochs::getRecord);
    this.monitor = monitor;
    this.isPinningEnabled = isPinningEnabled;
    var portProbe = new PeerPortProbe(environment.getEventLoop(), transport, zooKeeper);
    new AdminHandlers(ensemble, diskEpochs, peers, portProbe)
        .serveMethods(transport, this::buildReport);
  }

  void start() {
    monitor.startChecks(environment.getEventLoop(), zooKeeper::abortMember);
    runStep();
  }

  /** Stops ZooKeeper after {@code handover}. Completes when nothing writes to the disk. */
  CompletableFuture<Void> stop(Supplier<CompletableFuture<Void>> handover) {
    isStopped = true;
    monitor.stopChecks();
    return currentStep
        // The record then names the last synced transaction.
        .thenCompose(
            _ ->
                zooKeeper.isServing()
                    ? Futures.awaitEnd(advanceDiskEpoch())
                    : Futures.completedVoid())
        .thenCompose(_ -> handover.get())
        .thenCompose(_ -> diskEpochs.close())
        .thenCompose(_ -> DiskTasks.runOnDisk(environment, zooKeeper::stop));
  }

  List<String> getAwaitedMemberNames() {
    return listAwaitedPeers().stream().map(diskEpochs::getMemberName).toList();
  }

  Optional<String> findUnreadyReason() {
    if (phase == Phase.SUPERSEDED) {
      return Optional.of(SUPERSEDED_REASON);
    }
    if (phase == Phase.DIVERGED) {
      return Optional.of(divergenceMarker.describeState());
    }
    Optional<String> fault =
        monitor
            .findStallReason()
            .or(() -> peers.findConflict().filter(_ -> isAwaitingPeers || !zooKeeper.isServing()))
            .or(() -> snapshotApproval.findRefusalReason().filter(_ -> !zooKeeper.isServing()));
    if (fault.isPresent()) {
      return fault;
    }
    List<String> awaitedNames = getAwaitedMemberNames();
    if (!awaitedNames.isEmpty()) {
      return Optional.of(
          "it waits for the absent coordinator " + String.join(" or ", awaitedNames));
    }
    String errorSuffix = stepError.map(error -> ", after an error: " + error).orElse("");
    if (phase != Phase.RUNNING && phase != Phase.JOINING) {
      return Optional.of("it is verifying its disk, in phase " + phase + errorSuffix);
    }
    return zooKeeper.isServing()
        ? Optional.empty()
        : Optional.of("it is in no quorum" + errorSuffix);
  }

  void reportMetrics(MetricSink sink) {
    sink.addGauge("znodes", "ZooKeeper nodes on this coordinator", zooKeeper.getZnodeCount());
  }

  private void runStep() {
    if (isStopped) {
      return;
    }
    stepsInPhase++;
    isAwaitingPeers = false;
    fence.closeExpiredConnections();
    snapshotApproval.updateApproval(hasVerifiedCommit());
    currentStep =
        Futures.invoke(this::advancePhase)
            .exceptionallyCompose(this::purgeAfterFailure)
            .handle((_, failure) -> finishStep(failure));
  }

  /** Old snapshots may have filled the disk, and no step that writes reaches the periodic purge. */
  private CompletableFuture<Void> purgeAfterFailure(Throwable failure) {
    return attemptPurge().thenCompose(_ -> CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Void> attemptPurge() {
    return Futures.awaitEnd(
        DiskTasks.runOnDisk(environment, zooKeeper::purgeSnapshotsAfterFailure));
  }

  private @Nullable Void finishStep(@Nullable Throwable failure) {
    stepError = Optional.ofNullable(failure).map(Futures::unwrap).map(Throwable::getMessage);
    if (failure != null) {
      LOGGER.error("Coordinator phase {} failed, and is retried", phase, Futures.unwrap(failure));
    }
    peers.callPeers();
    environment
        .getEventLoop()
        .schedule(failure == null ? getStepInterval() : DISK_EPOCH_INTERVAL, this::runStep);
    return null;
  }

  private CompletableFuture<Void> advancePhase() {
    if (wasDiskCurrent && diskEpochs.isSuperseded()) {
      return leaveEnsemble();
    }
    if (diskEpochs.hasUnusedIdentity() && peers.isRejectedByMajority()) {
      return discardIdentity();
    }
    if (diskEpochs.isDiskOld() && phase != Phase.AWAITING_QUORUM) {
      LOGGER.warn(
          "This disk is empty or old: it has disk epoch {}, and this member had reached {}",
          diskEpochs.getDiskEpoch(),
          diskEpochs.getKnownDiskEpochs().get(ensemble.ownIndex()));
      return stopZooKeeper(Phase.AWAITING_QUORUM);
    }
    if (zooKeeper.hasCrashed()) {
      return stopFailedZooKeeper();
    }
    Optional<String> retirementReason = retirementEvidence.findRetirementReason(getStepInterval());
    if (retirementReason.isPresent() && phase != Phase.AWAITING_QUORUM) {
      LOGGER.error("The coordination data on this disk is corrupt: {}", retirementReason.get());
      return stopZooKeeper(Phase.AWAITING_QUORUM);
    }
    if ((phase == Phase.PUBLISHING || phase == Phase.JOINING)
        && pin.findOwnExcludedDiskEpoch().equals(Optional.of(diskEpochs.getDiskEpoch()))) {
      // Only a newer disk epoch makes the peers release their pins.
      return advanceDiskEpoch();
    }
    return switch (phase) {
      case CHECKING -> diskEpochs.getDiskEpoch() == 0 ? admitNewDisk() : admitUsedDisk();
      case AWAITING_QUORUM -> renewOldDisk();
      case RECOVERING ->
          attemptPurge()
              .thenCompose(_ -> advanceDiskEpoch())
              .thenRun(() -> enterPhase(Phase.PUBLISHING));
      case PUBLISHING -> startZooKeeper();
      case JOINING ->
          zooKeeper.lacksDurableData() && evidence.isEmptyVoterRequired()
              ? abortCopy()
              : approveLeaders();
      case RUNNING ->
          maintainPin()
              .thenCompose(_ -> advanceDiskEpoch())
              .thenCompose(_ -> purgeSnapshotsIfDue());
      case DIVERGED ->
          DiskTasks.supplyOnDisk(environment, divergenceMarker::isPresent)
              .thenAccept(
                  isPresent -> {
                    if (!isPresent) {
                      enterPhase(Phase.RECOVERING);
                    }
                  });
      case SUPERSEDED -> Futures.completedVoid();
    };
  }

  private CompletableFuture<Void> stopFailedZooKeeper() {
    Exception failure = zooKeeper.findFailure().orElse(null);
    if (failure instanceof DivergenceException divergence) {
      LOGGER.error("This coordinator leaves its quorum: {}", divergenceMarker.describeState());
      return DiskTasks.runOnDisk(environment, () -> divergenceMarker.createFile(divergence))
          .thenCompose(_ -> stopZooKeeper(Phase.DIVERGED));
    }
    LOGGER.error("ZooKeeper has failed, and is restarted");
    isLoadRetryable = failure instanceof IncompleteLogException;
    return stopZooKeeper(isLoadRetryable ? Phase.AWAITING_QUORUM : Phase.RECOVERING);
  }

  /**
   * An empty disk takes the identity of the first peer that it hears from, which may have run on
   * another cluster's directory. This member has never voted, so its disk may count as empty again.
   */
  private CompletableFuture<Void> discardIdentity() {
    return DiskTasks.supplyOnDisk(environment, zooKeeper::readClusterId)
        .thenCompose(diskEpochs::discardUnusedIdentity)
        .thenRun(
            () -> {
              peers.discardResponses();
              enterPhase(Phase.CHECKING);
            });
  }

  private CompletableFuture<Void> leaveEnsemble() {
    if (phase == Phase.SUPERSEDED) {
      return Futures.completedVoid();
    }
    LOGGER.error("This coordinator leaves its quorum: {}", SUPERSEDED_REASON);
    return stopZooKeeper(Phase.SUPERSEDED);
  }

  private CompletableFuture<Void> admitNewDisk() {
    if (!evidence.isNewDiskConfirmed()) {
      return awaitPeers("every other coordinator, because this disk is empty");
    }
    if (!diskEpochs.hasIdentity() && ensemble.ownIndex() > 0) {
      return awaitPeers("the first coordinator to draw the id of the new ensemble");
    }
    return DiskTasks.runOnDisk(environment, zooKeeper::initializeData)
        .thenCompose(_ -> diskEpochs.admitDisk())
        .thenRun(this::publishIncarnation);
  }

  private CompletableFuture<Void> admitUsedDisk() {
    if (!evidence.isUsedDiskConfirmed()) {
      // On a full disk, no response can be stored, although no step fails.
      return awaitPeers("other coordinators to confirm that this disk was not rolled back")
          .thenCompose(
              _ ->
                  stepsInPhase == CHECKING_STEPS_BEFORE_PURGE
                      ? attemptPurge()
                      : Futures.completedVoid());
    }
    return diskEpochs.admitDisk().thenRun(this::publishIncarnation);
  }

  private void publishIncarnation() {
    // A response that was stored just before the admission may have prevented it.
    if (!diskEpochs.isDiskOld()) {
      isIncarnationPending = true;
      enterPhase(Phase.PUBLISHING);
    }
  }

  /**
   * The data stays in place until a quorum without this member shows that it is not needed, or a
   * declaration has made such a quorum impossible.
   */
  private CompletableFuture<Void> renewOldDisk() {
    if (diskEpochs.isDeclaredLost(ensemble.ownIndex()) && !peers.isConflictRuledOut()) {
      // A renewal would revoke the declaration that the move of this member to a new address needs.
      return awaitPeers("the other coordinators to accept this one, which is declared lost");
    }
    CompletableFuture<Void> retirement;
    if (evidence.isEmptyVoterRequired()) {
      LOGGER.error(
          "This disk is empty, old or corrupt, and another is declared lost. Continuing from the"
              + " remaining coordinators: a record that only those two disks had is lost");
      retirement =
          retireData()
              .thenCompose(_ -> DiskTasks.runOnDisk(environment, zooKeeper::initializeData));
    } else if (retirementEvidence.isTreeConfirmedByMajority()) {
      LOGGER.info("Copying the coordination data from the leader before this member votes");
      retirement = retireData();
    } else if (isLoadRetryable && !diskEpochs.isDiskOld() && stepsInPhase > STEPS_PER_LOAD_RETRY) {
      return loadData();
    } else {
      return awaitPeers(
          "a quorum of other coordinators, because this disk is empty, old or corrupt");
    }
    isLoadRetryable = false;
    return retirement.thenCompose(_ -> diskEpochs.renewDisk()).thenRun(this::publishIncarnation);
  }

  /**
   * A member without data does not vote, so after a declaration no leader may remain to copy from.
   * A snapshot that arrives before ZooKeeper has stopped may have been acknowledged, and is kept.
   */
  private CompletableFuture<Void> abortCopy() {
    return DiskTasks.runOnDisk(environment, zooKeeper::stop)
        .thenRun(
            () ->
                enterPhase(
                    zooKeeper.lacksDurableData() ? Phase.AWAITING_QUORUM : Phase.PUBLISHING));
  }

  private CompletableFuture<Void> retireData() {
    long clusterId = diskEpochs.getRecord().getIdentity().getClusterId();
    return DiskTasks.runOnDisk(environment, () -> zooKeeper.retireData(clusterId));
  }

  private CompletableFuture<Void> startZooKeeper() {
    if (peers.countInformedPeers()
        < Math.max(ensemble.getQuorumPeerCount(), peers.listCurrentStatuses().size())) {
      return awaitPeers("the other coordinators to store this disk's epoch");
    }
    if (isIncarnationPending && !evidence.isIncarnationPublished()) {
      return awaitPeers("a majority of other coordinators to store this process's incarnation");
    }
    if (peers.isPredecessorConnected()) {
      return awaitPeers("the replaced process with this address to leave its quorum");
    }
    if (pin.findOwnExcludedDiskEpoch().isPresent()) {
      return awaitPeers("the coordinators that served without this one to admit it");
    }
    isIncarnationPending = false;
    return loadUnlessDiverged();
  }

  private CompletableFuture<Void> loadUnlessDiverged() {
    return DiskTasks.supplyOnDisk(environment, divergenceMarker::isPresent)
        .thenCompose(isDiverged -> isDiverged ? stopZooKeeper(Phase.DIVERGED) : loadData());
  }

  private CompletableFuture<Void> loadData() {
    isApprovedLeader = _ -> false;
    return DiskTasks.supplyOnDisk(
            environment,
            () ->
                zooKeeper.start(
                    diskEpochs.getRecord(),
                    fence,
                    index -> isApprovedLeader.test(index),
                    this::isExcluded,
                    snapshotApproval::createCheck))
        .thenAccept(
            isLoaded -> {
              isLoadRetryable = !isLoaded;
              enterPhase(isLoaded ? Phase.JOINING : Phase.AWAITING_QUORUM);
            });
  }

  private CompletableFuture<Void> stopZooKeeper(Phase nextPhase) {
    return DiskTasks.runOnDisk(environment, zooKeeper::stop).thenRun(() -> enterPhase(nextPhase));
  }

  /**
   * The log of a member that is declared lost may have diverged, and a member of an old release
   * would admit old servers. A peer with a conflict would reject every connection. Thread-safe.
   */
  private boolean isExcluded(int memberIndex) {
    return pin.isExcluded(memberIndex)
        || diskEpochs.listLostPeers().contains(memberIndex)
        || (ensemble.listPeerIndexes().contains(memberIndex) && peers.hasConflict(memberIndex))
        || peers.hasOldRelease(memberIndex);
  }

  private CompletableFuture<Void> approveLeaders() {
    if (zooKeeper.isServing()) {
      isApprovedLeader = _ -> true;
      enterPhase(Phase.RUNNING);
      return advanceDiskEpoch();
    }
    zooKeeper
        .findLogPosition()
        .ifPresent(position -> leaderApproval.recordPosition(ensemble.ownIndex(), position));
    Set<Integer> leaders = evidence.findApprovedLeaders();
    isApprovedLeader = leaders::contains;
    isAwaitingPeers =
        leaders.stream()
            .noneMatch(index -> index == ensemble.ownIndex() || peers.isResponding(index));
    return reportWait("a leader that has all that the other coordinators have logged");
  }

  private CompletableFuture<Void> maintainPin() {
    if (diskEpochs.isPinObsolete() && !zooKeeper.isServing()) {
      return awaitPeers(
          "another coordinator of the last quorum to admit the one that has returned");
    }
    return isPinningEnabled ? pin.pinMinimalMajority() : Futures.completedVoid();
  }

  private Duration getStepInterval() {
    return switch (phase) {
      case RUNNING, RECOVERING, DIVERGED, SUPERSEDED -> DISK_EPOCH_INTERVAL;
      case CHECKING, AWAITING_QUORUM, PUBLISHING, JOINING -> STARTUP_STEP_INTERVAL;
    };
  }

  private CompletableFuture<Void> advanceDiskEpoch() {
    return diskEpochs.advanceDiskEpoch(zooKeeper::describeData);
  }

  private boolean hasVerifiedCommit() {
    return diskEpochs.getRecord().getHasVerifiedCommit() || zooKeeper.hasVerifiedCommit();
  }

  private MemberStatus.Builder describeMember() {
    MemberStatus.Builder status = MemberStatus.newBuilder().setIsServing(zooKeeper.isServing());
    status.addAllSupersededIndexes(fence.listSupersededIndexes());
    status.setHasVerifiedCommit(hasVerifiedCommit());
    status.setLacksData(
        diskEpochs.isDiskOld()
            || zooKeeper.findLogPosition().filter(end -> end.getEpoch() <= 0).isPresent());
    if (phase == Phase.AWAITING_QUORUM || phase == Phase.DIVERGED) {
      return status.setLogPosition(LogPosition.getDefaultInstance());
    }
    zooKeeper.findLogPosition().ifPresent(status::setLogPosition);
    zooKeeper.findTreeState().ifPresent(status::setTreeState);
    zooKeeper.findLeaderIndex().ifPresent(status::setLeaderIndex);
    return status;
  }

  private MemberReport buildReport() {
    return MemberReport.newBuilder()
        .addAllMemberNames(diskEpochs.getMemberNames())
        .setIsServing(zooKeeper.isServing())
        .addAllAwaitedIndexes(listAwaitedPeers())
        .addAllLostIndexes(diskEpochs.listLostPeers())
        .build();
  }

  private List<Integer> listAwaitedPeers() {
    return peers.listFailedPeers().stream()
        .filter(index -> isAwaitingPeers && !diskEpochs.isDeclaredLost(index))
        .filter(index -> !peers.hasConflict(index))
        .toList();
  }

  private CompletableFuture<Void> purgeSnapshotsIfDue() {
    return diskEpochs.getDiskEpoch() % DISK_EPOCHS_PER_PURGE == 0
        ? DiskTasks.runOnDisk(environment, zooKeeper::purgeSnapshots)
        : Futures.completedVoid();
  }

  private void enterPhase(Phase newPhase) {
    LOGGER.info("Coordinator {} is {}", ensemble.ownIndex() + 1, newPhase);
    phase = newPhase;
    wasDiskCurrent |= newPhase == Phase.PUBLISHING;
    stepsInPhase = 0;
    retirementEvidence.resetTreeConfirmation();
  }

  private CompletableFuture<Void> awaitPeers(String subject) {
    isAwaitingPeers = true;
    return reportWait(subject);
  }

  private CompletableFuture<Void> reportWait(String subject) {
    if (stepsInPhase % WAIT_MESSAGE_INTERVAL.dividedBy(getStepInterval()) == 0) {
      LOGGER.warn("Not voting. Waiting for {}. Errors: {}", subject, peers.listErrors());
      for (String name : getAwaitedMemberNames()) {
        LOGGER.warn(
            "Waiting for the absent coordinator {}. Start it. If its disk is lost, start it with an"
                + " empty directory, or run `regionstore node declare-lost {} --yes`",
            name,
            name);
      }
    }
    return Futures.completedVoid();
  }
}
