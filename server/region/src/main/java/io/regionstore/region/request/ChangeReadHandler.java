package io.regionstore.region.request;

import static io.regionstore.runtime.StoreException.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.regionstore.metadata.ChangeHistories;
import io.regionstore.protocol.ChangeCursor;
import io.regionstore.protocol.ChangeCursors;
import io.regionstore.protocol.ChangeHistory;
import io.regionstore.protocol.ChangeKeys;
import io.regionstore.protocol.ChangeQuery;
import io.regionstore.protocol.ChangeResult;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.ReadChangesRequest;
import io.regionstore.protocol.ReadChangesResponse;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.Replicas;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.protocol.SlowRequest;
import io.regionstore.protocol.TableSchema;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.OverloadCause;
import io.regionstore.region.core.Region;
import io.regionstore.region.core.Rejections;
import io.regionstore.region.core.RequestTrace;
import io.regionstore.region.maintenance.WatermarkAdvancer;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.ChangePage;
import io.regionstore.storage.ChangeStorage;
import io.regionstore.storage.MemtableChangeReader;
import io.regionstore.storage.ReadContext;
import io.regionstore.storage.WouldBlockException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Serves stateless pages of a change stream. A page ends at the region's watermark or earlier, and
 * its response waits for the log and a read barrier.
 */
public final class ChangeReadHandler {
  private static final int MAX_QUERY_COUNT = 4_096;

  /** A query whose result needs the sources of {@code region}. */
  private record PendingRead(
      ChangeQuery query,
      ChangeResult.Builder result,
      Region region,
      ChangePage page,
      boolean isHeadVisible) {
    boolean isSeek() {
      return query.getMode() == ChangeQuery.Mode.SEEK_OLDEST;
    }

    /** The files' lowest position usually suffices for a seek, so its first page opens none. */
    boolean needsFiles() {
      return !isSeek() || !query.getCursor().getNextChangeKey().isEmpty();
    }
  }

  private final HostContext host;
  private final RequestRouter router;
  private final RequestRunner runner;
  private final ReadHandler readHandler;
  private final WatermarkAdvancer watermarks;

  public ChangeReadHandler(
      HostContext host,
      RequestRouter router,
      RequestRunner runner,
      ReadHandler readHandler,
      WatermarkAdvancer watermarks) {
    this.host = host;
    this.router = router;
    this.runner = runner;
    this.readHandler = readHandler;
    this.watermarks = watermarks;
  }

  public CompletableFuture<ReadChangesResponse> readChanges(ReadChangesRequest request) {
    checkArgument(
        request.getQueriesCount() > 0 && request.getQueriesCount() <= MAX_QUERY_COUNT,
        "a request must have 1 to " + MAX_QUERY_COUNT + " change queries");
    request.getQueriesList().forEach(ChangeReadHandler::validateQuery);
    RequestTrace trace =
        host.statistics()
            .startTrace(
                SlowRequest.Kind.SCAN,
                request.getTableId(),
                request.getQueries(0).getCursor().getStartKey());
    return runner.runScheduled(
        trace,
        /* isBulk= */ true,
        request::getSerializedSize,
        ChangeReadHandler::createRejection,
        new Execution(request, trace));
  }

