package io.regionstore.fileservice.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.OpenSegmentFixture;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.simulation.SimulatedDisk;
import io.regionstore.simulation.SimulatedDisk.FailureMode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A journal disk that fails by itself, while the data disk is intact. */
class SeparateJournalDiskTest extends OpenSegmentFixture {
  @BeforeEach
  void moveJournalOfFirst() {
    owner.process().pause();
    first.moveJournalToSeparateDisk();
  }

  @Test
  void keepsSegmentsOfMovedJournal() {
    assertKeepsSegments();
  }

  @Test
  void detectsEmptyJournalDisk() {
    assertCountsAsOldAfter(first.journalDisk::wipe);
  }

  @Test
  void detectsOldJournalDisk() {
    assertCountsAsOldAfter(() -> first.journalDisk.rollBack(oldDiskOfFirst));
  }

  @Test
  void detectsEmptyDataDisk() {
    assertCountsAsOldAfter(first.disk::wipe);
  }

  @Test
  void rejectsChangedSettingUntilTheJournalHasMoved() {
    SimulatedDisk journalDisk = first.journalDisk;
    first.restartWithSetting(FileServiceSettings.JOURNAL_DIRECTORY, "journal");
    first.process.kill();
    first.settings = first.settings.withValue(FileServiceSettings.JOURNAL_DIRECTORY, "");
    first.journalDisk = first.disk;

    assertThat(cluster.awaitFailure(first.beginStart()))
        .hasMessageContaining("was 'journal', and '' lacks that journal");

    first.journalDisk = journalDisk;
    first.restartWithSetting(FileServiceSettings.JOURNAL_DIRECTORY, "journal");
    assertKeepsSegments();
  }

  @Test
  void doesNotStartWithDataDiskInPlaceOfJournalDisk() {
    first.process.kill();
    first.journalDisk = first.disk;

    assertThat(cluster.awaitFailure(first.beginStart())).hasMessageContaining("lacks that journal");
    assertCountsAsOldAfter(() -> first.disk.deleteFile(IdentityFile.DATA_NAME));
  }

  @Test
  void doesNotStartWhileDataDirectoryHasJournal() {
    second.process.kill();
    second.journalDisk = new SimulatedDisk(cluster.simulation.getRandom());

    assertThat(cluster.awaitFailure(second.beginStart()))
        .hasMessageContaining("move its files journal-*");
  }

  @Test
  void doesNotStartOnAnotherServersJournal() {
    first.process.kill();
    first.journalDisk.rollBack(second.disk.takeSnapshot());

    assertThat(cluster.awaitFailure(first.beginStart()))
        .hasMessageContaining("the journal belongs to file server server-1");
  }

  @Test
  void reportsFailedJournalDisk() {
    first.journalDisk.setFailureMode(FailureMode.WRITES);
    cluster.runForSeconds(3);

    assertThat(first.server.findUnreadyReason()).get().asString().contains("disk has failed");
  }

  @Test
  void acceptsOnlyStoreFilesWhileJournalDiskIsFull() {
    first.journalDisk.setCapacityBytes(first.journalDisk.getUsedBytes());
    cluster.runForSeconds(3);

    Client client = cluster.startClient();
    assertThat(cluster.getStatus(client, first))
        .returns(false, ServerStatus::getAcceptsLogSegments)
        .returns(true, ServerStatus::getAcceptsStoreFiles);
    cluster.assertReplica(client, first, fileId, CONTENT);
  }

  private void assertKeepsSegments() {
    Client client = cluster.startClient();

    cluster.assertReplica(client, first, fileId, CONTENT);
    assertThat(cluster.getStatus(client, first).getFirstCurrentIncarnation()).isEqualTo(1);
  }

  private void assertCountsAsOldAfter(Runnable diskFault) {
    first.restartAfter(diskFault);

    ServerStatus status = cluster.getStatus(cluster.startClient(), first);
    assertThat(status.getFirstCurrentIncarnation()).isEqualTo(status.getIncarnation());
    assertNeedsSecond();
  }
}
