package io.regionstore.region.request;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.ChangeCursor;
import io.regionstore.protocol.ChangeQuery;
import io.regionstore.protocol.ChangeResult;
import io.regionstore.protocol.DeleteRangeRequest;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.protocol.PackedChanges;
import io.regionstore.protocol.ReadChangesRequest;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.ReplicaClock;
import io.regionstore.protocol.Replicas;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.protocol.SlowRequest;
import io.regionstore.protocol.TableSchema;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Region;
import io.regionstore.region.core.Rejections;
import io.regionstore.region.core.WriteAdmission;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.ReadContext;
import io.regionstore.storage.row.RowSizeLimit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The reads and writes by which replication maintains one hosted region. Each waits while the
 * region is offline or overloaded, and fails once the region has left this host or has stopped
 * following.
 */
public final class ReplicaAccess {
  private static final Duration RETRY_DELAY = Duration.ofMillis(10);
  private static final int MAX_LOG_ENTRY_BYTES = 64 << 10;

  /** The parts of the host that all its replicas use. */
  public record Handlers(
      RequestRunner runner,
      WriteAdmission admission,
      RowApplier applier,
      ReadHandler reads,
      ChangeReadHandler changeReads,
      RangeDeleteHandler rangeDeletes) {}

  private final HostContext host;
  private final Handlers handlers;
  private final Region region;

  public ReplicaAccess(HostContext host, Handlers handlers, Region region) {
    this.host = host;
    this.handlers = handlers;
    this.region = region;
  }

  public static ReplicaClock readClock(HostContext host) {
    return new ReplicaClock(
        host.cluster().getClusterTimeMicros(), host.cluster().getUptimeMicros());
  }

  /** Once false, it stays false. */
  public boolean isFollowing() {
    TableSchema schema = host.cluster().findSchema(region.getTableId());
    return host.isRunning() && region.isOwned() && schema != null && Replicas.isFollowing(schema);
  }

