package io.regionstore.bench.controlplane;

import io.regionstore.launcher.LocalCluster;
import io.regionstore.launcher.Polling;
import io.regionstore.launcher.ProcessQueries;
import io.regionstore.launcher.ProcessStatus;
import io.regionstore.launcher.Role;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Restarts and observes the masters and coordinators of a local cluster. Its methods block. */
record ControlPlaneProcesses(LocalCluster cluster, long regionCount, long fileCount) {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final long BASE_HEAP_BYTES = 768 << 20;
  private static final long MASTER_HEAP_BYTES_PER_FILE = 1_400;
  private static final long MASTER_HEAP_BYTES_PER_REGION = 6_000;
  private static final long COORDINATOR_HEAP_BYTES_PER_FILE = 700;

  List<ProcessStatus> listProcesses(Role role) {
    return cluster.listProcesses().stream().filter(process -> process.role() == role).toList();
  }

  /** Starts {@code process} with a heap for all files, and the other options of a deployment. */
  void startProcess(ProcessStatus process) throws IOException {
    waitUntil(
        "the exit of " + process.name(),
        () -> !cluster.getProcessStatus(process.name()).isRunning());
    boolean isMaster = process.role() == Role.MASTER;
    cluster.startProcess(
        process.name(),
        "-Xmx"
            + ((BASE_HEAP_BYTES
                    + (isMaster ? regionCount * MASTER_HEAP_BYTES_PER_REGION : 0)
                    + fileCount
                        * (isMaster ? MASTER_HEAP_BYTES_PER_FILE : COORDINATOR_HEAP_BYTES_PER_FILE))
                >> 20)
            + "m",
        "-XX:ActiveProcessorCount=" + Math.min(8, Runtime.getRuntime().availableProcessors()),
        "-XX:TieredStopAtLevel=" + (isMaster ? 4 : 1),
        "-XX:-UseSerialGC",
        "-XX:+UseG1GC",
        "-XX:MaxGCPauseMillis=10",
        "-XX:MaxNewSize=512m");
  }

  /** Returns the value of a metric without labels, or NaN if {@code process} does not report it. */
  double readMetric(ProcessStatus process, String name) {
    String prefix = "regionstore_" + name + " ";
    return ProcessQueries.scrapeMetrics(process, TIMEOUT).stream()
        .filter(line -> line.startsWith(prefix))
        .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
        .findAny()
        .orElse(Double.NaN);
  }

  void awaitStandby() {
    waitUntil(
        "a standby's copy of the metadata",
        () ->
            listProcesses(Role.MASTER).stream()
                .anyMatch(master -> readMetric(master, "master_following") == 1));
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    if (!Polling.waitUntil(TIMEOUT, condition)) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE, "%s took over %d s".formatted(description, TIMEOUT.toSeconds()));
    }
  }
}
