package io.regionstore.bench.local;

import io.regionstore.launcher.LocalCluster;
import java.io.IOException;

/** The build of regionstore that is measured: its launcher, its servers and its client. */
public sealed interface Build permits OwnBuild, OtherBuild {
  /** Starts the processes that are not running, and waits until the cluster serves. */
  void startProcesses(LocalCluster cluster) throws IOException;

  BuildDriver connectDriver(LocalCluster cluster);
}
