package io.regionstore.client;

import io.regionstore.client.internal.core.Arguments;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.Limits;

/** The key range, direction, row limit and cell selection of a scan. Immutable. */
public final class Scan {
  /** Every row of the table, in ascending key order. */
  public static final Scan ALL =
      new Scan(KeyRange.ALL, false, Long.MAX_VALUE, 0, Selection.NEWEST, new SeriesOptions(0, 0));

  /** A {@code prefixLength} of 0 is the table's, and a {@code maxRowCount} of 0 is unlimited. */
  @InternalApi
  public record SeriesOptions(int prefixLength, int maxRowCount) {}

  @InternalApi public final KeyRange range;
  @InternalApi public final boolean isReverse;
  @InternalApi public final long maxRowCount;
  // 0 leaves the length of a page to the server.
  @InternalApi public final int maxPageRowCount;
  @InternalApi public final Selection selection;
  @InternalApi public final SeriesOptions series;

  private Scan(
      KeyRange range,
      boolean isReverse,
      long maxRowCount,
      int maxPageRowCount,
      Selection selection,
      SeriesOptions series) {
    this.range = range;
    this.isReverse = isReverse;
    this.maxRowCount = maxRowCount;
    this.maxPageRowCount = maxPageRowCount;
    this.selection = selection;
    this.series = series;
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
    return new Scan(
        range.intersect(bounds), isReverse, maxRowCount, maxPageRowCount, selection, series);
  }

  /** Returns the same rows in descending key order. */
  public Scan withReverseOrder() {
    return new Scan(range, true, maxRowCount, maxPageRowCount, selection, series);
  }

  /** Stops after the first {@code maxRowCount} rows in scan order. */
  public Scan withLimit(long maxRowCount) {
    Arguments.checkRange("the row limit", maxRowCount, 0, Long.MAX_VALUE);
    return new Scan(range, isReverse, maxRowCount, maxPageRowCount, selection, series);
  }

  /**
   * Returns only the first {@code maxSeriesRowCount} selected rows of each series in scan order,
   * and skips the others unread. With {@link #withReverseOrder}, those are the last of each series.
   */
  public Scan withSeriesLimit(int maxSeriesRowCount) {
    Arguments.checkRange("the series limit", maxSeriesRowCount, 1, Integer.MAX_VALUE);
    return withSeries(new SeriesOptions(series.prefixLength(), maxSeriesRowCount));
  }

  /**
   * Defines a series, for {@link #withSeriesLimit} and {@link Aggregation#withSeriesGroups}, as the
   * keys that share {@code prefixLength} leading bytes. A shorter key is a series by itself. The
   * default is the table's series prefix length, which is also the fastest.
   */
  public Scan withSeriesPrefixLength(int prefixLength) {
    Arguments.checkRange("the series prefix length", prefixLength, 1, Limits.MAX_KEY_BYTES);
    return withSeries(new SeriesOptions(prefixLength, series.maxRowCount()));
  }

  private Scan withSeries(SeriesOptions newSeries) {
    return new Scan(range, isReverse, maxRowCount, maxPageRowCount, selection, newSeries);
  }

  /** Bounds the rows of one page. The server also bounds a page's bytes. */
  public Scan withPageSize(int maxPageRowCount) {
    Arguments.checkRange("the page size", maxPageRowCount, 1, Integer.MAX_VALUE);
    return new Scan(range, isReverse, maxRowCount, maxPageRowCount, selection, series);
  }

  public Scan withSelection(Selection selection) {
    return new Scan(range, isReverse, maxRowCount, maxPageRowCount, selection, series);
  }
}
