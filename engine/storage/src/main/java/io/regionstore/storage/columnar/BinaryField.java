package io.regionstore.storage.columnar;

import io.regionstore.storage.row.Bytes;

/**
 * Converts words of 1 to 8 bytes to integers whose neighbors differ little, and back.
 *
 * <pre>
 * parameter = floatScale:4 isLittleEndian:1 (byteCount - 1):3      in bits
 * </pre>
 *
 * <p>With a floatScale of 0, a word is a signed integer. Otherwise it is the IEEE 754 number of 4
 * or 8 bytes that results from dividing the integer by 10^(floatScale - 1) in double precision.
 */
final class BinaryField {
  private static final int LITTLE_ENDIAN_FLAG = 8;
  private static final int SCALE_SHIFT = 4;
  private static final int MAX_FLOAT_SCALE = 13;

  private BinaryField() {}

  /** Returns the big-endian signed integer of {@code byteCount} bytes at {@code offset}. */
  static long readWord(byte[] array, int offset, int byteCount) {
    return Bytes.getLong(array, offset) >> getUnusedBits(byteCount);
  }

  /** Converts results of {@link #readWord} in place, and returns the token's parameter. */
  static int normalizeFields(long[] words, int count, int byteCount) {
    int parameter = byteCount - 1;
    if (byteCount == 1 || IntegerEncoder.isConstant(words, count)) {
      return parameter;
    }
    long[] candidates = new long[count];
    for (int index = 0; index < count; index++) {
      candidates[index] = Long.reverseBytes(words[index]) >> getUnusedBits(byteCount);
    }
    if (replaceIfCheaper(words, candidates)) {
      parameter |= LITTLE_ENDIAN_FLAG;
    }
    if (byteCount != Float.BYTES && byteCount != Double.BYTES) {
      return parameter;
    }
    // The reversed bytes of round floats look like small integers, so both orders are tried.
    for (int reversalFlag = 0;
        reversalFlag <= LITTLE_ENDIAN_FLAG;
        reversalFlag += LITTLE_ENDIAN_FLAG) {
      int floatScale = convertFloats(words, byteCount, reversalFlag != 0, candidates);
      if (floatScale > 0 && replaceIfCheaper(words, candidates)) {
        return (parameter ^ reversalFlag) | floatScale << SCALE_SHIFT;
      }
    }
    return parameter;
  }

  /** Writes a word, and returns its end offset. It may overwrite 7 further bytes. */
  static int printField(byte[] target, int offset, long number, int parameter) {
    int byteCount = (parameter & (LITTLE_ENDIAN_FLAG - 1)) + 1;
    int floatScale = parameter >>> SCALE_SHIFT;
    long word = floatScale == 0 ? number : computeFloatBits(number, floatScale, byteCount);
    Bytes.setLong(
        target,
        offset,
        (parameter & LITTLE_ENDIAN_FLAG) == 0
            ? word << getUnusedBits(byteCount)
            : Long.reverseBytes(word));
    return offset + byteCount;
  }

  private static boolean replaceIfCheaper(long[] words, long[] candidates) {
    int count = candidates.length;
    boolean isCheaper =
        IntegerEncoder.sumDeltaWidths(candidates, count)
            < IntegerEncoder.sumDeltaWidths(words, count);
    if (isCheaper) {
      System.arraycopy(candidates, 0, words, 0, count);
    }
    return isCheaper;
  }

  /** Fills {@code numbers} at the lowest floatScale that is exact, and returns it, or else 0. */
  private static int convertFloats(
      long[] words, int byteCount, boolean isReversed, long[] numbers) {
    int floatScale = 1;
    for (int index = 0; index < numbers.length; ) {
      long word =
          isReversed ? Long.reverseBytes(words[index]) >> getUnusedBits(byteCount) : words[index];
      double value =
          byteCount == Float.BYTES
              ? Float.intBitsToFloat((int) word)
              : Double.longBitsToDouble(word);
      numbers[index] = Math.round(value * (double) DecimalField.getPowerOfTen(floatScale - 1));
      if (computeFloatBits(numbers[index], floatScale, byteCount) == word) {
        index++;
      } else if (++floatScale > MAX_FLOAT_SCALE) {
        return 0;
      } else {
        index = 0;
      }
    }
    return floatScale;
  }

  private static long computeFloatBits(long number, int floatScale, int byteCount) {
    double value = (double) number / (double) DecimalField.getPowerOfTen(floatScale - 1);
    return byteCount == Float.BYTES
        ? Float.floatToRawIntBits((float) value)
        : Double.doubleToRawLongBits(value);
  }

  private static int getUnusedBits(int byteCount) {
    return Byte.SIZE * (Long.BYTES - byteCount);
  }
}
