package io.regionstore.gateway;

import static io.regionstore.runtime.StoreException.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.bigtable.v2.ReadChangeStreamRequest;
import com.google.bigtable.v2.ReadChangeStreamResponse;
import com.google.bigtable.v2.ReadChangeStreamResponse.DataChange;
import com.google.protobuf.ByteString;
import io.grpc.stub.ServerCallStreamObserver;
import io.regionstore.client.AsyncAdmin;
import io.regionstore.client.AsyncTable;
import io.regionstore.client.Change;
import io.regionstore.client.ChangePageReader;
import io.regionstore.client.ChangeStreamPage;
import io.regionstore.client.ChangeToken;
import io.regionstore.client.GatewayClient;
import io.regionstore.client.RegionInfo;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@code ReadChangeStream}. It holds memory only from the request for pages until the
 * transport has accepted their changes, and no read permit, because it may never end.
 */
final class ReadChangeStreamCall {
  /** Every change carries a token with a cursor per region, so a partition with more is divided. */
  private static final int MAX_REGION_COUNT = 64;

  private static final Duration REGION_COUNT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration REGION_COUNT_INTERVAL = Duration.ofSeconds(30);
  private static final int MAX_PAGE_COUNT = 2;
  private static final Duration DEFAULT_HEARTBEAT_INTERVAL = Duration.ofSeconds(5);

  /** Bounds the rate of heartbeats that repeat one token. */
  private static final Duration MIN_WAITING_HEARTBEAT_DELAY = Duration.ofSeconds(1);

  private final ReadResources resources;
  private final ServerCallStreamObserver<ReadChangeStreamResponse> observer;
  private final ChangePageMemory memory;
  private final Supplier<CompletableFuture<List<RegionInfo>>> regionLister;
  private final ChangePageReader reader;
  private final long endPosition;
  private final long heartbeatIntervalNanos;
  private final Deque<ChangeStreamPage> unsentPages = new ArrayDeque<>();

  /** The remaining changes of the first of {@link #unsentPages}. */
  private Iterator<ChangeStreamPage.Part> unsentChanges = Collections.emptyIterator();

  /**
   * A change's last message needs a chunk, so each message waits for the next part that has one.
   */
  private DataChange.@Nullable Builder unsentMessage;

  /** Resumes after everything that has been sent. */
  private ChangeToken token;

  private EventLoop.@Nullable ScheduledTask stallCheck;
  private EventLoop.ScheduledTask waitingHeartbeat = () -> {};
  private long lastHeartbeatNanos;
  private long nextRegionCountNanos;

  /** Until it has a token, a caller that named no start would retry from a later present. */
  private boolean needsStartToken;

  private boolean hasTooManyRegions;
  private boolean hasBacklog = true;
  private boolean isReading;
  private boolean isClosed;

  private ReadChangeStreamCall(
      ReadResources resources,
      ServerCallStreamObserver<ReadChangeStreamResponse> observer,
      ChangePageMemory memory,
      Supplier<CompletableFuture<List<RegionInfo>>> regionLister,
      ChangePageReader reader,
      ChangeToken token,
      ReadChangeStreamRequest request) {
    this.resources = resources;
    this.observer = observer;
    this.memory = memory;
    this.regionLister = regionLister;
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
    nextRegionCountNanos = lastHeartbeatNanos;
    needsStartToken = !request.hasContinuationTokens() && !request.hasStartTime();
  }

