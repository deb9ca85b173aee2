package io.regionstore.storage;

import static io.regionstore.protocol.FileReferences.sumSizes;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.protocol.JobOutput;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RangeTombstone;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.BackgroundQueue;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.Feature;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.MetricSink;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.Throttle;
import io.regionstore.storage.cache.BlockCache;
import io.regionstore.storage.cache.BlockLoader;
import io.regionstore.storage.cache.ReadBudget;
import io.regionstore.storage.file.FileExtent;
import io.regionstore.storage.file.FileFormat;
import io.regionstore.storage.file.FileHistory;
import io.regionstore.storage.file.FilePrefetcher;
import io.regionstore.storage.job.CompactionPacer;
import io.regionstore.storage.job.DeduplicationRecordSplitter;
import io.regionstore.storage.job.FlushJob;
import io.regionstore.storage.job.MergeJob;
import io.regionstore.storage.memtable.ArenaMemtable;
import io.regionstore.storage.memtable.ChunkPool;
import io.regionstore.storage.policy.CompactionPolicy;
import io.regionstore.storage.policy.FileSizePolicy;
import io.regionstore.storage.policy.ReclaimPolicy;
import io.regionstore.storage.policy.SplitGuards;
import io.regionstore.storage.policy.SplitKeyFinder;
import io.regionstore.storage.read.LargeRowPacer;
import io.regionstore.storage.read.RowReader;
import io.regionstore.storage.read.SourceCursor;
import io.regionstore.storage.read.SourceSet;
import io.regionstore.storage.row.CellFilter;
import io.regionstore.storage.row.KeyBounds;
import io.regionstore.storage.row.Retention;
import io.regionstore.storage.row.RetentionVersions;
import io.regionstore.storage.row.RowSizeLimit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The log-structured {@link StorageEngine}. */
public final class LsmStorageEngine implements StorageEngine {

  /**
   * A merge joins the rows of each series, which are read together. See
   * journal/decisions/codecs.md.
   */
  private static final int MERGED_SERIES_BLOCK_FACTOR = 2;

  /** A smaller flush says little about how well its table compresses. */
  private static final long MIN_RATIO_SAMPLE_BYTES = 64 << 10;

  private final ChunkPool chunkPool = new ChunkPool();
  private final MergeJob.Resources jobResources;
  private final CompactionPacer compactionPacer;
  private final ReadBudget readBudget;
  private final LargeRowMemory largeRows;
  private final BlockLoader loader;
  private final DeduplicationRecordSplitter deduplicationRecordSplitter;
  private final RowReader rowReader;
  private final RowSizeLimit rowSizeLimit;
  private final ChangeStorage changeStorage;
  private final Duration deduplicationRetention;
  private final long maxCachedOutputBytes;
  private final FileSizePolicy fileSizePolicy;
  private final Predicate<Feature> isFeatureEnabled;
  private final BooleanSupplier allowsColumnarBlocks;
  private final boolean isColumnarUnderLoad;

  /** File bytes per memtable row byte in each table's last flush, by table id. */
  private final Map<Long, Double> storedBytesRatios = new HashMap<>();

  /** Creates an engine that shares no memory, for regions without a limit on their files. */
  public LsmStorageEngine(Environment environment, FileAccess fileAccess, Settings settings) {
    this(
        environment,
        fileAccess,
        settings,
        /* maxFileCount= */ Integer.MAX_VALUE,
        new LargeRowMemory(),
        /* isFeatureEnabled= */ _ -> false);
  }

