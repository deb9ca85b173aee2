package io.regionstore.spark;

import io.regionstore.client.Cell;
import io.regionstore.client.Row;
import io.regionstore.client.Selection;
import java.io.Serializable;
import java.util.Iterator;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.types.StructType;

/** A mapping between the cells of a table and the Spark rows of one schema. */
sealed interface Layout extends Serializable permits ColumnLayout, CellLayout {
  /**
   * Returns the cells that a read needs.
   *
   * @param readSchema the columns that the query uses. It must not affect which rows exist
   * @param nonNullNames the columns in which a null makes Spark discard the row
   * @param hasLargeValues whether a selection's values cost more to transfer than to strip
   */
  Selection createSelection(
      StructType readSchema, Set<String> nonNullNames, Predicate<Selection> hasLargeValues);

  /** Returns a function from a table row to its Spark rows, for one thread. */
  Function<Row, Iterator<InternalRow>> createDecoder(StructType readSchema);

  /** Passes the cells of {@code row} to {@code consumer}. */
  void encodeCells(InternalRow row, long defaultTimestampMicros, Consumer<Cell> consumer);
}
