package io.regionstore.master;

import io.regionstore.coordination.PolicyRefresher;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.fileservice.repair.FileRepairer;
import io.regionstore.log.LogService;
import io.regionstore.master.backup.BackupAdmin;
import io.regionstore.master.backup.BackupJobManager;
import io.regionstore.master.backup.BackupJobRun;
import io.regionstore.master.balance.Balancer;
import io.regionstore.master.balance.UnreadableRegionMover;
import io.regionstore.master.clock.ClockVoters;
import io.regionstore.master.clock.ClusterClock;
import io.regionstore.master.gc.GarbageCollector;
import io.regionstore.master.gc.MetadataReferences;
import io.regionstore.master.gc.OrphanSweeper;
import io.regionstore.master.membership.FailoverProbes;
import io.regionstore.master.membership.MapPublisher;
import io.regionstore.master.membership.PolicyPropagator;
import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.recovery.BlockedReplayReassigner;
import io.regionstore.master.recovery.InheritedOutages;
import io.regionstore.master.recovery.Reconciler;
import io.regionstore.master.recovery.ServerRecovery;
import io.regionstore.master.recovery.SplitResolver;
import io.regionstore.master.recovery.TakeoverPriorities;
import io.regionstore.master.replication.ReplicationAdmin;
import io.regionstore.master.replication.ReplicationMonitor;
import io.regionstore.master.snapshot.SnapshotAdmin;
import io.regionstore.master.snapshot.SnapshotCleaner;
import io.regionstore.master.snapshot.SnapshotLeases;
import io.regionstore.master.standby.MetadataFeed;
import io.regionstore.master.status.CheckScheduler;
import io.regionstore.master.status.ConsistencyChecker;
import io.regionstore.master.status.RegionLister;
import io.regionstore.master.status.StatusCollector;
import io.regionstore.master.status.StatusReporter;
import io.regionstore.master.store.GrowthLimiter;
import io.regionstore.master.store.MetadataRegion;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.PendingRequestLimiter;
import io.regionstore.master.store.ServerList;
import io.regionstore.master.store.SharedProbe;
import io.regionstore.master.store.SnapshotWriter;
import io.regionstore.master.table.MergeCoordinator;
import io.regionstore.master.table.RegionAdmin;
import io.regionstore.master.table.TableAdmin;
import io.regionstore.master.table.UndoExpirer;
import io.regionstore.master.table.UndoSnapshots;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.ClusterInfo;
import io.regionstore.protocol.ClusterStatus;
import io.regionstore.protocol.CommitRequest;
import io.regionstore.protocol.CommitResponse;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.LocateRequest;
import io.regionstore.protocol.LocateResponse;
import io.regionstore.runtime.Failpoint;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The components of one term, once it owns the metadata region and has loaded its rows. */
final class ActiveMaster {

  /** The first inventory reads the whole catalog, which would delay the takeovers of a failover. */
  private static final Duration REPAIR_START_DELAY = Duration.ofSeconds(2);

  final MasterTerm term;
  final FileServiceClient fileService;
  final MetadataRegion metadataRegion;
  final MetadataFeed feed;
  final GrowthLimiter growthLimiter;
  final ServerMonitor monitor;
  final LeaderHealth health;
  final PolicyPropagator policyPropagator;
  final ClockVoters clockVoters;
  final ClusterClock clock;
  final Balancer balancer;
  final UnreadableRegionMover unreadableRegionMover;
  final FileRepairer repairer;
  final TableAdmin tableAdmin;
  final SnapshotAdmin snapshotAdmin;
  final UndoExpirer undoExpirer;
  final SnapshotLeases snapshotLeases;
  final BackupAdmin backupAdmin;
  final BackupJobManager backupJobs;
  final ReplicationMonitor replications;
  final ReplicationAdmin replicationAdmin;
  final RegionAdmin regionAdmin;
  final MergeCoordinator merges;
  final StatusReporter statusReporter;
  final RegionLister regionLister;
  final ConsistencyChecker checker;
  final CheckScheduler checkScheduler;
  final PendingRequestLimiter requestLimiter;
  final StatusCollector statusCollector;
  final MetadataStore store;
  private final SharedProbe sharedProbe;
  private final MapPublisher publisher;
  private final ServerRecovery recovery;

