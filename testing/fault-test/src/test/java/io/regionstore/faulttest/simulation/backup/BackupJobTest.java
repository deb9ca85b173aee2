package io.regionstore.faulttest.simulation.backup;

import static io.regionstore.client.BackupOptions.DEFAULT;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.client.AsyncAdmin;
import io.regionstore.client.BackupInfo;
import io.regionstore.client.BackupJobInfo;
import io.regionstore.client.BackupOptions;
import io.regionstore.client.PruneResult;
import io.regionstore.client.UndoMode;
import io.regionstore.faulttest.simulation.GarbageInspector;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.faulttest.simulation.SimulatedObjectStore;
import io.regionstore.protocol.BackupManifest;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.FileChunks;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedProcess;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The jobs that the master and the region servers run on object storage. */
class BackupJobTest extends BackupFixture {
  private static final URI LOCATION = URI.create("s3://backups/table");
  private static final int REREAD_PERIOD = 50;

  private final SimulatedObjectStore objectStore = script.cluster.getObjectStore();
  private final AsyncAdmin admin = script.admin;

  BackupJobTest() {
    super(
        Map.of(
            "backup.reread-period",
            String.valueOf(REREAD_PERIOD),
            "master.max-heap-size",
            "60MiB"));
  }

  /** With {@link #SLOW}, two of the four files then finish before the others start. */
  @BeforeEach
  void useTwoRegionServers() {
    script.cluster.resizeRegionServers(2);
    script.simulation.runFor(Duration.ofSeconds(15));
  }

  @Test
  void restoresInAnotherClusterAndFromDownloadedDirectory() throws IOException {
    uploadBackup();
    ScriptedCluster target = startCluster(2);
    for (String key : objectStore.listKeys("")) {
      target.cluster.getObjectStore().putObject(key, objectStore.getBytes(key));
      Files.createDirectories(directory.resolve(key).getParent());
      Files.write(directory.resolve(key), objectStore.getBytes(key).toByteArray());
    }

    target.await(target.admin.restoreBackup(LOCATION, RESTORED, DEFAULT));

    assertThat(target.scanValues(RESTORED)).isEqualTo(expectedValues);
    assertThat(restoreAndScan(script)).isEqualTo(expectedValues);
    assertThat(createBackup().copiedBytes()).isZero();
  }

  @Test
  void readsUploadedDirectoryOnceAndReusesItsFiles() throws IOException {
    BackupInfo first = createBackup();
    for (Path path : listFiles("")) {
      if (Files.isRegularFile(path)) {
        objectStore.putObject(
            directory.relativize(path).toString(), ByteString.copyFrom(Files.readAllBytes(path)));
      }
    }

    assertThat(uploadBackup().copiedBytes()).isZero();
    assertThat(objectStore.drainReadFiles()).hasSize(first.fileCount());
    assertEachFileIsReadOncePerPeriod();
  }

  @Test
  void copiesOnlyNewFilesAndRereadsEachOncePerPeriod() {
    BackupInfo first = uploadBackup();
    script.put("e", "new");

    BackupInfo second = uploadBackup();

    assertThat(second.copiedBytes()).isPositive().isEqualTo(second.sizeBytes() - first.sizeBytes());
    assertEachFileIsReadOncePerPeriod();
  }

  @ParameterizedTest
  @ValueSource(strings = {"deleted", "overwritten", "corrupt"})
  void nextBackupReplacesDamagedObject(String defect) {
    uploadBackup();
    String key = objectStore.listKeys(".store").getFirst();
    int sizeBytes = objectStore.getBytes(key).size();
    switch (defect) {
      case "deleted" -> {
        objectStore.deleteObjects(List.of(key));
        assertFailure(admin.restoreBackup(LOCATION, RESTORED, DEFAULT), ErrorCode.CORRUPTED, key);
      }
      case "overwritten" -> objectStore.putObject(key, ByteString.copyFrom(new byte[sizeBytes]));
      default -> {
        objectStore.corruptSilently(key);
        assertFailure(admin.restoreBackup(LOCATION, RESTORED, DEFAULT), ErrorCode.CORRUPTED, key);
        assertFailure(admin.verifyBackups(LOCATION, DEFAULT), ErrorCode.CORRUPTED, key);
      }
    }

    assertThat(uploadBackup().copiedBytes()).isEqualTo(sizeBytes);

    assertThat(objectStore.listKeys(".store")).hasSize(4).doesNotContain(key);
    assertThat(script.await(admin.verifyBackups(LOCATION, DEFAULT))).hasSize(2);
    assertOnlyTables(TABLE);
  }

