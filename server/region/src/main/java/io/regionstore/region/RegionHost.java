package io.regionstore.region;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileService;
import io.regionstore.log.LogService;
import io.regionstore.log.WriteAheadLog;
import io.regionstore.metadata.ClusterView;
import io.regionstore.metadata.SplitJournal;
import io.regionstore.protocol.ByteText;
import io.regionstore.protocol.CompletedOperations;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.DeleteRangeRequest;
import io.regionstore.protocol.DeleteRangeResponse;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.FileReferences;
import io.regionstore.protocol.GetRequest;
import io.regionstore.protocol.GetResponse;
import io.regionstore.protocol.HandOverRequest;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.LoadRequest;
import io.regionstore.protocol.LoadResponse;
import io.regionstore.protocol.MaintainTableRequest;
import io.regionstore.protocol.MaintainTableResponse;
import io.regionstore.protocol.MergeRegionsRequest;
import io.regionstore.protocol.MultiScanRequest;
import io.regionstore.protocol.MultiScanResponse;
import io.regionstore.protocol.ReadChangesRequest;
import io.regionstore.protocol.ReadChangesResponse;
import io.regionstore.protocol.ReassignRegionRequest;
import io.regionstore.protocol.RegionBoundary;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegionReport;
import io.regionstore.protocol.ReleaseRegionRequest;
import io.regionstore.protocol.RequestReport;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.protocol.SplitReport;
import io.regionstore.protocol.UpdateRequest;
import io.regionstore.protocol.UpdateResponse;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.region.commit.CommitQueue;
import io.regionstore.region.commit.JobCommitter;
import io.regionstore.region.commit.MetadataCommitter;
import io.regionstore.region.core.HeldRequests;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.ProcessBudgets;
import io.regionstore.region.core.Region;
import io.regionstore.region.core.RegionIndex;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.region.core.RequestStatistics;
import io.regionstore.region.core.SpillSpace;
import io.regionstore.region.core.StoreFileAccess;
import io.regionstore.region.core.TimestampSource;
import io.regionstore.region.core.WriteAdmission;
import io.regionstore.region.maintenance.ChangeHistoryMaintainer;
import io.regionstore.region.maintenance.CompactionScheduler;
import io.regionstore.region.maintenance.Compactor;
import io.regionstore.region.maintenance.DeletedRowScheduler;
import io.regionstore.region.maintenance.FlushScheduler;
import io.regionstore.region.maintenance.Flusher;
import io.regionstore.region.maintenance.RangeMaintainer;
import io.regionstore.region.maintenance.WatermarkAdvancer;
import io.regionstore.region.recovery.LogFollower;
import io.regionstore.region.recovery.LogReplayer;
import io.regionstore.region.recovery.LogShipper;
import io.regionstore.region.recovery.ReplayWarmup;
import io.regionstore.region.replication.Replicator;
import io.regionstore.region.replication.SourceClients;
import io.regionstore.region.request.ChangeReadHandler;
import io.regionstore.region.request.LoadHandler;
import io.regionstore.region.request.MultiScanHandler;
import io.regionstore.region.request.RangeDeleteHandler;
import io.regionstore.region.request.ReadHandler;
import io.regionstore.region.request.ReplicaAccess;
import io.regionstore.region.request.RequestPresorter;
import io.regionstore.region.request.RequestRouter;
import io.regionstore.region.request.RequestRunner;
import io.regionstore.region.request.RequestScheduler;
import io.regionstore.region.request.RowApplier;
import io.regionstore.region.request.TimeoutExtensionRequester;
import io.regionstore.region.request.TimestampHandler;
import io.regionstore.region.request.UpdateHandler;
import io.regionstore.region.request.WriteHandler;
import io.regionstore.region.transition.LoadSplitScheduler;
import io.regionstore.region.transition.Merger;
import io.regionstore.region.transition.RegionAcceptor;
import io.regionstore.region.transition.RegionIdAllocator;
import io.regionstore.region.transition.RegionOpener;
import io.regionstore.region.transition.RegionReleaser;
import io.regionstore.region.transition.SizeSplitScheduler;
import io.regionstore.region.transition.Splitter;
import io.regionstore.rpc.AuditLog;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.MetricSink;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.LsmStorageEngine;
import io.regionstore.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The regions of one incarnation: of a region server, or the metadata region of a master. They
 * share one log, whose id is the incarnation id. The host flushes, compacts and splits them by
 * itself until that log is fenced or closed; then it serves nothing more.
 */
