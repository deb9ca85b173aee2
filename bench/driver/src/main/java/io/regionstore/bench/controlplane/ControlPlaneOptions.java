package io.regionstore.bench.controlplane;

import io.regionstore.options.ParsingConverter;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The options of {@code bench control-plane}. The defaults are ten times the design point. */
public final class ControlPlaneOptions {
  @Option(
      names = "--processes",
      paramLabel = "N",
      converter = ParsingConverter.ToCount.class,
      description = "Light servers, each with a port and 4 shards. Default: 500.")
  int processCount = 500;

  @Option(
      names = "--regions-per-shard",
      paramLabel = "N",
      converter = ParsingConverter.ToCount.class,
      description = "Default: 200.")
  int regionsPerShard = 200;

  @Option(
      names = "--files-per-region",
      paramLabel = "N",
      converter = ParsingConverter.ToCount.class,
      description = "Compacted files, to which up to three flushed ones add. Default: 15.")
  int filesPerRegion = 15;

  @Option(
      names = "--splits-per-hour",
      paramLabel = "N",
      converter = ParsingConverter.ToCount.class,
      description = "Default: 20000.")
  int splitsPerHour = 20_000;

  @Option(
      names = "--flush-interval",
      paramLabel = "TIME",
      converter = ParsingConverter.ToPositiveDuration.class,
      description = "The time between two flushes of all regions of a shard. Default: 4m.")
  Duration flushInterval = Duration.ofMinutes(4);

  @Option(
      names = "--listers",
      paramLabel = "N",
      converter = ParsingConverter.ToCount.class,
      description = "Clients that each list all regions once a second. Default: 5.")
  int listerCount = 5;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = ParsingConverter.ToPositiveDuration.class,
      description =
          "Length of the measurement without faults. A third of it precedes that as a warm-up, and a tenth follows each fault. Default: 60s.")
  Duration duration = Duration.ofMinutes(1);

  @Option(
      names = "--catalog",
      description =
          "Give every file a record in the coordinators' catalog, and also kill the leading coordinator.")
  boolean usesCatalog;

  int getShardCount() {
    return processCount * LightServer.SHARD_COUNT;
  }

  long getRegionCount() {
    return (long) getShardCount() * regionsPerShard;
  }

  long getFileCount() {
    return getRegionCount() * filesPerRegion;
  }
}
