package io.regionstore.log;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.fileservice.FileService;
import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.FileService.FileSummary;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the segments that an old record of a log lacks. A current record ends with a spare or the
 * current segment, so the catalog is listed only if the last segment is sealed and has entries. A
 * current record never lacks a segment that starts at a higher LSN than that one.
 */
record UnlistedSegmentFinder(FileService fileService, long logId, LogRecord logRecord) {
  private record UsedSegment(long fileId, long firstLsn, long sizeBytes) {}

  /** Seals the segments that follow the record's, and returns their ids in the order of use. */
  CompletableFuture<List<Long>> findLaterSegmentIds() {
    if (logRecord.getSegmentIdsCount() == 0) {
      return completedFuture(List.of());
    }
    long lastFileId = logRecord.getSegmentIdsList().getLast();
    return fileService
        .isSealed(lastFileId)
        .thenCompose(
            isSealed -> isSealed ? inspectSegment(lastFileId) : completedFuture(Optional.empty()))
        .thenCompose(
            last -> last.map(this::listSuccessorIds).orElseGet(() -> completedFuture(List.of())));
  }

  /** Of two segments with one first LSN, the later repeats the entries of the earlier. */
  private CompletableFuture<List<Long>> listSuccessorIds(UsedSegment last) {
    return fileService
        .listFiles()
        .thenCompose(
            files ->
                Futures.collectAll(
                    files.stream()
                        .filter(this::isUnlistedSegment)
                        .map(file -> inspectSegment(file.fileId()))
                        .toList()))
        .thenApply(
            segments ->
                segments.stream()
                    .flatMap(Optional::stream)
                    .filter(segment -> segment.firstLsn() > last.firstLsn())
                    .sorted(
                        Comparator.comparingLong(UsedSegment::firstLsn)
                            .thenComparingLong(UsedSegment::sizeBytes))
                    .map(UsedSegment::fileId)
                    .toList());
  }

  private boolean isUnlistedSegment(FileSummary file) {
    return file.kind() == FileKind.LOG_SEGMENT
        && file.creatorId() == logId
        && !logRecord.getSegmentIdsList().contains(file.fileId());
  }

  /** Returns nothing for a segment that has no complete header, or has been deleted. */
  private CompletableFuture<Optional<UsedSegment>> inspectSegment(long fileId) {
    return fileService
        .fenceAndSeal(fileId)
        .thenCompose(sizeBytes -> readSegment(fileId, sizeBytes))
        .exceptionallyCompose(
            failure ->
                StoreException.getCode(failure) == ErrorCode.NOT_FOUND
                    ? completedFuture(Optional.empty())
                    : failedFuture(failure));
  }

  private CompletableFuture<Optional<UsedSegment>> readSegment(long fileId, long sizeBytes) {
    return sizeBytes < BatchHeader.SIZE_BYTES
        ? completedFuture(Optional.empty())
        : fileService
            .read(fileId, 0, BatchHeader.SIZE_BYTES)
            .thenApply(bytes -> BatchHeader.decode(bytes, 0).firstLsn())
            .thenApply(firstLsn -> Optional.of(new UsedSegment(fileId, firstLsn, sizeBytes)));
  }
}