public final class RegionHost {
  private final HostContext host;
  private final WriteAdmission admission;
  private final RequestScheduler scheduler;
  private final TimeoutExtensionRequester announcer;
  private final ReadHandler readHandler;
  private final MultiScanHandler multiScanHandler;
  private final ChangeReadHandler changeReadHandler;
  private final WriteHandler writeHandler;
  private final TimestampHandler timestampHandler;
  private final UpdateHandler updateHandler;
  private final RangeDeleteHandler rangeDeleteHandler;
  private final LoadHandler loadHandler;
  private final LogShipper shipper;
  private final LogFollower follower;
  private final RegionOpener opener;
  private final RegionReleaser releaser;
  private final RegionAcceptor acceptor;
  private final Splitter splitter;
  private final Function<SourceClients, Replicator> replicatorFactory;
  private final Merger merger;
  private final Flusher flusher;
  private final Compactor compactor;
  private final CompactionScheduler compactionScheduler;

  public RegionHost(
      ProcessContext process,
      ProcessBudgets processBudgets,
      WriteAheadLog log,
      LogService logService,
      FileService fileService,
      MetadataCommitter committer,
      ClusterView cluster) {
    var fileAccess = new StoreFileAccess(fileService, log.getLogId());
    var engine =
        new LsmStorageEngine(
            process.environment(),
            fileAccess,
            process.settings(),
            process.settings().get(RegionSettings.MAX_FILE_COUNT),
            processBudgets.largeRows,
            process.features()::isEnabled);
    host =
        new HostContext(
            process.environment(),
            process.settings(),
            processBudgets,
            log,
            engine,
            cluster,
            new RegionIndex(),
            new TimestampSource(cluster),
            new RequestStatistics(process.environment().getEventLoop(), log.getLogId()),
            new ArrayList<>(),
            new ArrayList<>());

    var heldRequests = new HeldRequests(process.environment().getEventLoop(), host.regions());
    var router = new RequestRouter(host, process.address(), heldRequests);
    var spillSpace = new SpillSpace(fileService, cluster);
    admission = new WriteAdmission(host, spillSpace);
    var applier = new RowApplier(host, admission);
    scheduler =
        new RequestScheduler(
            process.environment().getEventLoop(),
            host.getShardLimitBytes(RequestScheduler.MAX_QUEUED_BYTES),
            log::getPendingBytes);
    announcer = new TimeoutExtensionRequester(process.environment().getEventLoop());
    var runner =
        new RequestRunner(
            engine,
            scheduler,
            host.statistics(),
            host.cluster()::getClusterTimeMicros,
            announcer::announceLongStep,
            process.environment().getEventLoop(),
            log::isOutOfSpace,
            heldRequests::isPartOfBacklog);
    var presorter = new RequestPresorter(process.environment());
    readHandler = new ReadHandler(host, router, runner);
    multiScanHandler = new MultiScanHandler(host, router, runner, readHandler);
    writeHandler = new WriteHandler(host, router, runner, admission, applier, presorter);
    timestampHandler = new TimestampHandler(host, router);
    updateHandler = new UpdateHandler(host, router, runner, admission, applier, presorter);

    var commitQueue = new CommitQueue(host, committer, fileService);
    var jobCommitter = new JobCommitter(host, commitQueue);
    flusher = new Flusher(host, jobCommitter, spillSpace);
    compactor = new Compactor(host, jobCommitter);
    rangeDeleteHandler = new RangeDeleteHandler(host, router, flusher, commitQueue);
    loadHandler =
        new LoadHandler(host, process.features(), router, runner, admission, flusher, commitQueue);
    changeReadHandler =
        new ChangeReadHandler(
            host, router, runner, readHandler, new WatermarkAdvancer(host, commitQueue));
    var replicaHandlers =
        new ReplicaAccess.Handlers(
            runner, admission, applier, readHandler, changeReadHandler, rangeDeleteHandler);
    replicatorFactory = clients -> new Replicator(host, commitQueue, replicaHandlers, clients);
    var idAllocator = new RegionIdAllocator(host);
    splitter =
        new Splitter(host, new SplitJournal(process.coordinationStore()), commitQueue, idAllocator);
    merger = new Merger(host, flusher, commitQueue, idAllocator);
    shipper = new LogShipper(host, process.transport());
    follower = new LogFollower(host);
    follower.start();
    opener =
        new RegionOpener(
            host,
            fileService,
            commitQueue,
            new LogReplayer(host, fileService, logService, flusher, jobCommitter, follower),
            flusher,
            heldRequests);
    releaser = new RegionReleaser(host, process.transport(), flusher, commitQueue);
    acceptor = new RegionAcceptor(host, opener, commitQueue);

    Futures.logFailure(log.awaitFenced().thenRun(engine::releaseCache), "Freeing the cache");
    new FlushScheduler(host, flusher, spillSpace).start();
    compactionScheduler = new CompactionScheduler(host, compactor, admission);
    compactionScheduler.start();
    new DeletedRowScheduler(host, flusher, compactor).start();
    new ChangeHistoryMaintainer(host, commitQueue, jobCommitter, flusher).start();
    new SizeSplitScheduler(host, splitter).start();
    new LoadSplitScheduler(host, splitter).start();
  }

