package io.regionstore.region;

import io.regionstore.protocol.TableSchema;

/** Assigns cell timestamps. They never go backwards for a key, whoever owned it before. */
final class TimestampSource {
  private final ClusterView cluster;
  private long lastTimestampMicros;

  TimestampSource(ClusterView cluster) {
    this.cluster = cluster;
  }

  /** Returns a timestamp that is rounded down to the granularity of {@code schema}. */
  long assignTimestampMicros(TableSchema schema) {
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
}