  @ParameterizedTest
  @EnumSource(Node.Role.class)
  void backupSurvivesItsClientAndItsTableAndPowerLoss(Node.Role role) {
    SimulatedProcess process = script.cluster.startClientProcess("command");
    var _ =
        script.cluster.createClient(process).getAsyncAdmin().createBackup(TABLE, LOCATION, SLOW);
    waitUntilCopied(2);
    List<String> earlierKeys = objectStore.listKeys(".store");

    process.kill();
    script.await(admin.dropTable(TABLE, UndoMode.PURGE));
    restartAfterPowerLoss(role);

    awaitSlowOperation(admin.awaitBackupJob(getLastJob().id(), (_, _) -> {}));
    assertThat(objectStore.listKeys(".store")).hasSize(4).containsAll(earlierKeys);
    assertOnlyTables();
    assertRestorable();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queuedBackupDoesNotCopyLaterTableOfSameName(boolean killsMaster) {
    for (int index = 0; index < 8; index++) {
      var _ = admin.createBackup(TABLE, URI.create("s3://backups/other-" + index), SLOW);
    }
    script.simulation.runFor(Duration.ofSeconds(2));
    CompletableFuture<BackupInfo> backup = admin.createBackup(TABLE, LOCATION, DEFAULT);
    script.simulation.runFor(Duration.ofSeconds(2));
    script.await(admin.dropTable(TABLE, UndoMode.PURGE));
    script.await(admin.createTable(ScriptedCluster.defineTable()));
    assertThat(backup).isNotDone();
    if (killsMaster) {
      script.cluster.getActiveMaster().getProcess().kill();
    }

    script.await(admin.cancelBackupJob(script.await(admin.listBackupJobs()).getFirst().id()));

    assertFailure(backup, ErrorCode.NOT_FOUND, "was dropped and created again");
    assertThat(uploadBackup().number()).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource(Node.Role.class)
  void restoreResumesItsBackupAfterPowerLoss(Node.Role role) {
    uploadBackup();
    CompletableFuture<BackupInfo> restore = admin.restoreBackup(LOCATION, RESTORED, SLOW);
    script.simulation.runFor(Duration.ofSeconds(5));
    List<String> earlierKeys = objectStore.drainReadFiles();
    script.put("e", "only in the second backup");
    uploadBackup();
    while (getRestoreFraction() < 0.85) {
      script.simulation.runFor(Duration.ofSeconds(5));
    }
    objectStore.drainReadFiles();

    restartAfterPowerLoss(role);

    assertThat(awaitSlowOperation(restore).number()).isEqualTo(1);
    assertThat(objectStore.drainReadFiles()).doesNotContainAnyElementsOf(earlierKeys);
    assertOnlyTables(TABLE, RESTORED);
    assertThat(script.scanValues(RESTORED)).isEqualTo(expectedValues);
  }

  @Test
  void failoverAfterManifestAddsNoSecondBackup() {
    Node master = script.cluster.getActiveMaster();
    runOnceAtRequest("COMMITTED manifest", () -> master.getProcess().kill());

    BackupInfo backup = uploadBackup();

    assertThat(master.getProcess().isAlive()).isFalse();
    assertThat(backup.copiedBytes()).isEqualTo(backup.sizeBytes());
    assertThat(script.await(admin.verifyBackups(LOCATION, DEFAULT))).hasSize(1);
    assertOnlyTables(TABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failoverAfterCreationOfTableCompletesRestore(boolean isBackupPruned) {
    uploadBackup();
    NetworkRule openings = script.countRequests(ClusterMethods.OPEN_REGIONS);
    CompletableFuture<BackupInfo> restore = admin.restoreBackup(LOCATION, RESTORED, DEFAULT);
    script.simulation.runUntil(() -> openings.getMatchCount() > 0, Duration.ofMinutes(1));
    if (isBackupPruned) {
      objectStore.deleteObjects(objectStore.listKeys(""));
    }

    script.cluster.getActiveMaster().getProcess().kill();

    awaitSlowOperation(restore);
    assertOnlyTables(TABLE, RESTORED);
    assertThat(script.scanValues(RESTORED)).isEqualTo(expectedValues);
  }

  @Test
  void restoreWritesAtMostTwoFilesPerFileServer() {
    script.cluster.resizeRegionServers(4);
    for (int index = 0; index < 12; index++) {
      script.splitAt("e" + index);
      script.put("e" + index, expectedValues.getFirst());
      script.await(admin.flushTable(TABLE));
    }
    uploadBackup();

    var _ = admin.restoreBackup(LOCATION, RESTORED, SLOW.withParallelism(4));
    script.simulation.runFor(Duration.ofSeconds(10));

    assertThat(objectStore.drainReadFiles())
        .hasSize(2 * script.cluster.getNodes(Node.Role.FILE_SERVER).size());
  }

  @Test
  void cancelledBackupLeavesNoManifestAndNextOneReusesItsFiles() {
    CompletableFuture<BackupInfo> backup = admin.createBackup(TABLE, LOCATION, SLOW);
    waitUntilCopied(2);
    String jobId = getLastJob().id();
    assertFailure(admin.createBackup(TABLE, LOCATION, DEFAULT), ErrorCode.ALREADY_EXISTS, jobId);
    assertFailure(admin.pruneBackups(LOCATION, 1, DEFAULT), ErrorCode.ALREADY_EXISTS, jobId);

    script.await(admin.cancelBackupJob(jobId));

    assertFailure(backup, ErrorCode.UNAVAILABLE, "was cancelled");
    script.simulation.runFor(Duration.ofSeconds(5));
    assertThat(objectStore.countIncompleteUploads()).isZero();
    assertOnlyTables(TABLE);
    BackupInfo resumed = uploadBackup();
    assertThat(resumed.number()).isEqualTo(1);
    assertThat((double) resumed.copiedBytes() / resumed.sizeBytes()).isBetween(0.4, 0.6);
  }

  @Test
  void cancelledRestoreLeavesNoTableAndNoFile() {
    uploadBackup();
    CompletableFuture<BackupInfo> restore =
        runPartially(options -> admin.restoreBackup(LOCATION, RESTORED, options));
    assertFailure(admin.pruneBackups(LOCATION, 1, DEFAULT), ErrorCode.ALREADY_EXISTS, "(restore)");

    script.await(admin.cancelBackupJob(getLastJob().id()));

    assertFailure(restore, ErrorCode.UNAVAILABLE, "was cancelled");
    assertOnlyTables(TABLE);
  }

  @Test
  void throttledJobBlocksNoOtherJob() {
    script.cluster.resizeRegionServers(1);
    script.simulation.runFor(Duration.ofSeconds(15));
    uploadBackup();
    var verification = admin.verifyBackups(LOCATION, SLOW.withParallelism(4));
    script.simulation.runFor(Duration.ofSeconds(5));

    script.simulation.await(
        admin.restoreBackup(LOCATION, RESTORED, DEFAULT), Duration.ofSeconds(30));

    assertThat(verification).isNotDone();
  }

  @Test
  void retriesOfRestoreLeaveNoFiles() {
    uploadBackup();
    var inspector = new GarbageInspector(script.cluster);
    long fileCount = inspector.countStoreFiles();
    failRequests("GET files/");
    var _ = admin.restoreBackup(LOCATION, RESTORED, DEFAULT);

    script.simulation.runFor(Duration.ofMinutes(5));

    // Each of the four files may have an attempt in progress.
    assertThat(inspector.countStoreFiles()).isLessThanOrEqualTo(fileCount + 4);
  }

  @Test
  void limitsRateOfWholeJob() {
    long startNanos = script.simulation.getNowNanos();

    BackupInfo backup =
        awaitSlowOperation(admin.createBackup(TABLE, LOCATION, SLOW.withParallelism(4)));

    double bytesPerSecond =
        1e9 * backup.sizeBytes() / (script.simulation.getNowNanos() - startNanos);
    assertThat(bytesPerSecond / SLOW.maxBytesPerSecond().orElseThrow()).isBetween(0.9, 1.02);
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 13})
  void failsOnlyAfterTenMinutesWithoutProgress(int outageMinutes) {
    CompletableFuture<BackupInfo> backup =
        admin.createBackup(TABLE, LOCATION, DEFAULT.withMaxBytesPerSecond(100_000));
    failRequests("PUT");
    script.simulation.runFor(Duration.ofMinutes(outageMinutes));
    assertThat(getLastJob().failureMessage().orElseThrow()).contains("SlowDown");
    objectStore.setRequestListener(_ -> {});

    if (outageMinutes < 10) {
      awaitSlowOperation(backup);
      assertRestorable();
    } else {
      assertFailure(backup, ErrorCode.UNAVAILABLE, "SlowDown");
      assertOnlyTables(TABLE);
    }
  }

  @Test
  void restoreSurvivesCredentialRotation() {
    uploadBackup();
    CompletableFuture<BackupInfo> restore = admin.restoreBackup(LOCATION, RESTORED, DEFAULT);
    denyRequests("GET files/");
    script.simulation.runFor(Duration.ofMinutes(2));
    assertThat(getLastJob().failureMessage().orElseThrow()).contains("InvalidAccessKeyId");

    objectStore.setRequestListener(_ -> {});

    awaitSlowOperation(restore);
    assertThat(script.scanValues(RESTORED)).isEqualTo(expectedValues);
  }

  @Test
  void newJobWithRejectedCredentialIsNotRetried() {
    denyRequests("");

    assertThat(
            script.simulation.awaitFailure(
                admin.createBackup(TABLE, LOCATION, DEFAULT), Duration.ofSeconds(5)))
        .hasMessageContaining("InvalidAccessKeyId");
  }

  @Test
  void runningVerificationReportsNoRetryForCorruptFile() {
    uploadBackup();
    objectStore.listKeys(".store").forEach(objectStore::corruptSilently);

    var _ = admin.verifyBackups(LOCATION, SLOW);
    script.simulation.runUntil(
        () -> objectStore.listKeys(".sum").size() < 4, Duration.ofMinutes(10));

    assertThat(getLastJob().state()).isEqualTo(BackupJobInfo.State.RUNNING);
    assertThat(getLastJob().failureMessage()).isEmpty();
  }

  @Test
  void rejectsWrongRequestsPromptly() {
    script.assertRejected(
        admin.createBackup(TABLE, URI.create("s3://other/table"), DEFAULT), "backup.destinations");
    script.assertRejected(admin.verifyBackups(Path.of("s3://backups/table"), DEFAULT), "as a URI");
    script.assertRejected(admin.createBackup("absent", LOCATION, DEFAULT), "'absent'");
    script.assertRejected(admin.restoreBackup(LOCATION, TABLE, DEFAULT), "already exists");
    script.assertRejected(admin.pruneBackups(LOCATION, 1, DEFAULT), "no complete backup");
    script.assertRejected(admin.cancelBackupJob(getLastJob().id()), "already ended");
    script.assertRejected(admin.cancelBackupJob("1"), "16 hexadecimal digits");
    assertThat(objectStore.listKeys("")).isEmpty();

    failRequests("");
    assertThat(
            script.simulation.awaitFailure(
                admin.createBackup(TABLE, LOCATION, DEFAULT), Duration.ofSeconds(20)))
        .hasMessageContaining("SlowDown");
  }

  @Test
  void jobThatStartsInOutageOfKnownLocationOutlastsIt() {
    uploadBackup();
    failRequests("");
    var backup = admin.createBackup(TABLE, LOCATION, DEFAULT);
    script.simulation.runFor(Duration.ofMinutes(3));
    objectStore.setRequestListener(_ -> {});

    assertThat(script.await(backup).number()).isEqualTo(2);
  }

  @Test
  void pruningSurvivesFailoverAndKeepsNeededFiles() {
    List<String> expectedKeys = uploadTwoDisjointBackups();
    Node master = script.cluster.getActiveMaster();
    runOnceAtRequest("DELETED files", () -> master.getProcess().kill());

    PruneResult result = script.await(admin.pruneBackups(LOCATION, 1, DEFAULT));

    assertThat(result.keptBackups()).extracting(BackupInfo::number).containsExactly(2);
    assertThat(objectStore.listKeys(".store")).isEqualTo(expectedKeys);
    assertThat(objectStore.listKeys(".sum")).hasSameSizeAs(expectedKeys);
    assertThat(result.removedBackupCount()).isEqualTo(1);
    assertThat(result.removedFileCount()).isEqualTo(4);
    assertRestorable();
  }

  @Test
  void pruningRemovesNothingIfNewestBackupIsDamaged() {
    String key = uploadTwoDisjointBackups().getFirst();
    objectStore.putObject(key, ByteString.copyFrom(new byte[objectStore.getBytes(key).size()]));

    assertFailure(admin.pruneBackups(LOCATION, 1, DEFAULT), ErrorCode.CORRUPTED, key);

    assertThat(script.await(admin.verifyBackups(LOCATION, DEFAULT.withNumber(1)))).hasSize(1);
  }

  @Test
  void pruningRemovesNothingIfNewestBackupIsCorruptUnderItsEntityTag() {
    String key = uploadTwoDisjointBackups().getFirst();
    objectStore.corruptSilently(key);

    assertFailure(admin.pruneBackups(LOCATION, 1, DEFAULT), ErrorCode.CORRUPTED, key);

    assertThat(script.await(admin.verifyBackups(LOCATION, DEFAULT.withNumber(1)))).hasSize(1);
  }

  @Test
  void verificationReportsThatItCannotDeleteChecksumRecord() {
    uploadBackup();
    objectStore.corruptSilently(objectStore.listKeys(".store").getFirst());
    denyRequests("DELETE");

    assertFailure(
        admin.verifyBackups(LOCATION, DEFAULT),
        ErrorCode.CORRUPTED,
        "could not delete its checksum record");
  }

  @Test
  void nextBackupReplacesObjectThatVerificationCannotRead() {
    uploadBackup();
    String key = objectStore.listKeys(".store").getFirst();
    failRequests("GET " + key);
    var _ = admin.verifyBackups(LOCATION, DEFAULT);
    script.simulation.runFor(Duration.ofMinutes(1));
    script.await(admin.cancelBackupJob(getLastJob().id()));

    uploadBackup();

    assertThat(objectStore.listKeys(".store")).hasSize(4).doesNotContain(key);
    assertRestorable();
  }

  @Test
  void pruningThatFailsAfterItsFirstDeletionHasUnknownOutcome() {
    List<String> keys = uploadTwoDisjointBackups();
    runOnceAtRequest(
        "DELETED manifest",
        () -> {
          objectStore.deleteObjects(keys);
          script.cluster.getActiveMaster().getProcess().kill();
        });

    assertFailure(
        admin.pruneBackups(LOCATION, 1, DEFAULT), ErrorCode.OUTCOME_UNKNOWN, "is missing");
  }

  @Test
  void retriesAfterOutageThatFollowsFirstResponse() {
    failRequests("LOCK");
    CompletableFuture<BackupInfo> backup = admin.createBackup(TABLE, LOCATION, DEFAULT);
    script.simulation.runFor(Duration.ofMinutes(2));
    objectStore.setRequestListener(_ -> {});

    awaitSlowOperation(backup);
    assertRestorable();
  }

  @Test
  void jobsNearFileLimitRunOneAtATime() {
    uploadBackup();
    // Over half of the limit of 60 MiB / 3,000.
    int missingFileCount = 15_000;
    var part = BackupManifest.newBuilder();
    for (int index = 0; index < missingFileCount; index++) {
      part.addFilesBuilder().setFileId(index);
    }
    ByteString manifest = objectStore.getBytes("manifest-000001");
    ByteString payload =
        manifest.substring(0, manifest.size() - Integer.BYTES).concat(part.build().toByteString());
    objectStore.putObject(
        "manifest-000001",
        payload.concat(
            ByteString.copyFrom(
                ByteBuffer.allocate(Integer.BYTES)
                    .putInt(FileChunks.computeChecksum(payload))
                    .array())));

    var verifications =
        Stream.generate(() -> admin.verifyBackups(LOCATION, SLOW)).limit(3).toList();
    script.simulation.runFor(Duration.ofSeconds(30));

    assertThat(script.await(admin.listBackupJobs()))
        .filteredOn(job -> job.state() == BackupJobInfo.State.RUNNING && job.totalBytes() > 0)
        .hasSize(1);
    verifications.forEach(
        verification -> assertFailure(verification, ErrorCode.CORRUPTED, missingFileCount + " of"));
  }

  @Test
  void backupThatLostItsLockCopiesPrunedFileAgain() {
    CompletableFuture<BackupInfo> backup = admin.createBackup(TABLE, LOCATION, SLOW);
    waitUntilCopied(1);

    // Another cluster takes the lock, and prunes the file, which no manifest lists yet.
    var _ = objectStore.acquireLock(1);
    objectStore.deleteObjects(objectStore.listKeys(""));

    awaitSlowOperation(backup);
    assertRestorable();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void restoresEveryRowAfterSplitsAndCrashesDuringBothJobs(long seed) {
    var random = new Random(seed);
    BackupOptions options = DEFAULT.withMaxBytesPerSecond(4 << 10);

    injectFaultsUntilDone(admin.createBackup(TABLE, LOCATION, options), random);
    injectFaultsUntilDone(admin.restoreBackup(LOCATION, RESTORED, options), random);

    assertOnlyTables(TABLE, RESTORED);
    assertThat(script.scanValues(RESTORED)).isEqualTo(expectedValues);
  }

  private void injectFaultsUntilDone(CompletableFuture<BackupInfo> job, Random random) {
    List<Node> nodes = script.cluster.getNodes();
    for (int faultCount = 0; faultCount < 30 && !job.isDone(); faultCount++) {
      script.splitAt("b" + random.nextInt());
      script.simulation.runFor(Duration.ofMillis(random.nextInt(8_000)));
      SimulatedProcess process = nodes.get(random.nextInt(nodes.size())).getProcess();
      if (random.nextBoolean()) {
        process.kill();
      } else {
        process.pause();
      }
      script.simulation.runFor(Duration.ofMillis(random.nextInt(8_000)));
      script.cluster.healAll();
    }
    awaitSlowOperation(job);
  }

  private BackupInfo uploadBackup() {
    return script.await(admin.createBackup(TABLE, LOCATION, DEFAULT));
  }

  /** Returns the keys of the second backup's files. */
  private List<String> uploadTwoDisjointBackups() {
    uploadBackup();
    List<String> oldKeys = objectStore.listKeys(".store");
    script.await(admin.compactTable(TABLE));
    uploadBackup();
    return objectStore.listKeys(".store").stream().filter(key -> !oldKeys.contains(key)).toList();
  }

  private void assertEachFileIsReadOncePerPeriod() {
    objectStore.drainReadFiles();
    for (int index = 0; index < REREAD_PERIOD; index++) {
      assertThat(uploadBackup().copiedBytes()).isZero();
    }
    assertThat(objectStore.drainReadFiles())
        .containsExactlyInAnyOrderElementsOf(objectStore.listKeys(".store"));
  }

  private void assertRestorable() {
    script.await(admin.restoreBackup(LOCATION, RESTORED, DEFAULT));
    assertThat(script.scanValues(RESTORED)).isEqualTo(expectedValues);
  }

  private BackupJobInfo getLastJob() {
    return script.await(admin.listBackupJobs()).getLast();
  }

  private double getRestoreFraction() {
    BackupJobInfo restore =
        script.await(admin.listBackupJobs()).stream()
            .filter(job -> job.state() == BackupJobInfo.State.RUNNING)
            .findAny()
            .orElseThrow();
    return (double) restore.completedBytes() / restore.totalBytes();
  }

  private void waitUntilCopied(int fileCount) {
    script.simulation.runUntil(
        () -> objectStore.listKeys(".sum").size() >= fileCount, Duration.ofMinutes(10));
  }

  private void denyRequests(String prefix) {
    failRequests(prefix, ErrorCode.PERMISSION_DENIED, "InvalidAccessKeyId");
  }

  private void failRequests(String prefix) {
    failRequests(prefix, ErrorCode.UNAVAILABLE, "SlowDown");
  }

  private void failRequests(String prefix, ErrorCode code, String message) {
    objectStore.setRequestListener(
        request -> {
          if (request.startsWith(prefix)) {
            throw new StoreException(code, message);
          }
        });
  }

  private void runOnceAtRequest(String prefix, Runnable action) {
    objectStore.setRequestListener(
        request -> {
          if (request.startsWith(prefix)) {
            objectStore.setRequestListener(_ -> {});
            action.run();
          }
        });
  }
}
