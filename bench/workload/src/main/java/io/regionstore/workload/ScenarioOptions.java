package io.regionstore.workload;

import io.regionstore.options.ParsingConverter;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The picocli options of the scenario benchmark. */
public final class ScenarioOptions extends TableOptions {
  @Option(
      names = "--load",
      paramLabel = "FACTOR",
      converter = LoadFactorConverter.class,
      description =
          "Offered load as a multiple of capacity. Default: 1.5 for overload, 0.9 for cluster-restart, 0.7 for server-restart, 0.5 for other faults, and otherwise 0.25.")
  @Nullable Double loadFactor;

  @Option(
      names = "--vehicles",
      paramLabel = "N",
      converter = RunOptions.CountConverter.class,
      description = "Vehicles. About 30 rows per vehicle are preloaded. Default: 100000.")
  int vehicleCount = 100_000;

  @Option(
      names = "--closed-loop",
      paramLabel = "N",
      converter = RunOptions.InFlightCountConverter.class,
      description = "Operations in flight while capacity is measured. Default: 1024.")
  int closedLoopConcurrency = 1024;

  @Option(
      names = "--warmup",
      paramLabel = "TIME",
      converter = ParsingConverter.ToDuration.class,
      description = "Closed-loop load before capacity is measured. Default: 15s.")
  Duration warmup = Duration.ofSeconds(15);

  @Option(
      names = "--capacity-duration",
      paramLabel = "TIME",
      converter = ParsingConverter.ToPositiveDuration.class,
      description = "Length of the measurement of capacity, and of heavy work alone. Default: 8s.")
  Duration capacityDuration = Duration.ofSeconds(8);

  @Option(
      names = "--baseline",
      paramLabel = "TIME",
      converter = SecondsConverter.class,
      description = "Load before the event. Default: 2m for first-reads, and otherwise 7s.")
  @Nullable Integer baselineSeconds;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = SecondsConverter.class,
      description = "Length of the event. Default: 20s.")
  int eventSeconds = 20;

  @Option(
      names = "--recovery",
      paramLabel = "TIME",
      converter = SecondsConverter.class,
      description = "Load after the event. Default: 20s.")
  int recoverySeconds = 20;

  /** Returns the options that {@code arguments} select, such as {@code "--load", "3"}. */
  public static ScenarioOptions parseArguments(String... arguments) {
    return CommandLine.populateCommand(new ScenarioOptions(), arguments);
  }

  static final class LoadFactorConverter implements ITypeConverter<Double> {
    @Override
    public Double convert(String text) {
      double factor = text.matches("[0-9]*\\.?[0-9]+") ? Double.parseDouble(text) : 0;
      if (factor <= 0 || factor > 10) {
        throw new TypeConversionException(
            "expected a number above 0 and at most 10, got '" + text + "'");
      }
      return factor;
    }
  }

  /** The timeline has a histogram for each second, so a phase is whole seconds and bounded. */
  static final class SecondsConverter implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      Duration duration = new ParsingConverter.ToPositiveDuration().convert(text);
      if (duration.toNanosPart() != 0 || duration.toSeconds() > 3600) {
        throw new TypeConversionException("expected whole seconds up to 1h, got '" + text + "'");
      }
      return (int) duration.toSeconds();
    }
  }
}
