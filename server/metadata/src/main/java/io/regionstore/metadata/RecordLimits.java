package io.regionstore.metadata;

import io.regionstore.protocol.LoadedRange;
import io.regionstore.protocol.RangeDeleteChange;
import io.regionstore.protocol.RegionRecord;
import java.util.List;
import java.util.Optional;

/** The sizes within which a region's record can be committed, split and written to. */
public final class RecordLimits {
  /**
   * Bounds {@link #measureCompactableBytes} for writes, so that the daughters of a split fit one
   * commit of 30 MiB. The default of 200 file references of the largest size stays below it.
   */
  public static final int MAX_COMPACTABLE_BYTES = 13 << 20;

  /** A region whose change stream retains more bytes of range deletes rejects further ones. */
  public static final int MAX_RANGE_DELETE_BYTES = 512 << 10;

  private static final int MAX_MERGED_BYTES = MAX_COMPACTABLE_BYTES / 2;

  /** Leaves 6 MiB of a commit to the flushes of a region that rejects writes. */
  private static final int MAX_EXEMPT_BYTES = 11 << 20;

  private RecordLimits() {}

  /**
   * Returns the size of {@code record} without its change history and its loaded ranges. No
   * compaction shrinks those, so a write must not wait for one because of them.
   */
  public static long measureCompactableBytes(RegionRecord record) {
    long historyBytes = record.getChangeHistory().getSerializedSize();
    for (LoadedRange range : record.getLoadedRangesList()) {
      historyBytes += range.getSerializedSize();
    }
    return record.getSerializedSize() - Math.min(historyBytes, MAX_EXEMPT_BYTES);
  }

  public static long measureRangeDeleteBytes(RegionRecord record) {
    return record.getChangeHistory().getRangeDeletesList().stream()
        .mapToLong(RangeDeleteChange::getSerializedSize)
        .sum();
  }

  /** Describes the limit that a daughter exceeds. Each divided range delete gains the split key. */
  public static Optional<String> findSplitViolation(List<RegionRecord> daughters) {
    long rangeDeleteBytes =
        daughters.stream().mapToLong(RecordLimits::measureRangeDeleteBytes).max().orElse(0);
    return rangeDeleteBytes > MAX_EXEMPT_BYTES
        ? Optional.of(
            "would leave a daughter %d bytes of range deletes in its change stream, and the limit is %d: use a shorter split key, wait for their expiry, or shorten the change retention"
                .formatted(rangeDeleteBytes, MAX_EXEMPT_BYTES))
        : Optional.empty();
  }

  /** Describes the limit that the merge of two records would exceed, if there is one. */
  public static Optional<String> findMergeViolation(RegionRecord lower, RegionRecord upper) {
    long rangeDeleteBytes = measureRangeDeleteBytes(lower) + measureRangeDeleteBytes(upper);
    if (rangeDeleteBytes > MAX_RANGE_DELETE_BYTES) {
      return Optional.of(
          "retain %d bytes of range deletes in their change stream, and a merge allows %d: wait for their expiry, or shorten the change retention"
              .formatted(rangeDeleteBytes, MAX_RANGE_DELETE_BYTES));
    }
    long recordBytes = (long) lower.getSerializedSize() + upper.getSerializedSize();
    return recordBytes > MAX_MERGED_BYTES
        ? Optional.of(
            "have %d bytes of metadata, and a merge allows %d: compact the table, or wait for its changes to expire"
                .formatted(recordBytes, MAX_MERGED_BYTES))
        : Optional.empty();
  }
}
