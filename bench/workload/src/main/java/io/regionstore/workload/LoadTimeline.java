package io.regionstore.workload;

import io.regionstore.workload.OperationSource.Kind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of a load for each second. Latency and failures count in the second in which the
 * operation was due, and goodput in the one in which the write was acknowledged. Thread-safe.
 */
final class LoadTimeline implements LoadGenerator.OutcomeListener {
  private static final double RECOVERED_P99_MILLIS = 50;

  private static final class Second {
    final Histogram latencyNanos = createHistogram();
    final LongAdder writtenRowCount = new LongAdder();
    final LongAdder failureCount = new LongAdder();
    final LongAccumulator longestStallNanos = new LongAccumulator(Math::max, 0);
  }

  private final long startNanos;
  private final List<Second> seconds;

  LoadTimeline(long startNanos, int secondCount) {
    this.startNanos = startNanos;
    seconds = Stream.generate(Second::new).limit(secondCount).toList();
  }

  @Override
  public void recordOutcome(Kind kind, long dueNanos, long endNanos, @Nullable Reply reply) {
    Second dueSecond = seconds.get(getSecondIndex(dueNanos));
    long latencyNanos = Math.min(endNanos - dueNanos, Latencies.FAILURE_NANOS);
    dueSecond.longestStallNanos.accumulate(endNanos - dueNanos);
    dueSecond.latencyNanos.recordValue(reply == null ? Latencies.FAILURE_NANOS : latencyNanos);
    if (reply == null) {
      dueSecond.failureCount.increment();
    } else if (kind == Kind.WRITE && getSecondIndex(endNanos) < seconds.size()) {
      seconds.get(getSecondIndex(endNanos)).writtenRowCount.add(reply.rowCount());
    }
  }

  /** Adds the figures of the seconds {@code [start, end)}, with {@code phaseName} as the prefix. */
  void addPhaseFigures(
      Report report, String phaseName, int start, int end, double capacityRowsPerSecond) {
    List<Second> phase = seconds.subList(start, end);
    Histogram latencyNanos = createHistogram();
    double worstP99Millis = 0;
    int recoveredIndex = 0;
    for (int index = 0; index < phase.size(); index++) {
      latencyNanos.add(phase.get(index).latencyNanos);
      double p99Millis = getP99Millis(phase.get(index).latencyNanos);
      worstP99Millis = Math.max(worstP99Millis, p99Millis);
      if (p99Millis > RECOVERED_P99_MILLIS) {
        recoveredIndex = index + 1;
      }
    }
    double goodput =
        phase.stream().mapToLong(second -> second.writtenRowCount.sum()).average().orElseThrow();
    report.addOptionalCount(phaseName + "_goodput_rows_per_second", goodput);
    report.addDecimal(phaseName + "_goodput_share", goodput / capacityRowsPerSecond);
    report.addDecimal(phaseName + "_p99_ms", getP99Millis(latencyNanos));
    report.addDecimal(phaseName + "_worst_second_p99_ms", worstP99Millis);
    report.addDecimal(
        phaseName + "_longest_stall_ms",
        phase.stream().mapToLong(second -> second.longestStallNanos.get()).max().orElseThrow()
            / 1e6);
    report.addOptionalCount(
        phaseName + "_seconds_until_p99_50_ms",
        recoveredIndex < phase.size() ? recoveredIndex : Double.NaN);
    report.addCount(
        phaseName + "_failed_count",
        phase.stream().mapToLong(second -> second.failureCount.sum()).sum());
  }

  /** Returns a table row for each second. */
  List<Map<String, Object>> listSeconds(Map<Integer, String> eventsBySecond) {
    List<Map<String, Object>> rows = new ArrayList<>();
    for (Second second : seconds) {
      Map<String, Object> row = new LinkedHashMap<>();
      row.put("second", rows.size());
      row.put("goodput_rows", second.writtenRowCount.sum());
      row.put("p99_ms", Math.round(getP99Millis(second.latencyNanos) * 10) / 10.0);
      row.put("failed_count", second.failureCount.sum());
      row.put("event", eventsBySecond.getOrDefault(rows.size(), ""));
      rows.add(row);
    }
    return rows;
  }

  private int getSecondIndex(long timeNanos) {
    return (int) TimeUnit.NANOSECONDS.toSeconds(timeNanos - startNanos);
  }

  private static Histogram createHistogram() {
    return new AtomicHistogram(1000, Latencies.FAILURE_NANOS, 2);
  }

  private static double getP99Millis(Histogram latencyNanos) {
    return Math.min(latencyNanos.getValueAtPercentile(99), Latencies.FAILURE_NANOS) / 1e6;
  }
}
