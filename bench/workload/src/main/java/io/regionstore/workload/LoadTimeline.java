package io.regionstore.workload;

import io.regionstore.workload.OperationSource.Kind;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of a load for each second. Latency and failures count in the second in which the
 * operation was due, and goodput in the one in which the write was acknowledged. An operation of
 * the last second before the event that is in flight when it starts counts in the event's first
 * second. Thread-safe.
 */
final class LoadTimeline implements LoadGenerator.OutcomeListener {
  private static final double RECOVERED_P99_MILLIS = 50;
  private static final double SLOW_P99_MILLIS = 100;

  private static final class Second {
    final Histogram latencyNanos = createHistogram();
    final LongAdder writtenRowCount = new LongAdder();
    final LongAdder failureCount = new LongAdder();
    final LongAdder unsentCount = new LongAdder();
    final LongAccumulator longestStallNanos = new LongAccumulator(Math::max, 0);
    final Queue<String> events = new ConcurrentLinkedQueue<>();
  }

  private final long startNanos;
  private final Map<Integer, Second> secondsByIndex = new ConcurrentHashMap<>();
  private volatile int eventStartIndex = Integer.MAX_VALUE;

  /** The time of the last acknowledged write, from {@code startNanos}. */
  private final AtomicLong lastWriteNanos = new AtomicLong();

  private final LongAccumulator longestWriteGapNanos = new LongAccumulator(Math::max, 0);

  LoadTimeline(long startNanos) {
    this.startNanos = startNanos;
  }

  void setEventStartIndex(int secondIndex) {
    eventStartIndex = secondIndex;
  }

  void recordEvent(long timeNanos, String description) {
    getSecond(getSecondIndex(timeNanos)).events.add(description);
  }

  @Override
  public void recordOutcome(Kind kind, long dueNanos, long endNanos, @Nullable Reply reply) {
    int eventIndex = eventStartIndex;
    boolean hasEventStarted = getSecondIndex(endNanos) >= eventIndex;
    int dueIndex = getSecondIndex(dueNanos);
    Second dueSecond =
        getSecond(hasEventStarted && dueIndex == eventIndex - 1 ? eventIndex : dueIndex);
    long latencyNanos = Math.min(endNanos - dueNanos, Latencies.FAILURE_NANOS);
    dueSecond.longestStallNanos.accumulate(endNanos - dueNanos);
    dueSecond.latencyNanos.recordValue(reply == null ? Latencies.FAILURE_NANOS : latencyNanos);
    if (reply == null) {
      dueSecond.failureCount.increment();
    } else if (kind == Kind.WRITE) {
      getSecond(getSecondIndex(endNanos)).writtenRowCount.add(reply.rowCount());
      long elapsedNanos = endNanos - startNanos;
      long gapNanos = elapsedNanos - lastWriteNanos.getAndAccumulate(elapsedNanos, Math::max);
      longestWriteGapNanos.accumulate(hasEventStarted ? gapNanos : 0);
    }
  }

  @Override
  public void recordUnsent(long dueNanos) {
    getSecond(getSecondIndex(dueNanos)).unsentCount.increment();
  }

  /** Returns whether operations of that second have finished, with a p99 within 50 ms. */
  boolean isWithinLatencyLimit(int secondIndex) {
    Histogram latencyNanos = getSecond(secondIndex).latencyNanos;
    return latencyNanos.getTotalCount() > 0 && getP99Millis(latencyNanos) <= RECOVERED_P99_MILLIS;
  }

  /** Returns the longest time without an acknowledged write, from the event to {@code endNanos}. */
  double getLongestWriteGapMillis(long endNanos) {
    return Math.max(longestWriteGapNanos.get(), endNanos - startNanos - lastWriteNanos.get()) / 1e6;
  }

  /** Returns the longest stall of the seconds {@code [start, end)}. */
  double getLongestStallMillis(int start, int end) {
    return IntStream.range(start, end)
            .mapToLong(index -> getSecond(index).longestStallNanos.get())
            .max()
            .orElseThrow()
        / 1e6;
  }

  /** Adds the figures of the seconds {@code [start, end)}, with {@code phaseName} as the prefix. */
  void addPhaseFigures(
      Report report, String phaseName, int start, int end, double capacityRowsPerSecond) {
    List<Second> phase = IntStream.range(start, end).mapToObj(this::getSecond).toList();
    Histogram latencyNanos = createHistogram();
    double worstP99Millis = 0;
    int recoveredIndex = 0;
    int slowSecondCount = 0;
    for (int index = 0; index < phase.size(); index++) {
      latencyNanos.add(phase.get(index).latencyNanos);
      double p99Millis = getP99Millis(phase.get(index).latencyNanos);
      worstP99Millis = Math.max(worstP99Millis, p99Millis);
      slowSecondCount += p99Millis > SLOW_P99_MILLIS ? 1 : 0;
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
    report.addCount(phaseName + "_seconds_above_p99_100_ms", slowSecondCount);
    report.addDecimal(phaseName + "_longest_stall_ms", getLongestStallMillis(start, end));
    report.addOptionalCount(
        phaseName + "_seconds_until_p99_50_ms",
        recoveredIndex < phase.size() ? recoveredIndex : Double.NaN);
    report.addCount(
        phaseName + "_failed_count",
        phase.stream().mapToLong(second -> second.failureCount.sum()).sum());
    report.addDecimal(
        phaseName + "_unsent_share",
        (double) countUnsent(start, end) / latencyNanos.getTotalCount());
  }

  /** Counts the operations of the seconds {@code [start, end)} that were never sent. */
  long countUnsent(int start, int end) {
    return IntStream.range(start, end).mapToLong(index -> getSecond(index).unsentCount.sum()).sum();
  }

  /** Adds the columns of one second to {@code row}. */
  void addColumns(Map<String, @Nullable Object> row, int secondIndex) {
    Second second = getSecond(secondIndex);
    row.put("goodput_rows", second.writtenRowCount.sum());
    row.put("p99_ms", Math.round(getP99Millis(second.latencyNanos) * 10) / 10.0);
    row.put("longest_stall_ms", TimeUnit.NANOSECONDS.toMillis(second.longestStallNanos.get()));
    row.put("failed_count", second.failureCount.sum());
  }

  String formatEvents(int secondIndex) {
    return String.join("; ", getSecond(secondIndex).events);
  }

  private Second getSecond(int secondIndex) {
    return secondsByIndex.computeIfAbsent(secondIndex, index -> new Second());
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
