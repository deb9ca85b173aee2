package io.regionstore.bench.local;

import io.regionstore.bench.RegionStoreDriver;
import io.regionstore.launcher.ClusterOptions;
import io.regionstore.launcher.LocalCluster;
import io.regionstore.launcher.RollingRestart;
import java.io.IOException;
import java.util.function.Consumer;

/** The build that runs the benchmark. */
public record OwnBuild() implements Build {
  @Override
  public void startProcesses(LocalCluster cluster) throws IOException {
    cluster.start(new ClusterOptions());
  }

  @Override
  public void runRollingRestart(LocalCluster cluster, Consumer<String> stepListener)
      throws IOException {
    new RollingRestart(cluster, RESTART_STEP_TIMEOUT, stepListener).restartProcesses();
  }

  @Override
  public BuildDriver connectDriver(LocalCluster cluster) {
    return new RegionStoreDriver(cluster.createClientOptions());
  }
}