  public LsmStorageEngine(
      Environment environment,
      FileAccess fileAccess,
      Settings settings,
      int maxFileCount,
      LargeRowMemory largeRows,
      Predicate<Feature> isFeatureEnabled) {
    boolean isColumnarConfigured = settings.get(StorageSettings.COLUMNAR_BLOCKS);
    allowsColumnarBlocks =
        () -> isColumnarConfigured && isFeatureEnabled.test(Feature.COLUMNAR_BLOCKS);
    isColumnarUnderLoad = settings.get(StorageSettings.COLUMNAR_UNDER_LOAD);
    this.isFeatureEnabled = isFeatureEnabled;
    this.largeRows = largeRows;
    fileSizePolicy = new FileSizePolicy(settings.get(StorageSettings.MAX_FILE_SIZE), maxFileCount);
    long blockBytes = settings.get(StorageSettings.BLOCK_SIZE);

    var cache =
        new BlockCache(
            environment.getEventLoop(),
            settings.get(StorageSettings.BLOCK_CACHE_SIZE),
            settings.get(StorageSettings.BLOCK_CACHE_GROWTH));
    compactionPacer =
        new CompactionPacer(
            environment.getEventLoop(), settings.watchValue(StorageSettings.COMPACTION_RATE));
    jobResources =
        new MergeJob.Resources(
            environment,
            fileAccess,
            cache,
            largeRows.getJobBudget(),
            (int) blockBytes,
            settings.get(StorageSettings.MAX_FILE_SIZE),
            compactionPacer.getThrottle(),
            compactionPacer::awaitStepPermit,
            /* cachesDataBlocks= */ false,
            /* expectedOutputBytes= */ 0,
            FileFormat.BASE);
    readBudget =
        new ReadBudget(environment.getEventLoop(), settings.get(StorageSettings.BLOCK_CACHE_SIZE));
    loader = new BlockLoader(fileAccess, cache, readBudget);
    deduplicationRecordSplitter = new DeduplicationRecordSplitter(jobResources);
    rowReader =
        new RowReader(
            settings.get(StorageSettings.SCAN_PAGE_SIZE),
            new LargeRowPacer(environment.getEventLoop()),
            new BackgroundQueue(environment, "costly filters"));
    changeStorage =
        new ChangeStorage(
            jobResources, loader, files -> openStore(KeyRange.ALL, List.of(), files, List.of()));
    rowSizeLimit =
        new RowSizeLimit(environment.getEventLoop(), settings.get(StorageSettings.MAX_ROW_SIZE));
    deduplicationRetention = settings.get(StorageSettings.DEDUPLICATION_RETENTION);
    maxCachedOutputBytes = settings.get(StorageSettings.BLOCK_CACHE_SIZE) / 4;
  }

  @Override
  public Memtable createMemtable() {
    return new ArenaMemtable(chunkPool);
  }

  @Override
  public ChangeStorage getChangeStorage() {
    return changeStorage;
  }

  @Override
  public long getMemtableBytes() {
    return chunkPool.getUsedBytes();
  }

  @Override
  public long getUnflushedBytes() {
    return chunkPool.getChunkBytes();
  }

  @Override
  public void reportMetrics(MetricSink sink) {
    jobResources.cache().reportMetrics(sink);
    sink.addGauge(
        "request.block.bytes",
        "Blocks that requests load or retain outside the cache",
        (double) readBudget.getUsedBytes());
  }

  @Override
  public void releaseCache() {
    jobResources.cache().shrink();
  }

  @Override
  public ReadContext createReadContext() {
    return loader.createContext();
  }

  @Override
  public RowReservation createRowReservation(IntSupplier requestBytes) {
    return new RowReservation(largeRows, jobResources.environment().getEventLoop(), requestBytes);
  }

  @Override
  public CompletableFuture<?> prefetchFile(FileReference file) {
    return FilePrefetcher.prefetchFile(loader, file);
  }

  @Override
  public RegionStore openStore(
      KeyRange range,
      List<Memtable> memtables,
      List<FileReference> files,
      List<RangeTombstone> tombstones) {
    return new LsmRegionStore(
        SourceSet.of(loader, range, memtables, files, tombstones), rowReader, rowSizeLimit);
  }

  @Override
  public CompletableFuture<List<JobOutput>> flush(
      List<FlushInput> inputs, StorageTimes times, Throttle throttle) {
    return runFlushJob(inputs, times, throttle, /* isSpill= */ false);
  }

  @Override
  public CompletableFuture<List<JobOutput>> spill(List<FlushInput> inputs, StorageTimes times) {
    return runFlushJob(
        inputs,
        times,
        Throttle.createUnlimited(jobResources.environment().getEventLoop()),
        /* isSpill= */ true);
  }