  /** Called by the handler of the call. */
  static void startCall(
      GatewayClient client,
      AsyncTable table,
      ReadResources resources,
      ReadChangeStreamRequest request,
      ServerCallStreamObserver<ReadChangeStreamResponse> observer) {
    var memory =
        new ChangePageMemory(
            resources.memory(), RequestTracer.getCurrentTracer().getConnectionUsage());
    AsyncAdmin admin = client.getDelegatedAdmin(CallerInterceptor.getCurrentCaller());
    CompletableFuture<ReadChangeStreamCall> call =
        findStartToken(table, request)
            .thenApply(
                token ->
                    new ReadChangeStreamCall(
                        resources,
                        observer,
                        memory,
                        () ->
                            admin
                                .withDeadlineAfter(REGION_COUNT_TIMEOUT)
                                .listRegions(table.getName()),
                        client.createChangePageReader(
                            table, token, MAX_PAGE_COUNT, memory::tryRetainPage),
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
        } else if (needsStartToken) {
          needsStartToken = false;
          observer.onNext(ChangeStreamMessages.encodeHeartbeat(token));
        } else if (unsentChanges.hasNext()) {
          sendPart(unsentChanges.next());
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

  private void sendPart(ChangeStreamPage.Part part) {
    Change change = part.change();
    if (change.position() > endPosition) {
      return;
    }
    ChangeStreamPage page = unsentPages.element();
    DataChange.Builder message =
        ChangeStreamMessages.encodeChange(change, page.schema().getMessage());
    if (message.getChunksCount() > 0) {
      if (unsentMessage != null) {
        sendMessage(unsentMessage);
        message = ChangeStreamMessages.encodeContinuation(message);
      }
      unsentMessage = message;
    }
    if (!part.isLast()) {
      return;
    }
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
    if (unsentMessage != null) {
      sendMessage(ChangeStreamMessages.finishChange(unsentMessage, token));
      unsentMessage = null;
    }
  }

  private void sendMessage(DataChange.Builder message) {
    observer.onNext(ReadChangeStreamResponse.newBuilder().setDataChange(message).build());
  }

  private void finishPage() {
    ChangeStreamPage page = unsentPages.remove();
    memory.releasePage(page);
    ChangeCursor cursor = page.result().getCursor();
    advanceToken(
        KeyRange.of(cursor),
        ChangeKeys.getWatermark(cursor) < endPosition
            ? cursor.getNextChangeKey()
            : ChangeKeys.createFirstKey(endPosition + 1));
    decodeFirstPage();
  }

  private void decodeFirstPage() {
    unsentChanges =
        unsentPages.isEmpty() ? Collections.emptyIterator() : unsentPages.element().iterateParts();
  }

  private void finishBatch() {
    memory.releaseUnusedBytes();
    long nowNanos = resources.loop().getMonotonicNanos();
    if (token.getWatermark() >= endPosition) {
      endCall(ChangeStreamMessages.encodeEnd());
    } else if (hasTooManyRegions) {
      endCall(ChangeStreamMessages.encodeDivision(token));
    } else if (token.content.getCursorsCount() > MAX_REGION_COUNT
        && nowNanos - nextRegionCountNanos >= 0) {
      nextRegionCountNanos = nowNanos + REGION_COUNT_INTERVAL.toNanos();
      countRegions();
    } else {
      isReading = true;
      sendHeartbeatsUntilPages();
      resources
          .loop()
          .schedule(
              hasBacklog ? Duration.ZERO : ChangePageReader.computePollDelay(nowNanos),
              this::acquireMemory);
    }
  }

  /** A read can wait for memory, a rate limit or a region for longer than the caller's watchdog. */
  private void sendHeartbeatsUntilPages() {
    long nowNanos = resources.loop().getMonotonicNanos();
    if (nowNanos - lastHeartbeatNanos >= heartbeatIntervalNanos && observer.isReady()) {
      lastHeartbeatNanos = nowNanos;
      observer.onNext(ChangeStreamMessages.encodeHeartbeat(token));
    }
    long delayNanos =
        Math.max(
            MIN_WAITING_HEARTBEAT_DELAY.toNanos(),
            heartbeatIntervalNanos - (nowNanos - lastHeartbeatNanos));
    if (!isClosed) {
      waitingHeartbeat =
          resources.loop().schedule(Duration.ofNanos(delayNanos), this::sendHeartbeatsUntilPages);
    }
  }

  /** Cursors outnumber the regions after merges. Without a master, the partition stays whole. */
  private void countRegions() {
    isReading = true;
    KeyRange partition = ChangeStreamMessages.getRange(token);
    Futures.handleOutcome(
        regionLister.get(),
        (regions, failure) -> {
          hasTooManyRegions =
              failure == null
                  && regions.stream()
                          .filter(
                              region ->
                                  partition.overlaps(
                                      KeyRange.copyOf(region.startKey(), region.endKey())))
                          .count()
                      > MAX_REGION_COUNT;
          isReading = false;
          resources.loop().execute(this::continueCall);
        });
  }

  private void acquireMemory() {
    if (!isClosed) {
      memory.acquireBytes(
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
    waitingHeartbeat.cancel();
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

  /** Lowers no cursor, since the token of the request may be beyond the end time. */
  private void advanceToken(KeyRange range, ByteString nextChangeKey) {
    List<ChangeCursor> oldCursors = token.content.getCursorsList();
    var cursors = new ArrayList<ChangeCursor>();
    if (!range.start().isEmpty()) {
      cursors.addAll(
          ChangeCursors.narrowCursors(oldCursors, new KeyRange(ByteString.EMPTY, range.start())));
    }
    for (ChangeCursor cursor : ChangeCursors.narrowCursors(oldCursors, range)) {
      cursors.add(
          KeyRange.KEY_ORDER.compare(cursor.getNextChangeKey(), nextChangeKey) < 0
              ? cursor.toBuilder().setNextChangeKey(nextChangeKey).build()
              : cursor);
    }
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
    unsentMessage = null;
    decodeFirstPage();
    cancelStallCheck();
    waitingHeartbeat.cancel();
    memory.releaseAll();
  }
}
