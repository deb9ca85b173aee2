package io.regionstore.coordinator;

import io.regionstore.coordination.CoordinatorAdmin;
import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.coordination.DiskTasks;
import io.regionstore.coordinator.DiskEpochFile.UnreadableFileException;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.DirectoryIdentity;
import io.regionstore.runtime.DurableFiles;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.MetricSink;
import io.regionstore.runtime.PeriodicTasks;
import io.regionstore.runtime.Service;
import io.regionstore.runtime.Settings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member of the embedded ZooKeeper ensemble.
 *
 * <p>It uses four consecutive ports on its own host address: the client port, then ZooKeeper's
 * quorum and election ports, then the port on which the caller makes {@code transport} listen.
 *
 * <p>{@link #start} waits for the other members only while {@link DiskEpochFile} is unreadable. A
 * new ensemble forms when all of them have started, and after that a majority serves. See {@link
 * DiskGuard} for when a member may vote.
 */
public final class Coordinator implements Service {
  private static final Logger LOGGER = LoggerFactory.getLogger(Coordinator.class);

  /** One sync of a file, and one of its directory. */
  private static final int MAX_SYNCS_PER_WRITE = 2;

  private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);

  private final String name;
  private final Settings settings;
  private final Address clientAddress;
  private final Path dataDirectory;
  private final Environment environment;
  private final Transport transport;
  private final DiskHook diskHook;
  private CompletableFuture<DiskGuard> guard =
      Futures.fail(ErrorCode.UNAVAILABLE, "the coordinator has not started");
  private String startupState = "it is starting";
  private Optional<EmbeddedZooKeeper> member = Optional.empty();
  private Optional<StoreService> storeService = Optional.empty();
  private Supplier<Optional<String>> masterHostSupplier = Optional::empty;
  private boolean isStopped;
  private boolean isPinningEnabled = true;

  public Coordinator(
      String name,
      Settings settings,
      Address clientAddress,
      Path dataDirectory,
      Environment environment,
      Transport transport,
      DiskHook diskHook) {
    this.name = name;
    this.settings = settings;
    this.clientAddress = clientAddress;
    this.dataDirectory = dataDirectory;
    this.environment = environment;
    this.transport = transport;
    this.diskHook = diskHook;
  }

  /** For tests of the rules whose effect a {@link QuorumPin} would hide. Precedes the start. */
  void disablePinning() {
    isPinningEnabled = false;
  }

  /** Enables {@link LeaderPlacement}. Precedes the start. The event loop calls {@code supplier}. */
  public void setMasterHostSupplier(Supplier<Optional<String>> supplier) {
    masterHostSupplier = supplier;
  }

  @Override
  public CompletableFuture<Void> start() {
    guard =
        Futures.retry(
            environment,
            failure -> !isStopped && Futures.unwrap(failure) instanceof UnreadableFileException,
            () ->
                Futures.invoke(() -> createGuard(/* isDataExpendable= */ false))
                    .exceptionallyCompose(this::handleStartFailure));
    return guard.thenAccept(
        startedGuard -> {
          serveStore(member.orElseThrow());
          startedGuard.start();
        });
  }

  private void serveStore(EmbeddedZooKeeper zooKeeper) {
    var service = new StoreService(environment, transport, zooKeeper);
    service.serveMethods();
    storeService = Optional.of(service);
    var placement = new LeaderPlacement(zooKeeper.getEnsemble());
    PeriodicTasks.repeatAtInterval(
        environment.getEventLoop(),
        MAINTENANCE_INTERVAL,
        () -> !isStopped,
        () -> zooKeeper.findServingPeer().ifPresent(peer -> maintainPeer(peer, placement)));
  }

  private void maintainPeer(GuardedPeer peer, LeaderPlacement placement) {
    peer.applyPingTimeout();
    peer.applyJoinTimeout(peer.findLeaderServer().isPresent());
    // Without transactions, nothing else would notice a corrupt tree.
    Futures.logFailure(
        DiskTasks.runOnDisk(environment, peer.getTree()::verifyDigest),
        "the verification of the tree");
    if (placement.shouldResign(masterHostSupplier.get(), peer.listFollowerIndexes())) {
      LOGGER.info("Handing over the leadership, because the active master runs on this host");
      Futures.logFailure(resignLeadership(), "the handover of the leadership");
    }
  }

  @Override
  public CompletableFuture<Void> stop() {
    isStopped = true;
    // A coordinator that failed to start has nothing to stop.
    return guard
        .thenApply(Optional::of)
        .exceptionally(_ -> Optional.empty())
        .thenCompose(
            started ->
                started
                    .map(it -> it.stop(this::resignLeadership))
                    .orElseGet(Futures::completedVoid));
  }

  private CompletableFuture<Void> resignLeadership() {
    return storeService.map(StoreService::resignLeadership).orElseGet(Futures::completedVoid);
  }

  @Override
  public Optional<String> findUnreadyReason() {
    return guard.state() == Future.State.SUCCESS
        ? guard.resultNow().findUnreadyReason()
        : Optional.of(startupState);
  }

  /** Returns the absent members without which this one does not vote. Call it on the event loop. */
  @Override
  public List<String> getAwaitedNodeNames() {
    return guard.state() == Future.State.SUCCESS
        ? guard.resultNow().getAwaitedMemberNames()
        : List.of();
  }

  /**
   * Returns this member's copy of the record at {@code path}, which may be stale, without a session
   * or a transaction. Returns nothing unless the member serves. Call it on the event loop.
   */
  public Optional<byte[]> findLocalValue(String path) {
    return member.flatMap(zooKeeper -> zooKeeper.findLocalValue(path));
  }

  @Override
  public void reportMetrics(MetricSink sink) {
    if (guard.state() == Future.State.SUCCESS) {
      guard.resultNow().reportMetrics(sink);
    }
  }

  /**
   * A disk that counts as empty loses its data. One transient error can hit a majority of the
   * disks, so an unreadable file is given up only while a majority serves without this member.
   */
  private CompletableFuture<DiskGuard> handleStartFailure(Throwable failure) {
    if (!(Futures.unwrap(failure) instanceof UnreadableFileException exception)) {
      return CompletableFuture.failedFuture(failure);
    }
    String state =
        exception.getMessage()
            + ". It keeps its data, and repeats the read until the other coordinators serve."
            + " If they wait for it and the error is permanent, start it with an empty directory";
    if (!state.equals(startupState)) {
      LOGGER.warn("{}", state);
      startupState = state;
    }
    return new CoordinatorAdmin(transport, settings.get(CoordinatorSettings.COORDINATORS))
        .listMembers()
        .thenCompose(
            members ->
                members.stream().filter(CoordinatorAdmin.Member::isServing).count()
                        > members.size() / 2
                    ? createGuard(/* isDataExpendable= */ true)
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<DiskGuard> createGuard(boolean isDataExpendable) {
    var ensemble = Ensemble.create(settings.get(CoordinatorSettings.COORDINATORS), clientAddress);
    return DiskTasks.supplyOnDisk(
            environment,
            () -> {
              DurableFiles.createDirectories(dataDirectory);
              return DirectoryIdentity.readIdentity(dataDirectory);
            })
        .thenCompose(identity -> createGuard(ensemble, identity, isDataExpendable));
  }

  private CompletableFuture<DiskGuard> createGuard(
      Ensemble ensemble, DirectoryIdentity directoryIdentity, boolean isDataExpendable) {
    Duration diskTimeout =
        Collections.max(
            List.of(
                settings.get(CoordinatorSettings.JOIN_TIMEOUT),
                settings
                    .get(CoordinatorSettings.FAILURE_TIMEOUT)
                    .multipliedBy(MAX_SYNCS_PER_WRITE)));
    var monitor = new DiskMonitor(directoryIdentity, diskHook, diskTimeout);
    var zooKeeper = new EmbeddedZooKeeper(settings, ensemble, dataDirectory, monitor);
    member = Optional.of(zooKeeper);
    return DiskTasks.supplyOnDisk(
            environment,
            () -> {
              zooKeeper.checkPorts();
              return DiskEpochFile.open(
                  environment,
                  dataDirectory,
                  ensemble,
                  name,
                  monitor,
                  zooKeeper::readClusterId,
                  isDataExpendable);
            })
        .thenApply(
            diskEpochs ->
                new DiskGuard(
                    environment,
                    transport,
                    ensemble,
                    zooKeeper,
                    diskEpochs,
                    monitor,
                    isPinningEnabled));
  }
}