  /** Has the JIT compile the replay of logs. It blocks for about a second, and uses no file. */
  public static void warmUpReplay(ProcessContext process, FileService fileService) {
    ReplayWarmup.replayGeneratedEntries(
        new LsmStorageEngine(
            process.environment(),
            new StoreFileAccess(fileService, /* creatorId= */ 0),
            process.settings().withValue(StorageSettings.BLOCK_CACHE_SIZE, "1MiB")));
  }

  /** Applies the accepted rows of a client's request in order. */
  public CompletableFuture<WriteResponse> write(WriteRequest request) {
    return Futures.invoke(
        () ->
            request.length() == 0
                ? timestampHandler.assignTimestamp(request)
                : writeHandler.write(request));
  }

  /** Writes a metadata commit as one log entry or not at all, ahead of all clients' requests. */
  public CompletableFuture<WriteResponse> writeAtomically(WriteRequest request) {
    return Futures.invoke(() -> writeHandler.writeAtomically(request));
  }

  public CompletableFuture<Empty> markOperationsCompleted(CompletedOperations completed) {
    writeHandler.markOperationsCompleted(completed);
    return completedFuture(Empty.getDefaultInstance());
  }

  public CompletableFuture<UpdateResponse> update(UpdateRequest request) {
    return Futures.invoke(() -> updateHandler.update(request));
  }

  public CompletableFuture<DeleteRangeResponse> deleteRange(DeleteRangeRequest request) {
    return AuditLog.wrapHandler(DataMethods.DELETE_RANGE, rangeDeleteHandler::deleteRange)
        .apply(request);
  }

  public CompletableFuture<LoadResponse> loadFile(LoadRequest request) {
    return Futures.invoke(() -> loadHandler.loadFile(request));
  }

  public CompletableFuture<GetResponse> get(GetRequest request) {
    return readHandler.get(request);
  }

  public CompletableFuture<ScanResponse> scan(ScanRequest request) {
    return readHandler.scan(request);
  }

  public CompletableFuture<ReadChangesResponse> readChanges(ReadChangesRequest request) {
    return Futures.invoke(() -> changeReadHandler.readChanges(request));
  }

  public CompletableFuture<MultiScanResponse> scanRanges(MultiScanRequest request) {
    return multiScanHandler.scanRanges(request);
  }

