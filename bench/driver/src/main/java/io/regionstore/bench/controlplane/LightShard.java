package io.regionstore.bench.controlplane;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.metadata.RecordDeltas;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.metadata.SplitJournal;
import io.regionstore.protocol.CommitRequest;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.JobOutput;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.ShardReport;
import io.regionstore.protocol.SplitInTransition;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.TaskLimiter;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One incarnation of a {@link LightServer}. It makes the commits of flushes, compactions and
 * splits, one at a time, and has no log, rows or replicas. Confined to its server's event loop.
 */
final class LightShard {
  /** A compaction merges this many flushed files into the newest compacted one. */
  private static final int FLUSHES_PER_COMPACTION = 3;

  private static final int ROWS_PER_REGION_SECOND = 2;

  private final LightServer server;
  private final ControlPlaneOptions options;
  private final Measurements measurements;
  private final EventLoop loop;
  private final RandomGenerator random;
  private final long serverId;
  private final Map<Long, RegionRecord> recordsById = new LinkedHashMap<>();
  private final TaskLimiter commitQueue;

  LightShard(LightServer server, long serverId) {
    this.server = server;
    this.serverId = serverId;
    options = server.options;
    measurements = server.measurements;
    loop = server.context.environment().getEventLoop();
    random = server.context.environment().getRandom();
    commitQueue = new TaskLimiter(1, loop);
  }

  /** Returns the records once the queued commits have ended. */
  CompletableFuture<List<RegionRecord>> listRecords() {
    return commitQueue.submit(() -> completedFuture(List.copyOf(recordsById.values())));
  }

  ShardReport createReport() {
    long rowCount =
        ROWS_PER_REGION_SECOND
            * TimeUnit.NANOSECONDS.toSeconds(loop.getMonotonicNanos() - server.startNanos);
    return ShardReport.newBuilder()
        .addAllRegions(
            recordsById.keySet().stream()
                .map(id -> SyntheticRecords.createReport(id, rowCount))
                .toList())
        .build();
  }

  CompletableFuture<?> openRegions(List<RegionRecord> records) {
    return commitQueue.submit(
        () -> {
          List<RegionRecord> unopened =
              records.stream()
                  .filter(record -> !RecordTransitions.isOpenedByOwner(record))
                  .toList();
          return commit(
              unopened,
              unopened.stream().map(record -> RecordTransitions.open(record, 0)).toList());
        });
  }

  /** Divides each empty region into regions with files, in one commit. */
  CompletableFuture<?> populateRegions() {
    return commitQueue.submit(
        () -> {
          List<RegionRecord> parents = List.copyOf(recordsById.values());
          List<RegionRecord> regions =
              parents.stream().flatMap(this::createPopulatedRegions).toList();
          List<Long> fileIds =
              regions.stream()
                  .flatMap(record -> record.getFilesList().stream())
                  .map(FileReference::getFileId)
                  .distinct()
                  .toList();
          return server.addSealedFiles(fileIds).thenCompose(_ -> commit(parents, regions));
        });
  }

  private Stream<RegionRecord> createPopulatedRegions(RegionRecord parent) {
    List<Long> flushedFileIds =
        Stream.generate(this::createId).limit(FLUSHES_PER_COMPACTION).toList();
    int count = options.regionsPerShard;
    return IntStream.range(0, count)
        .mapToObj(
            index -> {
              var range =
                  new KeyRange(
                      SyntheticRecords.divideRange(parent, index, count),
                      SyntheticRecords.divideRange(parent, index + 1, count));
              return RecordTransitions.raiseEpoch(parent).toBuilder()
                  .setRegionId(count == 1 ? parent.getRegionId() : createId())
                  .setStartKey(range.start())
                  .setEndKey(range.end())
                  .addAllFiles(
                      Stream.concat(
                              Stream.generate(this::createId).limit(options.filesPerRegion),
                              flushedFileIds.stream().limit(1 + index % FLUSHES_PER_COMPACTION))
                          .map(fileId -> SyntheticRecords.createFile(fileId, range))
                          .toList())
                  .build();
            });
  }

  void startWorkload() {
    Duration flushInterval = options.flushInterval;
    repeatTask(flushInterval, this::flushRegions);
    repeatTask(
        flushInterval.multipliedBy(FLUSHES_PER_COMPACTION).dividedBy(options.regionsPerShard),
        this::compactRegion);
    repeatTask(
        Duration.ofHours(options.getShardCount()).dividedBy(options.splitsPerHour),
        this::splitRegion);
  }

  private void repeatTask(Duration interval, Supplier<CompletableFuture<?>> task) {
    scheduleTask(Duration.ofNanos(random.nextLong(interval.toNanos())), interval, task);
  }

