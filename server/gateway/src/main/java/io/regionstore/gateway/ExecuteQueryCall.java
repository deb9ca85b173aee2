package io.regionstore.gateway;

import com.google.bigtable.v2.ExecuteQueryResponse;
import com.google.bigtable.v2.PartialResultSet;
import com.google.bigtable.v2.ProtoRows;
import com.google.bigtable.v2.ProtoRowsBatch;
import com.google.bigtable.v2.Value;
import com.google.protobuf.ByteString;
import io.grpc.stub.ServerCallStreamObserver;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@code ExecuteQuery}. It holds one read permit and one page, and reads the next page
 * only when the transport has accepted the previous one.
 */
final class ExecuteQueryCall {
  private static final int TARGET_RESPONSE_BYTES = 64 << 10;
  private static final long MIN_RESERVED_BYTES = 1 << 20;
  private static final int VALUE_OVERHEAD_BYTES = 100;

  private final ReadResources resources;
  private final ServerCallStreamObserver<ExecuteQueryResponse> observer;
  private final ConnectionUsage usage = RequestTracer.getCurrentTracer().getConnectionUsage();
  private final PageReservation reservation;
  private final Runnable permitWaiter = this::handlePermit;
  private final Deque<SqlResultReader.ResultRow> unsentRows = new ArrayDeque<>();
  private @Nullable SqlResultReader reader;
  private @Nullable CompletableFuture<?> pendingRead;
  private EventLoop.@Nullable ScheduledTask stallCheck;
  private boolean hasPermit;
  private boolean hasMemory;
  private boolean isClosed;

  ExecuteQueryCall(
      ReadResources resources, ServerCallStreamObserver<ExecuteQueryResponse> observer) {
    this.resources = resources;
    this.observer = observer;
    this.reservation = new PageReservation(resources.memory(), usage);
  }

  void start(CompletableFuture<SqlResultReader> compiledReader) {
    observer.setOnCancelHandler(this::closeCall);
    observer.setOnReadyHandler(() -> resources.loop().execute(this::continueCall));
    Futures.handleOutcome(
        compiledReader.thenAccept(
            newReader -> {
              if (!isClosed) {
                reader = newReader;
                resources.permits().acquirePermit(usage, permitWaiter);
              }
            }),
        _ -> {},
        this::failCall);
  }

  private void handlePermit() {
    hasPermit = true;
    if (isClosed) {
      closeCall();
      return;
    }
    try {
      reservation.acquireBytes(MIN_RESERVED_BYTES, resources.loop(), this::handleMemory);
    } catch (RuntimeException failure) {
      failCall(failure);
    }
  }

  private void handleMemory() {
    hasMemory = true;
    continueCall();
  }

  private void continueCall() {
    while (reader != null && hasMemory && pendingRead == null) {
      cancelStallCheck();
      if (!observer.isReady()) {
        stallCheck = resources.loop().schedule(resources.stallTimeout(), this::checkStall);
        return;
      } else if (!unsentRows.isEmpty()) {
        observer.onNext(encodeNextResponse());
      } else if (reader.isFinished()) {
        closeCall();
        observer.onCompleted();
      } else {
        CompletableFuture<List<SqlResultReader.ResultRow>> read = reader.readNextPage();
        pendingRead = read;
        Futures.handleOutcome(read.thenAccept(this::acceptPage), _ -> {}, this::failCall);
      }
    }
  }

  private void acceptPage(List<SqlResultReader.ResultRow> rows) {
    if (isClosed) {
      return;
    }
    long sizeBytes =
        rows.stream()
            .flatMap(row -> row.values().stream())
            .mapToLong(value -> VALUE_OVERHEAD_BYTES + 2L * value.getSerializedSize())
            .sum();
    if (!reservation.tryResize(Math.max(MIN_RESERVED_BYTES, sizeBytes), /* isPrefetch= */ false)) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "the gateway has no memory for %d bytes of results".formatted(sizeBytes));
    }
    unsentRows.addAll(rows);
    pendingRead = null;
    continueCall();
  }

  private ExecuteQueryResponse encodeNextResponse() {
    ProtoRows.Builder rows = ProtoRows.newBuilder();
    SqlResultReader.ResultRow row;
    long sizeBytes = 0;
    do {
      row = unsentRows.remove();
      rows.addAllValues(row.values());
      for (Value value : row.values()) {
        sizeBytes += value.getSerializedSize();
      }
    } while (sizeBytes < TARGET_RESPONSE_BYTES && !unsentRows.isEmpty());
    ByteString batch = rows.build().toByteString();
    var checksum = new CRC32C();
    checksum.update(batch.asReadOnlyByteBuffer());
    return ExecuteQueryResponse.newBuilder()
        .setResults(
            PartialResultSet.newBuilder()
                .setProtoRowsBatch(ProtoRowsBatch.newBuilder().setBatchData(batch))
                .setBatchChecksum((int) checksum.getValue())
                .setResumeToken(row.position().encodeToken()))
        .build();
  }

  private void checkStall() {
    if (resources.memory().hasWaitingReads() || resources.permits().hasWaiters()) {
      failCall(
          new StoreException(
              ErrorCode.UNAVAILABLE,
              "the caller has read no result for %d ms, and other reads wait for memory"
                  .formatted(resources.stallTimeout().toMillis())));
    } else {
      continueCall();
    }
  }

  private void cancelStallCheck() {
    if (stallCheck != null) {
      stallCheck.cancel();
      stallCheck = null;
    }
  }

  private void failCall(Throwable failure) {
    if (!isClosed) {
      closeCall();
      Calls.sendFailure(observer, failure);
    }
  }

  private void closeCall() {
    isClosed = true;
    reader = null;
    unsentRows.clear();
    cancelStallCheck();
    if (pendingRead != null) {
      pendingRead.cancel(false);
    }
    reservation.releaseBytes();
    resources.permits().removeWaiter(usage, permitWaiter);
    resources.permits().releasePermits(usage, hasPermit ? 1 : 0);
    hasPermit = false;
  }
}
