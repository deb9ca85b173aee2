package io.regionstore.client;

import io.regionstore.client.internal.core.Arguments;
import io.regionstore.protocol.FilterRules;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Which cells of a row a read returns. A row with no selected cell is left out. Immutable. */
public final class Selection {
  /** The newest version of every column: the default of every read. */
  public static final Selection NEWEST = new Selection(List.of(), 0, 0, 1, Content.CELLS, null);

  /**
   * The keys of all rows, including those whose cells have all expired but are still stored. A scan
   * that deletes its rows uses it, so that no correction of the clocks can bring one back. Columns,
   * a time range or a filter restrict it, and see the expired cells too.
   */
  public static final Selection STORED_KEYS =
      new Selection(List.of(), 0, 0, 1, Content.STORED_KEYS, null);

  @InternalApi
  public enum Content {
    CELLS,
    KEYS,
    STORED_KEYS
  }

  /** One column, or a whole family if {@code qualifier} is null. */
  @InternalApi
  public record Column(String family, byte @Nullable [] qualifier) {}

  // Empty columns, an endMicros of 0 and a maxVersions of 0 each mean no restriction.
  @InternalApi public final List<Column> columns;
  @InternalApi public final long startMicros;
  @InternalApi public final long endMicros;
  @InternalApi public final int maxVersions;
  @InternalApi public final Content content;
  @InternalApi public final @Nullable RowFilter filter;

  private Selection(
      List<Column> columns,
      long startMicros,
      long endMicros,
      int maxVersions,
      Content content,
      @Nullable RowFilter filter) {
    this.columns = columns;
    this.startMicros = startMicros;
    this.endMicros = endMicros;
    this.maxVersions = maxVersions;
    this.content = content;
    this.filter = filter;
  }

  /** Adds a family. Once a family or column is named, only the named ones are selected. */
  public Selection withFamily(String family) {
    return withColumn(new Column(family, null));
  }

  /** Adds a column. Once a family or column is named, only the named ones are selected. */
  public Selection withColumn(String family, byte[] qualifier) {
    Arguments.checkQualifier(qualifier);
    return withColumn(new Column(family, qualifier.clone()));
  }

  public Selection withColumn(String family, String qualifier) {
    return withColumn(family, Arguments.encodeUtf8(qualifier));
  }

  private Selection withColumn(Column column) {
    return new Selection(
        Arguments.appendElement(columns, column),
        startMicros,
        endMicros,
        maxVersions,
        content,
        filter);
  }

  /** Selects only timestamps in [startMicros, endMicros), before versions are counted. */
  public Selection withTimeRange(long startMicros, long endMicros) {
    Arguments.checkTimeRange(startMicros, endMicros);
    return new Selection(columns, startMicros, endMicros, maxVersions, content, filter);
  }

  /** Selects the newest {@code maxVersions} versions of each column. */
  public Selection withMaxVersions(int maxVersions) {
    Arguments.checkRange("maxVersions", maxVersions, 1, Integer.MAX_VALUE);
    return new Selection(columns, startMicros, endMicros, maxVersions, content, filter);
  }

  public Selection withAllVersions() {
    return new Selection(columns, startMicros, endMicros, 0, content, filter);
  }

  /**
   * Passes the selected cells of each row through {@code newFilter}, in the region server. Use
   * {@link #withAllVersions} to let it see more than the newest versions.
   */
  public Selection withFilter(RowFilter newFilter) {
    Arguments.runCheck(() -> FilterRules.checkExpression(newFilter.expression));
    return new Selection(columns, startMicros, endMicros, maxVersions, content, newFilter);
  }

  /** Returns the selected rows without their cells. */
  public Selection withKeysOnly() {
    return content == Content.STORED_KEYS
        ? this
        : new Selection(columns, startMicros, endMicros, maxVersions, Content.KEYS, filter);
  }
}
