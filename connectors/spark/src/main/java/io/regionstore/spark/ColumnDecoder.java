package io.regionstore.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.regionstore.client.Cell;
import io.regionstore.client.Row;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/** Iterates over the Spark rows of one table row at a time, in a {@link ColumnLayout}. */
final class ColumnDecoder implements Iterator<InternalRow> {
  private static final Comparator<Cell> NEWEST_FIRST =
      (first, second) -> Long.compare(second.timestampMicros(), first.timestampMicros());

  private final Map<ColumnId, FieldCodec> codecsByColumn;
  private final boolean groupsByTimestamp;
  private final boolean rejectsOtherColumns;
  private final @Nullable FieldCodec keyCodec;
  private final int timestampIndex;
  private final int fieldCount;

  private final List<Cell> cells = new ArrayList<>();
  private byte[] key = {};
  private int cellIndex;
  private boolean hasNext;

  ColumnDecoder(
      StructType readSchema,
      Map<ColumnId, FieldCodec> codecsByColumn,
      boolean groupsByTimestamp,
      boolean rejectsOtherColumns) {
    this.codecsByColumn = codecsByColumn;
    this.groupsByTimestamp = groupsByTimestamp;
    this.rejectsOtherColumns = rejectsOtherColumns;
    int keyIndex = Schemas.findIndex(readSchema, Schemas.KEY);
    keyCodec = keyIndex < 0 ? null : new FieldCodec(readSchema, keyIndex);
    timestampIndex = Schemas.findIndex(readSchema, Schemas.TIMESTAMP);
    fieldCount = readSchema.length();
  }

  Iterator<InternalRow> startRow(Row row) {
    key = row.getKey();
    cells.clear();
    for (Iterator<Cell> iterator = row.iterateCells(); iterator.hasNext(); ) {
      cells.add(iterator.next());
    }
    if (groupsByTimestamp) {
      cells.sort(NEWEST_FIRST);
    }
    cellIndex = 0;
    // The row of a keys-only selection has no cell.
    hasNext = true;
    return this;
  }

  @Override
  public boolean hasNext() {
    return hasNext;
  }

  @Override
  public InternalRow next() {
    if (!hasNext) {
      throw new NoSuchElementException();
    }
    var output = new GenericInternalRow(fieldCount);
    if (keyCodec != null) {
      output.update(keyCodec.getIndex(), keyCodec.decodeValue(key));
    }
    long timestampMicros = groupsByTimestamp ? cells.get(cellIndex).timestampMicros() : 0;
    if (timestampIndex >= 0) {
      output.setLong(timestampIndex, timestampMicros);
    }
    while (cellIndex < cells.size()
        && (!groupsByTimestamp || cells.get(cellIndex).timestampMicros() == timestampMicros)) {
      decodeCell(cells.get(cellIndex++), output);
    }
    hasNext = cellIndex < cells.size();
    return output;
  }

  private void decodeCell(Cell cell, GenericInternalRow output) {
    FieldCodec codec = codecsByColumn.get(new ColumnId(cell.family(), cell.qualifier()));
    if (codec == null) {
      if (rejectsOtherColumns) {
        throw new IllegalArgumentException(
            "the row '%s' has the column '%s:%s', which the inferred schema lacks. Give a schema, or use layout=cells"
                .formatted(
                    new String(key, UTF_8), cell.family(), new String(cell.qualifier(), UTF_8)));
      }
    } else if (cell.value().length > 0 || output.isNullAt(codec.getIndex())) {
      // The condition keeps the stripped duplicate of a cell from replacing its value.
      try {
        output.update(codec.getIndex(), codec.decodeValue(cell.value()));
      } catch (IllegalArgumentException malformed) {
        throw new IllegalArgumentException(
            "in the row '%s', %s".formatted(new String(key, UTF_8), malformed.getMessage()),
            malformed);
      }
    }
  }
}
