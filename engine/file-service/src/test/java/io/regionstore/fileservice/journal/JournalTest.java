package io.regionstore.fileservice.journal;

import static io.regionstore.fileservice.SimulatedFileCluster.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.FileWriter;
import io.regionstore.fileservice.RangeRequest;
import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.fileservice.disk.Page;
import io.regionstore.fileservice.wire.ReplicaSummary;
import io.regionstore.runtime.Settings;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** How log segments share the journal, and how its space is reclaimed. */
class JournalTest {
  private static final int FILE_BYTES = 1 << 20;
  private static final int LARGE_APPEND_BYTES = 100_000;
  private static final byte[] CONTENT = createContent(1, 30 * LARGE_APPEND_BYTES);

  private final SimulatedFileCluster cluster =
      new SimulatedFileCluster(
          1,
          3,
          new Settings(
              Map.of(
                  FileServiceSettings.JOURNAL_FILE_SIZE.key(),
                  "1MiB",
                  FileServiceSettings.RECYCLED_SPACE.key(),
                  "3MiB")));
  private final Client client = cluster.startClient();
  private final Node node = cluster.nodes.getFirst();

  @Test
  void commitsAppendsOfManyLogsTogether() {
    List<FileWriter> writers =
        Stream.generate(() -> cluster.createLogSegment(client)).limit(20).toList();
    node.process.setDiskLatency(Duration.ofMillis(50));

    writers.forEach(writer -> cluster.append(writer, CONTENT, 0, 100));
    cluster.runForSeconds(1);

    assertThat(writers)
        .allMatch(
            writer ->
                node.findJournalEntries(writer.getFileId()).getFirst().getEndPageIndex() <= 3);
  }

  @Test
  void writesBusyLogOnceAndBoundsSpaceAfterItsDeletion() {
    List<Long> fileIds = Stream.generate(this::writeBusySegment).limit(4).toList();
    assertThat(fileIds).allMatch(fileId -> node.findReplicaName(fileId).isEmpty());
    assertThat(node.disk.getUsedBytes()).isLessThan(4L * CONTENT.length * 11 / 10);

    fileIds.forEach(this::deleteSegment);

    // The recycled files, and the active one.
    assertThat(node.disk.getUsedBytes()).isBetween(2L * FILE_BYTES, 4L * FILE_BYTES);
  }

  @Test
  void erasesLongLastCommitOfFileThatIsRecycledContinually() {
    byte[] content = createContent(2, 13 * LARGE_APPEND_BYTES);
    byte[] sample = Arrays.copyOfRange(content, content.length - 16, content.length);
    FileWriter writer = cluster.createLogSegment(client);
    cluster.append(writer, content, 0, content.length);
    cluster.runForSeconds(1);
    assertThat(node.disk.listFilesContaining(sample)).isNotEmpty();

    deleteSegment(writer.getFileId());
    for (int count = 0; count < 10; count++) {
      deleteSegment(writeSegment(10 * LARGE_APPEND_BYTES, LARGE_APPEND_BYTES));
    }

    assertThat(node.disk.listFilesContaining(sample)).isEmpty();
  }

  @Test
  void freesExpiredActiveFileAndItsUnusedSuccessor() {
    int length = 9 * LARGE_APPEND_BYTES;
    long fileId = writeSegment(length, LARGE_APPEND_BYTES);
    assertThat(node.listJournalFiles()).hasSize(2);

    cluster.runForSeconds(310);
    assertThat(node.listJournalFiles()).isEmpty();
    deleteSegment(writeSegment(1000, 1000));

    assertReplicaAfterPowerLoss(fileId, length);
  }

  @Test
  void freesDeletedSegmentInActiveFileOnlyOnLowDisk() {
    node.restartWithSetting(FileServiceSettings.JOURNAL_FILE_SIZE, "8MiB");
    cluster.runForSeconds(2);
    long liveFileId = writeSegment(1000, 1000);
    deleteSegment(writeBusySegment());
    assertThat(node.disk.getUsedBytes()).isGreaterThan(CONTENT.length);

    node.disk.setCapacityBytes(256 << 20);
    cluster.runForSeconds(2);

    assertThat(node.disk.getUsedBytes()).isLessThan(LARGE_APPEND_BYTES);
    assertReplicaAfterPowerLoss(liveFileId, 1000);
  }

