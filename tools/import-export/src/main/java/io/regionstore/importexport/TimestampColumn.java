package io.regionstore.importexport;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The column that holds the timestamp of each record's cells.
 *
 * @param unit the unit of a number. If null, only 16-digit microseconds are accepted
 * @param zone the time zone of a date and time without an offset. If null, an offset is required
 */
public record TimestampColumn(String name, @Nullable Unit unit, @Nullable ZoneId zone) {
  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,30}(\\.[0-9]{1,30})?");

  /** The years 2001 to 2286. In any other unit, such a number is no plausible time. */
  private static final Pattern UNAMBIGUOUS_MICROS = Pattern.compile("[1-9][0-9]{15}");

  private static final DateTimeFormatter DATE_TIME =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE)
          .optionalStart()
          .appendPattern("['T'][ ]")
          .append(DateTimeFormatter.ISO_LOCAL_TIME)
          .appendPattern("[ ][XXX][X]")
          .optionalEnd()
          .parseDefaulting(ChronoField.HOUR_OF_DAY, 0)
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  /** The unit of a time since 1970. */
  public enum Unit {
    S(6),
    MS(3),
    US(0),
    NS(-3);

    private final int microsExponent;

    Unit(int microsExponent) {
      this.microsExponent = microsExponent;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Returns whole microseconds since 1970, or throws {@link IllegalArgumentException}. */
  long parseMicros(@Nullable String field) {
    if (field == null || field.isBlank()) {
      throw new IllegalArgumentException("the timestamp column '%s' has no value".formatted(name));
    }
    String text = field.strip();
    try {
      return NUMBER.matcher(text).matches() ? parseNumber(text) : parseDateTime(text);
    } catch (DateTimeParseException malformed) {
      throw createError(
          text,
          "is neither an unsigned decimal number nor an ISO 8601 time such as 2027-01-06T08:00:00Z");
    } catch (ArithmeticException overflow) {
      throw createError(text, "exceeds 64 bits in microseconds");
    }
  }

  private long parseNumber(String text) {
    if (unit == null && !UNAMBIGUOUS_MICROS.matcher(text).matches()) {
      throw createError(
          text,
          "has no unit. Give --timestamp-unit s, ms, us or ns if it counts from 1970, and otherwise write it in ISO 8601");
    }
    return new BigDecimal(text)
        .movePointRight(unit == null ? 0 : unit.microsExponent)
        .toBigInteger()
        .longValueExact();
  }

  private long parseDateTime(String text) {
    TemporalAccessor parsed = DATE_TIME.parse(text);
    LocalDateTime localTime = LocalDateTime.from(parsed);
    ZoneOffset offset = parsed.query(TemporalQueries.offset());
    Instant instant = localTime.toInstant(offset == null ? resolveOffset(text, localTime) : offset);
    if (instant.isBefore(Instant.EPOCH)) {
      throw createError(text, "is before 1970");
    }
    return ChronoUnit.MICROS.between(Instant.EPOCH, instant);
  }

  private ZoneOffset resolveOffset(String text, LocalDateTime localTime) {
    if (zone == null) {
      throw createError(text, "has no UTC offset. Give --time-zone, such as UTC or Europe/Berlin");
    }
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(localTime);
    if (offsets.size() != 1) {
      throw createError(
          text, "a clock change in %s skips or repeats. Append its UTC offset".formatted(zone));
    }
    return offsets.getFirst();
  }

  private IllegalArgumentException createError(String text, String reason) {
    return new IllegalArgumentException(
        "the timestamp column '%s' holds %s, which %s"
            .formatted(name, FieldText.quoteText(text), reason));
  }
}
