package io.regionstore.client.internal.scan;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.regionstore.client.Change;
import io.regionstore.client.ChangeBatch;
import io.regionstore.client.ChangePageReader;
import io.regionstore.client.ChangeReader;
import io.regionstore.client.ChangeStreamPage;
import io.regionstore.client.ChangeToken;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.RequestRefusedException;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.client.internal.routing.ClientContext;
import io.regionstore.client.internal.routing.TableRouter;
import io.regionstore.protocol.ChangeCursor;
import io.regionstore.protocol.ChangeKeys;
import io.regionstore.protocol.ChangeQuery;
import io.regionstore.protocol.ChangeTokenContent;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.StreamHistories;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads a change stream with one cursor per key range. A response divides its cursor where the
 * region ends. Cursors advance independently, so an unavailable region delays no other, and only
 * when their page enters a batch. Confined to the event loop, except for the two read methods.
 */
public final class ChangePoller implements ChangeReader, ChangePageReader {
  /** Bounds the pages of backlogs that are requested or wait for the next batch. */
  public static final int DEFAULT_MAX_PAGE_COUNT = 64;

  /** How long a page waits for the other outstanding ones. */
  private static final Duration BATCH_DELAY = Duration.ofMillis(5);

  /** A cursor that was caught up this recently has few new changes. */
  private static final long MAX_TAIL_AGE_NANOS = Duration.ofSeconds(1).toNanos();

  private record IdleCursor(ChangeCursor cursor, boolean isSmall, long dueNanos) {}

  private final ChangeFetcher fetcher;
  private final TableRouter router;
  private final EventLoop loop;
  private final CallerScope scope;
  private final ChangeQuery.Mode mode;
  private final int maxPageCount;
  private final Predicate<ChangeStreamPage> admission;
  private final Map<ByteString, ChangeCursor> cursorsByStartKey = new TreeMap<>(KeyRange.KEY_ORDER);

  /** The start keys of the cursors that have never been caught up. */
  private final Set<ByteString> laggingStartKeys = new HashSet<>();

  /** The cursors that wait for the next poll, by due time. */
  private final Queue<IdleCursor> idleCursors = new ArrayDeque<>();

  /** The cursors that wait for a request of their own. */
  private final Deque<ChangeCursor> backlogCursors = new ArrayDeque<>();

  private List<ChangeStreamPage> pages = new ArrayList<>();

  /** Its table id and stream id. A seek takes them from its first attempt. */
  private ChangeTokenContent stream;

  private boolean wasStreamReplaced;

  /** The schema with the most restarts among those of the pages. */
  private @Nullable TableSchema newestSchema;

  private int runningCount;
  private int runningBacklogCount;
  private @Nullable CompletableFuture<List<ChangeStreamPage>> pendingPages;
  private EventLoop.@Nullable ScheduledTask timer;
  private @Nullable Throwable failure;

  private final PageBuffer<ChangeBatch> batchBuffer;
  private final PageBuffer<List<ChangeStreamPage>> pageBuffer;

  public ChangePoller(
      ChangeFetcher fetcher,
      ChangeTokenContent start,
      ChangeQuery.Mode mode,
      int maxPageCount,
      Predicate<ChangeStreamPage> admission,
      CallerScope scope) {
    this.fetcher = fetcher;
    this.router = fetcher.router;
    this.loop = router.context.loop;
    this.scope = scope;
    this.mode = mode;
    this.maxPageCount = maxPageCount;
    this.admission = admission;
    batchBuffer =
        PageBuffer.createWithoutRetries(
            router.context, () -> awaitPages().thenApply(this::createBatch));
    pageBuffer = PageBuffer.createWithoutRetries(router.context, this::awaitPages);
    stream = start.toBuilder().clearCursors().build();
    start.getCursorsList().forEach(cursor -> addCursor(cursor, /* isLagging= */ true));
  }

  /** Returns the oldest or the latest token of {@code range}. */
  public static CompletableFuture<ChangeToken> seekToken(
      ChangeFetcher fetcher, KeyRange range, ChangeQuery.Mode mode, CallerScope scope) {
    if (range.isEmpty()) {
      throw new InvalidRequestException("the key range " + range + " is empty");
    }
    ChangeTokenContent start =
        ChangeTokenContent.newBuilder()
            .addCursors(ChangeCursor.newBuilder().setStartKey(range.start()).setEndKey(range.end()))
            .build();
    var poller =
        new ChangePoller(fetcher, start, mode, DEFAULT_MAX_PAGE_COUNT, page -> true, scope);
    // The first attempt takes the stream from a cached schema, which may be outdated.
    return poller
        .awaitCaughtUp()
        .exceptionallyCompose(
            failure ->
                poller.wasStreamReplaced
                    ? seekToken(fetcher, range, mode, scope)
                    : CompletableFuture.failedFuture(failure));
  }

