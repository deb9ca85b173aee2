package io.regionstore.metadata;

import io.regionstore.protocol.FollowedRanges;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RangeIndex;
import io.regionstore.protocol.RegionRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Decides which regions a follower can open from its copy of a log. */
public final class CopyCoverage {
  private final long logId;
  private final Map<Long, RangeIndex<KeyRange>> rangesByTableId = new HashMap<>();

  public CopyCoverage(long logId, FollowedRanges followedRanges) {
    this.logId = logId;
    for (FollowedRanges.Table table : followedRanges.getTablesList()) {
      List<KeyRange> ranges =
          table.getCompleteRangesList().stream()
              .map(range -> new KeyRange(range.getStartKey(), range.getEndKey()))
              .toList();
      rangesByTableId.put(table.getTableId(), new RangeIndex<>(ranges, Function.identity()));
    }
  }

  /** Returns whether {@code record} needs no other log, and lies within a complete range. */
  public boolean coversRegion(RegionRecord record) {
    RangeIndex<KeyRange> ranges = rangesByTableId.get(record.getTableId());
    if (ranges == null
        || record.getRedoPointsCount() != 1
        || record.getRedoPointsList().getLast().getLogId() != logId) {
      return false;
    }
    byte[] startKey = record.getStartKey().toByteArray();
    KeyRange range = ranges.find(startKey, 0, startKey.length);
    return range != null && range.encloses(KeyRange.of(record));
  }
}