  /**
   * Opens the regions of {@code records}, whose tables the {@link ClusterView} knows. Fails with
   * {@code UNAVAILABLE} if one of them turns out not to belong to this host.
   */
  public CompletableFuture<Void> openRegions(List<RegionRecord> records) {
    return opener.openRegions(records).thenRun(() -> records.forEach(this::checkIsHosted));
  }

  public WriteAdmission getAdmission() {
    return admission;
  }

  /** Makes the regions of replicas follow their sources. Call it at most once. */
  public Replicator startReplicator(SourceClients clients) {
    Replicator replicator = replicatorFactory.apply(clients);
    replicator.start();
    return replicator;
  }

  public LogShipper getShipper() {
    return shipper;
  }

  public LogFollower getFollower() {
    return follower;
  }

  /** Moves a region to the target of {@code request}. */
  public CompletableFuture<Void> releaseRegion(ReleaseRegionRequest request) {
    return runTransition(
        () -> host.regions().findById(request.getRegionId()),
        "regionId=" + request.getRegionId(),
        region ->
            request.getTargetServerId() == host.getServerId()
                ? Futures.completedVoid()
                : releaser.releaseRegion(region, request));
  }

  /** Gives up a region that has not opened. */
  public CompletableFuture<Void> reassignRegion(ReassignRegionRequest request) {
    return opener.reassignRegion(request.getRegionId(), request.getTargetServerId());
  }

  /** Loads the indexes of regions that are about to move here. */
  public CompletableFuture<Void> prefetchRegions(List<RegionRecord> records) {
    return acceptor.prefetchRegions(records);
  }

  /** Takes over the regions that their owner hands to this host. */
  public CompletableFuture<Void> acceptRegions(HandOverRequest request) {
    return Futures.invoke(() -> acceptor.acceptRegions(request));
  }

  /** Makes {@code key} the start of a region. */
  public CompletableFuture<Void> splitAtKey(long tableId, ByteString key) {
    byte[] keyBytes = key.toByteArray();
    return runTransition(
        () -> host.regions().getRanges(tableId).find(keyBytes, 0, keyBytes.length),
        "key=" + ByteText.format(keyBytes),
        region ->
            region.getRange().start().equals(key)
                ? splitter.markBoundaryRequested(region)
                : splitter.splitAtKey(region, key, RegionBoundary.Cause.REQUEST));
  }

  /** Returns a row key that divides the rows in {@code range} of a hosted region, if it has two. */
  public CompletableFuture<Optional<ByteString>> findSplitKey(long regionId, KeyRange range) {
    Region region = host.regions().findById(regionId);
    return region == null
        ? Futures.fail(ErrorCode.NOT_FOUND, "regionId=" + regionId + " is not hosted here")
        : host.engine()
            .findSplitKey(range, region.getMemtables(), region.getRecord().getFilesList());
  }

  /** Merges two regions. Fails with {@code UNAVAILABLE} while either is in another transition. */
  public CompletableFuture<Void> mergeRegions(MergeRegionsRequest request) {
    long lowerRegionId = request.getFirstRegionId();
    long upperRegionId = request.getSecondRegionId();
    Region lower = host.regions().findById(lowerRegionId);
    Region upper = host.regions().findById(upperRegionId);
    return lower != null
            && upper != null
            && lower.isOnline()
            && upper.isOnline()
            && host.isRunning()
        ? merger.mergeRegions(
            lower, upper, request.hasExpectedBoundary() ? request.getExpectedBoundary() : null)
        : Futures.fail(
            ErrorCode.UNAVAILABLE,
            "regions %d and %d are not both online here".formatted(lowerRegionId, upperRegionId));
  }

  /** Flushes the ranges of {@code request}, and then compacts them if so asked. */
  public CompletableFuture<MaintainTableResponse> maintainTable(MaintainTableRequest request) {
    return new RangeMaintainer(host, request).maintainRanges(flusher, compactor);
  }

