package io.regionstore.importexport;

import io.regionstore.protocol.TimestampUnit;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * How to read the values of the timestamp column.
 *
 * @param unit the unit of a number. If null, only 16-digit microseconds are accepted
 * @param format from {@link TimeFormats#parsePattern}. If null, the built-in formats apply
 * @param zone the time zone of a date and time without one. If null, such a value is rejected
 * @param repeatedTime if null, a local time that a clock change repeats is rejected
 * @param allowsAnyTimestamp whether to accept a number that is probably in another unit
 */
public record TimestampOptions(
    @Nullable TimestampUnit unit,
    @Nullable DateTimeFormatter format,
    @Nullable ZoneId zone,
    @Nullable RepeatedTime repeatedTime,
    boolean allowsAnyTimestamp) {
  public static final TimestampOptions DEFAULT =
      new TimestampOptions(null, null, null, null, /* allowsAnyTimestamp= */ false);

  /** Selects one of the two instants of a local time that a clock change repeats. */
  public enum RepeatedTime {
    EARLIER,
    LATER;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Returns whether the values are not the plain microseconds that {@link Exporter} writes. */
  boolean requiresConversion() {
    return unit != null || format != null || zone != null || repeatedTime != null;
  }
}
