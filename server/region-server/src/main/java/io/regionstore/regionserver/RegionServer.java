package io.regionstore.regionserver;

import static io.regionstore.regionserver.HostEndpoints.replyEmpty;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.backup.StorageProvider;
import io.regionstore.coordination.PolicyRefresher;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.coordination.WallClockService;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.log.LogService;
import io.regionstore.log.ReplicatedLogService;
import io.regionstore.log.WriteAheadLog;
import io.regionstore.metadata.MasterRegistry;
import io.regionstore.metadata.RecentRegionIds;
import io.regionstore.protocol.BackupMethods;
import io.regionstore.protocol.ClusterInfo;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.ConfigurationRecord;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.HeartbeatRequest;
import io.regionstore.protocol.LocateRequest;
import io.regionstore.protocol.LocateResponse;
import io.regionstore.protocol.NodeMethods;
import io.regionstore.protocol.OpenRegionsRequest;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RequestReport;
import io.regionstore.protocol.ShardHeartbeat;
import io.regionstore.protocol.ShardReport;
import io.regionstore.protocol.ShardStatus;
import io.regionstore.protocol.TableSchema;
import io.regionstore.region.RegionHost;
import io.regionstore.region.core.ProcessBudgets;
import io.regionstore.region.replication.SourceClients;
import io.regionstore.regionserver.traffic.RateLimiter;
import io.regionstore.regionserver.traffic.TableLabels;
import io.regionstore.regionserver.traffic.TrafficGate;
import io.regionstore.rpc.CurrentCaller;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.MetricSink;
import io.regionstore.runtime.OutageProbe;
import io.regionstore.runtime.PeriodicTasks;
import io.regionstore.runtime.Service;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One shard of a {@link ShardedRegionServer}, which the master treats as a server of its own: a
 * series of incarnations, each with its own id, log and regions. When the log of one is fenced, the
 * shard forgets its regions and registers as the next.
 */
public final class RegionServer implements Service {
  private static final Duration DRAIN_CHECK_INTERVAL = Duration.ofMillis(50);
  private static final Duration FILE_CACHE_TRIM_INTERVAL = Duration.ofSeconds(30);

  /** How long the JIT needs for the hot paths of a loaded server that shares a small machine. */
  private static final Duration NEW_PROCESS_TIME = Duration.ofSeconds(30);

  /** This many rows read or written in one report warm the JVM up by themselves. */
  private static final int MIN_WARMING_ROW_COUNT = 1_000;

  private final ProcessContext process;
  private final ProcessBudgets processBudgets;
  private final FileServiceClient fileService;
  private final LogService logService;
  private final MasterConnection master;
  private final ClusterReplica cluster;
  private final HeartbeatResponder heartbeatResponder;
  private final RateLimiter rateLimiter;
  private final TrafficGate trafficGate;
  private final OutageProbe coordinationProbe;
  private final OutageProbe masterProbe;
  private final long startNanos;
  private final ShardMembership membership;

  /** The last incarnation whose map has had every schema change, or 0. */
  private long lookupServerId;

  private final RecentRegionIds locatedRegionIds = new RecentRegionIds(/* maxCount= */ 64);

  private StorageProvider storageProvider = StorageProvider.NONE;
  private SourceClients sourceClients;
  private boolean isDraining;
  private volatile boolean isRunningWarmup;
  private boolean isInSlowStart = true;
  private volatile boolean hasServedLoad;
  private volatile PolicyRefresher policyRefresher = PolicyRefresher.NONE;
  private volatile BooleanSupplier hasValidCertificate = () -> true;

  /** Creates the only shard of {@code process}. */
  public RegionServer(ProcessContext process) {
    this(
        process,
        new ProcessBudgets(),
        new RateLimiter(),
        new TableLabels(),
        new HeartbeatResponder(process));
  }

