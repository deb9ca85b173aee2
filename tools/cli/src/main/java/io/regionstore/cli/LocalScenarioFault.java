package io.regionstore.cli;

import io.regionstore.launcher.ClusterOptions;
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
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Causes the fault of {@code scenario} by signals to the processes of a local cluster. */
record LocalScenarioFault(Scenario scenario, LocalCluster cluster) implements ScenarioFault {
  private static final List<String> REGION_SERVER = List.of("region-server-1");
  private static final List<String> MACHINE =
      List.of("region-server-1", "file-server-1", "master-1", "coordinator-1");
  private static final Duration SLOW_SERVER_PAUSE_TIME = Duration.ofMillis(300);
  private static final Duration SLOW_SERVER_RUN_TIME = Duration.ofMillis(100);

  /** So short that only the loss of throughput is noticeable, and no pause. */
  private static final Duration HALF_CPU_TIME_SLICE = Duration.ofMillis(5);

  @Override
  public void injectFault(Duration duration) throws IOException, InterruptedException {
    switch (scenario) {
      case SERVER_RESTART -> restartProcesses(REGION_SERVER, duration);
      case MACHINE_LOSS -> restartProcesses(MACHINE, duration);
      case MACHINE_PAUSE -> pauseProcesses(MACHINE, duration);
      case SLOW_SERVER -> {
        long lastPauseNanos = System.nanoTime() + duration.minus(SLOW_SERVER_PAUSE_TIME).toNanos();
        while (System.nanoTime() - lastPauseNanos < 0) {
          pauseProcesses(REGION_SERVER, SLOW_SERVER_PAUSE_TIME);
          Thread.sleep(SLOW_SERVER_RUN_TIME);
        }
      }
      case HALF_CPU -> halveCpuTime(MACHINE, duration);
      case CLUSTER_RESTART -> {
        cluster.stop();
        cluster.start(new ClusterOptions());
      }
      default -> throw new IllegalStateException("scenario=%s has no fault".formatted(scenario));
    }
  }

  private void restartProcesses(List<String> names, Duration downtime)
      throws IOException, InterruptedException {
    long restartNanos = System.nanoTime() + downtime.toNanos();
    signalProcesses(names, Signal.KILL);
    TimeUnit.NANOSECONDS.sleep(restartNanos - System.nanoTime());
    for (String name : names) {
      cluster.startProcess(name);
    }
  }

  private void pauseProcesses(List<String> names, Duration duration)
      throws IOException, InterruptedException {
    signalProcesses(names, Signal.STOP);
    Thread.sleep(duration);
    signalProcesses(names, Signal.CONT);
  }

  /** One shell sends all signals, because the start of a shell takes about one time slice. */
  private void halveCpuTime(List<String> names, Duration duration)
      throws IOException, InterruptedException {
    long endNanos = System.nanoTime() + duration.toNanos();
    String processIds =
        names.stream()
            .map(name -> String.valueOf(cluster.getProcessStatus(name).pid().orElseThrow()))
            .collect(Collectors.joining(" "));
    Process shell = new ProcessBuilder("sh", "-e").redirectError(Redirect.INHERIT).start();
    try (Writer commands = shell.outputWriter(StandardCharsets.UTF_8)) {
      while (System.nanoTime() - endNanos < 0) {
        for (Signal signal : List.of(Signal.STOP, Signal.CONT)) {
          commands.write("kill -s %s %s\n".formatted(signal, processIds));
          commands.flush();
          Thread.sleep(HALF_CPU_TIME_SLICE);
        }
      }
    }
    if (shell.waitFor() != 0) {
      throw new IOException("cannot signal %s: one of them is not running".formatted(names));
    }
  }

  private void signalProcesses(List<String> names, Signal signal) throws IOException {
    for (String name : names) {
      if (!cluster.signalProcess(name, signal)) {
        throw new IOException("cannot send SIG%s to %s: it is not running".formatted(signal, name));
      }
    }
  }
}
