package io.regionstore.region.request;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.CompletedOperations;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.SlowRequest;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.OverloadCause;
import io.regionstore.region.core.Region;
import io.regionstore.region.core.Rejections;
import io.regionstore.region.core.RequestTrace;
import io.regionstore.region.core.WriteAdmission;
import io.regionstore.rpc.CurrentCaller;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.Memtable;
import io.regionstore.storage.ReadContext;
import io.regionstore.storage.WouldBlockException;
import io.regionstore.storage.row.Bytes;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Serves batches of unconditional row mutations. */
public final class WriteHandler {
  private static final int PREFETCH_ROW_COUNT = 32;
  private static final int MIN_STAGED_BYTES = 2 << 20;
  private static final int MAX_REQUEST_BYTES = 2 * Limits.MAX_MUTATION_BYTES;

  /**
   * A delete of some versions, or a write to a row near its size limit, logs the cells that remain:
   * about 64 MiB at most. A batch takes no further row once it exceeds its request by this much, so
   * that the log can replay its entry.
   */
  private static final int MAX_EXPANSION_BYTES = 16 << 20;

  /**
   * Bounds the requests in progress, which a retry storm on cold deduplication records would
   * accumulate.
   */
  private static final long MAX_HELD_BYTES = 128 << 20;

  private final HostContext host;
  private final long maxHeldBytes;
  private final RequestRouter router;
  private final RequestRunner runner;
  private final WriteAdmission admission;
  private final RowApplier applier;
  private final RequestPresorter presorter;
  private final RowEntryCursor entry = new RowEntryCursor();
  private final RowEntryCursor lookahead = new RowEntryCursor();
  private long heldBytes;

  /** Excludes large requests, which may wait for other shards and have a budget of the process. */
  private long heldSmallBytes;

  public WriteHandler(
      HostContext host,
      RequestRouter router,
      RequestRunner runner,
      WriteAdmission admission,
      RowApplier applier,
      RequestPresorter presorter) {
    this.host = host;
    this.maxHeldBytes = host.getShardLimitBytes(MAX_HELD_BYTES);
    this.router = router;
    this.runner = runner;
    this.admission = admission;
    this.applier = applier;
    this.presorter = presorter;
  }

  /** Releases the entries of {@code request} once it has applied them. */
  public CompletableFuture<WriteResponse> write(WriteRequest request) {
    Limits.checkLength("write request", request.length(), MAX_REQUEST_BYTES);
    if (heldSmallBytes > maxHeldBytes || heldBytes > MAX_HELD_BYTES) {
      return completedFuture(
          createRejection(Rejections.createOverloaded(OverloadCause.PENDING_WRITES)));
    }
    if (admission.isLogTooSlow(CurrentCaller.getCaller().timeoutNanos())) {
      return completedFuture(createRejection(Rejections.createOverloaded(OverloadCause.LOG_DELAY)));
    }
    return admission.runWithinPayloadBudget(
        request.length(), this::createRejection, () -> startWrite(request));
  }

  private CompletableFuture<WriteResponse> startWrite(WriteRequest request) {
    boolean needsSort = inspectEntries(request);
    RequestTrace trace = startTrace(request);
    int length = request.length();
    int smallLength = length > WriteAdmission.MAX_SMALL_PAYLOAD_BYTES ? 0 : length;
    heldSmallBytes += smallLength;
    heldBytes += length;
    return ClockCheck.runMutations(
            host,
            request.tableId(),
            this::createRejection,
            () ->
                needsSort
                    ? presorter
                        .sortWrite(request)
                        .thenCompose(sorted -> scheduleWrite(sorted, trace))
                    : stageAndScheduleWrite(request, trace))
        .whenComplete(
            (_, _) -> {
              heldBytes -= length;
              heldSmallBytes -= smallLength;
              clearCursors();
            });
  }

  /** The cursors would keep the array of the last request reachable. */
  private void clearCursors() {
    entry.reset(Bytes.EMPTY, 0, 0);
    lookahead.reset(Bytes.EMPTY, 0, 0);
  }

  /**
   * Applies all rows of {@code request} as one log entry, or rejects them all. The rows have the
   * form of the log, have no operation id, and lie in one region.
   */
  public CompletableFuture<WriteResponse> writeAtomically(WriteRequest request) {
    Limits.checkLength("write request", request.length(), MAX_REQUEST_BYTES);
    RequestRouter.Routes routes = router.getRoutes(request.tableId(), request.schemaVersion());
    var rows = new RowEntryCursor();
    rows.reset(request.entries(), 0, request.length());
    if (!rows.advance()) {
      return completedFuture(createResponse(List.of()));
    }
    Region region = routes.findServingRegion(rows.copyKey(), /* isReverse= */ false);
    if (region == null) {
      return completedFuture(createRejection(routes.createRejection(rows.copyKey(), false)));
    }
    Rejection rejection = admission.checkHost();
    if (rejection != null) {
      return completedFuture(createRejection(rejection));
    }
    try {
      applier.applyAtomically(region, routes.getSchema(), request);
    } catch (StoreException failure) {
      return completedFuture(createRejection(Rejections.createFromFailure(failure)));
    }
    return applier.respondWhenDurable(createResponse(List.of()));
  }

