package io.regionstore.coordination;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.regionstore.coordination.CoordinatorMessages.GenerationRecord;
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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoordinatorTest {
  /** Several times what two unguarded members need to elect a leader. */
  private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(2);

  @TempDir private Path directory;
  private TestEnsemble ensemble;

  @BeforeEach
  void createEnsemble() {
    ensemble = new TestEnsemble(directory, 3);
    ensemble.setSetting(CoordinatorSettings.ABSENT_MEMBER_TIMEOUT, "500ms");
  }

  @AfterEach
  void closeEnsemble() {
    ensemble.close();
  }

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
    ensemble.close();
    ensemble = new TestEnsemble(directory, 5);
    ensemble.startMembers(0, 1, 2, 3, 4);
    ensemble.waitUntilAllServe();
    for (String path : List.of("/first", "/second")) {
      createRecord(path);
      ensemble.stopMembers(ensemble.findLeader());
      assertRecordExists(path);
    }
  }

  @Test
  void restartsTwoCurrentMembersWithoutTheThird() {
    formEnsemble();
    createRecord("/record");
    ensemble.stopMembers(0, 1, 2);
    ensemble.startMembers(0, 1);
    assertRecordExists("/record");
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
    ensemble.stopMembers(1, 2);
    ensemble.saveDisk(2);
    // Without member 1, member 2 serves only after member 0 has stored its new generation.
    ensemble.startMembers(2);
    ensemble.waitUntilAllServe();
    ensemble.startMembers(1);
    createRecordWithoutMemberZero();
    ensemble.restoreDisk(2);
    assertMemberTwoSynchronizesBeforeVoting();
  }

  @Test
  void waitsForTheOnlyMemberThatKnowsOfARollback() throws IOException {
    formEnsemble();
    ensemble.stopMembers(0, 2);
    ensemble.saveDisk(2);
    ensemble.startMembers(2);
    createRecord("/record");
    ensemble.stopMembers(1, 2);
    ensemble.restoreDisk(2);
    ensemble.setSetting(CoordinatorSettings.ABSENT_MEMBER_TIMEOUT, "600s");
    assertMemberTwoSynchronizesBeforeVoting();
  }

  @Test
  void waitsPastTheTimeoutForTheOnlyMemberOfItsLastQuorum() throws IOException {
    formEnsemble();
    serveWithoutMemberZero();
    ensemble.stopMembers(2);
    ensemble.saveDisk(2);
    ensemble.startMembers(2);
    createRecord("/record");
    ensemble.stopMembers(1, 2);
    ensemble.restoreDisk(2);
    assertMemberTwoSynchronizesBeforeVoting();
  }

  @Test
  void servesOnceAnEmptyMemberReplacesTheOnlyMemberOfItsLastQuorum() throws IOException {
    formEnsemble();
    serveWithoutMemberZero();
    createRecord("/record");
    ensemble.stopMembers(1, 2);
    ensemble.wipeDisk(1);
    assertMembersZeroAndTwoStartWithoutServing();

    ensemble.startMembers(1);
    ensemble.waitUntilAllServe();
    assertRecordExists("/record");

    // Member 0 has caught up, so member 2 no longer depends on member 1.
    ensemble.stopMembers(1, 2);
    ensemble.startMembers(2);
    assertRecordExists("/record");
  }

  @Test
  void keepsARecordAcrossARollbackWithinOneGeneration() throws IOException {
    formEnsemble();
    ensemble.stopMembers(0, 2);
    ensemble.saveDisk(2);
    ensemble.startMembers(2);
    createRecord("/record");
    ensemble.stopMembers(1, 2);
    Path generationFile = ensemble.getDirectory(2).resolve(GenerationFile.FILE_NAME);
    byte[] currentGenerations = Files.readAllBytes(generationFile);
    ensemble.restoreDisk(2);
    Files.write(generationFile, currentGenerations);

    // Member 1 confirms the generation of member 2, and stops before the election.
    ensemble.setSetting(CoordinatorSettings.ABSENT_MEMBER_TIMEOUT, "600s");
    ensemble.startMembers(1, 2);
    assertNotServing(1, 2);
    ensemble.stopMembers(1);
    ensemble.setSetting(CoordinatorSettings.ABSENT_MEMBER_TIMEOUT, "500ms");
    ensemble.startMembers(0);
    assertNotServing(0, 2);

    ensemble.startMembers(1);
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
  void treatsACorruptGenerationFileAsAnEmptyDisk() throws IOException {
    formEnsemble();
    createRecordWithoutMemberZero();
    Files.writeString(
        ensemble.getDirectory(2).resolve(GenerationFile.FILE_NAME), "corrupted content");
    assertMemberTwoSynchronizesBeforeVoting();
  }

  @Test
  void refusesTheDiskOfAnotherMember() throws IOException {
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

  private void formEnsemble() {
    ensemble.startMembers(0, 1, 2);
    ensemble.waitUntilAllServe();
  }

  /** Stops member 0, and returns once the other two have served for six further generations. */
  private void serveWithoutMemberZero() throws IOException {
    ensemble.stopMembers(0);
    long lastKnownGeneration = readGenerations(0).getKnownGenerations(1);
    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreException(IndexOutOfBoundsException.class)
        .until(() -> readGenerations(2).getServedGenerations(1) > lastKnownGeneration + 5);
  }

  private GenerationRecord readGenerations(int index) throws IOException {
    return GenerationFile.readRecord(ensemble.getDirectory(index).resolve(GenerationFile.FILE_NAME))
        .orElseThrow();
  }

  /** Leaves all members stopped, and the record on the disks of members 1 and 2 only. */
  private void createRecordWithoutMemberZero() {
    ensemble.stopMembers(0);
    createRecord("/record");
    ensemble.stopMembers(1, 2);
  }

  private void assertMemberTwoSynchronizesBeforeVoting() {
    // A quorum of these two would lose the record.
    assertMembersZeroAndTwoStartWithoutServing();
    ensemble.startMembers(1);
    ensemble.waitUntilAllServe();
    // Member 2 is now needed for a quorum.
    ensemble.stopMembers(1);
    assertRecordExists("/record");
  }

  private void assertMembersZeroAndTwoStartWithoutServing() {
    ensemble.startMembers(0, 2);
    assertNotServing(0, 2);
  }

  private void assertNotServing(int firstIndex, int secondIndex) {
    await()
        .during(OBSERVATION_PERIOD)
        .atMost(OBSERVATION_PERIOD.multipliedBy(10))
        .until(() -> !ensemble.isServing(firstIndex) && !ensemble.isServing(secondIndex));
  }

  private void createRecord(String path) {
    ensemble.callUntilDefinite(store -> store.create(path, new byte[] {1}));
  }

  private void assertRecordExists(String path) {
    var record = ensemble.callUntilDefinite(store -> store.read(path));
    assertThat(record).isPresent();
  }
}
