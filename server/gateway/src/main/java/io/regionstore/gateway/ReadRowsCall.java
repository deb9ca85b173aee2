package io.regionstore.gateway;

import static io.regionstore.runtime.StoreException.checkArgument;

import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.ReadRowsResponse;
import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.stub.ServerCallStreamObserver;
import io.regionstore.client.PageReader;
import io.regionstore.client.Row;
import io.regionstore.client.ScanPage;
import io.regionstore.runtime.Futures;
import io.regionstore.security.Right;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One call of {@code ReadRows}. It takes the next page only when the transport has accepted all
 * responses of the previous one, so a slow caller holds a bounded number of pages. The caller's
 * right is checked again before each response, so a revocation ends the stream.
 */
final class ReadRowsCall {
  /**
   * The parts of a row set that are read concurrently. Each has one page in flight or in memory.
   */
  static final int MAX_OPEN_READER_COUNT = 8;

  private record PendingPage(PageReader reader, CompletableFuture<ScanPage> page) {
    PendingPage(PageReader reader) {
      this(reader, reader.readPage());
    }
  }

  private final ReadPlan plan;
  private final ReadPermits permits;
  private final boolean isReverse;
  private final ServerCallStreamObserver<ReadRowsResponse> observer;
  private final Context context = Context.current();
  private final Deque<PendingPage> pendingPages = new ArrayDeque<>();

  /** Encoded only when the transport is ready, so that the many objects of a response die young. */
  private final Deque<Row> pendingRows = new ArrayDeque<>();

  private final Deque<ReadRowsResponse> responses = new ArrayDeque<>();
  private final Runnable permitWaiter = this::handleFirstPermit;
  private long remainingRowCount;
  private int permitCount;
  private int prefetchPermitCount;
  private boolean isAwaitingPage;
  private boolean isClosed;

  ReadRowsCall(
      ReadPlan plan,
      ReadPermits permits,
      ReadRowsRequest request,
      ServerCallStreamObserver<ReadRowsResponse> observer) {
    checkArgument(request.getRowsLimit() >= 0, "rows_limit is negative");
    this.plan = plan;
    this.permits = permits;
    this.isReverse = request.getReversed();
    this.observer = observer;
    this.remainingRowCount = request.getRowsLimit() == 0 ? Long.MAX_VALUE : request.getRowsLimit();
  }

  void start() {
    observer.setOnCancelHandler(this::closeCall);
    observer.setOnReadyHandler(this::continueCall);
    permits.acquirePermit(permitWaiter);
  }

  private void handleFirstPermit() {
    permitCount = 1;
    if (isClosed) {
      closeCall();
    } else {
      context.run(this::continueCall);
    }
  }

  private void closeCall() {
    isClosed = true;
    permits.removeWaiter(permitWaiter);
    permits.releasePermits(permitCount + prefetchPermitCount);
    permitCount = 0;
    prefetchPermitCount = 0;
  }

  /** Runs until the call ends, or has to wait for a permit, a page or the caller. */
  private void continueCall() {
    try {
      while (!isClosed
          && permitCount > 0
          && !isAwaitingPage
          && (!hasOutput() || observer.isReady())) {
        if (!hasOutput()) {
          takeNextPage();
        } else if (responses.isEmpty()) {
          encodePendingRows();
        } else {
          AccessInterceptor.getCurrentRights().checkRight(Right.READ, plan.getTableName());
          observer.onNext(responses.removeFirst());
        }
      }
    } catch (RuntimeException failure) {
      closeCall();
      Calls.sendFailure(observer, failure);
    }
  }

  private boolean hasOutput() {
    return !responses.isEmpty() || !pendingRows.isEmpty();
  }

  /** Encodes rows until they fill a response. */
  private void encodePendingRows() {
    var encoder = new ChunkEncoder(responses::addLast);
    while (responses.isEmpty() && !pendingRows.isEmpty()) {
      Row row = pendingRows.removeFirst();
      encoder.encodeRow(row.getKey(), row.getCells());
    }
    encoder.flushResponse();
  }

  private void takeNextPage() {
    while (remainingRowCount > 0 && plan.hasNextReader() && tryReserveReader()) {
      pendingPages.addLast(
          new PendingPage(plan.openNextReader(remainingRowCount, this::reservePrefetchPermits)));
    }
    if (remainingRowCount == 0 || pendingPages.isEmpty()) {
      closeCall();
      observer.onCompleted();
    } else if (pendingPages.getFirst().page().isDone()) {
      acceptPage(pendingPages.removeFirst());
    } else {
      isAwaitingPage = true;
      Futures.handleOutcome(pendingPages.getFirst().page(), _ -> resumeCall(), _ -> resumeCall());
    }
  }

  private boolean tryReserveReader() {
    if (pendingPages.size() == permitCount
        && permitCount < MAX_OPEN_READER_COUNT
        && permits.tryAcquireExtraPermit()) {
      permitCount++;
    }
    return pendingPages.size() < permitCount;
  }

  /** Returns how many further pages the first reader may hold. No other reader calls it. */
  private int reservePrefetchPermits() {
    while (prefetchPermitCount < MAX_OPEN_READER_COUNT && permits.tryAcquireExtraPermit()) {
      prefetchPermitCount++;
    }
    return prefetchPermitCount;
  }

  private void resumeCall() {
    isAwaitingPage = false;
    context.run(this::continueCall);
  }

  private void acceptPage(PendingPage completedPage) {
    ScanPage page = completedPage.page().join();
    List<Row> rows = page.rows().subList(0, (int) Math.min(page.rows().size(), remainingRowCount));
    remainingRowCount -= rows.size();
    if (!page.isLast() && remainingRowCount > 0) {
      pendingPages.addFirst(new PendingPage(completedPage.reader()));
    }
    if (!rows.isEmpty()) {
      pendingRows.addAll(rows);
    } else if (!page.isLast() && FeatureInterceptor.getFeatures().getLastScannedRowResponses()) {
      reportProgress(ByteString.copyFrom(page.resumeKey()));
    }
  }

  /** Lets a caller that retries skip the rows that the filter has rejected. */
  private void reportProgress(ByteString resumeKey) {
    ByteString lastScannedKey = isReverse ? resumeKey : RowSets.findPredecessor(resumeKey);
    if (!lastScannedKey.isEmpty()) {
      responses.addLast(ReadRowsResponse.newBuilder().setLastScannedRowKey(lastScannedKey).build());
    }
  }
}
