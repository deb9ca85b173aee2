package io.regionstore.workload;

import io.regionstore.options.ParsingConverter;
import java.time.Duration;
import java.util.Objects;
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
          "Offered load as a multiple of capacity. Default: 1.5 for overload, 0.6 for a fault (0.36 without --capacity), and otherwise 0.25.")
  @Nullable Double loadFactor;

  @Option(
      names = "--capacity",
      paramLabel = "N",
      converter = RunOptions.CountConverter.class,
      description =
          "The rows per second that --load multiplies, such as the sustained rate. Default: the peak rate of a closed loop, measured after the warm-up.")
  @Nullable Integer capacityRowsPerSecond;

  @Option(
      names = "--leaders",
      description =
          "The machine that fails has the active master and the leading coordinator, instead of a standby and a follower.")
  boolean includesLeaders;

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
      description =
          "Load before any measurement, while the servers compile their code. Default: 60s.")
  Duration warmup = Duration.ofSeconds(60);

  @Option(
      names = "--capacity-duration",
      paramLabel = "TIME",
      converter = ParsingConverter.ToPositiveDuration.class,
      description = "Length of the measurement of capacity, and of heavy work alone. Default: 15s.")
  Duration capacityDuration = Duration.ofSeconds(15);

  @Option(
      names = "--baseline",
      paramLabel = "TIME",
      converter = SecondsConverter.class,
      description = "Load before the event. Default: 2m for first-reads, and otherwise 10s.")
  @Nullable Integer baselineSeconds;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = SecondsConverter.class,
      description =
          "Length of the event. Default: 30m for cpu-contention, 10s for the loss of a server or machine, and otherwise 20s. A rolling restart extends it as needed.")
  @Nullable Integer eventSeconds;

  @Option(
      names = "--recovery",
      paramLabel = "TIME",
      converter = SecondsConverter.class,
      description =
          "Load after the event. Default: 40s for server-restart, rolling-restart and cluster-restart, and otherwise 20s.")
  @Nullable Integer recoverySeconds;

  public boolean includesLeaders() {
    return includesLeaders;
  }

  int getBaselineSeconds(Scenario scenario) {
    return Objects.requireNonNullElse(baselineSeconds, scenario == Scenario.FIRST_READS ? 120 : 10);
  }

  int getEventSeconds(Scenario scenario) {
    return Objects.requireNonNullElse(
        eventSeconds,
        switch (scenario) {
          case CPU_CONTENTION -> 1800;
          case SERVER_RESTART, MACHINE_LOSS, MACHINE_PAUSE, POWER_LOSS, PARTITION -> 10;
          default -> 20;
        });
  }

  int getRecoverySeconds(Scenario scenario) {
    return Objects.requireNonNullElse(
        recoverySeconds,
        switch (scenario) {
          case SERVER_RESTART, ROLLING_RESTART, CLUSTER_RESTART -> 40;
          default -> 20;
        });
  }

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
