package io.regionstore.cli;

import io.regionstore.client.Selection;
import io.regionstore.options.ParsingConverter;
import io.regionstore.protocol.TimestampUnit;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The picocli mixin that selects cells by timestamp. */
final class TimeRangeArguments {
  @Spec(Spec.Target.MIXEE)
  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  private CommandSpec command;

  @Option(
      names = "--start-time",
      paramLabel = "TIME",
      converter = ToMicros.class,
      description =
          "Only cells from this timestamp on: microseconds, or ISO 8601 such as 2027-01-31T08:00Z. A date alone is its start in UTC.")
  private long startMicros;

  @Option(
      names = "--end-time",
      paramLabel = "TIME",
      converter = ToMicros.class,
      description = "Only cells before this timestamp.")
  private long endMicros = Long.MAX_VALUE;

  Selection restrictSelection(Selection selection) {
    if (endMicros <= startMicros) {
      throw new ParameterException(
          command.commandLine(),
          "expected an --end-time after %s, got %s"
              .formatted(formatTime(startMicros), formatTime(endMicros)));
    }
    return startMicros == 0 && endMicros == Long.MAX_VALUE
        ? selection
        : selection.withTimeRange(startMicros, endMicros);
  }

  static String formatTime(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString();
  }

  /** Rounds up to a microsecond, which keeps a start inclusive and an end exclusive. */
  private static long parseMicros(String text) {
    try {
      if (text.matches("[0-9]+")) {
        return checkUnit(Long.parseLong(text));
      }
      String dateTime = text.matches("[0-9-]+") ? text + "T00:00Z" : text.replace(' ', 'T');
      Instant time = OffsetDateTime.parse(dateTime).toInstant().plusNanos(999);
      return Math.max(0, ChronoUnit.MICROS.between(Instant.EPOCH, time));
    } catch (DateTimeException | ArithmeticException | NumberFormatException malformed) {
      throw new IllegalArgumentException(
          "expected microseconds since 1970, a date, or an ISO 8601 time with Z or a UTC offset such as 2027-01-31T08:00Z, got '%s'"
              .formatted(text),
          malformed);
    }
  }

  private static long checkUnit(long micros) {
    Optional<String> mismatch = TimestampUnit.MICROSECONDS.findMismatch(micros);
    if (mismatch.isPresent()) {
      throw new IllegalArgumentException(
          "%d %s. Write a date as 2027-01-31; if it is in microseconds, write %s"
              .formatted(micros, mismatch.get(), formatTime(micros)));
    }
    return micros;
  }

  static final class ToMicros extends ParsingConverter<Long> {
    ToMicros() {
      super(TimeRangeArguments::parseMicros);
    }
  }
}
