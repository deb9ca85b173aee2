package io.regionstore.spark;

import java.util.Arrays;
import java.util.List;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.SupportsPushDownRequiredColumns;
import org.apache.spark.sql.connector.read.SupportsPushDownV2Filters;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.sources.IsNotNull;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/** Collects the filters and columns that Spark pushes down. */
final class TableScanBuilder implements SupportsPushDownV2Filters, SupportsPushDownRequiredColumns {
  private final SourceOptions options;
  private final Layout layout;
  private final StructType schema;
  private StructType readSchema;
  private List<Predicate> pushedPredicates = List.of();

  TableScanBuilder(SourceOptions options, StructType schema, Layout layout) {
    this.options = options;
    this.schema = schema;
    this.readSchema = schema;
    this.layout = layout;
  }

  /**
   * Returns all of {@code predicates}, so that Spark evaluates them after the scan. It maps each
   * back to its expression by equality, which for a {@link Filter} would ignore invalid UTF-8.
   */
  @Override
  public Predicate[] pushPredicates(Predicate[] predicates) {
    pushedPredicates = Arrays.stream(predicates).filter(TableScanBuilder::restrictsScan).toList();
    return predicates;
  }

  @Override
  public Predicate[] pushedPredicates() {
    return pushedPredicates.toArray(Predicate[]::new);
  }

  /** Ignores the types of {@code requiredSchema}, which Spark resolves by name in any case. */
  @Override
  public void pruneColumns(StructType requiredSchema) {
    readSchema =
        new StructType(
            Arrays.stream(requiredSchema.fieldNames())
                .map(schema::apply)
                .toArray(StructField[]::new));
  }

  @Override
  public Scan build() {
    return new TableScan(
        options,
        layout,
        readSchema,
        pushedPredicates.stream().map(PredicateFilters::convertPredicate).toList());
  }

  private static boolean restrictsScan(Predicate predicate) {
    Filter filter = PredicateFilters.convertPredicate(predicate);
    return filter instanceof IsNotNull
        || !ScanBounds.translateFilter(filter).equals(ScanBounds.ALL);
  }
}
