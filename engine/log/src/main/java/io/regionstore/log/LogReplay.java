package io.regionstore.log;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import io.regionstore.fileservice.FileService;
import io.regionstore.log.LogService.EntryConsumer;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One replay of a fenced log.
 *
 * <p>A segment starts at the first entry that was unacknowledged when the writer moved to it. Each
 * segment therefore contributes exactly the entries below the first LSN of its successor: any later
 * ones are repeats or were never acknowledged, and a missing one is corruption.
 *
 * <p>The event loop sends the reads. Decoders run on the recovery executor, in order, and each
 * starts without a turn of the event loop, which is busiest during a recovery.
 */
final class LogReplay {
  private static final int CHUNK_BYTES = 1 << 20;
  private static final int MAX_PREFETCHED_CHUNKS = 16;

  /**
   * A short tail takes small reads, which are hedged within milliseconds if a replica is silent.
   */
  private static final int TAIL_CHUNK_BYTES = 96 << 10;

  private static final int MAX_READ_ATTEMPTS = 3;
  private static final long NO_END_LSN = Long.MAX_VALUE;

  /** The batch at {@code startOffset} begins with {@code firstLsn}. */
  private record SealedSegment(long fileId, long startOffset, long sizeBytes, long firstLsn) {}

  private record Chunk(
      long fileId, long offset, int length, Function<byte[], CompletableFuture<Void>> decoder) {}

  private final Environment environment;
  private final FileService fileService;
  private final long logId;
  private final long fromLsn;

  /** The log must reach this position, and the replay needs nothing before it. */
  private final LogPosition start;

  private final EntryConsumer consumer;
  private final Queue<Chunk> unreadChunks = new ArrayDeque<>();

  /** One future for each chunk that is being read or decoded, in order. */
  private final Deque<CompletableFuture<Void>> decodings = new ArrayDeque<>();

  LogReplay(
      Environment environment,
      FileService fileService,
      long logId,
      long fromLsn,
      LogPosition start,
      EntryConsumer consumer) {
    this.environment = environment;
    this.fileService = fileService;
    this.logId = logId;
    this.fromLsn = fromLsn;
    this.start = start;
    this.consumer = consumer;
  }

  /** {@code sealedRecordsByFileId} has the exported records of any of the segments. */
  CompletableFuture<Void> replaySegments(
      LogRecord logRecord, Map<Long, ByteString> sealedRecordsByFileId) {
    if (logRecord.getSegmentIdsCount() == 0) {
      // A writer lists a segment before it is usable. A fence of an absent record lists none.
      return Futures.fail(
          ErrorCode.CORRUPTED,
          "logId=%d lists no segment: the coordination store has lost its record".formatted(logId));
    }
    int startIndex = logRecord.getSegmentIdsList().indexOf(start.segmentId());
    return Futures.collectAll(
            logRecord.getSegmentIdsList().stream()
                .skip(Math.max(0, startIndex))
                .map(fileId -> inspectSegment(fileId, sealedRecordsByFileId.get(fileId)))
                .toList())
        .thenCompose(
            segments -> {
              planChunks(
                  segments.stream().flatMap(Optional::stream).toList(),
                  startIndex < 0 ? logRecord.getTruncatedLsn() : start.batchLsn() - 1);
              return decodeRemainingChunks();
            })
        .whenComplete(
            (_, failure) -> {
              if (failure != null && StoreException.getCode(failure) == ErrorCode.CORRUPTED) {
                // Another replica may have the right bytes, which a later replay then reads.
                logRecord.getSegmentIdsList().forEach(fileService::requestVerification);
              }
            });
  }

  /** Returns nothing for a segment that has no complete header. */
  private CompletableFuture<Optional<SealedSegment>> inspectSegment(
      long fileId, @Nullable ByteString sealedRecord) {
    CompletableFuture<Long> length =
        sealedRecord == null
            ? fileService.fenceAndSeal(fileId)
            : completedFuture(fileService.importSealedRecord(fileId, sealedRecord));
    if (fileId == start.segmentId()) {
      return length.thenApply(sizeBytes -> Optional.of(createStartSegment(sizeBytes)));
    }
    return length.thenCompose(
        sizeBytes ->
            sizeBytes < BatchHeader.SIZE_BYTES
                ? completedFuture(Optional.empty())
                : readBytes(fileId, 0, BatchHeader.SIZE_BYTES)
                    .thenApply(bytes -> BatchHeader.decode(bytes, 0).firstLsn())
                    .thenApply(lsn -> Optional.of(new SealedSegment(fileId, 0, sizeBytes, lsn))));
  }

  private SealedSegment createStartSegment(long sizeBytes) {
    if (sizeBytes < start.batchOffset()) {
      throw new StoreException(
          ErrorCode.CORRUPTED,
          "logId=%d was sealed at sizeBytes=%d, before %s".formatted(logId, sizeBytes, start));
    }
    return new SealedSegment(start.segmentId(), start.batchOffset(), sizeBytes, start.batchLsn());
  }

