package io.regionstore.faulttest;

import io.regionstore.launcher.ClusterOptions;
import io.regionstore.rpc.LocalPorts;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The picocli mixin for a command that starts a cluster of its own. */
final class HarnessArguments {
  @Option(
      names = "--output-directory",
      paramLabel = "D",
      description =
          "A new directory for the results and the cluster. Default: a temporary directory.")
  private @Nullable Path outputDirectory;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first port of the cluster. Default: free ports.")
  private @Nullable Integer basePort;

  @Option(
      names = "--region-servers",
      paramLabel = "N",
      description = "The number of region servers. Give many a --base-port.")
  private @Nullable Integer regionServerCount;

  @Option(
      names = "--file-servers",
      paramLabel = "N",
      description =
          "The number of file servers. From 8, store files are erasure-coded within seconds. Give many a --base-port.")
  private @Nullable Integer fileServerCount;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for every process.")
  private Map<String, String> settings = new TreeMap<>();

  @Option(
      names = "--seed",
      paramLabel = "N",
      description =
          "Chooses the faults and their targets. Timing still varies. Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  Path createOutputDirectory() throws IOException {
    if (outputDirectory == null) {
      return Files.createTempDirectory("regionstore-fault-test-");
    }
    try (Stream<Path> entries = Files.list(Files.createDirectories(outputDirectory))) {
      if (entries.findAny().isPresent()) {
        throw new StoreException(
            ErrorCode.ALREADY_EXISTS,
            "the output directory %s is not empty".formatted(outputDirectory));
      }
    }
    return outputDirectory;
  }

  FaultyCluster startCluster(Path directory, ClusterOptions options) throws IOException {
    settings.forEach(options::putSetting);
    if (fileServerCount != null) {
      options.setFileServerCount(fileServerCount);
    }
    if (regionServerCount != null) {
      options.setRegionServerCount(regionServerCount);
    }
    options.setBasePort(basePort == null ? LocalPorts.reserveBlock() : basePort);
    return FaultyCluster.start(directory.resolve("cluster"), options);
  }
}
