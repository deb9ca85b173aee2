package io.regionstore.compare;

import io.regionstore.workload.Benchmark;
import io.regionstore.workload.FleetBenchmark;
import io.regionstore.workload.FleetOptions;
import io.regionstore.workload.StoreDriver;
import io.regionstore.workload.WorkloadBenchmark;
import io.regionstore.workload.WorkloadOptions;
import java.io.IOException;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The subcommands of {@code regionstore bench}, on HBase. Prints the report as one JSON line. */
@Command(
    name = "hbase-bench",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT)
public final class HBaseBenchCommand {
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new HBaseBenchCommand()).execute(arguments));
  }

  @Command(name = "fleet")
  int runFleet(@Mixin FleetOptions options, @Mixin HBaseTuning tuning)
      throws IOException, InterruptedException {
    return runBenchmark(tuning, driver -> new FleetBenchmark(driver, options, System.err::println));
  }

  @Command(name = "workload")
  int runWorkload(@Mixin WorkloadOptions options, @Mixin HBaseTuning tuning)
      throws IOException, InterruptedException {
    return runBenchmark(
        tuning, driver -> new WorkloadBenchmark(driver, options, System.err::println));
  }

  private static int runBenchmark(
      HBaseTuning tuning, Function<StoreDriver, Benchmark> benchmarkFactory)
      throws IOException, InterruptedException {
    try (HBaseDriver driver = new HBaseDriver(tuning)) {
      return JsonReports.printReport(benchmarkFactory.apply(driver).run());
    }
  }
}
