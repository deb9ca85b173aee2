package io.regionstore.client.internal.scan;

import com.google.protobuf.ByteString;
import io.regionstore.client.Change;
import io.regionstore.client.ChangeBatch;
import io.regionstore.client.ChangeReader;
import io.regionstore.client.ChangeToken;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.RegionStoreException;
import io.regionstore.client.RequestRefusedException;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.client.internal.routing.Call;
import io.regionstore.client.internal.routing.ClientContext;
import io.regionstore.client.internal.routing.Operation;
import io.regionstore.client.internal.routing.TableRouter;
import io.regionstore.protocol.ChangeCursor;
import io.regionstore.protocol.ChangeKeys;
import io.regionstore.protocol.ChangeTokenContent;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.ReadChangesRequest;
import io.regionstore.protocol.ReadChangesResponse;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads a change stream with one cursor per key range. A response divides its cursor where the
 * region ends. Cursors advance independently, so an unavailable region delays no other, and only
 * when their page enters a batch. Confined to the event loop, except for {@link #readNextBatch}.
 */
public final class ChangePoller implements ChangeReader {
  /** Bounds the pages that are requested or wait for the next batch. */
  private static final int MAX_PAGE_COUNT = 64;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

  /** How long a page waits for the other outstanding ones. */
  private static final Duration BATCH_DELAY = Duration.ofMillis(5);

  /** A cursor that has not been requested. {@code dueNanos} is its earliest next request. */
  private record IdleCursor(ChangeCursor cursor, long dueNanos) {}

  private record Page(ChangeCursor requestCursor, ReadChangesResponse response, Schema schema) {}

  private final TableRouter router;
  private final EventLoop loop;
  private final CallerScope scope;
  private final ReadChangesRequest.Mode mode;
  private final Map<ByteString, ChangeCursor> cursorsByStartKey = new TreeMap<>(KeyRange.KEY_ORDER);

  /** The start keys of the cursors that have never been caught up. */
  private final Set<ByteString> laggingStartKeys = new HashSet<>();

  private final Queue<IdleCursor> idleCursors =
      new PriorityQueue<>((first, second) -> Long.signum(first.dueNanos - second.dueNanos));
  private final List<Page> pages = new ArrayList<>();

  /** Its table id and stream id. A seek takes them from its first response. */
  private ChangeTokenContent stream;

  private int runningCount;
  private @Nullable CompletableFuture<ChangeBatch> pendingBatch;
  private EventLoop.@Nullable ScheduledTask timer;
  private @Nullable RegionStoreException failure;

  /** Guarded by this object's monitor. */
  private CompletableFuture<?> lastRead = Futures.completedVoid();

  public ChangePoller(
      TableRouter router,
      ChangeTokenContent start,
      ReadChangesRequest.Mode mode,
      CallerScope scope) {
    this.router = router;
    this.loop = router.context.loop;
    this.scope = scope;
    this.mode = mode;
    stream = start.toBuilder().clearCursors().build();
    start
        .getCursorsList()
        .forEach(
            cursor -> {
              laggingStartKeys.add(cursor.getStartKey());
              putCursor(cursor, loop.getMonotonicNanos());
            });
  }

  /** Returns the oldest or the latest token of {@code range}. */
  public static CompletableFuture<ChangeToken> seekToken(
      TableRouter router, KeyRange range, ReadChangesRequest.Mode mode, CallerScope scope) {
    if (range.isEmpty()) {
      throw new InvalidRequestException("the key range " + range + " is empty");
    }
    ChangeTokenContent start =
        ChangeTokenContent.newBuilder()
            .addCursors(ChangeCursor.newBuilder().setStartKey(range.start()).setEndKey(range.end()))
            .build();
    return new ChangePoller(router, start, mode, scope).awaitCaughtUp();
  }

  @Override
  @SuppressWarnings("UndefinedEquals") // The futures are compared by identity.
  public synchronized CompletableFuture<ChangeBatch> readNextBatch() {
    if (!lastRead.isDone() || lastRead.isCompletedExceptionally()) {
      return CompletableFuture.failedFuture(
          new InvalidRequestException(
              "the previous read of this change reader is outstanding, has failed or was cancelled"));
    }
    CompletableFuture<ChangeBatch> read = router.context.submit(0, this::startBatch);
    lastRead = read;
    router.context.timedResults.add(read);
    Futures.handleOutcome(read, (batch, readFailure) -> router.context.timedResults.remove(read));
    if (router.context.isClosed()) {
      read.completeExceptionally(new RequestRefusedException(ClientContext.CLOSED_MESSAGE));
    }
    return read;
  }

  private CompletableFuture<ChangeToken> awaitCaughtUp() {
    return startBatch()
        .thenComposeAsync(
            batch ->
                batch.isCaughtUp()
                    ? CompletableFuture.completedFuture(batch.token())
                    : awaitCaughtUp(),
            loop);
  }

  private CompletableFuture<ChangeBatch> startBatch() {
    var batch = new CompletableFuture<ChangeBatch>();
    pendingBatch = batch;
    advanceBatch(/* isDelayOver= */ true);
    return batch;
  }

  private void advanceBatch(boolean isDelayOver) {
    CompletableFuture<ChangeBatch> batch = pendingBatch;
    if (batch == null) {
      return;
    }
    if (failure != null) {
      pendingBatch = null;
      batch.completeExceptionally(failure);
    } else if (!pages.isEmpty() && (isDelayOver || runningCount == 0)) {
      pendingBatch = null;
      batch.complete(takeBatch());
    } else if (isDelayOver) {
      if (timer != null) {
        timer.cancel();
      }
      timer = loop.schedule(BATCH_DELAY, () -> advanceBatch(/* isDelayOver= */ true));
      requestDuePages();
    }
  }

  private void requestDuePages() {
    while (failure == null
        && runningCount < MAX_PAGE_COUNT
        && !idleCursors.isEmpty()
        && idleCursors.element().dueNanos - loop.getMonotonicNanos() <= 0) {
      runningCount++;
      router.start(new PageRead(idleCursors.remove().cursor));
    }
  }

  private ChangeBatch takeBatch() {
    var changes = new ArrayList<Change>();
    long nowNanos = loop.getMonotonicNanos();
    for (Page page : pages) {
      page.response
          .getChangesList()
          .forEach(change -> changes.add(ChangeDecoder.decodeChange(change, page.schema)));
      ChangeCursor next = page.response.getCursor();
      if (!next.getEndKey().equals(page.requestCursor.getEndKey())) {

        if (laggingStartKeys.contains(next.getStartKey())) {
          laggingStartKeys.add(next.getEndKey());
        }
        putCursor(page.requestCursor.toBuilder().setStartKey(next.getEndKey()).build(), nowNanos);
      }
      if (page.response.getIsCaughtUp()) {
        laggingStartKeys.remove(next.getStartKey());
      }
      boolean hasBacklog =
          mode == ReadChangesRequest.Mode.READ
              && !page.response.getIsCaughtUp()
              && !next.equals(page.requestCursor);
      putCursor(next, hasBacklog ? nowNanos : nowNanos + POLL_INTERVAL.toNanos());
    }
    pages.clear();
    return new ChangeBatch(
        Collections.unmodifiableList(changes),
        new ChangeToken(stream.toBuilder().addAllCursors(cursorsByStartKey.values()).build()),
        laggingStartKeys.isEmpty());
  }

  private void putCursor(ChangeCursor cursor, long dueNanos) {
    cursorsByStartKey.put(cursor.getStartKey(), cursor);
    if (mode == ReadChangesRequest.Mode.READ || laggingStartKeys.contains(cursor.getStartKey())) {
      idleCursors.add(new IdleCursor(cursor, dueNanos));
    }
  }

  private static ChangeTokenContent identifyStream(Schema schema) {
    return ChangeTokenContent.newBuilder()
        .setTableId(schema.getTableId())
        .setStreamId(schema.requireChangeStreamId())
        .build();
  }

  private InvalidRequestException createExpiryError(String cause) {
    return new InvalidRequestException(
        InvalidRequestException.Reason.EXPIRED_CHANGE_TOKEN,
        "the change token cannot resume table '%s': %s".formatted(router.tableName, cause));
  }

  /** Reads one page from the region of a cursor's start key. */
  private final class PageRead extends Operation {
    private final ChangeCursor cursor;

    PageRead(ChangeCursor cursor) {
      super(cursor.getStartKey().toByteArray(), /* isReverse= */ false, ChangePoller.this.scope);
      this.cursor = cursor;
    }

    @Override
    public boolean isWrite() {
      return false;
    }

    @Override
    public void sendAttempt(Schema schema, Address owner) {
      int streamId = schema.requireChangeStreamId();
      if (stream.getStreamId() != 0 && !stream.equals(identifyStream(schema))) {
        throw createExpiryError("it belongs to another table, or to a stream that was disabled");
      }
      ReadChangesRequest request =
          ReadChangesRequest.newBuilder()
              .setTableId(schema.getTableId())
              .setSchemaVersion(schema.getVersion())
              .setStreamId(streamId)
              .setCursor(cursor)
              .setMode(mode)
              .build();
      router.calls.sendCall(
          owner,
          DataMethods.READ_CHANGES,
          List.of(this),
          request.getSerializedSize(),
          unused -> request,
          (call, response) -> handleResponse(call, response, schema));
    }

    @Override
    public void reportFailure(RegionStoreException operationFailure) {
      failure = operationFailure;
      runningCount--;
      advanceBatch(/* isDelayOver= */ false);
    }

    private void handleResponse(Call<?> call, ReadChangesResponse response, Schema schema) {
      if (response.hasRejection()) {
        router.retryPolicy.handleRejection(call, response.getRejection());
      } else if (call.tryRelease(this)) {
        router.finish(this);
        if (stream.getStreamId() == 0) {
          stream = identifyStream(schema);
        }
        if (response.getIsExpired() || !stream.equals(identifyStream(schema))) {
          reportFailure(
              createExpiryError(
                  "changes of the keys %s after position=%d have expired"
                      .formatted(
                          KeyRange.of(cursor),
                          ChangeKeys.getPosition(cursor.getNextChangeKey()) - 1)));
          return;
        }
        pages.add(new Page(cursor, response, schema));
        runningCount--;
        advanceBatch(/* isDelayOver= */ false);
      }
    }
  }
}
