package io.regionstore.gateway;

import static io.regionstore.runtime.StoreException.checkArgument;

import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.ReadRowsResponse;
import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.stub.ServerCallStreamObserver;
import io.regionstore.client.Row;
import io.regionstore.client.ScanPage;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.StoreException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@code ReadRows}. It takes the next page only when the transport has accepted all
 * responses of the previous one, so a slow caller holds a bounded number of pages. A caller that
 * has stopped reading while other calls wait for memory loses its stream.
 */
final class ReadRowsCall {
  /** The parts of a row set that are read concurrently. */
  static final int MAX_OPEN_READER_COUNT = 8;

  private final ReadPlan plan;
  private final ReadResources resources;
  private final ReadPermits permits;
  private final boolean isReverse;
  private final ServerCallStreamObserver<ReadRowsResponse> observer;
  private final Context context = Context.current();
  private final ConnectionUsage usage = RequestTracer.getCurrentTracer().getConnectionUsage();
  private final Deque<RangeBatchReader> readers = new ArrayDeque<>();

  /** Encodes only when the transport is ready, so that the many objects of a response die young. */
  private final ChunkEncoder encoder = new ChunkEncoder();

  private final Runnable permitWaiter = this::handleFirstPermit;
  private @Nullable ReadRowsResponse progressResponse;
  private EventLoop.@Nullable ScheduledTask stallCheck;
  private long latestResponseNanos;
  private long remainingRowCount;
  private int permitCount;
  private int prefetchPermitCount;
  private boolean isRunning;
  private boolean isClosed;

  ReadRowsCall(
      ReadPlan plan,
      ReadResources resources,
      ReadRowsRequest request,
      ServerCallStreamObserver<ReadRowsResponse> observer) {
    checkArgument(request.getRowsLimit() >= 0, "rows_limit is negative");
    this.plan = plan;
    this.resources = resources;
    this.permits = resources.permits();
    this.isReverse = request.getReversed();
    this.observer = observer;
    this.remainingRowCount = request.getRowsLimit() == 0 ? Long.MAX_VALUE : request.getRowsLimit();
  }

  void start() {
    observer.setOnCancelHandler(this::closeCall);
    observer.setOnReadyHandler(this::continueCall);
    permits.acquirePermit(usage, permitWaiter);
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
    readers.forEach(RangeBatchReader::closeReader);
    readers.clear();
    encoder.discardRows();
    plan.discardRanges();
    if (stallCheck != null) {
      stallCheck.cancel();
    }
    permits.removeWaiter(usage, permitWaiter);
    permits.releasePermits(usage, permitCount + prefetchPermitCount);
    permitCount = 0;
    prefetchPermitCount = 0;
  }

  /** Runs until the call ends, or has to wait for a permit, a page or the caller. */
  private void continueCall() {
    if (isRunning) {
      return;
    }
    isRunning = true;
    try {
      while (!isClosed && permitCount > 0) {
        if (!observer.isReady()) {
          scheduleStallCheck();
          return;
        } else if (progressResponse != null || encoder.hasNextResponse()) {
          sendNextResponse();
        } else if (!takeNextPage()) {
          return;
        }
      }
    } catch (RuntimeException failure) {
      failCall(failure);
    } finally {
      isRunning = false;
    }
  }

  private void failCall(RuntimeException failure) {
    closeCall();
    Calls.sendFailure(observer, failure);
  }

  private void sendNextResponse() {

    observer.onNext(progressResponse != null ? progressResponse : encoder.encodeNextResponse());
    progressResponse = null;
    latestResponseNanos = resources.loop().getMonotonicNanos();
  }

  private void scheduleStallCheck() {
    if (stallCheck == null) {
      stallCheck =
          resources.loop().schedule(resources.stallTimeout().dividedBy(4), this::checkStall);
    }
  }

  private void checkStall() {
    stallCheck = null;
    if (observer.isReady()) {
      return;
    }
    long stallNanos = resources.loop().getMonotonicNanos() - latestResponseNanos;
    boolean hasWaitingReads = resources.memory().hasWaitingReads() || permits.hasWaiters();
    if (stallNanos < resources.stallTimeout().toNanos() || !hasWaitingReads) {
      scheduleStallCheck();
      return;
    }
    failCall(
        new StoreException(
            ErrorCode.UNAVAILABLE,
            "the caller has read no response for %d ms, and other reads wait for memory"
                .formatted(TimeUnit.NANOSECONDS.toMillis(stallNanos))));
  }

  /** Returns false if the call has to wait for a page. */
  private boolean takeNextPage() {
    if (!readers.isEmpty() && readers.getFirst().isFinished()) {
      readers.removeFirst().closeReader();
    }
    while (remainingRowCount > 0 && plan.hasNextReader() && tryReserveReader()) {
      readers.addLast(
          new RangeBatchReader(
              plan,
              resources.memory(),
              usage,
              resources.loop(),
              remainingRowCount,
              this::resumeCall));
      readers.getLast().startBatch();
    }
    if (remainingRowCount == 0 || readers.isEmpty()) {
      closeCall();
      observer.onCompleted();
      return true;
    }
    ScanPage page = readers.getFirst().pollPage();
    if (page != null) {
      acceptPage(page);
    }
    return page != null;
  }

  private boolean tryReserveReader() {
    if (readers.size() == permitCount
        && permitCount < MAX_OPEN_READER_COUNT
        && permits.tryAcquireExtraPermit(usage)) {
      permitCount++;
    }
    return readers.size() < permitCount;
  }

  /** Returns how many further pages the first reader may hold. No other reader calls it. */
  private int reservePrefetchPermits() {
    while (prefetchPermitCount < MAX_OPEN_READER_COUNT && permits.tryAcquireExtraPermit(usage)) {
      prefetchPermitCount++;
    }
    return prefetchPermitCount;
  }

  private void resumeCall() {
    context.run(this::continueCall);
  }

  private void acceptPage(ScanPage page) {
    List<Row> rows = page.rows().subList(0, (int) Math.min(page.rows().size(), remainingRowCount));
    remainingRowCount -= rows.size();
    if (remainingRowCount > 0) {
      readers.getFirst().prefetchPages(this::reservePrefetchPermits);
    }
    if (!rows.isEmpty()) {
      encoder.addRows(rows);
    } else if (!page.isLast() && FeatureInterceptor.getFeatures().getLastScannedRowResponses()) {
      reportProgress(ByteString.copyFrom(page.resumeKey()));
    }
  }

  /** Lets a caller that retries skip the rows that the filter has rejected. */
  private void reportProgress(ByteString resumeKey) {
    ByteString lastScannedKey = isReverse ? resumeKey : RowSets.findPredecessor(resumeKey);
    if (!lastScannedKey.isEmpty()) {
      progressResponse = ReadRowsResponse.newBuilder().setLastScannedRowKey(lastScannedKey).build();
    }
  }
}
