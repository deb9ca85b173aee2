package io.regionstore.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.CoordinationStore.VersionedRecord;
import io.regionstore.coordination.StoredMessages;
import io.regionstore.runtime.Futures;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The log records in the coordination store.
 *
 * <p>A deletion first writes a permanent tombstone, which is one bit in {@link LogTombstones}. A
 * delayed create can bring a deleted record back, so a record counts only if the tombstone is found
 * absent <em>after</em> the record was read or written.
 */
final class LogRecordStore {
  private static final String LOGS_PATH = "/logs";
  private static final int FORMAT_VERSION = 1;

  /** What the coordination store holds for one log id. */
  sealed interface LogState {}

  record NeverCreated() implements LogState {}

  record Open(LogRecord logRecord, int version) implements LogState {}

  record Fenced(LogRecord logRecord) implements LogState {}

  record Deleted() implements LogState {}

  private final CoordinationStore store;
  private final LogTombstones tombstones;

  LogRecordStore(CoordinationStore store) {
    this.store = store;
    this.tombstones = new LogTombstones(store);
  }

  static LogRecord.Builder createBuilder() {
    return LogRecord.newBuilder().setFormatVersion(FORMAT_VERSION);
  }

  CompletableFuture<LogState> readState(long logId) {
    return store.read(getRecordPath(logId)).thenCompose(stored -> checkTombstone(logId, stored));
  }

  /**
   * As {@link #readState}, but leaves the tombstone of an open record to {@link #replaceRecord}.
   */
  CompletableFuture<LogState> readStateForReplacement(long logId) {
    return store
        .read(getRecordPath(logId))
        .thenCompose(
            stored ->
                decodeState(logId, stored) instanceof Open open
                    ? completedFuture(open)
                    : checkTombstone(logId, stored));
  }

  private CompletableFuture<LogState> checkTombstone(long logId, Optional<VersionedRecord> stored) {
    return tombstones
        .containsLog(logId)
        .thenApply(isDeleted -> isDeleted ? new Deleted() : decodeState(logId, stored));
  }

  /** Returns false if a record exists. */
  CompletableFuture<Boolean> createRecord(long logId, LogRecord logRecord) {
    return store.create(getRecordPath(logId), logRecord.toByteArray());
  }

  /** Returns false if the record is at another version, or the log has been deleted. */
  CompletableFuture<Boolean> replaceRecord(long logId, int expectedVersion, LogRecord logRecord) {
    return store
        .compareAndSet(getRecordPath(logId), expectedVersion, logRecord.toByteArray())
        .thenCompose(
            isReplaced ->
                isReplaced
                    ? tombstones.containsLog(logId).thenApply(isDeleted -> !isDeleted)
                    : completedFuture(false));
  }

  /** Marks the log as deleted permanently. */
  CompletableFuture<?> createTombstone(long logId) {
    return tombstones.addLog(logId);
  }

  /** Removes the record of a log that has a tombstone. */
  CompletableFuture<?> deleteRecord(long logId) {
    return store.delete(getRecordPath(logId), CoordinationStore.ANY_VERSION);
  }

  CompletableFuture<List<Long>> listLogIds() {
    return store
        .listChildren(LOGS_PATH)
        .thenApply(names -> names.stream().map(Long::valueOf).sorted().toList());
  }

  /** Includes the logs whose deletion has begun. */
  CompletableFuture<Map<Long, List<Long>>> listSegmentIds() {
    var segmentIdsByLogId = new TreeMap<Long, List<Long>>();
    return listLogIds()
        .thenCompose(
            logIds ->
                Futures.awaitAll(
                    logIds.stream().map(logId -> addSegmentIds(logId, segmentIdsByLogId)).toList()))
        .thenApply(_ -> segmentIdsByLogId);
  }

  private CompletableFuture<Void> addSegmentIds(long logId, Map<Long, List<Long>> target) {
    return store
        .read(getRecordPath(logId))
        .thenAccept(
            stored ->
                stored.ifPresent(
                    it -> target.put(logId, parseRecord(logId, it).getSegmentIdsList())));
  }

  private static LogRecord parseRecord(long logId, VersionedRecord stored) {
    return StoredMessages.parseVersioned(
        LogRecord.parser(),
        stored.value(),
        "the record of logId=" + logId,
        LogRecord::getFormatVersion,
        FORMAT_VERSION);
  }

  private static LogState decodeState(long logId, Optional<VersionedRecord> stored) {
    if (stored.isEmpty()) {
      return new NeverCreated();
    }
    LogRecord logRecord = parseRecord(logId, stored.get());
    return logRecord.getIsFenced()
        ? new Fenced(logRecord)
        : new Open(logRecord, stored.get().version());
  }

  private static String getRecordPath(long logId) {
    return LOGS_PATH + "/" + logId;
  }
}