  private CompletableFuture<List<JobOutput>> runFlushJob(
      List<FlushInput> inputs, StorageTimes times, Throttle throttle, boolean isSpill) {
    var rowBytesByTableId = new HashMap<Long, Long>();
    double expectedFileBytes = 0;
    long regionBytes = 0;
    for (FlushInput input : inputs) {
      regionBytes += input.storedBytes();
      long tableId = input.schema().getTableId();
      for (Memtable memtable : input.memtables()) {
        long rowBytes = estimateRowBytes(memtable, input.range());
        rowBytesByTableId.merge(tableId, rowBytes, Long::sum);
        regionBytes += rowBytes;
        expectedFileBytes += rowBytes * getStoredBytesRatio(tableId);
      }
    }
    var job =
        new FlushJob(
            jobResources.withOutput(
                isSpill ? jobResources.fileAccess().getSpillView() : jobResources.fileAccess(),
                throttle,
                Futures::completedVoid,
                /* cachesOutput= */ true,
                jobResources.blockBytes(),
                (long) expectedFileBytes,
                isSpill ? Long.MAX_VALUE : fileSizePolicy.selectMaxFileBytes(regionBytes),
                selectFormat(!throttle.isUnlimited() && canAffordColumnarBlocks())),
            inputs,
            times.readMicros(),
            getMinOperationTimeNanos(times));
    compactionPacer.recordFlushStart();
    return Futures.invoke(job::runJob)
        .whenComplete(
            (outputs, failure) -> {
              compactionPacer.recordFlushEnd(
                  failure == null
                      ? outputs.stream().mapToLong(LsmStorageEngine::sumFileSizes).sum()
                      : 0);
              if (failure == null) {
                updateStoredBytesRatios(inputs, outputs, rowBytesByTableId);
              }
            });
  }

  private void updateStoredBytesRatios(
      List<FlushInput> inputs, List<JobOutput> outputs, Map<Long, Long> rowBytesByTableId) {
    var fileBytesByTableId = new HashMap<Long, Long>();
    for (int index = 0; index < inputs.size(); index++) {
      fileBytesByTableId.merge(
          inputs.get(index).schema().getTableId(), sumFileSizes(outputs.get(index)), Long::sum);
    }
    rowBytesByTableId.forEach(
        (tableId, rowBytes) -> {
          if (rowBytes >= MIN_RATIO_SAMPLE_BYTES) {
            long fileBytes = fileBytesByTableId.getOrDefault(tableId, 0L);
            storedBytesRatios.put(tableId, Math.min(1, (double) fileBytes / rowBytes));
          }
        });
  }

  private static long sumFileSizes(JobOutput output) {
    return output.files().stream().mapToLong(FileReference::getFileSizeBytes).sum();
  }

  @Override
  public boolean isBusy() {
    return compactionPacer.isBusy();
  }

  @Override
  public void setCompactionBacklog(long inputBytes) {
    compactionPacer.setBacklog(inputBytes);
  }

  @Override
  public void setLogDelaySource(LongSupplier logDelayNanos) {
    compactionPacer.setLogDelaySource(logDelayNanos);
  }

  @Override
  public Optional<CompactionPlan> planCompaction(
      List<FileReference> files,
      Predicate<FileReference> isMostlyLive,
      TableSchema schema,
      StorageTimes times,
      GrowthRestriction restriction) {
    CompactionPolicy policy = createPolicy(files, schema, times);
    return Stream.concat(
            policy.planCompaction(files, isMostlyLive, isBusy(), restriction).stream(),
            allowsColumnarBlocks.getAsBoolean()
                ? policy.planColumnarConversion(files, isBusy()).stream()
                : Stream.empty())
        .max(Comparator.comparingDouble(CompactionPlan::priority));
  }

  @Override
  public CompactionPlan planOverdueRewrite(
      List<FileReference> files,
      List<FileReference> overdueFiles,
      TableSchema schema,
      StorageTimes times) {
    return createPolicy(files, schema, times).planOverdueRewrite(files, overdueFiles);
  }

  @Override
  public Optional<CompactionPlan> planRequestedRewrite(
      List<FileReference> files, Set<Long> pendingFileIds, TableSchema schema, StorageTimes times) {
    CompactionPolicy policy = createPolicy(files, schema, times);
    return new ReclaimPolicy(policy.retention(), policy.minOperationTimeNanos())
        .planRequestedRewrite(files, pendingFileIds)
        .map(CompactionPlan::markRequested);
  }

