package io.regionstore.storage.columnar;

import io.regionstore.storage.row.Bytes;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Converts text of the form {@code -?[0-9]+(\.[0-9]+)?} with at most 18 digits to an integer and a
 * format, and back.
 *
 * <pre>
 * format = isNegativeZero:1 minFractionDigits:5 minIntegerDigits:5      in bits
 * </pre>
 *
 * <p>The token's parameter is the number of decimal places of all its integers. Zeros at either end
 * are printed only to reach the format's minimums, so both {@code %06.2f} and the shortest notation
 * have a constant format. With {@link #VARIABLE_SCALE}, an integer has minFractionDigits places.
 */
final class DecimalField {
  private static final int MAX_DIGIT_COUNT = 18;
  private static final int VARIABLE_SCALE = MAX_DIGIT_COUNT;
  private static final int COUNT_BITS = 5;
  private static final int COUNT_MASK = (1 << COUNT_BITS) - 1;
  private static final int NEGATIVE_ZERO = 1 << (2 * COUNT_BITS);
  private static final long ASCII_ZEROS = 0x3030303030303030L;
  private static final int WORD_LIMIT = 100_000_000;
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> 10 * power).limit(MAX_DIGIT_COUNT + 1).toArray();

  private static final int GROUP_LIMIT = 10_000;

  /** The 4 digits of each number below {@link #GROUP_LIMIT}, one in each byte. */
  private static final int[] DIGIT_GROUPS =
      IntStream.range(0, GROUP_LIMIT)
          .map(
              number ->
                  (number / 1000) << 24
                      | (number / 100 % 10) << 16
                      | (number / 10 % 10) << 8
                      | (number % 10))
          .toArray();

  private DecimalField() {}

  static long getPowerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  /**
   * Adds the number at {@code offset} to {@code token}, and returns its end offset. Returns -1 if
   * there is none, or if its digits start a hexadecimal number.
   */
  static int parseField(byte[] text, int offset, int endOffset, Token token) {
    boolean isNegative = text[offset] == '-';
    int digitsOffset = isNegative ? offset + 1 : offset;
    int position = digitsOffset;
    int limit = Math.min(endOffset, position + MAX_DIGIT_COUNT);
    int pointOffset = -1;
    long magnitude = 0;
    for (; position < limit; position++) {
      int character = text[position];
      if (isDigit(character)) {
        magnitude = 10 * magnitude + (character - '0');
      } else if (character == '.'
          && pointOffset < 0
          && position + 1 < endOffset
          && isDigit(text[position + 1])) {
        pointOffset = position;
        limit = Math.min(endOffset, limit + 1);
      } else {
        break;
      }
    }
    int integerDigits = (pointOffset < 0 ? position : pointOffset) - digitsOffset;
    if (integerDigits == 0
        || (HexField.isHexLetter(text[position])
            && HexField.detectType(text, digitsOffset, endOffset) != FieldType.NONE)) {
      return -1;
    }
    int scale = pointOffset < 0 ? 0 : position - pointOffset - 1;
    token.addField(
        isNegative ? -magnitude : magnitude,
        createFormat(integerDigits, scale) | (isNegative && magnitude == 0 ? NEGATIVE_ZERO : 0));
    return position;
  }

  /**
   * Converts parsed numbers in place to a common scale, if that is cheaper, and to formats that
   * rarely change. Returns the token's parameter.
   */
  static int normalizeFields(long[] numbers, long[] formats, int count) {
    if (IntegerEncoder.isConstant(formats, count)) {
      return getFractionDigits(formats[0]);
    }
    int minIntegerDigits = MAX_DIGIT_COUNT;
    int maxIntegerDigits = 0;
    int minScale = MAX_DIGIT_COUNT;
    int maxScale = 0;
    for (int index = 0; index < count; index++) {
      minIntegerDigits = Math.min(minIntegerDigits, getIntegerDigits(formats[index]));
      maxIntegerDigits = Math.max(maxIntegerDigits, getIntegerDigits(formats[index]));
      minScale = Math.min(minScale, getFractionDigits(formats[index]));
      maxScale = Math.max(maxScale, getFractionDigits(formats[index]));
    }
    long[] scaledNumbers = numbers;
    boolean hasCommonScale = minScale == maxScale;
    if (!hasCommonScale && maxIntegerDigits + maxScale <= MAX_DIGIT_COUNT) {
      scaledNumbers = new long[count];
      for (int index = 0; index < count; index++) {
        scaledNumbers[index] =
            numbers[index] * POWERS_OF_TEN[maxScale - getFractionDigits(formats[index])];
      }
      hasCommonScale =
          IntegerEncoder.sumDeltaWidths(scaledNumbers, count)
              <= IntegerEncoder.sumDeltaWidths(numbers, count)
                  + IntegerEncoder.sumDeltaWidths(formats, count);
    }
    relaxFormats(numbers, formats, count, createFormat(minIntegerDigits, minScale), hasCommonScale);
    if (!hasCommonScale) {
      return VARIABLE_SCALE;
    }
    System.arraycopy(scaledNumbers, 0, numbers, 0, count);
    return maxScale;
  }

  /** Replaces each format with its predecessor wherever that prints the same text. */
  private static void relaxFormats(
      long[] numbers, long[] formats, int count, int initialFormat, boolean hasCommonScale) {
    int minIntegerDigits = getIntegerDigits(initialFormat);
    int minFractionDigits = getFractionDigits(initialFormat);
    for (int index = 0; index < count; index++) {
      int integerDigits = getIntegerDigits(formats[index]);
      int scale = getFractionDigits(formats[index]);
      long magnitude = Math.abs(numbers[index]);
      if (integerDigits < minIntegerDigits
          || magnitude < POWERS_OF_TEN[integerDigits + scale - 1]) {
        minIntegerDigits = integerDigits;
      }
      if (scale != minFractionDigits
          && (!hasCommonScale || scale < minFractionDigits || magnitude % 10 == 0)) {
        minFractionDigits = scale;
      }
      formats[index] =
          (formats[index] & NEGATIVE_ZERO) | createFormat(minIntegerDigits, minFractionDigits);
    }
  }

  /** Returns the lowest magnitude that is printed without a redundant leading zero. */
  static long getMinUnpaddedMagnitude(int format, int parameter) {
    int integerDigits = getIntegerDigits(format);
    return integerDigits <= 1 ? 0 : POWERS_OF_TEN[integerDigits - 1 + getScale(format, parameter)];
  }

  /** Converts {@code numbers} in place to the scales with which they are printed. */
  static DecimalColumn convertFields(long[] numbers, long[] formats, int parameter) {
    byte[] scales = new byte[numbers.length];
    for (int index = 0; index < numbers.length; index++) {
      int scale = getScale((int) formats[index], parameter);
      for (; scale > getFractionDigits(formats[index]) && numbers[index] % 10 == 0; scale--) {
        numbers[index] /= 10;
      }
      scales[index] = (byte) scale;
    }
    return new DecimalColumn(numbers, scales);
  }

  private static int getScale(int format, int parameter) {
    return parameter == VARIABLE_SCALE ? getFractionDigits(format) : parameter;
  }

  /** Prints a number, and returns its end offset. It may overwrite 8 further bytes. */
  static int printField(byte[] target, int offset, long number, int format, int parameter) {
    target[offset] = '-';
    int position = offset + ((int) (number >>> (Long.SIZE - 1)) | format >>> (2 * COUNT_BITS));
    int scale = getScale(format, parameter);
    long magnitude = Math.abs(number);
    int minDigitCount = getIntegerDigits(format) + scale;
    if (magnitude >= WORD_LIMIT || minDigitCount > Long.BYTES) {
      return printLongNumber(target, position, magnitude, format, scale);
    }
    long digits = spreadDigits((int) magnitude);
    int digitCount =
        Math.max(minDigitCount, Long.BYTES - (Long.numberOfLeadingZeros(digits) >>> 3));
    Bytes.setLong(
        target, position, (digits | ASCII_ZEROS) << (Byte.SIZE * (Long.BYTES - digitCount)));
    position += digitCount - scale;
    int fractionDigits =
        Math.max(getFractionDigits(format), scale - (Long.numberOfTrailingZeros(digits) >>> 3));
    if (fractionDigits == 0) {
      return position;
    }
    target[position] = '.';
    Bytes.setLong(
        target, position + 1, (digits | ASCII_ZEROS) << (Byte.SIZE * (Long.BYTES - scale)));
    return position + 1 + fractionDigits;
  }

  /**
   * Prints {@code count} numbers from {@code startIndex} on, each at its element of {@code
   * offsets}, which it advances. Numbers that exactly fill the format need no digit counts.
   */
  static void printFields(
      byte[] target,
      int[] offsets,
      int count,
      long[] numbers,
      int startIndex,
      int format,
      int parameter) {
    int integerDigits = getIntegerDigits(format);
    int digitCount = integerDigits + parameter;
    boolean isFixed = format == createFormat(integerDigits, parameter) && digitCount <= Long.BYTES;
    long fixedLimit = isFixed ? POWERS_OF_TEN[digitCount] : 0;
    int fixedLength = digitCount + Integer.signum(parameter);
    for (int index = 0; index < count; index++) {
      long number = numbers[startIndex + index];
      int offset = offsets[index];
      if (Long.compareUnsigned(number, fixedLimit) >= 0) {
        offsets[index] = printField(target, offset, number, format, parameter);
        continue;
      }
      long text = spreadDigits((int) number) | ASCII_ZEROS;
      Bytes.setLong(target, offset, text << (Byte.SIZE * (Long.BYTES - digitCount)));
      if (parameter > 0) {
        target[offset + integerDigits] = '.';
        Bytes.setLong(
            target, offset + integerDigits + 1, text << (Byte.SIZE * (Long.BYTES - parameter)));
      }
      offsets[index] = offset + fixedLength;
    }
  }

  private static int printLongNumber(
      byte[] target, int offset, long magnitude, int format, int scale) {
    long integerPart = magnitude / POWERS_OF_TEN[scale];
    int integerDigits = getIntegerDigits(format);
    while (integerPart >= POWERS_OF_TEN[integerDigits]) {
      integerDigits++;
    }
    int pointOffset = printDigits(target, offset, integerPart, integerDigits);
    if (scale == 0) {
      return pointOffset;
    }
    target[pointOffset] = '.';
    printDigits(target, pointOffset + 1, magnitude - integerPart * POWERS_OF_TEN[scale], scale);
    int fractionDigits = scale;
    while (fractionDigits > getFractionDigits(format)
        && target[pointOffset + fractionDigits] == '0') {
      fractionDigits--;
    }
    return fractionDigits == 0 ? pointOffset : pointOffset + 1 + fractionDigits;
  }

  private static int printDigits(byte[] target, int offset, long number, int digitCount) {
    int position = offset;
    if (digitCount > Long.BYTES) {
      position = printDigits(target, offset, number / WORD_LIMIT, digitCount - Long.BYTES);
    }
    int wordDigits = Math.min(digitCount, Long.BYTES);
    long word = spreadDigits((int) (number % WORD_LIMIT)) | ASCII_ZEROS;
    Bytes.setLong(target, position, word << (Byte.SIZE * (Long.BYTES - wordDigits)));
    return position + wordDigits;
  }

  /** Returns the 8 digits of {@code number}, one in each byte. */
  private static long spreadDigits(int number) {
    return number < GROUP_LIMIT
        ? DIGIT_GROUPS[number]
        : (long) DIGIT_GROUPS[number / GROUP_LIMIT] << Integer.SIZE
            | DIGIT_GROUPS[number % GROUP_LIMIT];
  }

  private static int createFormat(int integerDigits, int fractionDigits) {
    return fractionDigits << COUNT_BITS | integerDigits;
  }

  private static int getIntegerDigits(long format) {
    return (int) format & COUNT_MASK;
  }

  private static int getFractionDigits(long format) {
    return ((int) format >>> COUNT_BITS) & COUNT_MASK;
  }
}