  @Test
  void relocatesQuietOpenLogThatPinsFile() {
    FileWriter quietWriter = cluster.createLogSegment(client);
    cluster.append(quietWriter, CONTENT, 0, 100);

    deleteSegment(writeBusySegment());
    cluster.append(quietWriter, CONTENT, 100, 100);
    cluster.runForSeconds(1);

    assertThat(node.listJournalFiles().getFirst().getSequence()).isEqualTo(3);
    assertReplicaAfterPowerLoss(quietWriter.getFileId(), 200);
  }

  @Test
  void relocatesLargeSegmentOnlyWhenMostOfJournalIsGarbage() {
    long fileId = writeBusySegment();

    deleteSegment(writeBusySegment());
    assertThat(node.findReplicaName(fileId)).isEmpty();

    deleteSegment(writeBusySegment());
    deleteSegment(writeBusySegment());
    assertThat(node.listJournalFiles()).hasSizeLessThanOrEqualTo(2);
    assertReplicaAfterPowerLoss(fileId, CONTENT.length);
  }

  @Test
  void relocatesLiveSegmentsFromSmallJournalDisk() {
    long fileId = writeBusySegment();
    node.moveJournalToSeparateDisk();

    node.journalDisk.setCapacityBytes(256 << 20);
    cluster.runForSeconds(2);

    assertThat(node.listJournalFiles()).isEmpty();
    assertReplicaAfterPowerLoss(fileId, CONTENT.length);
  }

  @Test
  void packsSmallAppendsSoThatReplayReadsAboutItsPayload() {
    int length = 600_000;
    node.restartWithSetting(FileServiceSettings.JOURNAL_FILE_SIZE, "32MiB");
    cluster.runForSeconds(2);

    long fileId = writeSegment(length, /* appendBytes= */ 500);

    assertThat(node.disk.getSizeBytes(node.findReplicaName(fileId).orElseThrow()))
        .isEqualTo((1 + 2 * 64) * Page.BYTES);
    assertThat(
            cluster.await(
                cluster.call(
                    client,
                    node,
                    FileMethods.READ_FOR_REPLAY,
                    new RangeRequest(fileId, 0, length))))
        .isEqualTo(Arrays.copyOf(CONTENT, length));
    assertReplicaAfterPowerLoss(fileId, length);
  }

  @Test
  void recoversNeitherOldPagesOfRecycledFileNorDeletedSegments() {
    deleteSegment(writeBusySegment());
    long fileId = writeSegment(15 * LARGE_APPEND_BYTES, LARGE_APPEND_BYTES);
    assertThat(node.disk.getSizeBytes(node.listJournalFiles().getLast().getName()))
        .isGreaterThan(FILE_BYTES);

    assertReplicaAfterPowerLoss(fileId, 15 * LARGE_APPEND_BYTES);
  }

  @Test
  void damagesOnlySegmentsWithBytesInCorruptPage() {
    long damagedFileId = writeSegment(1000, 1000);
    long intactFileId = writeSegment(1000, 1000);

    node.restartAfter(() -> node.corruptAppend(damagedFileId, 0));
    cluster.runForSeconds(1);
    assertThat(node.listJournalFiles()).isEmpty();
    node.restartAfter(node.disk::losePower);
    // The scrubber finds the hole that relocation has left.
    cluster.runForSeconds(15);

    assertThat(cluster.listReplicas(client, node))
        .containsExactlyInAnyOrder(
            createSummary(damagedFileId, 1000).setIsDamaged(true).build(),
            createSummary(intactFileId, 1000).build());
    assertThat(cluster.getStatus(client, node).getFirstCurrentIncarnation()).isEqualTo(1);
  }

  @Test
  void countsDiskAsOldOnceIfBothManifestsOfCommitAreCorrupt() {
    long fileId = writeSegment(100_000, 1000);

    node.restartAfter(
        () -> node.findJournalEntries(fileId).subList(1, 3).forEach(node::corruptEntry));
    cluster.runForSeconds(1);
    node.restartAfter(() -> {});

    assertThat(cluster.getStatus(client, node).getFirstCurrentIncarnation()).isEqualTo(2);
  }

