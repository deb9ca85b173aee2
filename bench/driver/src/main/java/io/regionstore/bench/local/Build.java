package io.regionstore.bench.local;

import io.regionstore.launcher.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;

/** The build of regionstore that is measured: its launcher, its servers and its client. */
public sealed interface Build permits OwnBuild, OtherBuild {
  Duration RESTART_STEP_TIMEOUT = Duration.ofMinutes(5);

  /** Starts the processes that are not running, and waits until the cluster serves. */
  void startProcesses(LocalCluster cluster) throws IOException;

  /** Restarts every process by the build's documented procedure. */
  void runRollingRestart(LocalCluster cluster, Consumer<String> stepListener) throws IOException;

  BuildDriver connectDriver(LocalCluster cluster);
}
