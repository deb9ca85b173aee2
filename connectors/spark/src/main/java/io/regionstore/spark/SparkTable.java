package io.regionstore.spark;

import java.util.Arrays;
import java.util.Set;
import org.apache.spark.sql.connector.catalog.SupportsRead;
import org.apache.spark.sql.connector.catalog.SupportsWrite;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.Write;
import org.apache.spark.sql.connector.write.WriteBuilder;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** A table as Spark sees it through one schema. */
final class SparkTable implements SupportsRead, SupportsWrite {
  private final SourceOptions options;
  private final StructType schema;
  private final Layout layout;

  SparkTable(SourceOptions options, StructType schema, Layout layout) {
    this.options = options;
    // Any cell may be absent, and Spark would read the null of a non-nullable field as 0.
    this.schema =
        new StructType(
            Arrays.stream(schema.fields())
                .map(
                    field ->
                        new StructField(field.name(), field.dataType(), true, field.metadata()))
                .toArray(StructField[]::new));
    this.layout = layout;
  }

  @Override
  public String name() {
    return options.tableName();
  }

  @Override
  @SuppressWarnings("deprecation") // Spark derives columns() from it, with the fields' metadata.
  public StructType schema() {
    return schema;
  }

  @Override
  public Set<TableCapability> capabilities() {
    return Set.of(TableCapability.BATCH_READ, TableCapability.BATCH_WRITE);
  }

  @Override
  public ScanBuilder newScanBuilder(CaseInsensitiveStringMap scanOptions) {
    options.checkUnchanged(scanOptions);
    return new TableScanBuilder(options, schema, layout);
  }

  @Override
  public WriteBuilder newWriteBuilder(LogicalWriteInfo info) {
    options.checkUnchanged(info.options());
    return new WriteBuilder() {
      @Override
      public Write build() {
        return new TableWrite(
            options,
            layout,
            Schemas.requireColumn(schema, Schemas.KEY, Schemas.BYTE_TYPES),
            Schemas.findIndex(schema, Schemas.TIMESTAMP) >= 0);
      }
    };
  }
}
