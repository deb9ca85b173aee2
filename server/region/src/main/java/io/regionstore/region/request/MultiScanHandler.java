package io.regionstore.region.request;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.MultiScanRequest;
import io.regionstore.protocol.MultiScanResponse;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.protocol.SlowRequest;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Rejections;
import io.regionstore.region.core.RequestTrace;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.ReadContext;
import io.regionstore.storage.WouldBlockException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Serves one page of each of many scans, under the rules of {@link ReadHandler}.
 *
 * <p>A response covers a prefix of the scans, which ends at a bound on time, bytes or block loads.
 * The client requests the rest again. See journal/decisions/multi-range-scans.md.
 */
public final class MultiScanHandler {
  private static final int RESPONSE_TARGET_BYTES = 1 << 20;
  private static final int MAX_PAGE_COUNT = 1_000;

  /** Bounds the blocks that one attempt loads, which the request retains until its response. */
  private static final int MAX_BLOCKED_PAGE_COUNT = 32;

  /** A larger page may hold a row whose memory the request gives up while it waits. */
  private static final int MAX_KEPT_PAGE_BYTES = 64 << 10;

  private final HostContext host;
  private final RequestRouter router;
  private final RequestRunner runner;
  private final ReadHandler readHandler;

  public MultiScanHandler(
      HostContext host, RequestRouter router, RequestRunner runner, ReadHandler readHandler) {
    this.host = host;
    this.router = router;
    this.runner = runner;
    this.readHandler = readHandler;
  }

  public CompletableFuture<MultiScanResponse> scanRanges(MultiScanRequest request) {
    ByteString firstKey =
        request.getScansCount() == 0
            ? ByteString.EMPTY
            : ReadHandler.getFirstBound(request.getScans(0));
    RequestTrace trace =
        host.statistics().startTrace(SlowRequest.Kind.MULTI_SCAN, request.getTableId(), firstKey);
    return runner.runScheduled(
        trace,
        request.getScansCount() > DataMethods.MAX_SMALL_ROW_COUNT
            || request.getSelection().hasFilter(),
        request::getSerializedSize,
        MultiScanHandler::rejectScans,
        new ReadStep(request, trace, host.log().awaitReadBarrier()));
  }

  private static MultiScanResponse rejectScans(Rejection rejection) {
    return MultiScanResponse.newBuilder().addRejections(rejection).build();
  }

  private final class ReadStep implements RequestRunner.Step<MultiScanResponse> {
    private final MultiScanRequest request;
    private final RequestTrace trace;
    private CompletableFuture<Void> barrier;

    /** Never grows, so that an attempt after a block miss starts no loads for further scans. */
    private int maxPageCount;

    /** By index, the pages that an attempt after a block miss need not read again. */
    private final Map<Integer, ScanResponse> keptPages = new HashMap<>();

    /** The newest log entry that {@link #keptPages} may depend on. */
    private long keptLsn;

    ReadStep(MultiScanRequest request, RequestTrace trace, CompletableFuture<Void> barrier) {
      this.request = request;
      this.trace = trace;
      this.barrier = barrier;
      this.maxPageCount = Math.min(request.getScansCount(), MAX_PAGE_COUNT);
    }

    @Override
    public CompletableFuture<MultiScanResponse> runStep(ReadContext context) {
      ReadHandler.resetNewestLsn(context);
      MultiScanResponse response = readPages(context);
      int rejectedCount =
          response.getRejectionsList().stream().mapToInt(Rejection::getRowIndexesCount).sum();
      return rejectedCount == response.getPagesCount()
          ? router.rejectOrHoldRequest(trace, response, response.getRejectionsList())
          : readHandler.holdResponse(response, barrier, context, MultiScanHandler::rejectScans);
    }

    private MultiScanResponse readPages(ReadContext context) {
      MultiScanResponse.Builder response = MultiScanResponse.newBuilder();
      var rejections = new Rejections();
      var loads = new ArrayList<CompletableFuture<Void>>();
      long costBytes = 0;
      for (int index = 0; index < maxPageCount; index++) {
        long previousLsn = context.getNewestLsn();
        try {
          ScanResponse keptPage = keptPages.get(index);
          ScanResponse page = keptPage == null ? readPage(index, context) : keptPage;
          if (page.hasRejection()) {
            rejections.add(index, page.getRejection());
            page = ScanResponse.getDefaultInstance();
          } else if (page.getSerializedSize() <= MAX_KEPT_PAGE_BYTES) {
            keptPages.put(index, page);
          }
          response.addPages(page);
          costBytes += page.getSerializedSize();
        } catch (WouldBlockException blocked) {
          context.restoreNewestLsn(previousLsn);
          loads.add(blocked.awaitReady());
        }
        costBytes += context.takeFilterCostBytes();
        if (costBytes >= RESPONSE_TARGET_BYTES
            || loads.size() >= MAX_BLOCKED_PAGE_COUNT
            || (!loads.isEmpty() && context.isAtLoadLimit())
            || runner.isStepBudgetSpent()) {
          maxPageCount = index + 1;
        }
      }
      keptLsn = Math.max(keptLsn, context.getNewestLsn());
      context.restoreNewestLsn(keptLsn);
      barrier = readHandler.extendBarrier(barrier, request.getTableId());
      if (!loads.isEmpty()) {
        throw new WouldBlockException(Futures.awaitAll(loads));
      }
      return response.addAllRejections(rejections.toList()).build();
    }

    private ScanResponse readPage(int index, ReadContext context) {
      // The caller's right has been checked only for the table of the enclosing request.
      ScanRequest scan =
          request.getScans(index).toBuilder()
              .setTableId(request.getTableId())
              .setSchemaVersion(request.getSchemaVersion())
              .setSelection(request.getSelection())
              .build();
      try {
        return readHandler.readPage(scan, context);
      } catch (StoreException failure) {
        return ScanResponse.newBuilder()
            .setRejection(Rejections.createFromFailure(failure))
            .build();
      }
    }
  }
}
