package io.regionstore.cli;

import io.regionstore.bench.local.Build;
import io.regionstore.bench.local.LocalScenario;
import io.regionstore.bench.local.OtherBuild;
import io.regionstore.bench.local.OwnBuild;
import io.regionstore.commandsupport.OutputArguments;
import io.regionstore.launcher.ProcessStatus;
import io.regionstore.launcher.Role;
import io.regionstore.workload.FleetOptions;
import io.regionstore.workload.Report;
import io.regionstore.workload.Scenario;
import io.regionstore.workload.ScenarioOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "local",
    description =
        "Start a cluster in a temporary directory, run 'bench fleet' on it, and delete it. The"
            + " figures include the servers' CPU time per row and their peak resident memory.",
    footerHeading = "%nExample:%n",
    footer = "  regionstore bench local --cpus 0-7 -- --rate 80000 --duration 3m")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class LocalBenchCommand implements Callable<Integer> {
  private static final Pattern PEAK_RESIDENT_KIB = Pattern.compile("VmHWM:\\s*(\\d+) kB");

  /** Two survivors of three could not drain a backlog at 60% of their capacity. */
  private static final int SCENARIO_SERVER_COUNT = 5;

  @Spec private CommandSpec command;
  @Mixin private ClusterArguments clusterArguments;
  @Mixin private OutputArguments output;

  @Option(
      names = "--scenario",
      paramLabel = "NAME",
      description =
          "Run 'bench scenario NAME' instead, and cause its fault. The cluster then has 5 region servers and 5 file servers by default. One of: ${COMPLETION-CANDIDATES}.")
  private @Nullable Scenario scenario;

  @Option(
      names = "--build",
      paramLabel = "DIRECTORY",
      description =
          "Measure the servers and the client of this checkout or unpacked tarball, of release 0.3.0 or later.")
  private @Nullable Path buildDirectory;

  @Parameters(
      paramLabel = "BENCH_OPTION",
      description = "Options of 'bench fleet' or 'bench scenario', after --.")
  private List<String> benchArguments = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkBenchArguments();
    Build build = buildDirectory == null ? new OwnBuild() : new OtherBuild(buildDirectory);
    try (var temporaryCluster = new TemporaryCluster(build, output)) {
      Report report =
          scenario == null
              ? runFleet(temporaryCluster)
              : runScenario(scenario, temporaryCluster, build);
      output.printResult(report.getFields(), report::formatTable);
      return report.getViolationCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  private Report runFleet(TemporaryCluster temporaryCluster)
      throws IOException, InterruptedException {
    List<ProcessStatus> processes = temporaryCluster.start(clusterArguments).listProcesses();
    var arguments = new ArrayList<>(benchArguments);
    processes.forEach(process -> arguments.add("--server-pids=" + process.pid().orElseThrow()));
    Report report = temporaryCluster.runFleetBenchmark(arguments, output::printProgress);
    addMemoryFigures(report, processes);
    return report;
  }

  private Report runScenario(
      Scenario selectedScenario, TemporaryCluster temporaryCluster, Build build)
      throws IOException, InterruptedException {
    var options = ScenarioOptions.parseArguments(benchArguments.toArray(String[]::new));
    var localScenario = new LocalScenario(selectedScenario, options, clusterArguments.getCpuList());
    temporaryCluster.addResource(localScenario);
    clusterArguments.setServerCountsIfAbsent(SCENARIO_SERVER_COUNT);
    return localScenario.runScenario(
        temporaryCluster.start(clusterArguments), build, output::printProgress);
  }

  private void checkBenchArguments() {
    try {
      CommandLine.populateCommand(
          scenario == null ? new FleetOptions() : new ScenarioOptions(),
          benchArguments.toArray(String[]::new));
    } catch (ParameterException invalid) {
      throw new ParameterException(command.commandLine(), invalid.getMessage(), invalid);
    }
  }

  private void addMemoryFigures(Report report, List<ProcessStatus> processes) {
    double totalMib = 0;
    for (Role role : Role.values()) {
      double roleMib =
          processes.stream()
              .filter(process -> process.role() == role)
              .mapToDouble(this::readPeakResidentMib)
              .sum();
      report.addOptionalCount(role.toString().replace('-', '_') + "_resident_mib", roleMib);
      totalMib += roleMib;
    }
    report.addOptionalCount("server_resident_mib", totalMib);
  }

  /** Returns NaN if the process has exited, or the system is not Linux. */
  private double readPeakResidentMib(ProcessStatus process) {
    try {
      Matcher matcher =
          PEAK_RESIDENT_KIB.matcher(
              Files.readString(Path.of("/proc/" + process.pid().orElseThrow(), "status")));
      return matcher.find() ? Long.parseLong(matcher.group(1)) / 1024.0 : Double.NaN;
    } catch (IOException exception) {
      output.printProgress("cannot read the memory use of " + process.name() + ": " + exception);
      return Double.NaN;
    }
  }
}
