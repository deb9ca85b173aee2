package io.regionstore.coordination;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.regionstore.coordination.CoordinatorMessages.DiskEpochRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Two processes of member 2 with one address. The old one runs without its guard, as it does when
 * its network returns.
 */
class DuplicateMemberTest extends EnsembleFixture {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(5);

  @BeforeEach
  void saveAndStopMemberTwo() throws IOException {
    // With a timeout there is no pin, which would exclude the index of both processes.
    ensemble.setSetting(CoordinatorSettings.ABSENT_MEMBER_TIMEOUT, "600s");
    formEnsemble();
    createRecord("/record");
    ensemble.stopMembers(2);
    ensemble.saveDisk(2);
  }

  @Test
  void admitsNoReplacedProcessAsFollower() throws IOException {
    replaceDiskTwo();
    ensemble.stopMembers(2);
    ensemble.waitUntilAllServe();
    ensemble.restoreDisk(2);

    ensemble.runUnguardedMember(2, () -> assertNotServingFor(OBSERVATION_PERIOD, 2));
  }

  /** With the replacement's log and the highest server id, the old process wins the election. */
  @Test
  void followsNoReplacedProcess() throws IOException {
    replaceDiskTwo();
    ensemble.stopMembers(1);
    createRecord("/later");
    ensemble.stopMembers(2);
    ensemble.updateDiskEpochs(2, record -> record.clearIncarnation().clearKnownIncarnations());

    ensemble.runUnguardedMember(2, () -> assertNotServingFor(OBSERVATION_PERIOD, 0, 2));
  }

  @Test
  void startsReplacementOnlyAfterReplacedProcessHasLeft() throws IOException {
    ensemble.wipeDisk(2);
    ensemble.setDiskHook(
        2,
        _ -> {
          throw new IOException("injected failure that delays the renewal");
        });
    ensemble.startMembers(2);

    ensemble.runSavedMember(
        2,
        () -> {
          ensemble.waitUntilAllServe();
          ensemble.setDiskHook(2, DiskHook.NONE);
          ensemble.waitUntilUnready(2, "PUBLISHING");
          // A start of ZooKeeper would create the directory.
          await()
              .during(OBSERVATION_PERIOD)
              .atMost(OBSERVATION_PERIOD.multipliedBy(2))
              .until(() -> Files.notExists(getZooKeeperDirectory(2)));
        });

    assertRecovered("/record");
  }

  @Test
  void keepsReplacedProcessUnreadyUntilRestart() throws IOException {
    ensemble.startMembers(2);
    ensemble.waitUntilAllServe();
    ensemble.stopMembers(0);
    ensemble.updateDiskEpochs(0, record -> record.putKnownIncarnations(2, 1L << Integer.SIZE));

    ensemble.startMembers(0);

    ensemble.waitUntilUnready(2, "another process with its address has replaced it");
    assertRecordExists("/record");
    assertNotServing(2);
    ensemble.stopMembers(2);
    ensemble.startMembers(2);
    assertRecovered("/record", 2);
  }

  @Test
  void keepsReplacementDataAfterHigherDiskEpochOfReplacedProcess() throws IOException {
    replaceDiskTwo();
    DiskEpochRecord replacement = ensemble.readDiskEpochs(2);
    long oldDiskEpoch = replacement.getDiskEpoch() + 1_000_000;
    ensemble.stopMembers(2);
    ensemble.updateDiskEpochs(
        2,
        record ->
            record
                .clearIncarnation()
                .setDiskEpoch(oldDiskEpoch)
                .setKnownDiskEpochs(2, oldDiskEpoch));
    // The old process reports its disk epoch, and cannot renew its disk without a quorum.
    ensemble.stopMembers(1);
    ensemble.startMembers(2);
    ensemble.waitUntilAwaiting(2, "member-1");
    assertNotServing(2);
    ensemble.stopMembers(2);
    ensemble.updateDiskEpochs(
        2,
        record ->
            record
                .setIncarnation(replacement.getIncarnation())
                .setDiskEpoch(oldDiskEpoch - 1000)
                .setKnownDiskEpochs(2, oldDiskEpoch - 1000));

    ensemble.startMembers(1, 2);

    assertRecovered("/record");
  }

  /** See journal/replaced-coordinator-votes-beside-its-replacement.md. */
  @Test
  @Tag("expected-failure")
  void admitsNoProcessWhoseDirectoryCopyHasJoined() throws IOException {
    ensemble.startMembers(2);
    ensemble.waitUntilAllServe();
    ensemble.stopMembers(2);

    ensemble.runSavedMember(
        2,
        () -> {
          await().atMost(TIMEOUT).until(() -> ensemble.isServing(2));
          assertThatThrownBy(() -> assertThat(ensemble.isServing(2)).isFalse())
              .isInstanceOf(AssertionError.class);
        });
  }

  private void replaceDiskTwo() throws IOException {
    ensemble.wipeDisk(2);
    ensemble.startMembers(2);
    ensemble.waitUntilAllServe();
  }
}
