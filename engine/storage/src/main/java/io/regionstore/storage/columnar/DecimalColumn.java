package io.regionstore.storage.columnar;

import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decimal numbers by index, each with the scale of its text. An index may have none. */
public final class DecimalColumn {
  private static final byte ABSENT_SCALE = -1;

  private final long[] unscaledValues;
  private final byte[] scales;

  DecimalColumn(long[] unscaledValues, byte[] scales) {
    this.unscaledValues = unscaledValues;
    this.scales = scales;
  }

  static DecimalColumn createEmpty(int length) {
    byte[] scales = new byte[length];
    Arrays.fill(scales, ABSENT_SCALE);
    return new DecimalColumn(new long[length], scales);
  }

  /** Copies each number of {@code source} to its element of {@code targetIndexes}. */
  void copyNumbers(DecimalColumn source, int[] targetIndexes) {
    for (int index = 0; index < targetIndexes.length; index++) {
      unscaledValues[targetIndexes[index]] = source.unscaledValues[index];
      scales[targetIndexes[index]] = source.scales[index];
    }
  }

  public @Nullable BigDecimal findNumber(int index) {
    return scales[index] == ABSENT_SCALE
        ? null
        : BigDecimal.valueOf(unscaledValues[index], scales[index]);
  }

  public boolean hasOnlyIntegers() {
    for (int index = 0; index < scales.length; index++) {
      if (scales[index] > 0
          && unscaledValues[index] % DecimalField.getPowerOfTen(scales[index]) != 0) {
        return false;
      }
    }
    return true;
  }
}
