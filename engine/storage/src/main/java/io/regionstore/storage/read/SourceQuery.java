package io.regionstore.storage.read;

import io.regionstore.storage.file.SeriesIndex;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.KeyBounds;

/**
 * What a cursor over a memtable or file iterates over.
 *
 * @param filterKey the row key or series prefix that {@code target} tests against a filter
 * @param expectedRowCount how many entries the caller is likely to read, which bounds read-ahead
 * @param seriesRowCount the file's rows in the series by its {@link SeriesIndex}, or 0 if unknown
 */
public record SourceQuery(
    Target target,
    KeyBounds bounds,
    boolean isReverse,
    byte[] filterKey,
    int expectedRowCount,
    int seriesRowCount) {
  public enum Target {
    ROW_RANGE,
    SERIES,
    ROW,
    DEDUPLICATION_RECORD
  }

  /** Returns a query for the first few rows in {@code bounds}. */
  public static SourceQuery forFirstRows(KeyBounds bounds) {
    return new SourceQuery(Target.ROW_RANGE, bounds, /* isReverse= */ false, Bytes.EMPTY, 1, 0);
  }

  /** Returns a query for one row or deduplication record. */
  public static SourceQuery forKey(Target target, byte[] key) {
    return new SourceQuery(target, KeyBounds.ofKey(key), /* isReverse= */ false, key, 1, 0);
  }

  SourceQuery narrowToFile(KeyBounds fileBounds, int fileRowCount) {
    return new SourceQuery(
        target, fileBounds, isReverse, filterKey, expectedRowCount, fileRowCount);
  }
}
