package io.regionstore.faulttest;

import io.regionstore.client.Admin;
import io.regionstore.client.Retention;
import io.regionstore.client.ServerInfo;
import io.regionstore.commandsupport.OutputArguments;
import io.regionstore.faulttest.RecoveryLoad.Stall;
import io.regionstore.faulttest.history.Distribution;
import io.regionstore.launcher.ClusterOptions;
import io.regionstore.launcher.ProcessStatus;
import io.regionstore.launcher.Role;
import io.regionstore.launcher.Signal;
import io.regionstore.options.ParsingConverter;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.random.RandomGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code regionstore fault-test recovery}: how long each single fault stalls a client. */
@Command(
    name = "recovery",
    description = {
      "Start a cluster with default settings, and measure under load how long each fault stalls the"
          + " slowest of 48 ranges.",
      "failover_count is the number of masters and shards that were replaced. In the scenarios no-fault and"
          + " cpu-saturation, each is a false detection."
    },
    footer = "%nExample:%n  regionstore fault-test recovery --rate 80000 --trials 20")
final class RecoveryCommand implements Callable<Integer> {
  private static final Duration WARMUP_TIME = Duration.ofSeconds(10);
  private static final Duration TRIAL_INTERVAL = Duration.ofSeconds(3);
  private static final Duration MIN_FAULT_TIME = Duration.ofSeconds(2);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int SPINNING_PROCESSES_PER_CPU = 4;

  enum Scenario {
    NO_FAULT,
    CPU_SATURATION,
    REGION_SERVER_KILLED,
    REGION_SERVER_KILLED_IN_SPLIT,
    REGION_SERVER_PAUSED,
    REGION_SERVER_CUT_OFF,
    MASTER_KILLED_IN_SPLIT,
    MASTER_PAUSED_IN_SPLIT,
    FILE_SERVER_KILLED,
    FILE_SERVER_PAUSED,
    COORDINATOR_KILLED,
    COORDINATOR_PAUSED,
    COORDINATOR_CUT_OFF;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  record Result(
      String scenario,
      int trialCount,
      double stallP50Ms,
      double stallMaxMs,
      long failoverCount,
      long rowsPerSecond) {}

  @Mixin private HarnessArguments harness = new HarnessArguments();
  @Mixin private OutputArguments output = new OutputArguments();

  @Option(
      names = "--rate",
      paramLabel = "N",
      converter = ParsingConverter.ToCount.class,
      description = "Background rows a second. Default: ${DEFAULT-VALUE}.")
  private int rowsPerSecond = 10_000;

  @Option(
      names = "--trials",
      paramLabel = "N",
      converter = ParsingConverter.ToCount.class,
      description = "Trials per scenario. Default: ${DEFAULT-VALUE}.")
  private int trialCount = 5;

  @Option(
      names = "--scenarios",
      paramLabel = "NAME",
      split = ",",
      description = "Default: all of ${COMPLETION-CANDIDATES}.")
  private List<Scenario> scenarios = List.of(Scenario.values());

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = harness.createOutputDirectory();
    output.printProgress("Writing to " + directory);
    var random = new SplittableRandom(harness.seed);
    var results = new ArrayList<Result>();
    try (FaultyCluster cluster = harness.startCluster(directory, new ClusterOptions())) {
      try (var loadRuntime = new ClientRuntime(cluster.getSeeds(), cluster::getPlan);
          var probeRuntime = new ClientRuntime(cluster.getSeeds(), cluster::getPlan)) {
        var load = new RecoveryLoad(loadRuntime, probeRuntime, rowsPerSecond, Retention.DEFAULT);
        var trials = new Trials(cluster, probeRuntime.getAdmin(), load, random);
        Thread.sleep(WARMUP_TIME);
        for (Scenario scenario : scenarios) {
          results.add(measureScenario(trials, scenario));
        }
      } finally {
        output.printTable(results);
      }
      cluster.deleteData();
    }
    return ExitCode.OK;
  }

