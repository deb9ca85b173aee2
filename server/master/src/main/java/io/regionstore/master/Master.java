package io.regionstore.master;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.Message;
import io.regionstore.backup.StorageProvider;
import io.regionstore.coordination.PolicyRefresher;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.coordination.WallClockService;
import io.regionstore.master.standby.MetadataFeed;
import io.regionstore.master.status.ClusterStatusView;
import io.regionstore.master.status.RegionLister;
import io.regionstore.master.status.ServerActivity;
import io.regionstore.master.store.MetadataRegion;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.BackupMethods;
import io.regionstore.protocol.ClusterInfo;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.HandOverRequest;
import io.regionstore.protocol.NodeIdentity;
import io.regionstore.protocol.PrefetchRegionsRequest;
import io.regionstore.protocol.ReplicationMethods;
import io.regionstore.protocol.SnapshotSummary;
import io.regionstore.region.replication.SourceClients;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.AuditLog;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.MetricSink;
import io.regionstore.runtime.Service;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The master role. It is a standby, or holds a term and is the active master of that term; {@link
 * MasterElection} decides which. Only the active master serves calls other than GetClusterInfo.
 */
public final class Master implements Service {
  private static final Duration FORWARD_TIMEOUT = Duration.ofSeconds(3);

  private final ProcessContext context;
  private final MasterElection election;
  private final Set<Integer> termMethodIds = ConcurrentHashMap.newKeySet();
  private StorageProvider storageProvider = StorageProvider.NONE;
  private SourceClients sourceClients;

  public Master(ProcessContext context) {
    MasterSettings.validateSettings(context.settings());
    this.context = context;
    election = new MasterElection(context);
    sourceClients = new SourceClients(context.environment(), context::transport);
  }

