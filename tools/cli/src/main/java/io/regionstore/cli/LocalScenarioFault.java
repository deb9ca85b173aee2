package io.regionstore.cli;

import io.regionstore.launcher.ClusterOptions;
import io.regionstore.launcher.LocalCluster;
import io.regionstore.launcher.Signal;
import io.regionstore.workload.Scenario;
import io.regionstore.workload.ScenarioFault;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Causes the fault of {@code scenario} by signals to the processes of a local cluster. */
record LocalScenarioFault(Scenario scenario, LocalCluster cluster) implements ScenarioFault {
  private static final List<String> REGION_SERVER = List.of("region-server-1");
  private static final List<String> MACHINE =
      List.of("region-server-1", "file-server-1", "master-1", "coordinator-1");
  private static final Duration SLOW_SERVER_PAUSE_TIME = Duration.ofMillis(300);
  private static final Duration SLOW_SERVER_RUN_TIME = Duration.ofMillis(100);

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

  private void signalProcesses(List<String> names, Signal signal) throws IOException {
    for (String name : names) {
      if (!cluster.signalProcess(name, signal)) {
        throw new IOException("cannot send SIG%s to %s: it is not running".formatted(signal, name));
      }
    }
  }
}