  @Override
  public CompletableFuture<ChangeBatch> readNextBatch() {
    return startRead(batchBuffer);
  }

  @Override
  public CompletableFuture<List<ChangeStreamPage>> readNextPages() {
    return startRead(pageBuffer);
  }

  @SuppressWarnings("UndefinedEquals") // The futures are compared by identity.
  private <T> CompletableFuture<T> startRead(PageBuffer<T> buffer) {
    CompletableFuture<T> read = buffer.takePage();
    router.context.timedResults.add(read);
    Futures.handleOutcome(read, (result, readFailure) -> router.context.timedResults.remove(read));
    if (router.context.isClosed()) {
      read.completeExceptionally(new RequestRefusedException(ClientContext.CLOSED_MESSAGE));
    }
    return read;
  }

  private CompletableFuture<ChangeToken> awaitCaughtUp() {
    return awaitPages()
        .thenComposeAsync(
            unused -> laggingStartKeys.isEmpty() ? completedFuture(createToken()) : awaitCaughtUp(),
            loop);
  }

  private ChangeBatch createBatch(List<ChangeStreamPage> batchPages) {
    var changes = new ArrayList<Change>();
    batchPages.forEach(page -> changes.addAll(page.decodeChanges()));
    return new ChangeBatch(
        Collections.unmodifiableList(changes), createToken(), laggingStartKeys.isEmpty());
  }

  private ChangeToken createToken() {
    return new ChangeToken(stream).withCursors(cursorsByStartKey.values());
  }

  private CompletableFuture<List<ChangeStreamPage>> awaitPages() {
    var result = new CompletableFuture<List<ChangeStreamPage>>();
    pendingPages = result;
    handleTimer();
    return result;
  }

  /** Requests pages only while none waits, which bounds their number. */
  private void handleTimer() {
    if (pages.isEmpty() && failure == null) {
      requestDuePages();
    }
    if (pages.isEmpty() && failure == null) {
      IdleCursor next = idleCursors.peek();
      setTimer(next == null ? null : Duration.ofNanos(next.dueNanos - loop.getMonotonicNanos()));
    } else {
      completeRead();
    }
  }

  private void setTimer(@Nullable Duration delay) {
    if (timer != null) {
      timer.cancel();
    }
    timer = delay == null || pendingPages == null ? null : loop.schedule(delay, this::handleTimer);
  }

  private void requestDuePages() {
    long nowNanos = loop.getMonotonicNanos();
    while (!idleCursors.isEmpty() && idleCursors.element().dueNanos - nowNanos <= 0) {
      IdleCursor idle = idleCursors.remove();
      if (idle.isSmall && nowNanos - idle.dueNanos < MAX_TAIL_AGE_NANOS) {
        requestPage(idle.cursor, /* isSmall= */ true);
      } else {
        backlogCursors.add(idle.cursor);
      }
    }
    while (failure == null && runningBacklogCount < maxPageCount && !backlogCursors.isEmpty()) {
      requestPage(backlogCursors.remove(), /* isSmall= */ false);
    }
  }

  private void requestPage(ChangeCursor cursor, boolean isSmall) {
    runningCount++;
    runningBacklogCount += isSmall ? 0 : 1;
    ChangeQuery query = ChangeQuery.newBuilder().setCursor(cursor).setMode(mode).build();
    Futures.handleOutcome(
        fetcher
            .readPage(query, isSmall, this::checkStream, scope)
            .thenCompose(this::refreshHistory),
        (page, readFailure) -> {
          runningCount--;
          runningBacklogCount -= isSmall ? 0 : 1;
          if (readFailure != null) {
            failure = readFailure;
          } else if (page.result().getIsExpired()) {
            failure =
                createExpiryError(
                    "changes of the keys %s after position=%d have expired"
                        .formatted(KeyRange.of(cursor), ChangeKeys.getWatermark(cursor)));
          } else if (!tryAdvanceHistory(page.schema().getMessage())) {
            failure =
                createExpiryError(
                    "the cluster has returned to a copy that lacks changes before the token");
          } else if (admission.test(page)) {
            pages.add(page);
          } else {
            // The read ends, so that its caller can reserve memory before the next request.
            backlogCursors.addFirst(cursor);
            completeRead();
            return;
          }
          if (failure != null || runningCount == 0) {
            completeRead();
          } else if (pages.size() == 1) {
            setTimer(BATCH_DELAY);
          }
        });
  }

