package io.regionstore.client;

import io.regionstore.client.internal.core.Arguments;
import io.regionstore.protocol.KeyRange;

/** The key range, direction, row limit and cell selection of a scan. Immutable. */
public final class Scan {
  /** Every row of the table, in ascending key order. */
  public static final Scan ALL = new Scan(KeyRange.ALL, false, Long.MAX_VALUE, 0, Selection.NEWEST);

  @InternalApi public final KeyRange range;
  @InternalApi public final boolean isReverse;
  @InternalApi public final long maxRowCount;
  // 0 leaves the length of a page to the server.
  @InternalApi public final int maxPageRowCount;
  @InternalApi public final Selection selection;

  private Scan(
      KeyRange range,
      boolean isReverse,
      long maxRowCount,
      int maxPageRowCount,
      Selection selection) {
    this.range = range;
    this.isReverse = isReverse;
    this.maxRowCount = maxRowCount;
    this.maxPageRowCount = maxPageRowCount;
    this.selection = selection;
  }

  /** Scans the keys in [startKey, endKey), in either direction. An empty key is unbounded. */
  public static Scan forRange(byte[] startKey, byte[] endKey) {
    return ALL.withRange(startKey, endKey);
  }

  public static Scan forRange(String startKey, String endKey) {
    return forRange(Arguments.encodeUtf8(startKey), Arguments.encodeUtf8(endKey));
  }

  /** Scans the keys that start with {@code prefix}. */
  public static Scan forPrefix(byte[] prefix) {
    return forRange(prefix, KeyRange.computePrefixEnd(prefix));
  }

  public static Scan forPrefix(String prefix) {
    return forPrefix(Arguments.encodeUtf8(prefix));
  }

  /**
   * Narrows the scan to its keys that are also in [startKey, endKey). An empty key is unbounded.
   */
  public Scan withRange(byte[] startKey, byte[] endKey) {
    KeyRange bounds = Arguments.copyRange(startKey, endKey);
    return new Scan(range.intersect(bounds), isReverse, maxRowCount, maxPageRowCount, selection);
  }

  /** Returns the same rows in descending key order. */
  public Scan withReverseOrder() {
    return new Scan(range, true, maxRowCount, maxPageRowCount, selection);
  }

  /** Stops after the first {@code maxRowCount} rows in scan order. */
  public Scan withLimit(long maxRowCount) {
    Arguments.checkRange("the row limit", maxRowCount, 0, Long.MAX_VALUE);
    return new Scan(range, isReverse, maxRowCount, maxPageRowCount, selection);
  }

  /** Bounds the rows of one page. The server also bounds a page's bytes. */
  public Scan withPageSize(int maxPageRowCount) {
    Arguments.checkRange("the page size", maxPageRowCount, 1, Integer.MAX_VALUE);
    return new Scan(range, isReverse, maxRowCount, maxPageRowCount, selection);
  }

  public Scan withSelection(Selection selection) {
    return new Scan(range, isReverse, maxRowCount, maxPageRowCount, selection);
  }
}
