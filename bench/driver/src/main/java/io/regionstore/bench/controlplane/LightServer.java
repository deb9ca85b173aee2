package io.regionstore.bench.controlplane;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.coordination.WallClockService;
import io.regionstore.coordination.ZooKeeperStore;
import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.ReplicaLocation;
import io.regionstore.launcher.ClusterBinding;
import io.regionstore.launcher.ProcessStatus;
import io.regionstore.launcher.Role;
import io.regionstore.metadata.MasterRegistry;
import io.regionstore.protocol.ClusterInfo;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.HeartbeatRequest;
import io.regionstore.protocol.HeartbeatResponse;
import io.regionstore.protocol.ProbePeerResponse;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegisterRequest;
import io.regionstore.protocol.ShardHeartbeat;
import io.regionstore.protocol.ShardStatus;
import io.regionstore.regionserver.MasterConnection;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.LivenessProbe;
import io.regionstore.rpc.NettyRuntime;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.OutageProbe;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.HdrHistogram.Recorder;

/**
 * What the master and the coordinators see of one region server process: its port, its responses to
 * heartbeats and the calls of its shards. Only {@link #invoke} and {@link #close} may be called
 * outside its event loop.
 */
final class LightServer implements AutoCloseable {
  static final int SHARD_COUNT = 4;
  private static final int CONCURRENT_CATALOG_WRITES = 512;

  /** No master assigns or revokes this id, so no file is swept before its commit. */
  private static final long FILE_CREATOR_ID = 1L << 40;

  /**
   * Hundreds of event loops share one JVM and its CPUs, and a light server cannot recover from a
   * verdict.
   */
  private static final int TIMEOUT_EXTENSION_MILLIS = 5_000;

  final ProcessContext context;
  final ControlPlaneOptions options;
  final Measurements measurements;
  final MasterConnection master;
  final long startNanos;
  private final NettyRuntime runtime;
  private final SharedMap sharedMap;
  private final Catalog catalog;
  private final FileRecord openFile;
  private final Map<Long, LightShard> shardsById = new LinkedHashMap<>();
  private boolean isWorkloadRunning;
  private boolean isJoined;
  private boolean hasLocations;
  private long newestTerm;
  private long mapVersion;
  private int serverCount;

  LightServer(
      Address address,
      List<ProcessStatus> clusterProcesses,
      ControlPlaneOptions options,
      Measurements measurements,
      SharedMap sharedMap) {
    this.options = options;
    this.measurements = measurements;
    this.sharedMap = sharedMap;
    String name = "light-server-" + address.port();
    runtime = NettyRuntime.create(name, 1, 1);
    runtime.serveLivenessProbes();
    runtime.listen(address);
    List<Address> coordinators =
        clusterProcesses.stream()
            .filter(it -> it.role() == Role.COORDINATOR)
            .map(ProcessStatus::address)
            .toList();
    context =
        ClusterBinding.bindContext(
            new ProcessContext(
                name,
                address,
                new Settings(Map.of()),
                runtime.getEnvironment(),
                runtime.getTransport(),
                new ZooKeeperStore(
                    runtime.getEnvironment(),
                    runtime.getTransport(),
                    () -> coordinators,
                    ZooKeeperStore.CALL_TIMEOUT)));
    master = new MasterConnection(context);
    catalog = new Catalog(context.coordinationStore());
    startNanos = getLoop().getMonotonicNanos();
    openFile =
        FileRecord.newBuilder()
            .setFormatVersion(1)
            .setCreatorId(FILE_CREATOR_ID)
            .addAllReplicas(
                clusterProcesses.stream()
                    .filter(it -> it.role() == Role.FILE_SERVER)
                    .limit(FileRecords.REPLICA_COUNT)
                    .map(
                        it ->
                            ReplicaLocation.newBuilder()
                                .setServerName(it.name())
                                .setIncarnation(1)
                                .build())
                    .toList())
            .build();
  }

  <T> CompletableFuture<T> invoke(Function<LightServer, CompletableFuture<T>> action) {
    return Futures.invokeOn(getLoop(), () -> action.apply(this));
  }

  CompletableFuture<Void> joinCluster() {
    WallClockService.serveWallClock(context);
    Transport transport = context.transport();
    transport.serve(
        ClusterMethods.HEARTBEAT, request -> completedFuture(respondToHeartbeat(request)));
    transport.serve(
        DataMethods.GET_CLUSTER_INFO,
        _ ->
            completedFuture(
                ClusterInfo.newBuilder().setMasterAddress(master.getMasterAddress()).build()));
    transport.serve(ClusterMethods.SET_FOLLOWERS, _ -> completedFuture(Empty.getDefaultInstance()));
    transport.serve(
        ClusterMethods.OPEN_REGIONS,
        request ->
            requireNonNull(shardsById.get(request.getServerId()))
                .openRegions(request.getRecordsList())
                .thenApply(_ -> Empty.getDefaultInstance()));
    transport.serve(
        ClusterMethods.PROBE_PEER,
        request ->
            LivenessProbe.sendProbe(
                    transport,
                    Address.parse(request.getAddress()),
                    Duration.ofMillis(request.getTimeoutMillis()))
                .handle(
                    (_, failure) ->
                        ProbePeerResponse.newBuilder().setHasResponded(failure == null).build()));
    return Futures.awaitAll(IntStream.range(0, SHARD_COUNT).mapToObj(this::registerShard).toList());
  }