  /** Starts every component. None acts on the metadata before all have subscribed to it. */
  ActiveMaster(
      MasterTerm term,
      FileServiceClient fileService,
      LogService logService,
      MetadataRegion metadataRegion,
      MapPublisher publisher,
      FailoverProbes probes,
      PolicyRefresher policyRefresher) {
    this.term = term;
    this.fileService = fileService;
    this.metadataRegion = metadataRegion;
    this.publisher = publisher;
    store = new MetadataStore(term, publisher.getState(), metadataRegion);
    feed = new MetadataFeed(store);
    sharedProbe = new SharedProbe(store);
    metadataRegion.setDurableEntryListener(feed::addEntry);
    clockVoters = new ClockVoters(term, store, fileService);
    clock = new ClusterClock(term, store, clockVoters, fileService::hasOnlyMetadataReserve);
    growthLimiter = new GrowthLimiter(term.getHeapBytes(), store.getState());
    monitor = new ServerMonitor(term, store, publisher, clock, clockVoters, growthLimiter, probes);
    policyPropagator = new PolicyPropagator(term, store, monitor, policyRefresher);
    var reconciler = new Reconciler(term, store, monitor, logService);
    var priorities = new TakeoverPriorities(store.getState(), monitor.getLocatedRegionIds());
    recovery =
        new ServerRecovery(
            term, store, monitor, logService, fileService.getCache(), reconciler, priorities);
    health = new LeaderHealth(term, fileService.getDirectory(), metadataRegion, monitor, recovery);
    balancer = new Balancer(term, store.getState(), monitor);
    unreadableRegionMover =
        new UnreadableRegionMover(term, store.getState(), monitor, fileService, balancer);
    var splitResolver = new SplitResolver(term, store, priorities);
    List<MetadataStore> stores = List.of(store, metadataRegion.getRootStore());
    var references = new MetadataReferences(term, stores, fileService, logService);
    repairer = new FileRepairer(term.getContext(), fileService, references);
    regionAdmin =
        new RegionAdmin(
            term,
            store,
            monitor,
            reconciler,
            balancer,
            growthLimiter,
            metadataRegion::checkSpaceForTransition);
    merges =
        new MergeCoordinator(
            term, store, monitor, reconciler, balancer, regionAdmin, growthLimiter);
    var snapshotWriter = new SnapshotWriter(term, store, clock::estimateTimeMicros);
    undoExpirer = new UndoExpirer(term, store, clock, fileService);
    var undoSnapshots =
        new UndoSnapshots(term, store, monitor, regionAdmin, snapshotWriter, undoExpirer);
    tableAdmin = new TableAdmin(store, monitor, clock, regionAdmin, undoSnapshots);
    replications = new ReplicationMonitor(store, monitor, tableAdmin, clock);
    snapshotAdmin =
        new SnapshotAdmin(
            term,
            store,
            monitor,
            tableAdmin,
            regionAdmin,
            snapshotWriter,
            clock,
            replications::checkRowsComplete);
    snapshotLeases = new SnapshotLeases(term, store);
    backupAdmin = new BackupAdmin(term, store, snapshotAdmin, clock, fileService);
    backupJobs =
        new BackupJobManager(
            store,
            clock::estimateTimeMicros,
            new BackupJobRun.Services(backupAdmin, snapshotAdmin, tableAdmin, monitor));
    replicationAdmin = new ReplicationAdmin(tableAdmin, replications);
    statusReporter = new StatusReporter(store, monitor);
    regionLister = new RegionLister(store, metadataRegion, monitor);
    statusCollector =
        new StatusCollector(
            term,
            store.getState(),
            monitor,
            clock,
            splitResolver,
            fileService,
            repairer,
            replications);
    checker =
        new ConsistencyChecker(
            term,
            stores,
            recovery,
            new InheritedOutages(term, store, monitor),
            this::fetchUnsealedSegmentIds,
            splitResolver,
            merges,
            fileService,
            logService,
            repairer);
    checkScheduler = new CheckScheduler(store, metadataRegion, fileService, checker::checkCluster);
    requestLimiter = new PendingRequestLimiter(term.getHeapBytes(), store.getState());

    new GarbageCollector(term, store, fileService, logService).start();
    clock.start();
    recovery.start();
    monitor.start();
    reconciler.start();
    balancer.start();
    unreadableRegionMover.start();
    new BlockedReplayReassigner(term, store.getState(), monitor, fileService, logService).start();

    merges.start(clock);
    splitResolver.start();
    new OrphanSweeper(term, stores, references, fileService, logService).start();
    term.schedule(REPAIR_START_DELAY, repairer::start);
    new SnapshotCleaner(term, store).start();
    undoExpirer.start();
    term.repeatTask(Duration.ofSeconds(1), "lowering stream starts", tableAdmin::lowerStreamStarts);
    term.repeatTask(
        Duration.ofSeconds(1),
        "confirming lifetime extensions",
        tableAdmin::confirmLifetimeExtensions);
    snapshotLeases.start();
    term.runInBackground(undoSnapshots.rollBackPendingSchemaChanges(), "rolling back drops");
    term.runInBackground(tableAdmin.finishDrops(), "finishing a drop");
    term.addCleanup(repairer::close);
  }

