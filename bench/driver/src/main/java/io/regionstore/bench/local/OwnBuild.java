package io.regionstore.bench.local;

import io.regionstore.bench.RegionStoreDriver;
import io.regionstore.launcher.ClusterOptions;
import io.regionstore.launcher.LocalCluster;
import java.io.IOException;

/** The build that runs the benchmark. */
public record OwnBuild() implements Build {
  @Override
  public void startProcesses(LocalCluster cluster) throws IOException {
    cluster.start(new ClusterOptions());
  }

  @Override
  public BuildDriver connectDriver(LocalCluster cluster) {
    return new RegionStoreDriver(cluster.createClientOptions());
  }
}
