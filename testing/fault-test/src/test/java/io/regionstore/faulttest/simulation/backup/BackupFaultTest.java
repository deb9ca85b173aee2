package io.regionstore.faulttest.simulation.backup;

import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.BackupInfo;
import io.regionstore.client.BackupOptions;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.SnapshotInfo;
import io.regionstore.client.UndoMode;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.BackupMethods;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Backups and restores whose client or servers fail. */
class BackupFaultTest extends BackupFixture {
  private final SimulatedProcess process = script.cluster.startClientProcess("command");
  private final RegionStoreClient client = script.cluster.createClient(process);

  @Test
  void resumesInterruptedBackupAndDropsItsSnapshot() throws IOException {
    CompletableFuture<BackupInfo> interrupted = startPartialBackup();
    client.close();
    assertFailure(interrupted, ErrorCode.UNAVAILABLE, "the client is closed");
    assertFailure(
        script.admin.restoreBackup(directory, RESTORED, SLOW),
        ErrorCode.NOT_FOUND,
        "no complete backup");
    assertThat(script.await(script.admin.listSnapshots()))
        .extracting(SnapshotInfo::cause)
        .containsExactly(SnapshotInfo.Cause.BACKUP);
    assertOnlyTables(TABLE);

    BackupInfo resumed = createBackup();

    assertThat((double) resumed.copiedBytes() / resumed.sizeBytes()).isBetween(0.4, 0.6);
    assertThat(listFiles(".tmp")).isEmpty();
    assertThat(restoreAndScan(script)).isEqualTo(expectedValues);
  }

  @Test
  void killedRestoreLeavesNoTableAndNoFile() {
    var _ = startPartialRestore();
    assertThat(script.await(script.admin.checkCluster()).violations()).isEmpty();

    process.kill();

    assertOnlyTables(TABLE);
  }

  @Test
  void restoresWaitWhileAllServersHaveTheirMaximumOfUploads() {
    createBackup();
    List<String> tableNames =
        IntStream.range(0, 5 * script.cluster.getNodes(Node.Role.REGION_SERVER).size())
            .mapToObj(index -> RESTORED + index)
            .toList();

    awaitSlowOperation(
        Futures.awaitAll(
            tableNames.stream()
                .map(name -> script.admin.restoreBackup(directory, name, SLOW.withParallelism(4)))
                .toList()));

    tableNames.forEach(name -> assertThat(script.scanValues(name)).isEqualTo(expectedValues));
  }

  @Test
  void cancelledRestoreStopsWaitingForAnUpload() {
    createBackup();
    int restoreCount = 4 * script.cluster.getNodes(Node.Role.REGION_SERVER).size();
    for (int index = 0; index < restoreCount; index++) {
      var _ = script.admin.restoreBackup(directory, RESTORED + index, SLOW.withParallelism(4));
    }
    script.simulation.runFor(Duration.ofSeconds(5));
    CompletableFuture<BackupInfo> restore = script.admin.restoreBackup(directory, RESTORED, SLOW);
    script.simulation.runFor(Duration.ofSeconds(5));
    NetworkRule creations = script.countRequests(BackupMethods.CREATE_RESTORE_FILE);
    script.simulation.runFor(Duration.ofSeconds(5));

    restore.cancel(true);
    script.simulation.runFor(Duration.ofSeconds(2));
    int creationCount = creations.getMatchCount();
    script.simulation.runFor(Duration.ofSeconds(10));

    assertThat(creations.getMatchCount()).isPositive().isEqualTo(creationCount);
  }

  @Test
  void restoreFailsAfterItsLeaseHasExpired() {
    CompletableFuture<BackupInfo> restore = startPartialRestore();
    process.pause();
    script.simulation.runFor(Duration.ofMinutes(2));
    process.resume();

    assertFailure(restore, ErrorCode.NOT_FOUND, "has no snapshot");
    assertOnlyTables(TABLE);
  }

