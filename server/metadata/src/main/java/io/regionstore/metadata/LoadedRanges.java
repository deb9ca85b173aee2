package io.regionstore.metadata;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.DiscardedLoads;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.LoadedRange;
import io.regionstore.protocol.NamedLoadIds;
import io.regionstore.protocol.RegionRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Computations on a region's list of loaded ranges. A region remembers the ranges of its latest
 * loads, only the ids and some end keys of earlier ones, and only a bound on the creation times of
 * the rest. See journal/decisions/bulk-load.md.
 */
public final class LoadedRanges {
  /** The loads whose ranges a region keeps, however long their keys are. */
  public static final int MIN_LOAD_COUNT = 64;

  public static final int MAX_LOAD_COUNT = 256;

  /** Bounds the ranges of more than {@link #MIN_LOAD_COUNT} loads. */
  private static final int MAX_RANGE_BYTES = 128 << 10;

  static final int MAX_DISCARDED_ID_COUNT = 8_192;

  /** Bounds the end keys of the discarded loads. */
  private static final int MAX_END_KEY_BYTES = 32 << 10;

  /** The encoded size of an end key's map entry, apart from the key. */
  private static final int END_KEY_OVERHEAD_BYTES = 15;

  /** The load id of an element with {@link DiscardedLoads}. */
  private static final long SUMMARY_LOAD_ID = Long.MIN_VALUE;

  private static final Comparator<LoadedRange> START_ORDER =
      Comparator.comparing(LoadedRange::getStartKey, KeyRange.KEY_ORDER);

  private LoadedRanges() {}

  /** Returns the lowest range of the load {@code loadId} that overlaps {@code range}. */
  public static Optional<LoadedRange> findFirstOverlap(
      RegionRecord record, long loadId, KeyRange range) {
    return record.getLoadedRangesList().stream()
        .filter(loaded -> loaded.getLoadId() == loadId && !loaded.hasDiscardedLoads())
        .filter(loaded -> range.overlaps(KeyRange.of(loaded)))
        .min(START_ORDER);
  }

  /**
   * Returns the parts of {@code requested} that its name has covered with other rows, in the order
   * of their start keys.
   */
  public static List<KeyRange> listRangesWithOtherRows(RegionRecord record, LoadedRange requested) {
    return record.getLoadedRangesList().stream()
        .filter(loaded -> !loaded.hasDiscardedLoads())
        .filter(loaded -> KeyRange.of(loaded).overlaps(KeyRange.of(requested)))
        .filter(
            loaded ->
                hasNameOf(requested, loaded.getLoadId())
                    && (loaded.getLoadId() != requested.getLoadId()
                        || (loaded.getRowChecksum() != 0
                            && loaded.getRowChecksum() != requested.getRowChecksum())))
        .sorted(START_ORDER)
        .map(loaded -> KeyRange.of(loaded).intersect(KeyRange.of(requested)))
        .toList();
  }

  /** Only a load with a row checksum has a name. */
  private static boolean hasNameOf(LoadedRange requested, long loadId) {
    return requested.getRowChecksum() != 0
        && NamedLoadIds.hasSameName(requested.getLoadId(), loadId);
  }

  /** Returns the ranges that release 0.4.0 may have loaded. */
  public static List<LoadedRange> listLegacyRanges(RegionRecord record) {
    return record.getLoadedRangesList().stream()
        .filter(loaded -> !loaded.hasDiscardedLoads())
        .filter(loaded -> loaded.getCreationTimeMicros() == 0 && loaded.getRowChecksum() == 0)
        .toList();
  }

  /**
   * Returns whether the load of {@code requested}, or one with its name, may have had a discarded
   * range in its keys.
   */
  public static boolean mayBeDiscarded(RegionRecord record, LoadedRange requested) {
    return record.getLoadedRangesList().stream()
        .filter(LoadedRange::hasDiscardedLoads)
        .filter(summary -> KeyRange.of(summary).overlaps(KeyRange.of(requested)))
        .map(LoadedRange::getDiscardedLoads)
        .anyMatch(
            discarded ->
                discarded.getLoadIdsList().stream()
                        .filter(id -> id == requested.getLoadId() || hasNameOf(requested, id))
                        .map(id -> new KeyRange(ByteString.EMPTY, getEndKey(discarded, id)))
                        .anyMatch(range -> range.contains(requested.getStartKey()))
                    || (discarded.hasMaxUnlistedTimeMicros()
                        && requested.getCreationTimeMicros()
                            <= discarded.getMaxUnlistedTimeMicros()));
  }

