package io.regionstore.storage;

import static io.regionstore.protocol.FileReferences.sumSizes;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.protocol.JobOutput;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.Throttle;
import io.regionstore.storage.cache.BlockLoader;
import io.regionstore.storage.file.FileExtent;
import io.regionstore.storage.file.FileHistory;
import io.regionstore.storage.job.CompactionPacer;
import io.regionstore.storage.job.DeduplicationRecordSplitter;
import io.regionstore.storage.job.MergeJob;
import io.regionstore.storage.job.SortedRowCursor;
import io.regionstore.storage.policy.CompactionPolicy;
import io.regionstore.storage.policy.FileSizePolicy;
import io.regionstore.storage.policy.ReclaimPolicy;
import io.regionstore.storage.policy.SplitGuards;
import io.regionstore.storage.read.SourceCursor;
import io.regionstore.storage.row.CellFilter;
import io.regionstore.storage.row.KeyBounds;
import io.regionstore.storage.row.Retention;
import io.regionstore.storage.row.RetentionVersions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Plans compactions, and builds and runs their merge jobs. */
final class CompactionRunner {
  /**
   * A merge joins the rows of each series, which are read together. See
   * journal/decisions/codecs.md.
   */
  private static final int MERGED_SERIES_BLOCK_FACTOR = 2;

  private final BlockLoader loader;
  private final MergeJob.Resources jobResources;
  private final CompactionPacer compactionPacer;
  private final FileSizePolicy fileSizePolicy;
  private final FormatPolicy formatPolicy;
  private final DeduplicationRecordSplitter deduplicationRecordSplitter;
  private final Duration deduplicationRetention;
  private final long maxCachedOutputBytes;

  CompactionRunner(
      Settings settings,
      BlockLoader loader,
      MergeJob.Resources jobResources,
      CompactionPacer compactionPacer,
      FileSizePolicy fileSizePolicy,
      FormatPolicy formatPolicy) {
    this.loader = loader;
    this.jobResources = jobResources;
    this.compactionPacer = compactionPacer;
    this.fileSizePolicy = fileSizePolicy;
    this.formatPolicy = formatPolicy;
    deduplicationRecordSplitter = new DeduplicationRecordSplitter(jobResources);
    deduplicationRetention = settings.get(StorageSettings.DEDUPLICATION_RETENTION);
    maxCachedOutputBytes = settings.get(StorageSettings.BLOCK_CACHE_SIZE) / 4;
  }

  Optional<CompactionPlan> planCompaction(
      List<FileReference> files,
      Predicate<FileReference> isMostlyLive,
      TableSchema schema,
      StorageTimes times,
      GrowthRestriction restriction) {
    CompactionPolicy policy = createPolicy(files, schema, times);
    return Stream.concat(
            policy
                .planCompaction(files, isMostlyLive, compactionPacer.isBusy(), restriction)
                .stream(),
            formatPolicy.allowsColumnarBlocks()
                ? policy.planColumnarConversion(files, compactionPacer.isBusy()).stream()
                : Stream.empty())
        .max(Comparator.comparingDouble(CompactionPlan::priority));
  }

  CompactionPlan planOverdueRewrite(
      List<FileReference> files,
      List<FileReference> overdueFiles,
      TableSchema schema,
      StorageTimes times) {
    return createPolicy(files, schema, times).planOverdueRewrite(files, overdueFiles);
  }

  Optional<CompactionPlan> planRequestedRewrite(
      List<FileReference> files, Set<Long> pendingFileIds, TableSchema schema, StorageTimes times) {
    CompactionPolicy policy = createPolicy(files, schema, times);
    return new ReclaimPolicy(policy.retention(), policy.minOperationTimeNanos())
        .planRequestedRewrite(files, pendingFileIds)
        .map(CompactionPlan::markRequested);
  }

  CompletableFuture<JobOutput> compact(
      LsmRegionStore store,
      CompactionPlan plan,
      Supplier<Stream<FileReference>> hostedFiles,
      TableSchema schema,
      StorageTimes times,
      long maxResultTimeNanos) {
    // A retention version is resolved only by a merge that sees all of it.
    boolean keepsDeletes =
        !plan.includesOldestFile()
            || plan.expectsEarlierRetentionVersion()
            || store.getMinRetentionVersionAbove(plan.inputs())
                < RetentionVersions.getCurrent(schema);
    long minOperationTimeNanos = times.getMinOperationTimeNanos(deduplicationRetention);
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
                              store.streamVisibleRows(extent.join(), jobResources.fileAccess()))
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
                  selectResources(store, plan, schema, times), input, discardedOperationTimeNanos);
          return store
              .findGuards(SplitGuards.selectFileCount(sumSizes(files), schema))
              .thenCompose(job::runJob);
        });
  }

  /** A load has the output format of a compaction. */
  CompletableFuture<List<FileReference>> writeSortedRows(
      ByteWriter rows,
      TableSchema schema,
      long regionBytes,
      StorageTimes times,
      Throttle throttle) {
    MergeJob.Resources resources =
        jobResources.withOutput(
            jobResources.fileAccess(),
            throttle,
            throttle.isUnlimited() ? Futures::completedVoid : compactionPacer::awaitStepPermit,
            /* cachesOutput= */ false,
            selectBlockBytes(schema),
            rows.getLength(),
            fileSizePolicy.selectMaxFileBytes(regionBytes + rows.getLength()),
            formatPolicy.selectFormat(/* prefersColumnarBlocks= */ true));
    var input =
        new MergeJob.Input(
            List.of(new SortedRowCursor(rows)),
            /* deduplicationRecords= */ List::of,
            KeyBounds.ALL,
            CellFilter.forVersionLimits(schema),
            /* keepsDeletes= */ true,
            times.getMinOperationTimeNanos(deduplicationRetention),
            /* maxResultTimeNanos= */ Long.MAX_VALUE,
            FileHistory.ofFlush(times.readMicros()));
    return new MergeJob(resources, input, /* discardedOperationTimeNanos= */ 0)
        .runJob(/* guards= */ List.of())
        .thenApply(JobOutput::files);
  }

  /** A small output replaces its inputs in the cache. A large one would evict everything else. */
  private MergeJob.Resources selectResources(
      LsmRegionStore store, CompactionPlan plan, TableSchema schema, StorageTimes times) {
    CompactionPolicy policy = createPolicy(plan.inputs(), schema, times);
    boolean isLongLived =
        plan.isRequested()
            || plan.inputs().stream()
                .anyMatch(file -> policy.isLongLived(file, compactionPacer.isBusy()));
    long inputBytes = plan.getInputBytes();
    return jobResources.withOutput(
        jobResources.fileAccess(),
        compactionPacer.getThrottle(),
        compactionPacer::awaitStepPermit,
        inputBytes <= maxCachedOutputBytes,
        selectBlockBytes(schema),
        inputBytes,
        selectMaxFileBytes(store.listFiles()),
        formatPolicy.selectFormat(isLongLived || formatPolicy.canAffordColumnarBlocks()));
  }

  private int selectBlockBytes(TableSchema schema) {
    return jobResources.blockBytes()
        * (schema.getSeriesPrefixLength() > 0 ? MERGED_SERIES_BLOCK_FACTOR : 1);
  }

  private CompactionPolicy createPolicy(
      List<FileReference> files, TableSchema schema, StorageTimes times) {
    return new CompactionPolicy(
        new Retention(schema, times.readMicros()),
        times.erasureMicros(),
        times.getMinOperationTimeNanos(deduplicationRetention),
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
}
