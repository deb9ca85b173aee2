package io.regionstore.launcher;

import static io.regionstore.launcher.WarmupCluster.FAMILY;
import static io.regionstore.launcher.WarmupCluster.TABLE;

import io.regionstore.client.Admin;
import io.regionstore.client.AsyncAdmin;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.rpc.LocalPorts;
import io.regionstore.runtime.Futures;
import io.regionstore.storage.StorageSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The run from which the JVMs of a temporary cluster record an {@link AotCache}: a restart of all
 * processes under load, requests, splits, moves and compactions, the loss of one process of each
 * role, and the return of those processes.
 */
final class AotTraining {
  private static final String TRAINED_REGION_SERVER = "region-server-1";
  private static final String LOST_REGION_SERVER = "region-server-2";
  private static final String LOST_FILE_SERVER = "file-server-3";

  private static final int BACKLOG_BATCHES_PER_STEP = 2;

  /** On busy CPUs, a failover can take longer than the default timeout. */
  private static final Duration OPERATION_TIMEOUT = Duration.ofMinutes(2);

  private final LocalCluster cluster;
  private final int stepCount;
  private int moveCount;

  /** {@code stepCount} is the length of each of the three phases of the workload. */
  AotTraining(LocalCluster cluster, int stepCount) {
    this.cluster = cluster;
    this.stepCount = stepCount;
  }

  /** Starts the cluster, and returns one process of each role that has run since the restart. */
  List<ProcessStatus> runTraining(List<String> jvmOptions) throws IOException {
    cluster.start(
        new ClusterOptions()
            .setBasePort(LocalPorts.reserveBlock())
            // A second server could get all logs of the restart.
            .setRegionServerCount(1)
            .setFileServerCount(3)
            .addGateway()
            .setJvmOptions(List.of("-XX:TieredStopAtLevel=1"))
            // The profiles would otherwise include the simulated network and disks.
            .putSetting(ServerSettings.WARMUP_ENABLED.key(), "false")
            .putSetting(ServerSettings.STOP_TIMEOUT.key(), "1s")
            // The cache's disk may have less free space than the default reserve.
            .putSetting(FileServiceSettings.RESERVED_SPACE.key(), "16MiB")
            .putSetting(RegionSettings.MEMTABLE_MEMORY.key(), "128MiB")
            .putSetting(StorageSettings.BLOCK_CACHE_SIZE.key(), "32MiB"));
    try (var client =
        RegionStoreClient.connect(
            cluster.createClientOptions().withOperationTimeout(OPERATION_TIMEOUT))) {
      AsyncAdmin admin = client.getAsyncAdmin();
      var workload =
          new SampleWorkload(admin, client.getAsyncTable(TABLE), CompletableFuture::join, 1);
      workload.createTable(/* hasSeriesIndex= */ true);
      int backlogBatchCount = BACKLOG_BATCHES_PER_STEP * stepCount;
      workload.sendRequests(backlogBatchCount).join(); // The restart replays these rows.
      cluster.stop();
      CompletableFuture<Void> restartBacklog = workload.sendRequests(backlogBatchCount);
      cluster.start(new ClusterOptions().setJvmOptions(jvmOptions));
      restartBacklog.join();
      cluster.start(new ClusterOptions().setRegionServerCount(2));
      deposeActiveMaster(client.getAdmin());
      workload.runSteps(stepCount, () -> moveNextRegion(admin));

      List<String> lostNames = selectLostNames(client.getAdmin().getClusterStatus().masterName());
      workload.sendRequests(backlogBatchCount).join(); // The successor recovers these rows.
      // Some of these are durable and unacknowledged, so their retries are duplicates.
      CompletableFuture<Void> interrupted = workload.sendRequests(backlogBatchCount);
      cluster.signalProcess(LOST_REGION_SERVER, Signal.STOP);
      CompletableFuture<Void> backlog =
          CompletableFuture.allOf(interrupted, workload.sendRequests(backlogBatchCount));
      for (String name : lostNames) {
        cluster.signalProcess(name, Signal.KILL);
      }
      backlog.join();
      workload.runSteps(stepCount, Futures::completedVoid);
      for (String name : List.of(LOST_FILE_SERVER, LOST_REGION_SERVER)) {
        cluster.startProcess(name);
      }
      client.getTable(TABLE).increment("counter", FAMILY, "count", 1);
      workload.runSteps(stepCount, () -> moveNextRegion(admin));
      return Stream.of(Role.values())
          .map(role -> selectProcess(role, process -> !lostNames.contains(process.name())))
          .toList();
    }
  }

  /** The master that has loaded the metadata from its files then also takes over as a standby. */
  private void deposeActiveMaster(Admin admin) throws IOException {
    String name = admin.getClusterStatus().masterName();
    cluster.signalProcess(name, Signal.STOP);
    admin.getClusterStatus(); // Only the successor can respond.
    cluster.signalProcess(name, Signal.CONT);
  }

  private List<String> selectLostNames(String activeMasterName) {
    return List.of(
        LOST_REGION_SERVER,
        LOST_FILE_SERVER,
        activeMasterName,
        selectProcess(Role.COORDINATOR, _ -> true).name());
  }

  /** Prefers the leader among coordinators. */
  private ProcessStatus selectProcess(Role role, Predicate<ProcessStatus> condition) {
    return cluster.listProcesses().stream()
        .filter(process -> process.role() == role && condition.test(process))
        .max(
            Comparator.comparing(
                process ->
                    role == Role.COORDINATOR && ProcessQueries.isLeadingCoordinator(process)))
        .orElseThrow();
  }

  /** Ignores a failure, since the target may be starting, or have been declared dead. */
  private CompletableFuture<Void> moveNextRegion(AsyncAdmin admin) {
    int moveIndex = moveCount++;
    return Futures.awaitEnd(
        admin
            .listRegions(TABLE)
            .thenApply(regions -> regions.get(moveIndex % regions.size()))
            .thenCompose(
                region ->
                    admin.moveRegion(
                        region.id(),
                        region.serverName().equals(TRAINED_REGION_SERVER)
                            ? LOST_REGION_SERVER
                            : TRAINED_REGION_SERVER)));
  }
}
