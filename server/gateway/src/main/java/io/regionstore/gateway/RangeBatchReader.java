package io.regionstore.gateway;

import io.regionstore.client.Row;
import io.regionstore.client.ScanPage;
import io.regionstore.protocol.KeyRange;
import io.regionstore.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads consecutive keys or ranges of a row set as one scan. Their first pages share one request
 * per server. A longer range continues with full pages.
 *
 * <p>The size of a page is unknown until it arrives. One that does not fit in memory is discarded,
 * and read again when it is the next to send and its size has been reserved.
 */
final class RangeBatchReader {
  /** The read of the first page of a range. */
  private final class RangeRead {
    final KeyRange range;
    final PageReservation reservation = new PageReservation(memory, usage);

    /** The size of this page or of the preceding one in its range, or 0 if it is unknown. */
    long pageBytes;

    @Nullable ScanPage page;
    @Nullable Throwable failure;
    @Nullable CompletableFuture<Void> request;
    boolean isAwaitingMemory;
    boolean isContinuation;

    RangeRead(KeyRange range) {
      this.range = range;
    }

    boolean needsRequest() {
      return page == null && failure == null && request == null && !isAwaitingMemory;
    }

    long getExpectedBytes() {
      return pageBytes > 0 ? pageBytes : latestPageBytes;
    }
  }

  private final ReadPlan plan;
  private final GatewayMemory memory;
  private final ConnectionUsage usage;
  private final Executor loop;
  private final long maxRowCount;
  private final Runnable progressListener;
  private final List<RangeRead> remainingReads = new ArrayList<>();

  /** The memory of the rows that {@link #pollPage} has returned last. */
  private final List<PageReservation> returnedReservations = new ArrayList<>();

  /** The read that the call is waiting for. Every other one is a prefetch. */
  private @Nullable RangeRead awaitedRead;

  private long latestPageBytes;

  /** {@code progressListener} runs whenever a request has ended. */
  RangeBatchReader(
      ReadPlan plan,
      GatewayMemory memory,
      ConnectionUsage usage,
      Executor loop,
      long maxRowCount,
      Runnable progressListener) {
    this.plan = plan;
    this.memory = memory;
    this.usage = usage;
    this.loop = loop;
    this.maxRowCount = maxRowCount;
    this.progressListener = progressListener;
  }

  /** Requests the first pages of the plan's next batch. */
  void startBatch() {
    plan.takeNextBatch().forEach(range -> remainingReads.add(new RangeRead(range)));
    sendRequest(List.copyOf(remainingReads));
  }

  boolean isFinished() {
    return remainingReads.isEmpty();
  }

  /**
   * Releases the previous result, and returns the next rows, or null if they have not arrived.
   * Throws the failure of their request.
   */
  @Nullable ScanPage pollPage() {
    releaseReturnedRows();
    RangeRead firstRead = remainingReads.getFirst();
    if (firstRead.page == null) {
      awaitedRead = firstRead;
    }
    if (firstRead.needsRequest()) {
      firstRead.isAwaitingMemory = true;
      firstRead.reservation.acquireBytes(
          firstRead.getExpectedBytes(), loop, () -> sendRequest(List.of(firstRead)));
    }
    if (firstRead.failure != null) {
      throw new CompletionException(firstRead.failure);
    }
    return firstRead.page == null ? null : takeRows();
  }

  /**
   * Requests the next page, as far as memory is free. {@code prefetchReserver} returns how many
   * pages of later ranges may be requested too.
   */
  void prefetchPages(IntSupplier prefetchReserver) {
    List<RangeRead> prefetchedReads =
        remainingReads.stream()
            .filter(read -> read.page == null || read.isContinuation)
            .limit(remainingReads.size() > 1 ? 1L + prefetchReserver.getAsInt() : 1)
            .toList();
    for (RangeRead read : prefetchedReads) {
      if (read.needsRequest()
          && read.reservation.tryResize(read.getExpectedBytes(), /* isPrefetch= */ true)) {
        sendRequest(List.of(read));
      }
    }
  }

  /** Cancels all requests, and releases all pages. */
  void closeReader() {
    releaseReturnedRows();
    while (!remainingReads.isEmpty()) {
      RangeRead read = remainingReads.removeFirst();
      read.page = null;
      cancelRead(read);
    }
  }

  private void sendRequest(List<RangeRead> reads) {
    CompletableFuture<Void> request =
        plan.readFirstPages(
            reads.stream().map(read -> read.range).toList(),
            maxRowCount,
            (page, index) -> acceptPage(reads.get(index), page));
    for (RangeRead read : reads) {
      read.isAwaitingMemory = false;
      read.request = request;
    }
    Futures.handleOutcome(
        request, _ -> progressListener.run(), failure -> handleFailure(reads, request, failure));
  }

  private void acceptPage(RangeRead read, ScanPage page) {
    latestPageBytes = PageReservation.estimatePageBytes(page);
    read.pageBytes = latestPageBytes;
    if (read.reservation.tryResize(read.pageBytes, /* isPrefetch= */ !read.equals(awaitedRead))) {
      read.page = page;
      read.request = null;
      if (!page.isLast()) {
        addContinuation(read, page);
      }
    } else {
      cancelRead(read);
    }
  }

  private void addContinuation(RangeRead read, ScanPage page) {
    var continuation = new RangeRead(plan.getRemainingRange(read.range, page));
    continuation.pageBytes = read.pageBytes;
    continuation.isContinuation = true;
    remainingReads.add(remainingReads.indexOf(read) + 1, continuation);
  }

  /** Also cancels the other reads of the same request, which are then repeated separately. */
  private static void cancelRead(RangeRead read) {
    read.reservation.releaseBytes();
    if (read.request != null) {
      read.request.cancel(false);
    }
  }

  @SuppressWarnings("ReferenceEquality") // A future identifies its request.
  private void handleFailure(
      List<RangeRead> reads, CompletableFuture<Void> request, Throwable failure) {
    for (RangeRead read : reads) {
      if (read.request == request) {
        read.request = null;
        read.failure = request.isCancelled() ? null : failure;
      }
    }
    progressListener.run();
  }

  /** Removes the leading pages that have arrived, and returns them as one. */
  private ScanPage takeRows() {
    var rows = new ArrayList<Row>();
    byte[] resumeKey = {};
    while (!remainingReads.isEmpty() && remainingReads.getFirst().page != null) {
      RangeRead read = remainingReads.removeFirst();
      ScanPage page = Objects.requireNonNull(read.page);
      read.page = null;
      returnedReservations.add(read.reservation);
      rows.addAll(page.rows());
      resumeKey = page.resumeKey();
    }
    return new ScanPage(rows, resumeKey);
  }

  private void releaseReturnedRows() {
    returnedReservations.forEach(PageReservation::releaseBytes);
    returnedReservations.clear();
  }
}