  private void scheduleTask(
      Duration delay, Duration interval, Supplier<CompletableFuture<?>> task) {
    loop.schedule(
        delay,
        () -> {
          if (server.isWorkloadRunning()) {
            scheduleTask(interval, interval, task);
            measurements.requireSuccess(task.get());
          }
        });
  }

  /** All regions share one packed file. */
  private CompletableFuture<?> flushRegions() {
    long fileId = createId();
    return runCommitAfter(
        server.writeFile(fileId),
        () -> {
          List<RegionRecord> records = List.copyOf(recordsById.values());
          return commit(
              records,
              records.stream()
                  .map(
                      record -> RecordTransitions.flush(record, createOutput(fileId, record), 0, 0))
                  .toList());
        });
  }

  private CompletableFuture<?> compactRegion() {
    long fileId = createId();
    return runCommitAfter(
        server.writeFile(fileId),
        () -> {
          RegionRecord record =
              Collections.max(
                  recordsById.values(), Comparator.comparingInt(RegionRecord::getFilesCount));
          List<FileReference> inputs =
              record.getFilesList().subList(options.filesPerRegion - 1, record.getFilesCount());
          return commit(
              List.of(record),
              List.of(RecordTransitions.compact(record, inputs, createOutput(fileId, record))));
        });
  }

  /** As on a real server, a split is given up unless the journal and the master respond first. */
  private CompletableFuture<?> splitRegion() {
    RegionRecord parent = List.copyOf(recordsById.values()).get(random.nextInt(recordsById.size()));
    SplitInTransition split =
        SplitInTransition.newBuilder()
            .setTableId(parent.getTableId())
            .setParentId(parent.getRegionId())
            .setParentEpoch(parent.getEpoch())
            .setSplitKey(SyntheticRecords.divideRange(parent, 1, 2))
            .setLowerDaughterId(createId())
            .setUpperDaughterId(createId())
            .setOwnerId(serverId)
            .build();
    var journal = new SplitJournal(server.context.coordinationStore());
    return journal
        .add(split)
        .thenCompose(_ -> server.master.probe())
        .handle((_, failure) -> failure == null)
        .thenCompose(
            canCommit ->
                canCommit
                    ? runCommitAfter(Futures.completedVoid(), () -> commitSplit(split))
                    : Futures.completedVoid())
        .thenCompose(_ -> Futures.awaitEnd(journal.delete(split)));
  }

  private CompletableFuture<Void> commitSplit(SplitInTransition split) {
    RegionRecord parent = recordsById.get(split.getParentId());
    if (parent == null) {
      return Futures.completedVoid();
    }
    long offlineNanos = loop.getMonotonicNanos();
    return commit(
            List.of(parent),
            RecordTransitions.split(
                parent,
                split,
                SyntheticRecords.narrowFiles(parent, parent.getStartKey(), split.getSplitKey()),
                SyntheticRecords.narrowFiles(parent, split.getSplitKey(), parent.getEndKey())))
        .thenRun(
            () -> measurements.splitStalls.recordValue(loop.getMonotonicNanos() - offlineNanos));
  }

  private CompletableFuture<Void> runCommitAfter(
      CompletableFuture<?> preparation, Supplier<CompletableFuture<Void>> task) {
    return preparation.thenCompose(
        _ -> server.isWorkloadRunning() ? commitQueue.submit(task) : Futures.completedVoid());
  }

  /** Installs the replacements or, after a rollback by the master, its records. */
  private CompletableFuture<Void> commit(
      List<RegionRecord> expected, List<RegionRecord> replacements) {
    CommitRequest.Builder builder =
        CommitRequest.newBuilder().setCommitId(createId()).setCommitterId(serverId);
    expected.forEach(
        record ->
            builder
                .addExpectedBuilder()
                .setRegionId(record.getRegionId())
                .setVersion(record.getVersion()));
    replacements.forEach(
        record -> builder.addReplacements(record.toBuilder().setCommitId(builder.getCommitId())));
    CommitRequest request = builder.build();
    CommitRequest delta = RecordDeltas.omitKeptFiles(request, expected);
    return server
        .measureRetries(measurements.commits, () -> server.master.commit(delta))
        .thenAccept(
            response -> {
              if (response.getGrowthRestrictionValue() != 0) {
                throw new StoreException(
                    ErrorCode.UNAVAILABLE, "the master's heap is too small for more regions");
              }
              if (response.getIsCommitted()) {
                expected.forEach(record -> recordsById.remove(record.getRegionId()));
              }
              (response.getIsCommitted()
                      ? request.getReplacementsList()
                      : response.getCurrentRecordsList())
                  .forEach(record -> recordsById.put(record.getRegionId(), record));
            });
  }

  private static JobOutput createOutput(long fileId, RegionRecord record) {
    return new JobOutput(List.of(SyntheticRecords.createFile(fileId, KeyRange.of(record))), 0);
  }

  private long createId() {
    return random.nextLong(1, Long.MAX_VALUE);
  }
}
