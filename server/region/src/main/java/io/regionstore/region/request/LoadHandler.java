package io.regionstore.region.request;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.regionstore.metadata.LoadedRanges;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.FamilyTimeRange;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.LoadFileContent;
import io.regionstore.protocol.LoadRequest;
import io.regionstore.protocol.LoadResponse;
import io.regionstore.protocol.LoadedRange;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.Replicas;
import io.regionstore.protocol.TableSchema;
import io.regionstore.region.commit.CommitQueue;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Region;
import io.regionstore.region.core.Rejections;
import io.regionstore.region.core.WriteAdmission;
import io.regionstore.region.maintenance.Flusher;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Feature;
import io.regionstore.runtime.FeatureGate;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.StorageSettings;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Adds the rows of a load file to one region, without the log and the memtable.
 *
 * <ol>
 *   <li>Validate the whole file, and write the region's rows to new store files.
 *   <li>Lock their key range against writes, and flush the region if a memtable has a row in it.
 *       Otherwise an earlier write would take precedence over the new files.
 *   <li>Commit point: one CAS adds the references and a {@link LoadedRange}, which detects a
 *       repetition. The range also rejects reads until the outcome is definite.
 * </ol>
 *
 * <p>A crash before the commit point adds nothing. A split, merge, move or schema change before it
 * fails the attempt, and the client sends the file again. See journal/decisions/bulk-load.md.
 */
public final class LoadHandler {
  /** For all shards. A running load holds about three times its file's size. */
  private static final long MAX_RUNNING_BYTES = 64 << 20;

  /** Bounds the commits that a split or flush waits behind. */
  private static final int MAX_RUNNING_COUNT = 16;

  /** More unflushed rows are flushed before the lock too, which shortens it. */
  private static final long MAX_LOCKED_FLUSH_BYTES = 1 << 20;

  /** The part of a request's file that is due in {@code region}. */
  private record Attempt(
      LoadRequest request, LoadFileContent file, Region region, KeyRange range) {}

  private record RunningLoad(long tableId, long loadId, ByteString startKey) {}

  private final HostContext host;
  private final FeatureGate features;
  private final RequestRouter router;
  private final WriteAdmission admission;
  private final Flusher flusher;
  private final CommitQueue commitQueue;
  private final Set<RunningLoad> runningLoads = new HashSet<>();
  private int runningCount;
  private long runningBytes;

  public LoadHandler(
      HostContext host,
      FeatureGate features,
      RequestRouter router,
      WriteAdmission admission,
      Flusher flusher,
      CommitQueue commitQueue) {
    this.host = host;
    this.features = features;
    this.router = router;
    this.admission = admission;
    this.flusher = flusher;
    this.commitQueue = commitQueue;
  }

  public CompletableFuture<LoadResponse> loadFile(LoadRequest request) {
    features.checkEnabled(Feature.BULK_LOAD);
    int fileBytes = request.getFile().size();
    if (runningCount == MAX_RUNNING_COUNT
        || (runningCount > 0
            && runningBytes + fileBytes > host.getShardLimitBytes(MAX_RUNNING_BYTES))) {
      return reject(Rejections.createOverloaded(runningCount + " loads are in progress"));
    }
    runningCount++;
    runningBytes += fileBytes;
    return Futures.computeInBackground(
            host.environment(), () -> LoadFileContent.parse(request.getFile().toByteArray()))
        .thenCompose(file -> routeFile(request, file))
        .whenComplete(
            (_, _) -> {
              runningCount--;
              runningBytes -= fileBytes;
            });
  }

  private CompletableFuture<LoadResponse> routeFile(LoadRequest request, LoadFileContent file) {
    byte[] startKey = file.getRange().start().toByteArray();
    RequestRouter.Routes routes =
        router.getRoutes(request.getTableId(), request.getSchemaVersion());
    Region region = routes.findServingRegion(startKey, false);
    if (region == null) {
      return reject(routes.createRejection(startKey, false));
    }
    KeyRange range = file.getRange().intersect(region.getRange());
    KeyRange loaded =
        LoadedRanges.findFirstOverlap(region.getRecord(), file.getLoadId(), range).orElse(null);
    if (loaded != null && loaded.contains(range.start())) {
      return completedFuture(createSuccess(file, range.intersect(loaded)));
    }
    checkTable(routes.getSchema());
    var attempt =
        new Attempt(
            request,
            file,
            region,
            loaded == null ? range : new KeyRange(range.start(), loaded.start()));
    Rejection rejection = checkAttempt(attempt);
    if (rejection == null) {
      rejection = admission.checkLoad(region, file.getBytes().length);
    }
    if (rejection != null) {
      return reject(rejection);
    }
    var load = new RunningLoad(request.getTableId(), file.getLoadId(), range.start());
    if (!runningLoads.add(load)) {
      return reject(Rejections.createOverloaded("an earlier attempt of the load is in progress"));
    }
    return Futures.invoke(() -> writeFiles(attempt, routes.getSchema()))
        .thenCompose(files -> addFiles(attempt, files))
        .whenComplete((_, _) -> runningLoads.remove(load));
  }

