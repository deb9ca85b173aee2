package io.regionstore.cli;

import io.regionstore.launcher.ClusterOptions;
import io.regionstore.options.ParsingConverter;
import io.regionstore.rpc.LocalPorts;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** The options that shape a local cluster. */
final class ClusterArguments {
  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      converter = ParsingConverter.ToCount.class,
      description =
          "The first of the cluster's consecutive ports, of which the default cluster uses 33.")
  private @Nullable Integer basePort;

  @Option(
      names = "--region-servers",
      paramLabel = "N",
      converter = ParsingConverter.ToCount.class,
      description = "The number of region servers. Default: 3.")
  private @Nullable Integer regionServerCount;

  @Option(
      names = "--file-servers",
      paramLabel = "N",
      converter = ParsingConverter.ToCount.class,
      description = "The number of file servers, at least 3. Default: 4.")
  private @Nullable Integer fileServerCount;

  @Option(names = "--gateway", description = "Also run a Cloud Bigtable gateway, on one more port.")
  private boolean hasGateway;

  @Option(
      names = "--secure",
      description =
          "Use mutual TLS and enforce rights. Creates the certificates in DIRECTORY/security.")
  private boolean isSecure;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description =
          "A setting for every process; see 'regionstore settings'. An empty value restores the"
              + " default. Repeatable.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--cpus",
      paramLabel = "LIST",
      description = "Confine all processes to these CPUs, such as 0-7. Requires taskset.")
  private @Nullable String cpuList;

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "An extra JVM option for every process. Repeatable.")
  private @Nullable List<String> jvmOptions;

  @Option(
      names = "--start-timeout",
      paramLabel = "DURATION",
      converter = ParsingConverter.ToDuration.class,
      description = "How long to wait for the cluster to serve. Default: 2m.")
  private @Nullable Duration startTimeout;

  /** Reserves free ports, unless the command line names a base port. */
  void reservePortsIfAbsent() {
    basePort = Objects.requireNonNullElseGet(basePort, LocalPorts::reserveBlock);
  }

  /** Sets the numbers of region servers and file servers that the command line does not give. */
  void setServerCountsIfAbsent(int count) {
    regionServerCount = Objects.requireNonNullElse(regionServerCount, count);
    fileServerCount = Objects.requireNonNullElse(fileServerCount, count);
  }

  /** Returns an empty list for all CPUs. */
  String getCpuList() {
    return Objects.requireNonNullElse(cpuList, "");
  }

  /** Returns the options that are set, as arguments of {@code cluster start}. */
  List<String> formatArguments() {
    return CommandSpec.forAnnotatedObject(this).options().stream()
        .flatMap(
            option ->
                listValues(option.getValue()).map(value -> option.longestName() + "=" + value))
        .toList();
  }

  private static Stream<?> listValues(@Nullable Object value) {
    return switch (value) {
      case null -> Stream.empty();
      case Boolean isSet -> isSet ? Stream.of(true) : Stream.empty();
      case Duration duration -> Stream.of(duration.toMillis() + "ms");
      case List<?> elements -> elements.stream();
      case Map<?, ?> entries ->
          entries.entrySet().stream().map(entry -> entry.getKey() + "=" + entry.getValue());
      default -> Stream.of(value);
    };
  }

  /** Overrides {@code options} with those on the command line, and returns them. */
  ClusterOptions applyTo(ClusterOptions options) {
    Optional.ofNullable(basePort).ifPresent(options::setBasePort);
    Optional.ofNullable(regionServerCount).ifPresent(options::setRegionServerCount);
    Optional.ofNullable(fileServerCount).ifPresent(options::setFileServerCount);
    Optional.ofNullable(cpuList).ifPresent(options::setCpuList);
    Optional.ofNullable(jvmOptions).ifPresent(options::setJvmOptions);
    Optional.ofNullable(startTimeout).ifPresent(options::setStartTimeout);
    if (hasGateway) {
      options.addGateway();
    }
    settings.forEach(options::putSetting);
    if (isSecure) {
      options.enableTls();
    }
    return options;
  }
}
