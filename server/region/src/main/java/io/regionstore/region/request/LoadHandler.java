package io.regionstore.region.request;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.regionstore.metadata.LoadedRanges;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.FamilyTimeRange;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.Limits;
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
import io.regionstore.region.core.OverloadCause;
import io.regionstore.region.core.Region;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.region.core.Rejections;
import io.regionstore.region.core.WriteAdmission;
import io.regionstore.region.core.WriteWatch;
import io.regionstore.region.maintenance.Flusher;
import io.regionstore.rpc.CurrentCaller;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Feature;
import io.regionstore.runtime.FeatureGate;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.Throttle;
import io.regionstore.runtime.WeightedSemaphore;
import io.regionstore.storage.StorageSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Adds the rows of a load file to one region, without the log and the memtable.
 *
 * <ol>
 *   <li>Validate the whole file, and write the region's rows to new store files.
 *   <li>Lock their key range against writes, and flush the region if a memtable has a row in it.
 *       Otherwise an earlier write would take precedence over the new files.
 *   <li>If a write or another load has changed one of the rows since step 1 assigned their
 *       timestamp, write the files again with a new one. No write thus falls between timestamp and
 *       commit.
 *   <li>Commit point: one CAS adds the references and a {@link LoadedRange}, which detects a
 *       repetition. The range also rejects reads until the outcome is definite.
 * </ol>
 *
 * <p>A crash before the commit point adds nothing. A split, merge, move or schema change before it
 * fails the attempt, and the client sends the file again. See journal/decisions/bulk-load.md.
 */
public final class LoadHandler {

  /** Bounds the commits that a split or flush waits behind. */
  private static final int MAX_RUNNING_COUNT = 16;

  /** The process's budget fits this many usual files, whose shards share its compaction rate. */
  private static final int MAX_LOADING_SHARD_COUNT = 4;

  /** More unflushed rows are flushed before the lock too, which shortens it. */
  private static final long MAX_LOCKED_FLUSH_BYTES = 1 << 20;

  /** The part of a request's file that is due in {@code region}. */
  private record Attempt(LoadRequest request, LoadFileContent file, Region region, KeyRange range) {
    boolean isCheck() {
      return request.getMode() == LoadRequest.Mode.CHECK_IF_DIVIDED
          ? !region.getRange().encloses(file.getRange())
          : request.getMode() != LoadRequest.Mode.APPLY;
    }

    RunningLoad getRunningLoad() {
      return new RunningLoad(request.getTableId(), file.getLoadId(), range.start());
    }

    LoadedRange createLoadedRange() {
      return LoadedRange.newBuilder()
          .setLoadId(file.getLoadId())
          .setStartKey(range.start())
          .setEndKey(range.end())
          .setOperationTimeNanos(request.getOperationTimeNanos())
          .setCreationTimeMicros(request.getCreationTimeMicros())
          .setRowChecksum(request.getRowChecksum())
          .build();
    }
  }

  /** What a pass over the rows of a file finds. */
  private record FileKeys(WriteWatch watch, boolean hasServerTimestamp) {}

  private record RunningLoad(long tableId, long loadId, ByteString startKey) {}

  private final HostContext host;
  private final FeatureGate features;
  private final RequestRouter router;
  private final WriteAdmission admission;
  private final LoadSizeCheck sizeCheck;
  private final Throttle throttle;
  private final Flusher flusher;
  private final CommitQueue commitQueue;

  /** The caller of each running load, or that of its latest repetition. */
  private final Map<RunningLoad, CurrentCaller> runningLoads = new HashMap<>();

  /** The first request of each key of {@link #runningLoads}. */
  private final Map<RunningLoad, LoadRequest> runningRequests = new HashMap<>();

  private int runningCount;

