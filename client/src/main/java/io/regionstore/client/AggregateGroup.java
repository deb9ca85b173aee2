package io.regionstore.client;

import io.regionstore.protocol.ByteText;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The result of an aggregate for one series and time bucket.
 *
 * @param series the key prefix, or no bytes without {@link Aggregation#withSeriesGroups}
 * @param bucketStartMicros 0 without {@link Aggregation#withTimeBuckets}
 * @param rowCount the rows that have a selected cell in the bucket, at least 1
 * @param summaries one element per column of the aggregation, empty if it has no value here
 */
public record AggregateGroup(
    byte[] series, long bucketStartMicros, long rowCount, List<Optional<ColumnSummary>> summaries) {
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof AggregateGroup group
        && Arrays.equals(series, group.series)
        && bucketStartMicros == group.bucketStartMicros
        && rowCount == group.rowCount
        && summaries.equals(group.summaries);
  }

  @Override
  public int hashCode() {
    return Objects.hash(Arrays.hashCode(series), bucketStartMicros, rowCount, summaries);
  }

  @Override
  public String toString() {
    return "AggregateGroup[series=%s, bucketStartMicros=%d, rowCount=%d, summaries=%s]"
        .formatted(ByteText.format(series), bucketStartMicros, rowCount, summaries);
  }
}
