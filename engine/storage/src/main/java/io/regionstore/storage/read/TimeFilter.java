package io.regionstore.storage.read;

import io.regionstore.protocol.FamilyTimeRange;
import io.regionstore.protocol.FileReference;
import io.regionstore.storage.file.RowStatistics;
import io.regionstore.storage.row.CellFilter;
import io.regionstore.storage.row.Retention;
import io.regionstore.storage.row.Slice;
import org.jspecify.annotations.Nullable;

/**
 * Decides which files and blocks a scan page with a time range skips, and records how far skipped
 * blocks may mask the rows of other sources. {@link TimeRangeCursor} then applies those masks.
 */
public final class TimeFilter {
  /** What some rows can contribute to the scan. */
  public enum Relevance {
    /** They may have a cell in the time range. */
    SELECTABLE,
    /** They have none, but may hide one, by a delete or as newer versions under a version limit. */
    MASKING,
    IRRELEVANT
  }

  private final long startMicros;
  private final long lastMicros;
  private final boolean hasVersionLimit;
  private final boolean isReverse;

  /** The furthest key in scan direction that a skipped, masking block can hold. */
  private byte @Nullable [] lastMaskedKey;

  private TimeFilter(CellFilter filter, boolean isReverse) {
    this.startMicros = filter.selection().getStartTimestampMicros();
    this.lastMicros = filter.getLastTimestampMicros();
    this.hasVersionLimit = Retention.hasEverLimitedVersions(filter.retention().schema());
    this.isReverse = isReverse;
  }

  /** Returns null if {@code filter} has no time range. */
  static @Nullable TimeFilter createFilter(CellFilter filter, boolean isReverse) {
    return filter.hasTimeRange() ? new TimeFilter(filter, isReverse) : null;
  }

  Relevance classifyFile(FileReference file) {
    Relevance relevance = file.getHasDeletes() ? Relevance.MASKING : Relevance.IRRELEVANT;
    for (FamilyTimeRange range : file.getFamilyTimeRangesList()) {
      relevance =
          classifyRows(
              range.getMinTimestampMicros(),
              range.getMaxTimestampMicros(),
              relevance == Relevance.MASKING);
      if (relevance == Relevance.SELECTABLE) {
        break;
      }
    }
    return relevance;
  }

  /** {@code rows} is null if they are unknown. */
  public Relevance classifyRows(@Nullable RowStatistics rows) {
    return rows == null
        ? Relevance.SELECTABLE
        : classifyRows(rows.minTimestampMicros(), rows.maxTimestampMicros(), rows.hasDeletes());
  }

  private Relevance classifyRows(long minMicros, long maxMicros, boolean isKnownToMask) {
    if (Math.max(minMicros, startMicros) <= Math.min(maxMicros, lastMicros)) {
      return Relevance.SELECTABLE;
    }
    return isKnownToMask || (hasVersionLimit && maxMicros > lastMicros)
        ? Relevance.MASKING
        : Relevance.IRRELEVANT;
  }

  /** Records that a cursor has skipped masking rows from its position up to {@code lastKey}. */
  public void recordMaskingRows(Slice lastKey) {
    if (!mayBeMasked(lastKey)) {
      lastMaskedKey = lastKey.toByteArray();
    }
  }

  /** Returns whether a skipped block may mask the row {@code key}, which the scan has reached. */
  boolean mayBeMasked(Slice key) {
    if (lastMaskedKey == null) {
      return false;
    }
    int order = key.compareTo(lastMaskedKey);
    return isReverse ? order >= 0 : order <= 0;
  }

  boolean containsTimestamp(long timestampMicros) {
    return timestampMicros >= startMicros && timestampMicros <= lastMicros;
  }
}
