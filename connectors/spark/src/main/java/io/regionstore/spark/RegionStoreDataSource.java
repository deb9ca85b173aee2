package io.regionstore.spark;

import java.util.Map;
import org.apache.spark.sql.connector.catalog.SessionConfigSupport;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.expressions.Transform;
import org.apache.spark.sql.sources.DataSourceRegister;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** The format {@code regionstore}. */
public final class RegionStoreDataSource implements DataSourceRegister, SessionConfigSupport {
  @Override
  public String shortName() {
    return "regionstore";
  }

  @Override
  public String keyPrefix() {
    return shortName();
  }

  @Override
  public boolean supportsExternalMetadata() {
    return true;
  }

  @Override
  public StructType inferSchema(CaseInsensitiveStringMap properties) {
    SourceOptions options = SourceOptions.parseOptions(properties);
    return options.hasCellLayout()
        ? CellLayout.DEFAULT_SCHEMA
        : SchemaInference.inferSchema(options);
  }

  @Override
  public Table getTable(
      StructType schema, Transform[] partitioning, Map<String, String> properties) {
    SourceOptions options = SourceOptions.parseOptions(new CaseInsensitiveStringMap(properties));
    try (var client = options.createClient()) {
      // Also for the cell layout, so that a missing table fails on the driver.
      ColumnNames names = ColumnNames.lookUpFamilies(client, options);
      Layout layout =
          options.hasCellLayout()
              ? new CellLayout(schema, options.family())
              : new ColumnLayout(schema, names, options.family());
      return new SparkTable(options, schema, layout);
    }
  }
}
