package io.regionstore.workload;

import io.regionstore.options.ParsingConverter;
import io.regionstore.runtime.Units;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Option;

/** The picocli options of the benchmarks that measure one steady load. */
public class RunOptions extends TableOptions {
  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = ParsingConverter.ToPositiveDuration.class,
      description = "Length of the measurement. Default: 60s.")
  Duration duration = Duration.ofSeconds(60);

  @Option(
      names = "--warmup",
      paramLabel = "TIME",
      converter = ParsingConverter.ToDuration.class,
      description = "Load before the measurement; checked, but not timed. Default: 10s.")
  Duration warmup = Duration.ofSeconds(10);

  @Option(
      names = "--max-region-size",
      paramLabel = "SIZE",
      converter = ParsingConverter.ToSize.class,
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

  private static int parseCount(String text, int maxCount) {
    int count = Units.parseCount(text);
    if (count > maxCount) {
      throw new IllegalArgumentException("expected at most %d, got %d".formatted(maxCount, count));
    }
    return count;
  }

  static final class CountConverter extends ParsingConverter<Integer> {
    CountConverter() {
      super(text -> parseCount(text, 100_000_000));
    }
  }

  /** For counts of what is held in memory at once. */
  static final class InFlightCountConverter extends ParsingConverter<Integer> {
    InFlightCountConverter() {
      super(text -> parseCount(text, 20_000));
    }
  }

  static final class ThreadCountConverter extends ParsingConverter<Integer> {
    ThreadCountConverter() {
      super(text -> parseCount(text, 256));
    }
  }
}
