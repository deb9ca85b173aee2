package io.regionstore.workload;

import picocli.CommandLine.Option;

/** The picocli options that all benchmarks share. */
public class TableOptions {
  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Seed of all keys and values. Default: 1.")
  long seed = 1;

  @Option(
      names = "--table",
      paramLabel = "NAME",
      description =
          "Table to create. One left by an earlier benchmark is replaced. Default: bench.")
  String tableName = "bench";

  @Option(
      names = "--keep-table",
      description = "Do not drop the table. It is always kept after a violation.")
  boolean keepsTable;

  @Option(
      names = "--clients",
      paramLabel = "N",
      converter = RunOptions.ThreadCountConverter.class,
      description = "Clients, each with one sending thread. Default: one per 2 cores, at most 8.")
  int clientCount = Math.max(1, Math.min(8, Runtime.getRuntime().availableProcessors() / 2));

  TableOptions() {}
}
