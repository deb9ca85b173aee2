package io.regionstore.regionserver.traffic;

import io.regionstore.runtime.LatencyHistogram;
import io.regionstore.runtime.MetricSink;

/** One shard's metrics for one value of the label {@code table}. Confined to the event loop. */
record TableMeter(String label, Counters reads, Counters writes) {
  /** The metrics of either reads or writes. */
  static final class Counters {
    final LatencyHistogram durations = new LatencyHistogram();
    long requestCount;
    long byteCount;
    long limitedCallCount;

    private void reportMetrics(MetricSink sink, String... labels) {
      sink.addHistogram(
          "table.call.duration.seconds",
          "From a call's decoding to its response",
          durations,
          labels);
      sink.addCounter(
          "table.requests",
          "Rows written, rows read by key, and scan pages",
          (double) requestCount,
          labels);
      sink.addCounter(
          "table.transferred.bytes",
          "Bytes of written and returned rows",
          (double) byteCount,
          labels);
      sink.addCounter(
          "table.rate.limited.calls",
          "Calls that a rate limit rejected in whole or in part",
          (double) limitedCallCount,
          labels);
    }
  }

  TableMeter(String label) {
    this(label, new Counters(), new Counters());
  }

  void reportMetrics(MetricSink sink) {
    reads.reportMetrics(sink, "table", label, "kind", "read");
    writes.reportMetrics(sink, "table", label, "kind", "write");
  }
}
