package io.regionstore.region.maintenance;

import static java.util.Objects.requireNonNull;

import io.regionstore.metadata.ChangeHistories;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.ChangeFile;
import io.regionstore.protocol.ChangeHistory;
import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.protocol.JobOutput;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.TableSchema;
import io.regionstore.region.commit.CommitQueue;
import io.regionstore.region.commit.JobCommitter;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Region;
import io.regionstore.region.core.RegionCursor;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Discards expired changes, whatever the consumers have read, and concatenates small change files.
 * Changes expire only from files, so it also flushes a table whose memtables keep them for long. It
 * runs at most one task of each kind. Owned by the event loop.
 */
public final class ChangeHistoryMaintainer {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /** A concatenation stays within one window, which bounds how long it delays an expiry. */
  private static final int WINDOWS_PER_RETENTION = 16;

  private static final int MIN_INPUT_COUNT = 8;
  private static final int MAX_INPUT_COUNT = 16;
  private static final long MAX_INPUT_FILE_BYTES = 16 << 20;

  /** Bounds the references that each split passes on to both daughters. */
  private static final int MAX_SHARED_FILE_COUNT = 64;

  /** Files that may be concatenated. In the current window, they also have one merge count. */
  private record FileGroup(long windowIndex, int mergeCount) {}

  /** A table had unflushed entries at {@code timeNanos}, when the log ended at {@code lsn}. */
  private record UnflushedMark(long lsn, long timeNanos) {}

  private final HostContext host;
  private final Flusher flusher;
  private final CommitQueue commitQueue;
  private final JobCommitter jobCommitter;
  private final RegionCursor cursor;
  private final Map<Long, UnflushedMark> marksByTableId = new TreeMap<>();
  private CompletableFuture<Void> lastFlush = Futures.completedVoid();
  private CompletableFuture<Void> lastExpiry = Futures.completedVoid();
  private CompletableFuture<Void> lastConcatenation = Futures.completedVoid();

  public ChangeHistoryMaintainer(
      HostContext host, CommitQueue commitQueue, JobCommitter jobCommitter, Flusher flusher) {
    this.host = host;
    this.flusher = flusher;
    this.commitQueue = commitQueue;
    this.jobCommitter = jobCommitter;
    cursor = new RegionCursor(host.regions());
  }

  public void start() {
    host.repeatWhileRunning(CHECK_INTERVAL, this::runCheck);
  }

  private void runCheck() {
    List<Region> nextRegions = cursor.takeNextRegions();
    nextRegions.forEach(this::markUnflushedChanges);
    if (lastFlush.isDone() && !host.hasRestriction(GrowthRestriction.NO_FLUSHES)) {
      lastFlush =
          Futures.awaitAll(
              List.copyOf(marksByTableId.keySet()).stream().map(this::flushIfDue).toList());
      Futures.logFailure(lastFlush, "Flushing changes for their expiry");
    }
    List<Region> regions =
        nextRegions.stream().filter(region -> region.getRecord().hasChangeHistory()).toList();
    if (lastExpiry.isDone() && regions.stream().anyMatch(this::isExpiryDue)) {
      lastExpiry =
          commitQueue.runExclusively(
              () ->
                  commitQueue.updateFirstBatch(
                      regions.stream().filter(this::isExpiryDue).toList(),
                      record ->
                          RecordTransitions.setChangeHistory(record, applyRetention(record))));
      Futures.logFailure(lastExpiry, "Discarding expired changes");
    }
    if (lastConcatenation.isDone()) {
      for (Region region : regions) {
        if (!selectInputs(region).isEmpty()) {
          lastConcatenation =
              Futures.awaitEnd(lastConcatenation)
                  .thenComposeAsync(
                      _ -> concatenateFiles(region), host.environment().getEventLoop());
          Futures.logFailure(lastConcatenation, "Concatenating the change files of " + region);
        }
      }
    }
  }

  private void markUnflushedChanges(Region region) {
    if (region.getOldestUnflushedLsn() != Region.NO_LSN
        && getRetentionMicros(region.getTableId()) > 0) {
      marksByTableId.putIfAbsent(
          region.getTableId(),
          new UnflushedMark(
              host.log().getLastLsn(), host.environment().getEventLoop().getMonotonicNanos()));
    }
  }

