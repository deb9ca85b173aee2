package io.regionstore.master.store;

import static io.regionstore.runtime.StoreException.checkArgument;

import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.SnapshotSummary;
import io.regionstore.protocol.TableSchema;

/**
 * Rejects a new table whose metadata the master could not hold, and a snapshot that would restrict
 * the tables. The {@link GrowthLimiter} lets existing tables grow somewhat further.
 */
public final class TableQuota {
  private static final double HEAP_FRACTION = 0.4;

  /** A snapshot of the cluster map and its history must fit one message of 160 MiB. */
  static final long MAX_SPLIT_KEY_BYTES = 64 << 20;

  /** Every region server holds all schemas, and gets them in one message. */
  private static final long MAX_FAMILY_BYTES = 128 << 20;

  private static final int FAMILY_HEAP_DIVISOR = 4;

  private final MetadataState state;
  private final long heapBytes;
  private final long maxBytes;

  public TableQuota(MasterTerm term, MetadataState state) {
    this.state = state;
    heapBytes = term.getHeapBytes();
    maxBytes = (long) (HEAP_FRACTION * heapBytes);
  }

  /** Throws {@code INVALID_ARGUMENT} if {@code additionalSize} would exceed a limit. */
  public void checkCapacity(String tableName, MetadataSize additionalSize) {
    checkCapacity(tableName, additionalSize, /* consumesUndoSnapshot= */ false);
  }

  public void checkCapacity(
      String tableName, MetadataSize additionalSize, boolean consumesUndoSnapshot) {
    RetainedSnapshots snapshots = RetainedSnapshots.of(state.getSnapshots());
    long excessBytes =
        (consumesUndoSnapshot ? snapshots.removeUndoSnapshot() : snapshots)
            .computeExcessBytes(heapBytes);
    MetadataSize totalSize =
        state.getTablesSize().addSize(additionalSize).addSize(new MetadataSize(excessBytes, 0));
    checkArgument(
        totalSize.splitKeyBytes() <= MAX_SPLIT_KEY_BYTES,
        "with table '%s', the split keys of all tables would have %d bytes, and the limit is %d: drop a table, or merge regions"
            .formatted(tableName, totalSize.splitKeyBytes(), MAX_SPLIT_KEY_BYTES));
    checkArgument(
        totalSize.heapBytes() <= maxBytes,
        ("with table '%s', the tables' metadata would take %d bytes of the master's heap, and the limit is %d:"
                + " drop or compact a table, merge regions, drop an undo snapshot, or raise the heap of every master")
            .formatted(tableName, totalSize.heapBytes(), maxBytes));
    checkFamilyCapacity(tableName, additionalSize);
  }

  /**
   * Throws {@code INVALID_ARGUMENT} if {@code next} is larger, and all schemas would be too large.
   */
  public void checkSchemaChange(TableSchema current, TableSchema next) {
    checkFamilyCapacity(
        next.getName(),
        MetadataSize.estimateSchemaSize(next)
            .subtractSize(MetadataSize.estimateSchemaSize(current)));
  }

  private void checkFamilyCapacity(String tableName, MetadataSize additionalSize) {
    long totalBytes = state.getTablesSize().addSize(additionalSize).familyBytes();
    long limitBytes = Math.min(MAX_FAMILY_BYTES, heapBytes / FAMILY_HEAP_DIVISOR);
    checkArgument(
        additionalSize.familyBytes() <= 0 || totalBytes <= limitBytes,
        "with table '%s', the families and retention rules of all tables would take %d bytes of each server's heap, and the limit is %d: drop a table or a family"
            .formatted(tableName, totalBytes, limitBytes));
  }

  /**
   * Throws {@code INVALID_ARGUMENT} if a snapshot of {@code tableId} would cause a restriction, or
   * exhaust the heap.
   */
  public void checkSnapshotCapacity(SnapshotSummary.Cause cause, long tableId) {
    RetainedSnapshots snapshots = RetainedSnapshots.of(state.getSnapshots());
    long newBytes = SnapshotQuota.estimateCopyBytes(state.getTableRegions(tableId));
    long excessBytes = snapshots.addSnapshot(cause, newBytes).computeExcessBytes(heapBytes);
    long tableBytes = state.getTablesSize().heapBytes();
    if (excessBytes > snapshots.computeExcessBytes(heapBytes)) {
      checkSnapshotLimit(
          cause, tableId, tableBytes + excessBytes, GrowthLimiter.SPLIT_HEAP_FRACTION);
    }
    // Requested flushes and replays can take the tables into the snapshots' share, and a backup can
    // share it with undo snapshots.
    if (tableBytes > GrowthLimiter.FLUSH_HEAP_FRACTION * heapBytes
        || SnapshotQuota.isTemporaryCause(cause)) {
      checkSnapshotLimit(
          cause,
          tableId,
          tableBytes + SnapshotQuota.estimateTotalBytes(state.getSnapshots()) + newBytes,
          GrowthLimiter.FLUSH_HEAP_FRACTION + SnapshotQuota.MAX_HEAP_FRACTION);
    }
  }

  private void checkSnapshotLimit(
      SnapshotSummary.Cause cause, long tableId, long totalBytes, double heapFraction) {
    long limitBytes = (long) (heapFraction * heapBytes);
    checkArgument(
        totalBytes <= limitBytes,
        ("with a snapshot of tableId=%d, the metadata would take %d bytes of the master's heap, and the limit is %d:"
                + " compact a table, drop a snapshot, or raise the heap of every master%s")
            .formatted(
                tableId,
                totalBytes,
                limitBytes,
                SnapshotQuota.isUndoCause(cause)
                    ? ", or skip the undo snapshot with --purge (UndoMode.PURGE)"
                    : ""));
  }
}
