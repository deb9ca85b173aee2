package io.regionstore.client;

import io.regionstore.client.internal.core.Arguments;
import io.regionstore.protocol.GroupAccumulator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** How an aggregate groups the rows of a scan, and which columns it summarizes. Immutable. */
public final class Aggregation {
  @InternalApi public final List<NumericColumn> columns;
  @InternalApi public final boolean groupsBySeries;
  // 0 is one bucket for all timestamps.
  @InternalApi public final long bucketMicros;

  private Aggregation(List<NumericColumn> columns, boolean groupsBySeries, long bucketMicros) {
    this.columns = columns;
    this.groupsBySeries = groupsBySeries;
    this.bucketMicros = bucketMicros;
  }

  /** Summarizes up to 32 columns in one group. Without a column, it only counts rows. */
  public static Aggregation of(NumericColumn... columns) {
    Arguments.checkRange(
        "the number of aggregated columns", columns.length, 0, GroupAccumulator.MAX_INPUT_COUNT);
    return new Aggregation(List.of(columns), false, 0);
  }

  /** Gives each series groups of its own. See {@link Scan#withSeriesPrefixLength}. */
  public Aggregation withSeriesGroups() {
    return new Aggregation(columns, true, bucketMicros);
  }

  /** Groups cells by timestamp. Buckets start at the multiples of {@code length} since 1970. */
  public Aggregation withTimeBuckets(Duration length) {
    long lengthMicros = TimeUnit.MICROSECONDS.convert(length);
    Arguments.checkRange("the bucket length in microseconds", lengthMicros, 1, Long.MAX_VALUE);
    return new Aggregation(columns, groupsBySeries, lengthMicros);
  }
}
