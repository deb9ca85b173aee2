package io.regionstore.gateway;

import static io.regionstore.runtime.StoreException.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.bigtable.v2.ReadChangeStreamRequest;
import com.google.bigtable.v2.ReadChangeStreamResponse;
import com.google.protobuf.ByteString;
import io.grpc.stub.ServerCallStreamObserver;
import io.regionstore.client.AsyncTable;
import io.regionstore.client.Change;
import io.regionstore.client.ChangePageReader;
import io.regionstore.client.ChangeStreamPage;
import io.regionstore.client.ChangeToken;
import io.regionstore.client.GatewayClient;
import io.regionstore.protocol.ChangeCursor;
import io.regionstore.protocol.ChangeCursors;
import io.regionstore.protocol.ChangeKeys;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.StreamHistories;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@code ReadChangeStream}. It holds memory only from the request for pages until the
 * transport has accepted their changes, and no read permit, because it may never end.
 */
final class ReadChangeStreamCall {
  /** Every change carries a token with all cursors, so a partition with more is divided. */
  private static final int MAX_CURSOR_COUNT = 64;

  private static final int MAX_PAGE_COUNT = 2;
  private static final long MIN_RESERVED_BYTES = 1 << 20;

  /** The response, its copy, and the decoded changes. */
  private static final int HEAP_BYTES_PER_PAGE_BYTE = 3;

  private static final Duration DEFAULT_HEARTBEAT_INTERVAL = Duration.ofSeconds(5);

  private final ReadResources resources;
  private final ServerCallStreamObserver<ReadChangeStreamResponse> observer;
  private final PageReservation reservation;
  private final ChangePageReader reader;
  private final long endPosition;
  private final long heartbeatIntervalNanos;
  private final Deque<ChangeStreamPage> unsentPages = new ArrayDeque<>();

  /** The remaining changes of the first of {@link #unsentPages}. */
  private Iterator<Change> unsentChanges = Collections.emptyIterator();

  /** Resumes after everything that has been sent. */
  private ChangeToken token;

  private EventLoop.@Nullable ScheduledTask stallCheck;
  private long lastHeartbeatNanos;
  private boolean hasBacklog = true;
  private boolean isReading;
  private boolean isClosed;

  private ReadChangeStreamCall(
      ReadResources resources,
      ServerCallStreamObserver<ReadChangeStreamResponse> observer,
      ConnectionUsage usage,
      ChangePageReader reader,
      ChangeToken token,
      ReadChangeStreamRequest request) {
    this.resources = resources;
    this.observer = observer;
    this.reservation = new PageReservation(resources.memory(), usage);
    this.reader = reader;
    this.token = token;
    endPosition =
        request.hasEndTime()
            ? ChangeStreamMessages.decodeTimeMicros("end_time", request.getEndTime())
            : Long.MAX_VALUE - 1;
    Duration heartbeatInterval =
        Duration.ofSeconds(
            Math.min(Integer.MAX_VALUE, request.getHeartbeatDuration().getSeconds()),
            request.getHeartbeatDuration().getNanos());
    checkArgument(!heartbeatInterval.isNegative(), "heartbeat_duration is negative");
    heartbeatIntervalNanos =
        (heartbeatInterval.isZero() ? DEFAULT_HEARTBEAT_INTERVAL : heartbeatInterval).toNanos();
    lastHeartbeatNanos = resources.loop().getMonotonicNanos();
  }

  /** Called by the handler of the call. */
  static void startCall(
      GatewayClient client,
      AsyncTable table,
      ReadResources resources,
      ReadChangeStreamRequest request,
      ServerCallStreamObserver<ReadChangeStreamResponse> observer) {
    ConnectionUsage usage = RequestTracer.getCurrentTracer().getConnectionUsage();
    CompletableFuture<ReadChangeStreamCall> call =
        findStartToken(table, request)
            .thenApply(
                token ->
                    new ReadChangeStreamCall(
                        resources,
                        observer,
                        usage,
                        client.createChangePageReader(table, token, MAX_PAGE_COUNT),
                        token,
                        request));
    observer.setOnCancelHandler(
        () -> Futures.handleOutcome(call, ReadChangeStreamCall::closeCall, _ -> {}));
    observer.setOnReadyHandler(
        () -> {
          if (call.state() == Future.State.SUCCESS) {
            resources.loop().execute(call.resultNow()::continueCall);
          }
        });
    Futures.handleOutcome(
        call,
        started -> resources.loop().execute(started::continueCall),
        failure -> Calls.sendFailure(observer, failure));
  }

  private static CompletableFuture<ChangeToken> findStartToken(
      AsyncTable table, ReadChangeStreamRequest request) {
    if (request.hasContinuationTokens()) {
      return completedFuture(ChangeStreamMessages.decodeTokens(request));
    }
    KeyRange range = ChangeStreamMessages.decodePartition(request.getPartition());
    byte[] startKey = range.start().toByteArray();
    byte[] endKey = range.end().toByteArray();
    if (!request.hasStartTime()) {
      return table.getLatestChangeToken(startKey, endKey);
    }
    long position = ChangeStreamMessages.decodeTimeMicros("start_time", request.getStartTime());
    return table
        .getOldestChangeToken(startKey, endKey)
        .thenApply(token -> token.withStartPosition(position));
  }

