package io.regionstore.faulttest;

import io.regionstore.client.Retention;
import io.regionstore.client.UndoMode;
import io.regionstore.commandsupport.OutputArguments;
import io.regionstore.faulttest.history.History;
import io.regionstore.faulttest.history.Verdict;
import io.regionstore.faulttest.history.Workload;
import io.regionstore.faulttest.injection.JvmUsage;
import io.regionstore.launcher.ClusterOptions;
import io.regionstore.launcher.ProcessStatus;
import io.regionstore.launcher.Role;
import io.regionstore.options.ParsingConverter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code regionstore fault-test soak}. A violation or a growing resource gives exit status 1. */
@Command(
    name = "soak",
    description = {
      "Repeat the fault test on one cluster, beside a table whose cells expire, and check that memory,"
          + " threads, file descriptors, znodes, logs and disk use reach a plateau.",
      "Writes resources.csv, and each cycle's history, to the output directory."
    },
    footer = "%nExample:%n  regionstore fault-test soak --duration 1h")
final class SoakCommand implements Callable<Integer> {
  private static final Retention RETENTION = Retention.keepFor(Duration.ofMinutes(1));

  /** The faults that end no process but their target, which can therefore be exempt. */
  private static final List<FaultKind> KINDS =
      FaultKind.DEFAULT_KINDS.stream()
          .filter(
              kind -> !kind.endsProcess() || kind == FaultKind.KILL || kind == FaultKind.TERMINATE)
          .toList();

  record CycleResult(
      int cycle,
      int faultCount,
      int splitCount,
      int moveCount,
      long acknowledgedCount,
      List<String> violations) {}

  @Mixin private HarnessArguments harness = new HarnessArguments();
  @Mixin private OutputArguments output = new OutputArguments();

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = ParsingConverter.ToDuration.class,
      description = "How long cycles are started. Default: 1h.")
  private Duration duration = Duration.ofHours(1);

  @Option(
      names = "--cycle",
      paramLabel = "TIME",
      converter = ParsingConverter.ToDuration.class,
      description =
          "How long faults are injected until a table is checked and dropped. Default: 2m.")
  private Duration cycleDuration = Duration.ofMinutes(2);

  @Option(
      names = "--rate",
      paramLabel = "N",
      converter = ParsingConverter.ToCount.class,
      description = "Rows a second for the expiring table. Default: ${DEFAULT-VALUE}.")
  private int rowsPerSecond = 1000;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = harness.createOutputDirectory();
    output.printProgress("Writing to " + directory);
    try (FaultyCluster cluster = harness.startCluster(directory, createClusterOptions())) {
      if (!runSoak(cluster, directory)) {
        return ExitCode.SOFTWARE;
      }
      cluster.deleteData();
      return ExitCode.OK;
    }
  }

  /** With these options, every cache, pool and history fills within the first third of an hour. */
  private static ClusterOptions createClusterOptions() {
    return FaultRun.createClusterOptions(
            "-D%s=true".formatted(JvmUsage.ENABLING_PROPERTY), "-Dzookeeper.snapCount=10000")
        .putSetting("region.flush-size", "1MiB")
        .putSetting("master.clock-step-delay", "1m");
  }

  /** Returns whether there was no violation and no growing resource. */
  private boolean runSoak(FaultyCluster cluster, Path directory)
      throws IOException, InterruptedException {
    try (var loadRuntime = new ClientRuntime(cluster.getSeeds(), cluster::getPlan)) {
      var load = new RecoveryLoad(loadRuntime, loadRuntime, rowsPerSecond, RETENTION);
      List<ProcessStatus> sampled =
          List.of(
              cluster.getProcess(loadRuntime.getAdmin().getClusterStatus().masterName()),
              cluster.listProcesses(Role.REGION_SERVER).getFirst(),
              cluster.listProcesses(Role.FILE_SERVER).getFirst(),
              cluster.listProcesses(Role.COORDINATOR).getFirst());
      var sampler = new ResourceSampler(sampled, directory.resolve("resources.csv"));
      sampler.sampleIfDue();
      // A restart would hide a leak, and so would a new term of the master.
      var faults =
          new FaultRun.Faults(
              KINDS,
              new SplittableRandom(harness.seed),
              (kind, target) ->
                  sampled.contains(target) && (kind.endsProcess() || target.role() == Role.MASTER));
      var cycles = new ArrayList<CycleResult>();
      long endNanos = System.nanoTime() + duration.toNanos();
      do {
        cycles.add(runCycle(cluster, faults, sampler, directory, cycles.size() + 1));
      } while (cycles.getLast().violations().isEmpty() && System.nanoTime() - endNanos < 0);
      output.printProgress("The expiring table took %d rows".formatted(load.getWrittenRowCount()));
      List<ResourceTrend> trends = sampler.analyzeTrends();
      output.printTable(cycles);
      output.printTable(trends);
      return cycles.getLast().violations().isEmpty()
          && trends.stream().noneMatch(trend -> trend.trend().equals(ResourceTrend.GROWING));
    }
  }

  /**
   * Splits outnumber merges, so each cycle uses a table of its own. A violation keeps that table.
   */
  private CycleResult runCycle(
      FaultyCluster cluster,
      FaultRun.Faults faults,
      ResourceSampler sampler,
      Path directory,
      int cycleNumber)
      throws IOException, InterruptedException {
    output.printProgress("Starting cycle " + cycleNumber);
    var history = new History(System::nanoTime);
    try (var runtime = new ClientRuntime(cluster.getSeeds(), cluster::getPlan)) {
      new FaultRun(
              cluster, runtime, history, faults, WorkloadRun.Followers.NONE, output::printProgress)
          .runWithoutPowerLoss(cycleDuration, sampler::sampleIfDue);
      Verdict verdict =
          FaultTestCommand.writeResults(
              history.getEvents(),
              Files.createDirectory(directory.resolve("cycle-" + cycleNumber)));
      if (verdict.isOk()) {
        runtime.getAdmin().dropTable(FaultRun.TABLE_NAME, UndoMode.PURGE);
        runtime
            .getAdmin()
            .dropTable(FaultRun.TABLE_NAME + Workload.EXPIRY_TABLE_SUFFIX, UndoMode.PURGE);
      }
      return new CycleResult(
          cycleNumber,
          verdict.faultCount(),
          verdict.splitCount(),
          verdict.moveCount(),
          verdict.acknowledgedCount(),
          verdict.violations());
    }
  }
}
