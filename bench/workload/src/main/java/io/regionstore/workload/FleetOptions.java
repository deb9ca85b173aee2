package io.regionstore.workload;

import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The picocli options of the fleet benchmark. */
public final class FleetOptions extends RunOptions {
  @Option(
      names = "--rate",
      paramLabel = "N",
      converter = CountConverter.class,
      description =
          "Rows written per second. In a closed loop, an estimate that sizes the regions. Default: 80000.")
  int rowsPerSecond = 80_000;

  @Option(
      names = "--vehicles",
      paramLabel = "N",
      converter = CountConverter.class,
      description = "Vehicles. About 30 rows per vehicle are preloaded. Default: 400000.")
  int vehicleCount = 400_000;

  @Option(
      names = "--batch-size",
      paramLabel = "N",
      converter = InFlightCountConverter.class,
      description = "Rows per write; 1 gives single-row writes. Default: 50.")
  int batchSize = 50;

  @Option(
      names = "--closed-loop",
      paramLabel = "N",
      converter = InFlightCountConverter.class,
      description = "Keep N operations in flight instead of holding a rate.")
  int closedLoopConcurrency;

  @Option(
      names = "--regions",
      paramLabel = "N",
      converter = CountConverter.class,
      description = "Regions at the start. Default: 48.")
  int regionCount = 48;

  @Option(
      names = "--partition",
      paramLabel = "NUMBER/COUNT",
      converter = TablePartition.Converter.class,
      description = TablePartition.OPTION_DESCRIPTION)
  TablePartition partition = TablePartition.WHOLE_TABLE;

  @Option(
      names = "--splits-per-hour",
      paramLabel = "N",
      description = "The rate below which splits are requested; 0 requests none. Default: 3600.")
  int minSplitsPerHour = 3600;

  @Option(
      names = "--no-splits",
      description = "Keep the initial regions: no splits and no stall probes.")
  boolean disablesSplits;

  @Option(
      names = "--probes",
      paramLabel = "N",
      converter = ThreadCountConverter.class,
      description =
          "Most regions that are probed at once because they are about to split by size. Default: 3.")
  int maxPredictiveProbeCount = 3;

  @Option(
      names = "--change-stream",
      description =
          "Consume the table's change stream, and report the time from acknowledgement to consumer.")
  boolean followsChanges;

  @Option(
      names = "--replica-seeds",
      paramLabel = "HOST:PORT,...",
      description =
          "Replicate the table to this cluster, which must have no table of its name, and consume the replica's change stream instead.")
  String replicaSeeds = "";

  /** Returns the options that {@code arguments} select, such as {@code "--rate", "5000"}. */
  public static FleetOptions parseArguments(String... arguments) {
    return CommandLine.populateCommand(new FleetOptions(), arguments);
  }
}
