package io.regionstore.log;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.coordination.StoredMessages;
import io.regionstore.fileservice.FileService;
import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.FileService.FileSummary;
import io.regionstore.fileservice.UnknownLengthException;
import io.regionstore.log.LogRecordStore.Deleted;
import io.regionstore.log.LogRecordStore.Fenced;
import io.regionstore.log.LogRecordStore.LogState;
import io.regionstore.log.LogRecordStore.NeverCreated;
import io.regionstore.log.LogRecordStore.Open;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Logs whose segments are files of the file service, listed in a record in the coordination store.
 *
 * <p>A writer uses a segment only after it is listed, and a fenced record never changes. Fencing
 * the record and then every listed segment therefore stops the writer.
 */
public final class ReplicatedLogService implements LogService {
  private final ProcessContext context;
  private final Environment environment;
  private final FileService fileService;
  private final LogRecordStore records;
  private final FencedLogCache fencedLogs;
  private final Map<Long, CompletableFuture<Void>> runningFencesByLogId = new HashMap<>();

  public ReplicatedLogService(ProcessContext context, FileService fileService) {
    this.context = context;
    this.environment = context.environment();
    this.fileService = fileService;
    this.records = new LogRecordStore(context.coordinationStore());
    this.fencedLogs = new FencedLogCache(fileService);
  }

  @Override
  public CompletableFuture<WriteAheadLog> createLog(long logId) {
    return Futures.retry(
            environment,
            Futures::isTransient,
            () ->
                records
                    .createRecord(logId, LogRecordStore.createBuilder().build())
                    .thenCompose(_ -> records.readState(logId)))
        .thenCompose(
            state -> {
              if (!(state instanceof Open open)) {
                return failedFuture(new LogFencedException(logId));
              }
              if (open.version() != 0) {
                return Futures.fail(
                    ErrorCode.ALREADY_EXISTS, "logId=%d already has a writer".formatted(logId));
              }
              return new ReplicatedLog(context, fileService, records, logId).start();
            });
  }

  @Override
  public CompletableFuture<Void> fenceLog(long logId) {
    if (fencedLogs.findLog(logId).isPresent()) {
      return Futures.completedVoid();
    }
    return runningFencesByLogId
        .computeIfAbsent(
            logId,
            _ ->
                new LogFence(environment, fileService, records, logId)
                    .run()
                    .thenAccept(
                        fenced ->
                            fenced.ifPresent(
                                logRecord -> fencedLogs.addSealedLog(logId, logRecord))))
        .whenComplete((_, _) -> runningFencesByLogId.remove(logId));
  }

  @Override
  public Optional<ByteString> exportFencedLog(long logId) {
    return fencedLogs.findLog(logId).map(FencedLog::toByteString);
  }

  @Override
  public void importFencedLog(ByteString fencedLog) {
    fencedLogs.addLog(
        StoredMessages.parse(FencedLog.parser(), fencedLog.toByteArray(), "a fenced log"));
  }

  @Override
  public CompletableFuture<Void> replayLog(long logId, long fromLsn, EntryConsumer consumer) {
    return runReplay(
        logId,
        new LogReplay(environment, fileService, logId, fromLsn, LogPosition.START, consumer));
  }

  @Override
  public CompletableFuture<Void> replayTail(
      long logId, LogPosition position, EntryConsumer consumer) {
    return runReplay(
        logId, new LogReplay(environment, fileService, logId, position.lsn(), position, consumer));
  }

  private CompletableFuture<Void> runReplay(long logId, LogReplay replay) {
    return fencedLogs
        .takeLog(logId)
        .map(log -> replay.replaySegments(log.getRecord(), log.getSegmentRecordsMap()))
        .orElseGet(
            () ->
                records
                    .readState(logId)
                    .thenCompose(
                        state -> replay.replaySegments(requireFenced(logId, state), Map.of())));
  }

