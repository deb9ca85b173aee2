package io.regionstore.master.snapshot;

import static io.regionstore.runtime.StoreException.checkArgument;

import io.regionstore.master.clock.ClusterClock;
import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.store.MetadataEdit;
import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.RegionBatch;
import io.regionstore.master.store.SnapshotIndex;
import io.regionstore.master.store.SnapshotQuota;
import io.regionstore.master.store.SnapshotRecord;
import io.regionstore.master.store.SnapshotWriter;
import io.regionstore.master.store.TableQuota;
import io.regionstore.master.table.DroppedCreations;
import io.regionstore.master.table.RegionAdmin;
import io.regionstore.master.table.SchemaRules;
import io.regionstore.master.table.TableAdmin;
import io.regionstore.master.table.TableIds;
import io.regionstore.master.table.UndoSnapshots;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.CreateSnapshotRequest;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.ListSnapshotsRequest;
import io.regionstore.protocol.ReadSnapshotRequest;
import io.regionstore.protocol.SnapshotHandle;
import io.regionstore.protocol.SnapshotList;
import io.regionstore.protocol.SnapshotPage;
import io.regionstore.protocol.SnapshotSummary;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.TaskLimiter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Creates, lists, reads and drops snapshots on request. {@code TableCreator} clones them. */
public final class SnapshotAdmin {
  private static final Duration FIRST_ALTERATION_DELAY = Duration.ofSeconds(5);

  /** {@code summary} is absent if the table's families have changed during the attempt. */
  private record Attempt(long tableId, Optional<SnapshotSummary> summary) {}

  private final MetadataStore store;
  private final MetadataState state;
  private final SnapshotIndex snapshots;
  private final ServerMonitor monitor;
  private final TableAdmin tableAdmin;
  private final RegionAdmin regionAdmin;
  private final SnapshotWriter writer;
  private final ClusterClock clock;
  private final SnapshotQuota quota;
  private final TableQuota tableQuota;

  /** Throws if a table lacks rows. It precedes the flush, which then has the rows that it saw. */
  private final Consumer<TableSchema> completenessCheck;

  /** One copy at a time, because the quota counts a snapshot only once its copy is complete. */
  private final TaskLimiter copyLimiter = new TaskLimiter(1);

  public SnapshotAdmin(
      MasterTerm term,
      MetadataStore store,
      ServerMonitor monitor,
      TableAdmin tableAdmin,
      RegionAdmin regionAdmin,
      SnapshotWriter writer,
      ClusterClock clock,
      Consumer<TableSchema> completenessCheck) {
    this.completenessCheck = completenessCheck;
    this.clock = clock;
    this.store = store;
    this.state = store.getState();
    this.snapshots = state.getSnapshots();
    this.monitor = monitor;
    this.tableAdmin = tableAdmin;
    this.regionAdmin = regionAdmin;
    this.writer = writer;
    tableQuota = new TableQuota(term, state);
    quota = new SnapshotQuota(term, snapshots);
  }

