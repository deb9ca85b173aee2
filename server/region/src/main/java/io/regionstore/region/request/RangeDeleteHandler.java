package io.regionstore.region.request;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.regionstore.metadata.ChangeHistories;
import io.regionstore.metadata.RangeTombstones;
import io.regionstore.metadata.RecordLimits;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.DeleteRangeRequest;
import io.regionstore.protocol.DeleteRangeResponse;
import io.regionstore.protocol.FileReferences;
import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.RangeDeleteChange;
import io.regionstore.protocol.RangeTombstone;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.Replicas;
import io.regionstore.protocol.TableSchema;
import io.regionstore.region.commit.CommitQueue;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.OverloadCause;
import io.regionstore.region.core.Region;
import io.regionstore.region.core.Rejections;
import io.regionstore.region.maintenance.Flusher;
import io.regionstore.rpc.CurrentCaller;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.StoreException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Deletes a key range of one region, at a cost that does not depend on its rows.
 *
 * <ol>
 *   <li>Lock the range, so that it rejects writes and delays loads. Reads, and writes of other
 *       keys, continue.
 *   <li>Flush the region if a memtable has a row in the range. No replay restores one afterwards.
 *   <li>Commit point: one CAS adds a {@link RangeTombstone} that masks all present files. The range
 *       also rejects reads until the outcome is definite.
 *   <li>Unlock the range.
 * </ol>
 *
 * <p>A crash before the commit point deletes nothing. A split, merge or move that commits first
 * fails the attempt, and one that commits later inherits the tombstone. See
 * journal/decisions/range-delete.md.
 */
public final class RangeDeleteHandler {
  /** Bounds the commits that a split or flush waits behind. */
  private static final int MAX_RUNNING_COUNT = 16;

  /** Bounds the region record. {@code ErasurePolicy} starts rewrites well below it. */
  private static final int MAX_TOMBSTONE_BYTES = 512 << 10;

  private final HostContext host;
  private final RequestRouter router;
  private final Flusher flusher;
  private final CommitQueue commitQueue;
  private int runningCount;

  public RangeDeleteHandler(
      HostContext host, RequestRouter router, Flusher flusher, CommitQueue commitQueue) {
    this.host = host;
    this.router = router;
    this.flusher = flusher;
    this.commitQueue = commitQueue;
  }

  public CompletableFuture<DeleteRangeResponse> deleteRange(DeleteRangeRequest request) {
    return deleteRange(request, Replicas::checkWritable);
  }

  /** {@code schemaCheck} throws to prevent the delete. It also runs right before the commit. */
  CompletableFuture<DeleteRangeResponse> deleteRange(
      DeleteRangeRequest request, Consumer<TableSchema> schemaCheck) {
    validateRequest(request);
    byte[] startKey = request.getStartKey().toByteArray();
    RequestRouter.Routes routes =
        router.getRoutes(request.getTableId(), request.getSchemaVersion());
    Region region = routes.findServingRegion(startKey, false);
    if (region == null) {
      return completedFuture(createRejection(routes.createRejection(startKey, false)));
    }
    schemaCheck.accept(routes.getSchema());
    if (host.hasRestriction(GrowthRestriction.NO_FLUSHES)) {
      return completedFuture(
          createRejection(Rejections.createOverloaded(OverloadCause.METADATA_SIZE)));
    }
    if (runningCount == MAX_RUNNING_COUNT) {
      return completedFuture(
          createRejection(
              Rejections.createOverloaded(runningCount + " range deletes are in progress")));
    }
    runningCount++;
    CurrentCaller caller = CurrentCaller.getCaller();
    // The probe keeps the range unlocked unless the master responds.
    return commitQueue
        .probe()
        .thenCompose(
            _ ->
                ClockCheck.runWrite(
                    host,
                    this::createRejection,
                    () -> runLocked(region, request, schemaCheck, caller)))
        .whenComplete((_, _) -> runningCount--);
  }

