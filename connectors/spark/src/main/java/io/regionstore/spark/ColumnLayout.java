package io.regionstore.spark;

import io.regionstore.client.Cell;
import io.regionstore.client.Row;
import io.regionstore.client.RowFilter;
import io.regionstore.client.Selection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/**
 * One Spark column per qualifier. With a timestamp column, a Spark row holds the cells of one key
 * and timestamp. Without one, it holds the newest cells of one key.
 */
final class ColumnLayout implements Layout {
  // These keep a filter within the limits on its size, and bound its steps per cell.
  private static final int MAX_FILTER_COLUMN_COUNT = 8;
  private static final int MAX_FILTER_QUALIFIER_BYTES = 1024;

  private final @Nullable FieldCodec timestamp;
  private final Map<String, ColumnId> columnsByName = new HashMap<>();
  private final Map<ColumnId, FieldCodec> codecsByColumn = new LinkedHashMap<>();

  /** An inferred schema stands for all columns of {@link #selectedFamily}, or of the table. */
  private final boolean isInferred;

  private final @Nullable String selectedFamily;

  ColumnLayout(StructType schema, ColumnNames names, @Nullable String selectedFamily) {
    this.selectedFamily = selectedFamily;
    int keyIndex = Schemas.requireColumn(schema, Schemas.KEY, Schemas.BYTE_TYPES).getIndex();
    isInferred = SchemaInference.isInferred(schema.fields()[keyIndex]);
    timestamp =
        Schemas.findIndex(schema, Schemas.TIMESTAMP) < 0
            ? null
            : Schemas.requireColumn(schema, Schemas.TIMESTAMP, Schemas.TIMESTAMP_TYPES);
    for (int index = 0; index < schema.length(); index++) {
      String name = schema.fields()[index].name();
      if (!Schemas.isReservedName(name)) {
        ColumnId column = names.parseName(name);
        columnsByName.put(name, column);
        FieldCodec earlier = codecsByColumn.put(column, new FieldCodec(schema, index));
        if (earlier != null) {
          throw new IllegalArgumentException(
              "'%s' and '%s' name the same column"
                  .formatted(schema.fields()[earlier.getIndex()].name(), name));
        }
      }
    }
    if (codecsByColumn.isEmpty() && !isInferred) {
      throw new IllegalArgumentException(
          "the schema %s needs a column other than key and timestamp"
              .formatted(schema.simpleString()));
    }
  }

  @Override
  public Selection createSelection(
      StructType readSchema, Set<String> nonNullNames, Predicate<Selection> hasLargeValues) {
    Selection selection = timestamp == null ? Selection.NEWEST : Selection.NEWEST.withAllVersions();
    Set<ColumnId> readColumns = createCodecs(readSchema).keySet();
    if (!rejectsOtherColumns(readColumns)
        && Arrays.stream(readSchema.fieldNames())
            .anyMatch(name -> columnsByName.containsKey(name) && nonNullNames.contains(name))) {
      return addColumns(selection, readColumns);
    }
    // A row with cells only in unused columns still exists, with nulls.
    if (!isInferred) {
      selection = addColumns(selection, codecsByColumn.keySet());
    } else if (selectedFamily != null) {
      selection = selection.withFamily(selectedFamily);
    }
    if (readColumns.size() == codecsByColumn.size()) {
      return selection;
    }
    if (readColumns.isEmpty() && timestamp == null) {
      return selection.withKeysOnly();
    }
    return hasLargeValues.test(selection) ? stripUnusedValues(selection, readColumns) : selection;
  }

  @Override
  public Function<Row, Iterator<InternalRow>> createDecoder(StructType readSchema) {
    Map<ColumnId, FieldCodec> codecs = createCodecs(readSchema);

    return new ColumnDecoder(
            readSchema,
            codecs,
            /* groupsByTimestamp= */ timestamp != null,
            rejectsOtherColumns(codecs.keySet()))
        ::startRow;
  }

  @Override
  public void encodeCells(InternalRow row, long defaultTimestampMicros, Consumer<Cell> consumer) {
    long timestampMicros = timestamp == null ? defaultTimestampMicros : timestamp.getMicros(row);
    codecsByColumn.forEach(
        (column, codec) -> {
          if (!row.isNullAt(codec.getIndex())) {
            consumer.accept(
                new Cell(
                    column.family(), column.qualifier(), timestampMicros, codec.encodeValue(row)));
          }
        });
  }

  /** A query of all columns must not silently omit one that the inferred schema lacks. */
  private boolean rejectsOtherColumns(Set<ColumnId> readColumns) {
    return isInferred && readColumns.size() == codecsByColumn.size();
  }

  private Map<ColumnId, FieldCodec> createCodecs(StructType readSchema) {
    var codecs = new HashMap<ColumnId, FieldCodec>();
    for (int index = 0; index < readSchema.length(); index++) {
      ColumnId column = columnsByName.get(readSchema.fields()[index].name());
      if (column != null) {
        codecs.put(column, new FieldCodec(readSchema, index));
      }
    }
    return codecs;
  }

  /** A cell of {@code readColumns} may then arrive twice: with its value, and with an empty one. */
  private Selection stripUnusedValues(Selection selection, Set<ColumnId> readColumns) {

    if (readColumns.size() > MAX_FILTER_COLUMN_COUNT
        || readColumns.stream()
            .anyMatch(column -> column.qualifier().length > MAX_FILTER_QUALIFIER_BYTES)) {
      return selection;
    }
    var filters = new ArrayList<RowFilter>();
    filters.add(
        timestamp == null
            ? RowFilter.chain(RowFilter.limitCellsPerRow(1), RowFilter.STRIP_VALUES)
            : RowFilter.STRIP_VALUES);
    for (ColumnId column : readColumns) {
      byte[] qualifier = column.qualifier();
      filters.add(
          RowFilter.selectColumnRange(
              column.family(), qualifier, KeyRanges.computeSuccessor(qualifier)));
    }
    return selection.withFilter(
        filters.size() == 1
            ? filters.get(0)
            : RowFilter.interleave(filters.toArray(RowFilter[]::new)));
  }

  private static Selection addColumns(Selection selection, Collection<ColumnId> columns) {
    for (ColumnId column : columns) {
      selection = selection.withColumn(column.family(), column.qualifier());
    }
    return selection;
  }
}
