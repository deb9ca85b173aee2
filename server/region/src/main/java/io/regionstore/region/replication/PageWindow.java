package io.regionstore.region.replication;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Limits the backlog pages that one host requests from one source, to about what their link
 * delivers in a few seconds. Owned by the event loop.
 */
final class PageWindow {
  private static final int INITIAL_PAGE_COUNT = 2;
  private static final int MAX_PAGE_COUNT = 32;
  private static final Duration MAX_FAST_RESPONSE_TIME = Duration.ofSeconds(1);
  private static final Duration MIN_SLOW_RESPONSE_TIME = Duration.ofMillis(2500);

  private final Executor loop;
  private final Queue<CompletableFuture<Boolean>> waiters = new ArrayDeque<>();
  private int maxPageCount = INITIAL_PAGE_COUNT;
  private int pageCount;
  private long lastPageBytes;

  PageWindow(Executor loop) {
    this.loop = loop;
  }

  /** Completes with false, and grants nothing, if another request fails during the wait. */
  CompletableFuture<Boolean> acquirePermit() {
    var grant = new CompletableFuture<Boolean>();
    waiters.add(grant);
    grantPermits();
    return grant;
  }

  void releasePermit() {
    pageCount--;
    loop.execute(this::grantPermits);
  }

  long getLastPageBytes() {
    return lastPageBytes;
  }

  void recordResponse(Duration responseTime, long pageBytes) {
    lastPageBytes = pageBytes;
    if (responseTime.compareTo(MIN_SLOW_RESPONSE_TIME) >= 0) {
      halveLimit();
    } else if (responseTime.compareTo(MAX_FAST_RESPONSE_TIME) <= 0 && !waiters.isEmpty()) {
      maxPageCount = Math.min(MAX_PAGE_COUNT, maxPageCount + 1);
    }
  }

  void halveLimit() {
    maxPageCount = Math.max(1, maxPageCount / 2);
  }

  /** The waiters of an unreachable server would otherwise each hold a permit until its timeout. */
  void recordFailure() {
    maxPageCount = 1;
    List<CompletableFuture<Boolean>> cancelled = List.copyOf(waiters);
    waiters.clear();
    cancelled.forEach(waiter -> waiter.complete(false));
  }

  private void grantPermits() {
    while (pageCount < maxPageCount && !waiters.isEmpty()) {
      pageCount++;
      waiters.remove().complete(true);
    }
  }
}