  private static void validateRequest(DeleteRangeRequest request) {
    Limits.checkLength("start key", request.getStartKey().size(), Limits.MAX_KEY_BYTES + 1);
    Limits.checkLength("end key", request.getEndKey().size(), Limits.MAX_KEY_BYTES + 1);
    if (getRange(request).isEmpty()) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT, "the key range " + getRange(request) + " is empty");
    }
  }

  private CompletableFuture<DeleteRangeResponse> runLocked(
      Region region,
      DeleteRangeRequest request,
      Consumer<TableSchema> schemaCheck,
      CurrentCaller caller) {
    // The lock orders the delete among the writes, of which some may follow the caller's deadline.
    if (caller.isExpired(host.environment().getEventLoop().getMonotonicNanos())) {
      return completedFuture(createRejection(Rejections.createOverloaded(OverloadCause.DEADLINE)));
    }
    KeyRange range = getRange(request).intersect(region.getRange());
    return region
        .getRangeLocks()
        .runLockedDelete(range, () -> flushAndCommit(region, request, range, schemaCheck));
  }

  private CompletableFuture<DeleteRangeResponse> flushAndCommit(
      Region region,
      DeleteRangeRequest request,
      KeyRange range,
      Consumer<TableSchema> schemaCheck) {
    return flusher
        .flushRowsIn(region, range)
        .thenCompose(_ -> estimateMaskedBytes(region.getRecord(), range))
        .thenApply(
            sizeBytes ->
                RangeTombstone.newBuilder()
                    .setStartKey(range.start())
                    .setEndKey(range.end())
                    .setClientId(request.getClientId())
                    .setOperationTimeNanos(request.getOperationTimeNanos())
                    .setSizeEstimateBytes(sizeBytes)
                    .build())
        .thenCompose(
            tombstone ->
                commitQueue.runExclusively(
                    () -> commitOnce(region, request, tombstone, schemaCheck)));
  }

  private CompletableFuture<Long> estimateMaskedBytes(RegionRecord record, KeyRange range) {
    return host.engine()
        .narrowReferences(record.getFilesList(), range, host.cluster().getClusterTimeMicros())
        .thenApply(FileReferences::sumSizes);
  }

  /** Runs while no other commit is in flight, so the record shows every earlier attempt. */
  private CompletableFuture<DeleteRangeResponse> commitOnce(
      Region region,
      DeleteRangeRequest request,
      RangeTombstone tombstone,
      Consumer<TableSchema> schemaCheck) {
    if (!region.isServing() || isBeingDropped(region)) {
      return completedFuture(createRejection(Rejections.OFFLINE));
    }
    schemaCheck.accept(host.getSchema(region.getTableId()));
    RegionRecord record = region.getRecord();
    for (RangeTombstone earlier : record.getRangeTombstonesList()) {
      if (earlier.getClientId() == request.getClientId()
          && earlier.getOperationTimeNanos() == request.getOperationTimeNanos()) {
        return completedFuture(createSuccess(request, earlier));
      }
    }
    Rejection rejection = checkAdmission(record, request);
    if (rejection != null) {
      return completedFuture(createRejection(rejection));
    }
    host.environment().reachFailpoint(Failpoint.RANGE_DELETE_FLUSHED);
    RegionRecord replacement =
        RangeTombstones.discardObsolete(
            RecordTransitions.deleteRange(addChange(record, tombstone), tombstone),
            host.getMinOperationTimeNanos());
    region.getRangeLocks().lockReads(KeyRange.of(tombstone));
    return commitQueue
        .commit(List.of(region), List.of(replacement))
        .thenApply(
            outcome ->
                switch (outcome) {
                  case CommitQueue.Committed(var records) -> {
                    region.setRecord(records.getFirst());
                    host.environment().reachFailpoint(Failpoint.RANGE_DELETE_COMMITTED);
                    if (isBeingDropped(region)) {
                      throw new StoreException(
                          ErrorCode.OUTCOME_UNKNOWN, "the table is being dropped");
                    }
                    yield createSuccess(request, tombstone);
                  }
                  case CommitQueue.Superseded _ -> createRejection(Rejections.OFFLINE);
                  case CommitQueue.Lost _ ->
                      throw new StoreException(
                          ErrorCode.OUTCOME_UNKNOWN, region + " was lost during a range delete");
                })
        .whenComplete((_, _) -> region.getRangeLocks().unlockReads());
  }

  /** The change enters the stream in the same commit as its tombstone. */
  private RegionRecord addChange(RegionRecord record, RangeTombstone tombstone) {
    int streamId = host.getSchema(record.getTableId()).getChangeStreamId();
    return streamId == 0
        ? record
        : ChangeHistories.addRangeDelete(
            record,
            RangeDeleteChange.newBuilder()
                .setStartKey(tombstone.getStartKey())
                .setEndKey(tombstone.getEndKey())
                .setPosition(host.timestamps().assignPosition(record.getTableId()))
                .setStreamId(streamId)
                .setWriteTimeMicros(host.cluster().getClusterTimes().getMaxTimeMicros())
                .build());
  }

  /** The undo snapshot of a drop may lack a tombstone that is committed meanwhile. */
  private boolean isBeingDropped(Region region) {
    TableSchema schema = host.cluster().findSchema(region.getTableId());
    return schema == null || schema.getPendingSchemaChange().getIsWholeTable();
  }

  private @Nullable Rejection checkAdmission(RegionRecord record, DeleteRangeRequest request) {
    long discardedTimeNanos = record.getDiscardedRangeDeleteTimeNanos();
    if (request.getOperationTimeNanos() <= discardedTimeNanos
        || request.getOperationTimeNanos() > host.getMaxOperationTimeNanos(discardedTimeNanos)) {
      return Rejections.createStaleOperationId(discardedTimeNanos);
    }
    if (isChangeHistoryFull(record)) {
      return Rejections.createOverloaded(
          "the change stream of regionId=%d retains %d range deletes, which reach the limit of %d bytes: wait for their expiry, or shorten the change retention"
              .formatted(
                  record.getRegionId(),
                  record.getChangeHistory().getRangeDeletesCount(),
                  RecordLimits.MAX_RANGE_DELETE_BYTES));
    }
    if (RangeTombstones.sumEncodedSizes(record.getRangeTombstonesList()) > MAX_TOMBSTONE_BYTES
        && RangeTombstones.sumEncodedSizes(RangeTombstones.listMasking(record))
            > MAX_TOMBSTONE_BYTES) {
      return Rejections.createOverloaded(
          "regionId=%d has %d range tombstones that await compaction"
              .formatted(record.getRegionId(), record.getRangeTombstonesCount()));
    }
    return null;
  }

  /** Returns whether the region rejects range deletes until those of its stream expire. */
  static boolean isChangeHistoryFull(RegionRecord record) {
    return RecordLimits.measureRangeDeleteBytes(record) > RecordLimits.MAX_RANGE_DELETE_BYTES;
  }

  private DeleteRangeResponse createSuccess(DeleteRangeRequest request, RangeTombstone tombstone) {
    boolean isComplete = tombstone.getEndKey().equals(request.getEndKey());
    return createResponse()
        .setResumeKey(isComplete ? ByteString.EMPTY : tombstone.getEndKey())
        .build();
  }

  private DeleteRangeResponse createRejection(Rejection rejection) {
    return createResponse().setRejection(rejection).build();
  }

  private DeleteRangeResponse.Builder createResponse() {
    return DeleteRangeResponse.newBuilder().setUptimeMicros(host.cluster().getUptimeMicros());
  }

  private static KeyRange getRange(DeleteRangeRequest request) {
    return new KeyRange(request.getStartKey(), request.getEndKey());
  }
}
