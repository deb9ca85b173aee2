package io.regionstore.faulttest;

import io.regionstore.client.CheckResult;
import io.regionstore.client.OperatorClient;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.ReplicationEndpoint;
import io.regionstore.faulttest.history.Event;
import io.regionstore.faulttest.history.History;
import io.regionstore.faulttest.history.Workload;
import io.regionstore.launcher.Polling;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** A recording workload on a new table of a real cluster. Methods block. */
final class WorkloadRun {
  /** What follows the table. Each value includes the earlier ones. */
  enum Followers {
    NONE,
    CHANGE_STREAM,
    /** In the same cluster, so that every fault hits both sides. */
    REPLICA
  }

  private static final Duration CHANGE_RETENTION = Duration.ofDays(30);

  /** The first copy then meets existing rows and running writes. */
  private static final Duration REPLICA_START_DELAY = Duration.ofSeconds(2);

  private static final int CLIENT_COUNT = 4;
  private static final int KEY_COUNT = 20_000;
  private static final long MAX_REGION_SIZE_BYTES = 256 << 10;
  private static final Duration OPERATION_INTERVAL = Duration.ofMillis(15);
  private static final Duration SPLIT_INTERVAL = Duration.ofMillis(100);
  private static final Duration SNAPSHOT_INTERVAL = Duration.ofSeconds(5);
  private static final Duration POLLING_TIMEOUT = Duration.ofMinutes(2);

  /** One client has this timeout, so that faults produce rejections and unknown outcomes. */
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(700);

  private final ClientRuntime runtime;
  private final History history;
  private final Workload workload;
  private final Followers followers;
  private final RegionStoreClient observer;

  WorkloadRun(ClientRuntime runtime, History history, String tableName, Followers followers) {
    this.runtime = runtime;
    this.followers = followers;
    this.history = history;
    this.observer = runtime.createClient();
    this.workload =
        new Workload(
            new Workload.Options(tableName, KEY_COUNT, OPERATION_INTERVAL, SPLIT_INTERVAL),
            history);
  }

  void start() throws InterruptedException {
    runtime
        .getAdmin()
        .createTable(
            workload
                .defineTable()
                .withMaxRegionSize(MAX_REGION_SIZE_BYTES)
                .withChangeRetention(
                    followers == Followers.NONE ? Duration.ZERO : CHANGE_RETENTION));
    runtime.getAdmin().createTable(workload.defineExpiryTable());
    Environment environment = runtime.getEnvironment();
    if (followers != Followers.NONE) {
      runtime.callOnLoop(() -> workload.startConsumer(environment, runtime.createClient())).join();
    }
    environment
        .getEventLoop()
        .execute(
            () -> {
              workload.startClient(environment, runtime.createClient(SHORT_TIMEOUT));
              for (int index = 1; index < CLIENT_COUNT; index++) {
                workload.startClient(environment, runtime.createClient());
              }
              workload.startExpiryChecks(environment, runtime.createClient());
              workload.startAdmin(environment, runtime.createClient());
              workload.startSnapshots(environment, runtime.createClient(), SNAPSHOT_INTERVAL);
            });
    if (followers == Followers.REPLICA) {
      Thread.sleep(REPLICA_START_DELAY);
      startReplica();
    }
  }

  private void startReplica() {
    String tableName = workload.defineTable().name();
    OperatorClient client = OperatorClient.fromClient(runtime.createClient());
    var replica = new ReplicationEndpoint(client, runtime.getSeeds(), tableName + "-replica");
    new ReplicationEndpoint(client, runtime.getSeeds(), tableName)
        .createReplica(replica, new SplittableRandom().nextLong() | 1)
        .join();
    Environment environment = runtime.getEnvironment();
    environment
        .getEventLoop()
        .execute(() -> workload.startReplicaChecks(environment, client, replica.tableName()));
  }

  /** Starts to measure the time until the cluster has settled, and returns at once. */
  CompletableFuture<Boolean> measureSettling() {
    return runtime.callOnLoop(() -> workload.awaitSettled(runtime.getEnvironment(), observer));
  }

  /**
   * Waits until the running workload has recorded an acknowledged merge and range delete, or
   * throws. The faults of a short run can fail or delay all earlier attempts.
   */
  void awaitMergeAndRangeDelete() {
    awaitAcknowledged(Event.MergeRequest.class, Event.MergeRequest::isAcknowledged);
    awaitAcknowledged(
        Event.RangeDelete.class, delete -> delete.outcome() == Event.Outcome.ACKNOWLEDGED);
  }

  private <T extends Event> void awaitAcknowledged(Class<T> type, Predicate<T> isAcknowledged) {
    if (!Polling.waitUntil(
        POLLING_TIMEOUT,
        () -> History.selectEvents(history.getEvents(), type).stream().anyMatch(isAcknowledged))) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "no %s was acknowledged within %d s of the last round of faults"
              .formatted(type.getSimpleName(), POLLING_TIMEOUT.toSeconds()));
    }
  }

  void stop() {
    runtime.callOnLoop(workload::stop).join();
  }

  /** Waits until repair and garbage collection have no work left, or throws. */
  void awaitCleanup() {
    if (!Polling.waitUntil(POLLING_TIMEOUT, () -> isClean(runtime.getAdmin().checkCluster()))) {
      CheckResult result = runtime.getAdmin().checkCluster();
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "under_replicated_files=%d and garbage_files=%d after %d s: %s"
              .formatted(
                  result.underReplicatedFiles(),
                  result.garbageFiles(),
                  POLLING_TIMEOUT.toSeconds(),
                  String.join("; ", result.pendingFiles())));
    }
  }

  private static boolean isClean(CheckResult result) {
    return result.underReplicatedFiles() == 0 && result.garbageFiles() == 0;
  }

  void auditTable() {
    measureSettling().join();
    runtime.callOnLoop(() -> workload.auditTable(runtime.getEnvironment(), observer)).join();
  }
}
