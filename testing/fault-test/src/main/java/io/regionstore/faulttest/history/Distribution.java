package io.regionstore.faulttest.history;

import java.util.stream.LongStream;

/** Nearest-rank percentiles of some durations. All are 0 if {@code count} is. */
public record Distribution(int count, double p50Ms, double p99Ms, double maxMs) {
  public static Distribution summarizeNanos(LongStream durationsNanos) {
    long[] sorted = durationsNanos.sorted().toArray();
    return new Distribution(
        sorted.length, getMillis(sorted, 50), getMillis(sorted, 99), getMillis(sorted, 100));
  }

  private static double getMillis(long[] sortedNanos, int percentile) {
    if (sortedNanos.length == 0) {
      return 0;
    }
    int index = (int) Math.ceilDiv((long) sortedNanos.length * percentile, 100) - 1;
    return Math.round(sortedNanos[index] / 1e5) / 10.0;
  }
}
