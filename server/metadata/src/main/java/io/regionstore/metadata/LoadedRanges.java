package io.regionstore.metadata;

import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.LoadedRange;
import io.regionstore.protocol.RegionRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Computations on a region's list of loaded ranges. See journal/decisions/bulk-load.md. */
public final class LoadedRanges {
  /** Bounds the region record. The adjacent files of one load count as one range. */
  public static final int MAX_RANGE_COUNT = 64;

  private LoadedRanges() {}

  /** Returns the lowest range of the load {@code loadId} that overlaps {@code range}. */
  public static Optional<KeyRange> findFirstOverlap(
      RegionRecord record, long loadId, KeyRange range) {
    return record.getLoadedRangesList().stream()
        .filter(loaded -> loaded.getLoadId() == loadId)
        .map(KeyRange::of)
        .filter(range::overlaps)
        .min(Comparator.comparing(KeyRange::start, KeyRange.KEY_ORDER));
  }

  /** Returns whether {@code lower} and {@code upper} are adjacent ranges of one load. */
  static boolean isContinuedBy(LoadedRange lower, LoadedRange upper) {
    return lower.getLoadId() == upper.getLoadId()
        && !lower.getEndKey().isEmpty()
        && lower.getEndKey().equals(upper.getStartKey());
  }

  /** Joins {@code added} with its adjacent ranges, and discards the oldest beyond the limit. */
  static void addRange(RegionRecord.Builder record, LoadedRange added) {
    LoadedRange.Builder joined = added.toBuilder();
    var ranges = new ArrayList<LoadedRange>();
    for (LoadedRange range : record.getLoadedRangesList()) {
      if (isContinuedBy(range, added)) {
        joined.setStartKey(range.getStartKey());
      } else if (isContinuedBy(added, range)) {
        joined.setEndKey(range.getEndKey());
      } else {
        ranges.add(range);
        continue;
      }
      joined.setOperationTimeNanos(
          Math.max(joined.getOperationTimeNanos(), range.getOperationTimeNanos()));
    }
    ranges.sort(Comparator.comparingLong(LoadedRange::getOperationTimeNanos));
    ranges.add(joined.build());
    while (ranges.size() > MAX_RANGE_COUNT) {
      record.setDiscardedLoadTimeNanos(
          Math.max(
              record.getDiscardedLoadTimeNanos(), ranges.removeFirst().getOperationTimeNanos()));
    }
    record.clearLoadedRanges().addAllLoadedRanges(ranges);
  }

  /** Removes the keys of other regions, so that a merge needs only to concatenate two lists. */
  static RegionRecord narrowToDaughter(RegionRecord daughter) {
    KeyRange bounds = KeyRange.of(daughter);
    List<LoadedRange> ranges =
        daughter.getLoadedRangesList().stream()
            .filter(loaded -> bounds.overlaps(KeyRange.of(loaded)))
            .map(
                loaded -> {
                  KeyRange range = bounds.intersect(KeyRange.of(loaded));
                  return loaded.toBuilder()
                      .setStartKey(range.start())
                      .setEndKey(range.end())
                      .build();
                })
            .toList();
    return daughter.toBuilder().clearLoadedRanges().addAllLoadedRanges(ranges).build();
  }
}