  @Override
  public CompletableFuture<Void> start() {
    WallClockService.serveWallClock(context);
    Transport transport = context.transport();
    transport.serve(DataMethods.GET_CLUSTER_INFO, request -> completedFuture(describeCluster()));
    transport.serve(DataMethods.WRITE, request -> rejectWrite(request.tableId()));
    transport.serve(DataMethods.UPDATE, request -> rejectWrite(request.getTableId()));
    transport.serve(DataMethods.LOAD, request -> rejectWrite(request.getTableId()));
    transport.serve(DataMethods.DELETE_RANGE, request -> rejectWrite(request.getTableId()));
    serveIfActive(DataMethods.LOCATE, ActiveMaster::locate);
    serveIfActive(DataMethods.GET, (master, request) -> master.metadataRegion.get(request));
    serveIfActive(DataMethods.SCAN, (master, request) -> master.metadataRegion.scan(request));
    serveIfActive(
        DataMethods.MULTI_SCAN, (master, request) -> master.metadataRegion.scanRanges(request));

    serveAfterActivation(
        ClusterMethods.REGISTER, (master, request) -> master.monitor.register(request));
    serveIfActive(
        MasterElection.LIST_SERVERS, (master, request) -> completedFuture(master.listServers()));
    serveIfActive(
        ClusterMethods.PROPAGATE_POLICY, (master, _) -> master.policyPropagator.propagatePolicy());
    serveIfActive(
        MetadataFeed.FOLLOW_METADATA, (master, request) -> master.feed.readPages(request));
    serveAfterActivation(ClusterMethods.COMMIT, ActiveMaster::commit);
    serveIfActive(
        ClusterMethods.PROBE_MASTER,
        (master, needsSpace) -> {
          if (needsSpace.getValue()) {
            master.metadataRegion.checkSpaceForTransition();
          }
          return election.isHandingOver()
              ? Futures.fail(ErrorCode.UNAVAILABLE, context.name() + " is handing over its term")
              : master.probe();
        });
    forwardToServer(ClusterMethods.PREFETCH_REGIONS, PrefetchRegionsRequest::getServerId);
    forwardToServer(ClusterMethods.HAND_OVER, HandOverRequest::getServerId);

    serveGrowingChange(
        AdminMethods.CREATE_TABLE, (master, request) -> master.tableAdmin.createTable(request));
    serveChange(
        AdminMethods.ALTER_TABLE, (master, request) -> master.tableAdmin.alterTable(request));
    serveChange(AdminMethods.DROP_TABLE, (master, request) -> master.tableAdmin.dropTable(request));
    serveIfActive(AdminMethods.LIST_TABLES, (master, request) -> master.tableAdmin.listTables());
    serveIfActive(
        AdminMethods.DESCRIBE_TABLE, (master, request) -> master.tableAdmin.describeTable(request));
    serveChange(
        AdminMethods.FLUSH_TABLE, (master, request) -> master.regionAdmin.flushTable(request));
    serveChange(
        AdminMethods.COMPACT_TABLE, (master, request) -> master.regionAdmin.compactTable(request));
    serveChange(
        AdminMethods.SPLIT_REGION, (master, request) -> master.regionAdmin.splitRegion(request));
    serveChange(
        AdminMethods.MOVE_REGION, (master, request) -> master.regionAdmin.moveRegion(request));
    serveChange(
        AdminMethods.MERGE_REGIONS, (master, request) -> master.merges.mergeRegions(request));
    serveIfActive(
        RegionLister.LIST_REGIONS, (master, request) -> master.regionLister.listRegions(request));
    serveGrowingChange(
        AdminMethods.CREATE_SNAPSHOT,
        (master, request) ->
            master.snapshotAdmin.createSnapshot(request, SnapshotSummary.Cause.REQUEST));
    serveGrowingChange(
        AdminMethods.CLONE_SNAPSHOT, (master, request) -> master.tableAdmin.cloneSnapshot(request));
    serveChange(
        AdminMethods.DROP_SNAPSHOT,
        (master, request) -> master.snapshotAdmin.dropSnapshot(request));
    serveIfActive(
        AdminMethods.LIST_SNAPSHOTS,
        (master, request) -> master.snapshotAdmin.listSnapshots(request));
    serveIfActive(
        AdminMethods.READ_SNAPSHOT,
        (master, request) -> master.snapshotAdmin.readSnapshot(request));
    serveIfActive(
        AdminMethods.GET_CLOCK_STATUS,
        (master, request) -> master.probe().thenApply(_ -> master.clock.getStatus()));
    serveChange(
        AdminMethods.CONFIRM_CLOCK,
        (master, request) ->
            master
                .clock
                .confirmTime(request)
                .thenCompose(
                    status ->
                        Futures.awaitEnd(master.tableAdmin.lowerStreamStarts())
                            .thenApply(_ -> status)));
    serveIfActive(AdminMethods.GET_CLUSTER_STATUS, (master, request) -> master.getClusterStatus());
    serveIfActive(
        AdminMethods.CHECK,
        (master, request) ->
            master
                .checkScheduler
                .requestCheck()
                .thenApply(
                    report ->
                        report.toBuilder()
                            .addAllWarnings(master.clock.listWarnings())
                            .addAllWarnings(master.undoExpirer.listWarnings())
                            .addAllWarnings(master.monitor.listRelayWarnings())
                            .addAllWarnings(master.repairer.listWarnings())
                            .addAllViolations(master.unreadableRegionMover.listViolations())
                            .addAllViolations(master.clock.listViolations())
                            .addAllViolations(master.growthLimiter.listViolations())
                            .build()));
    serveBackupMethods();
    serveReplicationMethods();
    election.start();
    return Futures.completedVoid();
  }

  private ClusterInfo describeCluster() {
    ActiveMaster master = election.findActiveMaster();
    return election.getClusterInfo().toBuilder()
        .setMetadataStallMillis(master == null ? 0 : master.getStallDuration().toMillis())
        .build();
  }

  private void serveBackupMethods() {
    election.addActivationListener(master -> master.backupJobs.start(storageProvider));
    serveGrowingChange(
        BackupMethods.START_JOB, (master, request) -> master.backupJobs.startJob(request));
    serveChange(
        BackupMethods.CANCEL_JOB, (master, request) -> master.backupJobs.cancelJob(request));
    serveIfActive(BackupMethods.GET_JOB, (master, request) -> master.backupJobs.getJob(request));
    serveIfActive(BackupMethods.LIST_JOBS, (master, request) -> master.backupJobs.listJobs());
    serveGrowingChange(
        BackupMethods.BEGIN_BACKUP, (master, request) -> master.backupAdmin.beginBackup(request));
    serveGrowingChange(
        BackupMethods.BEGIN_RESTORE, (master, request) -> master.backupAdmin.beginRestore(request));
    serveIfActive(
        BackupMethods.ADD_RESTORE_REGIONS,
        (master, request) -> master.backupAdmin.addRestoreRegions(request));
    serveIfActive(
        BackupMethods.RENEW_SNAPSHOT_LEASE,
        (master, request) -> master.snapshotLeases.renewLease(request));
    serveIfActive(
        ClusterMethods.GET_SNAPSHOT_FILE,
        (master, request) -> master.backupAdmin.getSnapshotFile(request));
    serveIfActive(
        ClusterMethods.GET_FILE_CREATOR,
        (master, request) -> master.backupAdmin.getFileCreator(request));
  }