  /** Closes the regions of the tables that the {@link ClusterView} no longer knows. */
  public void closeDroppedTables() {
    Predicate<Long> isDropped = tableId -> host.cluster().findSchema(tableId) == null;
    host.engine().forgetTables(isDropped);
    host.timestamps().forgetTables(isDropped);
    host.regions().listTableIds().stream()
        .filter(isDropped)
        .flatMap(tableId -> host.regions().listOverlapping(tableId, KeyRange.ALL).stream())
        .forEach(host.regions()::remove);
  }

  public List<RegionReport> reportRegions() {
    return host.regions().listAll().stream()
        .filter(Region::isOwned)
        .map(Region::createReport)
        .map(merger.getTracker()::addStall)
        .toList();
  }

  /** Returns the ids of the files that this host's regions name. */
  public Set<Long> listFileIds() {
    return host.regions().listAll().stream()
        .flatMap(region -> FileReferences.listAllFiles(region.getRecord()).stream())
        .map(FileReference::getFileId)
        .collect(Collectors.toSet());
  }

  /**
   * Returns what the master is to add to its failure timeout. Call it for each heartbeat response.
   */
  public Duration reportGracePeriod() {
    return announcer.reportGracePeriod();
  }

  public long getUnflushedBytes() {
    return host.engine().getUnflushedBytes();
  }

  /** Counts a call that a rate limit has rejected, wholly or in part, before this host. */
  public void recordLimitedCall(boolean isWrite) {
    host.statistics().recordLimitedCall(isWrite);
  }

  /** Returns the statistics of the requests since the previous call. */
  public RequestReport takeRequestReport() {
    return host.statistics().takeReport();
  }

  public boolean hasOwnedRegions() {
    return host.regions().listAll().stream().anyMatch(Region::isOwned);
  }

  public List<SplitReport> reportSplits() {
    return splitter.getTracker().reportSplits();
  }

  public void reportMetrics(MetricSink sink) {
    List<Region> regions = host.regions().listAll();
    sink.addGauge("hosted.regions", "Regions on this server", regions.size());
    sink.addGauge(
        "memtable.bytes", "The heap that memtables use", (double) host.engine().getMemtableBytes());
    sink.addGauge(
        "log.retained.bytes",
        "The log that a recovery would replay",
        (double) host.log().getRetainedBytes());
    sink.addGauge(
        "log.stall.seconds",
        "How long the oldest log append has waited",
        host.log().getStallDuration().toMillis() / 1e3);
    follower.reportMetrics(sink);
    sink.addGauge("running.flushes", "Running flushes", flusher.getRunningCount());
    sink.addGauge("running.compactions", "Running compactions", compactor.getRunningCount());
    splitter.getTracker().reportMetrics(sink);
    merger.getTracker().reportMetrics(sink);
    scheduler.reportMetrics(sink);
    host.statistics().reportMetrics(sink);
    host.engine().reportMetrics(sink);
    compactionScheduler.reportMetrics(sink);
  }

  /** Closes the log, which stops the host. */
  public void close() {
    host.log().abort();
  }

  /**
   * Starts {@code transition} on the region that {@code findRegion} returns, once it is in no
   * other.
   */
  private CompletableFuture<Void> runTransition(
      Supplier<@Nullable Region> findRegion,
      String description,
      Function<Region, CompletableFuture<Void>> transition) {
    Region region = findRegion.get();
    if (region != null && region.getLastTransition().isRunning()) {
      return region
          .getLastTransition()
          .awaitEnd()
          .thenComposeAsync(
              _ -> runTransition(findRegion, description, transition),
              host.environment().getEventLoop());
    }
    return region != null && region.isServing() && host.isRunning()
        ? transition.apply(region)
        : Futures.fail(ErrorCode.UNAVAILABLE, "this server does not serve " + description);
  }

  private void checkIsHosted(RegionRecord record) {
    List<Region> hosted = host.regions().listOverlapping(record.getTableId(), KeyRange.of(record));
    if (hosted.isEmpty() || !hosted.stream().allMatch(Region::isOwned)) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "regionId=" + record.getRegionId() + " does not belong to this server");
    }
  }
}