  private void completeRead() {
    CompletableFuture<List<ChangeStreamPage>> result = pendingPages;
    pendingPages = null;
    setTimer(null);
    if (result != null && failure != null) {
      result.completeExceptionally(failure);
    } else if (result != null) {
      List<ChangeStreamPage> batchPages = pages;
      pages = new ArrayList<>();
      batchPages.forEach(this::advanceCursor);
      result.complete(batchPages);
    }
  }

  private void advanceCursor(ChangeStreamPage page) {
    ChangeCursor next = page.result().getCursor();
    boolean wasLagging = laggingStartKeys.contains(next.getStartKey());
    page.findRemainder().ifPresent(remainder -> addDividedCursor(remainder, wasLagging));
    cursorsByStartKey.put(next.getStartKey(), next);
    boolean isCaughtUp = page.result().getIsCaughtUp();
    if (isCaughtUp) {
      laggingStartKeys.remove(next.getStartKey());
    }
    if (mode == ChangeQuery.Mode.READ && page.hasBacklog()) {
      backlogCursors.add(next);
    } else if (mode == ChangeQuery.Mode.READ || !isCaughtUp) {
      long nowNanos = loop.getMonotonicNanos();
      idleCursors.add(
          new IdleCursor(
              next, isCaughtUp, nowNanos + ChangePageReader.computePollDelay(nowNanos).toNanos()));
    }
  }

  /** Divides {@code cursor} at the cached region boundaries, so that its regions start together. */
  private void addDividedCursor(ChangeCursor cursor, boolean isLagging) {
    ChangeCursor remainder = cursor;
    for (byte[] boundary;
        (boundary = router.locator.findNextBoundary(remainder.getStartKey().toByteArray()))
            != null; ) {
      ByteString key = ByteString.copyFrom(boundary);
      if (!KeyRange.of(remainder).contains(key)) {
        break;
      }
      addCursor(remainder.toBuilder().setEndKey(key).build(), isLagging);
      remainder = remainder.toBuilder().setStartKey(key).build();
    }
    addCursor(remainder, isLagging);
  }

  private void addCursor(ChangeCursor cursor, boolean isLagging) {
    cursorsByStartKey.put(cursor.getStartKey(), cursor);
    backlogCursors.add(cursor);
    if (isLagging) {
      laggingStartKeys.add(cursor.getStartKey());
    }
  }

  private void checkStream(Schema schema) {
    if (stream.getStreamId() == 0) {
      stream =
          ChangeTokenContent.newBuilder()
              .setTableId(schema.getTableId())
              .setStreamId(schema.requireChangeStreamId())
              .build();
    } else if (stream.getTableId() != schema.getTableId()
        || stream.getStreamId() != schema.requireChangeStreamId()) {
      wasStreamReplaced = true;
      throw createExpiryError("it belongs to another table, or to a stream that was disabled");
    }
    // A token has a history from its first page on. A lowered start can rise again after that.
    long startMicros =
        stream.getHistoriesCount() == 0 ? schema.getMessage().getChangeStreamStartMicros() : 0;
    if (stream.getStartPosition() != 0 && stream.getStartPosition() < startMicros) {
      throw createExpiryError(
          "its start at position=%d precedes that of the stream, %s"
              .formatted(
                  stream.getStartPosition(),
                  startMicros == StreamHistories.PENDING_START_MICROS
                      ? "which is being enabled"
                      : "at position=" + startMicros));
    }
  }

  /**
   * A schema with fewer restarts than the token is outdated, or that of a copy. Only the master's
   * schema tells which.
   */
  private CompletableFuture<ChangeStreamPage> refreshHistory(ChangeStreamPage page) {
    int restartCount = page.schema().getMessage().getRestartCount();
    if (newestSchema != null
        || stream.getHistoriesList().stream()
            .allMatch(history -> history.getRestartCount() <= restartCount)) {
      return completedFuture(page);
    }
    return router
        .locator
        .fetchSchemaFromMaster()
        .thenApply(
            current -> {
              if (current.getTableId() == stream.getTableId()) {
                tryAdvanceHistory(current);
              }
              return page;
            });
  }

  /** Returns false unless a page under {@code schema} continues the changes that have been read. */
  private boolean tryAdvanceHistory(TableSchema schema) {
    if (newestSchema != null
        && StreamHistories.continuesHistory(
            newestSchema, StreamHistories.getCurrentHistory(schema))) {
      return true;
    }
    if (!stream.getHistoriesList().stream()
        .allMatch(history -> StreamHistories.continuesHistory(schema, history))) {
      return false;
    }
    newestSchema = schema;
    stream = StreamHistories.advanceHistory(stream, schema);
    return true;
  }

  private InvalidRequestException createExpiryError(String cause) {
    return new InvalidRequestException(
        InvalidRequestException.Reason.EXPIRED_CHANGE_TOKEN,
        "the change token cannot resume table '%s': %s".formatted(router.tableName, cause));
  }
}