  @Override
  public CompletableFuture<JobOutput> compact(
      RegionStore store,
      CompactionPlan plan,
      Supplier<Stream<FileReference>> hostedFiles,
      TableSchema schema,
      StorageTimes times,
      long maxResultTimeNanos) {
    // A retention version is resolved only by a merge that sees all of it.
    boolean keepsDeletes =
        !plan.includesOldestFile()
            || plan.expectsEarlierRetentionVersion()
            || ((LsmRegionStore) store).getMinRetentionVersionAbove(plan.inputs())
                < RetentionVersions.getCurrent(schema);
    long minOperationTimeNanos = getMinOperationTimeNanos(times);
    Retention retention =
        new ReclaimPolicy(new Retention(schema, times.erasureMicros()), minOperationTimeNanos)
            .selectRetention(plan.olderFiles());
    var policy = new ReclaimPolicy(retention, minOperationTimeNanos);
    var files = new ArrayList<FileReference>();
    for (FileReference file : plan.inputs()) {
      if (!policy.isDroppable(file, plan.includesOldestFile() && files.isEmpty())) {
        files.addFirst(file);
      }
    }
    long discardedOperationTimeNanos =
        plan.inputs().stream()
            .filter(file -> !policy.hasLiveDeduplicationRecords(file))
            .mapToLong(FileReference::getMaxOperationTimeNanos)
            .reduce(0, Math::max);
    List<CompletableFuture<FileExtent>> extents =
        files.stream().map(file -> FileExtent.locateRows(loader, file)).toList();
    CompletableFuture<List<Supplier<SourceCursor>>> deduplicationRecords =
        Futures.collectAll(extents)
            .thenCompose(
                located ->
                    Futures.collectAll(
                        located.stream()
                            .filter(extent -> policy.hasLiveDeduplicationRecords(extent.file()))
                            .map(
                                extent ->
                                    deduplicationRecordSplitter.loadDeduplicationRecords(
                                        extent, hostedFiles))
                            .toList()));
    return deduplicationRecords.thenCompose(
        deduplicationRecordCursors -> {
          var input =
              new MergeJob.Input(
                  extents.stream()
                      .map(
                          extent ->
                              ((LsmRegionStore) store)
                                  .streamVisibleRows(extent.join(), jobResources.fileAccess()))
                      .flatMap(Optional::stream)
                      .toList(),
                  () -> deduplicationRecordCursors.stream().map(Supplier::get).toList(),
                  files.stream().map(KeyBounds::of).reduce(KeyBounds::span).orElse(KeyBounds.ALL),
                  CellFilter.forRewrite(schema, retention.nowMicros()),
                  keepsDeletes,
                  minOperationTimeNanos,
                  selectMaxResultTimeNanos(plan.inputs(), maxResultTimeNanos),
                  FileHistory.ofMerge(files, times.readMicros()));
          var job =
              new MergeJob(
                  selectResources((LsmRegionStore) store, plan, schema, times),
                  input,
                  discardedOperationTimeNanos);
          return ((LsmRegionStore) store)
              .findGuards(SplitGuards.selectFileCount(sumSizes(files), schema))
              .thenCompose(job::runJob);
        });
  }

  @Override
  public CompletableFuture<List<FileReference>> narrowReferences(
      List<FileReference> files, KeyRange range, long nowMicros) {
    return Futures.collectAll(
        files.stream()
            .filter(file -> range.overlaps(KeyRange.of(file)))
            .map(file -> narrowReference(file, range, nowMicros))
            .toList());
  }

  @Override
  public long estimateRowBytes(Memtable memtable, KeyRange range) {
    return ((ArenaMemtable) memtable).getRows().estimateWeight(KeyBounds.of(range));
  }

  @Override
  public double getStoredBytesRatio(long tableId) {
    return storedBytesRatios.getOrDefault(tableId, 1.0);
  }

  @Override
  public void forgetTables(Predicate<Long> isDropped) {
    storedBytesRatios.keySet().removeIf(isDropped);
  }