  @ParameterizedTest
  @EnumSource(Node.Role.class)
  void backupSurvivesDropOfTableAndPowerLoss(Node.Role role) {
    CompletableFuture<BackupInfo> backup = startPartialBackup();
    script.await(script.admin.dropTable(TABLE, UndoMode.PURGE));

    restartAfterPowerLoss(role);

    awaitSlowOperation(backup);
    assertOnlyTables();
    assertThat(restoreAndScan(script)).isEqualTo(expectedValues);
  }

  @ParameterizedTest
  @EnumSource(Node.Role.class)
  void restoreSurvivesPowerLoss(Node.Role role) {
    CompletableFuture<BackupInfo> restore = startPartialRestore();

    restartAfterPowerLoss(role);

    assertRestored(restore);
  }

  @Test
  void restoreSurvivesTwoShortOutagesDuringOneFile() {
    createBackup();
    var completedBytes = new AtomicLong();
    CompletableFuture<BackupInfo> restore =
        client
            .getAsyncAdmin()
            .restoreBackup(
                directory,
                RESTORED,
                SLOW.withProgressListener((completed, _) -> completedBytes.set(completed)));

    for (int outageIndex = 0; outageIndex < 2; outageIndex++) {
      // The first file has over 40,000 bytes, and these take longer than the operation timeout.
      script.simulation.runUntil(() -> completedBytes.get() > 35_000, Duration.ofMinutes(2));
      restartAfterPowerLoss(Node.Role.REGION_SERVER);
      script.simulation.runUntil(() -> completedBytes.get() < 10_000, Duration.ofMinutes(2));
    }

    assertRestored(restore);
  }

  @Test
  void pauseOfTheMastersDoesNotCountAgainstALease() {
    CompletableFuture<BackupInfo> restore = startPartialRestore();

    process.pause();
    script.cluster.getNodes(Node.Role.MASTER).forEach(node -> node.getProcess().pause());
    script.simulation.runFor(Duration.ofSeconds(62));
    script.cluster.getNodes(Node.Role.MASTER).forEach(node -> node.getProcess().resume());
    script.simulation.runFor(Duration.ofSeconds(2));
    process.resume();

    assertRestored(restore);
  }

  @Test
  void restoreRepeatsRequestsWhoseRepliesAreLost() {
    createBackup();
    List<NetworkRule> rules =
        Stream.of(
                BackupMethods.BEGIN_RESTORE,
                BackupMethods.CREATE_RESTORE_FILE,
                BackupMethods.APPEND_RESTORE_FILE,
                BackupMethods.ADD_RESTORE_REGIONS,
                AdminMethods.CLONE_SNAPSHOT)
            .map(
                method ->
                    script
                        .simulation
                        .getNetwork()
                        .dropMessages(NetworkRule.matchReplies(method))
                        .limitTo(1))
            .toList();

    CompletableFuture<BackupInfo> restore =
        client.getAsyncAdmin().restoreBackup(directory, RESTORED, BackupOptions.DEFAULT);
    for (NetworkRule rule : rules) {
      script.simulation.runUntil(() -> rule.getMatchCount() > 0, Duration.ofMinutes(1));
      script.simulation.getNetwork().breakConnections(process.getAddress());
    }

    assertRestored(restore);
  }

  private CompletableFuture<BackupInfo> startPartialBackup() {
    return runPartially(options -> client.getAsyncAdmin().createBackup(TABLE, directory, options));
  }

  private CompletableFuture<BackupInfo> startPartialRestore() {
    createBackup();
    return runPartially(
        options -> client.getAsyncAdmin().restoreBackup(directory, RESTORED, options));
  }

  private void assertRestored(CompletableFuture<BackupInfo> restore) {
    awaitSlowOperation(restore);
    assertOnlyTables(TABLE, RESTORED);
    assertThat(script.scanValues(RESTORED)).isEqualTo(expectedValues);
  }
}
