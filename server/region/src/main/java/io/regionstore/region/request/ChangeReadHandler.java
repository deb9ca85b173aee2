package io.regionstore.region.request;

import com.google.protobuf.ByteString;
import io.regionstore.metadata.ChangeHistories;
import io.regionstore.protocol.ChangeCursor;
import io.regionstore.protocol.ChangeHistory;
import io.regionstore.protocol.ChangeKeys;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.ReadChangesRequest;
import io.regionstore.protocol.ReadChangesResponse;
import io.regionstore.protocol.Rejection;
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
import io.regionstore.storage.ReadContext;
import io.regionstore.storage.WouldBlockException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Serves stateless pages of a change stream. A page ends at the region's watermark or earlier, and
 * its response waits for the log and a read barrier.
 */
public final class ChangeReadHandler {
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
    ChangeCursor cursor = request.getCursor();
    if (KeyRange.of(cursor).isEmpty()
        || request.getMode() == ReadChangesRequest.Mode.UNRECOGNIZED
        || (request.getMode() == ReadChangesRequest.Mode.READ
            && !ChangeKeys.isValid(cursor.getNextChangeKey()))) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "the change cursor of " + KeyRange.of(cursor) + " is malformed");
    }
    CompletableFuture<Void> barrier = host.log().awaitReadBarrier();
    RequestTrace trace =
        host.statistics()
            .startTrace(SlowRequest.Kind.SCAN, request.getTableId(), cursor.getStartKey());
    var hasRefreshedWatermark = new AtomicBoolean();
    return runner.runScheduled(
        trace,
        /* isBulk= */ true,
        request::getSerializedSize,
        ChangeReadHandler::createRejection,
        context -> {
          RequestRouter.Routes routes =
              router.getRoutes(request.getTableId(), request.getSchemaVersion());
          byte[] startKey = cursor.getStartKey().toByteArray();
          Region region = routes.findServingRegion(startKey, /* isReverse= */ false);
          if (region == null) {
            Rejection rejection = routes.createRejection(startKey, /* isReverse= */ false);
            return router.rejectOrHoldRequest(
                trace, createRejection(rejection), List.of(rejection));
          }
          Rejection rejection = checkRegion(region, routes.getSchema());
          if (rejection != null) {
            return CompletableFuture.completedFuture(createRejection(rejection));
          }
          if (!hasRefreshedWatermark.getAndSet(true)) {
            CompletableFuture<Void> refresh = watermarks.refreshWatermark(region);
            if (!refresh.isDone()) {
              throw new WouldBlockException(refresh);
            }
          }
          ReadChangesResponse page = readPage(request, region, routes.getSchema(), context);
          context.restoreNewestLsn(
              region.getOldestUnflushedLsn() == Region.NO_LSN ? 0 : host.log().getLastLsn());
          return readHandler.holdResponse(
              page, barrier, context, ChangeReadHandler::createRejection);
        });
  }

  private @Nullable Rejection checkRegion(Region region, TableSchema schema) {
    if (schema.getChangeStreamId() == 0) {
      return Rejections.create(
          Rejection.Reason.INVALID, "table '" + schema.getName() + "' has no change stream");
    }
    if (region.getRangeLocks().isCommittingRangeDelete()) {
      return Rejections.RANGE_LOCKED; // It has its position, and its outcome is open.
    }
    return readHandler.isOverloaded()
        ? Rejections.createOverloaded(OverloadCause.PENDING_READS)
        : null;
  }

  private ReadChangesResponse readPage(
      ReadChangesRequest request, Region region, TableSchema schema, ReadContext context) {
    KeyRange range = KeyRange.of(request.getCursor()).intersect(region.getRange());
    ChangeHistory history = region.getRecord().getChangeHistory();
    long watermark = region.computeChangeWatermark();
    ByteString headKey = ChangeKeys.createFirstKey(watermark + 1);
    // The watermark passes recovered changes only with the next write or flush.
    boolean isHeadVisible =
        region.getFrozenMemtables().stream()
            .allMatch(frozen -> frozen.memtable().getMaxChangePosition() <= watermark);
    if (request.getMode() == ReadChangesRequest.Mode.SEEK_LATEST) {
      return createResponse(range, headKey).setIsCaughtUp(isHeadVisible).build();
    }
    if (request.getMode() == ReadChangesRequest.Mode.SEEK_OLDEST) {
      long position =
          ChangeHistories.findStartPosition(history, schema, host.cluster().getClusterTimes());
      return createResponse(range, ChangeKeys.createFirstKey(position + 1))
          .setIsCaughtUp(true)
          .build();
    }
    ByteString startKey = request.getCursor().getNextChangeKey();
    if (request.getStreamId() != schema.getChangeStreamId()
        || ChangeKeys.getPosition(startKey) <= history.getExpiredPosition()) {
      return ReadChangesResponse.newBuilder().setIsExpired(true).build();
    }
    if (KeyRange.KEY_ORDER.compare(startKey, headKey) >= 0) {
      return createResponse(range, startKey).setIsCaughtUp(isHeadVisible).build();
    }
    var page = new ChangePage(range, schema.getChangeStreamId(), startKey, headKey);
    host.engine().getChangeStorage().readFiles(history.getFilesList(), page, context);
    region.getFrozenMemtables().forEach(frozen -> page.addMemtable(frozen.memtable(), context));
    if (region.hasActiveRows()) {
      page.addMemtable(region.getActiveMemtable(), context);
    }
    history.getRangeDeletesList().forEach(page::addRangeDelete);
    return createResponse(range, page.getEndKey())
        .addAllChanges(page.listChanges())
        .setIsCaughtUp(isHeadVisible && page.getEndKey().equals(headKey))
        .build();
  }

  private static ReadChangesResponse.Builder createResponse(
      KeyRange range, ByteString nextChangeKey) {
    return ReadChangesResponse.newBuilder()
        .setCursor(
            ChangeCursor.newBuilder()
                .setStartKey(range.start())
                .setEndKey(range.end())
                .setNextChangeKey(nextChangeKey));
  }

  private static ReadChangesResponse createRejection(Rejection rejection) {
    return ReadChangesResponse.newBuilder().setRejection(rejection).build();
  }
}
