package io.regionstore.region.replication;

import io.regionstore.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Limits the backlog pages that one host requests from one source, to about what their link
 * delivers in a few seconds. Owned by the event loop.
 */
final class PageWindow {
  private static final int INITIAL_PAGE_COUNT = 2;
  private static final int MAX_PAGE_COUNT = 32;
  private static final Duration MAX_FAST_RESPONSE_TIME = Duration.ofSeconds(1);
  static final Duration MIN_SLOW_RESPONSE_TIME = Duration.ofMillis(2500);

  /** A short page is fast on a slow link too, so only the absence of slow ones ends that state. */
  private static final Duration SLOW_STATE_DURATION = Duration.ofMinutes(1);

  private final EventLoop loop;
  private final Queue<CompletableFuture<Boolean>> waiters = new ArrayDeque<>();
  private int maxPageCount = INITIAL_PAGE_COUNT;
  private int pageCount;
  private long lastPageBytes;
  private long slowUntilNanos;
  private boolean hasFailed;

  PageWindow(EventLoop loop) {
    this.loop = loop;
    slowUntilNanos = loop.getMonotonicNanos();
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

  /** Returns whether any page may need longer on the link than the ordinary timeout. */
  boolean mayBeSlow() {
    return hasFailed || slowUntilNanos - loop.getMonotonicNanos() > 0;
  }

  void recordResponse(Duration responseTime, long pageBytes) {
    hasFailed = false;
    lastPageBytes = pageBytes;
    if (responseTime.compareTo(MIN_SLOW_RESPONSE_TIME) >= 0) {
      slowUntilNanos = loop.getMonotonicNanos() + SLOW_STATE_DURATION.toNanos();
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
    hasFailed = true;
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
