package io.regionstore.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ByteWriter;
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
import io.regionstore.storage.file.FilePrefetcher;
import io.regionstore.storage.job.CompactionPacer;
import io.regionstore.storage.job.MergeJob;
import io.regionstore.storage.memtable.ArenaMemtable;
import io.regionstore.storage.memtable.ChunkPool;
import io.regionstore.storage.policy.FileSizePolicy;
import io.regionstore.storage.policy.SplitKeyFinder;
import io.regionstore.storage.read.LargeRowPacer;
import io.regionstore.storage.read.RowReader;
import io.regionstore.storage.read.SourceSet;
import io.regionstore.storage.row.RowSizeLimit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The log-structured {@link StorageEngine}. */
public final class LsmStorageEngine implements StorageEngine {

  private final ChunkPool chunkPool = new ChunkPool();
  private final MergeJob.Resources jobResources;
  private final CompactionPacer compactionPacer;
  private final ReadBudget readBudget;
  private final LargeRowMemory largeRows;
  private final BlockLoader loader;
  private final RowReader rowReader;
  private final RowSizeLimit rowSizeLimit;
  private final ChangeStorage changeStorage;
  private final FlushRunner flushRunner;
  private final CompactionRunner compactionRunner;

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
    this.largeRows = largeRows;
    long blockBytes = settings.get(StorageSettings.BLOCK_SIZE);

    var cache =
        new BlockCache(
            environment,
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
    rowReader =
        new RowReader(
            settings.get(StorageSettings.SCAN_PAGE_SIZE),
            new LargeRowPacer(environment.getEventLoop()),
            new BackgroundQueue(environment, "costly filters or aggregates"));
    changeStorage =
        new ChangeStorage(
            jobResources, loader, files -> openStore(KeyRange.ALL, List.of(), files, List.of()));
    rowSizeLimit =
        new RowSizeLimit(environment.getEventLoop(), settings.get(StorageSettings.MAX_ROW_SIZE));
    var fileSizePolicy =
        new FileSizePolicy(settings.get(StorageSettings.MAX_FILE_SIZE), maxFileCount);
    var formatPolicy = new FormatPolicy(settings, isFeatureEnabled, compactionPacer);
    flushRunner =
        new FlushRunner(
            jobResources,
            compactionPacer,
            fileSizePolicy,
            formatPolicy,
            settings.get(StorageSettings.DEDUPLICATION_RETENTION));
    compactionRunner =
        new CompactionRunner(
            settings, loader, jobResources, compactionPacer, fileSizePolicy, formatPolicy);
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
    return chunkPool.getChunkBytes() + chunkPool.getSharedBytes();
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
    return flushRunner.runFlushJob(inputs, times, throttle, /* isSpill= */ false);
  }

  @Override
  public CompletableFuture<List<JobOutput>> spill(List<FlushInput> inputs, StorageTimes times) {
    return flushRunner.runFlushJob(
        inputs,
        times,
        Throttle.createUnlimited(jobResources.environment().getEventLoop()),
        /* isSpill= */ true);
  }

  @Override
  public CompletableFuture<List<FileReference>> writeSortedRows(
      ByteWriter rows,
      TableSchema schema,
      long regionBytes,
      StorageTimes times,
      Throttle throttle) {
    return compactionRunner.writeSortedRows(rows, schema, regionBytes, times, throttle);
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
    return compactionRunner.planCompaction(files, isMostlyLive, schema, times, restriction);
  }

  @Override
  public CompactionPlan planOverdueRewrite(
      List<FileReference> files,
      List<FileReference> overdueFiles,
      TableSchema schema,
      StorageTimes times) {
    return compactionRunner.planOverdueRewrite(files, overdueFiles, schema, times);
  }

  @Override
  public Optional<CompactionPlan> planRequestedRewrite(
      List<FileReference> files, Set<Long> pendingFileIds, TableSchema schema, StorageTimes times) {
    return compactionRunner.planRequestedRewrite(files, pendingFileIds, schema, times);
  }

  @Override
  public CompletableFuture<JobOutput> compact(
      RegionStore store,
      CompactionPlan plan,
      Supplier<Stream<FileReference>> hostedFiles,
      TableSchema schema,
      StorageTimes times,
      long maxResultTimeNanos) {
    return compactionRunner.compact(
        (LsmRegionStore) store, plan, hostedFiles, schema, times, maxResultTimeNanos);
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
    return FlushRunner.estimateRowBytes(memtable, range);
  }

  @Override
  public double getStoredBytesRatio(long tableId) {
    return flushRunner.getStoredBytesRatio(tableId);
  }

  @Override
  public void forgetTables(Predicate<Long> isDropped) {
    flushRunner.forgetTables(isDropped);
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
}
