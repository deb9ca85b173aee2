package io.regionstore.compare;

import picocli.CommandLine.Option;

/** The picocli options that select how the driver uses HBase. */
final class HBaseTuning {
  @Option(
      names = "--partitions",
      paramLabel = "N",
      description =
          "Send each batch as N parallel calls by key range. A server syncs its log once per region of a call,"
              + " in sequence, so this lowers latency and costs CPU. Default: 1.")
  int partitionCount = 1;

  @Option(
      names = "--reverse-scans",
      description =
          "Store the fleet's keys in ascending time and read them with reverse scans, which is slower.")
  boolean usesReverseScans;
}