  /** Returns the table's schema, or throws unless {@link #isFollowing}. */
  public TableSchema requireSchema() {
    if (!isFollowing()) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE, region + " no longer follows its source here");
    }
    return host.getSchema(region.getTableId());
  }

  /**
   * Applies resolved row entries strictly in order, so a failure or a crash leaves a prefix of
   * them. It does not wait for the log. It fails with {@link OversizedRowException} at a change
   * that would grow its row past {@link RowSizeLimit#MAX_STORED_ROW_BYTES}.
   */
  public CompletableFuture<Void> applyEntries(ByteWriter entries) {
    if (entries.getLength() == 0) {
      return Futures.completedVoid();
    }
    var batch = new Batch(entries);
    return repeatWhileRejected(
            _ ->
                handlers.runner.runScheduled(
                    host.statistics()
                        .startTrace(
                            SlowRequest.Kind.WRITE, region.getTableId(), region.getRange().start()),
                    /* isBulk= */ true,
                    entries::getLength,
                    ReplicaAccess::createRejection,
                    batch),
            response -> response.getRejectionsCount() > 0)
        .thenAccept(
            _ -> {
              if (batch.oversizedKey != null) {
                throw new OversizedRowException(batch.oversizedKey);
              }
            });
  }

  /**
   * Completes with false, and deletes nothing, if the region's stream is at its limit of range
   * deletes. {@code range} lies within the region.
   */
  public CompletableFuture<Boolean> tryDeleteRange(KeyRange range) {
    return repeatWhileRejected(
            schema ->
                handlers.rangeDeletes.deleteRange(
                    DeleteRangeRequest.newBuilder()
                        .setTableId(schema.getTableId())
                        .setSchemaVersion(schema.getVersion())
                        .setStartKey(range.start())
                        .setEndKey(range.end())
                        .setClientId(host.environment().getRandom().nextLong())
                        .setOperationTimeNanos(
                            TimeUnit.MICROSECONDS.toNanos(host.cluster().getUptimeMicros()))
                        .build(),
                    _ -> requireSchema()),
            response ->
                response.hasRejection()
                    && !RangeDeleteHandler.isChangeHistoryFull(region.getRecord()))
        .thenApply(response -> !response.hasRejection());
  }

  /** Returns the first page of the stored keys in {@code range}. */
  public CompletableFuture<ScanResponse> scanKeys(KeyRange range) {
    return repeatWhileRejected(
        schema ->
            handlers.reads.scan(
                ScanRequest.newBuilder()
                    .setTableId(schema.getTableId())
                    .setSchemaVersion(schema.getVersion())
                    .setStartKey(range.start())
                    .setEndKey(range.end())
                    .setSelection(
                        CellSelection.newBuilder().setIsKeysOnly(true).setIncludesExpiredRows(true))
                    .build()),
        ScanResponse::hasRejection);
  }

  /** Returns a page of the replica's own change stream. */
  public CompletableFuture<ChangeResult> readLocalChanges(ChangeCursor cursor) {
    return repeatWhileRejected(
            schema ->
                handlers.changeReads.readChanges(
                    ReadChangesRequest.newBuilder()
                        .setTableId(schema.getTableId())
                        .setSchemaVersion(schema.getVersion())
                        .addQueries(ChangeQuery.newBuilder().setCursor(cursor))
                        .build()),
            response -> response.getRejectionsCount() > 0)
        .thenApply(response -> response.getResults(0));
  }

  private <R> CompletableFuture<R> repeatWhileRejected(
      Function<TableSchema, CompletableFuture<R>> attempt, Predicate<R> isRejected) {
    var result = new CompletableFuture<R>();
    runAttempt(attempt, isRejected, result);
    return result;
  }

  private <R> void runAttempt(
      Function<TableSchema, CompletableFuture<R>> attempt,
      Predicate<R> isRejected,
      CompletableFuture<R> result) {
    Futures.handleOutcome(
        Futures.invoke(() -> attempt.apply(requireSchema())),
        response -> {
          if (isRejected.test(response)) {
            host.environment()
                .getEventLoop()
                .schedule(RETRY_DELAY, () -> runAttempt(attempt, isRejected, result));
          } else {
            result.complete(response);
          }
        },
        result::completeExceptionally);
  }

  private static WriteResponse createRejection(Rejection rejection) {
    return WriteResponse.newBuilder().addRejections(rejection).build();
  }

  /** Keeps its progress across rejections. Each step writes one log entry. */
  private final class Batch implements RequestRunner.Step<WriteResponse> {
    private final ByteWriter entries;
    private final RowEntryCursor entry = new RowEntryCursor();
    private int nextOffset;
    private @Nullable ByteString oversizedKey;

    Batch(ByteWriter entries) {
      this.entries = entries;
    }

    @Override
    public @Nullable CompletableFuture<WriteResponse> runStep(ReadContext context) {
      TableSchema schema = requireSchema();
      Rejection rejection =
          region.isServing() ? handlers.admission.checkHost() : Rejections.OFFLINE;
      if (rejection == null) {
        rejection =
            handlers.admission.checkRegion(
                region, RowEntryCursor.NO_CLIENT_ID, /* operationTimeNanos= */ 0);
      }
      if (rejection != null) {
        return completedFuture(createRejection(rejection));
      }
      entry.reset(entries.getArray(), nextOffset, entries.getLength() - nextOffset);
      handlers.applier.beginBatch(schema.getTableId());
      try {
        while (handlers.applier.getBatchBytes() < MAX_LOG_ENTRY_BYTES && entry.advance()) {
          if (exceedsStoredRowLimit(context)) {
            oversizedKey = ByteString.copyFrom(entry.copyKey());
            break;
          }
          handlers.applier.applyEntry(region, schema, entry, /* isResolved= */ true, context);
          nextOffset += entry.getLength();
        }
      } finally {
        handlers.applier.endBatch();
      }
      return nextOffset < entries.getLength() && oversizedKey == null
          ? null
          : completedFuture(WriteResponse.getDefaultInstance());
    }

    /**
     * The source rewrites a row that reaches its limit, but not if its compactions keep the row
     * small. The replica's may erase less. A copied row has no source position, and always fits.
     */
    private boolean exceedsStoredRowLimit(ReadContext context) {
      long maxStoredBytes = RowSizeLimit.MAX_STORED_ROW_BYTES - entry.getMutationsLength();
      return entry.getOperationTimeNanos() != PackedChanges.NO_SOURCE_POSITION
          && region.getStore().computeMaxStoredRowBytes() > maxStoredBytes
          && !deletesRow()
          && region.getStore().measureStoredRowBytes(entry.copyKey(), context) > maxStoredBytes;
    }

    private boolean deletesRow() {
      var mutation = new MutationCursor();
      mutation.reset(entry.getArray(), entry.getMutationsOffset(), entry.getMutationsLength());
      while (mutation.advance()) {
        if (mutation.getType() == MutationType.DELETE_ROW) {
          return true;
        }
      }
      return false;
    }
  }
}
