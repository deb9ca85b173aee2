package io.regionstore.cli;

import io.regionstore.bench.controlplane.ControlPlaneBenchmark;
import io.regionstore.bench.controlplane.ControlPlaneOptions;
import io.regionstore.bench.local.OwnBuild;
import io.regionstore.commandsupport.OutputArguments;
import io.regionstore.workload.Report;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
    name = "control-plane",
    description =
        "Start masters, coordinators and file servers in a temporary directory, and load them with the metadata and the commits of light region servers, which hold no rows. The defaults need 30 GB of memory, and 40 GB with --catalog.",
    footerHeading = "%nExample:%n",
    footer = "  regionstore bench control-plane --processes 50 --duration 30s")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class ControlPlaneBenchCommand implements Callable<Integer> {
  @Mixin private ControlPlaneOptions options;
  @Mixin private ClusterArguments clusterArguments;
  @Mixin private OutputArguments output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var temporaryCluster = new TemporaryCluster(new OwnBuild(), output);
        var benchmark =
            new ControlPlaneBenchmark(
                temporaryCluster.start(clusterArguments), options, output::printProgress)) {
      Map<String, Number> figures = benchmark.run();
      var report = new Report();
      figures.forEach((name, value) -> report.addOptionalCount(name, value.doubleValue()));
      output.printResult(report.getFields(), report::formatTable);
      return Objects.equals(figures.get("violation_count"), 0L) ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }
}
