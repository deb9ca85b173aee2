package io.regionstore.kafka;

import io.regionstore.protocol.TimestampUnit;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Date;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** The field that holds the timestamp of a record's cells. */
final class TimestampField {
  private static final Map<String, Integer> MICROS_EXPONENTS_BY_UNIT =
      Map.of("s", 6, "ms", 3, "us", 0, "ns", -3);
  private static final Pattern NUMBER = Pattern.compile("-?[0-9]{1,30}(\\.[0-9]{1,30})?");
  private static final int MAX_QUOTED_LENGTH = 64;

  // The years 1980 and 10000. A present time in the wrong unit is not between them.
  private static final BigDecimal START_MICROS = BigDecimal.valueOf(315_532_800_000_000L);
  private static final BigDecimal END_MICROS = BigDecimal.valueOf(253_402_300_800_000_000L);

  private final RecordField field;
  private final @Nullable Integer microsExponent;

  TimestampField(SinkConfig config) {
    field = new RecordField(config.getString(SinkConfig.TIMESTAMP_FIELD));
    String unit = config.getString(SinkConfig.TIMESTAMP_UNIT);
    if (field.name().equals(RecordField.TIMESTAMP)) {
      if (!unit.isEmpty() && !unit.equals("ms")) {
        throw new ConfigException(
            "$timestamp is in ms, but %s is %s".formatted(SinkConfig.TIMESTAMP_UNIT, unit));
      }
      unit = "ms";
    }
    microsExponent = MICROS_EXPONENTS_BY_UNIT.get(unit);
  }

  /** Returns whole microseconds since 1970, or throws {@link DataException}. */
  long extractMicros(SinkRecord record) {
    Object value = field.getValue(record).value();
    BigDecimal micros;
    try {
      micros = convertToMicros(value);
    } catch (DateTimeParseException | NumberFormatException malformed) {
      throw createError(
          value,
          "is neither a number nor an ISO 8601 time with an offset, such as 2027-01-06T08:00:00Z");
    }
    if (!isInValidYears(micros)) {
      throw createError(value, "is outside the years 1980 to 9999" + suggestUnit(value.toString()));
    }
    return micros.longValue();
  }

  private BigDecimal convertToMicros(Object value) {
    if (value instanceof Date date) {
      return convertInstant(date.toInstant());
    }
    String text = value.toString();
    if (!(value instanceof Number) && !NUMBER.matcher(text).matches()) {
      return convertInstant(OffsetDateTime.parse(text.replace(' ', 'T')).toInstant());
    }
    if (microsExponent == null) {
      throw createError(
          value, "has no unit. Set %s to s, ms, us or ns".formatted(SinkConfig.TIMESTAMP_UNIT));
    }
    if (TimestampUnit.isCompactDate(text)) {
      throw createError(
          value, "is probably a date without separators. Send it in ISO 8601 with an offset");
    }
    return new BigDecimal(text).movePointRight(microsExponent);
  }

  private static boolean isInValidYears(BigDecimal micros) {
    return micros.compareTo(START_MICROS) >= 0 && micros.compareTo(END_MICROS) < 0;
  }

  /** Returns a sentence that names the unit in which {@code text} is a valid time, or "". */
  private static String suggestUnit(String text) {
    return MICROS_EXPONENTS_BY_UNIT.entrySet().stream()
        .filter(
            unit ->
                NUMBER.matcher(text).matches()
                    && isInValidYears(new BigDecimal(text).movePointRight(unit.getValue())))
        .map(
            unit ->
                ". %s should probably be %s".formatted(SinkConfig.TIMESTAMP_UNIT, unit.getKey()))
        .findAny()
        .orElse("");
  }

  private static BigDecimal convertInstant(Instant instant) {
    return BigDecimal.valueOf(instant.getEpochSecond())
        .movePointRight(6)
        .add(BigDecimal.valueOf(instant.getNano(), 3));
  }

  private DataException createError(Object value, String reason) {
    String text = value.toString();
    return new DataException(
        "the timestamp field '%s' holds '%s', which %s"
            .formatted(
                field.name(),
                text.substring(0, Math.min(text.length(), MAX_QUOTED_LENGTH)),
                reason));
  }
}