  private Result measureScenario(Trials trials, Scenario scenario)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    long initialRowCount = trials.load.getWrittenRowCount();
    long initialFailoverCount = trials.cluster.countFailovers();
    long[] stallsNanos = new long[trialCount];
    for (int index = 0; index < trialCount; index++) {
      Stall stall = trials.measureStall(scenario);
      stallsNanos[index] = stall.duration().toNanos();
      output.printProgress(
          "%s, trial %d: %d ms, until %s"
              .formatted(scenario, index + 1, stall.duration().toMillis(), stall.endTime()));
    }
    Distribution stalls = Distribution.summarizeNanos(Arrays.stream(stallsNanos));
    long rowCount = trials.load.getWrittenRowCount() - initialRowCount;
    return new Result(
        scenario.toString(),
        trialCount,
        stalls.p50Ms(),
        stalls.maxMs(),
        trials.cluster.countFailovers() - initialFailoverCount,
        Math.round(rowCount * 1e9 / (System.nanoTime() - startNanos)));
  }

  private record Trials(
      FaultyCluster cluster, Admin admin, RecoveryLoad load, RandomGenerator random) {
    /** The fault stays in force until every range has served again without the target. */
    Stall measureStall(Scenario scenario) throws IOException, InterruptedException {
      Thread.sleep(TRIAL_INTERVAL);
      load.takeLongestStall();
      injectFault(scenario);
      Thread.sleep(MIN_FAULT_TIME);
      long nowNanos = System.nanoTime();
      FaultyCluster.waitUntil(TIMEOUT, "every range to serve", () -> load.isServingSince(nowNanos));
      Stall stall = load.takeLongestStall();
      cluster.undoFaults();
      return stall;
    }

    private void injectFault(Scenario scenario) throws IOException, InterruptedException {
      Signal signal = scenario.name().contains("KILLED") ? Signal.KILL : Signal.STOP;
      switch (scenario) {
        case NO_FAULT -> {}
        case CPU_SATURATION -> saturateCpus();
        case REGION_SERVER_KILLED, REGION_SERVER_PAUSED ->
            cluster.signalProcess(findBusiestServer(), signal);
        case REGION_SERVER_CUT_OFF -> isolateProcess(cluster.getProcess(findBusiestServer()));
        case REGION_SERVER_KILLED_IN_SPLIT -> {
          Failpoint failpoint =
              random.nextBoolean() ? Failpoint.SPLIT_PARENT_OFFLINE : Failpoint.SPLIT_COMMITTED;
          cluster.signalProcess(blockSplit(failpoint), signal);
          cluster.disableFailpoint();
        }
        case MASTER_KILLED_IN_SPLIT, MASTER_PAUSED_IN_SPLIT -> {
          String masterName = admin.getClusterStatus().masterName();
          blockSplit(Failpoint.SPLIT_PARENT_OFFLINE);
          cluster.signalProcess(masterName, signal);
          cluster.disableFailpoint();
        }
        case FILE_SERVER_KILLED, FILE_SERVER_PAUSED -> {
          List<ProcessStatus> servers = cluster.listProcesses(Role.FILE_SERVER);
          cluster.signalProcess(servers.get(random.nextInt(servers.size())).name(), signal);
        }
        case COORDINATOR_KILLED, COORDINATOR_PAUSED ->
            cluster.signalProcess(cluster.findLeadingCoordinator().orElseThrow().name(), signal);
        case COORDINATOR_CUT_OFF -> isolateProcess(cluster.findLeadingCoordinator().orElseThrow());
      }
    }

    private void isolateProcess(ProcessStatus target) throws IOException {
      List<String> peers = FaultInjector.listPeers(cluster, target);
      cluster.updatePlan(plan -> plan.withLinks(FaultInjector.createPartition(target, peers)));
    }

    /** Returns the name of the server that is blocked in the split. */
    private String blockSplit(Failpoint failpoint) throws IOException {
      cluster.enableFailpoint(failpoint);
      // Every process polls the plan, so the first split may pass the failpoint unnoticed.
      long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
      Optional<String> serverName = Optional.empty();
      while (serverName.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
        load.requestSplit();
        serverName = cluster.awaitFailpoint(Duration.ofMillis(500));
      }
      return serverName.orElseThrow(
          () -> new StoreException(ErrorCode.UNAVAILABLE, "no split reached " + failpoint));
    }

    private String findBusiestServer() {
      return Collections.max(
              admin.getClusterStatus().regionServers(),
              Comparator.comparingInt(ServerInfo::regionCount))
          .name();
    }

    /** Each spinning process has its own session, since Linux may share CPUs by session. */
    private static void saturateCpus() throws IOException, InterruptedException {
      var spinners = new ArrayList<Process>();
      try {
        int count = SPINNING_PROCESSES_PER_CPU * Runtime.getRuntime().availableProcessors();
        for (int index = 0; index < count; index++) {
          spinners.add(
              new ProcessBuilder("setsid", "sh", "-c", "while kill -0 $PPID; do :; done").start());
        }
        Thread.sleep(WARMUP_TIME);
      } finally {
        spinners.forEach(Process::destroyForcibly);
      }
    }
  }
}
