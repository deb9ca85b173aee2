package io.regionstore.bench.local;

import io.regionstore.launcher.LocalCluster;
import io.regionstore.launcher.Polling;
import io.regionstore.launcher.Role;
import io.regionstore.launcher.RollingRestart;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The rolling restart that release 0.3.0 documents: after a file server, wait for the repair. */
final class ManualRestartSteps implements RollingRestart.Steps {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private final Build build;
  private final LocalCluster cluster;
  private final BuildDriver driver;
  private boolean awaitsRepair;

  ManualRestartSteps(Build build, LocalCluster cluster, BuildDriver driver) {
    this.build = build;
    this.cluster = cluster;
    this.driver = driver;
  }

  @Override
  public void waitUntilSafeToStop(String name) throws IOException {
    List<String> reasons =
        Polling.pollUntilEmpty(
            Build.RESTART_STEP_TIMEOUT,
            CHECK_INTERVAL,
            () ->
                awaitsRepair && !driver.isFullyReplicated()
                    ? List.of("files are under-replicated")
                    : List.of());
    if (!reasons.isEmpty()) {
      throw new IOException(
          "cannot stop %s after %d s: %s"
              .formatted(name, Build.RESTART_STEP_TIMEOUT.toSeconds(), reasons.getFirst()));
    }
  }

  @Override
  public void startProcess(String name) throws IOException {
    build.startProcesses(cluster);
    awaitsRepair = cluster.getProcessStatus(name).role() == Role.FILE_SERVER;
  }
}
