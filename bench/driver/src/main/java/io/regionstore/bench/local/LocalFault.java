package io.regionstore.bench.local;

import static java.util.Objects.requireNonNull;

import io.regionstore.launcher.LocalCluster;
import io.regionstore.launcher.Signal;
import io.regionstore.workload.Scenario;
import io.regionstore.workload.ScenarioFault;
import java.io.IOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Causes the fault of a scenario in a local cluster. */
final class LocalFault implements ScenarioFault {
  static final String REGION_SERVER_NAME = "region-server-1";

  private static final Duration SLOW_SERVER_PAUSE_TIME = Duration.ofMillis(300);
  private static final Duration SLOW_SERVER_RUN_TIME = Duration.ofMillis(100);

  /** So short that only the loss of throughput is noticeable, and no pause. */
  private static final Duration HALF_CPU_TIME_SLICE = Duration.ofMillis(5);

  private final Scenario scenario;
  private final LocalCluster cluster;
  private final Build build;
  private final Supplier<List<Long>> victimSelector;
  private final String serverCpuList;
  private final @Nullable ControlGroup controlGroup;
  private List<Long> victimPids = List.of();
  private @Nullable PacketFilter packetFilter;

  /** The probe's thread reads it. */
  private volatile @Nullable Process competitor;

  LocalFault(
      Scenario scenario,
      LocalCluster cluster,
      Build build,
      Supplier<List<Long>> victimSelector,
      String serverCpuList,
      @Nullable ControlGroup controlGroup) {
    this.scenario = scenario;
    this.cluster = cluster;
    this.build = build;
    this.victimSelector = victimSelector;
    this.serverCpuList = serverCpuList;
    this.controlGroup = controlGroup;
  }

  static boolean dropsPackets(Scenario scenario) {
    return scenario == Scenario.POWER_LOSS || scenario == Scenario.PARTITION;
  }

  LongStream listCompetitorPids() {
    return Stream.ofNullable(competitor).mapToLong(Process::pid);
  }

  @Override
  public void prepareFault() throws IOException {
    victimPids = victimSelector.get();
    if (controlGroup != null) {
      controlGroup.addProcesses(victimPids);
    }
    if (scenario == Scenario.PARTITION) {
      packetFilter = new PacketFilter(victimPids, controlGroup);
    }
  }

  @Override
  public void injectFault(Duration duration, Consumer<String> stepListener)
      throws IOException, InterruptedException {
    switch (scenario) {
      case SERVER_RESTART, MACHINE_LOSS -> signalVictims(Signal.KILL);
      case MACHINE_PAUSE -> signalVictims(Signal.STOP);
      case POWER_LOSS -> {
        // Stopped processes open no further socket. The filter then hides that their sockets close.
        signalVictims(Signal.STOP);
        packetFilter = new PacketFilter(victimPids, /* controlGroup= */ null);
        packetFilter.startDropping();
        signalVictims(Signal.KILL);
      }
      case PARTITION -> requireNonNull(packetFilter).startDropping();
      case SLOW_SERVER -> pauseRepeatedly(SLOW_SERVER_PAUSE_TIME, SLOW_SERVER_RUN_TIME, duration);
      case HALF_CPU -> pauseRepeatedly(HALF_CPU_TIME_SLICE, HALF_CPU_TIME_SLICE, duration);
      case CPU_CONTENTION -> competitor = CpuCompetitor.startProcess(serverCpuList);
      case ROLLING_RESTART -> build.runRollingRestart(cluster, stepListener);
      case CLUSTER_RESTART -> {
        cluster.stop();
        stepListener.accept("all processes have exited");
        build.startProcesses(cluster);
        stepListener.accept("all regions are online");
      }
      default -> throw new IllegalStateException("scenario=%s has no fault".formatted(scenario));
    }
  }

  @Override
  public void undoFault() throws IOException {
    if (packetFilter != null) {
      packetFilter.stopDropping();
    }
    switch (scenario) {
      case SERVER_RESTART, MACHINE_LOSS, POWER_LOSS -> build.startProcesses(cluster);
      case MACHINE_PAUSE -> signalVictims(Signal.CONT);
      case CPU_CONTENTION -> requireNonNull(competitor).destroy();
      default -> {}
    }
  }

  /** One shell sends all signals, because the start of a shell takes some milliseconds. */
  private void pauseRepeatedly(Duration pauseTime, Duration runTime, Duration duration)
      throws IOException, InterruptedException {
    long lastPauseNanos = System.nanoTime() + duration.minus(pauseTime).toNanos();
    Process shell = new ProcessBuilder("sh", "-e").redirectError(Redirect.INHERIT).start();
    try (Writer commands = shell.outputWriter(StandardCharsets.UTF_8)) {
      while (System.nanoTime() - lastPauseNanos < 0) {
        for (Signal signal : List.of(Signal.STOP, Signal.CONT)) {
          commands.write(formatKillCommand(signal) + "\n");
          commands.flush();
          Thread.sleep(signal == Signal.STOP ? pauseTime : runTime);
        }
      }
    }
    if (shell.waitFor() != 0) {
      throw new IOException(
          "cannot signal the processes %s: one of them is not running".formatted(victimPids));
    }
  }

  private void signalVictims(Signal signal) throws IOException {
    Commands.runCommand(List.of("sh", "-c", formatKillCommand(signal)));
  }

  private String formatKillCommand(Signal signal) {
    return "kill -s %s %s"
        .formatted(
            signal, victimPids.stream().map(String::valueOf).collect(Collectors.joining(" ")));
  }
}
