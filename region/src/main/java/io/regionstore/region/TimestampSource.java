package io.regionstore.region;

/** Assigns cell timestamps. They never go backwards for a key, whoever owned it before. */
final class TimestampSource {
  private final ClusterView cluster;
  private long lastTimestampMicros;

  TimestampSource(ClusterView cluster) {
    this.cluster = cluster;
  }

  long assignTimestampMicros() {
    lastTimestampMicros = Math.max(lastTimestampMicros + 1, cluster.getClusterTimeMicros());
    return lastTimestampMicros;
  }

  long getLastTimestampMicros() {
    return lastTimestampMicros;
  }

  /** Takes note of a timestamp that an earlier owner assigned. */
  void advanceTo(long timestampMicros) {
    lastTimestampMicros = Math.max(lastTimestampMicros, timestampMicros);
  }
}
