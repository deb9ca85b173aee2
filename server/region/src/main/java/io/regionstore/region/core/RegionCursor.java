package io.regionstore.region.core;

import java.util.List;

/** Visits the regions of a host in rotation, so that a periodic check takes bounded time. */
public final class RegionCursor {
  public static final int REGIONS_PER_CHECK = 1000;

  private final RegionIndex index;
  private List<Region> remainingRegions = List.of();

  public RegionCursor(RegionIndex index) {
    this.index = index;
  }

  /** Returns whether the rotation has ended, and no region is in a state that a check skips. */
  public boolean hasCheckedAllRegions() {
    return remainingRegions.isEmpty() && index.areAllOnline();
  }

  /** Returns the next regions. Some may have been closed since the rotation began. */
  public List<Region> takeNextRegions() {
    return takeNextRegions(/* maxRecordBytes= */ Long.MAX_VALUE);
  }

  /** Also ends at the region with which the sizes of their records reach {@code maxRecordBytes}. */
  public List<Region> takeNextRegions(long maxRecordBytes) {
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