  private void serveReplicationMethods() {
    election.addActivationListener(master -> master.replications.start(sourceClients));
    serveChange(
        ReplicationMethods.ADD_REPLICA,
        (master, request) -> master.replicationAdmin.addReplica(request));
    serveGrowingChange(
        ReplicationMethods.CREATE_REPLICA,
        (master, request) -> master.replicationAdmin.createReplica(request));
    serveChange(
        ReplicationMethods.PROMOTE_REPLICA,
        (master, request) -> master.replicationAdmin.promoteReplica(request));
    serveChange(
        ReplicationMethods.DROP_REPLICATION,
        (master, request) -> master.replicationAdmin.dropReplication(request));
    serveIfActive(
        ReplicationMethods.REPORT_REPLICA,
        (master, request) -> master.replications.recordReport(request));
    serveIfActive(
        ReplicationMethods.LIST_REPLICATIONS,
        (master, _) -> master.replications.listReplications());
  }

  /** Gives this master a transport to the sources of replicas. Call it before start. */
  public void setSourceTransport(Supplier<Transport> transportFactory) {
    sourceClients = new SourceClients(context.environment(), transportFactory);
  }

  /** Gives the backup jobs their object storage. Call it before start. */
  public void setStorageProvider(StorageProvider storageProvider) {
    this.storageProvider = storageProvider;
  }

  /** Hands this master's term, if it has one, over to a standby. */
  @Override
  public CompletableFuture<Void> stop() {
    return election.stop();
  }

  @Override
  public Optional<String> findUnreadyReason() {
    if (!election.isActiveMasterKnown()) {
      return Optional.of("it knows of no active master");
    }
    if (election.isStandbyWithoutFileServers()) {
      return Optional.of("it reaches too few file servers for a log");
    }
    if (election.isStandbyCutOff()) {
      return Optional.of("it is cut off from most region servers");
    }
    return election.isCopyingMetadata()
        ? Optional.of("it is copying the metadata")
        : Optional.empty();
  }

  @Override
  public Set<String> getAwaitedDiskServerNames() {
    return election.getAwaitedDiskServerNames();
  }

  @Override
  public Set<String> getAwaitedNodeNames() {
    var names = new TreeSet<>(election.getAwaitedFileServerNames());
    ActiveMaster master = election.findActiveMaster();
    if (master != null) {
      names.addAll(master.clock.listAwaitedProcessNames());
    }
    return names;
  }

  /** Makes the election consider {@code hasValidCertificate}. May be called from any thread. */
  public void setCertificateCheck(BooleanSupplier hasValidCertificate) {
    election.setCertificateCheck(hasValidCertificate);
  }

  /** Call it before {@link #start}. See {@code PolicyPropagator}. */
  public void setPolicyRefresher(PolicyRefresher policyRefresher) {
    election.setPolicyRefresher(policyRefresher);
  }

  /**
   * Returns whether the present term handles {@code methodId}, so that a successor's fence fails
   * the call. Other services of this process, such as that of the settings, outlive a term.
   */
  public boolean isFencedMethod(int methodId) {
    return election.findActiveMaster() != null && termMethodIds.contains(methodId);
  }

  /** For tests. Returns null unless this master is active. */
  @Nullable ActiveMaster findActiveMaster() {
    return election.findActiveMaster();
  }

  /** Returns the address of the active master, which may be this one. */
  public Optional<Address> findActiveMasterAddress() {
    return Optional.of(election.getClusterInfo().getMasterAddress())
        .filter(address -> !address.isEmpty())
        .map(Address::parse);
  }

  /** Passes the servers' reports of every later term to {@code listener}. Call it before start. */
  public void setActivityListener(Consumer<ServerActivity> listener) {
    election.addActivationListener(master -> master.statusCollector.setActivityListener(listener));
  }

  /** Returns the state of the cluster for monitoring, or nothing unless this master is active. */
  public CompletableFuture<Optional<ClusterStatusView>> takeSnapshot() {
    ActiveMaster master = election.findActiveMaster();
    return master == null
        ? completedFuture(Optional.empty())
        : master.statusCollector.takeSnapshot().thenApply(Optional::of);
  }

