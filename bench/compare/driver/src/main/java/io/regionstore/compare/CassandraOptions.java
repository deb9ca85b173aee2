package io.regionstore.compare;

import io.regionstore.options.ParsingConverter;
import java.util.List;
import picocli.CommandLine.Option;

/** The picocli options that select how the driver uses Cassandra. */
final class CassandraOptions {
  @Option(
      names = "--native-ports",
      paramLabel = "PORT",
      split = ",",
      required = true,
      description = "The nodes' client ports on 127.0.0.1. Each is followed by its JMX port.")
  List<Integer> nativePorts = List.of();

  @Option(
      names = "--rows-per-request",
      paramLabel = "N",
      converter = ParsingConverter.ToCount.class,
      description = "Most rows in one unlogged batch. Default: 50.")
  int maxRowsPerRequest = 50;
}
