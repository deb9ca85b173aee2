package io.regionstore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.coordinator.DiskHook.Operation;
import io.regionstore.rpc.LocalPorts;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A member whose tree may differ from the committed one recovers before it serves again. */
class CoordinatorDiskFaultTest extends EnsembleFixture {
  @ParameterizedTest
  @EnumSource
  void recoversAfterAllDisksHaveFailed(Operation failingOperation) {
    formEnsembleWithRecord();
    DiskHook hook =
        operation -> {
          if (operation == failingOperation) {
            throw new IOException("injected failure of " + operation);
          }
        };
    List<SnapshotAwareTree> initialTrees = Stream.of(0, 1, 2).map(ensemble::getTree).toList();
    List.of(0, 1, 2).forEach(index -> ensemble.setDiskHook(index, hook));
    boolean isCreated =
        ensemble.call(store -> store.create("/unlogged", new byte[0]).exceptionally(_ -> false));
    assertThat(isCreated).isFalse();

    List.of(0, 1, 2).forEach(index -> ensemble.setDiskHook(index, DiskHook.NONE));
    createRecord("/later");
    ensemble.waitUntilAllServe();
    assertThat(initialTrees).anyMatch(SnapshotAwareTree::isDiscarded);
    ensemble.stopMembers(0, 1, 2);
    ensemble.startMembers(0, 1, 2);

    assertRecovered("/later");
    assertRecordExists("/record");
  }

  @Test
  void recoversFromTheSameTornRecordOnAllDisks() throws IOException {
    formEnsembleWithRecord();
    ensemble.stopMembers(0, 1, 2);
    for (int index = 0; index < 3; index++) {
      try (RandomAccessFile log = openAtEndOfLog(index)) {
        // The first and last pages of the record are on disk, and those between them are not.
        log.writeLong(0x1234_5678);
        log.writeInt(20_000);
        log.write(new byte[20_000]);
        log.write('B');
      }
    }

    ensemble.startMembers(0, 1, 2);

    assertRecovered("/record");
  }

  @Test
  void replacesALogThatIsDamagedBeforeASyncedRecord() throws IOException {
    formEnsembleWithRecord();
    long recordZxid = ensemble.getTree(2).getNode("/record").stat.getCzxid();
    ensemble.waitUntilStored(2, record -> record.getSyncedZxid() >= recordZxid);
    ensemble.stopMembers(2);
    try (RandomAccessFile log = openAtEndOfLog(2)) {
      log.seek(16);
      log.write(new byte[12]);
    }

    ensemble.startMembers(2);

    assertRecovered("/record", 2);
  }

