package io.regionstore.fileservice.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.regionstore.fileservice.OpenSegmentFixture;
import io.regionstore.fileservice.server.IdentityFile;
import io.regionstore.runtime.Disk.DiskFile;
import io.regionstore.simulation.SimulatedDisk.FailureMode;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A page that gives read errors on a working disk counts as corrupt. */
class BadSectorTest extends OpenSegmentFixture {
  @ParameterizedTest
  @ValueSource(ints = {2, COMMIT_COUNT})
  void startsWithUnreadableJournalPageAndNeverShortensLog(int pageIndex) {
    String journalName = getJournalName();

    first.restartAfter(() -> first.disk.addBadSector(journalName, (long) pageIndex * Page.BYTES));

    assertNeedsSecond();
    cluster.runForSeconds(2);
    assertThat(first.disk.listFiles()).doesNotContain(journalName);
  }

  @Test
  void keepsPagesThatFollowUnreadablePage() {
    first.restartAfter(() -> first.disk.addBadSector(getJournalName(), Page.BYTES));

    assertThat(first.findJournalEntries(fileId)).hasSize(COMMIT_COUNT);
    assertThat(cluster.getStatus(owner, first).getFirstCurrentIncarnation()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {IdentityFile.DATA_NAME, IdentityFile.JOURNAL_NAME})
  void countsDiskWithUnreadableIdentityAsOld(String fileName) {
    first.restartAfter(
        () -> {
          first.disk.addBadSector(fileName, 0);
          first.disk.addBadSector(fileName, Page.BYTES);
        });

    assertThat(cluster.getStatus(owner, first).getFirstCurrentIncarnation()).isEqualTo(2);
  }

  @Test
  void neverReportsFailedDiskAsCorruptPage() throws IOException {
    try (DiskFile file = first.disk.openFile(getJournalName())) {
      first.disk.setFailureMode(FailureMode.READS_AND_WRITES);

      assertThatIOException()
          .isThrownBy(
              () -> BadSectors.readPages(first.disk, file, 0, first.disk.getTransferBuffer()));
    }
  }

  private String getJournalName() {
    return first.listJournalFiles().getFirst().getName();
  }
}
