package io.regionstore.master;

import io.regionstore.metadata.RecentRegionIds;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.SplitInTransition;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;

/**
 * Orders the regions of a dead server that need several takeovers: first those of splits in
 * transition, and then those that clients have looked up last.
 */
final class TakeoverPriorities {
  static final int MAX_REGION_COUNT = 8_192;

  private final MetadataState state;
  private final RecentRegionIds splitRegionIds = new RecentRegionIds(MAX_REGION_COUNT);
  private final RecentRegionIds locatedRegionIds;

  TakeoverPriorities(MetadataState state, RecentRegionIds locatedRegionIds) {
    this.locatedRegionIds = locatedRegionIds;
    this.state = state;
  }

  void recordSplit(SplitInTransition split) {
    splitRegionIds.addId(split.getParentId());
    splitRegionIds.addId(split.getLowerDaughterId());
    splitRegionIds.addId(split.getUpperDaughterId());
  }

  /** Returns the regions of the next takeover from {@code ownerId}. */
  List<RegionRecord> selectNextBatch(long ownerId) {
    Collection<RegionRecord> ownedRecords = state.getOwnedRegions(ownerId);
    List<RegionRecord> batch = Reconciler.selectFirstBatch(ownedRecords);
    if (batch.size() == ownedRecords.size()) {
      return batch;
    }
    Stream<RegionRecord> priorityRecords =
        Stream.of(splitRegionIds, locatedRegionIds)
            .flatMap(regionIds -> regionIds.listIds().stream())
            .flatMap(regionId -> Stream.ofNullable(state.findRegion(regionId)))
            .filter(record -> record.getOwnerId() == ownerId);
    var recordsById = new LinkedHashMap<Long, RegionRecord>();
    Stream.concat(priorityRecords, batch.stream())
        .forEach(record -> recordsById.put(record.getRegionId(), record));
    return Reconciler.selectFirstBatch(recordsById.values());
  }
}
