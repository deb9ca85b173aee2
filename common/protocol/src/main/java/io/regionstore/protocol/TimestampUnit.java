package io.regionstore.protocol;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * The unit of a time since 1970. The years 1980 to 2099 have disjoint ranges of numbers in the four
 * units, so a number in one of them has a probable unit. See journal/decisions/timestamp-units.md.
 */
public enum TimestampUnit {
  SECONDS("s", TimeUnit.SECONDS),
  MILLISECONDS("ms", TimeUnit.MILLISECONDS),
  MICROSECONDS("us", TimeUnit.MICROSECONDS),
  NANOSECONDS("ns", TimeUnit.NANOSECONDS);

  /** The start of 1980. As microseconds, its number of nanoseconds follows the year 9999. */
  private static final long PROBABLE_START_SECONDS = 315_532_800L;

  /** The start of 2100. */
  private static final long PROBABLE_END_SECONDS = 4_102_444_800L;

  private static final List<TimestampUnit> UNITS = List.of(values());

  /** A day from 1970 to 2099, optionally with a time in minutes, seconds or milliseconds. */
  private static final Pattern COMPACT_DATE =
      Pattern.compile(
          "(19[7-9][0-9]|20[0-9]{2})(0[1-9]|1[0-2])(0[1-9]|[12][0-9]|3[01])"
              + "(([01][0-9]|2[0-3])[0-5][0-9]([0-5][0-9]([0-9]{3})?)?)?");

  private final String symbol;
  private final TimeUnit timeUnit;
  private final long unitsPerSecond;

  TimestampUnit(String symbol, TimeUnit timeUnit) {
    this.symbol = symbol;
    this.timeUnit = timeUnit;
    this.unitsPerSecond = timeUnit.convert(1, TimeUnit.SECONDS);
  }

  /**
   * Returns whether {@code timestamp} is a time from 1980 to 2099 in this unit. A power of two is a
   * constant, and no time.
   */
  public boolean isProbableUnitOf(long timestamp) {
    return timestamp >= PROBABLE_START_SECONDS * unitsPerSecond
        && timestamp < PROBABLE_END_SECONDS * unitsPerSecond
        && Long.bitCount(timestamp) > 1;
  }

  /** Returns whether {@code timestamp} lies between 1979 in seconds and 2286 in milliseconds. */
  public static boolean mayBeSecondsOrMilliseconds(long timestamp) {
    return timestamp >= 300_000_000L && timestamp < 10_000_000_000_000L;
  }

  /**
   * Returns whether {@code digits} is a date such as 20270131 or 20270131080000. No such number is
   * a time from 1980 to 2099 in any unit.
   */
  public static boolean isCompactDate(String digits) {
    return COMPACT_DATE.matcher(digits).matches();
  }

  /** Returns whether {@code timestampMicros} is after the year 2099. */
  public static boolean followsProbableYears(long timestampMicros) {
    return timestampMicros >= PROBABLE_END_SECONDS * MICROSECONDS.unitsPerSecond;
  }

  /** Returns the probable unit of {@code timestamp}, if it has one and that is not this unit. */
  public Optional<TimestampUnit> findOtherProbableUnit(long timestamp) {
    for (TimestampUnit unit : UNITS) {
      if (unit != this && unit.isProbableUnitOf(timestamp)) {
        return Optional.of(unit);
      }
    }
    return Optional.empty();
  }

  /** Returns why {@code timestamp} is probably not in this unit, as the predicate of a message. */
  public Optional<String> findMismatch(long timestamp) {
    return isCompactDate(Long.toString(timestamp))
        ? Optional.of(
            "is probably a date without separators, not a number of %s since 1970"
                .formatted(name().toLowerCase(Locale.ROOT)))
        : findOtherProbableUnit(timestamp).map(unit -> unit.describeMismatch(timestamp, this));
  }

  /** Returns the predicate of an error message, such as "is probably in seconds (2027-...)". */
  public String describeMismatch(long timestamp, TimestampUnit expectedUnit) {
    return "is probably in %s (%s), not in %s"
        .formatted(
            name().toLowerCase(Locale.ROOT),
            Instant.EPOCH.plus(timestamp, timeUnit.toChronoUnit()),
            expectedUnit.name().toLowerCase(Locale.ROOT));
  }

  /** Drops the digits below a microsecond. Throws {@link ArithmeticException} on overflow. */
  public long convertToMicros(BigDecimal timestamp) {
    return timestamp
        .multiply(BigDecimal.valueOf(timeUnit.toNanos(1), /* scale= */ 3))
        .toBigInteger()
        .longValueExact();
  }

  /** Returns the symbol that the command line takes. */
  @Override
  public String toString() {
    return symbol;
  }
}
