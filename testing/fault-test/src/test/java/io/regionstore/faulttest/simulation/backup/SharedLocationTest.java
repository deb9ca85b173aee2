package io.regionstore.faulttest.simulation.backup;

import static io.regionstore.client.BackupOptions.DEFAULT;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.client.AsyncAdmin;
import io.regionstore.client.BackupInfo;
import io.regionstore.client.OperatorClient;
import io.regionstore.client.UndoMode;
import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.DeploymentCheck;
import io.regionstore.coordination.DeploymentRecord;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.faulttest.simulation.SimulatedObjectStore;
import io.regionstore.protocol.BackupJobId;
import io.regionstore.protocol.BackupJobSpec;
import io.regionstore.protocol.BackupJobStatus;
import io.regionstore.protocol.BackupMethods;
import io.regionstore.protocol.BeginBackupRequest;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two clusters with default settings use one location, with outages, late requests and defects. */
class SharedLocationTest extends BackupFixture {
  private static final URI LOCATION = URI.create("s3://backups/table");
  private static final long JOB_ID = 7;
  private static final List<String> OUTAGE_TRIGGERS =
      List.of(
          "PUT manifest",
          "PUT files",
          "DELETE manifest",
          "DELETE files",
          "LIST files",
          "GET files");

  private final ScriptedCluster standby = startCluster(2);
  private final SimulatedObjectStore objectStore = script.cluster.getObjectStore();
  private final SimulatedObjectStore standbyStore = standby.cluster.getObjectStore();

  @BeforeEach
  void shareLocation() {
    standbyStore.shareLocation(objectStore);
  }

  /** The clusters run in alternate turns, and each table holds the index of its cluster's turn. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void newestBackupAlwaysRestoresAndHasLatestSnapshot(long seed) {
    var random = new Random(seed);
    ScriptedCluster auditor = startCluster(3);
    auditor.cluster.getObjectStore().shareLocation(objectStore);
    List<ScriptedCluster> clusters = List.of(script, standby);
    script.put("turn", "0");
    standby.put("turn", "1");
    uploadBackup(script);
    var jobs =
        new ArrayList<CompletableFuture<?>>(
            List.of(CompletableFuture.completedFuture(0), CompletableFuture.completedFuture(0)));
    int newestTurn = 0;
    for (int turn = 0; turn < 80; turn++) {
      ScriptedCluster current = clusters.get(turn % 2);
      SimulatedObjectStore store = current.cluster.getObjectStore();
      if (!store.isDisconnected() || random.nextInt(3) == 0) {
        store.reconnect();
      }
      if (jobs.get(turn % 2).isDone()) {
        String trigger = OUTAGE_TRIGGERS.get(random.nextInt(OUTAGE_TRIGGERS.size()));
        store.disconnectAt(request -> request.startsWith(trigger));
        jobs.set(
            turn % 2,
            random.nextInt(3) == 0
                ? current.admin.pruneBackups(LOCATION, 1, DEFAULT)
                : current.admin.createBackup(TABLE, LOCATION, DEFAULT));
      }
      current.simulation.runFor(Duration.ofSeconds(4));
      current.put("turn", String.valueOf(turn + 2));

      int restoredTurn = Integer.parseInt(restoreNewestBackup(auditor).getLast());
      // A snapshot at the end of a turn may have the value for the next one.
      assertThat(restoredTurn).isGreaterThanOrEqualTo(newestTurn - 1);
      newestTurn = Math.max(newestTurn, restoredTurn);
    }
    assertThat(newestTurn).isGreaterThan(40);
  }

  @Test
  void resumedBackupFailsAfterLaterBackupOfOtherCluster() {
    CompletableFuture<BackupInfo> backup = interruptBackupAt("PUT files");
    standby.put("e", "later");
    uploadBackup(standby);

    objectStore.reconnect();

    assertFailure(backup, ErrorCode.OUTCOME_UNKNOWN, "another job added backup 1");
    assertThat(restoreNewestBackup(standby)).containsExactly("later");
  }

  /**
   * A pruning also resumes after each return to a copy of the cluster in which it is unfinished.
   */
  @Test
  void resumedPruningCountsNoLaterBackup() {
    uploadBackup(script);
    uploadBackup(script);
    objectStore.disconnectAt(request -> request.startsWith("GET files"));
    var pruning = script.admin.pruneBackups(LOCATION, 1, DEFAULT);
    script.simulation.runUntil(objectStore::isDisconnected, Duration.ofMinutes(1));
    uploadBackup(standby);
    uploadBackup(standby);

    objectStore.reconnect();
    awaitSlowOperation(pruning);

    assertThat(standby.await(standby.admin.verifyBackups(LOCATION, DEFAULT)))
        .extracting(BackupInfo::number)
        .containsExactly(2, 3, 4);
  }