  /** Starts to remove processes from the vote on cluster time, if this master is active. */
  public void removeClockVoters(Set<String> processNames) {
    ActiveMaster master = election.findActiveMaster();
    if (master != null) {
      master.clockVoters.listIdentities().stream()
          .map(NodeIdentity::getName)
          .filter(processNames::contains)
          .forEach(
              name ->
                  master.term.runInBackground(
                      master.clockVoters.removeVoter(name), "removing a clock voter"));
    }
  }

  /** Returns the processes that vote on cluster time, or none unless this master is active. */
  public List<NodeIdentity> listClockVoters() {
    ActiveMaster master = election.findActiveMaster();
    return master == null ? List.of() : master.clockVoters.listIdentities();
  }

  @Override
  public void reportMetrics(MetricSink sink) {
    sink.addGauge(
        "master.following",
        "1 on a standby that has a copy of the metadata",
        election.hasReplica() ? 1 : 0);
    context
        .environment()
        .getEventLoop()
        .getIdleNanos()
        .ifPresent(
            nanos ->
                sink.addCounter(
                    "master.loop.idle.seconds",
                    "The time for which the event loop has waited for work",
                    nanos / 1e9));
    ActiveMaster master = election.findActiveMaster();
    if (master != null) {
      sink.addGauge(
          "cluster.time.confirmed",
          "1 while a majority of the known hosts confirms cluster time",
          master.clock.hasMajority() ? 1 : 0);
      sink.addGauge(
          "clock.step.unconfirmed",
          "1 while a downtime or step of cluster time is unconfirmed",
          master.clock.hasUnconfirmedStep() ? 1 : 0);
      master.balancer.reportMetrics(sink);
      master.backupJobs.reportMetrics(sink);
      master.replications.reportMetrics(sink);
    }
  }

  private <Q, R> void serveIfActive(
      RpcMethod<Q, R> method, BiFunction<ActiveMaster, Q, CompletableFuture<R>> handler) {
    termMethodIds.add(method.id());
    context.transport().serve(method, request -> invokeIfActive(method, handler, request));
  }

  /** Carries a move's calls across a partition. Its owner rolls back after any failure. */
  private <Q> void forwardToServer(RpcMethod<Q, Empty> method, ToLongFunction<Q> getServerId) {
    serveIfActive(
        method,
        (master, request) ->
            master.monitor.callServer(
                getServerId.applyAsLong(request), method, request, FORWARD_TIMEOUT));
  }

  /** As {@link #serveIfActive}, but a call waits for an activation in progress. */
  private <Q, R> void serveAfterActivation(
      RpcMethod<Q, R> method, BiFunction<ActiveMaster, Q, CompletableFuture<R>> handler) {
    termMethodIds.add(method.id());
    context
        .transport()
        .serve(
            method,
            request ->
                election
                    .awaitActivation()
                    .thenCompose(_ -> invokeIfActive(method, handler, request)));
  }

  /** Rejects the change while the metadata region keeps its remaining memory for purges. */
  private <Q extends Message, R> void serveGrowingChange(
      RpcMethod<Q, R> method, BiFunction<ActiveMaster, Q, CompletableFuture<R>> handler) {
    serveChange(
        method,
        (master, request) ->
            master.metadataRegion.isNearLimitOnFullDisks()
                ? Futures.fail(
                    ErrorCode.UNAVAILABLE,
                    "the file servers' disks are too full for a flush of the metadata region")
                : handler.apply(master, request));
  }

  private <Q extends Message, R> void serveChange(
      RpcMethod<Q, R> method, BiFunction<ActiveMaster, Q, CompletableFuture<R>> handler) {
    serveIfActive(
        method,
        (master, request) ->
            AuditLog.wrapHandler(method, _ -> handler.apply(master, request)).apply(request));
  }

  private <Q, R> CompletableFuture<R> invokeIfActive(
      RpcMethod<Q, R> method,
      BiFunction<ActiveMaster, Q, CompletableFuture<R>> handler,
      Q request) {
    ActiveMaster master = election.findActiveMaster();
    return master == null
        ? Futures.fail(ErrorCode.UNAVAILABLE, context.name() + " is not the active master")
        : master.term.bind(
            master.requestLimiter.runRequest(
                method, request, () -> handler.apply(master, request)));
  }

  private <R> CompletableFuture<R> rejectWrite(long tableId) {
    return tableId == MetadataRegion.TABLE_ID
        ? failedFuture(MetadataRegion.createReadOnlyError())
        : Futures.fail(
            ErrorCode.UNAVAILABLE, context.name() + " is a master and hosts no user table");
  }
}