  public void markOperationsCompleted(CompletedOperations completed) {
    List<Region> regions = host.regions().getRanges(completed.getTableId()).getValues();
    if (!regions.isEmpty()) {
      // A table's flush writes this region last, so it has each memtable that a flush still reads.
      regions
          .getLast()
          .getMemtables()
          .forEach(memtable -> memtable.markOperationsCompleted(completed));
    }
  }

  private RequestTrace startTrace(WriteRequest request) {
    entry.reset(request.entries(), 0, request.length());
    boolean hasRow = entry.advance();
    ByteString firstKey =
        hasRow
            ? ByteString.copyFrom(entry.getArray(), entry.getKeyOffset(), entry.getKeyLength())
            : ByteString.EMPTY;
    RequestTrace trace =
        host.statistics().startTrace(SlowRequest.Kind.WRITE, request.tableId(), firstKey);
    if (hasRow && entry.getClientId() != RowEntryCursor.NO_CLIENT_ID) {
      trace.setClientId(entry.getClientId());
    }
    return trace;
  }

  /** A large row goes to the log in fragments first, if small requests would wait behind it. */
  private CompletableFuture<WriteResponse> stageAndScheduleWrite(
      WriteRequest request, RequestTrace trace) {
    if (request.length() < MIN_STAGED_BYTES
        || !runner.isContended()
        || !isServedSingleRow(request)) {
      return scheduleWrite(request, trace);
    }
    // The log may read the array until the entry is durable, so it must not return to the pool.
    var unpooled =
        new WriteRequest(
            request.tableId(), request.schemaVersion(), request.entries(), request.length());
    return host.log()
        .runWithDictionary(
            request.entries(), request.length(), () -> scheduleWrite(unpooled, trace));
  }

  private boolean isServedSingleRow(WriteRequest request) {
    entry.reset(request.entries(), 0, request.length());
    return entry.advance()
        && entry.getLength() == request.length()
        && admission.canStageWrite(request.length())
        && router
                .getRoutes(request.tableId(), request.schemaVersion())
                .findServingRegion(entry.copyKey(), /* isReverse= */ false)
            != null;
  }

  private CompletableFuture<WriteResponse> scheduleWrite(WriteRequest request, RequestTrace trace) {
    boolean isBulk = request.length() >= DataMethods.LARGE_WRITE_BYTES;
    return runner.runScheduled(
        trace,
        isBulk,
        request::length,
        this::createRejection,
        new Batch(
            request,
            isBulk,
            runner::isStepBudgetSpent,
            () ->
                trace.getCaller().isExpired(host.environment().getEventLoop().getMonotonicNanos()),
            rejections -> router.getHeldRequests().shouldHold(trace, rejections)));
  }

  private WriteResponse createRejection(Rejection rejection) {
    return createResponse(List.of(rejection));
  }

  private WriteResponse createResponse(List<Rejection> rejections) {
    return WriteResponse.newBuilder()
        .addAllRejections(rejections)
        .setUptimeMicros(host.cluster().getUptimeMicros())
        .setRequestIntervalMicros((int) (host.log().getRequestIntervalNanos() / 1_000))
        .build();
  }

  /**
   * Returns whether a row needs the {@link RequestPresorter}. Throws {@code INVALID_ARGUMENT} for a
   * malformed request, before any of its rows is applied.
   */
  private boolean inspectEntries(WriteRequest request) {
    boolean needsSort = false;
    entry.reset(request.entries(), 0, request.length());
    for (int rowCount = 1; entry.advance(); rowCount++) {
      Limits.checkElementCount("rows in a write request", rowCount);
      needsSort = needsSort || RequestPresorter.needsSort(entry);
    }
    return needsSort;
  }

  private @Nullable Rejection applyRow(
      RequestRouter.Routes routes, @Nullable Rejection hostRejection, ReadContext context) {
    Region region =
        routes.findServingRegion(entry.getArray(), entry.getKeyOffset(), entry.getKeyLength());
    if (region == null) {
      return routes.createRejection(entry.copyKey(), false);
    }
    if (region
        .getRangeLocks()
        .rejectsWrite(entry.getArray(), entry.getKeyOffset(), entry.getKeyLength())) {
      return Rejections.RANGE_LOCKED;
    }
    Rejection rejection =
        hostRejection != null
            ? hostRejection
            : admission.checkRegion(region, entry.getClientId(), entry.getOperationTimeNanos());
    if (rejection == null) {
      applier.applyEntry(region, routes.getSchema(), entry, context);
    }
    return rejection;
  }

  private ByteBuffer wrapKey() {
    return ByteBuffer.wrap(entry.getArray(), entry.getKeyOffset(), entry.getKeyLength());
  }

  /**
   * The progress of one request. A pass, which takes one or more steps, applies the rows that need
   * no block load. Another pass follows the loads. Each key keeps its order.
   *
   * <p>The passes cover a window of rows, which ends where the request reaches its load limit. The
   * blocks of a completed window are released before the next one starts.
   */
  private final class Batch implements RequestRunner.Step<WriteResponse> {
    private final WriteRequest request;
    private final boolean isBulk;
    private final BooleanSupplier shouldYield;
    private final BooleanSupplier isExpired;
    private final Predicate<List<Rejection>> shouldHold;
    private final BitSet appliedRows = new BitSet();

