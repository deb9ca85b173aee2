package io.regionstore.runtime;

/**
 * Receives the present values of a process's metrics during one scrape. Components keep plain
 * fields, and report them only when asked.
 *
 * <p>A name is dotted and ends with its unit, as in {@code memtable.bytes}. {@code labels}
 * alternate between names and values.
 */
public interface MetricSink {
  void addGauge(String name, String description, double value, String... labels);

  /** Adds a value that only rises, until its component restarts. */
  void addCounter(String name, String description, double value, String... labels);

  /** Adds a copy of {@code histogram}, in seconds. */
  void addHistogram(String name, String description, LatencyHistogram histogram, String... labels);
}