  CompletableFuture<CommitResponse> commit(CommitRequest request) {
    term.reachFailpoint(Failpoint.COMMIT_RECEIVED);
    return store
        .commit(request, growthLimiter.findCommitRestriction(request))
        .thenApply(
            response -> {
              term.reachFailpoint(Failpoint.COMMIT_DURABLE);
              return response;
            });
  }

  CompletableFuture<Empty> probe() {
    return sharedProbe.probe();
  }

  CompletableFuture<LocateResponse> locate(LocateRequest request) {
    return store.probe().thenApply(_ -> lookUpLocations(request));
  }

  private CompletableFuture<Set<Long>> fetchUnsealedSegmentIds() {
    return monitor
        .refreshReports()
        .thenApply(
            _ -> {
              var segmentIds = new HashSet<>(metadataRegion.listUnsealedSegmentIds());
              monitor.listJoinedServers().forEach(it -> segmentIds.addAll(it.unsealedSegmentIds));
              return segmentIds;
            });
  }

  ServerList listServers() {
    return ServerList.newBuilder()
        .addAllServers(store.getState().getServers())
        .setHasBusyProcess(monitor.hasBusyProcess())
        .build();
  }

  ClusterInfo getClusterInfo() {
    return publisher.getMap().getClusterInfo();
  }

  Duration getStallDuration() {
    return store.getStallDuration();
  }

  CompletableFuture<ClusterStatus> getClusterStatus() {
    return statusReporter
        .getClusterStatus()
        .thenApply(
            status ->
                status
                    .setLiveFileServerCount(fileService.getLiveFileServerCount())
                    .setGarbageFileCount(checker.countGarbage())
                    .build());
  }

  private LocateResponse lookUpLocations(LocateRequest request) {
    if (request.getTableName().equals(MetadataRegion.SCHEMA.getName())) {
      return LocateResponse.newBuilder()
          .setSchema(MetadataRegion.SCHEMA)
          .addLocations(
              MapPublisher.createLocation(
                  metadataRegion.getRecord(), term.getContext().address().toString()))
          .setUptimeMicros(clock.isAvailable() ? clock.getUptimeMicros() : 0)
          .build();
    }
    LocateResponse response =
        publisher
            .getMap()
            .locate(request, clock.getUptimeMicros())
            .orElseThrow(() -> MetadataState.createMissingTableError(request.getTableName()));
    monitor.getLocatedRegionIds().addLocatedRegion(response);
    return response;
  }
}