  RegionServer(
      ProcessContext process,
      ProcessBudgets processBudgets,
      RateLimiter rateLimiter,
      TableLabels tableLabels,
      HeartbeatResponder heartbeatResponder) {
    this.heartbeatResponder = heartbeatResponder;
    this.rateLimiter = rateLimiter;
    this.processBudgets = processBudgets;
    this.process = process;
    long registrationId = process.environment().getRandom().nextLong();
    startNanos = getNowNanos();
    fileService = new FileServiceClient(process);
    logService = new ReplicatedLogService(process, fileService);
    master = new MasterConnection(process);
    membership =
        new ShardMembership(
            process,
            registrationId,
            master,
            logService,
            () -> isDraining,
            () -> policyRefresher.refreshPolicy(process),
            this::startIncarnation);
    sourceClients = new SourceClients(process.environment(), process::transport);
    cluster = new ClusterReplica(process.environment(), heartbeatResponder.getMap());
    fileService.getDirectory().setClockListener(cluster::recordPeerClock);
    IntSupplier serverCount = () -> cluster.getMemtableUsage().getServerCount();
    coordinationProbe = new OutageProbe(process.environment().getEventLoop(), serverCount);
    masterProbe = new OutageProbe(process.environment().getEventLoop(), serverCount);
    trafficGate =
        new TrafficGate(
            process.environment().getEventLoop(), rateLimiter, tableLabels, this::findTableName);
    heartbeatResponder.addShard(process, this::respondToHeartbeat, this::reachesFileServers);
  }

  @Override
  public CompletableFuture<Void> start() {
    WallClockService.serveWallClock(process);
    PeriodicTasks.repeatAtInterval(
        process.environment().getEventLoop(),
        FILE_CACHE_TRIM_INTERVAL,
        () -> !isDraining,
        this::trimFileCache);
    Transport transport = process.transport();
    transport.serve(DataMethods.GET_CLUSTER_INFO, request -> completedFuture(describeCluster()));
    transport.serve(DataMethods.LOCATE, this::locate);
    new HostEndpoints(process, membership, trafficGate, () -> isDraining).serveMethods();
    if (process.address().shardIndex() == 0) {
      heartbeatResponder.start();
    }
    transport.serve(
        ClusterMethods.REFRESH_POLICY, serverId -> replyEmpty(refreshPolicy(serverId.getValue())));
    transport.serve(ClusterMethods.OPEN_REGIONS, request -> replyEmpty(openRegions(request)));
    serveBackupMethods(transport);
    membership.joinCluster();
    coordinationProbe.startProbing(
        () -> !isDraining, new MasterRegistry(process.coordinationStore())::read);
    masterProbe.startProbing(() -> !isDraining, master::probe);
    return Futures.completedVoid();
  }

  private void serveBackupMethods(Transport transport) {
    var reader = new SnapshotFileReader(fileService, master);
    var writer = new RestoreFileWriter(process.environment().getEventLoop(), fileService, master);
    transport.serve(BackupMethods.READ_SNAPSHOT_FILE, reader::readChunk);
    transport.serve(BackupMethods.CREATE_RESTORE_FILE, writer::createFile);
    transport.serve(
        BackupMethods.APPEND_RESTORE_FILE, request -> replyEmpty(writer.appendChunk(request)));
    transport.serve(
        ClusterMethods.POLL_BACKUP_TASK,
        new BackupTaskWorker(process, storageProvider, fileService, writer)::pollTask);
  }

  /** Call it before start. */
  void setSourceTransport(Supplier<Transport> transportFactory) {
    sourceClients = new SourceClients(process.environment(), transportFactory);
  }

  /** Call it before start. */
  void setStorageProvider(StorageProvider storageProvider) {
    this.storageProvider = storageProvider;
  }

  /** Asks the master, through the heartbeats, to move every region away, and waits for that. */
  @Override
  public CompletableFuture<Void> stop() {
    isDraining = true;
    return Futures.sleep(process.environment().getEventLoop(), DRAIN_CHECK_INTERVAL)
        .thenCompose(
            _ -> {
              Incarnation incarnation = membership.findIncarnation();
              if (incarnation != null) {
                if (!incarnation.host().reportRegions().isEmpty()) {
                  return stop();
                }
                incarnation.host().close();
              }
              fileService.close();
              return Futures.completedVoid();
            });
  }

  /** Prepares this JVM for its first recovery. Any thread but the event loop may call it. */
  public void warmUp() {
    RegionHost.warmUpReplay(process, fileService);
  }

  /** Call it before {@link #start}. */
  public void setPolicyRefresher(PolicyRefresher policyRefresher) {
    this.policyRefresher = policyRefresher;
  }

  /** Makes every shard of this process enforce the rate limits of {@code recordSupplier}. */
  public void enforceRateLimits(Supplier<ConfigurationRecord> recordSupplier) {
    EventLoop loop = process.environment().getEventLoop();
    loop.execute(
        () ->
            rateLimiter.start(
                loop,
                recordSupplier,
                process.name(),
                demands -> master.call(NodeMethods.ALLOCATE_LIMIT_SHARES, demands)));
  }

