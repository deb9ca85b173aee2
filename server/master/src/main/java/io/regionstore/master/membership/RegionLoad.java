package io.regionstore.master.membership;

import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegionReport;
import io.regionstore.protocol.RegionState;
import org.jspecify.annotations.Nullable;

/** What a server last reported of a region, with its counts turned into smoothed rates. */
public record RegionLoad(RegionReport report, double operationsPerSecond, double rowsPerSecond) {
  public long getRegionId() {
    return report.getRegionId();
  }

  /**
   * Returns the state of a region whose owner is alive. A region that the owner has opened and not
   * yet reported is the daughter of a split.
   */
  public static RegionState getState(RegionRecord record, @Nullable RegionLoad load) {
    if (load != null) {
      return load.report().getState();
    }
    return RecordTransitions.isOpenedByOwner(record) ? RegionState.SPLITTING : RegionState.OPENING;
  }
}
