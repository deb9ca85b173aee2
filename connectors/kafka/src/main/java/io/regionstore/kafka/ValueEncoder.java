package io.regionstore.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.CharsetEncoder;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Date;
import java.util.Map;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.data.Time;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.json.JsonConverter;

/** Encodes a field as text, except for bytes, which stay unchanged. Not thread-safe. */
final class ValueEncoder {
  // Fixed widths make the keys that contain a time sort by it.
  private static final DateTimeFormatter TIME_FORMAT = DateTimeFormatter.ofPattern("HH:mm:ss.SSS");
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSX");

  private final CharsetEncoder textEncoder = UTF_8.newEncoder();
  private final JsonConverter jsonConverter = new JsonConverter();

  ValueEncoder() {
    jsonConverter.configure(
        Map.of(
            "schemas.enable",
            false,
            "decimal.format",
            "NUMERIC",
            "replace.null.with.default",
            false),
        /* isKey= */ false);
  }

  /** The value of {@code field} must not be null. */
  byte[] encodeValue(SchemaAndValue field) {
    Object value = field.value();
    if (value instanceof byte[] bytes) {
      return bytes;
    }
    if (value instanceof String || value instanceof Boolean) {
      if (!textEncoder.canEncode(value.toString())) {
        throw new DataException("a text has an unpaired surrogate, which UTF-8 cannot represent");
      }
      return value.toString().getBytes(UTF_8);
    }
    if (value instanceof Number number) {
      return formatNumber(number).getBytes(UTF_8);
    }
    if (value instanceof ByteBuffer buffer) {
      var bytes = new byte[buffer.remaining()];
      buffer.duplicate().get(bytes);
      return bytes;
    }
    if (value instanceof Date date) {
      return selectFormat(field).format(date.toInstant().atOffset(ZoneOffset.UTC)).getBytes(UTF_8);
    }
    return jsonConverter.fromConnectData("", field.schema(), value);
  }

  /** Returns the decimal digits of {@code number}, without an exponent. */
  private static String formatNumber(Number number) {
    String text = number.toString();
    return text.indexOf('E') < 0 ? text : new BigDecimal(text).stripTrailingZeros().toPlainString();
  }

  private static DateTimeFormatter selectFormat(SchemaAndValue field) {
    return switch (field.schema() == null ? "" : String.valueOf(field.schema().name())) {
      case org.apache.kafka.connect.data.Date.LOGICAL_NAME -> DateTimeFormatter.ISO_LOCAL_DATE;
      case Time.LOGICAL_NAME -> TIME_FORMAT;
      default -> TIMESTAMP_FORMAT;
    };
  }
}
