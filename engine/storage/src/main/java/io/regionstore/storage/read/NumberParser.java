package io.regionstore.storage.read;

import io.regionstore.protocol.AggregateInput;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.storage.columnar.CellColumn;
import io.regionstore.storage.columnar.DecimalColumn;
import io.regionstore.storage.columnar.NumberSyntax;
import io.regionstore.storage.row.Bytes;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the number in a cell's value. It throws {@link NumberFormatException} if there is none. */
final class NumberParser {
  /** This and {@link #MAX_SCALE} bound the digits of a sum. Every double is within both. */
  private static final int MAX_TEXT_LENGTH = 100;

  private static final int MAX_SCALE = 400;

  /** A {@code long} holds every number with this many digits. */
  private static final int MAX_LONG_DIGIT_COUNT = 18;

  private final AggregateInput input;
  private final byte[] qualifier;
  private final JsonFieldParser jsonParser;

  /** Null for a binary encoding. */
  private final @Nullable NumberSyntax<?> syntax;

  NumberParser(AggregateInput input) {
    this.input = input;
    jsonParser = new JsonFieldParser(input.getJsonField());
    qualifier = input.getQualifier().toByteArray();
    syntax =
        switch (input.getEncoding()) {
          case DECIMAL_TEXT -> NumberSyntax.forDecimalText();
          case JSON_FIELD -> NumberSyntax.forJsonField(input.getJsonField());
          case BIG_ENDIAN_INT64, BIG_ENDIAN_FLOAT64, UNRECOGNIZED -> null;
        };
  }

  /** Returns whether {@code cell} is in the column of {@code input}. */
  boolean readsColumn(MutationCursor cell) {
    int offset = cell.getQualifierOffset();
    int endOffset = offset + cell.getQualifierLength();
    return input.getFamilyId() == cell.getFamilyId()
        && Arrays.equals(cell.getArray(), offset, endOffset, qualifier, 0, qualifier.length);
  }

  boolean canDecodeColumns() {
    return syntax != null;
  }

  /** Returns what {@link #parseValue} would for each cell, or null if that has to decide. */
  @Nullable DecimalColumn decodeColumn(CellColumn column) {
    DecimalColumn numbers = syntax == null ? null : column.decodeNumbers(syntax);
    return numbers == null || (input.getRequiresIntegers() && !numbers.hasOnlyIntegers())
        ? null
        : numbers;
  }

  /** Returns null if the JSON field of {@code input} is absent or null. */
  @Nullable BigDecimal parseValue(byte[] array, int offset, int length) {
    BigDecimal number = decodeValue(array, offset, length);
    if (input.getRequiresIntegers() && number != null && number.stripTrailingZeros().scale() > 0) {
      throw new NumberFormatException();
    }
    return number;
  }

  private @Nullable BigDecimal decodeValue(byte[] array, int offset, int length) {
    return switch (input.getEncoding()) {
      case DECIMAL_TEXT -> parseDecimal(array, offset, length);
      case BIG_ENDIAN_INT64 -> BigDecimal.valueOf(readLong(array, offset, length));
      case BIG_ENDIAN_FLOAT64 ->
          BigDecimal.valueOf(Double.longBitsToDouble(readLong(array, offset, length)));
      case JSON_FIELD -> jsonParser.parseField(array, offset, length);
      case UNRECOGNIZED -> throw new NumberFormatException();
    };
  }

  /** Returns what {@link #parseValue} accepts, for an error message. */
  static String describeExpectedValue(AggregateInput input) {
    String decimal =
        "%s (at most %d characters, and an exponent within %d of 0)"
            .formatted(
                input.getRequiresIntegers() ? "an integer" : "a decimal number",
                MAX_TEXT_LENGTH,
                MAX_SCALE);
    return switch (input.getEncoding()) {
      case DECIMAL_TEXT -> decimal;
      case BIG_ENDIAN_INT64 -> "an 8-byte integer";
      case BIG_ENDIAN_FLOAT64 -> "a finite 8-byte double";
      case JSON_FIELD ->
          "a JSON object whose field '%s' is %s".formatted(input.getJsonField(), decimal);
      case UNRECOGNIZED -> "a value of the unknown encoding " + input.getEncodingValue();
    };
  }

  private static long readLong(byte[] array, int offset, int length) {
    if (length != Long.BYTES) {
      throw new NumberFormatException();
    }
    return Bytes.getLong(array, offset);
  }

  /** As {@link #parseText}, but creates no string for a short number without an exponent. */
  static BigDecimal parseDecimal(byte[] array, int offset, int length) {
    int endOffset = offset + length;
    boolean isNegative = length > 0 && array[offset] == '-';
    int position = isNegative ? offset + 1 : offset;
    int digitCount = 0;
    int scale = -1;
    long magnitude = 0;
    for (; position < endOffset && digitCount < MAX_LONG_DIGIT_COUNT; position++) {
      byte character = array[position];
      if (character >= '0' && character <= '9') {
        magnitude = 10 * magnitude + (character - '0');
        digitCount++;
      } else if (character == '.' && scale < 0) {
        scale = endOffset - position - 1;
      } else {
        break;
      }
    }
    return position == endOffset && digitCount > 0
        ? BigDecimal.valueOf(isNegative ? -magnitude : magnitude, Math.max(0, scale))
        : parseText(new String(array, offset, length, StandardCharsets.ISO_8859_1));
  }

  static BigDecimal parseText(String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw new NumberFormatException();
    }
    // trim() would also remove the leading zero bytes of a binary integer.
    var number = new BigDecimal(text.strip());
    if (number.scale() < -MAX_SCALE || number.scale() > MAX_SCALE) {
      throw new NumberFormatException();
    }
    return number;
  }
}
