package io.regionstore.coordination;

import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.MetricSink;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs ZooKeeper only on a disk that is new or current, or whose old data has been retired.
 *
 * <p>Before ZooKeeper starts, and every second while it runs, a member raises its disk's generation
 * and publishes it to its peers. A disk that is behind a generation which a peer knows has been
 * wiped or rolled back. A rollback within the last published generation is not detected.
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
    RUNNING
  }

  private final Environment environment;
  private final Ensemble ensemble;
  private final EmbeddedZooKeeper zooKeeper;
  private final GenerationFile generations;
  private final PeerExchange peers;
  private final long absentMemberTimeoutSteps;
  private Phase phase = Phase.CHECKING;

  /** Waits are counted in steps, so that a pause of this process does not end one. */
  private long stepsInPhase;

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
    this.peers = new PeerExchange(ensemble, transport, generations, zooKeeper::isServing);
    this.absentMemberTimeoutSteps = absentMemberTimeout.dividedBy(STARTUP_STEP_INTERVAL);
  }

  void start() {
    runStep();
  }

  /** Completes when ZooKeeper has stopped and nothing writes to the disk. */
  CompletableFuture<Void> stop() {
    isStopped = true;
    return currentStep
        .thenCompose(_ -> peers.close())
        .thenCompose(_ -> DurableFiles.runOnDisk(environment, zooKeeper::stop));
  }

  Optional<String> findUnreadyReason() {
    if (phase != Phase.RUNNING) {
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
      return DurableFiles.runOnDisk(environment, zooKeeper::stop)
          .thenRun(() -> enterPhase(Phase.AWAITING_QUORUM));
    }
    return switch (phase) {
      case CHECKING -> generations.getDiskGeneration() == 0 ? admitNewDisk() : admitUsedDisk();
      case AWAITING_QUORUM -> renewOldDisk();
      case PUBLISHING -> startZooKeeper();
      case RUNNING -> generations.advanceGeneration().thenCompose(_ -> purgeSnapshotsIfDue());
    };
  }

  /** An empty disk is new only if no peer knows it, so there is no timeout for an absent peer. */
  private CompletableFuture<Void> admitNewDisk() {
    if (peers.countAnsweredPeers() < ensemble.getMemberCount() - 1) {
      return reportWait("every other coordinator, because this disk is empty");
    }
    return DurableFiles.runOnDisk(environment, zooKeeper::initializeData)
        .thenCompose(_ -> generations.advanceGeneration())
        .thenRun(() -> enterPhase(Phase.PUBLISHING));
  }

  /**
   * Every quorum that this member was in includes a peer from any majority that excludes it. After
   * the timeout, a smaller set suffices: an old disk beside a lost one is outside the fault model.
   */
  private CompletableFuture<Void> admitUsedDisk() {
    int requiredAnswerCount =
        ensemble.getQuorumPeerCount() + (stepsInPhase > absentMemberTimeoutSteps ? 0 : 1);
    if (peers.countAnsweredPeers() < requiredAnswerCount) {
      return reportWait(
          requiredAnswerCount + " other coordinators to confirm this disk is current");
    }
    return generations.advanceGeneration().thenRun(() -> enterPhase(Phase.PUBLISHING));
  }

  /** The data stays in place until a quorum without this member shows that it is not needed. */
  private CompletableFuture<Void> renewOldDisk() {
    if (!peers.isQuorumServing()) {
      return reportWait(
          "a quorum of other coordinators, because this disk is empty, old or corrupt");
    }
    LOGGER.info("Copying the coordination data from the leader before this member votes");
    return DurableFiles.runOnDisk(environment, zooKeeper::retireData)
        .thenCompose(_ -> generations.renewDisk())
        .thenRun(() -> enterPhase(Phase.PUBLISHING));
  }

  private CompletableFuture<Void> startZooKeeper() {
    if (peers.countInformedPeers() < ensemble.getQuorumPeerCount()) {
      return reportWait("a majority to store this disk's generation");
    }
    return DurableFiles.supplyOnDisk(environment, zooKeeper::start)
        .thenAccept(isLoaded -> enterPhase(isLoaded ? Phase.RUNNING : Phase.AWAITING_QUORUM));
  }

  private CompletableFuture<Void> purgeSnapshotsIfDue() {
    return generations.getDiskGeneration() % GENERATIONS_PER_PURGE == 0
        ? DurableFiles.runOnDisk(environment, zooKeeper::purgeSnapshots)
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
