package io.regionstore.storage.read;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.regionstore.protocol.AggregateInput;
import io.regionstore.storage.row.Bytes;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Reads the number in a cell's value. It throws {@link NumberFormatException} if there is none. */
final class NumberParser {
  /** This and {@link #MAX_SCALE} bound the digits of a sum. Every double is within both. */
  private static final int MAX_TEXT_LENGTH = 100;

  private static final int MAX_SCALE = 400;

  private static final JsonFactory JSON_FACTORY =
      JsonFactory.builder().disable(JsonFactory.Feature.INTERN_FIELD_NAMES).build();

  private NumberParser() {}

  /** Returns null if the JSON field of {@code input} is absent or null. */
  static @Nullable BigDecimal parseValue(
      AggregateInput input, byte[] array, int offset, int length) {
    BigDecimal number = decodeValue(input, array, offset, length);
    if (input.getRequiresIntegers() && number != null && number.stripTrailingZeros().scale() > 0) {
      throw new NumberFormatException();
    }
    return number;
  }

  private static @Nullable BigDecimal decodeValue(
      AggregateInput input, byte[] array, int offset, int length) {
    return switch (input.getEncoding()) {
      case DECIMAL_TEXT ->
          parseText(new String(array, offset, length, StandardCharsets.ISO_8859_1));
      case BIG_ENDIAN_INT64 -> BigDecimal.valueOf(readLong(array, offset, length));
      case BIG_ENDIAN_FLOAT64 ->
          BigDecimal.valueOf(Double.longBitsToDouble(readLong(array, offset, length)));
      case JSON_FIELD -> parseJsonField(input.getJsonField(), array, offset, length);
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

  private static BigDecimal parseText(String text) {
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

  /** Parses one token past the first top-level member that is named {@code field}. */
  private static @Nullable BigDecimal parseJsonField(
      String field, byte[] array, int offset, int length) {
    try (JsonParser parser = JSON_FACTORY.createParser(array, offset, length)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new NumberFormatException();
      }
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        JsonToken token = parser.nextToken();
        if (name.equals(field)) {
          BigDecimal number = token == JsonToken.VALUE_NULL ? null : parseText(parser.getText());
          // The parser ends a number at any other character, as in 0x10, and fails only here.
          parser.nextToken();
          return number;
        }
        parser.skipChildren();
      }
      return null;
    } catch (IOException malformed) {
      throw new NumberFormatException(malformed.getMessage());
    }
  }
}
