package io.regionstore.region;

import java.util.List;

/** Visits the regions of a host in rotation, so that a periodic check takes bounded time. */
final class RegionCursor {
  static final int REGIONS_PER_CHECK = 1000;

  private final RegionIndex index;
  private List<Region> remainingRegions = List.of();

  RegionCursor(RegionIndex index) {
    this.index = index;
  }

  /** Returns whether the rotation has ended, and no region is in a state that a check skips. */
  boolean hasCheckedAllRegions() {
    return remainingRegions.isEmpty() && index.areAllOnline();
  }

  /** Returns the next regions. Some may have been closed since the rotation began. */
  List<Region> takeNextRegions() {
    return takeNextRegions(/* maxRecordBytes= */ Long.MAX_VALUE);
  }

  /** Also ends at the region with which the sizes of their records reach {@code maxRecordBytes}. */
  List<Region> takeNextRegions(long maxRecordBytes) {
    List<Region> regions = remainingRegions.isEmpty() ? index.listAll() : remainingRegions;
    int maxCount = Math.min(REGIONS_PER_CHECK, regions.size());
    int count = 0;
    for (long recordBytes = 0; count < maxCount && recordBytes < maxRecordBytes; count++) {
      recordBytes += regions.get(count).getRecord().getSerializedSize();
    }

    remainingRegions = regions.subList(count, regions.size());
    return regions.subList(0, count);
  }
}
