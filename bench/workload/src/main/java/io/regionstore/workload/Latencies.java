package io.regionstore.workload;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/** The outcomes of the operations of one kind. Thread-safe. */
final class Latencies {
  /** The latency that a failed or unsent operation is charged, and the highest one recorded. */
  static final long FAILURE_NANOS = TimeUnit.MINUTES.toNanos(2);

  private final Histogram nanos = new AtomicHistogram(1000, FAILURE_NANOS, 3);
  private final LongAdder rowCount = new LongAdder();
  private final LongAdder failureCount = new LongAdder();

  void recordSuccess(long latencyNanos, int operationRowCount) {
    nanos.recordValue(Math.min(latencyNanos, FAILURE_NANOS));
    rowCount.add(operationRowCount);
  }

  void recordFailure() {
    nanos.recordValue(FAILURE_NANOS);
    failureCount.increment();
  }

  boolean isEmpty() {
    return nanos.getTotalCount() == 0;
  }

  long getSuccessCount() {
    return nanos.getTotalCount() - getFailureCount();
  }

  long getFailureCount() {
    return failureCount.sum();
  }

  long getRowCount() {
    return rowCount.sum();
  }

  double getPercentileMillis(double percentile) {
    return nanos.getValueAtPercentile(percentile) / 1e6;
  }

  /** Adds fields such as {@code PREFIX_p99_ms}, which are null if nothing was recorded. */
  void addPercentiles(Report report, String prefix) {
    String[] names = {"p50", "p99", "p999", "max"};
    double[] percentiles = {50, 99, 99.9, 100};
    for (int index = 0; index < names.length; index++) {
      report.addDecimal(
          prefix + "_" + names[index] + "_ms",
          isEmpty() ? Double.NaN : getPercentileMillis(percentiles[index]));
    }
  }
}
