package io.regionstore.region.request;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.GetRequest;
import io.regionstore.protocol.GetResponse;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.protocol.SlowRequest;
import io.regionstore.protocol.TableSchema;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.OverloadCause;
import io.regionstore.region.core.Region;
import io.regionstore.region.core.Rejections;
import io.regionstore.region.core.RequestTrace;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.ReadContext;
import io.regionstore.storage.WouldBlockException;
import io.regionstore.storage.row.Retention;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Serves gets and scans.
 *
 * <p>A read runs without waiting for the log, but its response is held back until every entry that
 * it consulted is durable and a read barrier, sent after the request arrived, has shown that no
 * other server can have taken its region over.
 */
public final class ReadHandler {
  /** Bounds the responses that wait for a stalled log. */
  private static final long MAX_HELD_BYTES = 64 << 20;

  private static final long BYTES_PER_HELD_RESPONSE = 1 << 10;
  private static final int GET_RESPONSE_TARGET_BYTES = 1 << 20;
  private static final int MAX_KEYS_PER_GET_RESPONSE = 1_000;

  /** A dashboard waits for a skip scan, and each further page costs it a read barrier. */
  private static final Duration SKIP_SCAN_BUDGET = Duration.ofMillis(4);

  private final HostContext host;
  private final long maxHeldBytes;
  private final RequestRouter router;
  private final RequestRunner runner;
  private long heldBytes;

  public ReadHandler(HostContext host, RequestRouter router, RequestRunner runner) {
    this.host = host;
    this.maxHeldBytes = host.getShardLimitBytes(MAX_HELD_BYTES);
    this.router = router;
    this.runner = runner;
  }

  public CompletableFuture<GetResponse> get(GetRequest request) {
    CompletableFuture<Void> barrier = host.log().awaitReadBarrier();
    ByteString firstKey = request.getKeysCount() == 0 ? ByteString.EMPTY : request.getKeys(0);
    var keyCount = new AtomicInteger(Math.min(request.getKeysCount(), MAX_KEYS_PER_GET_RESPONSE));
    RequestTrace trace =
        host.statistics().startTrace(SlowRequest.Kind.GET, request.getTableId(), firstKey);
    return runner.runScheduled(
        trace,
        request.getKeysCount() > DataMethods.MAX_SMALL_ROW_COUNT,
        request::getSerializedSize,
        ReadHandler::rejectGet,
        context -> {
          resetNewestLsn(context);
          GetResponse response = readRows(request, keyCount, context);
          return isOnlyOpening(response)
              ? router.rejectOrHoldRequest(trace, response, response.getRejectionsList())
              : holdResponse(
                  response,
                  extendBarrier(barrier, request.getTableId()),
                  context,
                  ReadHandler::rejectGet);
        });
  }

  public CompletableFuture<ScanResponse> scan(ScanRequest request) {
    CompletableFuture<Void> barrier = host.log().awaitReadBarrier();
    RequestTrace trace =
        host.statistics()
            .startTrace(SlowRequest.Kind.SCAN, request.getTableId(), getFirstBound(request));
    return runner.runScheduled(
        trace,
        isBulkScan(request),
        request::getSerializedSize,
        ReadHandler::rejectScan,
        context -> {
          resetNewestLsn(context);
          if (request.getMaxSeriesRowCount() > 0 && !request.hasAggregate()) {
            runner.setBulkBudget(context, SKIP_SCAN_BUDGET);
          }
          ScanResponse page = readPage(request, context);
          return page.hasRejection()
              ? router.rejectOrHoldRequest(trace, page, List.of(page.getRejection()))
              : holdResponse(
                  page,
                  extendBarrier(barrier, request.getTableId()),
                  context,
                  ReadHandler::rejectScan);
        });
  }