  @Test
  void countsDiskAsOldIfOldestFileHasNoManifestLeft() {
    long fileId = writeBusySegment();
    String oldestName = node.listJournalFiles().getFirst().getName();
    JournalEntry nextEntry =
        node.findJournalEntries(fileId).stream()
            .filter(entry -> entry.fileSequence() == 2)
            .findFirst()
            .orElseThrow();

    node.restartAfter(
        () -> {
          node.corruptEntry(nextEntry);
          node.disk.deleteFile(oldestName);
          node.disk.createFile(oldestName);
        });

    assertThat(cluster.getStatus(client, node).getFirstCurrentIncarnation()).isEqualTo(2);
  }

  @Test
  void failsAppendsThatAreQueuedBehindFailedCommit() {
    FileWriter writer = cluster.createLogSegment(client);
    cluster.append(writer, CONTENT, 0, 100);
    cluster.simulation.runFor(Duration.ofMillis(10));
    node.process.setDiskBlocked(true);
    // This exceeds the size of one commit.
    cluster.append(writer, CONTENT, 100, CONTENT.length - 100);
    cluster.simulation.runFor(Duration.ofMillis(10));

    // The process survives, so one sync fails.
    node.disk.losePowerAtNextSync(() -> {});
    node.process.setDiskBlocked(false);
    cluster.runForSeconds(1);

    assertReplicaAfterPowerLoss(writer.getFileId(), 100);
  }

  @Test
  void findsCorruptManifestInNextFileThatHasFooter() {
    long fileId = writeSegment(LARGE_APPEND_BYTES, LARGE_APPEND_BYTES);
    node.restartAfter(() -> {});
    cluster.runForSeconds(2);
    writeSegment(15 * LARGE_APPEND_BYTES, LARGE_APPEND_BYTES);

    node.restartAfter(() -> node.corruptAppend(fileId, 0));

    assertThat(node.findJournalEntries(fileId)).hasSize(1);
    assertThat(cluster.getStatus(client, node).getFirstCurrentIncarnation()).isEqualTo(1);
  }

  @Test
  void keepsLengthOfRelocatedSegmentWhoseLastPageIsCorrupt() {
    long fileId = writeSegment(1000, 1000);
    deleteSegment(writeBusySegment());

    node.restartAfter(() -> node.corruptPage(fileId, 1));

    assertThat(cluster.listReplicas(client, node))
        .extracting(ReplicaSummary::getLength)
        .containsExactly(1000L);
  }

  @Test
  void readsOnlyFooterOfFullFileAtStart() {
    long fileId = writeBusySegment();

    // A scan would find commits missing.
    node.restartAfter(
        () -> node.findJournalEntries(fileId).subList(0, 5).forEach(node::corruptEntry));

    assertThat(cluster.getStatus(client, node).getFirstCurrentIncarnation()).isEqualTo(1);
    assertThat(node.findJournalEntries(fileId)).hasSize(CONTENT.length / LARGE_APPEND_BYTES);
  }

  private long writeBusySegment() {
    return writeSegment(CONTENT.length, LARGE_APPEND_BYTES);
  }

  private long writeSegment(int length, int appendBytes) {
    FileWriter writer = cluster.createLogSegment(client);
    for (int offset = 0; offset < length; offset += appendBytes) {
      cluster.append(writer, CONTENT, offset, appendBytes);
      cluster.simulation.runFor(Duration.ofMillis(10));
    }
    cluster.await(writer.seal());
    cluster.runForSeconds(1);
    return writer.getFileId();
  }

  private void deleteSegment(long fileId) {
    cluster.await(client.files().deleteFile(fileId));
    cluster.runForSeconds(2);
  }

  private void assertReplicaAfterPowerLoss(long fileId, int expectedLength) {
    node.losePower();
    node.start();

    assertThat(cluster.listReplicas(client, node))
        .containsExactly(createSummary(fileId, expectedLength).build());
    assertThat(cluster.getStatus(client, node).getFirstCurrentIncarnation()).isEqualTo(1);
    cluster.assertReplica(client, node, fileId, Arrays.copyOf(CONTENT, expectedLength));
  }

  private static ReplicaSummary.Builder createSummary(long fileId, long length) {
    return ReplicaSummary.newBuilder().setFileId(fileId).setLength(length);
  }
}
