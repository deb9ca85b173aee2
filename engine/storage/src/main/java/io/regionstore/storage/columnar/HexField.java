package io.regionstore.storage.columnar;

import io.regionstore.storage.row.Bytes;

/** Converts up to 16 hexadecimal digits of one letter case to an integer and back, 8 at a time. */
final class HexField {
  static final int MAX_DIGIT_COUNT = 16;

  private static final int MIN_DIGIT_COUNT = 4;
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long LOW_NIBBLES = 0x0f * LOW_BITS;

  private HexField() {}

  static boolean isHexLetter(int character) {
    return (character | 0x20) >= 'a' && (character | 0x20) <= 'f';
  }

  /** Returns the number of digits of {@code type} at {@code offset}, at most 16. */
  static int countDigits(byte[] text, int offset, int endOffset, int type) {
    int position = offset;
    while (position < Math.min(endOffset, offset + MAX_DIGIT_COUNT)
        && isDigit(text[position], type)) {
      position++;
    }
    return position - offset;
  }

  /**
   * Returns the {@link FieldType} of the hexadecimal number at {@code offset}, or {@code NONE}. A
   * letter must follow a decimal digit, which excludes words and identifiers such as {@code A1234}.
   */
  static int detectType(byte[] text, int offset, int endOffset) {
    for (int type = FieldType.LOWERCASE_HEX; type <= FieldType.UPPERCASE_HEX; type++) {
      int digitCount = countDigits(text, offset, endOffset, type);
      for (int index = 1; digitCount >= MIN_DIGIT_COUNT && index < digitCount; index++) {
        if (isHexLetter(text[offset + index]) && DecimalField.isDigit(text[offset + index - 1])) {
          return type;
        }
      }
    }
    return FieldType.NONE;
  }

  /** Adds the number at {@code offset} to {@code token}, and returns its end offset or -1. */
  static int parseField(byte[] text, int offset, int endOffset, Token token) {
    int digitCount = token.getWidth();
    int type = token.getType();
    int fieldEnd = offset + digitCount;
    if (fieldEnd > endOffset
        || (digitCount < MAX_DIGIT_COUNT
            && fieldEnd < endOffset
            && isDigit(text[fieldEnd], type))) {
      return -1;
    }
    int lowCount = Math.min(digitCount, Long.BYTES);
    long low = parseWord(text, fieldEnd - lowCount, lowCount, type);
    long high = digitCount > lowCount ? parseWord(text, offset, digitCount - lowCount, type) : 0;
    if ((low | high) < 0) {
      return -1;
    }
    token.addField(high << Integer.SIZE | low);
    return fieldEnd;
  }

  /** Prints a number, and returns its end offset. It may overwrite 8 further bytes. */
  static int printField(byte[] target, int offset, long number, int digitCount, int type) {
    long aligned = number << (4 * (MAX_DIGIT_COUNT - digitCount));
    Bytes.setLong(target, offset, convertToAscii(spreadNibbles(aligned >>> Integer.SIZE), type));
    if (digitCount > Long.BYTES) {
      Bytes.setLong(
          target, offset + Long.BYTES, convertToAscii(spreadNibbles(aligned & 0xffffffffL), type));
    }
    return offset + digitCount;
  }

  private static boolean isDigit(int character, int type) {
    int letterIndex = character - getFirstLetter(type);
    return DecimalField.isDigit(character) || (letterIndex >= 0 && letterIndex < 6);
  }

  private static int getFirstLetter(int type) {
    return type == FieldType.LOWERCASE_HEX ? 'a' : 'A';
  }

  /** Returns the value of 1 to 8 characters, or -1 unless printing it gives the same characters. */
  private static long parseWord(byte[] text, int offset, int digitCount, int type) {
    int unusedBits = Byte.SIZE * (Long.BYTES - digitCount);
    long word = Bytes.getLong(text, offset);
    long nibbles = ((word & LOW_NIBBLES) + 9 * ((word >>> 6) & LOW_BITS)) & LOW_NIBBLES;
    if ((convertToAscii(nibbles, type) ^ word) >>> unusedBits != 0) {
      return -1;
    }
    long value = nibbles >>> unusedBits;
    value = (value | value >>> 4) & 0x00ff00ff00ff00ffL;
    value = (value | value >>> 8) & 0x0000ffff0000ffffL;
    return (value | value >>> 16) & 0xffffffffL;
  }

  private static long spreadNibbles(long number) {
    long value = (number | number << 16) & 0x0000ffff0000ffffL;
    value = (value | value << 8) & 0x00ff00ff00ff00ffL;
    return (value | value << 4) & LOW_NIBBLES;
  }

  private static long convertToAscii(long nibbles, int type) {
    long letterFlags = ((nibbles + 6 * LOW_BITS) >>> 4) & LOW_BITS;
    return nibbles + '0' * LOW_BITS + letterFlags * (getFirstLetter(type) - '0' - 10);
  }
}
