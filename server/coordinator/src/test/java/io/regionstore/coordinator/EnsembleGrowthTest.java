package io.regionstore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.coordination.CoordinatorMessages.PinRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EnsembleGrowthTest extends EnsembleFixture {
  @Test
  void growsByRestartsInTurnAndThenToleratesTwoFailures() {
    formEnsemble();
    createRecord("/record");
    ensemble.setMemberCount(5);
    ensemble.startMembers(3, 4);
    for (int index = 0; index < 3; index++) {
      ensemble.stopMembers(index);
      ensemble.startMembers(index);
    }
    assertAllHaveRecord(5);

    ensemble.stopMembers(0, 1);
    createRecord("/later");
    assertThat(ensemble.hasRecord(4, "/later")).isTrue();

    ensemble.stopMembers(2, 3, 4);
    ensemble.setMemberCount(3);
    assertThatThrownBy(() -> ensemble.startMembers(0)).hasMessageContaining("cannot shrink to 3");
  }

  @Test
  void formsNoQuorumOfAddedMembersAndLaggingOnes() throws IOException {
    formEnsemble();
    ensemble.stopMembers(0);
    saveDiskTwoAndCreateRecord();
    ensemble.restoreZooKeeperData(2); // Only member 1 has the record.

    ensemble.setMemberCount(5);
    ensemble.startMembers(0, 2, 3, 4);
    assertNotServing(0, 2, 3, 4);

    ensemble.startMembers(1);
    assertAllHaveRecord(5);
  }

  @Test
  void returnsToThreeMembersWhenDiskIsLostDuringGrowth() throws IOException {
    formEnsemble();
    createRecordWithoutMemberZero();
    ensemble.wipeDisk(2);
    ensemble.setMemberCount(5);
    ensemble.startMembers(0, 1, 2, 3, 4);
    assertNotServing(0, 1, 2, 3, 4);

    ensemble.stopMembers(0, 1, 2, 3, 4);
    ensemble.setMemberCount(3);
    ensemble.startMembers(0, 1, 2);
    assertAllHaveRecord(3);
  }

  @Test
  void returnsToThreeMembersWhenAddedOnesNeverJoin() throws IOException {
    formEnsemble();
    createRecord("/record");
    ensemble.stopMembers(0, 1, 2);
    ensemble.setMemberCount(5);
    ensemble.startMembers(0, 1, 2);
    assertNotServing(0, 1, 2); // A restart needs responses from three of the four peers.

    ensemble.stopMembers(0, 1, 2);
    // The pin that a member has if an added one responded, and stopped before its admission.
    PinRecord.Builder pin =
        PinRecord.newBuilder().putExcludedDiskEpochs(3, 1).putExcludedDiskEpochs(4, 1);
    ensemble.updateDiskEpochs(0, record -> record.setPin(pin));
    ensemble.setMemberCount(3);
    ensemble.startMembers(0, 1, 2);
    assertAllHaveRecord(3);
  }

  @Test
  void refusesGrowthWhileMemberIsDeclaredLost() {
    formEnsemble();
    ensemble.stopMembers(2);
    declareLost("member-2");
    ensemble.stopMembers(0);

    ensemble.setMemberCount(5);
    assertThatThrownBy(() -> ensemble.startMembers(0)).hasMessageContaining("declared lost");
  }

  @Test
  void declaresNoMemberLostThatRunsWithShorterList() {
    formEnsemble();
    ensemble.setMemberCount(5);
    ensemble.stopMembers(2);
    ensemble.startMembers(2, 3, 4);
    createRecord("/record");

    assertThatThrownBy(() -> declareLost("member-0"))
        .hasMessageContaining("responds, so it cannot be declared lost");

    ensemble.stopMembers(0, 1);
    ensemble.startMembers(0, 1);
    assertAllHaveRecord(5);
  }

  @Test
  void keepsRecordsWhenMemberIsDeclaredLostDuringGrowth() {
    formEnsemble();
    createRecordWithoutMemberZero();
    ensemble.setMemberCount(5);
    ensemble.startMembers(0, 3, 4);
    declareLost("member-2");
    assertNotServing(0, 3, 4);
    ensemble.startMembers(1);
    ensemble.waitUntilAllServe();
    assertThat(ensemble.hasRecord(4, "/record")).isTrue();
  }

  @Test
  void refusesDeclarationOfSecondOriginalMemberDuringGrowth() {
    formEnsemble();
    stopAndExclude(2);
    createRecord("/record");
    ensemble.stopMembers(0, 1);
    ensemble.setMemberCount(5);
    ensemble.startMembers(2, 3, 4);
    declareLost("member-0");

    assertThatThrownBy(() -> declareLost("member-1"))
        .hasMessageContaining("could form a second quorum");

    ensemble.startMembers(1);
    ensemble.waitUntilAllServe();
    ensemble.stopMembers(1);
    declareLost("member-1");
    assertThat(ensemble.hasRecord(4, "/record")).isTrue();
  }

  /** Concurrent commands, or commands on two sides of a partition, each pass the validation. */
  @Test
  void formsNoSecondQuorumAfterDeclarationsOfTwoOriginalMembers() throws IOException {
    formEnsemble();
    ensemble.stopMembers(2);
    ensemble.setMemberCount(5);
    ensemble.updateDiskEpochFile(
        2, file -> file.declareLost(0).thenCompose(_ -> file.declareLost(1)));

    ensemble.startMembers(2, 3, 4);

    createRecord("/record");
    assertNotServingFor(Duration.ofSeconds(4), 2, 3, 4);
  }

  private void assertAllHaveRecord(int memberCount) {
    ensemble.waitUntilAllServe();
    assertThat(IntStream.range(0, memberCount))
        .allMatch(index -> ensemble.hasRecord(index, "/record"));
  }
}
