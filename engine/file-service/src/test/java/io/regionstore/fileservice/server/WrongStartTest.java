package io.regionstore.fileservice.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.OpenSegmentFixture;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.wire.ReplicaLocation;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.simulation.SimulatedDisk;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A start with wrong directories is refused or reversible. */
class WrongStartTest extends OpenSegmentFixture {
  @BeforeEach
  void killAllAfterCheckpoint() {
    owner.process().kill();
    cluster.runForSeconds(3);
    killServers();
  }

  @Test
  void countsReturnedDisksAsCurrentAfterStartsOnEmptyOnes() {
    Runnable restoration = saveDisks(node -> node.disk);
    for (int startCount = 0; startCount < 20; startCount++) {
      cluster.nodes.forEach(Node::declareLostAndReplaceDisks);
    }

    assertRecoversAfter(restoration);
  }

  @Test
  void acknowledgesNoAppendOnEmptyMountPoints() {
    Runnable restoration = saveDisks(node -> node.disk);
    cluster.nodes.forEach(node -> node.disk.wipe());

    first.start();
    for (Node node : List.of(second, lagging)) {
      assertThat(cluster.awaitFailure(node.beginStart()))
          .hasMessageContaining("node declare-lost " + node.name);
      node.process.kill();
    }

    assertThatThrownBy(() -> cluster.createLogSegment(cluster.startClient()))
        .isInstanceOf(StoreException.class);
    assertRecoversAfter(restoration);
  }

  @ParameterizedTest
  @ValueSource(strings = {"empty disk", "old copy", "declaration"})
  void refusesOldCopyBesideAnotherLostDisk(String otherLoss) {
    SimulatedDisk.Snapshot oldDiskOfSecond = second.disk.takeSnapshot();
    second.start();
    second.process.kill();
    switch (otherLoss) {
      case "empty disk" -> second.restartAfter(second.disk::wipe);
      case "old copy" -> second.restartAfter(() -> second.disk.rollBack(oldDiskOfSecond));
      default -> cluster.await(cluster.startClient().files().declareServerLost(second.name));
    }
    SimulatedDisk.Snapshot lastDisk = first.disk.takeSnapshot();
    first.disk.rollBack(oldDiskOfFirst);

    for (int startCount = 0; startCount < 2; startCount++) {
      assertThat(cluster.awaitFailure(first.beginStart()))
          .hasMessageContainingAll("are an old copy", second.name, "declare-lost " + first.name);
      first.process.kill();
    }

    assertRecoversAfter(() -> first.disk.rollBack(lastDisk));
  }

  @Test
  void startsOnOldCopyBesideAnotherLostDiskAfterDeclaration() {
    second.restartAfter(second.disk::wipe);
    first.disk.rollBack(oldDiskOfFirst);
    cluster.await(cluster.startClient().files().declareServerLost(first.name));

    first.start();

    assertThat(cluster.getStatus(cluster.startClient(), first).getFirstCurrentIncarnation())
        .isEqualTo(2);
  }

  /** Nothing distinguishes the disk from one whose server stopped at the time of the copy. */
  @Test
  @Tag("expected-failure")
  void keepsAppendsIfCopyWithinLastDiskEpochStartsBesideEmptyDisk() {
    first.deleteJournalFiles();
    second.disk.wipe();
    cluster.nodes.forEach(Node::start);

    assertThat(cluster.await(cluster.startClient().files().fenceAndSeal(fileId)))
        .isEqualTo(COMMIT_BYTES);
  }

  @Test
  void startsWithOldDisksAfterDeletionOfIdentities() {
    for (Node node : cluster.nodes) {
      node.disk.deleteFile(IdentityFile.DATA_NAME);
      node.disk.deleteFile(IdentityFile.JOURNAL_NAME);
      node.start();

      assertThat(cluster.getStatus(cluster.startClient(), node).getFirstCurrentIncarnation())
          .isEqualTo(2);
    }
  }