  private CompletableFuture<Void> flushIfDue(long tableId) {
    UnflushedMark mark = requireNonNull(marksByTableId.get(tableId));
    long ageNanos = host.environment().getEventLoop().getMonotonicNanos() - mark.timeNanos;
    long retentionMicros = getRetentionMicros(tableId);
    if (TimeUnit.NANOSECONDS.toMicros(ageNanos) < retentionMicros / WINDOWS_PER_RETENTION) {
      return Futures.completedVoid();
    }
    marksByTableId.remove(tableId);
    Supplier<List<Region>> listRegions =
        () ->
            host.regions().listOverlapping(tableId, KeyRange.ALL).stream()
                .filter(Region::isOnline)
                .toList();
    return retentionMicros > 0
            && listRegions.get().stream()
                .anyMatch(region -> region.hasUnflushedEntriesThrough(mark.lsn))
        ? flusher.flushRegions(listRegions)
        : Futures.completedVoid();
  }

  private long getRetentionMicros(long tableId) {
    TableSchema schema = host.cluster().findSchema(tableId);
    return schema == null ? 0 : schema.getChangeRetentionMicros();
  }

  private boolean isExpiryDue(Region region) {
    return region.isOnline()
        && !applyRetention(region.getRecord()).equals(region.getRecord().getChangeHistory());
  }

  private ChangeHistory applyRetention(RegionRecord record) {
    TableSchema schema = host.cluster().findSchema(record.getTableId());
    return schema == null
        ? record.getChangeHistory()
        : ChangeHistories.applyRetention(
            record.getChangeHistory(), schema, host.cluster().getClusterTimes());
  }

  /**
   * Shared files stay as they are while they are few, because each daughter would read them all.
   */
  private List<ChangeFile> selectInputs(Region region) {
    TableSchema schema = host.cluster().findSchema(region.getTableId());
    if (schema == null
        || schema.getChangeStreamId() == 0
        || !region.isOnline()
        || !host.isRunning()) {
      return List.of();
    }
    long windowMicros = schema.getChangeRetentionMicros() / WINDOWS_PER_RETENTION;
    long currentIndex = host.cluster().getClusterTimes().latestMicros() / windowMicros;
    // Of the files of 0.4.0, which have no bounds, each region may share thousands. They expire.
    List<ChangeFile> sharedFiles =
        region.getRecord().getChangeHistory().getFilesList().stream()
            .filter(file -> file.getIsShared() && !file.getStartRowKey().isEmpty())
            .toList();
    if (sharedFiles.size() > MAX_SHARED_FILE_COUNT) {
      long windowIndex = sharedFiles.getFirst().getWriteTimeMicros() / windowMicros;
      return sharedFiles.stream()
          .filter(file -> file.getWriteTimeMicros() / windowMicros == windowIndex)
          .limit(MAX_INPUT_COUNT)
          .toList();
    }
    var filesByGroup = new LinkedHashMap<FileGroup, List<ChangeFile>>();
    for (ChangeFile file : region.getRecord().getChangeHistory().getFilesList()) {
      if (!file.getIsShared() && file.getFile().getFileSizeBytes() < MAX_INPUT_FILE_BYTES) {
        long windowIndex = file.getWriteTimeMicros() / windowMicros;
        var group =
            new FileGroup(
                windowIndex, windowIndex < currentIndex ? 0 : file.getFile().getMergeCount());
        filesByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(file);
      }
    }
    return filesByGroup.entrySet().stream()
        .filter(
            group ->
                group.getValue().size()
                    >= (group.getKey().windowIndex < currentIndex ? 2 : MIN_INPUT_COUNT))
        .limit(1)
        .flatMap(group -> group.getValue().stream())
        .limit(MAX_INPUT_COUNT)
        .toList();
  }

  private CompletableFuture<Void> concatenateFiles(Region region) {
    List<ChangeFile> inputs = selectInputs(region);
    return inputs.isEmpty()
        ? Futures.completedVoid()
        : host.engine()
            .getChangeStorage()
            .concatenateFiles(inputs, region.getRange(), host.cluster().getClusterTimeMicros())
            .thenCompose(
                outputs ->
                    jobCommitter.commitResults(
                        List.of(new Concatenation(region, inputs, outputs))));
  }

  /** A split, merge or move of the region abandons the outputs. */
  private record Concatenation(Region origin, List<ChangeFile> inputs, List<ChangeFile> outputs)
      implements JobCommitter.JobResult {
    @Override
    public JobOutput output() {
      return new JobOutput(List.of(), /* discardedOperationTimeNanos= */ 0, outputs);
    }

    @Override
    public boolean isHeir(Region region) {
      return region.equals(origin);
    }

    @Override
    public RegionRecord createRecord(RegionRecord record, JobOutput outputInRange) {
      return RecordTransitions.setChangeHistory(
          record, ChangeHistories.replaceFiles(record.getChangeHistory(), inputs, outputs));
    }

    @Override
    public void installRecord(Region region, RegionRecord committedRecord) {
      region.setRecord(committedRecord);
    }
  }
}