  /** Lowers {@code maxKeyCount} at the load limit, so that later attempts load no further rows. */
  private GetResponse readRows(GetRequest request, AtomicInteger maxKeyCount, ReadContext context) {
    RequestRouter.Routes routes =
        router.getReadRoutes(request.getTableId(), request.getSchemaVersion());
    ClusterTimes times = host.cluster().getClusterTimes();
    GetResponse.Builder response = GetResponse.newBuilder();
    var rejections = new Rejections();
    var loads = new ArrayList<CompletableFuture<Void>>();
    int keyCount = maxKeyCount.get();
    long responseBytes = 0;
    for (int index = 0; index < keyCount && responseBytes < GET_RESPONSE_TARGET_BYTES; index++) {
      byte[] key = request.getKeys(index).toByteArray();
      Region region = routes.findServingRegion(key, false);
      ByteString cells = ByteString.EMPTY;
      if (region == null || isOverloaded()) {
        rejections.add(
            index, region == null ? routes.createRejection(key, false) : createOverloadRejection());
      } else if (region.getRangeLocks().rejectsRead(request.getKeys(index))) {
        rejections.add(index, Rejections.RANGE_LOCKED);
      } else {
        try {
          long previousLsn = context.getNewestLsn();
          cells =
              UnsafeByteOperations.unsafeWrap(
                  ExpiryCheck.readRow(
                      region.getStore(),
                      key,
                      request.getSelection(),
                      routes.getSchema(),
                      times,
                      context));
          if (discardReadIfItAwaitsSpace(context, previousLsn)) {
            cells = ByteString.EMPTY;
            rejections.add(index, Rejections.createOverloaded(OverloadCause.DISK_FULL));
          } else {
            region.getLoad().recordOperation(key, 0, key.length);
            host.statistics().recordRowRead(request.getTableId(), key);
          }
        } catch (WouldBlockException blocked) {
          loads.add(blocked.awaitReady());
          if (context.isAtLoadLimit()) {
            maxKeyCount.set(index + 1);
            break;
          }
        } catch (StoreException exception) {
          rejections.add(index, Rejections.createFromFailure(exception));
        }
      }
      if (request.getSelection().getIsKeysOnly() && !cells.isEmpty()) {
        response.addRows(ByteString.EMPTY).addPresentRowIndexes(index);
      } else {
        response.addRows(cells);
      }
      responseBytes += cells.size() + context.takeFilterCostBytes();
      if (index + 1 < keyCount && runner.isStepBudgetSpent()) {
        break; // The client requests the remaining keys again.
      }
    }
    if (!loads.isEmpty()) {
      throw new WouldBlockException(Futures.awaitAll(loads));
    }
    return response.addAllRejections(rejections.toList()).build();
  }

  ScanResponse readPage(ScanRequest request, ReadContext context) {
    return readPage(request, host.cluster().getClusterTimeMicros(), context);
  }

  /** Applies age limits at {@code timeMicros}, which is not before the erasure time. */
  ScanResponse readPage(ScanRequest request, long timeMicros, ReadContext context) {
    RequestRouter.Routes routes =
        router.getReadRoutes(request.getTableId(), request.getSchemaVersion());
    boolean isReverse = request.getIsReverse();
    byte[] firstBound = getFirstBound(request).toByteArray();
    Region region = routes.findServingRegion(firstBound, isReverse);
    if (region == null || isOverloaded()) {
      Rejection rejection =
          region == null
              ? routes.createRejection(firstBound, isReverse)
              : createOverloadRejection();
      return ScanResponse.newBuilder().setRejection(rejection).build();
    }
    long previousLsn = context.getNewestLsn();
    ClusterTimes times = host.cluster().getClusterTimes();
    ScanResponse page =
        ExpiryCheck.scanPage(
            region.getStore(),
            restrictPageSize(request),
            routes.getSchema(),
            timeMicros,
            times,
            context);
    if (page.hasRejection()) {
      return page;
    }
    if (region.getRangeLocks().rejectsPage(request, page)) {
      return ScanResponse.newBuilder().setRejection(Rejections.RANGE_LOCKED).build();
    }
    if (discardReadIfItAwaitsSpace(context, previousLsn)) {
      return rejectScan(Rejections.createOverloaded(OverloadCause.DISK_FULL));
    }
    region.getLoad().recordScanPage(firstBound, context.getPageRowCount());
    host.statistics().recordScanPage(request.getTableId(), page, context.getPageRowCount());
    return page;
  }

  /**
   * A long page saves requests and barriers. It would delay small requests, take long under a
   * filter, and leave less of {@link #maxHeldBytes} to other scans. Aggregates and skip scans yield
   * by themselves.
   */
  private ScanRequest restrictPageSize(ScanRequest request) {
    return request.getAllowsLongPage()
            && ((runner.isRunningBesideSmallRequests()
                    && !request.hasAggregate()
                    && request.getMaxSeriesRowCount() == 0)
                || request.getSelection().hasFilter()
                || heldBytes > maxHeldBytes / 4)
        ? request.toBuilder().clearAllowsLongPage().build()
        : request;
  }

  /** A filter can make a scan examine any number of rows, whatever its limit. */
  private static boolean isBulkScan(ScanRequest request) {
    return request.getMaxRowCount() <= 0
        || request.getMaxRowCount() > DataMethods.MAX_SMALL_ROW_COUNT
        || request.getSelection().hasFilter()
        || request.hasAggregate();
  }

  static ByteString getFirstBound(ScanRequest request) {
    return request.getIsReverse() ? request.getEndKey() : request.getStartKey();
  }

