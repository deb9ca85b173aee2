package io.regionstore.master.standby;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.log.LogService;
import io.regionstore.master.membership.MapPublisher;
import io.regionstore.master.store.MetadataEdit;
import io.regionstore.master.store.MetadataEntries;
import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.RowChange;
import io.regionstore.protocol.RedoPoint;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.region.core.LogEntry;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The metadata and its cluster map as of one entry of one term's log. Owned by the event loop. */
public final class MetadataReplica {
  private final MapPublisher publisher;
  private final long logId;
  private long lsn;

  MetadataReplica(MapPublisher publisher, long logId, long lsn) {
    this.publisher = publisher;
    this.logId = logId;
    this.lsn = lsn;
  }

  MetadataState getState() {
    return publisher.getState();
  }

  /** Applies the next entry of the log. */
  void applyEntry(MetadataEdit edit, long entryLsn) {
    applyEdit(edit);
    lsn = entryLsn;
  }

  /**
   * Applies the rest of this copy's log and all later terms' logs, and returns the result for the
   * new term. After a failure, that term must load the table instead.
   *
   * @param redoPoints of the metadata region after its takeover, so that each names a fenced log
   */
  public CompletableFuture<MapPublisher> catchUp(
      LogService logService, List<RedoPoint> redoPoints) {
    List<Long> logIds =
        redoPoints.stream().map(RedoPoint::getLogId).dropWhile(id -> id != logId).toList();
    if (logIds.isEmpty()) {
      return failedFuture(createGapError("a later term has flushed the table"));
    }
    var reads = new ArrayList<CompletableFuture<List<MetadataEdit>>>();
    reads.add(readRemainingEdits(logService));
    logIds.stream()
        .skip(1)
        .forEach(
            laterLogId ->
                reads.add(
                    readEdits(logService, laterLogId, 0)
                        .thenApply(edits -> List.copyOf(edits.values()))));
    return Futures.collectAll(reads)
        .thenApply(
            editsByLog -> {
              editsByLog.forEach(edits -> edits.forEach(this::applyEdit));
              return publisher;
            });
  }

  /** Also reads the last applied entry, which shows that the sealed log continues this copy. */
  private CompletableFuture<List<MetadataEdit>> readRemainingEdits(LogService logService) {
    return readEdits(logService, logId, Math.max(0, lsn - 1))
        .thenCombine(
            logService.readTruncatedLsn(logId),
            (editsByLsn, truncatedLsn) -> {
              if (truncatedLsn != lsn && !editsByLsn.containsKey(lsn)) {
                throw createGapError(
                    "the log lacks that entry, and has truncatedLsn=" + truncatedLsn);
              }
              return List.copyOf(editsByLsn.tailMap(lsn, /* inclusive= */ false).values());
            });
  }

  private static CompletableFuture<NavigableMap<Long, MetadataEdit>> readEdits(
      LogService logService, long logId, long fromLsn) {
    var editsByLsn = new TreeMap<Long, MetadataEdit>();
    var rows = new RowEntryCursor();
    return logService
        .replayLog(
            logId,
            fromLsn,
            (entryLsn, bytes, offset, length) -> {
              var _ = LogEntry.read(bytes, offset, length, rows);
              editsByLsn.put(entryLsn, MetadataEntries.decodeEdit(rows));
            })
        .thenApply(_ -> editsByLsn);
  }

  private void applyEdit(MetadataEdit edit) {
    MetadataState state = publisher.getState();
    List<RowChange> changes = state.applyLoggedEdit(edit);
    // A creation writes its regions first. Until the table's row follows, they count as dropped
    // here.
    Stream<RowChange> regionsOfNewTables =
        changes.stream()
            .filter(change -> change.newRow().hasTable() && !change.oldRow().hasTable())
            .flatMap(
                change ->
                    state
                        .getTableRegions(change.newRow().getTable().getSchema().getTableId())
                        .stream())
            .map(record -> RowChange.ofAddition(MetadataRows.of(record)));
    publisher.publishChanges(Stream.concat(changes.stream(), regionsOfNewTables).toList());
  }

  private StoreException createGapError(String reason) {
    return new StoreException(
        ErrorCode.NOT_FOUND,
        "the copy ends at lsn=%d of logId=%d, but %s".formatted(lsn, logId, reason));
  }
}
