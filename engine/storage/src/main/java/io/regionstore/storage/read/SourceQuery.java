package io.regionstore.storage.read;

import io.regionstore.storage.file.SeriesIndex;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.KeyBounds;
import org.jspecify.annotations.Nullable;

/**
 * What a cursor over a memtable or file iterates over.
 *
 * @param filterKey the row key or series prefix that {@code target} tests against a filter
 * @param expectedRowCount how many entries the caller is likely to read, which bounds read-ahead
 * @param seriesRowCount the file's rows in the series by its {@link SeriesIndex}, or 0 if unknown
 * @param timeFilter tells which blocks to skip, or is null to read all
 */
public record SourceQuery(
    Target target,
    KeyBounds bounds,
    boolean isReverse,
    byte[] filterKey,
    int expectedRowCount,
    int seriesRowCount,
    @Nullable TimeFilter timeFilter) {
  public enum Target {
    ROW_RANGE,
    SERIES,
    ROW,
    DEDUPLICATION_RECORD
  }

  /** Creates a query that skips no block. */
  public SourceQuery(
      Target target,
      KeyBounds bounds,
      boolean isReverse,
      byte[] filterKey,
      int expectedRowCount,
      int seriesRowCount) {
    this(target, bounds, isReverse, filterKey, expectedRowCount, seriesRowCount, null);
  }

  /** Returns a query for the first few rows in {@code bounds}. */
  public static SourceQuery forFirstRows(KeyBounds bounds) {
    return forFirstRow(bounds, /* isReverse= */ false);
  }

  static SourceQuery forFirstRow(KeyBounds bounds, boolean isReverse) {
    return new SourceQuery(Target.ROW_RANGE, bounds, isReverse, Bytes.EMPTY, 1, 0);
  }

  /** Returns a query for one row or deduplication record. */
  public static SourceQuery forKey(Target target, byte[] key) {
    return new SourceQuery(target, KeyBounds.ofKey(key), /* isReverse= */ false, key, 1, 0);
  }

  public SourceQuery narrowToFile(KeyBounds fileBounds, int fileRowCount) {
    return new SourceQuery(
        target, fileBounds, isReverse, filterKey, expectedRowCount, fileRowCount, timeFilter);
  }
}
