package io.regionstore.log;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.fileservice.FileService;
import io.regionstore.log.LogRecordStore.Deleted;
import io.regionstore.log.LogRecordStore.Fenced;
import io.regionstore.log.LogRecordStore.LogState;
import io.regionstore.log.LogRecordStore.NeverCreated;
import io.regionstore.log.LogRecordStore.Open;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One fence of a log. It ends when the record is fenced and every segment that it lists is sealed.
 *
 * <p>The seals start beside the fence of the record. To the writer, a sealed segment is only a
 * failed one. If it lists another, the compare-and-set of the record fails, and the next one covers
 * the new segment. Owned by the event loop.
 */
final class LogFence {
  private final Environment environment;
  private final FileService fileService;
  private final LogRecordStore records;
  private final long logId;
  private final Map<Long, CompletableFuture<Long>> sealsByFileId = new HashMap<>();

  LogFence(Environment environment, FileService fileService, LogRecordStore records, long logId) {
    this.environment = environment;
    this.fileService = fileService;
    this.records = records;
    this.logId = logId;
  }

  /** Returns the fenced record, or nothing if the log is deleted. */
  CompletableFuture<Optional<LogRecord>> run() {
    return records
        .readStateForReplacement(logId)
        .thenCompose(
            state -> {
              // Only once: each round would make a live writer change its record again.
              if (state instanceof Open open) {
                open.logRecord()
                    .getSegmentIdsList()
                    .forEach(fileId -> sealsByFileId.put(fileId, fileService.fenceAndSeal(fileId)));
              }
              return fenceRecord(state);
            })
        .thenCompose(
            fenced -> {
              environment.reachFailpoint(Failpoint.LOG_RECORD_FENCED);
              return fenced
                  .map(this::sealSegments)
                  .orElseGet(Futures::completedVoid)
                  .thenApply(_ -> fenced);
            })
        .exceptionallyCompose(this::ignoreIfDeleted);
  }

  private CompletableFuture<Void> sealSegments(LogRecord fenced) {
    return Futures.awaitAll(
        fenced.getSegmentIdsList().stream()
            .map(fileId -> sealsByFileId.computeIfAbsent(fileId, fileService::fenceAndSeal))
            .toList());
  }

  private CompletableFuture<Optional<LogRecord>> fenceRecord(LogState state) {
    return switch (state) {
      case Fenced(var logRecord) -> completedFuture(Optional.of(logRecord));
      case Deleted _ -> completedFuture(Optional.empty());
      case NeverCreated _ -> {
        LogRecord fenced = LogRecordStore.createBuilder().setIsFenced(true).build();
        yield resolveFence(fenced, records.createRecord(logId, fenced));
      }
      case Open open -> fenceOpenRecord(open);
    };
  }

  private CompletableFuture<Optional<LogRecord>> fenceOpenRecord(Open open) {
    return new UnlistedSegmentFinder(fileService, logId, open.logRecord())
        .findLaterSegmentIds()
        .thenCompose(
            laterIds -> {
              LogRecord fenced =
                  open.logRecord().toBuilder().addAllSegmentIds(laterIds).setIsFenced(true).build();
              return resolveFence(fenced, records.replaceRecord(logId, open.version(), fenced));
            });
  }

  private CompletableFuture<Optional<LogRecord>> resolveFence(
      LogRecord fenced, CompletableFuture<Boolean> write) {
    return write
        .exceptionallyCompose(
            failure ->
                StoreException.getCode(failure) == ErrorCode.OUTCOME_UNKNOWN
                    ? completedFuture(false)
                    : failedFuture(failure))
        .thenCompose(
            isWritten ->
                isWritten
                    ? completedFuture(Optional.of(fenced))
                    : records.readState(logId).thenCompose(this::fenceRecord));
  }

  /** A missing segment is data loss unless another process has deleted the whole log. */
  private CompletableFuture<Optional<LogRecord>> ignoreIfDeleted(Throwable failure) {
    if (StoreException.getCode(failure) != ErrorCode.NOT_FOUND) {
      return failedFuture(failure);
    }
    return records
        .readState(logId)
        .thenCompose(
            state ->
                state instanceof Deleted
                    ? completedFuture(Optional.empty())
                    : failedFuture(failure));
  }
}
