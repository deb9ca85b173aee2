package io.regionstore.master.clock;

import java.util.Collection;
import java.util.stream.LongStream;

/**
 * Bounds on a wall clock's offset from this process's monotonic clock. A delay or pause during a
 * reading widens the bounds, and never shifts them.
 */
record ClockBounds(long minOffsetMicros, long maxOffsetMicros) {
  /** The bounds of a host that has not responded. */
  static final ClockBounds UNBOUNDED = new ClockBounds(Long.MIN_VALUE, Long.MAX_VALUE);

  /** Clocks may drift by 500 parts per million, the limit of NTP, without adding up to a step. */
  private static final long MIN_ELAPSED_TO_DRIFT_RATIO = 2_000;

  /** Returns the part of {@code changeMicros} that drift within {@code elapsedMicros} explains. */
  static long clampToDrift(long changeMicros, long elapsedMicros) {
    long maxDriftMicros = elapsedMicros / MIN_ELAPSED_TO_DRIFT_RATIO;
    return Math.clamp(changeMicros, -maxDriftMicros, maxDriftMicros);
  }

  /** Bounds a clock that was read between {@code sendNanos} and {@code receiveNanos}. */
  static ClockBounds fromReading(long wallClockMicros, long sendNanos, long receiveNanos) {
    return new ClockBounds(
        wallClockMicros - receiveNanos / 1_000, wallClockMicros - sendNanos / 1_000);
  }

  /**
   * Bounds the median of {@code clocks}. Of two middle clocks it takes the earlier, so a strict
   * majority of the clocks is at or above the result's minimum.
   */
  static ClockBounds computeMedian(Collection<ClockBounds> clocks) {
    return clocks.isEmpty()
        ? UNBOUNDED
        : new ClockBounds(
            selectMedian(clocks.stream().mapToLong(ClockBounds::minOffsetMicros)),
            selectMedian(clocks.stream().mapToLong(ClockBounds::maxOffsetMicros)));
  }

  boolean hasMinimum() {
    return minOffsetMicros != UNBOUNDED.minOffsetMicros;
  }

  /** Returns how far {@code offsetMicros} can be behind, or {@code Long.MAX_VALUE} if unbounded. */
  long computeMaxLagMicros(long offsetMicros) {
    return maxOffsetMicros == UNBOUNDED.maxOffsetMicros
        ? Long.MAX_VALUE
        : maxOffsetMicros - offsetMicros;
  }

  /** Returns the offset within these bounds that is nearest to {@code offsetMicros}. */
  long clampOffset(long offsetMicros) {
    return Math.clamp(offsetMicros, minOffsetMicros, maxOffsetMicros);
  }

  private static long selectMedian(LongStream values) {
    long[] sortedValues = values.sorted().toArray();
    return sortedValues[(sortedValues.length - 1) / 2];
  }
}
