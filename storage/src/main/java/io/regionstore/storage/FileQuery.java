package io.regionstore.storage;

/**
 * What a {@link FileCursor} iterates over.
 *
 * @param filterKey the row key or series prefix that {@code target} tests against a filter
 * @param expectedRowCount how many entries the caller is likely to read, which bounds read-ahead
 * @param seriesRowCount the file's rows in the series by its {@link SeriesIndex}, or 0 if unknown
 */
record FileQuery(
    Target target,
    KeyBounds bounds,
    boolean isReverse,
    byte[] filterKey,
    int expectedRowCount,
    int seriesRowCount) {
  enum Target {
    ROW_RANGE,
    SERIES,
    ROW,
    RECEIPT
  }

  /** Returns a query for the first few rows in {@code bounds}. */
  static FileQuery forFirstRows(KeyBounds bounds) {
    return new FileQuery(Target.ROW_RANGE, bounds, /* isReverse= */ false, Bytes.EMPTY, 1, 0);
  }

  /** Returns a query for one row or receipt. */
  static FileQuery forKey(Target target, byte[] key) {
    return new FileQuery(target, KeyBounds.ofKey(key), /* isReverse= */ false, key, 1, 0);
  }

  FileQuery narrowToFile(KeyBounds fileBounds, int fileRowCount) {
    return new FileQuery(target, fileBounds, isReverse, filterKey, expectedRowCount, fileRowCount);
  }
}