  public LoadHandler(
      HostContext host,
      FeatureGate features,
      RequestRouter router,
      RequestRunner runner,
      WriteAdmission admission,
      Flusher flusher,
      CommitQueue commitQueue) {
    this.host = host;
    this.features = features;
    this.router = router;
    this.admission = admission;
    this.sizeCheck = new LoadSizeCheck(host, runner);
    Supplier<Long> shardRate = host.settings().watchValue(StorageSettings.COMPACTION_RATE);
    int shardCount = host.settings().get(RegionSettings.SHARD_COUNT).orElse(1);
    throttle =
        new Throttle(
            host.environment().getEventLoop(),
            () -> shardRate.get() * Math.max(1, (double) shardCount / MAX_LOADING_SHARD_COUNT));
    this.flusher = flusher;
    this.commitQueue = commitQueue;
  }

  public CompletableFuture<LoadResponse> loadFile(LoadRequest request) {
    features.checkEnabled(Feature.BULK_LOAD);
    Limits.checkLength("load file", request.getFile().size(), LoadFileContent.MAX_FILE_BYTES);
    WeightedSemaphore.Reservation memory = host.processBudgets().loadFiles.createReservation();
    CurrentCaller caller = CurrentCaller.getCaller();
    if (runningCount == MAX_RUNNING_COUNT || !memory.tryResize(request.getFile().size())) {
      renewDeadline(request, caller);
      return reject(Rejections.createOverloaded("too many loads are in progress"));
    }
    runningCount++;
    return Futures.computeInBackground(
            host.environment(), () -> LoadFileContent.parse(request.getFile().toByteArray()))
        .thenCompose(
            file ->
                ClockCheck.runWrite(
                    host,
                    rejection -> createResponse().setRejection(rejection).build(),
                    () -> routeFile(request, file, caller)))
        .whenComplete(
            (_, _) -> {
              runningCount--;
              memory.releaseBytes();
            });
  }

  /** Gives the deadline of {@code caller} to a running load that {@code request} repeats. */
  private void renewDeadline(LoadRequest request, CurrentCaller caller) {
    runningRequests.forEach(
        (load, running) -> {
          if (running.getTableId() == request.getTableId()
              && running.getFile().size() == request.getFile().size()
              && running
                  .getFile()
                  .asReadOnlyByteBuffer()
                  .equals(request.getFile().asReadOnlyByteBuffer())) {
            runningLoads.put(load, caller);
          }
        });
  }