  private static void checkTable(TableSchema schema) {
    Replicas.checkWritable(schema);
    if (schema.getChangeStreamId() != 0) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "table '%s' has a change stream, whose consumers and replicas would miss the rows of a bulk load: use ordinary writes, such as 'import' without --bulk"
              .formatted(schema.getName()));
    }
  }

  /** Returns why {@code attempt} cannot commit now, or null. */
  private @Nullable Rejection checkAttempt(Attempt attempt) {
    RegionRecord record = attempt.region.getRecord();
    if (!attempt.region.isServing()
        || !isSchemaStable(attempt.request)
        || LoadedRanges.findFirstOverlap(record, attempt.file.getLoadId(), attempt.range)
            .isPresent()) {
      return Rejections.OFFLINE;
    }
    long timeNanos = attempt.request.getOperationTimeNanos();
    long discardedTimeNanos = record.getDiscardedLoadTimeNanos();
    return timeNanos <= discardedTimeNanos
            || timeNanos > host.getMaxOperationTimeNanos(discardedTimeNanos)
        ? Rejections.createStaleOperationId(discardedTimeNanos)
        : null;
  }

  /** A pending change takes an undo snapshot or retires a rule, and either could miss the files. */
  private boolean isSchemaStable(LoadRequest request) {
    TableSchema schema = host.cluster().findSchema(request.getTableId());
    return schema != null
        && schema.getVersion() == request.getSchemaVersion()
        && !schema.hasPendingSchemaChange();
  }

  private CompletableFuture<List<FileReference>> writeFiles(Attempt attempt, TableSchema schema) {
    return Futures.computeInBackground(host.environment(), attempt.file::hasServerTimestamp)
        .thenApply(
            hasServerTimestamp ->
                new LoadResolver(
                    attempt.file,
                    schema,
                    host.cluster().getClusterTimeMicros(),
                    // Explicit timestamps need no confirmed cluster time.
                    hasServerTimestamp
                        ? host.timestamps().assignTimestampMicros(schema)
                        : PackedMutations.SERVER_TIMESTAMP,
                    host.settings().get(StorageSettings.MAX_ROW_SIZE)))
        .thenCompose(
            resolver ->
                Futures.computeInBackground(
                    host.environment(), () -> resolver.resolveRows(attempt.range)))
        .thenCompose(
            rows ->
                host.engine()
                    .writeSortedRows(
                        rows, schema, attempt.region.estimateSizeBytes(), host.getStorageTimes()));
  }

  /** The probe keeps the range unlocked unless the master responds. */
  private CompletableFuture<LoadResponse> addFiles(Attempt attempt, List<FileReference> files) {
    if (files.isEmpty()) {
      return completedFuture(createSuccess(attempt.file, attempt.range));
    }
    Region region = attempt.region;
    var rowRange = new KeyRange(files.getFirst().getLowerBound(), files.getLast().getUpperBound());
    return Futures.invoke(
            () ->
                region.getUnflushedBytes() > MAX_LOCKED_FLUSH_BYTES
                    ? flusher.flushRowsIn(region, rowRange)
                    : Futures.completedVoid())
        .thenCompose(_ -> commitQueue.probe())
        .thenCompose(_ -> runLocked(attempt, files, rowRange))
        .whenComplete(
            (response, failure) -> {
              // The master keeps a file that a commit with an unknown outcome has introduced.
              if (failure != null || response.hasRejection()) {
                commitQueue.abandonFiles(files.stream().map(FileReference::getFileId).toList());
              }
            });
  }

  private CompletableFuture<LoadResponse> runLocked(
      Attempt attempt, List<FileReference> files, KeyRange rowRange) {
    attempt.region.getRangeLocks().lockWrites(rowRange);
    return Futures.invoke(() -> flusher.flushRowsIn(attempt.region, rowRange))
        .thenCompose(_ -> commitQueue.runExclusively(() -> commitOnce(attempt, files, rowRange)))
        .whenComplete((_, _) -> attempt.region.getRangeLocks().unlockWrites(rowRange));
  }

  /** Runs while no other commit is in flight, so the record shows every earlier attempt. */
  private CompletableFuture<LoadResponse> commitOnce(
      Attempt attempt, List<FileReference> files, KeyRange rowRange) {
    Rejection rejection = checkAttempt(attempt);
    if (rejection != null) {
      return reject(rejection);
    }
    Region region = attempt.region;
    checkRowSizes(region.getRecord(), files, rowRange);
    RegionRecord replacement =
        RecordTransitions.load(
            region.getRecord(),
            files,
            LoadedRange.newBuilder()
                .setLoadId(attempt.file.getLoadId())
                .setStartKey(attempt.range.start())
                .setEndKey(attempt.range.end())
                .setOperationTimeNanos(attempt.request.getOperationTimeNanos())
                .build(),
            host.timestamps().getLastTimestampMicros(region.getTableId()));
    region.getRangeLocks().lockReads(rowRange);
    return commitQueue
        .commit(List.of(region), List.of(replacement))
        .thenApply(
            outcome ->
                switch (outcome) {
                  case CommitQueue.Committed(var records) -> {
                    installRecord(region, records.getFirst(), files);
                    if (!isSchemaStable(attempt.request)) {
                      throw new StoreException(
                          ErrorCode.OUTCOME_UNKNOWN, "the schema changed during a load");
                    }
                    yield createSuccess(attempt.file, attempt.range);
                  }
                  case CommitQueue.Superseded _ ->
                      createResponse().setRejection(Rejections.OFFLINE).build();
                  case CommitQueue.Lost _ ->
                      throw new StoreException(
                          ErrorCode.OUTCOME_UNKNOWN, region + " was lost during a load");
                })
        .whenComplete((_, _) -> region.getRangeLocks().unlockReads());
  }

  /** Bounds the merged rows by the largest row of each file, because a load reads no row. */
  private void checkRowSizes(RegionRecord record, List<FileReference> files, KeyRange rowRange) {
    long storedBytes = computeMaxStoredRowBytes(record, rowRange);
    long loadedBytes = files.stream().mapToLong(FileReference::getMaxRowBytes).max().orElse(0);
    long maxRowBytes = host.settings().get(StorageSettings.MAX_ROW_SIZE);
    if (storedBytes > 0 && storedBytes + loadedBytes > maxRowBytes) {
      throw LoadFileContent.createError(
          "has a row of %d bytes, and stored rows in %s may have %d, which together exceed %s=%d: compact the table, or use ordinary writes"
              .formatted(
                  loadedBytes,
                  rowRange,
                  storedBytes,
                  StorageSettings.MAX_ROW_SIZE.key(),
                  maxRowBytes));
    }
  }

  /** A row has parts only in the files that contain its key, so disjoint files do not add up. */
  private static long computeMaxStoredRowBytes(RegionRecord record, KeyRange range) {
    List<FileReference> files =
        record.getFilesList().stream().filter(file -> range.overlaps(KeyRange.of(file))).toList();
    // The sum rises only at a lower bound.
    return files.stream()
        .map(FileReference::getLowerBound)
        .mapToLong(
            key ->
                files.stream()
                    .filter(file -> KeyRange.of(file).contains(key))
                    .mapToLong(FileReference::getMaxRowBytes)
                    .sum())
        .max()
        .orElse(0);
  }

  private static void installRecord(Region region, RegionRecord record, List<FileReference> files) {
    region.setRecord(record);
    if (region.isOwned()) {
      region.setMaxExplicitTimestampMicros(
          files.stream()
              .flatMap(file -> file.getFamilyTimeRangesList().stream())
              .mapToLong(FamilyTimeRange::getMaxTimestampMicros)
              .reduce(region.getMaxExplicitTimestampMicros(), Math::max));
    }
  }

  private LoadResponse createSuccess(LoadFileContent file, KeyRange loaded) {
    boolean isComplete = loaded.end().equals(file.getRange().end());
    return createResponse().setResumeKey(isComplete ? ByteString.EMPTY : loaded.end()).build();
  }

  private CompletableFuture<LoadResponse> reject(Rejection rejection) {
    return completedFuture(createResponse().setRejection(rejection).build());
  }

  private LoadResponse.Builder createResponse() {
    return LoadResponse.newBuilder().setUptimeMicros(host.cluster().getUptimeMicros());
  }
}
