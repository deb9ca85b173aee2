package io.regionstore.master.membership;

import io.regionstore.protocol.RequestReport;
import io.regionstore.protocol.RequestTotals;
import io.regionstore.runtime.LatencyHistogram;
import java.util.Arrays;
import java.util.LongSummaryStatistics;

/** Accumulates one server's heartbeat round trips and request reports into samples. */
public final class LatencyTracker {
  private static final double[] BOUNDS_SECONDS = LatencyHistogram.getUpperBoundsSeconds();
  private static final int MIN_REQUEST_COUNT = 20;
  private static final int GRACE_SAMPLE_COUNT = 10;

  private final long[] readCounts = new long[BOUNDS_SECONDS.length];
  private final long[] writeCounts = new long[BOUNDS_SECONDS.length];
  private LongSummaryStatistics roundTripNanos = new LongSummaryStatistics();
  private long minRoundTripNanos = Long.MAX_VALUE;
  private long reportedMillis;
  private long executionNanos;
  private long busyNanos;
  private long cpuNanos;
  private long externalPauseNanos;
  private long rowCount;
  private int remainingGraceSampleCount;
  private LatencySample lastSample = LatencySample.EMPTY;

  void recordRoundTrip(long durationNanos) {
    roundTripNanos.accept(durationNanos);
    minRoundTripNanos = Math.min(minRoundTripNanos, durationNanos);
  }

  void recordReport(RequestReport report) {
    addCounts(readCounts, report.getReads());
    addCounts(writeCounts, report.getWrites());
    reportedMillis += report.getDurationMillis();
    executionNanos += report.getExecutionNanos();
    busyNanos += report.getBusyNanos();
    cpuNanos += report.getCpuNanos();
    externalPauseNanos += report.getExternalPauseNanos();
    rowCount += report.getReads().getRowCount() + report.getWrites().getRowCount();
  }

  /** Notes work that is known to delay heartbeats, such as a replay or a large row. */
  void beginGracePeriod() {
    remainingGraceSampleCount = GRACE_SAMPLE_COUNT;
  }

  boolean isInGracePeriod() {
    return remainingGraceSampleCount > 0;
  }

  /** Returns whether the last heartbeats were very late, outside a grace period. */
  boolean isStalled() {
    return !isInGracePeriod() && lastSample.isStalled();
  }

  public LatencySample getLastSample() {
    return lastSample;
  }

  /** Ends the interval. Without a report in it, the figures of requests stay as they were. */
  LatencySample takeSample() {
    double heartbeatDelayMillis =
        roundTripNanos.getCount() == 0
            ? lastSample.heartbeatDelayMillis()
            : (roundTripNanos.getAverage() - (double) minRoundTripNanos) / 1e6;
    boolean hasReport = reportedMillis > 0;
    lastSample =
        new LatencySample(
            heartbeatDelayMillis,
            hasReport ? computeP90Millis(readCounts) : lastSample.readP90Millis(),
            hasReport ? computeP90Millis(writeCounts) : lastSample.writeP90Millis(),
            hasReport ? executionNanos / 1e6 / reportedMillis : lastSample.utilization(),
            hasReport ? busyNanos / 1e6 / reportedMillis : lastSample.busyShare(),
            hasReport ? (double) executionNanos / rowCount : lastSample.nanosPerRow(),
            hasReport ? cpuNanos / 1e6 / reportedMillis : lastSample.cpuShare(),
            hasReport
                ? externalPauseNanos / 1e6 / reportedMillis
                : lastSample.externalPauseShare());
    roundTripNanos = new LongSummaryStatistics();
    Arrays.fill(readCounts, 0);
    Arrays.fill(writeCounts, 0);
    reportedMillis = 0;
    executionNanos = 0;
    busyNanos = 0;
    cpuNanos = 0;
    externalPauseNanos = 0;
    rowCount = 0;
    remainingGraceSampleCount = Math.max(0, remainingGraceSampleCount - 1);
    return lastSample;
  }

  private static void addCounts(long[] counts, RequestTotals totals) {
    for (int index = 0; index < Math.min(counts.length, totals.getLatencyCountsCount()); index++) {
      counts[index] += totals.getLatencyCounts(index);
    }
  }

  /** The unbounded last bucket counts as the one before it. */
  private static double computeP90Millis(long[] counts) {
    long requestCount = Arrays.stream(counts).sum();
    if (requestCount < MIN_REQUEST_COUNT) {
      return Double.NaN;
    }
    int index = 0;
    long cumulativeCount = counts[0];
    while (cumulativeCount * 10 < requestCount * 9 && index < counts.length - 2) {
      cumulativeCount += counts[++index];
    }
    return BOUNDS_SECONDS[index] * 1e3;
  }
}