  /** Returns the empty key, which is no bound, if {@code discarded} has none for the load. */
  private static ByteString getEndKey(DiscardedLoads discarded, long loadId) {
    return discarded.getEndKeysByLoadIdOrDefault(loadId, ByteString.EMPTY);
  }

  private static ByteString getHigherEndKey(ByteString first, ByteString second) {
    return first.isEmpty() || second.isEmpty()
        ? ByteString.EMPTY
        : Collections.max(List.of(first, second), KeyRange.KEY_ORDER);
  }

  /** Returns whether {@code lower} and {@code upper} are adjacent ranges of one load. */
  static boolean isContinuedBy(LoadedRange lower, LoadedRange upper) {
    return lower.getLoadId() == upper.getLoadId()
        && lower.getRowChecksum() == upper.getRowChecksum()
        && !lower.getEndKey().isEmpty()
        && lower.getEndKey().equals(upper.getStartKey());
  }

  static void addRange(RegionRecord.Builder record, LoadedRange added) {
    var ranges = new ArrayList<>(record.getLoadedRangesList());
    ranges.sort(Comparator.comparingLong(LoadedRange::getOperationTimeNanos));
    ranges.add(added);
    setBoundedRanges(record, ranges);
  }

  /** Restores the bounds after a merge has concatenated two lists. */
  static void joinRanges(RegionRecord.Builder record) {
    setBoundedRanges(
        record,
        record.getLoadedRangesList().stream()
            .sorted(Comparator.comparingLong(LoadedRange::getOperationTimeNanos))
            .toList());
  }

  /**
   * Keeps only their order: no request reaches another table, whose cluster may have another
   * uptime.
   */
  static void resetOperationTimes(RegionRecord.Builder record) {
    record.clearDiscardedLoadTimeNanos();
    var ranges = new ArrayList<>(record.getLoadedRangesBuilderList());
    ranges.sort(Comparator.comparingLong(LoadedRange.Builder::getOperationTimeNanos));
    for (int index = 0; index < ranges.size(); index++) {
      ranges.get(index).setOperationTimeNanos(index);
    }
  }

  /**
   * Joins the adjacent ones of {@code ranges}, which are oldest first, and discards whole loads.
   */
  private static void setBoundedRanges(RegionRecord.Builder record, List<LoadedRange> ranges) {
    var discarded = new ArrayList<LoadedRange>();
    var rangesByLoadId =
        new LinkedHashMap<Long, List<LoadedRange>>(16, 0.75f, /* accessOrder= */ true);
    for (LoadedRange range : ranges) {
      (range.hasDiscardedLoads()
              ? discarded
              : rangesByLoadId.computeIfAbsent(range.getLoadId(), _ -> new ArrayList<>()))
          .add(range);
    }
    var kept = new ArrayList<LoadedRange>();
    int loadCount = 0;
    long rangeBytes = 0;
    for (List<LoadedRange> loadRanges : rangesByLoadId.sequencedValues().reversed()) {
      List<LoadedRange> joined = joinAdjacent(loadRanges);
      loadCount++;
      rangeBytes += joined.stream().mapToLong(LoadedRange::getSerializedSize).sum();
      boolean isKept =
          loadCount <= MIN_LOAD_COUNT
              || (loadCount <= MAX_LOAD_COUNT && rangeBytes <= MAX_RANGE_BYTES);
      (isKept ? kept : discarded).addAll(joined);
    }
    record.clearLoadedRanges().addAllLoadedRanges(kept.reversed());
    if (!discarded.isEmpty()) {
      record.addLoadedRanges(summarizeLoads(discarded));
    }
  }

