package io.regionstore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.rpc.Address;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CoordinatorTest extends EnsembleFixture {
  @Test
  void formsANewEnsembleOnlyWhenEveryMemberHasStarted() {
    ensemble.startMembers(0, 1);
    assertThatThrownBy(() -> ensemble.call(store -> store.create("/early", new byte[0])))
        .extracting(StoreException::getCode)
        .isEqualTo(ErrorCode.UNAVAILABLE);
    ensemble.startMembers(2);
    createRecord("/record");
    assertRecordExists("/record");
  }

  @Test
  void keepsRecordsWhileFiveMembersLoseTwoLeaders() {
    formEnsembleOfFive();
    for (String path : List.of("/first", "/second")) {
      createRecord(path);
      ensemble.stopMembers(ensemble.findLeader());
      assertRecordExists(path);
    }
  }

  @Test
  void keepsAWipedMemberFromVoting() throws IOException {
    formEnsemble();
    createRecordWithoutMemberZero();
    ensemble.wipeDisk(2);
    assertMemberTwoSynchronizesBeforeVoting();
  }

  @Test
  void neverMistakesTwoWipedMembersForANewEnsemble() throws IOException {
    formEnsemble();
    ensemble.stopMembers(0, 2);
    ensemble.wipeDisk(0);
    ensemble.wipeDisk(2);
    assertMembersZeroAndTwoStartWithoutServing();
  }

  @Test
  void keepsARolledBackMemberFromVoting() throws IOException {
    formEnsemble();
    stopAndExclude(1);
    ensemble.stopMembers(2);
    ensemble.saveDisk(2);
    // Without member 1, member 2 serves only after member 0 has stored its new disk epoch.
    ensemble.startMembers(2);
    ensemble.waitUntilAllServe();
    ensemble.startMembers(1);
    ensemble.waitUntilAllServe();
    createRecordWithoutMemberZero();
    ensemble.restoreDisk(2);
    assertMemberTwoSynchronizesBeforeVoting();
  }

  @Test
  void keepsARecordAcrossARollbackWithinOneDiskEpoch() throws IOException {
    formEnsemble();
    ensemble.stopMembers(0);
    saveDiskTwoAndCreateRecord();
    ensemble.restoreZooKeeperData(2);

    // Member 1 confirms the others' disks, but its busy client port keeps it out of the election.
    ensemble.startMembers(1);
    int clientPort = ensemble.getAddresses().get(1).port();
    try (var _ = new ServerSocket(clientPort, 0, InetAddress.getLoopbackAddress())) {
      ensemble.startMembers(0, 2);
      ensemble.waitUntilUnready(2, "it is in no quorum");
      assertNotServingFor(Duration.ofSeconds(5), 0, 2);
    }

    ensemble.waitUntilAllServe();
    assertRecordExists("/record");
  }

  @Test
  void replacesDataThatZooKeeperCannotLoad() throws IOException {
    formEnsemble();
    createRecordWithoutMemberZero();
    try (Stream<Path> files = Files.walk(ensemble.getDirectory(2).resolve("zookeeper"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.writeString(file, "corrupted content");
      }
    }
    assertMemberTwoSynchronizesBeforeVoting();
  }

  @Test
  void treatsACorruptDiskEpochFileAsAnEmptyDisk() throws IOException {
    formEnsemble();
    createRecordWithoutMemberZero();
    Files.writeString(
        ensemble.getDirectory(2).resolve(DiskEpochFile.FILE_NAME), "corrupted content");
    assertMemberTwoSynchronizesBeforeVoting();
  }

  @Test
  void servesAfterEachStepOfMovingAMemberToANewAddress() throws IOException {
    formEnsemble();
    createRecord("/record");
    ensemble.stopMembers(2);
    moveMemberTwo();
    ensemble.stopMembers(0);
    assertThat(ensemble.hasRecord(2, "/record")).isTrue();
  }

  @Test
  void keepsTheDeclarationIfTheOldProcessReturnsDuringAMove() throws IOException {
    formEnsemble();
    ensemble.stopMembers(2);
    declareLost("member-2");
    long lostDiskEpoch = ensemble.readDiskEpochs(1).getKnownDiskEpochs(2);
    Address oldAddress = ensemble.getAddresses().get(2);
    ensemble.assignNewAddress(2);
    ensemble.stopMembers(0);
    ensemble.startMembers(0);
    ensemble.waitUntilAllServe();

    ensemble.assignAddress(2, oldAddress);
    ensemble.startMembers(2);
    ensemble.waitUntilStored(2, record -> record.getKnownDiskEpochs(2) >= lostDiskEpoch);
    assertNotServing(2);

    assertThat(ensemble.readDiskEpochs(2).getKnownDiskEpochs(2)).isEqualTo(lostDiskEpoch);
    ensemble.waitUntilUnready(2, "the members disagree");
    ensemble.waitUntilAwaiting(2);
  }

  /** The old process runs without its guard, as it does when its network returns. */
  @Test
  void admitsNoReplacedProcessAfterMove() throws IOException {
    // A pin would exclude the index of both processes.
    ensemble.setPinningEnabled(false);
    formEnsemble();
    ensemble.stopMembers(2);
    ensemble.saveDisk(2);
    Address oldAddress = ensemble.getAddresses().get(2);
    moveMemberTwo();
    ensemble.stopMembers(2);
    ensemble.waitUntilAllServe();

    ensemble.restoreDisk(2);
    ensemble.assignAddress(2, oldAddress);

    ensemble.runUnguardedMember(2, () -> assertNotServingFor(Duration.ofSeconds(5), 2));
    createRecord("/record");
  }

  private void moveMemberTwo() throws IOException {
    declareLost("member-2");
    ensemble.wipeDisk(2);
    ensemble.assignNewAddress(2);
    for (int index : List.of(0, 1)) {
      ensemble.stopMembers(index);
      ensemble.startMembers(index);
      ensemble.waitUntilAllServe();
    }
    ensemble.startMembers(2);
    ensemble.waitUntilAllServe();
  }

  @Test
  void acceptsAPeerListOnlyIfItDiffersInOneThirdMember() {
    var ownEnsemble = new Ensemble(Address.parseList("a:1,b:1,c:1,d:1,e:1"), 0);
    Map.of(
            "a:1,b:1,c:1,d:1,e:1", true,
            "a:1,b:1,x:1,d:1,e:1", true,
            "x:1,b:1,c:1,d:1,e:1", false,
            "a:1,x:1,c:1,d:1,e:1", false,
            "a:1,b:1,x:1,y:1,e:1", false,
            "a:1,b:1,c:1", false)
        .forEach(
            (members, isCompatible) ->
                assertThat(ownEnsemble.isCompatible(Address.parseList(members), 1))
                    .as(members)
                    .isEqualTo(isCompatible));
  }

  @Test
  void rejectsTheDiskOfAnotherMember() throws IOException {
    formEnsemble();
    ensemble.stopMembers(0, 1);
    ensemble.wipeDisk(1);
    Files.move(ensemble.getDirectory(0), ensemble.getDirectory(1));
    assertThatThrownBy(() -> ensemble.startMembers(1))
        .hasMessageContaining("belongs to coordinator 1 of 3, but this is coordinator 2 of 3");
  }

  @Test
  void namesABusyPort() throws IOException {
    int quorumPort = ensemble.getAddresses().getFirst().port() + 1;
    try (var _ = new ServerSocket(quorumPort, 0, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(() -> ensemble.startMembers(0))
          .hasMessageContaining("cannot listen on 127.0.0.1:" + quorumPort);
    }
  }

  @Test
  void explainsAnInvalidMemberList() {
    Map.of(
            "a:10,b:10", "expected 3 or 5 addresses",
            "b:10,c:10,d:10", "expected it to list this coordinator, a:10",
            "a:10,a:13,b:10", "a:13 is not available")
        .forEach(
            (members, expectedText) ->
                assertThatThrownBy(
                        () -> Ensemble.create(Address.parseList(members), Address.parse("a:10")))
                    .hasMessageContaining(expectedText));
  }
}
