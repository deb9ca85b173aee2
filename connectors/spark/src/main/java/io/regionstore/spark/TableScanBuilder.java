package io.regionstore.spark;

import java.util.Arrays;
import java.util.List;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.SupportsPushDownFilters;
import org.apache.spark.sql.connector.read.SupportsPushDownRequiredColumns;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.sources.IsNotNull;
import org.apache.spark.sql.types.StructType;

/** Collects the filters and columns that Spark pushes down. */
final class TableScanBuilder implements SupportsPushDownFilters, SupportsPushDownRequiredColumns {
  private final SourceOptions options;
  private final Layout layout;
  private StructType readSchema;
  private List<Filter> pushedFilters = List.of();

  TableScanBuilder(SourceOptions options, StructType schema, Layout layout) {
    this.options = options;
    this.readSchema = schema;
    this.layout = layout;
  }

  /** Returns all of {@code filters}, so that Spark evaluates them after the scan. */
  @Override
  public Filter[] pushFilters(Filter[] filters) {
    pushedFilters =
        Arrays.stream(filters)
            .filter(
                filter ->
                    filter instanceof IsNotNull
                        || !ScanBounds.translateFilter(filter).equals(ScanBounds.ALL))
            .toList();
    return filters;
  }

  @Override
  public Filter[] pushedFilters() {
    return pushedFilters.toArray(Filter[]::new);
  }

  @Override
  public void pruneColumns(StructType requiredSchema) {
    readSchema = requiredSchema;
  }

  @Override
  public Scan build() {
    return new TableScan(options, layout, readSchema, pushedFilters);
  }
}
