package io.regionstore.metadata;

import io.regionstore.protocol.FileReferences;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RangeTombstone;
import io.regionstore.protocol.RegionRecord;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Computations on a region's list of range tombstones. See journal/decisions/range-delete.md. */
public final class RangeTombstones {
  /** Bounds the tombstones that mask no file, and only detect a repeated request. */
  private static final int MAX_DEDUPLICATION_ONLY_BYTES = 16 << 10;

  private RangeTombstones() {}

  /** Returns the tombstones of {@code record} that mask one of its files. */
  public static List<RangeTombstone> listMasking(RegionRecord record) {
    return record.getRangeTombstonesList().stream()
        .filter(tombstone -> masksAnyFile(tombstone, record))
        .toList();
  }

  public static long sumEncodedSizes(List<RangeTombstone> tombstones) {
    return tombstones.stream().mapToLong(RangeTombstone::getSerializedSize).sum();
  }

  /**
   * Discards the tombstones that mask no file, and precede {@code minOperationTimeNanos} or exceed
   * the size bound. The result keeps their newest time, at or below which requests are rejected.
   */
  public static RegionRecord discardObsolete(RegionRecord record, long minOperationTimeNanos) {
    var retained = new ArrayDeque<RangeTombstone>();
    long discardedTimeNanos = record.getDiscardedRangeDeleteTimeNanos();
    long deduplicationOnlyBytes = 0;
    for (RangeTombstone tombstone : record.getRangeTombstonesList().reversed()) {
      if (masksAnyFile(tombstone, record)) {
        retained.addFirst(tombstone);
      } else if (tombstone.getOperationTimeNanos() >= minOperationTimeNanos
          && deduplicationOnlyBytes < MAX_DEDUPLICATION_ONLY_BYTES) {
        retained.addFirst(tombstone);
        deduplicationOnlyBytes += tombstone.getSerializedSize();
      } else {
        discardedTimeNanos = Math.max(discardedTimeNanos, tombstone.getOperationTimeNanos());
      }
    }
    return record.toBuilder()
        .clearRangeTombstones()
        .addAllRangeTombstones(retained)
        .setDiscardedRangeDeleteTimeNanos(discardedTimeNanos)
        .build();
  }

  /** Removes the tombstones that lie outside the range of {@code daughter}. */
  static RegionRecord retainOverlapping(RegionRecord daughter) {
    return daughter.toBuilder()
        .clearRangeTombstones()
        .addAllRangeTombstones(
            daughter.getRangeTombstonesList().stream()
                .filter(tombstone -> KeyRange.of(tombstone).overlaps(KeyRange.of(daughter)))
                .toList())
        .build();
  }

  /**
   * Returns the tombstones without the keys of other regions. A snapshot copies regions at
   * different times, so in a clone such a key may not have been deleted.
   */
  static List<RangeTombstone> narrowToRegion(RegionRecord record) {
    return record.getRangeTombstonesList().stream()
        .map(
            tombstone -> {
              KeyRange range = KeyRange.of(tombstone).intersect(KeyRange.of(record));
              return tombstone.toBuilder()
                  .setStartKey(range.start())
                  .setEndKey(range.end())
                  .build();
            })
        .toList();
  }

  /** Returns the tombstones of two regions. One that both have inherited occurs once. */
  static List<RangeTombstone> mergeTombstones(RegionRecord lower, RegionRecord upper) {
    return Stream.of(lower, upper)
        .flatMap(parent -> parent.getRangeTombstonesList().stream())
        .distinct()
        .sorted(Comparator.comparingLong(RangeTombstone::getSequence))
        .toList();
  }

  private static boolean masksAnyFile(RangeTombstone tombstone, RegionRecord record) {
    return record.getFilesList().stream()
        .anyMatch(file -> FileReferences.isMaskedBy(file, tombstone));
  }
}