  @Test
  void replacesAnUnreadableLog() throws IOException {
    formEnsembleWithRecord();
    ensemble.stopMembers(2);
    Path log = findNewestLog(2);
    // A read of a directory fails with an IOException, as that of a bad sector does.
    Files.delete(log);
    Files.createDirectory(log);

    ensemble.startMembers(2);

    assertRecovered("/record", 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void purgesSnapshotsThatFillTheDisk(boolean isRestarted) throws IOException {
    formEnsembleWithRecord();
    if (isRestarted) {
      ensemble.stopMembers(2);
    }
    Path directory = getZooKeeperDirectory(2);
    Path oldestSnapshot = directory.resolve("snapshot.0");
    for (int zxid = 1; zxid < 9; zxid++) {
      Files.copy(oldestSnapshot, directory.resolve("snapshot." + zxid));
    }
    ensemble.setDiskHook(
        2,
        _ -> {
          if (Files.exists(oldestSnapshot)) {
            throw new IOException("No space left on device");
          }
        });
    if (isRestarted) {
      ensemble.startMembers(2);
    }

    createRecord("/later");

    await().atMost(Duration.ofSeconds(60)).until(() -> Files.notExists(oldestSnapshot));
    assertRecovered("/later");
  }

  @Test
  void servesOnDiskThatIsTooSmallForFiveSnapshots() throws IOException {
    limitSnapshotCountOfMemberTwo(3);

    assertRecovered("/later");
  }

  @Test
  @Tag("expected-failure")
  void servesOnDiskThatIsTooSmallForThreeSnapshots() throws IOException {
    limitSnapshotCountOfMemberTwo(2);

    await().atMost(Duration.ofSeconds(60)).until(() -> countSnapshots(2) == 3);
    assertNotServing(2);
  }

  /** Restarts the member with five snapshots. Its writes fail while it has too many. */
  private void limitSnapshotCountOfMemberTwo(int maxSnapshotCount) throws IOException {
    formEnsembleWithRecord();
    ensemble.stopMembers(2);
    Path directory = getZooKeeperDirectory(2);
    for (int zxid = 1; zxid < 5; zxid++) {
      Files.copy(directory.resolve("snapshot.0"), directory.resolve("snapshot." + zxid));
    }
    ensemble.setDiskHook(
        2,
        _ -> {
          if (countSnapshots(2) > maxSnapshotCount) {
            throw new IOException("No space left on device");
          }
        });
    ensemble.startMembers(2);
    createRecord("/later");
  }

  private int countSnapshots(int index) {
    return getZooKeeperDirectory(index)
        .toFile()
        .list((_, name) -> name.startsWith("snapshot."))
        .length;
  }

  /** The restarted member cannot rule out a rollback of its disk without the hung one. */
  @Test
  @Tag("expected-failure")
  void servesAfterRestartBesideMemberWhoseDiskHangs() {
    ensemble.setPinningEnabled(false);
    formEnsembleWithRecord();
    var diskRecovery = new CompletableFuture<Void>();
    ensemble.setDiskHook(2, _ -> diskRecovery.join());
    try {
      ensemble.waitUntilUnready(2, "a write to its disk has not returned");
      ensemble.stopMembers(0);
      ensemble.startMembers(0);

      ensemble.waitUntilAwaiting(0, "member-2");
      assertNotServing(0);
    } finally {
      diskRecovery.complete(null);
    }
    assertRecovered("/record");
  }

  @Test
  void namesDiskErrorInUnreadyReason() {
    formEnsembleWithRecord();
    ensemble.setDiskHook(
        2,
        _ -> {
          throw new IOException("injected disk error");
        });
    createRecord("/later");

    ensemble.waitUntilUnready(2, "injected disk error");

    ensemble.setDiskHook(2, DiskHook.NONE);
    assertRecovered("/later");
  }

  @Test
  void deposesALeaderWhoseDiskHangs() {
    formEnsembleWithRecord();
    int hungIndex = ensemble.findLeader();
    var diskRecovery = new CompletableFuture<Void>();
    ensemble.setDiskHook(hungIndex, _ -> diskRecovery.join());
    try {
      createRecord("/later");
      ensemble.waitUntilUnready(hungIndex, "a write to its disk has not returned");
      int electionPort =
          new Ensemble(ensemble.getAddresses(), 0).getElectionAddress(hungIndex).port();
      await()
          .atMost(Duration.ofSeconds(60))
          .until(
              () ->
                  ensemble.findLeader() != hungIndex
                      && LocalPorts.findBindError(electionPort, electionPort + 1).isEmpty());
    } finally {
      diskRecovery.complete(null);
    }

    assertRecovered("/later");
  }

  @Test
  void replacesDataWhoseAcceptedEpochIsTooHigh() throws IOException {
    formEnsembleWithRecord();
    stopAndExclude(2);
    Files.writeString(getZooKeeperDirectory(2).resolve("acceptedEpoch"), "81");

    ensemble.startMembers(2);

    ensemble.waitUntilAllServe();
    assertThat(ensemble.hasRecord(2, "/record")).isTrue();
  }

  @Test
  void electsNoMemberWhoseCurrentEpochIsTooHigh() throws IOException {
    formEnsembleWithRecord();
    ensemble.stopMembers(2);
    createRecord("/later");
    ensemble.stopMembers(0, 1);
    Path directory = getZooKeeperDirectory(2);
    String lastEpoch = Files.readString(getZooKeeperDirectory(0).resolve("acceptedEpoch"));
    String nextEpoch = Long.toString(Long.parseLong(lastEpoch) + 1);
    // A member that was killed during an election has accepted an epoch that no leader started.
    Files.writeString(directory.resolve("acceptedEpoch"), nextEpoch);
    Files.writeString(directory.resolve("currentEpoch"), nextEpoch);

    ensemble.startMembers(0, 1, 2);

    assertRecordExists("/later");
    assertRecovered("/later", 2);
  }

  @Test
  void replacesDataWhoseDiskEpochFileIsUnreadable() throws IOException {
    formEnsembleWithRecord();
    ensemble.stopMembers(2);
    var _ = makeDiskEpochFileUnreadable(2);

    ensemble.startMembers(2);

    assertRecovered("/record", 2);
  }

  @Test
  void keepsDataOfMajorityWhoseDiskEpochFilesAreTemporarilyUnreadable() throws IOException {
    formEnsembleWithRecord();
    ensemble.stopMembers(0, 1, 2);
    List<Path> originalFiles =
        List.of(makeDiskEpochFileUnreadable(0), makeDiskEpochFileUnreadable(1));
    ensemble.startMembers(2);
    ensemble.beginMemberStarts(0, 1);
    assertNotServing(2);
    // A member that waits for its file can be stopped.
    ensemble.stopMembers(0);
    ensemble.beginMemberStarts(0);

    for (Path file : originalFiles) {
      Files.move(
          file, file.resolveSibling(DiskEpochFile.FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
    }

    assertRecovered("/record");
  }

  /** Returns the new path of the original file. */
  private Path makeDiskEpochFileUnreadable(int index) throws IOException {
    Path file = ensemble.getDirectory(index).resolve(DiskEpochFile.FILE_NAME);
    Path originalFile = Files.move(file, file.resolveSibling("original"));
    // A read through this link fails with an IOException, and a rename replaces the link.
    Files.createSymbolicLink(file, ensemble.getDirectory(index));
    return originalFile;
  }

  @Test
  void keepsDataAfterACrashBeforeTheEpochWasStored() throws IOException {
    formEnsembleWithRecord();
    SnapshotAwareTree tree = ensemble.getTree(2);
    ensemble.stopMembers(0, 1, 2);
    long loggedEpoch = ZxidUtils.getEpochFromZxid(tree.getLastAppliedZxid());
    Files.writeString(
        getZooKeeperDirectory(2).resolve("acceptedEpoch"), Long.toString(loggedEpoch + 1));
    Files.writeString(getZooKeeperDirectory(2).resolve("currentEpoch"), "0");

    ensemble.startMembers(0, 1, 2);

    assertRecovered("/record");
  }

  private void formEnsembleWithRecord() {
    // An election that a busy machine causes would write a snapshot.
    ensemble.setSetting(CoordinatorSettings.FAILURE_TIMEOUT, "5s");
    formEnsemble();
    createRecord("/record");
    assertRecovered("/record");
  }

  private Path findNewestLog(int index) {
    return List.of(FileTxnLog.getLogFiles(getZooKeeperDirectory(index).toFile().listFiles(), 0))
        .getLast()
        .toPath();
  }

  private RandomAccessFile openAtEndOfLog(int index) throws IOException {
    Path path = findNewestLog(index);
    var log = new RandomAccessFile(path.toFile(), "rw");
    log.seek(LogPrefix.scanFile(path, Long.MAX_VALUE).byteCount());
    return log;
  }
}
