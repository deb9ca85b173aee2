package io.regionstore.workload;

import io.regionstore.options.ParsingConverter;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The picocli options of the reference debt benchmark. */
public final class DebtOptions extends TableOptions {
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
      description = "Vehicles. 60 rows per vehicle are preloaded. Default: 100000.")
  int vehicleCount = 100_000;

  @Option(
      names = "--regions",
      paramLabel = "N",
      converter = RunOptions.CountConverter.class,
      description = "Regions at the start. Default: 2.")
  int regionCount = 2;

  @Option(
      names = "--generations",
      paramLabel = "N",
      converter = RunOptions.CountConverter.class,
      description = "How many times every region splits. Default: 10.")
  int splitDepth = 10;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = ParsingConverter.ToPositiveDuration.class,
      description = "Length of the warm-up and of each steady phase. Default: 30s.")
  Duration duration = Duration.ofSeconds(30);
}
