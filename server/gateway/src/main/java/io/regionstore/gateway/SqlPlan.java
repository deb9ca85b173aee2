package io.regionstore.gateway;

import com.google.bigtable.v2.ColumnMetadata;
import com.google.bigtable.v2.Value;
import io.regionstore.client.AggregateGroup;
import io.regionstore.client.Aggregation;
import io.regionstore.client.Row;
import io.regionstore.client.Scan;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A compiled query. Exactly one of {@code rowOutputs} and {@code groupOutputs} has an element for
 * each of {@code columns}.
 *
 * @param aggregation null if the query returns rows
 * @param outputFamilies the families that {@code rowOutputs} read
 * @param maxRepeatCount the most {@code rowOutputs} that return the same key or cell
 */
record SqlPlan(
    String tableName,
    Scan scan,
    List<SqlCondition> conditions,
    @Nullable Aggregation aggregation,
    List<ColumnMetadata> columns,
    List<String> outputFamilies,
    int maxRepeatCount,
    List<Function<Row, Value>> rowOutputs,
    List<Function<AggregateGroup, Value>> groupOutputs) {
  /** Returns the scan that the conditions select with {@code parameters}. */
  Scan bindScan(Map<String, Value> parameters) {
    Scan bound = scan;
    for (SqlCondition condition : conditions) {
      bound = condition.restrictScan(bound, parameters);
    }
    return bound;
  }
}
