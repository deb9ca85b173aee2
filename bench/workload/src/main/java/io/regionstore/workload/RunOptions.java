package io.regionstore.workload;

import io.regionstore.runtime.Units;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The picocli options of the benchmarks that measure one steady load. */
public class RunOptions extends TableOptions {
  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = PositiveDurationConverter.class,
      description = "Length of the measurement. Default: 60s.")
  Duration duration = Duration.ofSeconds(60);

  @Option(
      names = "--warmup",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "Load before the measurement; checked, but not timed. Default: 10s.")
  Duration warmup = Duration.ofSeconds(10);

  @Option(
      names = "--max-region-size",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description =
          "Size at which a region splits, such as 64MiB. Default: chosen from the rate and the duration for fleet, and otherwise the default of the store.")
  long maxRegionSizeBytes;

  @Option(
      names = "--server-pids",
      paramLabel = "PID",
      split = ",",
      description = "Server processes on this machine whose CPU time per row is reported.")
  List<Long> serverPids = List.of();

  RunOptions() {}

  private static <T> T convertText(String text, Function<String, T> parser) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException exception) {
      throw new TypeConversionException(exception.getMessage());
    }
  }

  private static int convertCount(String text, int maxCount) {
    int count = convertText(text, Units::parseCount);
    if (count > maxCount) {
      throw new TypeConversionException("expected at most %d, got %d".formatted(maxCount, count));
    }
    return count;
  }

  static final class CountConverter implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      return convertCount(text, 100_000_000);
    }
  }

  /** For counts of what is held in memory at once. */
  static final class InFlightCountConverter implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      return convertCount(text, 20_000);
    }
  }

  static final class ThreadCountConverter implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      return convertCount(text, 256);
    }
  }

  static final class SizeConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return convertText(text, Units::parseSize);
    }
  }

  static final class DurationConverter implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      return convertText(text, Units::parseDuration);
    }
  }

  static final class PositiveDurationConverter implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      Duration duration = convertText(text, Units::parseDuration);
      if (duration.isZero()) {
        throw new TypeConversionException("expected a positive duration, got '" + text + "'");
      }
      return duration;
    }
  }
}
