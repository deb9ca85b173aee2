package io.regionstore.cli;

import io.regionstore.importexport.TimestampOptions;
import io.regionstore.protocol.TimestampUnit;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The picocli mixin that tells {@code import} how a file spells its timestamps. */
final class TimestampArguments {
  @Option(
      names = "--timestamp-unit",
      paramLabel = "UNIT",
      description =
          "The unit of a numeric timestamp: s, ms, us or ns. Needed except for 16-digit microseconds, and in a file from 'export'.")
  private @Nullable TimestampUnit unit;

  @Option(
      names = "--timestamp-format",
      paramLabel = "PATTERN",
      converter = Converters.ToTimeFormat.class,
      description =
          "The timestamps' DateTimeFormatter pattern, such as 'dd/MM/yyyy HH:mm'. Default: ISO 8601, and common forms with the year first or a month's name.")
  private @Nullable DateTimeFormatter format;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "The zone of a timestamp without a UTC offset, such as UTC or Europe/Berlin.")
  private @Nullable ZoneId zone;

  @Option(
      names = "--repeated-time",
      paramLabel = "earlier|later",
      description =
          "The instant of a local time that a clock change repeats. Default: the row is bad.")
  private TimestampOptions.@Nullable RepeatedTime repeatedTime;

  @Option(
      names = "--allow-any-timestamp",
      description = "Accept a number that is probably in another unit than --timestamp-unit.")
  private boolean allowsAnyTimestamp;

  TimestampOptions createOptions() {
    return new TimestampOptions(unit, format, zone, repeatedTime, allowsAnyTimestamp);
  }
}