  private CompletableFuture<LoadResponse> routeFile(
      LoadRequest request, LoadFileContent file, CurrentCaller caller) {
    byte[] startKey = file.getRange().start().toByteArray();
    RequestRouter.Routes routes =
        router.getRoutes(request.getTableId(), request.getSchemaVersion());
    Region region = routes.findServingRegion(startKey, false);
    if (region == null) {
      return reject(routes.createRejection(startKey, false));
    }
    KeyRange range = file.getRange().intersect(region.getRange());
    checkLoadName(new Attempt(request, file, region, range));
    LoadedRange loaded =
        LoadedRanges.findFirstOverlap(region.getRecord(), file.getLoadId(), range).orElse(null);
    if (loaded != null && KeyRange.of(loaded).contains(range.start())) {
      var repetition = new Attempt(request, file, region, range.intersect(KeyRange.of(loaded)));
      return completedFuture(
          createSuccess(repetition).toBuilder()
              .setAppliedOperationTimeNanos(loaded.getOperationTimeNanos())
              .setIsSkipped(loaded.getOperationTimeNanos() != request.getOperationTimeNanos())
              .build());
    }

    checkTable(routes.getSchema());
    var attempt =
        new Attempt(
            request,
            file,
            region,
            loaded == null ? range : new KeyRange(range.start(), loaded.getStartKey()));
    Rejection rejection = checkAttempt(attempt);
    if (rejection == null) {
      rejection = admission.checkLoad(region, file.getBytes().length);
    }
    if (rejection != null) {
      return reject(rejection);
    }
    RunningLoad load = attempt.getRunningLoad();
    if (runningLoads.put(load, caller) != null) {
      return reject(Rejections.createOverloaded("an earlier attempt of the load is in progress"));
    }
    runningRequests.put(load, request);
    TableSchema schema = routes.getSchema();
    return Futures.computeInBackground(
            host.environment(), () -> new FileKeys(new WriteWatch(file), file.hasServerTimestamp()))
        .thenCompose(
            keys ->
                attempt.isCheck()
                    ? runCheck(attempt, schema, keys)
                    : runAttempt(attempt, schema, keys))
        .whenComplete(
            (_, _) -> {
              runningLoads.remove(load);
              runningRequests.remove(load);
            });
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

  /**
   * A probe stands for every key of its range. Any other file stands only for its rows: a region
   * without one records no range, so it may have accepted other rows under the same name.
   */
  private static void checkLoadName(Attempt attempt) {
    List<KeyRange> ranges =
        LoadedRanges.listRangesWithOtherRows(
            attempt.region.getRecord(), attempt.createLoadedRange());
    if (attempt.file.isProbe() ? !ranges.isEmpty() : attempt.file.hasRowIn(ranges)) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "an earlier import with this --load-id had other rows in the same key range, as after a change of the input, of the options or of which records are bad."
              + " To resume it, repeat it unchanged. To add all rows, which undoes later writes to them, give a new --load-id or none");
    }
  }

  /** Returns why {@code attempt} cannot commit now, or null. Throws if it never can. */
  private @Nullable Rejection checkAttempt(Attempt attempt) {
    RegionRecord record = attempt.region.getRecord();
    if (!attempt.region.isServing()
        || !isSchemaStable(attempt.request)
        || LoadedRanges.findFirstOverlap(record, attempt.file.getLoadId(), attempt.range)
            .isPresent()) {
      return Rejections.OFFLINE;
    }
    checkLoadName(attempt);
    if (LoadedRanges.mayBeDiscarded(record, attempt.createLoadedRange())) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          ("%s has had too many later loads to tell whether loadId=%d has been applied to %s, and a repetition would undo later writes."
                  + " To add the rows in any case, start a new load: omit --load-id, or use a new LoadFileBuilder")
              .formatted(attempt.region, attempt.file.getLoadId(), attempt.range));
    }
    if (attempt.request.getMode() == LoadRequest.Mode.CHECK) {
      return null;
    }
    long timeNanos = attempt.request.getOperationTimeNanos();
    long discardedTimeNanos = record.getDiscardedLoadTimeNanos();
    return timeNanos <= discardedTimeNanos
            || timeNanos > host.getMaxOperationTimeNanos(discardedTimeNanos)
        ? Rejections.createStaleOperationId(discardedTimeNanos)
        : null;
  }

  private boolean isAbandoned(Attempt attempt) {
    return Objects.requireNonNull(runningLoads.get(attempt.getRunningLoad()))
        .isExpired(host.environment().getEventLoop().getMonotonicNanos());
  }

  /** A pending change takes an undo snapshot or retires a rule, and either could miss the files. */
  private boolean isSchemaStable(LoadRequest request) {
    TableSchema schema = host.cluster().findSchema(request.getTableId());
    return schema != null
        && schema.getVersion() == request.getSchemaVersion()
        && !schema.hasPendingSchemaChange();
  }

  /** Fails if the attempt would with the present rows. A later write can still make it fail. */
  private CompletableFuture<LoadResponse> runCheck(
      Attempt attempt, TableSchema schema, FileKeys keys) {
    return resolveRows(attempt, schema, keys)
        .thenCompose(
            rows ->
                Futures.computeInBackground(
                    host.environment(), () -> LoadSizeCheck.measureRows(rows)))
        .thenCompose(
            extent ->
                extent.isEmpty()
                    ? Futures.completedVoid()
                    : flushAndCheckRows(attempt, keys, extent.get()))
        .thenCompose(
            _ -> {
              Rejection rejection = checkAttempt(attempt);
              return rejection == null
                  ? completedFuture(createSuccess(attempt))
                  : reject(rejection);
            });
  }

  private CompletableFuture<Void> flushAndCheckRows(
      Attempt attempt, FileKeys keys, LoadSizeCheck.RowExtent extent) {
    return flusher
        .flushRowsIn(attempt.region, extent.range())
        .thenCompose(
            _ ->
                sizeCheck.checkRows(
                    attempt.region,
                    attempt.file,
                    extent,
                    LoadSizeCheck.Result.NO_ROW_READ,
                    keys.watch))
        .thenAccept(_ -> {});
  }

  /** The watch precedes the timestamp, so it sees every write with a later one. */
  private CompletableFuture<LoadResponse> runAttempt(
      Attempt attempt, TableSchema schema, FileKeys keys) {
    // The watch would miss a write between the deadline and its own start.
    if (isAbandoned(attempt)) {
      return reject(Rejections.createOverloaded(OverloadCause.DEADLINE));
    }
    attempt.region.getRangeLocks().addWatch(keys.watch);
    return Futures.invoke(() -> writeFiles(attempt, schema, keys, throttle))
        .thenCompose(
            files ->
                files.isEmpty()
                    ? completedFuture(createSuccess(attempt))
                    : abandonUnlessAdded(files, () -> addFiles(attempt, schema, keys, files)))
        .whenComplete((_, _) -> attempt.region.getRangeLocks().removeWatch(keys.watch));
  }

  private CompletableFuture<ByteWriter> resolveRows(
      Attempt attempt, TableSchema schema, FileKeys keys) {
    var resolver =
        new LoadResolver(
            attempt.file,
            schema,
            host.cluster().getClusterTimeMicros(),
            // Explicit timestamps need no confirmed cluster time.
            keys.hasServerTimestamp
                ? host.timestamps().assignTimestampMicros(schema)
                : PackedMutations.SERVER_TIMESTAMP,
            host.settings().get(StorageSettings.MAX_ROW_SIZE));
    return Futures.computeInBackground(
        host.environment(), () -> resolver.resolveRows(attempt.range));
  }

  private CompletableFuture<List<FileReference>> writeFiles(
      Attempt attempt, TableSchema schema, FileKeys keys, Throttle fileThrottle) {
    return resolveRows(attempt, schema, keys)
        .thenCompose(
            rows ->
                host.engine()
                    .writeSortedRows(
                        rows,
                        schema,
                        attempt.region.estimateSizeBytes(),
                        host.getStorageTimes(),
                        fileThrottle));
  }

  /** The master keeps a file that a commit with an unknown outcome has introduced. */
  private CompletableFuture<LoadResponse> abandonUnlessAdded(
      List<FileReference> files, Supplier<CompletableFuture<LoadResponse>> addition) {
    return Futures.invoke(addition)
        .whenComplete(
            (response, failure) -> {
              if (failure != null || response.hasRejection()) {
                abandonFiles(files);
              }
            });
  }

  private void abandonFiles(List<FileReference> files) {
    commitQueue.abandonFiles(files.stream().map(FileReference::getFileId).toList());
  }

  /** The probe keeps the range unlocked unless the master responds. */
  private CompletableFuture<LoadResponse> addFiles(
      Attempt attempt, TableSchema schema, FileKeys keys, List<FileReference> files) {
    Region region = attempt.region;
    KeyRange rowRange = LoadSizeCheck.measureFiles(files).range();
    Function<LoadSizeCheck.Result, CompletableFuture<LoadResponse>> lockedSteps =
        unlockedCheck -> {
          Rejection rejection = checkAttempt(attempt);
          if (rejection != null) {
            return reject(rejection);
          }
          // Without a conflict it continues, because a load may be slower than any timeout.
          if (isAbandoned(attempt) && (keys.watch.hasConflict() || keys.watch.hasRangeDelete())) {
            return reject(Rejections.createOverloaded(OverloadCause.DEADLINE));
          }
          if (!keys.hasServerTimestamp || !keys.watch.hasConflict()) {
            return flushAndCommit(attempt, keys, files, rowRange, unlockedCheck);
          }
          return writeFiles(
                  attempt,
                  schema,
                  keys,
                  Throttle.createUnlimited(host.environment().getEventLoop()))
              .thenCompose(
                  newFiles ->
                      abandonUnlessAdded(
                          newFiles,
                          () -> flushAndCommit(attempt, keys, newFiles, rowRange, unlockedCheck)))
              .thenApply(
                  response -> {
                    if (!response.hasRejection()) {
                      abandonFiles(files);
                    }
                    return response;
                  });
        };
    return (region.getUnflushedBytes() > MAX_LOCKED_FLUSH_BYTES
            ? flusher.flushRowsIn(region, rowRange)
            : Futures.completedVoid())
        .thenCompose(
            _ ->
                sizeCheck.checkRows(
                    region,
                    attempt.file,
                    LoadSizeCheck.measureFiles(files),
                    LoadSizeCheck.Result.NO_ROW_READ,
                    keys.watch))
        .thenCompose(
            unlockedCheck ->
                commitQueue
                    .probe()
                    .thenCompose(
                        _ ->
                            region
                                .getRangeLocks()
                                .runLockedLoad(rowRange, () -> lockedSteps.apply(unlockedCheck))));
  }

  private CompletableFuture<LoadResponse> flushAndCommit(
      Attempt attempt,
      FileKeys keys,
      List<FileReference> files,
      KeyRange rowRange,
      LoadSizeCheck.Result unlockedCheck) {
    return flusher
        .flushRowsIn(attempt.region, rowRange)
        .thenCompose(
            _ ->
                sizeCheck.checkRows(
                    attempt.region,
                    attempt.file,
                    LoadSizeCheck.measureFiles(files),
                    unlockedCheck,
                    keys.watch))
        .thenCompose(
            _ -> commitQueue.runExclusively(() -> commitOnce(attempt, keys, files, rowRange)));
  }

  /** Runs while no other commit is in flight, so the record shows every earlier attempt. */
  private CompletableFuture<LoadResponse> commitOnce(
      Attempt attempt, FileKeys keys, List<FileReference> files, KeyRange rowRange) {
    Rejection rejection = checkAttempt(attempt);
    if (rejection != null) {
      return reject(rejection);
    }
    // The load's lock excludes no range delete. One that starts from now on commits after the load.
    if (isAbandoned(attempt) && keys.watch.hasRangeDelete()) {
      return reject(Rejections.createOverloaded(OverloadCause.DEADLINE));
    }
    Region region = attempt.region;
    RegionRecord replacement =
        RecordTransitions.load(
            region.getRecord(),
            files,
            attempt.createLoadedRange(),
            host.timestamps().getLastTimestampMicros(region.getTableId()));

    region.getRangeLocks().lockReads(rowRange);
    return commitQueue
        .commit(List.of(region), List.of(replacement))
        .thenApply(
            outcome ->
                switch (outcome) {
                  case CommitQueue.Committed(var records) -> {
                    installRecord(region, records.getFirst(), files);
                    region.getRangeLocks().recordLoad(keys.watch);
                    if (!isSchemaStable(attempt.request)) {
                      throw new StoreException(
                          ErrorCode.OUTCOME_UNKNOWN, "the schema changed during a load");
                    }
                    yield createSuccess(attempt);
                  }
                  case CommitQueue.Superseded _ ->
                      createResponse().setRejection(Rejections.OFFLINE).build();
                  case CommitQueue.Lost _ ->
                      throw new StoreException(
                          ErrorCode.OUTCOME_UNKNOWN, region + " was lost during a load");
                })
        .whenComplete((_, _) -> region.getRangeLocks().unlockReads());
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

  private LoadResponse createSuccess(Attempt attempt) {
    ByteString endKey = attempt.range.end();
    boolean isComplete = endKey.equals(attempt.file.getRange().end());
    return createResponse()
        .setResumeKey(isComplete ? ByteString.EMPTY : endKey)
        .setIsCheck(attempt.isCheck())
        .addAllLegacyRanges(
            attempt.isCheck()
                ? LoadedRanges.listLegacyRanges(attempt.region.getRecord())
                : List.of())
        .build();
  }

  private CompletableFuture<LoadResponse> reject(Rejection rejection) {
    return completedFuture(createResponse().setRejection(rejection).build());
  }

  private LoadResponse.Builder createResponse() {
    return LoadResponse.newBuilder().setUptimeMicros(host.cluster().getUptimeMicros());
  }
}
