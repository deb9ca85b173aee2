package io.regionstore.master.store;

import io.regionstore.master.term.MasterSettings;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.SnapshotSummary;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Bounds the metadata of all snapshots, which the master holds in memory and loads in a failover.
 */
public final class SnapshotQuota {
  static final int HEAP_DIVISOR = 4;
  private static final int TEMPORARY_RESERVE_DIVISOR = 4;

  /** The snapshots' share of the heap, with the reserve for backups and restores. */
  static final double MAX_HEAP_FRACTION = (1 + 1.0 / TEMPORARY_RESERVE_DIVISOR) / HEAP_DIVISOR;

  /**
   * What a snapshot counts for by itself. It bounds the number of snapshots, and so the size of
   * their list.
   */
  private static final long SNAPSHOT_OVERHEAD_BYTES = 100 << 10;

  /** The row's key, message objects and index entries. */
  private static final long REGION_OVERHEAD_BYTES = 350;

  private static final int MAX_LISTED_NAME_COUNT = 5;

  private final SnapshotIndex snapshots;
  private final long maxBytes;

  /** What backups and restores may use beyond {@link #maxBytes}. */
  private final long temporaryReserveBytes;

  public SnapshotQuota(MasterTerm term, SnapshotIndex snapshots) {
    this.snapshots = snapshots;
    maxBytes =
        Math.min(
            term.getSetting(MasterSettings.SNAPSHOT_MEMORY), term.getHeapBytes() / HEAP_DIVISOR);
    temporaryReserveBytes = maxBytes / TEMPORARY_RESERVE_DIVISOR;
  }

  static long estimateRegionBytes(RegionRecord record) {
    return REGION_OVERHEAD_BYTES + record.getSerializedSize();
  }

  static long estimateCopyBytes(Collection<RegionRecord> records) {
    return records.stream().mapToLong(SnapshotQuota::estimateRegionBytes).sum();
  }

  public static long estimateSnapshotBytes(SnapshotRecord snapshot) {
    return SNAPSHOT_OVERHEAD_BYTES
        + snapshot.getSerializedSize()
        + estimateLargeSchemaBytes(snapshot.getSchema())
        + snapshot.getSummary().getMemoryBytes();
  }

  /** Returns the part of the parsed schema that a snapshot's overhead does not cover. */
  private static long estimateLargeSchemaBytes(TableSchema schema) {
    return Math.max(
        0, MetadataSize.estimateSchemaSize(schema).familyBytes() - SNAPSHOT_OVERHEAD_BYTES / 2);
  }

  static long estimateTotalBytes(SnapshotIndex snapshots) {
    return snapshots.getRecords().stream().mapToLong(snapshots::getEstimatedBytes).sum();
  }

  public static boolean isUndoCause(SnapshotSummary.Cause cause) {
    return cause == SnapshotSummary.Cause.DROP || cause == SnapshotSummary.Cause.ALTER;
  }

  public static boolean isTemporaryCause(SnapshotSummary.Cause cause) {
    return cause == SnapshotSummary.Cause.BACKUP || cause == SnapshotSummary.Cause.RESTORE;
  }

  /** Returns whether not even the snapshot of an empty table fits. */
  public boolean isExhausted() {
    return computeExcessBytes(SnapshotSummary.Cause.REQUEST, SNAPSHOT_OVERHEAD_BYTES) > 0;
  }

  /** Returns a sentence for the operator about the undo snapshots, if there are any. */
  public Optional<String> describeUndoSnapshots() {
    List<SnapshotSummary> summaries =
        snapshots.getRecords().stream()
            .map(SnapshotRecord::getSummary)
            .filter(summary -> isUndoCause(summary.getCause()))
            .toList();
    return summaries.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "The undo snapshots (%d in all, oldest first: %s) stay until they expire, or until 'regionstore snapshot drop NAME'"
                .formatted(
                    summaries.size(),
                    summaries.stream()
                        .limit(MAX_LISTED_NAME_COUNT)
                        .map(SnapshotSummary::getName)
                        .collect(Collectors.joining(", "))));
  }

  /** Throws {@code INVALID_ARGUMENT} if a snapshot of {@code regions} would exceed the limit. */
  public void checkCapacity(SnapshotSummary.Cause cause, Collection<RegionRecord> regions) {
    checkCapacity(
        cause, regions.size(), regions.stream().mapToLong(RegionRecord::getSerializedSize).sum());
  }

  /** As {@link #checkCapacity}, for a snapshot whose regions have been written. */
  public void checkCapacity(SnapshotSummary.Cause cause, SnapshotRecord snapshot) {
    checkCapacity(
        cause,
        /* regionCount= */ 0,
        estimateLargeSchemaBytes(snapshot.getSchema()) + snapshot.getSummary().getMemoryBytes());
  }

  /** {@code recordBytes} is the serialized size of all {@code regionCount} records. */
  public void checkCapacity(SnapshotSummary.Cause cause, int regionCount, long recordBytes) {
    long newBytes = SNAPSHOT_OVERHEAD_BYTES + regionCount * REGION_OVERHEAD_BYTES + recordBytes;
    // The only undo snapshot may have any size, so that a table of any size can be dropped with
    // one.
    if (isUndoCause(cause) && sumBytes(SnapshotQuota::isUndoCause) == 0) {
      return;
    }
    long excessBytes = computeExcessBytes(cause, newBytes);
    if (excessBytes > 0) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "the snapshots' metadata would exceed its limit of %d bytes by %d: drop a snapshot, or raise %s and the master's heap%s%s"
              .formatted(
                  maxBytes,
                  excessBytes,
                  MasterSettings.SNAPSHOT_MEMORY.key(),
                  isUndoCause(cause)
                      ? ", or skip the undo snapshot with --purge (UndoMode.PURGE)"
                      : "",
                  describeUndoSnapshots()
                      .filter(_ -> !isTemporaryCause(cause))
                      .map(". "::concat)
                      .orElse("")));
    }
  }

  /** Undo snapshots block no backup or restore. {@link TableQuota} bounds the sum of both. */
  private long computeExcessBytes(SnapshotSummary.Cause cause, long newBytes) {
    long requestedBytes = sumBytes(other -> other == SnapshotSummary.Cause.REQUEST);
    long temporaryExcessBytes = sumBytes(SnapshotQuota::isTemporaryCause) - temporaryReserveBytes;
    return isTemporaryCause(cause)
        ? newBytes + temporaryExcessBytes + Math.min(0, requestedBytes - maxBytes)
        : newBytes
            + Math.max(0, temporaryExcessBytes)
            + requestedBytes
            + sumBytes(SnapshotQuota::isUndoCause)
            - maxBytes;
  }

  private long sumBytes(Predicate<SnapshotSummary.Cause> causeFilter) {
    return snapshots.getRecords().stream()
        .filter(snapshot -> causeFilter.test(snapshot.getSummary().getCause()))
        .mapToLong(snapshots::getEstimatedBytes)
        .sum();
  }
}
