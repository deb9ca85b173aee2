package io.regionstore.regionserver;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.GetRequest;
import io.regionstore.protocol.GetResponse;
import io.regionstore.protocol.MultiScanRequest;
import io.regionstore.protocol.MultiScanResponse;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Divides the elements of a batch request (rows, keys or scans) among shards, and merges the
 * shards' responses. Each part keeps the request's order. The merge methods take one completed
 * future per part.
 */
final class BatchPartition {
  /** Each shard bounds only its own response, which may end with a row of the maximum size. */
  private static final int RESPONSE_TARGET_BYTES = 16 << 20;

  private static final int UNAVAILABLE_RETRY_DELAY_MICROS = 10_000;

  /** The elements of one shard, as ascending indexes into the whole request. */
  record Part(int shardIndex, List<Integer> elementIndexes) {}

  /** Where an element of the whole request is among the parts. */
  private record Position(int partIndex, int indexInPart) {}

  private final List<Part> parts = new ArrayList<>();
  private final List<Position> positions = new ArrayList<>();

  /** {@code owners} has the shard index of each element. */
  BatchPartition(int[] owners) {
    var partIndexesByOwner = new HashMap<Integer, Integer>();
    for (int owner : owners) {
      int partIndex = partIndexesByOwner.computeIfAbsent(owner, _ -> parts.size());
      if (partIndex == parts.size()) {
        parts.add(new Part(owner, new ArrayList<>()));
      }
      List<Integer> elementIndexes = parts.get(partIndex).elementIndexes();
      elementIndexes.add(positions.size());
      positions.add(new Position(partIndex, elementIndexes.size() - 1));
    }
  }

  List<Part> getParts() {
    return parts;
  }

  static WriteRequest selectRows(WriteRequest request, List<Integer> rowIndexes) {
    var entry = new RowEntryCursor();
    entry.reset(request.entries(), 0, request.length());
    var entries = new ArrayList<ByteBuffer>(rowIndexes.size());
    for (int index = 0; entries.size() < rowIndexes.size() && entry.advance(); index++) {
      if (index == rowIndexes.get(entries.size())) {
        entries.add(ByteBuffer.wrap(entry.getArray(), entry.getOffset(), entry.getLength()));
      }
    }
    var bytes = new byte[entries.stream().mapToInt(ByteBuffer::remaining).sum()];
    entries.forEach(ByteBuffer.wrap(bytes)::put);
    return new WriteRequest(request.tableId(), request.schemaVersion(), bytes, bytes.length);
  }

  static GetRequest selectKeys(GetRequest request, List<Integer> keyIndexes) {
    return request.toBuilder()
        .clearKeys()
        .addAllKeys(keyIndexes.stream().map(request::getKeys).toList())
        .build();
  }

  static MultiScanRequest selectScans(MultiScanRequest request, List<Integer> scanIndexes) {
    return request.toBuilder()
        .clearScans()
        .addAllScans(scanIndexes.stream().map(request::getScans).toList())
        .build();
  }

  WriteResponse mergeWrites(List<CompletableFuture<WriteResponse>> outcomes) {
    List<WriteResponse> responses =
        outcomes.stream()
            .map(outcome -> outcome.exceptionally(BatchPartition::convertWriteFailure).join())
            .toList();
    return WriteResponse.newBuilder()
        .addAllRejections(
            mergeRejections(responses, WriteResponse::getRejectionsList, positions.size()))
        .setClusterTimeMicros(
            responses.stream().mapToLong(WriteResponse::getClusterTimeMicros).max().orElse(0))
        .build();
  }

  GetResponse mergeGets(List<CompletableFuture<GetResponse>> outcomes) {
    List<GetResponse> responses = outcomes.stream().map(CompletableFuture::join).toList();
    List<ByteString> rows =
        mergeResults(
            responses.stream().map(GetResponse::getRowsList).toList(),
            ByteString.EMPTY,
            ByteString::size);
    return GetResponse.newBuilder()
        .addAllRows(rows)
        .addAllRejections(mergeRejections(responses, GetResponse::getRejectionsList, rows.size()))
        .addAllPresentRowIndexes(
            IntStream.range(0, parts.size())
                .boxed()
                .flatMap(
                    partIndex ->
                        translateIndexes(
                            partIndex, responses.get(partIndex).getPresentRowIndexesList()))
                .filter(index -> index < rows.size())
                .sorted()
                .toList())
        .build();
  }

