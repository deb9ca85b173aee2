package io.regionstore.client;

import java.math.BigDecimal;
import java.math.MathContext;

/**
 * The aggregates of one column's {@code count} values in one group. The sum is exact, and cannot
 * overflow. First and last are by timestamp, and among equal timestamps by ascending row key. Each
 * number has the lowest scale that is not negative.
 */
public record ColumnSummary(
    long count, BigDecimal min, BigDecimal max, BigDecimal sum, BigDecimal first, BigDecimal last) {
  public ColumnSummary {
    min = normalizeScale(min);
    max = normalizeScale(max);
    sum = normalizeScale(sum);
    first = normalizeScale(first);
    last = normalizeScale(last);
  }

  public double computeMean() {
    return sum.divide(BigDecimal.valueOf(count), MathContext.DECIMAL128).doubleValue();
  }

  private static BigDecimal normalizeScale(BigDecimal number) {
    BigDecimal stripped = number.stripTrailingZeros();
    return stripped.scale() < 0 ? stripped.setScale(0) : stripped;
  }
}