    /** The rejections of the completed windows. */
    private final Rejections finalRejections = new Rejections();

    private int windowStartIndex;
    private int windowStartOffset;
    private int windowEndOffset;

    // The state of the current pass.
    private final Map<ByteBuffer, CompletableFuture<Void>> loadsByKey = new HashMap<>();
    private Rejections rejections = new Rejections();
    private int nextIndex;
    private int nextOffset;

    Batch(
        WriteRequest request,
        boolean isBulk,
        BooleanSupplier shouldYield,
        BooleanSupplier isExpired,
        Predicate<List<Rejection>> shouldHold) {
      this.shouldHold = shouldHold;
      this.isBulk = isBulk;
      this.request = request;
      this.shouldYield = shouldYield;
      this.isExpired = isExpired;
      this.windowEndOffset = request.length();
    }

    @Override
    public boolean hasPartialEffect() {
      return !appliedRows.isEmpty();
    }

    @Override
    public @Nullable CompletableFuture<WriteResponse> runStep(ReadContext context) {
      applier.beginBatch(request.tableId());
      try {
        applyRows(context);
      } finally {
        applier.endBatch();
      }
      if (nextOffset < windowEndOffset) {
        return null;
      }
      if (!loadsByKey.isEmpty()) {
        CompletableFuture<Void> loads = Futures.awaitAll(loadsByKey.values());
        resetPass();
        throw new WouldBlockException(loads);
      }
      boolean isOnlyWindow = windowEndOffset - windowStartOffset == request.length();
      if (appliedRows.isEmpty() && isOnlyWindow && shouldHold.test(rejections.toList())) {
        resetPass();
        throw router.getHeldRequests().holdRequest();
      }
      finalRejections.addAll(rejections);
      if (windowEndOffset < request.length()) {
        context.releaseBlocks();
        startNextWindow();
        return null;
      }

      request.releaseEntries();
      WriteResponse response = createResponse(finalRejections.toList());
      if (finalRejections.hasInvalidRow()) {
        return applier.respondAsRead(response);
      }
      return appliedRows.isEmpty()
          ? completedFuture(response)
          : applier.respondWhenDurable(response);
    }

    /** Reads the clock only once for a group of cheap rows. */
    private boolean shouldYieldAfter(int rowCount) {
      return rowCount > 0
          && (rowCount % PREFETCH_ROW_COUNT == 0 || applier.wasEntryCostly())
          && shouldYield.getAsBoolean();
    }

    private void startNextWindow() {
      windowStartIndex = nextIndex;
      windowStartOffset = nextOffset;
      windowEndOffset = request.length();
      resetPass();
    }

    private void resetPass() {
      loadsByKey.clear();
      rejections = new Rejections();
      nextIndex = windowStartIndex;
      nextOffset = windowStartOffset;
    }

    private void applyRows(ReadContext context) {
      RequestRouter.Routes routes = router.getRoutes(request.tableId(), request.schemaVersion());
      Rejection hostRejection =
          isBulk && runner.isContended()
              ? admission.checkHostForYieldingWrite()
              : admission.checkHost();
      if (isExpired.getAsBoolean()) {
        // The client may have sent later mutations of the remaining rows.
        hostRejection = Rejections.createOverloaded(OverloadCause.DEADLINE);
      }
      entry.reset(request.entries(), nextOffset, request.length() - nextOffset);
      lookahead.reset(request.entries(), nextOffset, request.length() - nextOffset);
      Memtable memtable =
          hostRejection == null ? host.regions().findActiveMemtable(request.tableId()) : null;
      for (int rowCount = 0;
          nextOffset < windowEndOffset && entry.advance() && !shouldYieldAfter(rowCount);
          rowCount++) {
        if (rowCount % PREFETCH_ROW_COUNT == 0 && memtable != null) {
          memtable.prefetchKeys(lookahead, PREFETCH_ROW_COUNT);
        }
        int index = nextIndex++;
        nextOffset += entry.getLength();
        if (appliedRows.get(index)
            || (!loadsByKey.isEmpty() && loadsByKey.containsKey(wrapKey()))) {
          continue;
        }
        if (hostRejection == null
            && applier.getBatchBytes() > request.length() + MAX_EXPANSION_BYTES) {
          hostRejection =
              Rejections.createOverloaded("earlier rows of the request have filled its log entry");
        }
        try {
          Rejection rejection = applyRow(routes, hostRejection, context);
          if (rejection == null) {
            appliedRows.set(index);
          } else {
            rejections.add(index, rejection);
          }
        } catch (WouldBlockException blocked) {
          loadsByKey.put(wrapKey(), blocked.awaitReady());
          if (context.isAtLoadLimit()) {
            windowEndOffset = nextOffset;
          }
        } catch (StoreException exception) {
          rejections.add(index, Rejections.createFromFailure(exception));
        }
      }
    }
  }
}
