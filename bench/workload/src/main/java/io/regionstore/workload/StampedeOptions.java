package io.regionstore.workload;

import picocli.CommandLine.Option;

/** The picocli options of the stampede benchmark. */
public final class StampedeOptions extends TableOptions {
  @Option(
      names = "--vehicles",
      paramLabel = "N",
      converter = RunOptions.CountConverter.class,
      description = "Vehicles, each with a client of its own. Default: 50000.")
  int vehicleCount = 50_000;

  @Option(
      names = "--regions",
      paramLabel = "N",
      converter = RunOptions.CountConverter.class,
      description = "Regions at the start. Each splits once. Default: 2000.")
  int regionCount = 2000;

  @Option(
      names = "--partition",
      paramLabel = "NUMBER/COUNT",
      converter = TablePartition.Converter.class,
      description = TablePartition.OPTION_DESCRIPTION)
  TablePartition partition = TablePartition.WHOLE_TABLE;

  @Option(names = "--cold", description = "Release new clients, whose location caches are empty.")
  boolean hasColdCaches;

  @Option(
      names = "--no-defences",
      description =
          "Ignore the locations in rejections, and ask the master for one region per lookup.")
  boolean disablesDefences;

  @Option(
      names = "--own-sockets",
      description = "Give each client its own connections. Default: one set per thread.")
  boolean hasOwnSockets;
}
