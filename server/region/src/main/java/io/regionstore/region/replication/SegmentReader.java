package io.regionstore.region.replication;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.client.ChangeStreamPage;
import io.regionstore.protocol.ChangeCursor;
import io.regionstore.protocol.ChangeKeys;
import io.regionstore.protocol.ReplicaClock;
import io.regionstore.protocol.ReplicaSource;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.request.ReplicaAccess;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.WeightedSemaphore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads the pages of one segment, one at a time, within the source's {@link PageWindow} and the
 * memory of the process. A page's size is unknown until it arrives, so one that does not fit is
 * discarded, and read again once its bytes are reserved.
 *
 * <p>After a failure, a request without data probes the source, and holds neither a permit nor
 * memory. If that succeeds, the link may just be slow, so the next page gets a long timeout.
 */
final class SegmentReader {
  /** Only a large row makes a page larger. Those have a budget of their own. */
  private static final long MAX_ORDINARY_PAGE_BYTES = 4 << 20;

  interface PageHandler {
    /** Completes with whether the next page should follow at once. */
    CompletableFuture<Boolean> handlePage(ChangeStreamPage page, ReplicaClock requestTime);
  }

  private final HostContext host;
  private final EventLoop loop;
  private final Replicator replicator;
  private final ReplicaAccess replica;
  private long discardedPageBytes;
  private boolean needsProbe;
  private boolean needsLongTimeout;

  SegmentReader(HostContext host, Replicator replicator, ReplicaAccess replica) {
    this.host = host;
    this.loop = host.environment().getEventLoop();
    this.replicator = replicator;
    this.replica = replica;
  }

  /**
   * Completes with the result of {@code handler}, or with true if it has no page for it yet. {@code
   * isSmall} tells that the cursor was caught up a moment ago.
   */
  CompletableFuture<Boolean> readPage(ChangeCursor cursor, boolean isSmall, PageHandler handler) {
    if (needsProbe) {
      return probeSource(cursor);
    }
    PageWindow window = replicator.getWindow(getSource());
    if (isSmall) {
      return requestPage(cursor, /* isSmall= */ true, window, /* reserved= */ null, handler);
    }
    return window
        .acquirePermit()
        .thenCompose(
            isGranted -> {
              if (!isGranted) {
                needsProbe = true;
                return completedFuture(true);
              }
              return Futures.invoke(() -> reserveAndRequestPage(cursor, window, handler))
                  .whenComplete((_, _) -> window.releasePermit());
            });
  }

  private CompletableFuture<Boolean> probeSource(ChangeCursor cursor) {
    ReplicaSource source = getSource();
    ChangeCursor beyondHead =
        cursor.toBuilder()
            .clearCopyKey()
            .setNextChangeKey(ChangeKeys.createFirstKey(Long.MAX_VALUE))
            .build();
    return replicator
        .getClients()
        .getClient(source)
        .readSourcePage(source, beyondHead, /* isSmall= */ true, /* isLinkSlow= */ false)
        .thenApply(
            _ -> {
              needsProbe = false;
              return true;
            });
  }

  private CompletableFuture<Boolean> reserveAndRequestPage(
      ChangeCursor cursor, PageWindow window, PageHandler handler) {
    long expectedBytes =
        discardedPageBytes == 0 && window.getLastPageBytes() > MAX_ORDINARY_PAGE_BYTES
            ? window.getLastPageBytes()
            : discardedPageBytes;
    if (expectedBytes == 0) {
      return requestPage(cursor, /* isSmall= */ false, window, /* reserved= */ null, handler);
    }
    WeightedSemaphore.Reservation reserved = selectBudget(expectedBytes).createReservation(window);
    var grant = new CompletableFuture<Void>();
    reserved.acquireBytes(expectedBytes, loop, () -> grant.complete(null));
    return grant
        .thenCompose(_ -> requestPage(cursor, /* isSmall= */ false, window, reserved, handler))
        .whenComplete((_, _) -> reserved.releaseBytes());
  }

  private CompletableFuture<Boolean> requestPage(
      ChangeCursor cursor,
      boolean isSmall,
      PageWindow window,
      WeightedSemaphore.@Nullable Reservation reserved,
      PageHandler handler) {
    ReplicaSource source = getSource();
    SourceClients clients = replicator.getClients();
    ReplicaClock requestTime = ReplicaAccess.readClock(host);
    long startNanos = loop.getMonotonicNanos();
    boolean isLinkSlow = needsLongTimeout || window.mayBeSlow();
    return (isLinkSlow ? clients.getLongTimeoutClient(source) : clients.getClient(source))
        .readSourcePage(source, cursor, isSmall, isLinkSlow)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                needsProbe = true;
                needsLongTimeout = true;
                window.recordFailure();
              }
            })
        .thenCompose(
            page -> {
              Duration responseTime = Duration.ofNanos(loop.getMonotonicNanos() - startNanos);
              needsLongTimeout = responseTime.compareTo(PageWindow.MIN_SLOW_RESPONSE_TIME) >= 0;
              long pageBytes =
                  (long) page.result().getChanges().size() + page.result().getCopiedRows().size();
              if (!isSmall) {
                window.recordResponse(responseTime, pageBytes);
              }
              discardedPageBytes = 0;
              if (pageBytes == 0 || (reserved != null && reserved.tryGrowTo(pageBytes))) {
                return handler.handlePage(page, requestTime);
              }
              WeightedSemaphore.Reservation added = selectBudget(pageBytes).createReservation();
              if (!added.tryGrowTo(pageBytes)) {
                discardedPageBytes = pageBytes;
                window.halveLimit();
                return completedFuture(true);
              }
              return Futures.invoke(() -> handler.handlePage(page, requestTime))
                  .whenComplete((_, _) -> added.releaseBytes());
            });
  }

  private WeightedSemaphore selectBudget(long pageBytes) {
    return pageBytes > MAX_ORDINARY_PAGE_BYTES
        ? host.processBudgets().largeReplicaPages
        : host.processBudgets().replicaPages;
  }

  private ReplicaSource getSource() {
    return replica.requireSchema().getReplicaSource();
  }
}
