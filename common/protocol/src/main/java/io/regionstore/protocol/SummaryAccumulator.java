package io.regionstore.protocol;

import java.math.BigDecimal;

/**
 * The count, extremes, sum, first and last of numbers that arrive in scan order. The arithmetic is
 * exact, so the result does not depend on where pages end.
 *
 * <p>First and last are by timestamp, and among equal timestamps by ascending row key.
 */
public final class SummaryAccumulator {
  private final boolean isReverse;
  private long count;
  private BigDecimal min = BigDecimal.ZERO;
  private BigDecimal max = BigDecimal.ZERO;
  private BigDecimal sum = BigDecimal.ZERO;
  private BigDecimal first = BigDecimal.ZERO;
  private BigDecimal last = BigDecimal.ZERO;
  private long firstMicros;
  private long lastMicros;

  SummaryAccumulator(boolean isReverse) {
    this.isReverse = isReverse;
  }

  public void addValue(BigDecimal value, long timestampMicros) {
    updateExtremes(value, value);
    updateFirst(value, timestampMicros);
    updateLast(value, timestampMicros);
    sum = sum.add(value);
    count++;
  }

  /** Adds the numbers of {@code summary}, which follow the present ones in scan order. */
  void addSummary(PartialSummary summary) {
    if (summary.getCount() > 0) {
      updateExtremes(new BigDecimal(summary.getMin()), new BigDecimal(summary.getMax()));
      updateFirst(new BigDecimal(summary.getFirst()), summary.getFirstTimestampMicros());
      updateLast(new BigDecimal(summary.getLast()), summary.getLastTimestampMicros());
      sum = sum.add(new BigDecimal(summary.getSum()));
      count += summary.getCount();
    }
  }

  PartialSummary encodeSummary() {
    if (count == 0) {
      return PartialSummary.getDefaultInstance();
    }
    return PartialSummary.newBuilder()
        .setCount(count)
        .setMin(min.toString())
        .setMax(max.toString())
        .setSum(sum.toString())
        .setFirst(first.toString())
        .setFirstTimestampMicros(firstMicros)
        .setLast(last.toString())
        .setLastTimestampMicros(lastMicros)
        .build();
  }

  private void updateExtremes(BigDecimal lowest, BigDecimal highest) {
    if (count == 0 || lowest.compareTo(min) < 0) {
      min = lowest;
    }
    if (count == 0 || highest.compareTo(max) > 0) {
      max = highest;
    }
  }

  private void updateFirst(BigDecimal value, long micros) {
    if (count == 0 || micros < firstMicros || (micros == firstMicros && isReverse)) {
      first = value;
      firstMicros = micros;
    }
  }

  private void updateLast(BigDecimal value, long micros) {
    if (count == 0 || micros > lastMicros || (micros == lastMicros && !isReverse)) {
      last = value;
      lastMicros = micros;
    }
  }
}