  private static List<LoadedRange> joinAdjacent(List<LoadedRange> loadRanges) {
    var joined = new ArrayList<LoadedRange>();
    for (LoadedRange range : loadRanges.stream().sorted(START_ORDER).toList()) {
      if (joined.isEmpty() || !isContinuedBy(joined.getLast(), range)) {
        joined.add(range);
        continue;
      }
      LoadedRange lower = joined.removeLast();
      joined.add(
          lower.toBuilder()
              .setEndKey(range.getEndKey())
              .setOperationTimeNanos(
                  Math.max(lower.getOperationTimeNanos(), range.getOperationTimeNanos()))
              .setCreationTimeMicros(
                  Math.max(lower.getCreationTimeMicros(), range.getCreationTimeMicros()))
              .build());
    }
    return joined;
  }

  /**
   * Keeps the ids with the latest creation times, so a clock that is ahead affects no other load.
   */
  private static LoadedRange summarizeLoads(List<LoadedRange> ranges) {
    var timesByLoadId = new LinkedHashMap<Long, Long>();
    var endKeysByLoadId = new HashMap<Long, ByteString>();
    var unlistedTimes = new ArrayList<Long>();
    for (LoadedRange range : ranges) {
      DiscardedLoads earlier = range.getDiscardedLoads();
      for (int index = 0; index < earlier.getLoadIdsCount(); index++) {
        timesByLoadId.merge(
            earlier.getLoadIds(index), earlier.getCreationTimesMicros(index), Math::max);
        endKeysByLoadId.merge(
            earlier.getLoadIds(index),
            getEndKey(earlier, earlier.getLoadIds(index)),
            LoadedRanges::getHigherEndKey);
      }
      if (earlier.hasMaxUnlistedTimeMicros()) {
        unlistedTimes.add(earlier.getMaxUnlistedTimeMicros());
      }
      if (!range.hasDiscardedLoads()) {
        timesByLoadId.merge(range.getLoadId(), range.getCreationTimeMicros(), Math::max);
        endKeysByLoadId.merge(range.getLoadId(), range.getEndKey(), LoadedRanges::getHigherEndKey);
      }
    }
    var loads = new ArrayList<>(timesByLoadId.entrySet());
    loads.sort(Map.Entry.comparingByValue());
    int unlistedCount = Math.max(0, loads.size() - MAX_DISCARDED_ID_COUNT);
    loads.subList(0, unlistedCount).forEach(load -> unlistedTimes.add(load.getValue()));
    DiscardedLoads.Builder summary = DiscardedLoads.newBuilder();
    unlistedTimes.stream().max(Long::compare).ifPresent(summary::setMaxUnlistedTimeMicros);
    for (Map.Entry<Long, Long> load : loads.subList(unlistedCount, loads.size())) {
      summary.addLoadIds(load.getKey()).addCreationTimesMicros(load.getValue());
    }
    addEndKeys(summary, endKeysByLoadId);
    return LoadedRange.newBuilder()
        .setLoadId(SUMMARY_LOAD_ID)
        .setStartKey(Collections.min(ranges, START_ORDER).getStartKey())
        .setEndKey(
            ranges.stream()
                .map(LoadedRange::getEndKey)
                .reduce(LoadedRanges::getHigherEndKey)
                .orElseThrow())
        .setDiscardedLoads(summary)
        .build();
  }

  /**
   * Adds the end keys that fit, latest load first. Only an unfinished load needs one, so those with
   * a final zero byte come last: a load's last file ends at the successor of its last row key.
   */
  private static void addEndKeys(
      DiscardedLoads.Builder summary, Map<Long, ByteString> endKeysByLoadId) {
    List<Map.Entry<Long, ByteString>> entries =
        summary.getLoadIdsList().reversed().stream()
            .map(id -> Map.entry(id, Objects.requireNonNull(endKeysByLoadId.get(id))))
            .filter(entry -> !entry.getValue().isEmpty())
            .sorted(
                Comparator.comparing(
                    entry -> entry.getValue().byteAt(entry.getValue().size() - 1) == 0))
            .toList();
    long totalBytes = 0;
    for (Map.Entry<Long, ByteString> entry : entries) {
      totalBytes += entry.getValue().size() + END_KEY_OVERHEAD_BYTES;
      if (totalBytes > MAX_END_KEY_BYTES) {
        return;
      }
      summary.putEndKeysByLoadId(entry.getKey(), entry.getValue());
    }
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
