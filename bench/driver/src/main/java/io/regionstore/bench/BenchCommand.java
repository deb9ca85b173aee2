package io.regionstore.bench;

import io.regionstore.client.ClientOptions;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.commandsupport.ClientArguments;
import io.regionstore.commandsupport.OutputArguments;
import io.regionstore.rpc.Address;
import io.regionstore.workload.Benchmark;
import io.regionstore.workload.ClusterProbe;
import io.regionstore.workload.DebtBenchmark;
import io.regionstore.workload.DebtOptions;
import io.regionstore.workload.FleetBenchmark;
import io.regionstore.workload.FleetOptions;
import io.regionstore.workload.MoveBenchmark;
import io.regionstore.workload.MoveOptions;
import io.regionstore.workload.Report;
import io.regionstore.workload.Scenario;
import io.regionstore.workload.ScenarioBenchmark;
import io.regionstore.workload.ScenarioFault;
import io.regionstore.workload.ScenarioOptions;
import io.regionstore.workload.StampedeBenchmark;
import io.regionstore.workload.StampedeOptions;
import io.regionstore.workload.WorkloadBenchmark;
import io.regionstore.workload.WorkloadOptions;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/**
 * {@code regionstore bench}: benchmarks of a running cluster. A wrong result gives exit status 1.
 */
@Command(
    name = "bench",
    description = "Measure a running cluster, checking every result.",
    footer = "%nExample:%n  regionstore bench fleet --rate 20000 --vehicles 40000 --duration 30s")
public final class BenchCommand {
  @Command(
      name = "fleet",
      description =
          "Ingest vehicle readings at a fixed rate while dashboards read them and regions split, then audit every row.",
      footer = "%nExample:%n  regionstore bench fleet --rate 80000 --duration 3m --format json")
  int runFleet(
      @Mixin FleetOptions options,
      @Mixin GatewayArguments gateway,
      @Mixin ClientArguments cluster,
      @Mixin OutputArguments output)
      throws InterruptedException {
    return runBenchmark(
        cluster,
        gateway.address,
        output,
        driver -> new FleetBenchmark(driver, options, output::printProgress));
  }

  @Command(
      name = "workload",
      description = "Run a named workload in a closed loop, then audit every row.",
      footer = "%nExample:%n  regionstore bench workload ycsb-a --records 100000 --duration 20s")
  int runWorkload(
      @Mixin WorkloadOptions options,
      @Mixin GatewayArguments gateway,
      @Mixin ClientArguments cluster,
      @Mixin OutputArguments output)
      throws InterruptedException {
    return runBenchmark(
        cluster,
        gateway.address,
        output,
        driver -> new WorkloadBenchmark(driver, options, output::printProgress));
  }

  @Command(
      name = "queries",
      description = "Load a depot's history, then time and check the queries of dashboards on it.",
      footer = "%nExample:%n  regionstore bench queries --vehicles 45 --days 100 --readings 500")
  int runQueries(
      @Mixin QueryBenchmark benchmark,
      @Mixin ClientArguments cluster,
      @Mixin OutputArguments output) {
    try (var client =
        RegionStoreClient.connect(
            ClientOptions.forSeeds(cluster.getSeeds()).withCredential(cluster.loadCredential()))) {
      List<QueryTimer.Result> results = benchmark.runQueries(client);
      output.printTable(results);
      return results.stream().allMatch(result -> result.violationCount() == 0)
          ? ExitCode.OK
          : ExitCode.SOFTWARE;
    }
  }

  @Command(
      name = "stampede",
      description =
          "Split and move regions behind many clients, release them at once, then audit every row.",
      footer = "%nExample:%n  regionstore bench stampede --vehicles 5000 --regions 200")
  int runStampede(
      @Mixin StampedeOptions options, @Mixin ClientArguments cluster, @Mixin OutputArguments output)
      throws InterruptedException {
    return runBenchmark(
        cluster, output, driver -> new StampedeBenchmark(driver, options, output::printProgress));
  }

  @Command(
      name = "debt",
      description =
          "Split repeatedly under load, compact the references away, then audit every row. Start the cluster with region.automatic-compaction=false.",
      footer = "%nExample:%n  regionstore bench debt --rate 5000 --vehicles 10000 --generations 6")
  int runDebt(
      @Mixin DebtOptions options, @Mixin ClientArguments cluster, @Mixin OutputArguments output)
      throws InterruptedException {
    return runBenchmark(
        cluster, output, driver -> new DebtBenchmark(driver, options, output::printProgress));
  }

  @Command(
      name = "moves",
      description = "Move every region under load, measure each stall, then audit every row.",
      footer = "%nExample:%n  regionstore bench moves --rate 5000 --vehicles 10000 --regions 50")
  int runMoves(
      @Mixin MoveOptions options, @Mixin ClientArguments cluster, @Mixin OutputArguments output)
      throws InterruptedException {
    return runBenchmark(
        cluster, output, driver -> new MoveBenchmark(driver, options, output::printProgress));
  }

  @Command(
      name = "scenario",
      description =
          "Hold the fleet's load through an overload, heavy work or a fault, then audit every row. You cause a fault when prompted; 'bench local --scenario' causes it itself.",
      footer = "%nExample:%n  regionstore bench scenario overload --load 3")
  int runScenario(
      @Parameters(paramLabel = "NAME", description = "One of: ${COMPLETION-CANDIDATES}.")
          Scenario scenario,
      @Mixin ScenarioOptions options,
      @Mixin ClientArguments cluster,
      @Mixin OutputArguments output)
      throws InterruptedException {
    var fault = ScenarioFault.createOperatorPrompt(scenario, output::printProgress);
    return runBenchmark(
        cluster,
        output,
        driver ->
            new ScenarioBenchmark(
                scenario, driver, fault, ClusterProbe.NONE, options, output::printProgress));
  }

  private static int runBenchmark(
      ClientArguments cluster,
      OutputArguments output,
      Function<RegionStoreDriver, Benchmark> benchmarkFactory)
      throws InterruptedException {
    return runBenchmark(cluster, /* gateway= */ null, output, benchmarkFactory);
  }

  private static int runBenchmark(
      ClientArguments cluster,
      @Nullable Address gateway,
      OutputArguments output,
      Function<RegionStoreDriver, Benchmark> benchmarkFactory)
      throws InterruptedException {
    try (var driver =
        new RegionStoreDriver(
            ClientOptions.forSeeds(cluster.getSeeds()).withCredential(cluster.loadCredential()),
            gateway)) {
      Report report = benchmarkFactory.apply(driver).run();
      output.printResult(report.getFields(), report::formatTable);
      return report.getViolationCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }
}
