package io.regionstore.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.regionstore.client.Cell;
import io.regionstore.client.Row;
import io.regionstore.client.RowFilter;
import io.regionstore.client.Selection;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.types.UTF8String;
import org.jspecify.annotations.Nullable;

/** One Spark row per version of a cell, which suits any qualifiers. */
final class CellLayout implements Layout {
  private static final String FAMILY = "family";
  private static final String QUALIFIER = "qualifier";
  private static final String VALUE = "value";

  static final StructType DEFAULT_SCHEMA =
      new StructType()
          .add(Schemas.KEY, DataTypes.BinaryType)
          .add(FAMILY, DataTypes.StringType)
          .add(QUALIFIER, DataTypes.BinaryType)
          .add(Schemas.TIMESTAMP, DataTypes.TimestampType)
          .add(VALUE, DataTypes.BinaryType);

  private final StructType schema;
  private final @Nullable String selectedFamily;
  private final FieldCodec key;
  private final FieldCodec family;
  private final FieldCodec qualifier;
  private final FieldCodec timestamp;
  private final FieldCodec value;

  CellLayout(StructType schema, @Nullable String selectedFamily) {
    this.schema = schema;
    this.selectedFamily = selectedFamily;
    key = Schemas.requireColumn(schema, Schemas.KEY, Schemas.BYTE_TYPES);
    family = Schemas.requireColumn(schema, FAMILY, List.of(DataTypes.StringType));
    qualifier = Schemas.requireColumn(schema, QUALIFIER, Schemas.BYTE_TYPES);
    timestamp = Schemas.requireColumn(schema, Schemas.TIMESTAMP, Schemas.TIMESTAMP_TYPES);
    value = Schemas.requireColumn(schema, VALUE, Schemas.BYTE_TYPES);
    if (schema.length() != DEFAULT_SCHEMA.length()) {
      throw new IllegalArgumentException(
          "layout=cells has only the columns %s, but the schema is %s"
              .formatted(Arrays.toString(DEFAULT_SCHEMA.fieldNames()), schema.simpleString()));
    }
  }

  @Override
  public Selection createSelection(
      StructType readSchema, Set<String> nonNullNames, Predicate<Selection> hasLargeValues) {
    Selection selection = Selection.NEWEST.withAllVersions();
    if (selectedFamily != null) {
      selection = selection.withFamily(selectedFamily);
    }
    return Schemas.findIndex(readSchema, VALUE) < 0 && hasLargeValues.test(selection)
        ? selection.withFilter(RowFilter.STRIP_VALUES)
        : selection;
  }

  @Override
  public Function<Row, Iterator<InternalRow>> createDecoder(StructType readSchema) {
    int[] sourceIndexes =
        Arrays.stream(readSchema.fieldNames()).mapToInt(schema::fieldIndex).toArray();
    return row -> {
      Object keyValue = key.decodeValue(row.getKey());
      Iterator<Cell> cells = row.iterateCells();
      return new Iterator<InternalRow>() {
        @Override
        public boolean hasNext() {
          return cells.hasNext();
        }

        @Override
        public InternalRow next() {
          return decodeCell(keyValue, cells.next(), sourceIndexes);
        }
      };
    };
  }

  @Override
  public void encodeCells(InternalRow row, long defaultTimestampMicros, Consumer<Cell> consumer) {
    consumer.accept(
        new Cell(
            new String(family.encodeValue(row), UTF_8),
            qualifier.encodeValue(row),
            timestamp.getMicros(row),
            value.encodeValue(row)));
  }

  private InternalRow decodeCell(@Nullable Object keyValue, Cell cell, int[] sourceIndexes) {
    @Nullable Object[] values = new Object[schema.length()];
    values[key.getIndex()] = keyValue;
    values[family.getIndex()] = UTF8String.fromString(cell.family());
    values[qualifier.getIndex()] = qualifier.decodeValue(cell.qualifier());
    values[timestamp.getIndex()] = cell.timestampMicros();
    values[value.getIndex()] = value.decodeValue(cell.value());
    var output = new GenericInternalRow(sourceIndexes.length);
    for (int index = 0; index < sourceIndexes.length; index++) {
      output.update(index, values[sourceIndexes[index]]);
    }
    return output;
  }
}
