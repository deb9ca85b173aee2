package io.regionstore.spark;

import io.regionstore.client.Cell;
import io.regionstore.client.RegionInfo;
import io.regionstore.client.Row;
import io.regionstore.client.Scan;
import io.regionstore.client.Selection;
import io.regionstore.client.Table;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.MetadataBuilder;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.types.UTF8String;

/** Derives a schema from the first and last rows of some regions. */
final class SchemaInference {
  private static final String INFERRED_MARKER = "regionstore.inferred";
  private static final int MAX_REGION_COUNT = 16;
  private static final int ROW_COUNT_PER_SCAN = 100;
  private static final int MAX_COLUMN_COUNT = 1000;

  private final ColumnNames names;
  private final Map<String, Boolean> isTextByName = new TreeMap<>();
  private boolean hasTextKeys = true;

  private SchemaInference(ColumnNames names) {
    this.names = names;
  }

  static StructType inferSchema(SourceOptions options) {
    try (var client = options.createClient()) {
      var inference = new SchemaInference(ColumnNames.lookUpFamilies(client, options));
      Selection selection =
          options.family() == null
              ? Selection.NEWEST
              : Selection.NEWEST.withFamily(options.family());
      Table table = client.getTable(options.tableName());
      List<RegionInfo> regions = client.getAdmin().listRegions(options.tableName());
      int sampleCount = Math.min(regions.size(), MAX_REGION_COUNT);
      for (int index = 0; index < sampleCount; index++) {
        RegionInfo region = regions.get(index * regions.size() / sampleCount);
        Scan scan =
            Scan.forRange(region.startKey(), region.endKey())
                .withSelection(selection)
                .withLimit(ROW_COUNT_PER_SCAN);
        table.scan(scan).forEach(inference::addRow);
        table.scan(scan.withReverseOrder()).forEach(inference::addRow);
      }
      return inference.createSchema();
    }
  }

  static boolean isInferred(StructField keyField) {
    return keyField.metadata().contains(INFERRED_MARKER);
  }

  private void addRow(Row row) {
    hasTextKeys &= isText(row.getKey());
    for (Cell cell : row.getCells()) {
      isTextByName.merge(
          names.formatName(new ColumnId(cell.family(), cell.qualifier())),
          isText(cell.value()),
          Boolean::logicalAnd);
      if (!isText(cell.qualifier()) || isTextByName.size() > MAX_COLUMN_COUNT) {
        throw new IllegalArgumentException(
            "cannot infer a schema, because the table has %s. Give a schema, or use layout=cells"
                .formatted(
                    isText(cell.qualifier())
                        ? "over " + MAX_COLUMN_COUNT + " columns"
                        : "a qualifier that is not UTF-8"));
      }
    }
  }

  private StructType createSchema() {
    StructType schema =
        new StructType()
            .add(
                Schemas.KEY,
                selectType(hasTextKeys),
                true,
                new MetadataBuilder().putBoolean(INFERRED_MARKER, true).build())
            .add(Schemas.TIMESTAMP, DataTypes.TimestampType);
    for (Map.Entry<String, Boolean> column : isTextByName.entrySet()) {
      schema = schema.add(column.getKey(), selectType(column.getValue()));
    }
    return schema;
  }

  private static DataType selectType(boolean isText) {
    return isText ? DataTypes.StringType : DataTypes.BinaryType;
  }

  private static boolean isText(byte[] bytes) {
    return UTF8String.fromBytes(bytes).isValid();
  }
}
