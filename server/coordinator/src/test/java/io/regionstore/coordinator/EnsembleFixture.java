package io.regionstore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Three coordinators with default settings, and the steps that their tests share. */
abstract class EnsembleFixture {
  /** Several times what two unguarded members need to elect a leader. */
  private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(2);

  @TempDir private Path directory;
  TestEnsemble ensemble;

  @BeforeEach
  void createEnsemble() {
    ensemble = new TestEnsemble(directory, 3);
  }

  @AfterEach
  void closeEnsemble() {
    ensemble.close();
  }

  void formEnsemble() {
    ensemble.startMembers(0, 1, 2);
    ensemble.waitUntilAllServe();
  }

  void formEnsembleOfFive() {
    ensemble.close();
    ensemble = new TestEnsemble(directory, 5);
    ensemble.startMembers(0, 1, 2, 3, 4);
    ensemble.waitUntilAllServe();
  }

  /** Restarts all members, those of {@code indexes} at new addresses. */
  void moveMembers(int... indexes) {
    ensemble.stopMembers(0, 1, 2);
    for (int index : indexes) {
      ensemble.assignNewAddress(index);
    }
    ensemble.replaceClient();
    formEnsemble();
  }

  /** Stops the members, and returns when all others have pinned their quorum. */
  void stopAndExclude(int... indexes) {
    ensemble.stopMembers(indexes);
    ensemble.waitUntilQuorumIsPinned();
  }

  /** Leaves all members stopped, and the record on the disks of members 1 and 2 only. */
  void createRecordWithoutMemberZero() {
    ensemble.stopMembers(0);
    createRecord("/record");
    ensemble.stopMembers(1, 2);
  }

  /**
   * As {@link #createRecordWithoutMemberZero}, and saves the disk of member 2 after member 0 has
   * last heard of it, but before the record.
   */
  void saveDiskTwoAndCreateRecord() throws IOException {
    ensemble.waitUntilQuorumIsPinned();
    ensemble.stopMembers(2);
    ensemble.saveDisk(2);
    ensemble.startMembers(2);
    createRecord("/record");
    ensemble.stopMembers(1, 2);
  }

  void assertMemberTwoSynchronizesBeforeVoting() {
    // A quorum of these two would lose the record.
    assertMembersZeroAndTwoStartWithoutServing();
    ensemble.startMembers(1);
    ensemble.waitUntilAllServe();
    // Member 2 is now needed for a quorum.
    ensemble.stopMembers(1);
    assertRecordExists("/record");
  }

  void assertMembersZeroAndTwoStartWithoutServing() {
    ensemble.startMembers(0, 2);
    assertNotServing(0, 2);
  }

  void assertNotServing(int... indexes) {
    assertNotServingFor(OBSERVATION_PERIOD, indexes);
  }

  void assertNotServingFor(Duration period, int... indexes) {
    await()
        .during(period)
        .atMost(period.plusSeconds(20))
        .until(() -> IntStream.of(indexes).noneMatch(ensemble::isServing));
  }

  void declareLost(String name) {
    ensemble.callAdmin(admin -> admin.declareLost(name).thenApply(_ -> name));
  }

  void createRecord(String path) {
    ensemble.callUntilDefinite(store -> store.create(path, new byte[] {1}));
  }

  /** Asserts that all three members serve {@code path}, and which have replaced their data. */
  void assertRecovered(String path, int... retiredIndexes) {
    IntStream.of(retiredIndexes).forEach(ensemble::waitUntilDataIsRetired);
    ensemble.waitUntilAllServe();
    assertThat(IntStream.range(0, 3)).allMatch(index -> ensemble.hasRecord(index, path));
    assertThat(IntStream.range(0, 3).filter(ensemble::hasRetiredData).toArray())
        .isEqualTo(retiredIndexes);
  }

  Path getZooKeeperDirectory(int index) {
    return ensemble.getDirectory(index).resolve("zookeeper/version-2");
  }

  void assertRecordExists(String path) {
    var record = ensemble.callUntilDefinite(store -> store.read(path));
    assertThat(record).isPresent();
  }
}
