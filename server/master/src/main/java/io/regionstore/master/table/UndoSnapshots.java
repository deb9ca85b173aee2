package io.regionstore.master.table;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.store.MetadataEdit;
import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.SnapshotQuota;
import io.regionstore.master.store.SnapshotRecord;
import io.regionstore.master.store.SnapshotWriter;
import io.regionstore.master.store.TableQuota;
import io.regionstore.master.store.TableRecord;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.PendingSchemaChange;
import io.regionstore.protocol.SnapshotSummary;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;

/**
 * Commits a change that destroys data together with a snapshot of the table.
 *
 * <p>A drop first marks the schema, so that servers reject writes to what is dropped and the flush
 * captures every acknowledged one. The commit removes the mark. After a failure before it, this
 * master or the next one does.
 */
public final class UndoSnapshots {

  private static final String NAME_PREFIX = "undo-";

  // Two steps leave time for the copy within a client's default timeout of 30 s.
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(12);

  private final MasterTerm term;
  private final MetadataStore store;
  private final MetadataState state;
  private final ServerMonitor monitor;
  private final RegionAdmin regionAdmin;
  private final SnapshotWriter writer;
  private final UndoExpirer expirer;
  private final ReadSuspender suspender;
  private final TableQuota tableQuota;
  private final SnapshotQuota quota;

  public UndoSnapshots(
      MasterTerm term,
      MetadataStore store,
      ServerMonitor monitor,
      RegionAdmin regionAdmin,
      SnapshotWriter writer,
      UndoExpirer expirer) {
    this.term = term;
    this.store = store;
    this.state = store.getState();
    this.monitor = monitor;
    this.regionAdmin = regionAdmin;
    this.writer = writer;
    this.expirer = expirer;
    suspender = new ReadSuspender(store, monitor);
    tableQuota = new TableQuota(term, state);
    quota = new SnapshotQuota(term, state.getSnapshots());
  }

  public static boolean isReservedName(String snapshotName) {
    return snapshotName.matches(NAME_PREFIX + "[0-9]+");
  }

  /** Lets tables take writes again whose drop an earlier term has left unfinished. */
  public CompletableFuture<Void> rollBackPendingSchemaChanges() {
    // One transaction for each table, because all schemas together may not fit a write.
    List<Long> tableIds =
        state.getTables().stream()
            .map(TableRecord::getSchema)
            .filter(TableSchema::hasPendingSchemaChange)
            .map(TableSchema::getTableId)
            .toList();
    return Futures.awaitAll(
        tableIds.stream()
            .map(tableId -> store.update(edit -> clearPendingSchemaChange(tableId, edit)))
            .toList());
  }

  /**
   * Commits {@code change} with a snapshot. No other change of the table's schema may run
   * meanwhile. Fails with {@code UNAVAILABLE}, and changes nothing, unless every region is flushed.
   */
  <T> CompletableFuture<T> commitWithSnapshot(
      long tableId,
      long alterRequestId,
      PendingSchemaChange mark,
      Function<MetadataEdit, T> change) {
    PendingSchemaChange drop = mark.toBuilder().clearSuspendsReads().build();
    // A table with an unavailable region fails here, before the mark rejects any write.
    return runStep(tableId, regionAdmin::awaitTableServing)
        .thenRun(() -> checkQuota(tableId))
        .thenCompose(_ -> store.update(edit -> setPendingSchemaChange(tableId, drop, edit)))
        .thenCompose(_ -> runStep(tableId, regionAdmin::flushRegions))
        .thenRun(
            () -> {
              // The snapshot of a dropped table replaces that table's larger metadata.
              if (!drop.getIsWholeTable()) {
                tableQuota.checkSnapshotCapacity(SnapshotSummary.Cause.ALTER, tableId);
              }
            })
        .thenCompose(
            _ ->
                mark.getSuspendsReads() ? suspender.suspendReads(tableId) : Futures.completedVoid())
        .thenCompose(
            _ ->
                writer.writeSnapshot(
                    tableId,
                    (snapshot, edit) -> {
                      checkQuota(tableId);
                      snapshot.getSummaryBuilder().setAlterRequestId(alterRequestId);
                      // Commit point: the snapshot and the change take effect together.
                      addSnapshot(snapshot, drop, edit);
                      return change.apply(edit);
                    }))
        .exceptionallyCompose(failure -> rollBackMark(tableId, failure));
  }

  /** Commits {@code change}, which relaxes a rule, without a snapshot. */
  <T> CompletableFuture<T> commitWithSuspendedReads(
      long tableId, Function<MetadataEdit, T> change) {
    return suspender
        .suspendReads(tableId)
        .thenCompose(_ -> store.transact(change))
        .exceptionallyCompose(failure -> rollBackMark(tableId, failure));
  }

  private void checkQuota(long tableId) {
    quota.checkCapacity(SnapshotSummary.Cause.DROP, state.getTableRegions(tableId));
  }

  private <T> CompletableFuture<T> rollBackMark(long tableId, Throwable failure) {
    return term.bind(store.update(edit -> clearPendingSchemaChange(tableId, edit)))
        .thenCompose(_ -> failedFuture(failure));
  }

  private void addSnapshot(
      SnapshotRecord.Builder snapshot, PendingSchemaChange drop, MetadataEdit edit) {
    SnapshotSummary.Builder summary = snapshot.getSummaryBuilder();
    summary
        .setName(NAME_PREFIX + summary.getSnapshotId())
        .setCause(
            drop.getIsWholeTable() ? SnapshotSummary.Cause.DROP : SnapshotSummary.Cause.ALTER);
    expirer.setExpiry(snapshot);
    edit.putRow(MetadataRows.of(snapshot.build()));
  }

  /** Runs {@code step} once no server has an earlier schema. Any failure is retryable. */
  private CompletableFuture<Void> runStep(
      long tableId, LongFunction<CompletableFuture<Void>> step) {
    String tableName = state.getTableById(tableId).getSchema().getName();
    return term.applyTimeout(
            monitor.awaitMapPropagated().thenCompose(_ -> step.apply(tableId)),
            STEP_TIMEOUT,
            () ->
                new StoreException(
                    ErrorCode.UNAVAILABLE,
                    "its regions were not flushed within " + STEP_TIMEOUT.toSeconds() + " s"))
        .exceptionallyCompose(
            failure ->
                Futures.fail(
                    ErrorCode.UNAVAILABLE,
                    ("table '%s' is unchanged, because its undo snapshot would be incomplete: %s. Retry when"
                            + " all of its regions serve, or skip the snapshot with --purge (UndoMode.PURGE)")
                        .formatted(tableName, Futures.unwrap(failure).getMessage())));
  }

  private void clearPendingSchemaChange(long tableId, MetadataEdit edit) {
    if (state.hasTable(tableId)) {
      setPendingSchemaChange(tableId, PendingSchemaChange.getDefaultInstance(), edit);
    }
  }

  private void setPendingSchemaChange(long tableId, PendingSchemaChange drop, MetadataEdit edit) {
    TableRecord.Builder table = state.getTableById(tableId).toBuilder();
    TableSchema.Builder schema = table.getSchemaBuilder();
    if (schema.getPendingSchemaChange().equals(drop)) {
      return;
    }
    schema.setVersion(schema.getVersion() + 1).clearPendingSchemaChange();
    if (!drop.equals(PendingSchemaChange.getDefaultInstance())) {
      schema.setPendingSchemaChange(drop);
    }
    edit.putRow(MetadataRows.of(table.build()));
  }
}
