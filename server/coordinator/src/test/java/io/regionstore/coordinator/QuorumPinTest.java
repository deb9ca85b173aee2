package io.regionstore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.coordination.CoordinatorMessages.DiskEpochRecord;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuorumPinTest extends EnsembleFixture {
  @Test
  void restartsAPinnedQuorumWithoutTheAbsentMember() {
    formEnsemble();
    createRecord("/record");
    stopAndExclude(2);
    ensemble.stopMembers(0);
    ensemble.startMembers(0);
    createRecord("/later");
    ensemble.stopMembers(0, 1);
    ensemble.startMembers(0, 1);
    assertRecordExists("/record");
    assertRecordExists("/later");
  }

  @Test
  void restartsAPinnedQuorumWhoseEpochHasNoTransaction() {
    formEnsemble();
    stopAndExclude(2);
    ensemble.stopMembers(0, 1);
    ensemble.startMembers(0, 1);
    createRecord("/record");
    assertRecordExists("/record");
  }

  @Test
  void restartsThreePinnedMembersOfFive() {
    formEnsembleOfFive();
    createRecord("/record");
    stopAndExclude(3, 4);
    ensemble.stopMembers(0, 1, 2);
    ensemble.startMembers(0, 1, 2);
    assertRecordExists("/record");

    // Two of the three suffice to release their pins.
    ensemble.stopMembers(0);
    ensemble.startMembers(3, 4);
    ensemble.waitUntilAllServe();
    assertRecordExists("/record");
  }

  @Test
  void keepsARecordAcrossARollbackInAPinnedQuorum() throws IOException {
    formEnsemble();
    ensemble.stopMembers(0);
    saveDiskTwoAndCreateRecord();
    ensemble.restoreZooKeeperData(2);
    ensemble.startMembers(1, 2);
    ensemble.waitUntilAllServe();
    assertThat(ensemble.hasRecord(2, "/record")).isTrue();
  }

  @Test
  void waitsIfNoLogReachesThePinnedPosition() throws IOException {
    formEnsemble();
    ensemble.stopMembers(0, 2);
    ensemble.saveDisk(0);
    ensemble.saveDisk(2);
    ensemble.startMembers(0, 2);
    ensemble.waitUntilAllServe();
    createRecord("/record");
    stopAndExclude(1);
    ensemble.stopMembers(0, 2);
    // Member 0 represents a follower that lags, and member 2 for a rolled-back leader.
    ensemble.restoreZooKeeperData(0);
    ensemble.restoreZooKeeperData(2);
    assertMemberTwoSynchronizesBeforeVoting();
  }

  @Test
  void waitsIfOnlyOneMemberHasThePin() {
    ensemble.startMembers(1, 2);
    ensemble.setPinningEnabled(false);
    ensemble.startMembers(0);
    ensemble.setPinningEnabled(true);
    ensemble.waitUntilAllServe();
    ensemble.stopMembers(1);
    ensemble.waitUntilStored(2, DiskEpochRecord::hasPin);
    ensemble.stopMembers(2);
    ensemble.startMembers(2);
    assertNotServing(0, 2);
    ensemble.waitUntilAwaiting(2, "member-1");
  }

  @Test
  void waitsAfterARollbackToAPinThatWasReleased() throws IOException {
    formEnsemble();
    stopAndExclude(1);
    ensemble.stopMembers(0, 2);
    ensemble.saveDisk(2);
    ensemble.startMembers(0, 1, 2);
    ensemble.waitUntilAllServe();
    createRecordWithoutMemberZero();
    ensemble.restoreDisk(2);
    assertMemberTwoSynchronizesBeforeVoting();
  }

  /** With equal logs, the member with the higher index is elected. */
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0"})
  void neitherLeadsNorFollowsAnExcludedMember(int excludedIndex, int pinnedIndex)
      throws IOException {
    formEnsemble();
    stopAndExclude(excludedIndex);
    ensemble.stopMembers(2);
    ensemble.runUnguardedMember(excludedIndex, () -> assertNotServing(0, 1));
  }

  @Test
  void keepsThePinUntilTheAbsentPinnedPeerIsDeclaredLost() throws IOException {
    formEnsemble();
    stopAndExclude(0);
    ensemble.stopMembers(2);
    // Member 0 publishes a new disk epoch, as it would after a pause.
    long nextDiskEpoch = ensemble.readDiskEpochs(0).getDiskEpoch() + 1;
    ensemble.updateDiskEpochs(
        0, record -> record.setDiskEpoch(nextDiskEpoch).setKnownDiskEpochs(0, nextDiskEpoch));
    ensemble.startMembers(0);
    ensemble.waitUntilAwaiting(1, "member-2");
    assertNotServing(0, 1);
    ensemble.stopMembers(0);
    ensemble.runUnguardedMember(0, () -> assertNotServing(0, 1));
    assertThat(ensemble.readDiskEpochs(1).hasPin()).isTrue();

    ensemble.startMembers(0);
    declareLost("member-2");
    ensemble.waitUntilAllServe();
  }
}