  private static void validateQuery(ChangeQuery query) {
    ChangeCursor cursor = query.getCursor();
    KeyRange range = KeyRange.of(cursor);
    if (range.isEmpty()
        || query.getMode() == ChangeQuery.Mode.UNRECOGNIZED
        || (cursor.hasCopyKey() && !range.contains(cursor.getCopyKey()))
        || (query.getMode() == ChangeQuery.Mode.SEEK_OLDEST
            && !cursor.getNextChangeKey().isEmpty()
            && !ChangeKeys.isValid(cursor.getNextChangeKey()))
        || (query.getMode() == ChangeQuery.Mode.READ
            && !isAtCopyStart(cursor)
            && !ChangeKeys.isValid(cursor.getNextChangeKey()))) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT, "the change cursor of " + range + " is malformed");
    }
  }

  private static boolean isAtCopyStart(ChangeCursor cursor) {
    return ChangeCursors.findFollowedRange(cursor).isEmpty();
  }

  private static ReadChangesResponse createRejection(Rejection rejection) {
    return ReadChangesResponse.newBuilder().addRejections(rejection).build();
  }

  private final class Execution implements RequestRunner.Step<ReadChangesResponse> {
    private final ReadChangesRequest request;
    private final RequestTrace trace;
    private final CompletableFuture<Void> barrier = host.log().awaitReadBarrier();

    /** Several queries never wait for I/O, so that none delays the others. */
    private final boolean mayBlock;

    private boolean hasAwaitedWatermark;

    Execution(ReadChangesRequest request, RequestTrace trace) {
      this.request = request;
      this.trace = trace;
      mayBlock = request.getQueriesCount() == 1;
    }

    @Override
    public CompletableFuture<ReadChangesResponse> runStep(ReadContext context) {
      RequestRouter.Routes routes =
          router.getRoutes(request.getTableId(), request.getSchemaVersion());
      var results = new ArrayList<ChangeResult.Builder>();
      var reads = new ArrayList<PendingRead>();
      var rejections = new Rejections();
      boolean isServed = false;
      boolean hasUnflushedEntries = false;
      for (ChangeQuery query : request.getQueriesList()) {
        results.add(ChangeResult.newBuilder());
        byte[] startKey = query.getCursor().getStartKey().toByteArray();
        Region region = routes.findServingRegion(startKey, /* isReverse= */ false);
        Rejection rejection =
            region == null
                ? routes.createRejection(startKey, /* isReverse= */ false)
                : checkRegion(region, routes.getSchema());
        if (rejection != null) {
          rejections.add(results.size() - 1, rejection);
        } else if (region != null) {
          isServed = true;
          hasUnflushedEntries |= region.getOldestUnflushedLsn() != Region.NO_LSN;
          refreshWatermark(region);
          startQuery(query, region, routes.getSchema(), results.getLast()).ifPresent(reads::add);
        }
      }
      var response = ReadChangesResponse.newBuilder().addAllRejections(rejections.toList());
      if (!isServed) {
        return router.rejectOrHoldRequest(trace, response.build(), response.getRejectionsList());
      }
      completeReads(reads, routes, context);
      CompletableFuture<Void> finalBarrier = barrier;
      if (mayBlock
          && results.getFirst().getIsCaughtUp()
          && results.getFirst().getCursor().hasCopyKey()) {
        Rejection rejection = copyRows(results.getFirst(), context);
        if (rejection != null) {
          return completedFuture(createRejection(rejection));
        }
        finalBarrier = readHandler.extendBarrier(barrier, request.getTableId());
      }
      results.forEach(response::addResults);
      context.restoreNewestLsn(hasUnflushedEntries ? host.log().getLastLsn() : 0);
      return readHandler.holdResponse(
          response.build(), finalBarrier, context, ChangeReadHandler::createRejection);
    }

    private @Nullable Rejection checkRegion(Region region, TableSchema schema) {
      if (schema.getChangeStreamId() == 0) {
        return Rejections.create(
            Rejection.Reason.INVALID, "table '" + schema.getName() + "' has no change stream");
      }
      if (region.getRangeLocks().hasReadLockedRange()) {
        return Rejections.RANGE_LOCKED; // It has its position, and its outcome is open.
      }
      return readHandler.isOverloaded()
          ? Rejections.createOverloaded(OverloadCause.PENDING_READS)
          : null;
    }

    private void refreshWatermark(Region region) {
      if (watermarks.refreshWatermark(region) && mayBlock && !hasAwaitedWatermark) {
        hasAwaitedWatermark = true;
        throw new WouldBlockException(watermarks.awaitCommit());
      }
    }

    /** Fills in {@code result}, or returns the read that completes it. */
    private Optional<PendingRead> startQuery(
        ChangeQuery query, Region region, TableSchema schema, ChangeResult.Builder result) {
      ChangeCursor cursor = query.getCursor();
      KeyRange range = KeyRange.of(cursor).intersect(region.getRange());
      ChangeHistory history = region.getRecord().getChangeHistory();
      long watermark = region.computeChangeWatermark();
      ByteString headKey = ChangeKeys.createFirstKey(watermark + 1);
      boolean isHeadVisible = !region.hasChangesAbove(watermark);
      ChangeCursor.Builder next =
          result
              .setRegionId(region.getId())
              .setHeadPosition(watermark)
              .setIsHeadComplete(isHeadVisible)
              .setMayInterleave(
                  region.getRecord().getMergeParentIdsCount() > 0
                      || region.getRecord().getReplicaSegmentsCount() > 0)
              .getCursorBuilder()
              .mergeFrom(cursor)
              .setEndKey(range.end());
      if (!range.contains(next.getCopyKey())) {
        next.clearCopyKey();
      }
      if (schema.hasReplicaSource()) {
        // The watermark has passed the changes of a committed checkpoint.
        result.setOriginProgress(
            ReplicaAccess.readClock(host)
                .summarizeSegments(
                    Replicas.narrowSegments(Replicas.listSegments(region.getRecord()), range),
                    schema.getReplicaSource()));
      }
      if (query.getMode() == ChangeQuery.Mode.SEEK_OLDEST) {
        long position =
            ChangeHistories.findStartPosition(history, schema, host.cluster().getClusterTimes());
        ByteString startKey =
            Collections.max(
                List.of(ChangeKeys.createFirstKey(position + 1), cursor.getNextChangeKey()),
                KeyRange.KEY_ORDER);
        var page =
            new ChangePage(
                range,
                schema.getChangeStreamId(),
                region.listMemtablesWithRows(),
                startKey,
                Collections.max(List.of(startKey, headKey), KeyRange.KEY_ORDER));
        return Optional.of(new PendingRead(query, result, region, page, isHeadVisible));
      } else if (query.getMode() == ChangeQuery.Mode.SEEK_LATEST || isAtCopyStart(cursor)) {
        next.setNextChangeKey(headKey);
        result.setIsCaughtUp(isHeadVisible);
      } else if (ChangeKeys.getWatermark(cursor) < history.getExpiredPosition()) {
        result.setIsExpired(true);
      } else if (KeyRange.KEY_ORDER.compare(cursor.getNextChangeKey(), headKey) > 0) {
        result.setIsCaughtUp(isHeadVisible && !cursor.hasCopyKey());
      } else {
        var page =
            new ChangePage(
                ChangeCursors.findFollowedRange(next.build()).orElseThrow(),
                schema.getChangeStreamId(),
                region.listMemtablesWithRows(),
                cursor.getNextChangeKey(),
                headKey);
        return Optional.of(new PendingRead(query, result, region, page, isHeadVisible));
      }
      return Optional.empty();
    }

    private void completeReads(
        List<PendingRead> reads, RequestRouter.Routes routes, ReadContext context) {
      for (PendingRead read : reads) {
        ChangeHistory history = read.region.getRecord().getChangeHistory();
        if (mayBlock && read.needsFiles()) {
          host.engine().getChangeStorage().readFiles(history.getFilesList(), read.page, context);
        } else {
          ChangeStorage.endBeforeFiles(history.getFilesList(), read.page);
        }
        history.getRangeDeletesList().forEach(read.page::addRangeDelete);
      }
      MemtableChangeReader.readMemtables(
          reads.stream().map(PendingRead::page).filter(ChangePage::hasKeys).toList(), context);
      for (PendingRead read : reads) {
        if (read.isSeek()) {
          completeSeek(read, routes.getSchema());
          continue;
        }
        ByteString endKey = read.page.getEndKey();
        read.result.getCursorBuilder().setNextChangeKey(endKey);
        read.result
            .setChanges(read.page.encodeChanges())
            .setIsCaughtUp(
                read.isHeadVisible
                    && ChangeKeys.getPosition(endKey) > read.result.getHeadPosition());
      }
    }

    /**
     * Passes the positions that have no change, since a merge can raise the expired position over
     * them. The seek continues while its pages end among the changes of an earlier stream.
     */
    private static void completeSeek(PendingRead read, TableSchema schema) {
      boolean hasChange = read.page.endBeforeFirstChange();
      ByteString endKey = read.page.getEndKey();
      read.result.getCursorBuilder().setNextChangeKey(endKey);
      read.result.setIsCaughtUp(
          hasChange
              || ChangeKeys.getPosition(endKey)
                  > Math.min(read.result.getHeadPosition(), schema.getChangeStreamStartMicros()));
    }

    /** Runs in the task that has read the changes up to the watermark, so no write lies between. */
    private @Nullable Rejection copyRows(ChangeResult.Builder result, ReadContext context) {
      ChangeCursor.Builder cursor = result.getCursorBuilder();
      ScanResponse page =
          readHandler.readPage(
              ScanRequest.newBuilder()
                  .setTableId(request.getTableId())
                  .setSchemaVersion(request.getSchemaVersion())
                  .setStartKey(cursor.getCopyKey())
                  .setEndKey(cursor.getEndKey())
                  .setAllowsLongPage(true)
                  .build(),
              // A correction of the clocks reveals cells without a change that a replica could
              // read.
              host.cluster().getClusterTimes().erasureMicros(),
              context);
      if (page.hasRejection()) {
        return page.getRejection();
      }
      result.setCopiedRows(page.getRows());
      if (page.getResumeKey().isEmpty()) {
        cursor.clearCopyKey();
      } else {
        cursor.setCopyKey(page.getResumeKey());
      }
      return null;
    }
  }
}