  @Override
  public CompletableFuture<Optional<ByteString>> findSplitKey(
      KeyRange range, List<Memtable> memtables, List<FileReference> files) {
    SourceSet sources = SourceSet.of(loader, range, memtables, files, /* tombstones= */ List.of());
    double ratio =
        sources.memtables().stream()
            .mapToDouble(memtable -> getStoredBytesRatio(memtable.getTableId()))
            .min()
            .orElse(1);
    return new SplitKeyFinder(sources, ratio).findSplitKey();
  }

  private CompletableFuture<FileReference> narrowReference(
      FileReference file, KeyRange range, long nowMicros) {
    KeyRange bounds = range.intersect(KeyRange.of(file));
    if (bounds.equals(KeyRange.of(file))) {
      return completedFuture(file);
    }
    FileReference narrowed =
        file.toBuilder()
            .setLowerBound(bounds.start())
            .setUpperBound(bounds.end())
            .setIsPartial(true)
            .setPartialSinceMicros(file.getIsPartial() ? file.getPartialSinceMicros() : nowMicros)
            .build();
    return FileExtent.locateRows(loader, narrowed)
        .thenApply(
            extent ->
                narrowed.toBuilder().setSizeEstimateBytes(extent.sizeEstimateBytes()).build());
  }

  /** A small output replaces its inputs in the cache. A large one would evict everything else. */
  private MergeJob.Resources selectResources(
      LsmRegionStore store, CompactionPlan plan, TableSchema schema, StorageTimes times) {
    CompactionPolicy policy = createPolicy(plan.inputs(), schema, times);
    boolean isLongLived =
        plan.isRequested()
            || plan.inputs().stream().anyMatch(file -> policy.isLongLived(file, isBusy()));
    long inputBytes = plan.getInputBytes();
    return jobResources.withOutput(
        jobResources.fileAccess(),
        compactionPacer.getThrottle(),
        compactionPacer::awaitStepPermit,
        inputBytes <= maxCachedOutputBytes,
        jobResources.blockBytes()
            * (schema.getSeriesPrefixLength() > 0 ? MERGED_SERIES_BLOCK_FACTOR : 1),
        inputBytes,
        selectMaxFileBytes(store.listFiles()),
        selectFormat(isLongLived || canAffordColumnarBlocks()));
  }

  /** A busy server soon rewrites its new files, and the row format takes less CPU time. */
  private boolean canAffordColumnarBlocks() {
    return isColumnarUnderLoad || !isBusy();
  }

  /** The template codec may be larger than zstd, so it needs the later conversion to columnar. */
  private FileFormat selectFormat(boolean prefersColumnarBlocks) {
    if (!isFeatureEnabled.test(Feature.INDEX_STATISTICS)) {
      return FileFormat.BASE;
    }
    if (!allowsColumnarBlocks.getAsBoolean()) {
      return FileFormat.STATISTICS;
    }
    if (prefersColumnarBlocks) {
      return FileFormat.COLUMNAR;
    }
    return isFeatureEnabled.test(Feature.TEMPLATE_CODEC)
        ? FileFormat.TEMPLATE
        : FileFormat.STATISTICS;
  }

  private CompactionPolicy createPolicy(
      List<FileReference> files, TableSchema schema, StorageTimes times) {
    return new CompactionPolicy(
        new Retention(schema, times.readMicros()),
        times.erasureMicros(),
        getMinOperationTimeNanos(times),
        selectMaxFileBytes(files));
  }

  private long selectMaxFileBytes(List<FileReference> regionFiles) {
    return fileSizePolicy.selectMaxFileBytes(sumSizes(regionFiles));
  }

  /** An operation time far in the future must not delay an erasure. */
  private static long selectMaxResultTimeNanos(List<FileReference> files, long maxResultTimeNanos) {
    return files.stream().anyMatch(FileReference::hasErasableOperationTimeNanos)
        ? maxResultTimeNanos
        : Long.MAX_VALUE;
  }

  private long getMinOperationTimeNanos(StorageTimes times) {
    return TimeUnit.MICROSECONDS.toNanos(times.uptimeMicros()) - deduplicationRetention.toNanos();
  }
}
