package io.regionstore.storage.read;

import io.regionstore.storage.row.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The text of a valid JSON object, split into literals at the scalar values. Text with the same
 * literals around other valid scalars has the same structure, so it is valid, and a member can be
 * located in it without a parser.
 */
final class JsonTemplate {
  static final int NO_MATCH = -1;

  /** Far below the parser's limit on the length of a number. */
  private static final int MAX_NUMBER_BYTES = 100;

  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private static final List<Literal> KEYWORDS =
      Stream.of("true", "false", "null")
          .map(keyword -> new Literal(keyword.getBytes(StandardCharsets.US_ASCII)))
          .toList();

  private final Literal[] prefix;
  private final Literal[] suffix;

  /**
   * The member's value lies between {@code prefix} and {@code suffix}, and one other scalar between
   * each two literals of either list.
   */
  JsonTemplate(List<byte[]> prefix, List<byte[]> suffix) {
    this.prefix = prefix.stream().map(Literal::new).toArray(Literal[]::new);
    this.suffix = suffix.stream().map(Literal::new).toArray(Literal[]::new);
  }

  /** Returns the offset of the member's value, or {@link #NO_MATCH}. */
  int findValueOffset(byte[] text, int offset, int endOffset) {
    return skipLiterals(prefix, text, offset, endOffset);
  }

  /** Returns true only if the parser accepts all text after the member's value. */
  boolean matchesSuffix(byte[] text, int valueEnd, int endOffset) {
    return skipLiterals(suffix, text, valueEnd, endOffset) == endOffset;
  }

  private static int skipLiterals(Literal[] literals, byte[] text, int offset, int endOffset) {
    int position = literals[0].skipLiteral(text, offset, endOffset);
    for (int index = 1; index < literals.length && position != NO_MATCH; index++) {
      position = skipScalar(text, position, endOffset);
      if (position != NO_MATCH) {
        position = literals[index].skipLiteral(text, position, endOffset);
      }
    }
    return position;
  }

  /**
   * Returns the end offset of a keyword, an ASCII string without escapes, or a number without an
   * exponent. For anything else, returns {@link #NO_MATCH}.
   */
  static int skipScalar(byte[] text, int offset, int endOffset) {
    if (offset >= endOffset) {
      return NO_MATCH;
    }
    if (text[offset] == '"') {
      return skipString(text, offset + 1, endOffset);
    }
    return text[offset] <= '9'
        ? skipNumber(text, offset, endOffset)
        : skipKeyword(text, offset, endOffset);
  }

  /** Returns the end offset of a number that a delimiter follows, or {@link #NO_MATCH}. */
  static int skipNumber(byte[] text, int offset, int endOffset) {
    int digitsOffset = offset < endOffset && text[offset] == '-' ? offset + 1 : offset;
    int position = skipDigits(text, digitsOffset, endOffset);
    if (position == digitsOffset || (text[digitsOffset] == '0' && position > digitsOffset + 1)) {
      return NO_MATCH;
    }
    if (position + 1 < endOffset && text[position] == '.' && isDigit(text[position + 1])) {
      position = skipDigits(text, position + 2, endOffset);
    }
    return position - offset > MAX_NUMBER_BYTES
        ? NO_MATCH
        : requireDelimiter(text, position, endOffset);
  }

  /** Returns {@code position} if a delimiter is there, or else {@link #NO_MATCH}. */
  private static int requireDelimiter(byte[] text, int position, int endOffset) {
    if (position == endOffset) {
      return NO_MATCH;
    }
    byte next = text[position];
    return next == ',' || next == '}' || next == ']' || next == ' ' || next == '\n' || next == '\r'
        ? position
        : NO_MATCH;
  }

  private static int skipDigits(byte[] text, int offset, int endOffset) {
    for (int position = offset; ; position += Long.BYTES) {
      long digits = Bytes.getPaddedLong(text, position, endOffset) ^ ('0' * LOW_BITS);
      long stopBits = (((digits & ~HIGH_BITS) + (0x80 - 10) * LOW_BITS) | digits) & HIGH_BITS;
      if (stopBits != 0) {
        return position + (Long.numberOfLeadingZeros(stopBits) >>> 3);
      }
    }
  }

  private static int skipString(byte[] text, int contentOffset, int endOffset) {
    for (int position = contentOffset; ; position += Long.BYTES) {
      long word = Bytes.getPaddedLong(text, position, endOffset);
      long ascii = word & ~HIGH_BITS;
      // The sums set the high bit of each byte that is no control character, quote or backslash.
      long plainBits =
          (ascii + (0x80 - ' ') * LOW_BITS)
              & ((ascii ^ ('"' * LOW_BITS)) + ~HIGH_BITS)
              & ((ascii ^ ('\\' * LOW_BITS)) + ~HIGH_BITS);
      long stopBits = (word | ~plainBits) & HIGH_BITS;
      if (stopBits != 0) {
        int stopOffset = position + (Long.numberOfLeadingZeros(stopBits) >>> 3);
        return stopOffset < endOffset && text[stopOffset] == '"' ? stopOffset + 1 : NO_MATCH;
      }
    }
  }

  private static int skipKeyword(byte[] text, int offset, int endOffset) {
    for (Literal keyword : KEYWORDS) {
      int position = keyword.skipLiteral(text, offset, endOffset);
      if (position != NO_MATCH) {
        return requireDelimiter(text, position, endOffset);
      }
    }
    return NO_MATCH;
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }

  /** Constant text, which is not empty. Up to 16 bytes are compared as two words. */
  private static final class Literal {
    private final byte[] bytes;
    private final int length;
    private final long headMask;
    private final long headWord;
    private final long tailWord;

    Literal(byte[] bytes) {
      this.bytes = bytes;
      length = bytes.length;
      headMask = -1L << (Byte.SIZE * Math.max(0, Long.BYTES - length));
      headWord = Bytes.getPaddedLong(bytes, 0, length);
      tailWord = Bytes.getPaddedLong(bytes, Math.max(0, length - Long.BYTES), length);
    }

    int skipLiteral(byte[] text, int offset, int endOffset) {
      if (length > endOffset - offset
          || (Bytes.getPaddedLong(text, offset, endOffset) & headMask) != headWord) {
        return NO_MATCH;
      }
      int literalEnd = offset + length;
      boolean isEqual =
          length <= 2 * Long.BYTES
              ? length <= Long.BYTES || Bytes.getLong(text, literalEnd - Long.BYTES) == tailWord
              : Arrays.equals(bytes, 0, length, text, offset, literalEnd);
      return isEqual ? literalEnd : NO_MATCH;
    }
  }
}
