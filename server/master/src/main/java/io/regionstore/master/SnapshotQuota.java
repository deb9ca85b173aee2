package io.regionstore.master;

import static io.regionstore.runtime.StoreException.checkArgument;

import io.regionstore.protocol.RegionRecord;
import java.util.Collection;

/**
 * Bounds the metadata of all snapshots, which the master holds in memory and loads in a failover.
 */
final class SnapshotQuota {
  /**
   * What a snapshot counts for by itself. It bounds the number of snapshots, and so the size of
   * their list.
   */
  private static final long SNAPSHOT_OVERHEAD_BYTES = 100 << 10;

  /** The row's key, message objects and index entries. */
  private static final long REGION_OVERHEAD_BYTES = 350;

  private final SnapshotIndex snapshots;
  private final long maxBytes;

  SnapshotQuota(MasterTerm term, SnapshotIndex snapshots) {
    this.snapshots = snapshots;
    maxBytes =
        Math.min(
            term.getSetting(MasterSettings.SNAPSHOT_MEMORY), Runtime.getRuntime().maxMemory() / 4);
  }

  static long estimateRegionBytes(RegionRecord record) {
    return REGION_OVERHEAD_BYTES + record.getSerializedSize();
  }

  static long estimateSnapshotBytes(SnapshotRecord snapshot) {
    return SNAPSHOT_OVERHEAD_BYTES
        + snapshot.getSerializedSize()
        + snapshot.getSummary().getMemoryBytes();
  }

  /** Returns the bytes above the limit. It is negative while there is free capacity. */
  long computeExcessBytes() {
    return snapshots.getRecords().stream().mapToLong(SnapshotQuota::estimateSnapshotBytes).sum()
        - maxBytes;
  }

  /** Throws {@code INVALID_ARGUMENT} if a snapshot of {@code regions} would exceed the limit. */
  void checkCapacity(Collection<RegionRecord> regions) {
    checkCapacity(
        regions.size(), regions.stream().mapToLong(RegionRecord::getSerializedSize).sum());
  }

  /** {@code recordBytes} is the serialized size of all {@code regionCount} records. */
  void checkCapacity(int regionCount, long recordBytes) {
    long excessBytes =
        computeExcessBytes()
            + SNAPSHOT_OVERHEAD_BYTES
            + regionCount * REGION_OVERHEAD_BYTES
            + recordBytes;
    checkArgument(
        excessBytes <= 0,
        "the snapshots' metadata would exceed its limit of %d bytes by %d: drop a snapshot, or raise %s and the master's heap"
            .formatted(maxBytes, excessBytes, MasterSettings.SNAPSHOT_MEMORY.key()));
  }
}