  /** Makes the heartbeats report {@code hasValidCertificate}. May be called from any thread. */
  public void setCertificateCheck(BooleanSupplier hasValidCertificate) {
    this.hasValidCertificate = hasValidCertificate;
  }

  /** May be called from any thread. */
  void setRunningWarmup(boolean isRunningWarmup) {
    this.isRunningWarmup = isRunningWarmup;
  }

  /** May be called from any thread. */
  boolean hasServedLoad() {
    return hasServedLoad;
  }

  /** Returns the name of the table with {@code tableId}, or null if this server knows none. */
  public @Nullable String findTableName(long tableId) {
    TableSchema schema = cluster.findSchema(tableId);
    return schema == null ? null : schema.getName();
  }

  @Override
  public Optional<String> findUnreadyReason() {
    if (isDraining) {
      return Optional.of("it is draining");
    }
    Incarnation incarnation = membership.findIncarnation();
    if (incarnation != null && incarnation.mayBeDeposed()) {
      return Optional.of("it reaches no quorum of its log's file servers");
    }
    if (!hasJoined()) {
      return Optional.of("it is joining the cluster");
    }
    return isInSlowStart
        ? Optional.of("it is warming up, and takes its regions gradually")
        : Optional.empty();
  }

  @Override
  public boolean isWarmingUp() {
    return hasJoined() && isInSlowStart;
  }

  private boolean hasJoined() {
    return membership.findIncarnation() != null && cluster.hasMap();
  }

  @Override
  public boolean hasInvalidCertificate() {
    return !hasValidCertificate.getAsBoolean();
  }

  @Override
  public boolean hasUnreachableRegions() {
    Incarnation incarnation = membership.findIncarnation();
    return hasInvalidCertificate() && incarnation != null && incarnation.host().hasOwnedRegions();
  }

  @Override
  public Set<String> getAwaitedNodeNames() {
    return fileService.getAwaitedServerNames();
  }

  @Override
  public void reportMetrics(MetricSink sink) {
    Incarnation incarnation = membership.findIncarnation();
    if (incarnation != null) {
      incarnation.host().reportMetrics(sink);
    }
    trafficGate.reportMetrics(sink);
    sink.addGauge(
        "cached.file.records", "Catalog records in memory", fileService.getCachedFileCount());
  }

  private void trimFileCache() {
    Incarnation incarnation = membership.findIncarnation();
    if (incarnation != null) {
      fileService.retainCachedFiles(incarnation.host().listFileIds());
    }
  }

  private CompletableFuture<Void> refreshPolicy(long serverId) {
    var _ =
        membership.getIncarnation(
            serverId); // Another process at the same address must not confirm.
    return policyRefresher.refreshPolicy(process);
  }

  private Incarnation startIncarnation(WriteAheadLog log) {
    var barrierProbe = new OutageProbe(process.environment().getEventLoop());
    barrierProbe.startProbing(() -> !log.awaitFenced().isDone(), log::awaitReadBarrier);
    var host =
        new RegionHost(process, processBudgets, log, logService, fileService, master, cluster);
    return new Incarnation(log, host, host.startReplicator(sourceClients), barrierProbe);
  }

  private boolean reachesFileServers() {
    return fileService.getDirectory().reachesWriteQuorum();
  }

  private ShardStatus.Builder respondToHeartbeat(HeartbeatRequest request, ShardHeartbeat shard) {
    ShardStatus.Incarnation state = membership.getIncarnationState(shard.getServerId());
    if (state != ShardStatus.Incarnation.JOINED) {
      return ShardStatus.newBuilder().setIncarnation(state);
    }
    Incarnation incarnation = membership.getIncarnation(shard.getServerId());
    master.observeMaster(request.getMasterTerm(), request.getMasterAddress());
    long previousMapVersion = cluster.getMapVersion(request.getMasterTerm());
    cluster.applyHeartbeat(request, shard);
    isInSlowStart &= shard.getIsInSlowStart();
    long mapVersion = cluster.getMapVersion(request.getMasterTerm());
    if (mapVersion != previousMapVersion) {
      incarnation.host().closeDroppedTables();
      trafficGate.removeDroppedTables();
    }
    if (shard.getIsJoined()
        && request.getMinLookupMapVersion() > 0
        && mapVersion >= request.getMinLookupMapVersion()) {
      lookupServerId = shard.getServerId();
    }
    ShardStatus.Builder status = createStatus(incarnation).setMapVersion(mapVersion);
    return shard.getIsReportRequested()
        ? status.setReport(createReport(incarnation.host(), incarnation.log()))
        : status;
  }

