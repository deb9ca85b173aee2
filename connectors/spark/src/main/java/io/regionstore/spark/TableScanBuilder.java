package io.regionstore.spark;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.SupportsPushDownFilters;
import org.apache.spark.sql.connector.read.SupportsPushDownRequiredColumns;
import org.apache.spark.sql.sources.And;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.sources.In;
import org.apache.spark.sql.sources.IsNotNull;
import org.apache.spark.sql.sources.Not;
import org.apache.spark.sql.sources.Or;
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
    var lossyFilters = new HashSet<Filter>();
    for (Filter filter : filters) {
      checkUnambiguous(filter, lossyFilters);
    }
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

  /**
   * Spark replaces the invalid UTF-8 of a literal with U+FFFD, and maps each residual filter back
   * to its expression by equality. So it would evaluate one of two such comparisons twice.
   *
   * @param lossyFilters the earlier comparisons with U+FFFD, to which this method adds
   */
  private static void checkUnambiguous(Filter filter, Set<Filter> lossyFilters) {
    if (filter instanceof And and) {
      checkUnambiguous(and.left(), lossyFilters);
      checkUnambiguous(and.right(), lossyFilters);
    } else if (filter instanceof Or or) {
      checkUnambiguous(or.left(), lossyFilters);
      checkUnambiguous(or.right(), lossyFilters);
    } else if (filter instanceof Not not) {
      checkUnambiguous(not.child(), lossyFilters);
    } else {
      String text = filter instanceof In in ? Arrays.toString(in.values()) : filter.toString();
      if (text.indexOf(0xfffd) >= 0 && !lossyFilters.add(filter)) {
        throw new IllegalArgumentException(
            "the filter %s occurs twice, and Spark cannot distinguish string literals that differ only in invalid UTF-8. Compare the column as BINARY"
                .formatted(filter));
      }
    }
  }
}