  /**
   * Returns the barrier for a read that has just run. Under an age limit, that of its arrival does
   * not suffice: the server may have been fenced since, and the limit relaxed.
   */
  CompletableFuture<Void> extendBarrier(CompletableFuture<Void> arrivalBarrier, long tableId) {
    TableSchema schema = host.cluster().findSchema(tableId);
    return schema != null && Retention.hasAgeLimit(schema)
        ? CompletableFuture.allOf(arrivalBarrier, ClockCheck.verifyRead(host))
        : arrivalBarrier;
  }

  /** {@code createRejection} replaces a response that would wait for disk space. */
  <T extends MessageLite> CompletableFuture<T> holdResponse(
      T response,
      CompletableFuture<Void> barrier,
      ReadContext context,
      Function<Rejection, T> createRejection) {
    var held = new HeldResponse<>(response);
    long lsn = context.getNewestLsn();
    Futures.handleOutcome(
        barrier.thenCompose(_ -> host.log().awaitDurable(lsn)),
        _ -> held.sendResponse(UnaryOperator.identity()),
        _ ->
            held.sendResponse(
                _ -> {
                  if (host.isRunning()) {
                    return createRejection.apply(
                        Rejections.createOverloaded("the time has jumped ahead during the read"));
                  }
                  throw new StoreException(
                      ErrorCode.UNAVAILABLE, "the server was fenced during the read");
                }));
    if (!held.result.isDone() && !host.log().awaitDurable(lsn).isDone()) {
      scheduleSpaceCheck(held, lsn, createRejection);
    }
    return held.result;
  }

  private <T extends MessageLite> void scheduleSpaceCheck(
      HeldResponse<T> held, long lsn, Function<Rejection, T> createRejection) {
    EventLoop.ScheduledTask check =
        host.environment()
            .getEventLoop()
            .schedule(
                RequestRunner.SPACE_CHECK_INTERVAL,
                () -> {
                  if (awaitsSpace(lsn)) {
                    held.sendResponse(
                        _ ->
                            createRejection.apply(
                                Rejections.createOverloaded(OverloadCause.DISK_FULL)));
                  } else {
                    scheduleSpaceCheck(held, lsn, createRejection);
                  }
                });
    var _ = held.result.whenComplete((_, _) -> check.cancel());
  }

  /**
   * Starts an attempt, which consults the memtable entries of all its rows again. The LSN of an
   * earlier attempt would hide a waiting row from {@link #discardReadIfItAwaitsSpace}.
   */
  static void resetNewestLsn(ReadContext context) {
    context.restoreNewestLsn(0);
  }

  /** That wait has no bound, and held responses would exclude the reads of other rows. */
  private boolean discardReadIfItAwaitsSpace(ReadContext context, long previousLsn) {
    if (context.getNewestLsn() == previousLsn || !awaitsSpace(context.getNewestLsn())) {
      return false;
    }
    context.restoreNewestLsn(previousLsn);
    return true;
  }

  private boolean awaitsSpace(long lsn) {
    return host.log().isOutOfSpace() && !host.log().awaitDurable(lsn).isDone();
  }

  private static GetResponse rejectGet(Rejection rejection) {
    return GetResponse.newBuilder().addRejections(rejection).build();
  }

  private static ScanResponse rejectScan(Rejection rejection) {
    return ScanResponse.newBuilder().setRejection(rejection).build();
  }

  private static boolean isOnlyOpening(GetResponse response) {
    return response.getRejectionsCount() == 1
        && response.getRejections(0).getIsOpening()
        && response.getRejections(0).getRowIndexesCount() == response.getRowsCount();
  }

  boolean isOverloaded() {
    return heldBytes > maxHeldBytes;
  }

  private static Rejection createOverloadRejection() {
    return Rejections.createOverloaded(OverloadCause.PENDING_READS);
  }

  /** Counts in {@link #heldBytes}, and retains its response, until the first outcome. */
  private final class HeldResponse<T extends MessageLite> {
    final CompletableFuture<T> result = new CompletableFuture<>();
    private final long sizeBytes;
    private @Nullable T response;

    HeldResponse(T response) {
      this.response = response;
      sizeBytes = BYTES_PER_HELD_RESPONSE + response.getSerializedSize();
      heldBytes += sizeBytes;
    }

    void sendResponse(UnaryOperator<T> transform) {
      T current = response;
      if (current != null) {
        response = null;
        heldBytes -= sizeBytes;
        Futures.forward(
            Futures.invoke(() -> CompletableFuture.completedFuture(transform.apply(current))),
            result);
      }
    }
  }
}
