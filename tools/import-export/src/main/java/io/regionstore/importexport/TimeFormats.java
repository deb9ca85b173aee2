package io.regionstore.importexport;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The text formats of a date and time. Names of months and weekdays are English, in any case. */
public final class TimeFormats {
  private static final ZonedDateTime SAMPLE_TIME =
      ZonedDateTime.of(2027, 11, 23, 15, 47, 58, 0, ZoneId.of("UTC"));

  private TimeFormats() {}

  /** Returns the formats whose field order is evident: the year is first, or the month a name. */
  static List<DateTimeFormatter> createBuiltInFormats() {
    return Stream.concat(
            Stream.of(
                    "uuuu-M-d",
                    "uuuu/M/d",
                    "d-MMM-uuuu",
                    "d/MMM/uuuu",
                    "[EEE, ]d MMM uuuu",
                    "d MMMM uuuu",
                    "[EEE[,] ]MMM d[,] uuuu",
                    "MMMM d[,] uuuu")
                .flatMap(
                    datePattern ->
                        Stream.of(
                            createFormat(datePattern, "['T'][:][,][ ]H:mm[:ss]", ""),
                            createFormat(datePattern, "[,] h:mm[:ss]", "[ ][\u202F]a"))),
            Stream.of(createFormat("uuuuMMdd", "'T'HHmm[ss]", "")))
        .toList();
  }

  /**
   * Compiles a {@link DateTimeFormatter} pattern. Throws {@link IllegalArgumentException} if it is
   * malformed, or has only a part of a date or time, as {@code hh} without {@code a} does.
   */
  public static DateTimeFormatter parsePattern(String pattern) {
    DateTimeFormatter format = buildStrictFormat(createBuilder(pattern));
    try {
      var _ = getLocalDateTime(format.parse(format.format(SAMPLE_TIME)));
    } catch (DateTimeException incomplete) {
      throw new IllegalArgumentException(
          "the pattern '%s' does not determine a date and time. The letters are yyyy for the year, MM for the month, dd for the day, HH (or hh with a) for the hour, mm for the minute and ss for the second"
              .formatted(pattern),
          incomplete);
    }
    return format;
  }

  /** Returns whether {@code format} omits the century, and so reads 99 as 2099. */
  static boolean hasTwoDigitYear(DateTimeFormatter format) {
    ZonedDateTime time = SAMPLE_TIME.withYear(1999);
    try {
      return getLocalDateTime(format.parse(format.format(time))).getYear() != time.getYear();
    } catch (DateTimeException contradictoryWeekday) {
      return true;
    }
  }

  /** Returns midnight if {@code parsed} has no time field. */
  static LocalDateTime getLocalDateTime(TemporalAccessor parsed) {
    boolean hasTimeField =
        Arrays.stream(ChronoField.values())
            .anyMatch(field -> field.isTimeBased() && parsed.isSupported(field));
    return LocalDate.from(parsed)
        .atTime(hasTimeField ? LocalTime.from(parsed) : LocalTime.MIDNIGHT);
  }

  private static DateTimeFormatter createFormat(
      String datePattern, String timePattern, String amPmPattern) {
    DateTimeFormatterBuilder builder =
        createBuilder(datePattern).optionalStart().appendPattern(timePattern);
    for (String decimalSeparator : List.of(".", ",")) {
      builder
          .optionalStart()
          .appendLiteral(decimalSeparator)
          .appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, /* decimalPoint= */ false)
          .optionalEnd();
    }
    return buildStrictFormat(
        builder.appendPattern(amPmPattern + "[ ]['GMT'XX][XXX][X]['['VV']'][[ ]z]").optionalEnd());
  }

  private static DateTimeFormatterBuilder createBuilder(String pattern) {
    return new DateTimeFormatterBuilder().parseCaseInsensitive().appendPattern(pattern);
  }

  /** In strict mode, {@code yyyy} needs an era. */
  private static DateTimeFormatter buildStrictFormat(DateTimeFormatterBuilder builder) {
    return builder
        .parseDefaulting(ChronoField.ERA, 1)
        .toFormatter(Locale.ENGLISH)
        .withResolverStyle(ResolverStyle.STRICT);
  }
}
