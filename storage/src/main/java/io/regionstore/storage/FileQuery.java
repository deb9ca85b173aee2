package io.regionstore.storage;

/**
 * What a {@link FileCursor} iterates over.
 *
 * @param filterKey the row key or series prefix that {@code target} tests against a filter
 * @param expectedRowCount how many entries the caller is likely to read, which bounds read-ahead
 */
record FileQuery(
    Target target, KeyBounds bounds, boolean isReverse, byte[] filterKey, int expectedRowCount) {
  enum Target {
    ROW_RANGE,
    SERIES,
    ROW,
    RECEIPT
  }

  /** Returns a query for the first few rows in {@code bounds}. */
  static FileQuery forFirstRows(KeyBounds bounds) {
    return new FileQuery(Target.ROW_RANGE, bounds, /* isReverse= */ false, Bytes.EMPTY, 1);
  }

  /** Returns a query for one row or receipt. */
  static FileQuery forKey(Target target, byte[] key) {
    return new FileQuery(target, KeyBounds.ofKey(key), /* isReverse= */ false, key, 1);
  }

  FileQuery withBounds(KeyBounds newBounds) {
    return new FileQuery(target, newBounds, isReverse, filterKey, expectedRowCount);
  }
}
