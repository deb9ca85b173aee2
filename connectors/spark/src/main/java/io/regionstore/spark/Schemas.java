package io.regionstore.spark;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;

/** Finds and checks the Spark columns with fixed names, which match in any case. */
final class Schemas {
  static final String KEY = "key";
  static final String TIMESTAMP = "timestamp";

  /** The types that Spark compares as unsigned bytes, as a table does its keys. */
  static final List<DataType> BYTE_TYPES = List.of(DataTypes.StringType, DataTypes.BinaryType);

  /** Spark represents both as a long, which holds microseconds since 1970. */
  static final List<DataType> TIMESTAMP_TYPES =
      List.of(DataTypes.TimestampType, DataTypes.LongType);

  private Schemas() {}

  static boolean isReservedName(String name) {
    return name.equalsIgnoreCase(KEY) || name.equalsIgnoreCase(TIMESTAMP);
  }

  /** Returns the index of the column {@code name}, or -1. */
  static int findIndex(StructType schema, String name) {
    for (int index = 0; index < schema.length(); index++) {
      if (schema.fields()[index].name().equalsIgnoreCase(name)) {
        return index;
      }
    }
    return -1;
  }

  /** Returns the codec of the column {@code name}, which must exist with one of {@code types}. */
  static FieldCodec requireColumn(StructType schema, String name, List<DataType> types) {
    int index = findIndex(schema, name);
    if (index < 0 || !types.contains(schema.fields()[index].dataType())) {
      throw new IllegalArgumentException(
          "the schema needs a column '%s' of type %s, but is %s. Rename or cast a column"
              .formatted(
                  name,
                  types.stream().map(DataType::simpleString).collect(Collectors.joining(" or ")),
                  schema.simpleString()));
    }
    if (Arrays.stream(schema.fieldNames()).filter(name::equalsIgnoreCase).count() > 1) {
      throw new IllegalArgumentException(
          "the schema has several columns named '%s'".formatted(name));
    }
    return new FieldCodec(schema, index);
  }
}