  MultiScanResponse mergeScans(List<CompletableFuture<MultiScanResponse>> outcomes) {
    List<MultiScanResponse> responses = outcomes.stream().map(CompletableFuture::join).toList();
    List<ScanResponse> pages =
        mergeResults(
            responses.stream().map(MultiScanResponse::getPagesList).toList(),
            ScanResponse.getDefaultInstance(),
            ScanResponse::getSerializedSize);
    return MultiScanResponse.newBuilder()
        .addAllPages(pages)
        .addAllRejections(
            mergeRejections(responses, MultiScanResponse::getRejectionsList, pages.size()))
        .build();
  }

  /**
   * Other shards may have applied their rows, so the request must not fail with a code that means
   * "not executed". {@code UNAVAILABLE} rejects only the part's rows.
   */
  private static WriteResponse convertWriteFailure(Throwable failure) {
    String message = String.valueOf(Futures.unwrap(failure).getMessage());
    Rejection.Builder rejection = Rejection.newBuilder().setMessage(message);
    switch (StoreException.getCode(failure)) {
      case UNAVAILABLE ->
          rejection
              .setReason(Rejection.Reason.OFFLINE)
              .setRetryDelayMicros(UNAVAILABLE_RETRY_DELAY_MICROS);
      case INVALID_ARGUMENT -> rejection.setReason(Rejection.Reason.INVALID);
      case INTERNAL -> throw new CompletionException(Futures.unwrap(failure));
      default -> throw new StoreException(ErrorCode.OUTCOME_UNKNOWN, message);
    }
    return WriteResponse.newBuilder().addRejections(rejection).build();
  }

  /**
   * Returns the results in request order, up to the first that a shard's full response left out. A
   * part without any result was rejected as a whole, and contributes {@code placeholder}s.
   */
  private <T> List<T> mergeResults(
      List<List<T>> resultsByPart, T placeholder, ToIntFunction<T> sizeGetter) {
    var merged = new ArrayList<T>();
    long sizeBytes = 0;
    for (Position position : positions) {
      List<T> results = resultsByPart.get(position.partIndex());
      boolean isOmitted = !results.isEmpty() && position.indexInPart() >= results.size();
      if (isOmitted || sizeBytes >= RESPONSE_TARGET_BYTES) {
        break;
      }
      merged.add(results.isEmpty() ? placeholder : results.get(position.indexInPart()));
      sizeBytes += sizeGetter.applyAsInt(merged.getLast());
    }
    return merged;
  }

  /** Returns the rejections of the first {@code elementCount} elements of the whole request. */
  private <R> List<Rejection> mergeRejections(
      List<R> responses, Function<R, List<Rejection>> rejectionsGetter, int elementCount) {
    var merged = new ArrayList<Rejection>();
    for (int partIndex = 0; partIndex < parts.size(); partIndex++) {
      for (Rejection rejection : rejectionsGetter.apply(responses.get(partIndex))) {
        // A rejection without indexes applies to its whole request.
        Stream<Integer> indexes =
            rejection.getRowIndexesCount() == 0
                ? parts.get(partIndex).elementIndexes().stream()
                : translateIndexes(partIndex, rejection.getRowIndexesList());
        List<Integer> includedIndexes = indexes.filter(index -> index < elementCount).toList();
        if (!includedIndexes.isEmpty()) {
          merged.add(
              rejection.toBuilder().clearRowIndexes().addAllRowIndexes(includedIndexes).build());
        }
      }
    }
    return merged;
  }

  private Stream<Integer> translateIndexes(int partIndex, List<Integer> indexesInPart) {
    return indexesInPart.stream().map(parts.get(partIndex).elementIndexes()::get);
  }
}