  @Test
  void doesNotCountReturnedDiskAsCurrentForSegmentOfItsReplacement() {
    SimulatedDisk.Snapshot original = first.disk.takeSnapshot();
    first.restartAfter(first.disk::wipe);
    Client client = cluster.startClient();
    ReplicaLocation onReplacement = FileRecords.createLocation(cluster.getStatus(client, first));

    first.restartAfter(() -> first.disk.rollBack(original));

    ServerStatus status = cluster.getStatus(cluster.startClient(), first);
    assertThat(FileRecords.isCurrent(onReplacement, status)).isFalse();
    assertThat(FileRecords.isCurrent(onReplacement.toBuilder().setIncarnation(1).build(), status))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"journal-.*", "journal-[0-9].*", "journal-identity"})
  void doesNotStartWithoutJournalFiles(String namePattern) {
    Runnable restoration = saveDisks(node -> node.disk);
    for (Node node : cluster.nodes) {
      node.disk.listFiles().stream()
          .filter(name -> name.matches(namePattern))
          .forEach(node.disk::deleteFile);
      assertThat(cluster.awaitFailure(node.beginStart()))
          .hasMessageContaining("move its files journal-*");
    }

    assertRecoversAfter(restoration);
  }

  @Test
  void doesNotStartIfOnlyIdentityOfEarlierReleaseHasMoved() {
    JournalCheckpoints.clearCheckpoint(first.disk);
    first.journalDisk = new SimulatedDisk(cluster.simulation.getRandom());
    first.journalDisk.rollBack(first.disk.takeSnapshot());
    first.deleteJournalFiles();

    assertMovedJournalLacks("files");
  }

  @Test
  void doesNotStartIfMoveHasLostLastCommit() {
    first.corruptAppend(fileId, COMMIT_COUNT - 1);

    assertMovedJournalLacks("commits");
  }

  @Test
  void startsOnIncompleteJournalAfterDeletionOfFilesNamedInRefusal() {
    first.corruptAppend(fileId, COMMIT_COUNT - 1);
    first.journalDisk = new SimulatedDisk(cluster.simulation.getRandom());
    first.journalDisk.rollBack(first.disk.takeSnapshot());
    first.settings = first.settings.withValue(FileServiceSettings.JOURNAL_DIRECTORY, "journal");
    String refusal = cluster.awaitFailure(first.beginStart()).toString();
    first.process.kill();

    Map.of(IdentityFile.DATA_NAME, first.disk, IdentityFile.JOURNAL_NAME, first.journalDisk)
        .forEach(
            (fileName, disk) -> {
              if (refusal.contains("'" + fileName + "'")) {
                disk.deleteFile(fileName);
              }
            });
    first.start();

    assertThat(cluster.getStatus(cluster.startClient(), first).getFirstCurrentIncarnation())
        .isEqualTo(2);
  }

  @Test
  void doesNotTakeCorruptLastCommitForTornWrite() {
    first.restartAfter(() -> first.corruptAppend(fileId, COMMIT_COUNT - 1));

    assertThat(cluster.getStatus(cluster.startClient(), first).getFirstCurrentIncarnation())
        .isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversAfterConcurrentStartsWithOneDirectoryEmpty(boolean isJournalEmpty) {
    cluster.nodes.forEach(Node::moveJournalToSeparateDisk);
    killServers();
    Function<Node, SimulatedDisk> getDisk = node -> isJournalEmpty ? node.journalDisk : node.disk;
    Runnable restoration = saveDisks(getDisk);
    cluster.nodes.forEach(node -> getDisk.apply(node).wipe());

    List<CompletableFuture<Void>> starts = cluster.nodes.stream().map(Node::beginStart).toList();
    cluster.runForSeconds(5);

    assertThat(starts)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .hasSizeGreaterThan(1)
        .allSatisfy(
            start ->
                assertThat(start.exceptionNow())
                    .hasMessageContaining("shares an open log segment"));
    assertRecoversAfter(restoration);
  }

  @Test
  void recoversAfterDevicesAreMountedInTwoSteps() {
    cluster.nodes.forEach(Node::moveJournalToSeparateDisk);
    killServers();
    Runnable dataRestoration = saveDisks(node -> node.disk);
    Runnable journalRestoration = saveDisks(node -> node.journalDisk);
    cluster.nodes.forEach(Node::declareLostAndReplaceDisks);
    killServers();
    dataRestoration.run();

    cluster.nodes.forEach(node -> cluster.await(Futures.awaitEnd(node.beginStart())));

    assertRecoversAfter(journalRestoration);
  }

  @Test
  void countsDiskAsCurrentWhenItsJournalReturns() {
    cluster.nodes.forEach(Node::moveJournalToSeparateDisk);
    writeSegmentWithoutLaggingServer(/* isSealed= */ false);
    killServers();
    SimulatedDisk.Snapshot journal = first.journalDisk.takeSnapshot();
    for (int startCount = 0; startCount < 3; startCount++) {
      first.restartAfter(first.journalDisk::wipe);
      cluster.runForSeconds(5);
    }
    ReplicaLocation onEmptyJournal =
        FileRecords.createLocation(cluster.getStatus(cluster.startClient(), first));

    assertRecoversAfter(
        () -> {
          first.journalDisk.rollBack(journal);
          second.disk.wipe();
          second.journalDisk.wipe();
        });

    ServerStatus status = cluster.getStatus(cluster.startClient(), first);
    assertThat(FileRecords.isCurrent(onEmptyJournal, status)).isFalse();
  }

  @Test
  void doesNotCountOldDataDirectoryAsCurrentWhenJournalReturns() {
    cluster.nodes.forEach(Node::moveJournalToSeparateDisk);
    SimulatedDisk.Snapshot oldData = first.disk.takeSnapshot();
    cluster.runForSeconds(10);
    first.process.kill();
    SimulatedDisk.Snapshot journal = first.journalDisk.takeSnapshot();
    first.disk.rollBack(oldData);
    first.restartAfter(first.journalDisk::wipe);

    first.restartAfter(() -> first.journalDisk.rollBack(journal));

    assertNeedsSecond();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsSealedSegmentAfterStartsOnWrongDataDirectories(boolean isDirectoryEmpty) {
    cluster.nodes.forEach(Node::moveJournalToSeparateDisk);
    Runnable oldDataRestoration = saveDisks(node -> node.disk);
    writeSegmentWithoutLaggingServer(/* isSealed= */ true);
    cluster.runForSeconds(10);
    killServers();
    Runnable restoration = saveDisks(node -> node.disk);
    oldDataRestoration.run();
    if (isDirectoryEmpty) {
      cluster.nodes.forEach(node -> node.disk.wipe());
    }

    cluster.nodes.forEach(node -> cluster.await(Futures.awaitEnd(node.beginStart())));
    // A journal file is relocated after 5 minutes at the latest.
    cluster.runForSeconds(400);

    assertRecoversAfter(restoration);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsOnEmptyDataDirectoryOnlyWhileOtherReplicasRespond(boolean isSealed) {
    cluster.nodes.forEach(Node::moveJournalToSeparateDisk);
    writeSegmentWithoutLaggingServer(isSealed);
    first.process.kill();
    second.process.kill();
    first.disk.wipe();

    assertThat(cluster.awaitFailure(first.beginStart()))
        .hasMessageContaining("may have the only complete replica");

    first.process.kill();
    CompletableFuture<Void> start = first.beginStart();
    cluster.runForSeconds(3);
    second.start();
    cluster.await(start);
    assertRecoversWithin(PROMPT_RECOVERY);
  }

  /** Replaces the fixture's segment, which a restart relocates, with one in the journals. */
  private void writeSegmentWithoutLaggingServer(boolean isSealed) {
    Client client = cluster.startClient();
    cluster.await(client.files().fenceAndSeal(fileId));
    writer = cluster.createLogSegment(client);
    fileId = writer.getFileId();
    lagging.process.kill();
    cluster.append(writer, CONTENT, 0, CONTENT.length);
    if (isSealed) {
      cluster.await(client.files().fenceAndSeal(fileId));
    }
    client.process().kill();
    lagging.start();
  }

  private void assertMovedJournalLacks(String expectedPart) {
    first.settings = first.settings.withValue(FileServiceSettings.JOURNAL_DIRECTORY, "journal");
    assertThat(cluster.awaitFailure(first.beginStart()))
        .hasMessageContaining("'journal' lacks " + expectedPart);
  }

  /** Returns the action that restores the present content of one disk of each server. */
  private Runnable saveDisks(Function<Node, SimulatedDisk> getDisk) {
    var snapshotsByDisk = new LinkedHashMap<SimulatedDisk, SimulatedDisk.Snapshot>();
    cluster.nodes.stream()
        .map(getDisk)
        .forEach(disk -> snapshotsByDisk.put(disk, disk.takeSnapshot()));
    return () -> snapshotsByDisk.forEach(SimulatedDisk::rollBack);
  }

  private void assertRecoversAfter(Runnable restoration) {
    killServers();
    restoration.run();
    cluster.nodes.forEach(Node::start);
    assertRecoversWithin(PROMPT_RECOVERY);
  }

  private void killServers() {
    cluster.nodes.forEach(node -> node.process.kill());
  }
}
