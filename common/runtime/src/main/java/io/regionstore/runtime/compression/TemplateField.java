package io.regionstore.runtime.compression;

/**
 * The types of a {@link RecordTemplate}'s fields. Their values are stored.
 *
 * <p>A numeric type is the ASCII code of nibble 10. Nibbles 0 to 9 are the digits, and the higher
 * ones are consecutive codes.
 */
final class TemplateField {
  /** Any bytes, of a fixed width. */
  static final int BINARY = 0;

  /** Letters, digits and the punctuation of Base64, of any width. */
  static final int WORD = 1;

  /** Digits, '-' and '.', of any width. */
  static final int DECIMAL = '-';

  // These have a fixed width.
  static final int LOWER_HEX = 'a';
  static final int UPPER_HEX = 'A';

  // The change classes. A field of class 0 was constant in the sample.
  static final int CHANGES_SOMETIMES = 1;
  static final int CHANGES_USUALLY = 2;

  static final int MAX_FIXED_WIDTH = 255;
  static final int MAX_VARIABLE_WIDTH = 63;

  /** The lowest nibble that is no character of a {@link #DECIMAL}. It starts a new width. */
  static final int WIDTH_NIBBLE = 12;

  private TemplateField() {}

  static boolean isHex(int type) {
    return type > DECIMAL;
  }

  static boolean hasVariableWidth(int type) {
    return type == DECIMAL || type == WORD;
  }

  /** Returns whether a field of {@code type}, which is not {@link #BINARY}, can have the byte. */
  static boolean contains(int type, int character) {
    if (character >= '0' && character <= '9') {
      return true;
    }
    return type == WORD
        ? ((character | 0x20) >= 'a' && (character | 0x20) <= 'z')
            || "_-+/=".indexOf(character) >= 0
        : character >= type && character < type + countNonDigits(type);
  }

  /** Returns how many of the first bytes of {@code word} belong to the numeric {@code type}. */
  static int countCharacters(int type, long word) {
    return Words.countZeroBytes(findForeignCharacters(type, word));
  }

  /** Sets the high bit of each byte that does not belong to the numeric {@code type}. */
  static long findForeignCharacters(int type, long word) {
    return Words.HIGH_BITS
        ^ (Words.matchRange(word, '0', 10) | Words.matchRange(word, type, countNonDigits(type)));
  }

  /** Returns the 8 nibbles of {@code word}. Those of foreign characters are undefined. */
  static long encodeCharacters(int type, long word) {
    // Of all characters of the numeric types, only the digits have bit 4 set.
    long nonDigits = ~word >>> 4 & Words.LOW_BITS;
    return Words.compressBits(
        (word & Words.LOW_NIBBLES) + nonDigits * ((10 - type) & 0xf), Words.LOW_NIBBLES);
  }

  /** Returns the characters of the lowest 8 of {@code nibbles}. */
  static long decodeCharacters(int type, long nibbles) {
    long values = Words.expandBits(nibbles, Words.LOW_NIBBLES);
    long nonDigits = (values + 6 * Words.LOW_BITS) >>> 4 & Words.LOW_BITS;
    return values + '0' * Words.LOW_BITS + nonDigits * (type - 10 - '0');
  }

  private static int countNonDigits(int type) {
    return type == DECIMAL ? WIDTH_NIBBLE - 10 : 6;
  }
}
