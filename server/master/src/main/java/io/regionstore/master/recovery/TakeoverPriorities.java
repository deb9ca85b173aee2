package io.regionstore.master.recovery;

import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.store.MetadataState;
import io.regionstore.metadata.RecentRegionIds;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.SplitInTransition;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;

/**
 * Orders the regions of a dead server that need several takeovers: first those of splits in
 * transition, and then those that clients have looked up last.
 */
public final class TakeoverPriorities {
  private final MetadataState state;
  private final RecentRegionIds splitRegionIds =
      new RecentRegionIds(ServerMonitor.MAX_PRIORITY_REGION_COUNT);
  private final RecentRegionIds locatedRegionIds;

  public TakeoverPriorities(MetadataState state, RecentRegionIds locatedRegionIds) {
    this.locatedRegionIds = locatedRegionIds;
    this.state = state;
  }

  void recordSplit(SplitInTransition split) {
    splitRegionIds.addId(split.getParentId());
    splitRegionIds.addId(split.getLowerDaughterId());
    splitRegionIds.addId(split.getUpperDaughterId());
  }

  /**
   * Returns whether {@code ownerId} has splitting regions, and too many others for one takeover. If
   * it {@code hadSplits}, located regions count too, since a split may lack a journal record.
   */
  boolean needsPriorityTakeover(long ownerId, boolean hadSplits) {
    return Reconciler.needsSeveralBatches(state.getOwnedRegions(ownerId))
        && (streamOwnedRecords(ownerId, splitRegionIds).findAny().isPresent()
            || (hadSplits && streamOwnedRecords(ownerId, locatedRegionIds).findAny().isPresent()));
  }

  /** Returns the regions of the next takeover from {@code ownerId}. */
  List<RegionRecord> selectNextBatch(long ownerId, boolean isPriorityOnly) {
    List<RegionRecord> batch = Reconciler.selectFirstBatch(state.getOwnedRegions(ownerId));
    if (batch.size() == state.getOwnedRegions(ownerId).size()) {
      return batch;
    }
    var recordsById = new LinkedHashMap<Long, RegionRecord>();
    Stream.concat(
            streamOwnedRecords(ownerId, splitRegionIds, locatedRegionIds),
            isPriorityOnly ? Stream.empty() : batch.stream())
        .forEach(record -> recordsById.put(record.getRegionId(), record));
    return Reconciler.selectFirstBatch(recordsById.values());
  }

  private Stream<RegionRecord> streamOwnedRecords(long ownerId, RecentRegionIds... regionIdSets) {
    return Stream.of(regionIdSets)
        .flatMap(regionIds -> regionIds.listIds().stream())
        .flatMap(regionId -> Stream.ofNullable(state.findRegion(regionId)))
        .filter(record -> record.getOwnerId() == ownerId);
  }
}
