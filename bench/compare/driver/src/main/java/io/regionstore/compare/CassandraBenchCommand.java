package io.regionstore.compare;

import io.regionstore.workload.FleetBenchmark;
import io.regionstore.workload.FleetOptions;
import java.io.IOException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code regionstore bench fleet --no-splits} on Cassandra. Prints the report as one JSON line. */
@Command(
    name = "cassandra-bench",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT)
public final class CassandraBenchCommand {
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new CassandraBenchCommand()).execute(arguments));
  }

  @Command(name = "fleet")
  int runFleet(@Mixin FleetOptions options, @Mixin CassandraOptions cassandraOptions)
      throws IOException, InterruptedException {
    try (CassandraDriver driver = new CassandraDriver(cassandraOptions)) {
      return JsonReports.printReport(
          new FleetBenchmark(driver, options, System.err::println).run());
    }
  }
}
