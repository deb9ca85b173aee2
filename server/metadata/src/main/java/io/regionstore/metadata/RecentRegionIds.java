package io.regionstore.metadata;

import io.regionstore.protocol.LocateResponse;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/** The most recently added region ids, up to a fixed count. */
public final class RecentRegionIds {
  private final int maxCount;
  private final SequencedSet<Long> regionIds = new LinkedHashSet<>();

  public RecentRegionIds(int maxCount) {
    this.maxCount = maxCount;
  }

  public void addId(long regionId) {
    regionIds.addFirst(regionId);
    if (regionIds.size() > maxCount) {
      regionIds.removeLast();
    }
  }

  /** Adds the region of the requested key, and not the prefetched ones that follow it. */
  public void addLocatedRegion(LocateResponse response) {
    if (response.getLocationsCount() > 0) {
      addId(response.getLocations(0).getRegionId());
    }
  }

  /** Returns the ids, newest first. */
  public List<Long> listIds() {
    return List.copyOf(regionIds);
  }

  /** Removes and returns the ids. */
  public List<Long> drainIds() {
    List<Long> drainedIds = listIds();
    regionIds.clear();
    return drainedIds;
  }
}