  /** Runs until the call ends, or has to wait for pages or the caller. */
  private void continueCall() {
    try {
      while (!isClosed && !isReading) {
        cancelStallCheck();
        if (!observer.isReady()) {
          stallCheck = resources.loop().schedule(resources.stallTimeout(), this::checkStall);
          return;
        } else if (unsentChanges.hasNext()) {
          sendChange(unsentChanges.next());
        } else if (!unsentPages.isEmpty()) {
          finishPage();
        } else {
          finishBatch();
        }
      }
    } catch (RuntimeException failure) {
      failCall(failure);
    }
  }

  private void sendChange(Change change) {
    if (change.position() > endPosition) {
      return;
    }
    ChangeStreamPage page = unsentPages.element();
    KeyRange range = KeyRange.of(page.result().getCursor());
    switch (change) {
      case Change.RowWrite write ->
          advanceToken(range, ChangeKeys.createKeyAfter(write.position(), write.key()));
      // A further range delete, of higher keys, can have the same position.
      case Change.RangeDelete delete ->
          advanceToken(
              new KeyRange(range.start(), ByteString.copyFrom(delete.endKey())),
              ChangeKeys.createKeyAfter(delete.position(), new byte[0]));
    }
    ReadChangeStreamResponse response =
        ChangeStreamMessages.encodeChange(change, page.schema().getMessage(), token);
    if (response.getDataChange().getChunksCount() > 0) {
      observer.onNext(response);
    }
  }

  private void finishPage() {
    ChangeCursor cursor = unsentPages.remove().result().getCursor();
    advanceToken(
        KeyRange.of(cursor),
        ChangeKeys.getWatermark(cursor) < endPosition
            ? cursor.getNextChangeKey()
            : ChangeKeys.createFirstKey(endPosition + 1));
    decodeFirstPage();
  }

  private void decodeFirstPage() {
    unsentChanges =
        unsentPages.isEmpty()
            ? Collections.emptyIterator()
            : unsentPages.element().decodeChanges().iterator();
  }

  private void finishBatch() {
    reservation.releaseBytes();
    long nowNanos = resources.loop().getMonotonicNanos();
    if (token.getWatermark() >= endPosition) {
      endCall(ChangeStreamMessages.encodeEnd());
    } else if (token.content.getCursorsCount() > MAX_CURSOR_COUNT) {
      endCall(ChangeStreamMessages.encodeDivision(token));
    } else {
      isReading = true;
      if (nowNanos - lastHeartbeatNanos >= heartbeatIntervalNanos) {
        lastHeartbeatNanos = nowNanos;
        observer.onNext(ChangeStreamMessages.encodeHeartbeat(token));
      }
      resources
          .loop()
          .schedule(
              hasBacklog ? Duration.ZERO : ChangePageReader.computePollDelay(nowNanos),
              this::acquireMemory);
    }
  }

  private void acquireMemory() {
    if (!isClosed) {
      reservation.acquireBytes(
          MIN_RESERVED_BYTES,
          resources.loop(),
          () ->
              Futures.handleOutcome(
                  reader.readNextPages().thenAccept(this::acceptPages), _ -> {}, this::failCall));
    }
  }

  private void acceptPages(List<ChangeStreamPage> pages) {
    if (isClosed) {
      return;
    }
    long sizeBytes =
        HEAP_BYTES_PER_PAGE_BYTE
            * pages.stream().mapToLong(page -> page.result().getChanges().size()).sum();
    if (!reservation.tryResize(Math.max(MIN_RESERVED_BYTES, sizeBytes), /* isPrefetch= */ false)) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "the gateway has no memory for %d bytes of changes".formatted(sizeBytes));
    }
    hasBacklog =
        pages.stream().anyMatch(page -> page.hasBacklog() || page.findRemainder().isPresent());
    for (ChangeStreamPage page : pages) {
      token =
          new ChangeToken(
              StreamHistories.advanceHistory(token.content, page.schema().getMessage()));
    }
    unsentPages.addAll(pages);
    decodeFirstPage();
    isReading = false;
    continueCall();
  }

  private void advanceToken(KeyRange range, ByteString nextChangeKey) {
    List<ChangeCursor> oldCursors = token.content.getCursorsList();
    var cursors = new ArrayList<ChangeCursor>();
    if (!range.start().isEmpty()) {
      cursors.addAll(
          ChangeCursors.narrowCursors(oldCursors, new KeyRange(ByteString.EMPTY, range.start())));
    }
    cursors.add(
        ChangeCursor.newBuilder()
            .setStartKey(range.start())
            .setEndKey(range.end())
            .setNextChangeKey(nextChangeKey)
            .build());
    if (!range.end().isEmpty()) {
      cursors.addAll(
          ChangeCursors.narrowCursors(oldCursors, new KeyRange(range.end(), ByteString.EMPTY)));
    }
    token = token.withCursors(cursors);
  }

  private void checkStall() {
    if (resources.memory().hasWaitingReads()) {
      failCall(
          new StoreException(
              ErrorCode.UNAVAILABLE,
              "the caller has read no change for %d ms, and other reads wait for memory"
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

  private void endCall(ReadChangeStreamResponse lastResponse) {
    closeCall();
    observer.onNext(lastResponse);
    observer.onCompleted();
  }

  private void failCall(Throwable failure) {
    if (!isClosed) {
      closeCall();
      Calls.sendFailure(observer, failure);
    }
  }

  private void closeCall() {
    isClosed = true;
    unsentPages.clear();
    decodeFirstPage();
    cancelStallCheck();
    reservation.releaseBytes();
  }
}
