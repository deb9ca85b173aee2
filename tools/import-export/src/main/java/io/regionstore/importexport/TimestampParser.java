package io.regionstore.importexport;

import io.regionstore.protocol.TimestampUnit;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.Year;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts the values of a timestamp column to microseconds since 1970. Not thread-safe. */
final class TimestampParser {
  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,30}(\\.[0-9]{1,30})?");

  /** The years 2001 to 2286. In any other unit, such a number is no plausible time. */
  private static final Pattern UNAMBIGUOUS_MICROS = Pattern.compile("[1-9][0-9]{15}");

  private static final int MAX_YEAR = 9999;
  private static final Pattern NON_LETTERS = Pattern.compile("\\P{Alpha}+");
  private static final DateTimeFormatter ZONE_ABBREVIATION =
      DateTimeFormatter.ofPattern("z", Locale.ENGLISH);

  private final String columnName;
  private final TimestampOptions options;

  /** The last year that the format determines. A later one may belong to the previous century. */
  private final int maxUnambiguousYear;

  /** The one that matched last is first. Formats that match the same text agree on its value. */
  private final List<DateTimeFormatter> formats;

  TimestampParser(String columnName, TimestampOptions options) {
    this.columnName = columnName;
    this.options = options;
    DateTimeFormatter format = options.format();
    maxUnambiguousYear =
        format != null && TimeFormats.hasTwoDigitYear(format)
            ? Year.now(ZoneOffset.MAX).getValue()
            : Year.MAX_VALUE;
    formats =
        new ArrayList<>(format == null ? TimeFormats.createBuiltInFormats() : List.of(format));
  }

  /** Returns whole microseconds since 1970, or throws {@link IllegalArgumentException}. */
  long parseMicros(@Nullable String field) {
    if (field == null || field.isBlank()) {
      throw new IllegalArgumentException(
          "the timestamp column '%s' has no value".formatted(columnName));
    }
    String text = field.strip();
    try {
      return options.format() == null && NUMBER.matcher(text).matches()
          ? parseNumber(text)
          : parseDateTime(text);
    } catch (DateTimeException malformed) {
      throw createError(
          text,
          options.format() == null
              ? "is neither an unsigned decimal number nor a valid ISO 8601 time such as 2027-01-06T08:00:00Z. For another form, give --timestamp-format, such as 'dd/MM/yyyy HH:mm'"
              : "is not a valid time in the pattern of --timestamp-format");
    } catch (ArithmeticException overflow) {
      throw createError(text, "exceeds 64 bits in microseconds");
    }
  }

  private long parseNumber(String text) {
    TimestampUnit unit = Objects.requireNonNullElse(options.unit(), TimestampUnit.MICROSECONDS);
    var number = new BigDecimal(text);
    long integerPart = number.toBigInteger().longValueExact();
    TimestampUnit probableUnit = unit.findOtherProbableUnit(integerPart).orElse(null);
    if (options.unit() == null && !UNAMBIGUOUS_MICROS.matcher(text).matches()) {
      throw createError(
          text,
          probableUnit == null
              ? "has no unit. Give --timestamp-unit s, ms, us or ns if it counts from 1970, or a --timestamp-format such as yyyyMMddHHmmss. If it is a spreadsheet's serial date, format the column as a date and save it again"
              : "%s. Give --timestamp-unit %s"
                  .formatted(probableUnit.describeMismatch(integerPart, unit), probableUnit));
    }
    if (probableUnit != null && !options.allowsAnyTimestamp()) {
      throw createError(
          text,
          "%s. Give --timestamp-unit %s, or --allow-any-timestamp"
              .formatted(probableUnit.describeMismatch(integerPart, unit), probableUnit));
    }
    long micros = unit.convertToMicros(number);
    // Microseconds are stored as they are, so they can be a deliberate constant.
    if (unit != TimestampUnit.MICROSECONDS
        && TimestampUnit.followsProbableYears(micros)
        && !options.allowsAnyTimestamp()) {
      throw createError(
          text,
          "is %s with --timestamp-unit %s, so its cells would hide every later write. Give a --timestamp-format such as yyyyMMddHHmmss, or --allow-any-timestamp"
              .formatted(Instant.EPOCH.plus(micros, ChronoUnit.MICROS), unit));
    }
    if (TimestampUnit.isCompactDate(text) && !options.allowsAnyTimestamp()) {
      throw createError(
          text,
          "is probably a date without separators. Give a --timestamp-format such as yyyyMMddHHmmss, or --allow-any-timestamp");
    }
    return micros;
  }

  private long parseDateTime(String text) {
    TemporalAccessor parsed = parseWithAnyFormat(text);
    LocalDateTime localTime = TimeFormats.getLocalDateTime(parsed);
    ZoneOffset offset = parsed.query(TemporalQueries.offset());
    if (offset == null) {
      offset = resolveOffset(text, localTime, parsed.query(TemporalQueries.zoneId()));
    }
    Instant instant = localTime.toInstant(offset);
    if (instant.isBefore(Instant.EPOCH)) {
      throw createError(text, "is before 1970");
    }
    if (localTime.getYear() > MAX_YEAR && !options.allowsAnyTimestamp()) {
      throw createError(
          text,
          "is after the year %d, so it was probably converted from a number in a wrong unit. Correct it, or give --allow-any-timestamp"
              .formatted(MAX_YEAR));
    }
    if (localTime.getYear() > maxUnambiguousYear && !options.allowsAnyTimestamp()) {
      throw createError(
          text,
          "has a two-digit year that would be the future year %d, so its cells would hide later writes. Write four digits, or give --allow-any-timestamp"
              .formatted(localTime.getYear()));
    }
    return ChronoUnit.MICROS.between(Instant.EPOCH, instant);
  }

  private TemporalAccessor parseWithAnyFormat(String text) {
    for (int index = 0; ; index++) {
      try {
        TemporalAccessor parsed = formats.get(index).parse(text);
        Collections.swap(formats, 0, index);
        return parsed;
      } catch (DateTimeParseException mismatch) {
        if (index == formats.size() - 1) {
          throw mismatch;
        }
      }
    }
  }

  /** For an abbreviation such as CST, {@code parsedZone} is only one of the zones that use it. */
  private ZoneOffset resolveOffset(
      String text, LocalDateTime localTime, @Nullable ZoneId parsedZone) {
    boolean hasAbbreviation = parsedZone != null && !containsZoneId(text, parsedZone);
    ZoneId zone = parsedZone == null || hasAbbreviation ? options.zone() : parsedZone;
    if (zone == null) {
      throw createError(text, "has no UTC offset. Give --time-zone, such as UTC or Europe/Berlin");
    }
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(localTime);
    if (offsets.isEmpty()) {
      throw createError(text, "a clock change in %s skips. Check the time zone".formatted(zone));
    }
    if (hasAbbreviation) {
      offsets =
          offsets.stream()
              .filter(
                  offset ->
                      containsAbbreviation(text, ZonedDateTime.ofStrict(localTime, offset, zone)))
              .toList();
      if (offsets.isEmpty()) {
        throw createError(
            text, "has a zone name that %s does not use at that time".formatted(zone));
      }
    }
    if (offsets.size() > 1 && options.repeatedTime() == null) {
      throw createError(
          text,
          "a clock change in %s repeats. Give --repeated-time earlier (%s) or later (%s)"
              .formatted(zone, offsets.getFirst(), offsets.getLast()));
    }
    return options.repeatedTime() == TimestampOptions.RepeatedTime.LATER
        ? offsets.getLast()
        : offsets.getFirst();
  }

  /** An id such as CET is also an abbreviation, and does not count. */
  private static boolean containsZoneId(String text, ZoneId zone) {
    return (zone.getRules().isFixedOffset() || zone.getId().contains("/"))
        && text.toUpperCase(Locale.ROOT).contains(zone.getId().toUpperCase(Locale.ROOT));
  }

  private static boolean containsAbbreviation(String text, ZonedDateTime time) {
    return NON_LETTERS
        .splitAsStream(text)
        .anyMatch(ZONE_ABBREVIATION.format(time)::equalsIgnoreCase);
  }

  private IllegalArgumentException createError(String text, String reason) {
    return new IllegalArgumentException(
        "the timestamp column '%s' holds %s, which %s"
            .formatted(columnName, FieldText.quoteText(text), reason));
  }
}
