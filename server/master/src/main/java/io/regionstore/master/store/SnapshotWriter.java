package io.regionstore.master.store;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.FileReferences;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.SnapshotSummary;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;

/**
 * Copies the region records of a flushed table to a new snapshot, in batches.
 *
 * <p>Each transaction copies records as they are at that moment, so a file gains a reference only
 * while it has one (LIVE_FILES). The snapshot's row comes last. Without it, {@code SnapshotCleaner}
 * removes the copies.
 */
public final class SnapshotWriter {
  private final MasterTerm term;
  private final MetadataStore store;
  private final MetadataState state;
  private final SnapshotIndex snapshots;
  private final LongSupplier clusterTimeMicros;

  public SnapshotWriter(MasterTerm term, MetadataStore store, LongSupplier clusterTimeMicros) {
    this.term = term;
    this.store = store;
    this.state = store.getState();
    this.snapshots = state.getSnapshots();
    this.clusterTimeMicros = clusterTimeMicros;
  }

  /**
   * Copies the regions, and then runs {@code committer} as a transaction, in which it may add the
   * snapshot's row. Fails with {@code NOT_FOUND} if the table is dropped meanwhile.
   */
  public <T> CompletableFuture<T> writeSnapshot(
      long tableId, BiFunction<SnapshotRecord.Builder, MetadataEdit, T> committer) {
    term.reachFailpoint(Failpoint.SNAPSHOT_FLUSHED);
    return store
        .transact(this::allocateSnapshotId)
        .thenCompose(
            snapshotId -> {
              snapshots.pinRegions(snapshotId);
              SnapshotSummary.Builder summary =
                  SnapshotSummary.newBuilder().setSnapshotId(snapshotId);
              return copyRegions(tableId, summary)
                  .thenRun(() -> term.reachFailpoint(Failpoint.SNAPSHOT_REGIONS_WRITTEN))
                  .thenCompose(
                      _ ->
                          store.transact(
                              edit -> committer.apply(createRecord(tableId, summary), edit)))
                  .whenComplete((_, _) -> snapshots.unpinRegions(snapshotId));
            });
  }

  private long allocateSnapshotId(MetadataEdit edit) {
    long snapshotId = state.getCounters().getLastSnapshotId() + 1;
    edit.putRow(
        MetadataRows.of(state.getCounters().toBuilder().setLastSnapshotId(snapshotId).build()));
    return snapshotId;
  }

  private CompletableFuture<Void> copyRegions(long tableId, SnapshotSummary.Builder summary) {
    return store
        .transact(edit -> copyNextBatch(tableId, summary, edit))
        .thenCompose(
            isFinished -> isFinished ? Futures.completedVoid() : copyRegions(tableId, summary));
  }

  /** Returns whether the copies now cover the whole key space. */
  private boolean copyNextBatch(long tableId, SnapshotSummary.Builder summary, MetadataEdit edit) {
    if (!state.hasTable(tableId)) {
      throw MetadataState.createDroppedTableError(tableId);
    }
    ByteString nextKey = rewindToBoundary(tableId, summary, edit);
    var batch = new RegionBatch();
    do {
      RegionRecord record = RecordTransitions.copyForSnapshot(getRegion(tableId, nextKey));
      appendRegion(summary, record, edit);
      batch.addRecord(record);
      nextKey = record.getEndKey();
    } while (!nextKey.isEmpty() && !batch.isFull());
    return nextKey.isEmpty();
  }

  /**
   * Removes the last copies until they end where a region starts, which a merge can change. Returns
   * that key.
   */
  private ByteString rewindToBoundary(
      long tableId, SnapshotSummary.Builder summary, MetadataEdit edit) {
    for (SnapshotRegion copy : snapshots.getRegions(summary.getSnapshotId()).reversed().values()) {
      RegionRecord record = MetadataRows.parseRecord(copy);
      ByteString endKey = record.getEndKey();
      if (getRegion(tableId, endKey).getStartKey().equals(endKey)) {
        return endKey;
      }
      edit.removeRow(MetadataRows.of(copy));
      countRegion(summary, record, -1);
    }
    return ByteString.EMPTY;
  }

  private RegionRecord getRegion(long tableId, ByteString key) {
    return requireNonNull(state.findRegionByKey(tableId, key));
  }

  /** Adds {@code record} as the next region of the snapshot, and counts it in {@code summary}. */
  public static void appendRegion(
      SnapshotSummary.Builder summary, RegionRecord record, MetadataEdit edit) {
    edit.putRow(
        MetadataRows.of(
            SnapshotRegion.newBuilder()
                .setSnapshotId(summary.getSnapshotId())
                .setIndex(summary.getRegionCount())
                .setRecord(record.toByteString())
                .build()));
    countRegion(summary, record, 1);
  }

  private static void countRegion(SnapshotSummary.Builder summary, RegionRecord record, int sign) {
    summary
        .setRegionCount(summary.getRegionCount() + sign)
        .setMemoryBytes(summary.getMemoryBytes() + sign * SnapshotQuota.estimateRegionBytes(record))
        .setSizeBytes(
            summary.getSizeBytes() + sign * FileReferences.sumSizes(record.getFilesList()));
  }

  /** The schema is read last, so that it has every family id and retention version of the files. */
  private SnapshotRecord.Builder createRecord(long tableId, SnapshotSummary.Builder summary) {
    TableSchema schema = state.getTableById(tableId).getSchema();
    summary.setTableName(schema.getName()).setCreationTimeMicros(clusterTimeMicros.getAsLong());
    return SnapshotRecord.newBuilder()
        .setSummary(summary)
        .setSchema(schema.toBuilder().clearPendingSchemaChange());
  }
}