  @Override
  public CompletableFuture<Void> deleteLog(long logId) {
    return records
        .readState(logId)
        .thenCompose(
            state ->
                switch (state) {
                  case NeverCreated _ -> Futures.completedVoid();
                  case Deleted _ -> records.deleteRecord(logId).thenRun(() -> {});
                  case Open _, Fenced _ -> deleteFencedLog(logId, requireFenced(logId, state));
                });
  }

  @Override
  public CompletableFuture<Void> deleteUnlistedSegments(List<FileSummary> files) {
    Map<Long, List<Long>> segmentIdsByLogId = new TreeMap<>();
    for (FileSummary file : files) {
      if (file.kind() == FileKind.LOG_SEGMENT) {
        segmentIdsByLogId
            .computeIfAbsent(file.creatorId(), _ -> new ArrayList<>())
            .add(file.fileId());
      }
    }
    return Futures.awaitAll(
        segmentIdsByLogId.entrySet().stream()
            .map(
                entry ->
                    records
                        .readState(entry.getKey())
                        .thenCompose(state -> deleteFiles(selectUnlisted(state, entry.getValue()))))
            .toList());
  }

  @Override
  public CompletableFuture<List<Long>> listLogIds() {
    return records.listLogIds();
  }

  @Override
  public CompletableFuture<Map<Long, List<Long>>> listSegmentIds() {
    return records.listSegmentIds();
  }

  @Override
  public CompletableFuture<Long> readTruncatedLsn(long logId) {
    return fencedLogs
        .findLog(logId)
        .map(log -> completedFuture(log.getRecord()))
        .orElseGet(() -> records.readState(logId).thenApply(state -> requireFenced(logId, state)))
        .thenApply(LogRecord::getTruncatedLsn);
  }

  /**
   * The tombstone is the commit point, and it promises that the writer has been stopped, so the
   * segments are fenced before it. {@link #deleteUnlistedSegments} finishes an interrupted
   * deletion.
   */
  private CompletableFuture<Void> deleteFencedLog(long logId, LogRecord logRecord) {
    return fenceLog(logId)
        .exceptionallyCompose(
            failure ->
                Futures.unwrap(failure) instanceof UnknownLengthException
                    ? fenceSegments(logRecord)
                    : failedFuture(failure))
        .thenCompose(_ -> records.createTombstone(logId))
        .thenCompose(_ -> deleteFiles(logRecord.getSegmentIdsList()))
        .thenCompose(_ -> records.deleteRecord(logId))
        .thenRun(() -> fencedLogs.takeLog(logId));
  }

  /** A deletion needs no segment's length. */
  private CompletableFuture<Void> fenceSegments(LogRecord logRecord) {
    return Futures.awaitAll(
        logRecord.getSegmentIdsList().stream()
            .map(fileService::fenceAndSeal)
            .map(UnknownLengthException::ignoreFailure)
            .toList());
  }

  private CompletableFuture<Void> deleteFiles(List<Long> fileIds) {
    return Futures.awaitAll(fileIds.stream().map(fileService::deleteFile).toList());
  }

  private static List<Long> selectUnlisted(LogState state, List<Long> segmentIds) {
    return switch (state) {
      case Deleted _ -> segmentIds;
      case Fenced(var logRecord) ->
          segmentIds.stream().filter(id -> !logRecord.getSegmentIdsList().contains(id)).toList();
      case Open _, NeverCreated _ -> List.of();
    };
  }

  private static LogRecord requireFenced(long logId, LogState state) {
    return switch (state) {
      case Fenced(var logRecord) -> logRecord;
      case Open _ ->
          throw new StoreException(
              ErrorCode.INVALID_ARGUMENT, "logId=%d is not fenced".formatted(logId));
      case NeverCreated _, Deleted _ ->
          throw new StoreException(ErrorCode.NOT_FOUND, "logId=%d does not exist".formatted(logId));
    };
  }
}
