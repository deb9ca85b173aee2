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
  private static final int BASE_ENTRY_COUNT = 300;

  private final SnapshotIndex snapshots;
  private final int maxEntryCount;

  SnapshotQuota(MasterTerm term, SnapshotIndex snapshots) {
    this.snapshots = snapshots;
    maxEntryCount = term.getSetting(MasterSettings.MAX_SNAPSHOT_ENTRIES);
  }

  static long countEntries(SnapshotRecord snapshot) {
    return BASE_ENTRY_COUNT
        + snapshot.getSummary().getFileReferenceCount()
        + snapshot.getSummary().getRegionCount();
  }

  /** Returns the entries above the limit. It is negative while there is free capacity. */
  long countExcessEntries() {
    return snapshots.getRecords().stream().mapToLong(SnapshotQuota::countEntries).sum()
        - maxEntryCount;
  }

  /** Throws {@code INVALID_ARGUMENT} if a snapshot of {@code regions} would exceed the limit. */
  void checkCapacity(Collection<RegionRecord> regions) {
    long excessCount =
        countExcessEntries()
            + BASE_ENTRY_COUNT
            + regions.size()
            + regions.stream().mapToLong(RegionRecord::getFilesCount).sum();
    checkArgument(
        excessCount <= 0,
        "the snapshots would exceed %s=%d by %d regions and file references: drop a snapshot, or raise the setting"
            .formatted(MasterSettings.MAX_SNAPSHOT_ENTRIES.key(), maxEntryCount, excessCount));
  }
}