  public CompletableFuture<SnapshotSummary> createSnapshot(
      CreateSnapshotRequest request, SnapshotSummary.Cause cause) {
    SchemaRules.checkTableName(request.getTableName());
    SchemaRules.checkName("snapshot", request.getSnapshotName());
    checkArgument(
        !UndoSnapshots.isReservedName(request.getSnapshotName()),
        "the name '" + request.getSnapshotName() + "' is reserved for undo snapshots");
    return store
        .read(() -> findEarlierAttempt(request))
        .thenCompose(
            earlier ->
                earlier
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> flushAndWrite(request, cause, Duration.ZERO)));
  }

  public CompletableFuture<SnapshotList> listSnapshots(ListSnapshotsRequest request) {
    return store.read(
        () ->
            SnapshotList.newBuilder()
                .setDropCount(state.getCounters().getDropCount())
                .addAllSnapshots(
                    request.getOmitsSnapshots()
                        ? List.of()
                        : snapshots.getRecords().stream().map(SnapshotRecord::getSummary).toList())
                .build());
  }

  public CompletableFuture<SnapshotPage> readSnapshot(ReadSnapshotRequest request) {
    checkArgument(
        request.getStartIndex() >= 0, "startIndex=" + request.getStartIndex() + " is negative");
    return store.read(
        () ->
            SnapshotPage.newBuilder()
                .setSchema(
                    clock.exportSchema(snapshots.getByHandle(request.getSnapshot()).getSchema()))
                .addAllRegions(
                    snapshots
                        .streamRegionRecords(
                            request.getSnapshot().getSnapshotId(), request.getStartIndex())
                        .takeWhile(new RegionBatch()::tryAdd)
                        .toList())
                .build());
  }

  /** Removes the snapshot's row, if it exists. {@link SnapshotCleaner} removes its regions. */
  public CompletableFuture<Empty> dropSnapshot(SnapshotHandle handle) {
    return store
        .update(
            edit ->
                snapshots
                    .findByHandle(handle)
                    .ifPresent(snapshot -> removeSnapshot(snapshot, edit)))
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  private void removeSnapshot(SnapshotRecord snapshot, MetadataEdit edit) {
    edit.removeRow(MetadataRows.of(snapshot));
    if (snapshot.getSummary().getCause() == SnapshotSummary.Cause.REQUEST) {
      DroppedCreations.recordDrop(state, snapshot.getCreateRequestId(), edit);
    }
  }

  /**
   * Starts again unless the families stay the same until the commit. Alterations wait for a
   * repeated attempt, for a time that doubles with each one, so the snapshot ends, and a flush that
   * hangs does not block them.
   */
  private CompletableFuture<SnapshotSummary> flushAndWrite(
      CreateSnapshotRequest request, SnapshotSummary.Cause cause, Duration maxAlterationDelay) {
    CompletableFuture<Attempt> attempt =
        maxAlterationDelay.isZero()
            ? runAttempt(request, cause)
            : tableAdmin.delayChangesDuring(
                request.getTableName(), maxAlterationDelay, () -> runAttempt(request, cause));
    return attempt.thenCompose(
        ended ->
            ended
                .summary()
                .map(CompletableFuture::completedFuture)
                .orElseGet(
                    () ->
                        flushAndWrite(
                            request.toBuilder().setTableId(ended.tableId()).build(),
                            cause,
                            maxAlterationDelay.isZero()
                                ? FIRST_ALTERATION_DELAY
                                : maxAlterationDelay.multipliedBy(2))));
  }

  private CompletableFuture<Attempt> runAttempt(
      CreateSnapshotRequest request, SnapshotSummary.Cause cause) {
    return store
        .read(
            () -> {
              TableSchema schema =
                  TableIds.getRequestedTable(state, request.getTableName(), request.getTableId())
                      .getSchema();
              completenessCheck.accept(schema);
              quota.checkCapacity(cause, state.getTableRegions(schema.getTableId()));
              return schema;
            })
        .thenCompose(schema -> flushAndCopy(request, cause, schema));
  }

  private CompletableFuture<Attempt> flushAndCopy(
      CreateSnapshotRequest request, SnapshotSummary.Cause cause, TableSchema schema) {
    return awaitSchemaPropagated()
        .thenCompose(_ -> regionAdmin.flushRegions(schema.getTableId()))
        .thenCompose(_ -> copyLimiter.submit(() -> copyWithinQuota(request, cause, schema)))
        .thenApply(summary -> new Attempt(schema.getTableId(), summary));
  }

  /**
   * A server with an earlier schema could flush a row in a state that precedes the alteration. A
   * dead server confirms no flush, and its regions reopen only after its fence.
   */
  private CompletableFuture<Void> awaitSchemaPropagated() {
    return monitor
        .awaitMapOnLiveServers()
        .exceptionallyCompose(
            failure ->
                Futures.fail(
                    ErrorCode.UNAVAILABLE,
                    "a snapshot waits until every live region server has the table's schema: "
                        + Futures.unwrap(failure).getMessage()));
  }

  private CompletableFuture<Optional<SnapshotSummary>> copyWithinQuota(
      CreateSnapshotRequest request, SnapshotSummary.Cause cause, TableSchema flushedSchema) {
    long tableId = flushedSchema.getTableId();
    Optional<SnapshotSummary> earlier = findEarlierAttempt(request);
    if (earlier.isPresent()) {
      return store.read(() -> earlier);
    }
    quota.checkCapacity(cause, state.getTableRegions(tableId));
    tableQuota.checkSnapshotCapacity(cause, tableId);
    return writer.writeSnapshot(
        tableId,
        (snapshot, edit) ->
            hasSameFamilies(flushedSchema, snapshot.getSchema())
                ? Optional.of(commitSnapshot(request, cause, snapshot, edit))
                : Optional.empty());
  }

  /**
   * A later drop or stricter rule would remove cells from the flushed rows, which lack the writes
   * that replaced those cells. The last family id and the retired rules show a reverted change.
   */
  private static boolean hasSameFamilies(TableSchema earlier, TableSchema later) {
    return earlier.getFamiliesList().equals(later.getFamiliesList())
        && earlier.getLastFamilyId() == later.getLastFamilyId()
        && earlier.getRetiredRulesCount() == later.getRetiredRulesCount();
  }

  private SnapshotSummary commitSnapshot(
      CreateSnapshotRequest request,
      SnapshotSummary.Cause cause,
      SnapshotRecord.Builder snapshot,
      MetadataEdit edit) {
    Optional<SnapshotSummary> earlier = findEarlierAttempt(request);
    if (earlier.isPresent()) {
      return earlier.get();
    }
    quota.checkCapacity(cause, snapshot.build());
    snapshot
        .setCreateRequestId(request.getRequestId())
        .getSummaryBuilder()
        .setCause(cause)
        .setName(request.getSnapshotName());
    // Commit point: the snapshot exists.
    edit.putRow(MetadataRows.of(snapshot.build()));
    return snapshot.getSummary();
  }

  /**
   * Returns the result of another attempt of {@code request}, or throws if another request has its
   * name or the result has been dropped.
   */
  private Optional<SnapshotSummary> findEarlierAttempt(CreateSnapshotRequest request) {
    DroppedCreations.checkNotDropped(
        state, request.getRequestId(), "snapshot", request.getSnapshotName());
    Optional<SnapshotRecord> existing = snapshots.findByName(request.getSnapshotName());
    if (existing.isPresent()
        && (request.getRequestId() == 0
            || existing.get().getCreateRequestId() != request.getRequestId())) {
      throw new StoreException(
          ErrorCode.ALREADY_EXISTS, "snapshot '" + request.getSnapshotName() + "' already exists");
    }
    if (existing.isEmpty() && request.hasEarlierDropCount()) {
      DroppedCreations.checkDropsRetained(
          state, request.getEarlierDropCount(), "snapshot", request.getSnapshotName());
    }
    return existing.map(SnapshotRecord::getSummary);
  }
}