  private ShardStatus.Builder createStatus(Incarnation incarnation) {
    long graceMillis = incarnation.host().reportGracePeriod().toMillis();
    boolean isNewProcess = getNowNanos() - startNanos < NEW_PROCESS_TIME.toNanos();
    return ShardStatus.newBuilder()
        .setIncarnation(ShardStatus.Incarnation.JOINED)
        .setLogStallMillis(
            Math.clamp(
                incarnation.log().getStallDuration().toMillis() - graceMillis,
                0,
                Integer.MAX_VALUE))
        .setTimeoutExtensionMillis((int) graceMillis)
        .setMemtableBytes(incarnation.host().getUnflushedBytes())
        .setIsDraining(isDraining)
        .setIsDisconnected(
            !isDraining
                && (coordinationProbe.hasOutageLongerThan(Incarnation.PROBE_TIMEOUT)
                    || masterProbe.hasOutageLongerThan(Incarnation.PROBE_TIMEOUT)))
        .setHasInvalidCertificate(hasInvalidCertificate())
        .setIsNewProcess(isNewProcess)
        .setIsWarmingUp(isRunningWarmup && isNewProcess)
        .addAllLocatedRegionIds(locatedRegionIds.drainIds());
  }

  private ShardReport createReport(RegionHost host, WriteAheadLog log) {
    RequestReport requests = host.takeRequestReport();
    if (requests.getReads().getRowCount() + requests.getWrites().getRowCount()
        >= MIN_WARMING_ROW_COUNT) {
      hasServedLoad = true;
    }
    return ShardReport.newBuilder()
        .setRequests(requests)
        .addAllSplits(host.reportSplits())
        .addAllRegions(host.reportRegions())
        .addAllUnsealedSegmentIds(log.listUnsealedSegmentIds())
        .addAllUnreachableFileServerNames(fileService.getDirectory().listMissedServerNames())
        .addAllRelayedFileServerNames(
            fileService.getDirectory().getServers().stream()
                .filter(RemoteServer::isRelayed)
                .map(RemoteServer::getName)
                .toList())
        .build();
  }

  private CompletableFuture<Void> openRegions(OpenRegionsRequest request) {
    RegionHost host = membership.getHost(request.getServerId());
    request.getFencedLogsList().forEach(logService::importFencedLog);
    Map<Boolean, List<RegionRecord>> recordsBySchemaPresence =
        request.getRecordsList().stream()
            .collect(
                Collectors.partitioningBy(
                    record -> hasRequiredSchema(record.getTableId(), request)));
    CompletableFuture<Void> opening =
        host.openRegions(recordsBySchemaPresence.getOrDefault(true, List.of()));
    return recordsBySchemaPresence.getOrDefault(false, List.of()).isEmpty()
        ? opening
        : opening.thenCompose(
            _ ->
                Futures.fail(
                    ErrorCode.UNAVAILABLE, "no heartbeat has brought the table's schema yet"));
  }

  private boolean hasRequiredSchema(long tableId, OpenRegionsRequest request) {
    TableSchema schema = cluster.findSchema(tableId);
    return schema != null
        && schema.getVersion() >= request.getMinSchemaVersionsOrDefault(tableId, 0);
  }

  /**
   * A response has every schema change that has returned: a change waits until this incarnation has
   * it or is fenced, and the read barrier excludes the fence.
   */
  private CompletableFuture<LocateResponse> locate(LocateRequest request) {
    // A fenced server may have outdated rights, so the master checks them again.
    var masterMethod = DataMethods.LOCATE.withCaller(CurrentCaller.getCaller().identity());
    Incarnation incarnation = membership.findIncarnation();
    return incarnation != null
            && incarnation.log().getLogId() == lookupServerId
            && !incarnation.mayBeDeposed()
        ? incarnation.log().awaitReadBarrier().thenCompose(_ -> locateInMap(request, masterMethod))
        : master.call(masterMethod, request);
  }

  /** Only the master can say that a table does not exist. */
  private CompletableFuture<LocateResponse> locateInMap(
      LocateRequest request, RpcMethod<LocateRequest, LocateResponse> masterMethod) {
    Optional<LocateResponse> response = cluster.locate(request);
    response.ifPresent(locatedRegionIds::addLocatedRegion);
    return response
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> master.call(masterMethod, request));
  }

  private ClusterInfo describeCluster() {
    return cluster.getClusterInfo().toBuilder().setMasterAddress(master.getMasterAddress()).build();
  }

  private long getNowNanos() {
    return process.environment().getEventLoop().getMonotonicNanos();
  }
}