  /** The lock of a full store can return to a pruning, so this backup appears without taking it. */
  @Test
  void pruningKeepsBackupThatFollowedItsListing() {
    uploadBackup(script);
    standby.put("e", "later");
    uploadBackup(standby);
    ByteString laterManifest = objectStore.getBytes("manifest-000002");
    objectStore.deleteObjects(List.of("manifest-000002"));
    objectStore.setRequestListener(
        request -> {
          if (request.startsWith("LIST files")) {
            objectStore.putObject("manifest-000002", laterManifest);
          }
        });

    awaitSlowOperation(script.admin.pruneBackups(LOCATION, 7, DEFAULT));

    assertThat(restoreNewestBackup(standby)).containsExactly("later");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readerContinuesWithCopiesThatBackupHasReplaced(boolean isRestore) {
    uploadBackup(script);
    CompletableFuture<?> reader =
        isRestore
            ? standby.admin.restoreBackup(LOCATION, RESTORED, SLOW)
            : standby.admin.verifyBackups(LOCATION, SLOW);
    standby.simulation.runFor(Duration.ofSeconds(10));
    List<String> oldKeys = objectStore.listKeys(".store");
    objectStore.setRequestListener(
        request -> {
          if (oldKeys.contains(request.replace("GET ", ""))) {
            throw new StoreException(ErrorCode.UNAVAILABLE, "SlowDown");
          }
        });

    uploadBackup(script);

    assertThat(objectStore.listKeys(".store")).doesNotContainAnyElementsOf(oldKeys);
    standby.simulation.await(reader, Duration.ofMinutes(10));
  }

  @Test
  void restoreContinuesAfterDeletionOfCopyThatItsListingPreferred() {
    uploadBackup(script);
    String key = objectStore.listKeys(".store").getFirst();
    String oldKey = key.replaceFirst("[0-9a-f]{16}\\.store", "ffffffffffffffff.store");
    for (String copiedKey : objectStore.listKeys("")) {
      if (copiedKey.startsWith(key)) {
        objectStore.putObject(copiedKey.replace(key, oldKey), objectStore.getBytes(copiedKey));
      }
    }
    standbyStore.setRequestListener(
        request -> {
          if (request.equals("GET " + oldKey)) {
            objectStore.deleteObjects(List.of(oldKey));
          }
        });

    assertThat(restoreNewestBackup(standby)).isEqualTo(expectedValues);
    assertThat(objectStore.listKeys(oldKey)).isEmpty();
  }

  @Test
  void jobKeepsSnapshotThatPrecedesItsReservation() {
    uploadBackup(script);
    takeSnapshotOfJob();
    script.await(script.table.deleteRow("a"));

    assertThat(runJobWithSnapshot().getState()).isEqualTo(BackupJobStatus.State.SUCCEEDED);
    assertThat(restoreNewestBackup(standby)).isEqualTo(expectedValues);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jobWithoutReservationFailsAfterBackupThatMayBeLater(boolean isOfOtherCluster) {
    takeSnapshotOfJob();
    uploadBackup(isOfOtherCluster ? standby : script);

    assertThat(runJobWithSnapshot().getFailure().getMessage()).contains("may have later rows");
    assertThat(objectStore.listKeys("manifest-000002")).isEmpty();
  }

  @Test
  void manifestInTransitDoesNotFollowPruningOfItsFiles() {
    uploadBackup(standby);
    CompletableFuture<BackupInfo> backup = interruptBackupAt("PUT manifest");
    standby.await(standby.admin.pruneBackups(LOCATION, 7, DEFAULT));

    objectStore.reconnect();

    assertThat(restoreNewestBackup(standby)).isEmpty();
    assertThat(awaitSlowOperation(backup).number()).isEqualTo(2);
    assertThat(restoreNewestBackup(standby)).isEqualTo(expectedValues);
  }

  @Test
  void deletionInTransitRemovesNoFileOfLaterBackupInUploadedDirectory() throws IOException {
    script.await(script.admin.createSnapshot(TABLE, "earlier"));
    createBackup();
    script.await(script.admin.compactTable(TABLE));
    createBackup();
    for (Path path : listFiles("")) {
      if (Files.isRegularFile(path)) {
        objectStore.putObject(
            directory.relativize(path).toString(), ByteString.copyFrom(Files.readAllBytes(path)));
      }
    }
    standbyStore.disconnectAt(request -> request.startsWith("DELETE files"));
    var _ = standby.admin.pruneBackups(LOCATION, 1, DEFAULT);
    standby.simulation.runUntil(standbyStore::isDisconnected, Duration.ofMinutes(1));
    script.await(script.admin.dropTable(TABLE, UndoMode.PURGE));
    script.await(script.admin.cloneSnapshot("earlier", TABLE));
    uploadBackup(script);

    standbyStore.reconnect();

    assertThat(restoreNewestBackup(script)).isEqualTo(expectedValues);
  }

  @Test
  void deletionInTransitRemovesNoCopyWhoseChecksumRecordArrivedLate() {
    uploadBackup(standby);
    objectStore.disconnectAt(request -> request.startsWith("PUT") && request.endsWith(".sum"));
    var _ = script.admin.createBackup(TABLE, LOCATION, DEFAULT);
    script.simulation.runUntil(objectStore::isDisconnected, Duration.ofMinutes(1));
    script.await(
        script.admin.cancelBackupJob(script.await(script.admin.listBackupJobs()).getLast().id()));
    script.simulation.runFor(Duration.ofSeconds(10));
    standbyStore.disconnectAt(request -> request.startsWith("DELETE files"));
    var _ = standby.admin.pruneBackups(LOCATION, 7, DEFAULT);
    standby.simulation.runUntil(standbyStore::isDisconnected, Duration.ofMinutes(1));
    objectStore.reconnect();
    uploadBackup(script);

    standbyStore.reconnect();

    assertThat(restoreNewestBackup(script)).isEqualTo(expectedValues);
    script.await(script.admin.pruneBackups(LOCATION, 1, DEFAULT));
    standby.simulation.runFor(Duration.ofSeconds(10));
    assertThat(objectStore.listKeys("")).noneMatch(key -> key.startsWith("deletion-"));
  }

  @Test
  void copyOfClusterResumesNoJobOfOriginal() {
    var _ = interruptBackupAt("PUT files");
    CoordinationStore store =
        script.cluster.startClientProcess("editor").getContext().coordinationStore();
    byte[] record = DeploymentRecord.newBuilder().setDeploymentId(2).build().toByteArray();
    assertThat(script.await(store.compareAndSet(DeploymentCheck.PATH, 0, record))).isTrue();
    script.cluster.getNodes().forEach(Node::losePower);
    objectStore.reconnect();
    var requests = new ArrayList<String>();
    objectStore.setRequestListener(requests::add);

    script.cluster.healAll();
    script.simulation.runFor(Duration.ofSeconds(40));

    assertThat(requests).isEmpty();
    AsyncAdmin admin = script.createClient().getAsyncAdmin();
    assertThat(script.await(admin.listBackupJobs()))
        .singleElement()
        .asString()
        .contains("is a copy");
    assertThat(script.await(admin.createBackup(TABLE, LOCATION, DEFAULT)).number()).isEqualTo(1);
  }

  @Test
  void readerAcquiresLockAfterFirstAttemptHasFailed() {
    uploadBackup(script);
    var lockRequestCount = new AtomicInteger();
    standbyStore.setRequestListener(
        request -> {
          if (request.equals("LOCK") && lockRequestCount.incrementAndGet() == 1) {
            throw new StoreException(ErrorCode.UNAVAILABLE, "SlowDown");
          }
        });

    var _ = standby.admin.restoreBackup(LOCATION, RESTORED, SLOW);
    standby.simulation.runFor(Duration.ofSeconds(15));

    assertThat(lockRequestCount).hasValueGreaterThan(1);
  }

  /** A lock of the simulated store never waits, so the test checks which locks the job examines. */
  @Test
  void pruningExaminesReaderThatStartsDuringWaitForDeadReader() {
    uploadBackup(script);
    String deadKey = "reader-0000000000000001";
    String laterKey = "reader-0000000000000002";
    objectStore.putObject(deadKey, ByteString.EMPTY);
    objectStore.setRequestListener(
        request -> {
          if (request.equals("DELETE " + deadKey)) {
            objectStore.putObject(laterKey, ByteString.EMPTY);
          }
        });

    script.await(script.admin.pruneBackups(LOCATION, 1, DEFAULT));

    assertThat(objectStore.listKeys("")).doesNotContain(deadKey, laterKey);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupReplacesDefectiveObjectWithoutVerification(boolean isReadable) {
    uploadBackup(script);
    String key = objectStore.listKeys(".store").getFirst();
    objectStore.corruptSilently(key);
    objectStore.setRequestListener(
        request -> {
          if (!isReadable && request.equals("GET " + key)) {
            throw new StoreException(ErrorCode.UNAVAILABLE, "InternalError");
          }
        });

    uploadBackup(script);

    assertThat(restoreNewestBackup(script)).isEqualTo(expectedValues);
  }

  private CompletableFuture<BackupInfo> interruptBackupAt(String requestPrefix) {
    objectStore.disconnectAt(request -> request.startsWith(requestPrefix));
    CompletableFuture<BackupInfo> backup = script.admin.createBackup(TABLE, LOCATION, DEFAULT);
    script.simulation.runUntil(objectStore::isDisconnected, Duration.ofMinutes(1));
    script.simulation.runFor(Duration.ofSeconds(1));
    return backup;
  }

  /** As a master of 0.4.0 does, which reserves no number first. */
  private void takeSnapshotOfJob() {
    callMaster(
        BackupMethods.BEGIN_BACKUP,
        BeginBackupRequest.newBuilder().setRequestId(JOB_ID).setTableName(TABLE).build());
    script.simulation.runFor(Duration.ofSeconds(1));
  }

  private BackupJobStatus runJobWithSnapshot() {
    callMaster(
        BackupMethods.START_JOB,
        BackupJobSpec.newBuilder()
            .setJobId(JOB_ID)
            .setLocation(LOCATION.toString())
            .setTableName(TABLE)
            .setParallelism(1)
            .build());
    script.simulation.runFor(Duration.ofSeconds(10));
    return callMaster(BackupMethods.GET_JOB, BackupJobId.newBuilder().setJobId(JOB_ID).build());
  }

  private <Q, R> R callMaster(RpcMethod<Q, R> method, Q request) {
    return script.await(
        OperatorClient.fromClient(script.createClient())
            .callMaster(method, request, /* isWrite= */ true));
  }

  private static void uploadBackup(ScriptedCluster source) {
    source.await(source.admin.createBackup(TABLE, LOCATION, DEFAULT));
  }

  private static List<String> restoreNewestBackup(ScriptedCluster target) {
    target.await(target.admin.restoreBackup(LOCATION, RESTORED, DEFAULT));
    List<String> values = target.scanValues(RESTORED);
    target.await(target.admin.dropTable(RESTORED, UndoMode.PURGE));
    return values;
  }
}
