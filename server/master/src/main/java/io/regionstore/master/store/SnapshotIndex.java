package io.regionstore.master.store;

import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.SnapshotHandle;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The snapshots of a {@link MetadataState}. Getters return live views, which the next edit changes.
 */
public final class SnapshotIndex {
  private final ReferenceCounts referenceCounts;
  private final Map<Long, SnapshotRecord> snapshotsById = new TreeMap<>();
  private final Map<Long, NavigableMap<Integer, SnapshotRegion>> regionsBySnapshotId =
      new TreeMap<>();

  /** The creations and clones that run in this term. It is never stored. */
  private final Map<Long, Integer> pinCountsBySnapshotId = new HashMap<>();

  private final Map<Long, MetadataSize> cloneSizesBySnapshotId = new HashMap<>();

  private final Map<Long, Long> estimatedBytesBySnapshotId = new HashMap<>();

  SnapshotIndex(ReferenceCounts referenceCounts) {
    this.referenceCounts = referenceCounts;
  }

  void addSnapshot(SnapshotRecord snapshot) {
    snapshotsById.put(snapshot.getSummary().getSnapshotId(), snapshot);
    estimatedBytesBySnapshotId.put(
        snapshot.getSummary().getSnapshotId(), SnapshotQuota.estimateSnapshotBytes(snapshot));
  }

  void removeSnapshot(SnapshotRecord snapshot) {
    snapshotsById.remove(snapshot.getSummary().getSnapshotId());
    estimatedBytesBySnapshotId.remove(snapshot.getSummary().getSnapshotId());
  }

  /** Returns {@link SnapshotQuota#estimateSnapshotBytes}, without a pass over the schema. */
  long getEstimatedBytes(SnapshotRecord snapshot) {
    return Objects.requireNonNull(
        estimatedBytesBySnapshotId.get(snapshot.getSummary().getSnapshotId()));
  }

  void addRegion(SnapshotRegion region) {
    regionsBySnapshotId
        .computeIfAbsent(region.getSnapshotId(), _ -> new TreeMap<>())
        .put(region.getIndex(), region);
    RegionRecord record = MetadataRows.parseRecord(region);
    referenceCounts.addSnapshotRegion(record);
    cloneSizesBySnapshotId.merge(
        region.getSnapshotId(), MetadataSize.estimateRegionSize(record), MetadataSize::addSize);
  }

  void removeRegion(SnapshotRegion region) {
    MetadataState.removeFromGroup(regionsBySnapshotId, region.getSnapshotId(), region.getIndex());
    RegionRecord record = MetadataRows.parseRecord(region);
    referenceCounts.removeSnapshotRegion(record);
    cloneSizesBySnapshotId.merge(
        region.getSnapshotId(),
        MetadataSize.estimateRegionSize(record),
        MetadataSize::subtractSize);
    cloneSizesBySnapshotId.remove(region.getSnapshotId(), MetadataSize.ZERO);
  }

  /** Returns the size of the regions of a clone of the snapshot. */
  public MetadataSize getCloneSize(long snapshotId) {
    return cloneSizesBySnapshotId.getOrDefault(snapshotId, MetadataSize.ZERO);
  }

  /** Returns the snapshots, oldest first. */
  public Collection<SnapshotRecord> getRecords() {
    return snapshotsById.values();
  }

  public Optional<SnapshotRecord> findById(long snapshotId) {
    return Optional.ofNullable(snapshotsById.get(snapshotId));
  }

  public Optional<SnapshotRecord> findByName(String name) {
    return getRecords().stream()
        .filter(snapshot -> snapshot.getSummary().getName().equals(name))
        .findAny();
  }

  /**
   * Returns nothing unless the snapshot is of the table on which the caller's right was checked.
   */
  public Optional<SnapshotRecord> findByHandle(SnapshotHandle handle) {
    return findById(handle.getSnapshotId())
        .filter(snapshot -> snapshot.getSummary().getTableName().equals(handle.getTableName()));
  }

  /** Returns the snapshot, or throws {@code NOT_FOUND}. */
  public SnapshotRecord getByHandle(SnapshotHandle handle) {
    return findByHandle(handle)
        .orElseThrow(
            () ->
                new StoreException(
                    ErrorCode.NOT_FOUND,
                    "table '%.200s' has no snapshot with id %d; it may have been dropped"
                        .formatted(handle.getTableName(), handle.getSnapshotId())));
  }

  /** Returns a snapshot's regions by index. */
  public NavigableMap<Integer, SnapshotRegion> getRegions(long snapshotId) {
    return regionsBySnapshotId.getOrDefault(snapshotId, Collections.emptyNavigableMap());
  }

  /** Returns a snapshot's region records in key order. */
  public Stream<RegionRecord> streamRegionRecords(long snapshotId, int startIndex) {
    return getRegions(snapshotId).tailMap(startIndex).values().stream()
        .map(MetadataRows::parseRecord);
  }

  /** Keeps the regions of a snapshot, also while it has no row, until {@link #unpinRegions}. */
  public void pinRegions(long snapshotId) {
    pinCountsBySnapshotId.merge(snapshotId, 1, Integer::sum);
  }

  public void unpinRegions(long snapshotId) {
    pinCountsBySnapshotId.computeIfPresent(snapshotId, (_, count) -> count == 1 ? null : count - 1);
  }

  /** Returns the regions that remain of dropped snapshots and of failed creations. */
  public Stream<SnapshotRegion> streamOrphanedRegions() {
    return regionsBySnapshotId.keySet().stream()
        .filter(id -> !snapshotsById.containsKey(id) && !pinCountsBySnapshotId.containsKey(id))
        .flatMap(id -> getRegions(id).values().stream());
  }
}
