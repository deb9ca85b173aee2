package io.regionstore.runtime;

import java.util.stream.IntStream;

/** Counts durations in buckets whose bounds double from 125 µs to 16.384 s. Not thread-safe. */
public final class LatencyHistogram {
  private static final long FIRST_BOUND_NANOS = 125_000;
  private static final int BOUNDED_BUCKET_COUNT = 18;

  private final long[] counts = new long[BOUNDED_BUCKET_COUNT + 1];
  private double sumNanos;

  /** Returns the inclusive upper bound of each bucket. The last is infinite. */
  public static double[] getUpperBoundsSeconds() {
    return IntStream.rangeClosed(0, BOUNDED_BUCKET_COUNT)
        .mapToDouble(
            index ->
                index == BOUNDED_BUCKET_COUNT
                    ? Double.POSITIVE_INFINITY
                    : (FIRST_BOUND_NANOS << index) / 1e9)
        .toArray();
  }

  public void recordNanos(long durationNanos) {
    long multiple = Math.max(0, durationNanos - 1) / FIRST_BOUND_NANOS;
    counts[Math.min(Long.SIZE - Long.numberOfLeadingZeros(multiple), BOUNDED_BUCKET_COUNT)]++;
    sumNanos += (double) durationNanos;
  }

  /** Returns the count of each bucket, which does not include the buckets below it. */
  public long[] copyCounts() {
    return counts.clone();
  }

  public double getSumSeconds() {
    return sumNanos / 1e9;
  }
}
