package io.regionstore.log;

import io.regionstore.fileservice.FileService;
import io.regionstore.fileservice.RangeRequest;
import io.regionstore.log.LogService.EntryConsumer;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Replays an open log up to the first chunk that no replica has whole. */
final class PrefixReplay {
  private static final int CHUNK_BYTES = 1 << 20;
  private static final int PREFETCHED_CHUNK_COUNT = 8;

  private record Source(
      long fileId, long firstLsn, Function<RangeRequest, CompletableFuture<byte[]>> reader) {}

  private final Environment environment;
  private final FileService fileService;
  private final long fromLsn;
  private final EntryConsumer consumer;
  private LogPosition position = LogPosition.START;

  PrefixReplay(
      Environment environment, FileService fileService, long fromLsn, EntryConsumer consumer) {
    this.environment = environment;
    this.fileService = fileService;
    this.fromLsn = fromLsn;
    this.consumer = consumer;
  }

  CompletableFuture<LogPosition> replaySegments(LogRecord logRecord) {
    return Futures.collectAll(
            logRecord.getSegmentIdsList().stream().map(this::openSegment).toList())
        .thenCompose(
            opened -> {
              var sources = new ArrayList<>(opened.stream().flatMap(Optional::stream).toList());
              while (sources.size() > 1 && sources.get(1).firstLsn <= fromLsn + 1) {
                sources.removeFirst();
              }
              position = position.withLsn(Math.max(fromLsn, logRecord.getTruncatedLsn()));
              return AsyncLoops.forEach(
                  environment.getEventLoop(), sources, 1, this::replaySegment);
            })
        .thenApply(_ -> position);
  }

  private CompletableFuture<Optional<Source>> openSegment(long fileId) {
    return fileService
        .openUnsealed(fileId)
        .thenCompose(
            reader ->
                reader
                    .apply(new RangeRequest(fileId, 0, BatchHeader.SIZE_BYTES))
                    .thenApply(
                        bytes ->
                            Optional.of(
                                new Source(
                                    fileId, BatchHeader.decode(bytes, 0).firstLsn(), reader))))
        .exceptionally(_ -> Optional.empty())
        // A read beyond the end waits for every replica, including a silent one.
        .applyToEither(
            Futures.sleep(environment.getEventLoop(), Duration.ofMillis(100))
                .thenApply(_ -> Optional.empty()),
            source -> source);
  }

  private CompletableFuture<Void> replaySegment(Source source) {
    long previousLsn = position.lsn();
    if (source.firstLsn > previousLsn + 1) {
      return Futures.completedVoid();
    }
    var decoder =
        new SegmentDecoder(
            source.firstLsn,
            (lsn, bytes, offset, length) -> {
              if (lsn > previousLsn) {
                consumer.accept(lsn, bytes, offset, length);
              }
            });
    return replayChunks(source, decoder, new ArrayDeque<>(), 0);
  }

  private CompletableFuture<Void> replayChunks(
      Source source,
      SegmentDecoder decoder,
      Queue<CompletableFuture<byte[]>> reads,
      long chunkIndex) {
    while (reads.size() < PREFETCHED_CHUNK_COUNT) {
      var range =
          new RangeRequest(source.fileId, (chunkIndex + reads.size()) * CHUNK_BYTES, CHUNK_BYTES);
      reads.add(source.reader.apply(range).exceptionally(_ -> new byte[0]));
    }
    return reads
        .remove()
        .thenCompose(
            chunk ->
                Futures.computeOn(
                    environment.getRecoveryExecutor(),
                    environment.getEventLoop(),
                    () -> decodeChunk(source, decoder, chunk)))
        .thenCompose(
            isFull ->
                isFull
                    ? replayChunks(source, decoder, reads, chunkIndex + 1)
                    : Futures.completedVoid());
  }

  private boolean decodeChunk(Source source, SegmentDecoder decoder, byte[] chunk) {
    for (int offset = 0; offset < chunk.length; ) {
      offset = decoder.decodeNextBatch(chunk, offset);
    }
    if (decoder.getNextLsn() > position.lsn()) {
      position =
          decoder.findPosition(source.fileId).orElse(position.withLsn(decoder.getNextLsn() - 1));
    }
    return chunk.length == CHUNK_BYTES;
  }
}
