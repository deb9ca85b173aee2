package io.regionstore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.regionstore.coordination.CoordinatorMessages.DiskEpochRecord;
import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.coordination.DiskTasks.DiskTask;
import io.regionstore.runtime.StoreException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.commons.io.file.PathUtils;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeer.ZabState;
import org.apache.zookeeper.txn.CreateSessionTxn;
import org.apache.zookeeper.txn.DeleteTxn;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tree that lacks a record, in memory or on disk, replaces no data that verifies. */
class DivergedMemberTest extends EnsembleFixture {
  private static final int DIGEST_VERSION = 2;
  private static final String DIVERGED_REASON = "differ from the leader's";
  private static final String REFUSAL_REASON = "refuses the leader's snapshot";

  @BeforeEach
  void formEnsembleWithRecord() {
    // An election that a busy machine causes would change the leader.
    ensemble.setSetting(CoordinatorSettings.FAILURE_TIMEOUT, "5s");
    formEnsemble();
    createRecord("/record");
    assertRecovered("/record");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reloadsCorruptTreeFromOwnDisk(boolean isLeader) throws KeeperException {
    int divergedIndex = (ensemble.findLeader() + (isLeader ? 0 : 1)) % 3;

    ensemble.getTree(divergedIndex).deleteNode("/record", 0);

    assertThat(ensemble.hasRecord(divergedIndex, "/record")).isTrue();
    assertRecovered("/record");
  }

  /** No transaction precedes the member's start, so no digest has been compared. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void copiesNoCorruptTreeToEmptyOrLaggingMember(boolean isEmpty)
      throws IOException, KeeperException {
    int leaderIndex = ensemble.findLeader();
    int joiningIndex = (leaderIndex + 2) % 3;
    stopAndExclude(joiningIndex);
    exceedProposalCache();
    if (isEmpty) {
      ensemble.wipeDisk(joiningIndex);
    }
    ensemble.getTree(leaderIndex).deleteNode("/record", 0);

    ensemble.startMembers(joiningIndex);
    ensemble.waitUntilAllServe();
    createRecord("/last");

    assertRecovered("/record");
  }

  @Test
  void reloadsLeaderWhoseZnodeHasFlippedBit() {
    int leaderIndex = ensemble.findLeader();
    int joiningIndex = (leaderIndex + 2) % 3;
    stopAndExclude(joiningIndex);
    exceedProposalCache();
    ensemble.getTree(leaderIndex).getNode("/record").getData()[0] ^= 2;

    ensemble.startMembers(joiningIndex);

    assertRecovered("/record");
    assertThat(ensemble.getTree(leaderIndex).getNode("/record").getData()).containsExactly(1);
  }

  @Test
  void replacesSnapshotThatContradictsLastLogRecord() throws IOException {
    stopMembersWithEqualData();
    try (var disk = new StoppedDisk(2)) {
      disk.saveSnapshotWithoutRecord();
    }

    ensemble.startMembers(0, 1, 2);

    assertRecovered("/record", 2);
  }

  @Test
  void replacesDivergedDiskOnlyWithEmptyDirectory() throws IOException {
    restartWithDivergedDisks(Set.of(0));
    createRecord("/later");

    ensemble.waitUntilUnready(0, DIVERGED_REASON);
    ensemble.stopMembers(1, 2);
    ensemble.startMembers(1, 2);
    assertRecordExists("/record");
    assertThat(ensemble.hasRetiredData(0)).isFalse();
    ensemble.stopMembers(0);
    ensemble.wipeDisk(0);
    ensemble.startMembers(0);
    assertRecovered("/record");
  }

  @Test
  void keepsIntactDataAgainstDivergedMajority() throws IOException {
    restartWithDivergedDisks(Set.of(1, 2));
    createRecord("/last");
    ensemble.waitUntilUnready(0, DIVERGED_REASON);
    ensemble.stopMembers(0);
    exceedProposalCache();
    ensemble.startMembers(0);
    ensemble.waitUntilUnready(0, DIVERGED_REASON);

    ensemble.stopMembers(1, 2);
    Files.delete(ensemble.getDirectory(0).resolve("zookeeper/diverged"));
    declareLost("member-2");
    ensemble.wipeDisk(1);
    ensemble.startMembers(1);
    ensemble.waitUntilAllServe();
    ensemble.startMembers(2);

    assertRecovered("/record", 2);
  }

  @Test
  void copiesNoDivergedDiskToLaggingMember() throws IOException {
    stopBeforeUpgradeWithLaggingMember();
    try (var intactDisk = new StoppedDisk(1);
        var divergedDisk = new StoppedDisk(2)) {
      divergedDisk.saveSnapshotWithoutRecord();
      divergedDisk.logTransaction();
      intactDisk.logTransaction();
    }

    ensemble.startMembers(2, 1);
    ensemble.waitUntilAllServe();
    ensemble.startMembers(0);
    ensemble.waitUntilUnready(0, REFUSAL_REASON);
    // The first call of a client causes the first proposal.
    ensemble.replaceClient();
    assertThatThrownBy(() -> ensemble.call(store -> store.read("/record")))
        .hasCauseInstanceOf(StoreException.class);

    ensemble.waitUntilUnready(1, DIVERGED_REASON);
    ensemble.stopMembers(1);
    assertNotServing(0, 2);
    assertRecoveredWithoutMemberTwo();
  }

  /** The leader caches no proposal before its snapshot, so both followers are offered that. */
  @Test
  void copiesNoDivergedDiskWithLongestLog() throws IOException {
    stopBeforeUpgradeWithLaggingMember();
    try (var divergedDisk = new StoppedDisk(2)) {
      divergedDisk.saveSnapshotWithoutRecord();
      divergedDisk.logTransaction();
    }

    ensemble.startMembers(0, 2, 1);
    ensemble.replaceClient();

    ensemble.waitUntilUnready(0, REFUSAL_REASON);
    assertNotServing(0, 1, 2);
    ensemble.stopMembers(1);
    assertRecoveredWithoutMemberTwo();
  }

  @Test
  void keepsRecordsOfLaggingMemberIfOnlyOtherTreeHasDiverged() throws IOException {
    startDivergedLeaderBesideLaggingMemberAndEmptyDisk();

    ensemble.stopMembers(0, 1, 2);
    Path copy = ensemble.getDirectory(0).resolve("zookeeper.unconfirmed");
    for (int index = 0; index < 3; index++) {
      Path dataDirectory = ensemble.getDirectory(index).resolve("zookeeper");
      PathUtils.deleteDirectory(dataDirectory);
      PathUtils.copyDirectory(copy, dataDirectory);
      Files.delete(ensemble.getDirectory(index).resolve(DiskEpochFile.FILE_NAME));
    }
    ensemble.replaceClient();
    formEnsemble();

    assertRecovered("/record");
  }

  /** Two disks do not show which of them has diverged. */
  @Test
  @Tag("expected-failure")
  void servesRecordsOfLaggingMemberIfOnlyOtherTreeHasDiverged() throws IOException {
    startDivergedLeaderBesideLaggingMemberAndEmptyDisk();

    assertThat(ensemble.hasRecord(0, "/record")).isFalse();
  }

  private void startDivergedLeaderBesideLaggingMemberAndEmptyDisk() throws IOException {
    stopBeforeUpgradeWithLaggingMember();
    try (var divergedDisk = new StoppedDisk(2)) {
      divergedDisk.saveSnapshotWithoutRecord();
      divergedDisk.logTransaction();
    }
    ensemble.wipeDisk(1);

    ensemble.startMembers(0, 2, 1);

    assertRecovered("/later-0");
  }

  /** Under release 0.2.0, an intact follower logged the digests of a diverged leader. */
  @Test
  void copiesUnconfirmedTreeOnlyAfterUnloadableDiskIsEmptied() throws IOException {
    stopBeforeUpgradeWithLaggingMember();
    try (var disk = new StoppedDisk(1)) {
      disk.saveSnapshotWithoutRecord();
    }
    ensemble.startMembers(0, 1, 2);
    ensemble.waitUntilUnready(0, REFUSAL_REASON);
    assertThat(ensemble.hasRetiredData(1)).isFalse();

    ensemble.stopMembers(1);
    ensemble.wipeDisk(1);
    ensemble.startMembers(1);

    assertRecovered("/record");
  }

  @Test
  void copiesEqualTreesToLaggingMemberBeforeFirstCommit() throws IOException {
    stopBeforeUpgradeWithLaggingMember();

    ensemble.startMembers(0, 1, 2);

    assertRecovered("/later-0");
  }

  /** Neither restarted member can rule out a rollback of its disk without the absent one. */
  @Test
  @Tag("expected-failure")
  void servesAfterUpgradeWithOneLaggingAndOneAbsentMember() throws IOException {
    stopBeforeUpgradeWithLaggingMember();

    ensemble.startMembers(0, 2);

    ensemble.waitUntilAwaiting(0, "member-1");
    ensemble.waitUntilAwaiting(2, "member-1");
    assertNotServing(0, 2);
  }

  /**
   * An approval that is sampled during a connection could follow the removal of the sender's disk.
   */
  @Test
  void samplesSnapshotApprovalBeforeEachConnection() throws IOException {
    ensemble.setPinningEnabled(false);
    ensemble.stopMembers(0, 1, 2);
    formEnsemble();
    ensemble.stopMembers(0);
    exceedProposalCache();
    var refusalCount = new AtomicInteger();
    Supplier<DiskTask> checkFactory =
        () -> {
          // The approval arrives during the first connection, just before its snapshot is read.
          boolean isApproved =
              refusalCount.get() > 0
                  || (Thread.currentThread() instanceof GuardedPeer peer
                      && peer.getZabState() == ZabState.SYNCHRONIZATION);
          return () -> {
            if (!isApproved) {
              refusalCount.incrementAndGet();
              throw new IOException("the snapshot precedes its approval");
            }
          };
        };

    ensemble.runMemberWithSnapshotChecks(
        0,
        checkFactory,
        () -> await().atMost(Duration.ofSeconds(60)).until(() -> ensemble.isServing(0)));

    assertThat(refusalCount).hasValue(1);
  }

  @Test
  void copiesUnconfirmedTreeAfterDeclarationOfLoss() throws IOException {
    stopBeforeUpgradeWithLaggingMember();
    ensemble.startMembers(0, 2);

    declareLost("member-1");

    ensemble.waitUntilAllServe();
    assertThat(ensemble.hasRecord(0, "/later-0")).isTrue();
  }

  @Test
  void copiesConfirmedTreeBesideUnloadableDisk() throws IOException {
    stopWithLaggingMember();
    ensemble.updateDiskEpochs(0, DiskEpochRecord.Builder::clearHasVerifiedCommit);
    try (var disk = new StoppedDisk(1)) {
      disk.saveSnapshotWithoutRecord();
    }

    ensemble.startMembers(0, 1, 2);

    assertRecovered("/record", 1);
  }

  private void assertRecoveredWithoutMemberTwo() throws IOException {
    ensemble.stopMembers(2);
    ensemble.wipeDisk(2);
    Files.deleteIfExists(ensemble.getDirectory(1).resolve("zookeeper/diverged"));
    ensemble.startMembers(1, 2);
    assertRecovered("/record");
    assertRecordExists("/later-0");
  }

  /** Also closes the client, whose first call would cause a transaction. */
  private void stopBeforeUpgradeWithLaggingMember() throws IOException {
    stopWithLaggingMember();
    ensemble.closeClient();
    for (int index = 0; index < 3; index++) {
      ensemble.updateDiskEpochs(index, DiskEpochRecord.Builder::clearHasVerifiedCommit);
    }
  }

  /** Member 0 needs a snapshot. The others have equal logs, so member 2 is elected. */
  private void stopWithLaggingMember() throws IOException {
    stopAndExclude(0);
    exceedProposalCache();
    ensemble.stopMembers(2, 1);
    PathUtils.deleteDirectory(getZooKeeperDirectory(2));
    PathUtils.copyDirectory(getZooKeeperDirectory(1), getZooKeeperDirectory(2));
  }

  /** A member that lacks more transactions than the leader caches receives a snapshot. */
  private void exceedProposalCache() {
    for (int index = 0; index <= ZKDatabase.DEFAULT_COMMIT_LOG_COUNT; index++) {
      createRecord("/later-" + index);
    }
  }

  /** Member 0 has the lowest server id, so it does not win the next election. */
  private void stopMembersWithEqualData() throws IOException {
    ensemble.stopMembers(1, 2, 0);
    for (int index = 1; index < 3; index++) {
      PathUtils.deleteDirectory(getZooKeeperDirectory(index));
      PathUtils.copyDirectory(getZooKeeperDirectory(0), getZooKeeperDirectory(index));
    }
  }

  /** Every disk verifies, because its last transaction has the digest of its own tree. */
  private void restartWithDivergedDisks(Set<Integer> divergedIndexes) throws IOException {
    stopMembersWithEqualData();
    for (int index = 0; index < 3; index++) {
      try (var disk = new StoppedDisk(index)) {
        if (divergedIndexes.contains(index)) {
          disk.saveSnapshotWithoutRecord();
        }
        disk.logTransaction();
      }
    }
    ensemble.startMembers(0, 1, 2);
  }

  private final class StoppedDisk implements AutoCloseable {
    private final DataTree tree = new DataTree();
    private final ConcurrentHashMap<Long, Integer> sessions = new ConcurrentHashMap<>();
    private final FileTxnSnapLog files;
    private final long lastZxid;

    StoppedDisk(int index) throws IOException {
      File directory = ensemble.getDirectory(index).resolve("zookeeper").toFile();
      files = new FileTxnSnapLog(directory, directory);
      lastZxid = files.restore(tree, sessions, (_, _, _) -> {});
    }

    /** The snapshot is at the end of the log and has its own digest, as under release 0.2.0. */
    void saveSnapshotWithoutRecord() throws IOException {
      tree.processTxn(new TxnHeader(0, 0, lastZxid, 0, OpCode.delete), new DeleteTxn("/record"));
      files.save(tree, sessions, /* syncSnap= */ true);
    }

    void logTransaction() throws IOException {
      var header = new TxnHeader(1, 0, lastZxid + 1, 0, OpCode.createSession);
      var request =
          new Request(
              1, 0, OpCode.createSession, header, new CreateSessionTxn(10_000), lastZxid + 1);
      request.setTxnDigest(new TxnDigest(DIGEST_VERSION, tree.getTreeDigest()));
      files.append(request);
      files.commit();
    }

    @Override
    public void close() throws IOException {
      files.close();
    }
  }
}
