package io.regionstore.region;

import io.regionstore.metadata.ClusterView;
import io.regionstore.protocol.RetentionRule;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.stream.Stream;

/** Assigns cell timestamps. They never go backwards for a key, whoever owned it before. */
final class TimestampSource {
  /** A timestamp that is behind shortens its cell's lifetime, by at most 1% with this ratio. */
  private static final int MIN_AGE_TO_LAG_RATIO = 100;

  private final ClusterView cluster;
  private long lastTimestampMicros;

  TimestampSource(ClusterView cluster) {
    this.cluster = cluster;
  }

  /**
   * Returns a timestamp that is rounded down to the granularity of {@code schema}. Throws {@code
   * UNAVAILABLE} while cluster time may be so far behind that the cell would expire early.
   */
  long assignTimestampMicros(TableSchema schema) {
    long lagMicros = cluster.getMaxTimeLagMicros();
    if (lagMicros > 0
        && schema.getFamiliesList().stream()
            .anyMatch(family -> exceedsLagLimit(family.getRetention(), lagMicros))) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "table '%s' has an age limit, so no timestamp is assigned until the hosts confirm cluster time: correct their clocks, and start the processes that are down or declare them lost"
              .formatted(schema.getName()));
    }
    lastTimestampMicros = Math.max(lastTimestampMicros + 1, cluster.getClusterTimeMicros());
    return lastTimestampMicros - getExcessMicros(schema, lastTimestampMicros);
  }

  /**
   * Returns the part of {@code timestampMicros} that the granularity of {@code schema} excludes.
   */
  static long getExcessMicros(TableSchema schema, long timestampMicros) {
    return schema.getHasMillisecondTimestamps() ? timestampMicros % 1000 : 0;
  }

  long getLastTimestampMicros() {
    return lastTimestampMicros;
  }

  /** Takes note of a timestamp that an earlier owner assigned. */
  void advanceTo(long timestampMicros) {
    lastTimestampMicros = Math.max(lastTimestampMicros, timestampMicros);
  }

  private static boolean exceedsLagLimit(RetentionRule rule, long lagMicros) {
    return rule.hasMaxAgeMicros()
        ? lagMicros > Long.divideUnsigned(rule.getMaxAgeMicros(), MIN_AGE_TO_LAG_RATIO)
        : Stream.concat(
                rule.getAnyOf().getRulesList().stream(), rule.getAllOf().getRulesList().stream())
            .anyMatch(operand -> exceedsLagLimit(operand, lagMicros));
  }
}
