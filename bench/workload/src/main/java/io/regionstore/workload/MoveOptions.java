package io.regionstore.workload;

import io.regionstore.options.ParsingConverter;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The picocli options of the move benchmark. */
public final class MoveOptions extends TableOptions {
  @Option(
      names = "--rate",
      paramLabel = "N",
      converter = RunOptions.CountConverter.class,
      description = "Rows written per second. Default: 20000.")
  int rowsPerSecond = 20_000;

  @Option(
      names = "--vehicles",
      paramLabel = "N",
      converter = RunOptions.CountConverter.class,
      description = "Vehicles. 12 rows per vehicle are preloaded. Default: 100000.")
  int vehicleCount = 100_000;

  @Option(
      names = "--regions",
      paramLabel = "N",
      converter = RunOptions.CountConverter.class,
      description = "Regions. Each moves once in the measurement. Default: 300.")
  int regionCount = 300;

  @Option(
      names = "--warmup",
      paramLabel = "TIME",
      converter = ParsingConverter.ToPositiveDuration.class,
      description = "Load and moves before the measurement. Default: 20s.")
  Duration warmup = Duration.ofSeconds(20);
}