  /** {@code segments} must have every entry after {@code truncatedLsn}. */
  private void planChunks(List<SealedSegment> segments, long truncatedLsn) {
    if (segments.isEmpty() && truncatedLsn < start.lsn()) {
      throw createGapFailure(truncatedLsn + 1, start.lsn() + 1);
    }
    if (!segments.isEmpty() && segments.getFirst().firstLsn() > truncatedLsn + 1) {
      throw createGapFailure(truncatedLsn + 1, segments.getFirst().firstLsn());
    }
    for (int index = 0; index < segments.size(); index++) {
      SealedSegment segment = segments.get(index);
      long endLsn = index + 1 < segments.size() ? segments.get(index + 1).firstLsn() : NO_END_LSN;
      if (endLsn < segment.firstLsn()) {
        throw new StoreException(
            ErrorCode.CORRUPTED,
            "logId=%d has a segment with firstLsn=%d after one with firstLsn=%d"
                .formatted(logId, endLsn, segment.firstLsn()));
      }
      if (endLsn > segment.firstLsn() && endLsn - 1 > fromLsn) {
        planSegment(segment, endLsn);
      }
    }
  }

  private void planSegment(SealedSegment segment, long endLsn) {
    var decoder =
        new SegmentDecoder(
            segment.firstLsn(),
            new EntryConsumer() {
              @Override
              public void accept(long lsn, byte[] bytes, int offset, int length) {
                if (lsn > fromLsn && lsn < endLsn) {
                  consumer.accept(lsn, bytes, offset, length);
                }
              }

              @Override
              public void reserveMemory(int sizeBytes) {
                consumer.reserveMemory(sizeBytes);
              }
            });
    long offset = segment.startOffset();
    boolean isShort =
        offset > 0 && segment.sizeBytes() - offset <= MAX_PREFETCHED_CHUNKS * TAIL_CHUNK_BYTES;
    long requiredEndLsn = endLsn == NO_END_LSN ? start.lsn() + 1 : endLsn;
    do {
      int length =
          (int) Math.min(isShort ? TAIL_CHUNK_BYTES : CHUNK_BYTES, segment.sizeBytes() - offset);
      long minNextLsn =
          offset + length == segment.sizeBytes() ? requiredEndLsn : segment.firstLsn();
      unreadChunks.add(
          new Chunk(
              segment.fileId(),
              offset,
              length,
              bytes -> decodeChunk(decoder, bytes, 0, minNextLsn)));
      offset += length;
    } while (offset < segment.sizeBytes());
  }

  /** A chunk may decompress to 250 times its size, so the consumer can pause it at any batch. */
  private CompletableFuture<Void> decodeChunk(
      SegmentDecoder decoder, byte[] chunk, int startOffset, long minNextLsn) {
    for (int offset = startOffset;
        offset < chunk.length;
        offset = decoder.decodeNextBatch(chunk, offset)) {
      CompletableFuture<Void> capacity = consumer.awaitCapacity();
      if (capacity.state() != Future.State.SUCCESS) {
        int resumeOffset = offset;
        return capacity.thenComposeAsync(
            _ ->
                decodeChunk(
                    decoder, chunk, decoder.decodeNextBatch(chunk, resumeOffset), minNextLsn),
            environment.getRecoveryExecutor());
      }
    }
    if (decoder.getNextLsn() < minNextLsn) {
      throw createGapFailure(decoder.getNextLsn(), minNextLsn);
    }
    return Futures.completedVoid();
  }

  /** A decoder follows only a successful one, so none is running once the result has failed. */
  private CompletableFuture<Void> decodeRemainingChunks() {
    while (decodings.size() < MAX_PREFETCHED_CHUNKS && !unreadChunks.isEmpty()) {
      Chunk chunk = unreadChunks.remove();
      CompletableFuture<byte[]> read = readBytes(chunk.fileId(), chunk.offset(), chunk.length());
      decodings.add(
          (decodings.isEmpty() ? read : decodings.getLast().thenCompose(_ -> read))
              .thenComposeAsync(chunk.decoder(), environment.getRecoveryExecutor()));
    }
    if (decodings.isEmpty()) {
      return Futures.completedVoid();
    }
    return decodings
        .remove()
        .whenCompleteAsync((_, _) -> {}, environment.getEventLoop())
        .thenCompose(_ -> decodeRemainingChunks());
  }

  private CompletableFuture<byte[]> readBytes(long fileId, long offset, int length) {
    CompletableFuture<byte[]> read = fileService.read(fileId, offset, length);
    for (int attempt = 1; attempt < MAX_READ_ATTEMPTS; attempt++) {
      read =
          read.exceptionallyCompose(
              failure ->
                  Futures.isTransient(failure)
                      ? fileService.read(fileId, offset, length)
                      : failedFuture(failure));
    }
    return read;
  }

  private StoreException createGapFailure(long firstMissingLsn, long endLsn) {
    return new StoreException(
        ErrorCode.CORRUPTED,
        "logId=%d lacks the entries from lsn=%d through lsn=%d"
            .formatted(logId, firstMissingLsn, endLsn - 1));
  }
}
