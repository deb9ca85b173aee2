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
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@code ExecuteQuery}. It holds one read permit and one page, and reads the next page
 * only when the transport has accepted the previous one. It waits for memory as {@link QueryMemory}
 * describes.
 */
final class ExecuteQueryCall {
  private static final int TARGET_RESPONSE_BYTES = 64 << 10;

  /** The tag and length of a value, which are all that a NULL has. */
  private static final int VALUE_HEADER_BYTES = 2;

  private final ReadResources resources;
  private final ServerCallStreamObserver<ExecuteQueryResponse> observer;
  private final ConnectionUsage usage = RequestTracer.getCurrentTracer().getConnectionUsage();
  private final Runnable permitWaiter = this::handlePermit;
  private QueryMemory memory;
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
    this.memory = new QueryMemory(resources.memory(), usage);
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
    memory.acquireBytes(resources.loop(), this::handleMemory);
  }

  private void handleMemory() {
    hasMemory = true;
    continueCall();
  }

  private void continueCall() {
    try {
      while (reader != null && hasMemory && pendingRead == null) {
        cancelStallCheck();
        if (!observer.isReady()) {
          stallCheck = resources.loop().schedule(resources.stallTimeout(), this::checkStall);
          return;
        } else if (reader.hasUnsentResults()) {
          sendNextResponse(reader);
        } else if (reader.isFinished()) {
          closeCall();
          observer.onCompleted();
        } else {
          pendingRead = reader.readNextPage(memory);
          Futures.handleOutcome(pendingRead, (_, failure) -> finishRead(failure));
        }
      }
    } catch (RuntimeException failure) {
      failCall(failure);
    }
  }

  private void finishRead(@Nullable Throwable failure) {
    pendingRead = null;
    if (failure == null) {
      continueCall();
    } else if (reader != null && memory.isExceeded()) {
      reader.discardAttempt();
      hasMemory = false;
      memory.releaseBytes();
      memory = memory.createForNextAttempt();
      memory.acquireBytes(resources.loop(), this::handleMemory);
    } else {
      failCall(reader == null ? failure : reader.convertFailure(failure));
    }
  }

  private void sendNextResponse(SqlResultReader results) {
    ProtoRows.Builder rows = ProtoRows.newBuilder();
    SqlResultReader.Position position = null;
    long sizeBytes = 0;
    while (sizeBytes < TARGET_RESPONSE_BYTES && results.hasUnsentResults()) {
      SqlResultReader.ResultRow row = results.takeNextResult();
      if (row != null) {
        position = row.position();
        rows.addAllValues(row.values());
        for (Value value : row.values()) {
          sizeBytes += VALUE_HEADER_BYTES + value.getSerializedSize();
        }
      }
    }
    if (position != null) {
      observer.onNext(encodeResponse(rows, position));
    }
  }

  private static ExecuteQueryResponse encodeResponse(
      ProtoRows.Builder rows, SqlResultReader.Position position) {
    ByteString batch = rows.build().toByteString();
    var checksum = new CRC32C();
    checksum.update(batch.asReadOnlyByteBuffer());
    return ExecuteQueryResponse.newBuilder()
        .setResults(
            PartialResultSet.newBuilder()
                .setProtoRowsBatch(ProtoRowsBatch.newBuilder().setBatchData(batch))
                .setBatchChecksum((int) checksum.getValue())
                .setResumeToken(position.encodeToken()))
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
    cancelStallCheck();
    if (pendingRead != null) {
      pendingRead.cancel(false);
    }
    memory.releaseBytes();
    resources.permits().removeWaiter(usage, permitWaiter);
    resources.permits().releasePermits(usage, hasPermit ? 1 : 0);
    hasPermit = false;
  }
}