  private CompletableFuture<Void> registerShard(int shardIndex) {
    RegisterRequest request =
        RegisterRequest.newBuilder()
            .setName(context.name())
            .setAddress(context.address().toString())
            .setShardIndex(shardIndex)
            .build();
    return retry(() -> master.call(ClusterMethods.REGISTER, request))
        .thenAccept(
            response -> {
              shardsById.put(response.getServerId(), new LightShard(this, response.getServerId()));
              new OutageProbe(getLoop(), () -> serverCount).startProbing(() -> true, master::probe);
              new OutageProbe(getLoop(), () -> serverCount)
                  .startProbing(() -> true, new MasterRegistry(context.coordinationStore())::read);
            });
  }

  CompletableFuture<Void> populateRegions() {
    return AsyncLoops.forEach(getLoop(), shardsById.values(), 1, LightShard::populateRegions);
  }

  CompletableFuture<Void> startWorkload() {
    isWorkloadRunning = true;
    shardsById.values().forEach(LightShard::startWorkload);
    return Futures.completedVoid();
  }

  /** Returns whether the master has had a response of every shard. */
  boolean isJoined() {
    return isJoined;
  }

  boolean isWorkloadRunning() {
    return isWorkloadRunning;
  }

  /** Returns the final records of all shards. */
  CompletableFuture<List<RegionRecord>> stopWorkload() {
    isWorkloadRunning = false;
    return Futures.collectAll(shardsById.values().stream().map(LightShard::listRecords).toList())
        .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
  }

  /** The files are empty, so that the file servers need no replica of them. */
  CompletableFuture<Void> addSealedFiles(List<Long> fileIds) {
    FileRecord sealedFile = createSealedFile();
    return AsyncLoops.forEach(
        getLoop(),
        options.usesCatalog ? fileIds : List.<Long>of(),
        CONCURRENT_CATALOG_WRITES,
        fileId -> retry(() -> catalog.createFile(fileId, sealedFile)));
  }

  /** Makes the calls to the coordinators with which a writer creates and seals a file. */
  CompletableFuture<?> writeFile(long fileId) {
    return options.usesCatalog
        ? measureRetries(measurements.catalogWrites, () -> catalog.createFile(fileId, openFile))
            .thenCompose(_ -> retry(() -> catalog.updateOpenFile(fileId, _ -> createSealedFile())))
            .thenCompose(_ -> retry(this::advanceCatalogVersions))
        : Futures.completedVoid();
  }

  private CompletableFuture<Void> advanceCatalogVersions() {
    List<String> names = FileRecords.getServerNames(openFile);
    return CompletableFuture.allOf(catalog.readServers(names), catalog.getHalts().checkNotHalted())
        .thenCombine(catalog.getVersions().readVersions(names), (_, versions) -> versions)
        .thenCompose(
            versions ->
                Futures.awaitAll(
                    IntStream.range(0, names.size())
                        .mapToObj(
                            index ->
                                catalog
                                    .getVersions()
                                    .incrementVersion(names.get(index), versions.get(index)))
                        .toList()));
  }

  <T> CompletableFuture<T> measureRetries(
      Recorder recorder, Supplier<CompletableFuture<T>> attempt) {
    long callNanos = getLoop().getMonotonicNanos();
    return retry(attempt)
        .whenComplete((_, _) -> recorder.recordValue(getLoop().getMonotonicNanos() - callNanos));
  }

  @Override
  public void close() {
    runtime.close();
  }

  private FileRecord createSealedFile() {
    return openFile.toBuilder().setSealedLength(0).build();
  }

  private HeartbeatResponse respondToHeartbeat(HeartbeatRequest request) {
    applyHeartbeat(request);
    HeartbeatResponse.Builder response =
        HeartbeatResponse.newBuilder()
            .setWallClockMicros(context.environment().getWallClockMicros())
            .setMonotonicClockMicros(getLoop().getMonotonicNanos() / 1_000)
            .setMapVersion(mapVersion)
            .setHasLocations(hasLocations)
            .setMapDigest(hasLocations ? sharedMap.getDigest() : 0);
    for (ShardHeartbeat heartbeat : request.getShardsList()) {
      LightShard shard = shardsById.get(heartbeat.getServerId());
      ShardStatus.Builder status =
          ShardStatus.newBuilder()
              .setTimeoutExtensionMillis(TIMEOUT_EXTENSION_MILLIS)
              .setMapVersion(mapVersion)
              .setIncarnation(
                  shard == null ? ShardStatus.Incarnation.JOINING : ShardStatus.Incarnation.JOINED);
      if (shard != null && heartbeat.getIsReportRequested()) {
        status.setReport(shard.createReport());
      }
      response.addShards(status);
    }
    return response.build();
  }

  private void applyHeartbeat(HeartbeatRequest request) {
    if (request.getMasterTerm() < newestTerm) {
      throw new StoreException(
          ErrorCode.FENCED,
          "masterTerm=%d is older than term %d".formatted(request.getMasterTerm(), newestTerm));
    }
    if (request.getMasterTerm() > newestTerm) {
      newestTerm = request.getMasterTerm();
      mapVersion = 0;
    }
    isJoined =
        mapVersion > 0
            && request.getShardsList().stream().filter(ShardHeartbeat::getIsJoined).count()
                == SHARD_COUNT;
    serverCount = request.getMemtableUsage().getServerCount();
    master.observeMaster(newestTerm, request.getMasterAddress());
    if (request.hasMapUpdate()) {
      mapVersion = Math.max(mapVersion, request.getMapUpdate().getVersion());
      if (!request.getMapUpdate().getOmitsLocations()) {
        hasLocations = true;
        measurements.requireSuccess(sharedMap.applyUpdate(newestTerm, request.getMapUpdate()));
      }
    }
  }

  private <T> CompletableFuture<T> retry(Supplier<CompletableFuture<T>> attempt) {
    return Futures.retry(context.environment(), Futures::isTransient, attempt);
  }

  private EventLoop getLoop() {
    return runtime.getEnvironment().getEventLoop();
  }
}
