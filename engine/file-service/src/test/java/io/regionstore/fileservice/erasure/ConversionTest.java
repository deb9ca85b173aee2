package io.regionstore.fileservice.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.coordination.CoordinationStore.VersionedRecord;
import io.regionstore.fileservice.FileHealthReport;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.FileWriter;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.fileservice.catalog.ShardLayouts;
import io.regionstore.fileservice.disk.Page;
import io.regionstore.fileservice.repair.FileRepairer;
import io.regionstore.fileservice.repair.ReferenceSource;
import io.regionstore.fileservice.wire.FileRequest;
import io.regionstore.runtime.Feature;
import io.regionstore.simulation.NetworkRule;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConversionTest {
  private static final int FILE_LENGTH = 100_001;

  private ShardFixture fixture = new ShardFixture(1, 10);

  @ParameterizedTest
  @CsvSource({"8, 7, 1.76", "9, 7, 1.76", "10, 9, 1.51"})
  void choosesCodeByFailureDomains(int serverCount, int expectedShardCount, double expectedRatio) {
    fixture = new ShardFixture(1, serverCount);
    fixture.writeConvertedFile(5_000_003);

    assertThat(fixture.listDiskFiles())
        .extracting(ShardLayouts.ShardLocation::serverName)
        .hasSize(expectedShardCount)
        .doesNotHaveDuplicates();
    fixture.assertContents();
    FileHealthReport.Usage usage = fixture.checkHealth().usage();
    assertThat(usage.erasureCodedFileCount()).isOne();
    assertThat(usage.logicalBytes()).isEqualTo(5_000_003);
    assertThat(usage.diskBytes() / 5e6).isBetween(expectedRatio, expectedRatio + 0.02);
  }

  @Test
  void convertsFilesThatAreShorterThanTheirPadding() {
    IntStream.of(1, 7, 47, 48, 49, 6 * Page.MAX_PAYLOAD_BYTES).forEach(fixture::writeFile);
    fixture.convertFiles();
    fixture.assertContents();
  }

  @Test
  void keepsRecordSmall() {
    assertThat(fixture.getRecord(fixture.writeConvertedFile(FILE_LENGTH)).getSerializedSize())
        .isLessThan(90);
  }

  @ParameterizedTest
  @CsvSource({
    "7, 0s, 1B, 3, false",
    "10, 1h, 1B, 3, false",
    "10, off, 1B, 3, false",
    "10, 0s, 1MiB, 3, false",
    "10, 0s, 1B, 2, false",
    "10, 0s, 1B, 3, true"
  })
  void keepsReplicasUnlessEveryConditionHolds(
      int serverCount, String age, String minSize, int featureLevel, boolean isMetadata) {
    fixture =
        new ShardFixture(
            1,
            serverCount,
            Map.of(
                FileServiceSettings.ERASURE_CODING_AGE.key(),
                age,
                FileServiceSettings.ERASURE_CODING_MIN_SIZE.key(),
                minSize));
    long fileId = fixture.writeFile(FILE_LENGTH);
    fixture.startMaster(
        new ReferenceSource() {
          @Override
          public CompletableFuture<Set<Long>> selectUnreferenced(Set<Long> fileIds) {
            return completedFuture(fileIds);
          }

          @Override
          public boolean isMetadataFile(long id) {
            return isMetadata;
          }
        },
        featureLevel);
    fixture.cluster.runForSeconds(20);

    assertThat(fixture.getRecord(fileId).getFormatVersion()).isOne();
    assertThat(fixture.listDiskFiles()).hasSize(3);
  }

  @Test
  void keepsReplicasOfLogSegments() {
    FileWriter writer = fixture.cluster.createLogSegment(fixture.client);
    fixture.cluster.append(writer, new byte[1000], 0, 1000);
    fixture.cluster.await(writer.seal());
    fixture.startMaster();
    fixture.cluster.runForSeconds(20);

    assertThat(fixture.getRecord(writer.getFileId()).hasShards()).isFalse();
  }

  @Test
  void losesAndLeaksNothingAfterPowerLossAtAnyMoment() {
    boolean wasCommitted = false;
    for (int step = 0; !wasCommitted; step++) {
      fixture = new ShardFixture(step, 10);
      long fileId = fixture.writeFile(FILE_LENGTH);
      Client master = fixture.startMaster();
      fixture.waitUntilPending(fileId);
      fixture.simulation.runFor(Duration.ofNanos(step * 200_000L));
      wasCommitted = fixture.getRecord(fileId).hasShards();
      master.process().kill();
      fixture.cluster.nodes.forEach(Node::losePower);
      fixture.cluster.nodes.forEach(Node::start);

      fixture.assertContents();
      fixture.convertFiles();
      fixture.assertContents();
    }
  }

  @Test
  void removesShardsOfAbandonedConversion() {
    long fileId = fixture.writeFile(FILE_LENGTH);
    buildShardsWithoutCommit(fileId).process().kill();
    fixture.startMaster(CompletableFuture::completedFuture, Feature.BASE_LEVEL);

    fixture.waitUntil(() -> fixture.listDiskFiles().size() == 3);
    assertThat(fixture.getRecord(fileId).hasPendingShards()).isFalse();
    fixture.assertContents();
  }

  @Test
  void rejectsCommitAfterAnotherMasterHasUnlistedTargets() {
    long fileId = fixture.writeFile(FILE_LENGTH);
    Client deposedMaster = buildShardsWithoutCommit(fileId);
    fixture.startMaster(CompletableFuture::completedFuture, Feature.BASE_LEVEL);
    fixture.simulation.getNetwork().dropMessages(NetworkRule.matchRequests(FileMethods.BUILD));
    fixture.cluster.runForSeconds(10);
    deposedMaster.process().kill();

    assertThat(fixture.getRecord(fileId).hasShards()).isFalse();
  }

  @Test
  void serverKeepsPendingAndCommittedShards() {
    long fileId = fixture.writeFile(FILE_LENGTH);
    buildShardsWithoutCommit(fileId);
    requestRemovalOfAllFiles();
    assertThat(fixture.listDiskFiles()).hasSize(12);

    fixture.waitUntil(() -> fixture.getRecord(fileId).hasShards());
    requestRemovalOfAllFiles();
    assertThat(fixture.listDiskFiles()).hasSize(9);
  }

  @Test
  void commitsOnlyWithEveryShard() {
    long fileId = fixture.writeFile(FILE_LENGTH);
    fixture
        .simulation
        .getNetwork()
        .dropMessages(NetworkRule.matchRequests(FileMethods.BUILD))
        .limitTo(1);
    fixture.startMaster();
    fixture.waitUntilPending(fileId);
    fixture.simulation.runUntil(
        () -> !fixture.getRecord(fileId).hasPendingShards(), Duration.ofMinutes(1));

    assertThat(fixture.getRecord(fileId).hasShards()).isFalse();
    fixture.waitUntilConverted();
  }

  @Test
  void keepsReplicasThatDifferUnderValidPageChecksums() throws IOException {
    long fileId = fixture.writeFile(FILE_LENGTH);
    ShardFixture.invertFirstByte(
        fixture.cluster.getReplicaNodes(fixture.client, fileId).getFirst(), fileId);
    fixture.startMaster();
    fixture.waitUntilPending(fileId);
    fixture.cluster.runForSeconds(30);

    assertThat(fixture.getRecord(fileId).hasShards()).isFalse();
  }

  /** A majority proves nothing, because repair may have copied the wrong replica. */
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 2", "2, 3", "0, 2", "1, 3"})
  void reportsAndReplacesReplicaThatDiffersUnderValidPageChecksums(int fromIndex, int toIndex)
      throws IOException {
    long fileId = fixture.writeFile(FILE_LENGTH);
    for (Node holder :
        fixture.cluster.getReplicaNodes(fixture.client, fileId).subList(fromIndex, toIndex)) {
      ShardFixture.invertFirstByte(holder, fileId);
    }

    FileRepairer repairer = startVerifyingRepairer(fixture.contentsByFileId.get(fileId));

    fixture.waitUntil(() -> !repairer.listWarnings().isEmpty());
    fixture.waitUntilConverted();
    fixture.assertContents();
    assertThat(repairer.listWarnings()).isEmpty();
  }

  @Test
  void copiesNothingFromMarkedReplicaWhileCorrectOnesAreAbsent() throws IOException {
    long fileId = fixture.writeFile(FILE_LENGTH);
    List<Node> holders = fixture.cluster.getReplicaNodes(fixture.client, fileId);
    ShardFixture.invertFirstByte(holders.getFirst(), fileId);
    fixture.cluster.await(
        fixture
            .client
            .files()
            .getDirectory()
            .getServer(holders.getFirst().name)
            .call(
                FileMethods.MARK_DAMAGED,
                FileRequest.newBuilder().setFileId(fileId).build(),
                Duration.ofSeconds(1)));
    holders.subList(1, 3).forEach(node -> node.process.kill());

    startVerifyingRepairer(fixture.contentsByFileId.get(fileId));
    fixture.cluster.runForSeconds(120);

    assertThat(fixture.cluster.await(fixture.client.files().read(fileId, 1, 1)))
        .containsExactly(fixture.contentsByFileId.get(fileId)[1]);
    holders.subList(1, 3).forEach(Node::start);
    fixture.waitUntilConverted();
    fixture.assertContents();
  }

  /** Repair verifies only page checksums, so it replaces the absent replicas with wrong copies. */
  @Test
  @Tag("expected-failure")
  void keepsCorrectReplicasWhileOnlyUnmarkedDifferingOneIsAvailable() throws IOException {
    var smallFixture = new ShardFixture(1, 6);
    long fileId = smallFixture.writeFile(FILE_LENGTH);
    byte[] content = smallFixture.contentsByFileId.get(fileId);
    List<Node> holders = smallFixture.cluster.getReplicaNodes(smallFixture.client, fileId);
    ShardFixture.invertFirstByte(holders.getFirst(), fileId);
    holders.subList(1, 3).forEach(node -> node.process.kill());

    smallFixture.startMaster(createVerifyingSource(content), Feature.SUPPORTED_LEVEL);
    smallFixture.cluster.runForSeconds(120);
    holders.subList(1, 3).forEach(Node::start);
    smallFixture.cluster.runForSeconds(120);

    assertThat(holders.subList(1, 3)).allMatch(node -> node.findReplicaName(fileId).isEmpty());
    assertThat(smallFixture.cluster.await(smallFixture.client.files().read(fileId, 0, 1)))
        .containsExactly((byte) ~content[0]);
  }

  @Test
  void marksNoReplicaAsDamagedUnlessAnotherPassesItsChecksums() throws IOException {
    long fileId = fixture.writeFile(FILE_LENGTH);
    ShardFixture.invertFirstByte(
        fixture.cluster.getReplicaNodes(fixture.client, fileId).getFirst(), fileId);

    FileRepairer repairer = startVerifyingRepairer(new byte[FILE_LENGTH]);

    for (int seconds = 0; seconds < 30; seconds++) {
      fixture.cluster.runForSeconds(1);
      assertThat(fixture.checkHealth().underReplicatedFileCount()).isZero();
    }
    assertThat(repairer.listWarnings()).singleElement().asString().contains(Long.toString(fileId));
  }

  /** Only a conversion compares the replicas. */
  @Test
  @Tag("expected-failure")
  void replacesDifferingReplicaOfFileThatIsNotConverted() throws IOException {
    var smallFixture = new ShardFixture(1, 4);
    long fileId = smallFixture.writeFile(FILE_LENGTH);
    byte[] content = smallFixture.contentsByFileId.get(fileId);
    Node holder = smallFixture.cluster.getReplicaNodes(smallFixture.client, fileId).getFirst();
    ShardFixture.invertFirstByte(holder, fileId);

    smallFixture.startMaster(createVerifyingSource(content), Feature.SUPPORTED_LEVEL);
    smallFixture.cluster.runForSeconds(120);

    assertThat(smallFixture.cluster.await(smallFixture.client.files().read(fileId, 0, 1)))
        .containsExactly((byte) ~content[0]);
  }

  private FileRepairer startVerifyingRepairer(byte[] expectedContent) {
    return ShardFixture.startRepairer(
        fixture.cluster.startClient(),
        createVerifyingSource(expectedContent),
        Feature.SUPPORTED_LEVEL);
  }

  private static ReferenceSource createVerifyingSource(byte[] expectedContent) {
    return new ReferenceSource() {
      @Override
      public CompletableFuture<Set<Long>> selectUnreferenced(Set<Long> fileIds) {
        return completedFuture(fileIds);
      }

      @Override
      public CompletableFuture<Boolean> verifyChecksums(long length, RangeSource content) {
        return content
            .readRange(0, (int) length)
            .thenApply(it -> Arrays.equals(it, expectedContent));
      }
    };
  }

  @Test
  void keepsUnlistedReplicasWhileShardIsMissing() {
    long fileId = fixture.writeFile(FILE_LENGTH);
    List<Node> replicaNodes = fixture.cluster.getReplicaNodes(fixture.client, fileId);
    fixture.startMaster();
    fixture.waitUntil(() -> fixture.getRecord(fileId).hasShards());
    fixture.cluster.nodes.stream()
        .filter(node -> !replicaNodes.contains(node))
        .limit(2)
        .forEach(node -> node.process.kill());
    fixture.cluster.runForSeconds(90);

    assertThat(replicaNodes).allMatch(node -> node.findReplicaName(fileId).isPresent());
  }

  @Test
  void haltsUnderCoordinatorsThatPrecedeRemovalOfReplicas() {
    long fileId = fixture.writeFile(FILE_LENGTH);
    Map<String, VersionedRecord> oldRecords = fixture.simulation.getCoordination().takeSnapshot();
    fixture.convertFiles();
    // The disk epochs stay current, as in a rollback by less than their interval.
    var records = new HashMap<>(oldRecords);
    fixture
        .simulation
        .getCoordination()
        .takeSnapshot()
        .forEach(
            (path, stored) -> {
              if (path.startsWith("/file-service/servers/")) {
                records.put(path, stored);
              }
            });
    fixture.simulation.getCoordination().restoreSnapshot(records);
    fixture.startMaster();
    fixture.cluster.runForSeconds(60);

    assertThat(fixture.getRecord(fileId).hasShards()).isFalse();
    assertThat(fixture.simulation.getCoordination().listChildren("/file-service/halts"))
        .isNotEmpty();
    assertThat(fixture.listDiskFiles()).hasSize(9);
  }

  @Test
  void keepsShardsOfReferencedFileWithoutRecord() {
    long fileId = fixture.writeConvertedFile(FILE_LENGTH);
    fixture.cluster.await(fixture.client.files().getCatalog().deleteFile(fileId));
    fixture.startMaster(
        ids -> completedFuture(ids.stream().filter(id -> id != fileId).collect(Collectors.toSet())),
        Feature.SUPPORTED_LEVEL);
    fixture.cluster.runForSeconds(60);

    assertThat(fixture.listDiskFiles()).hasSize(9);
  }

  @Test
  void erasesShardsOfDeletedFile() {
    long fileId = fixture.writeConvertedFile(FILE_LENGTH);
    Node absentNode = fixture.getHolder(fileId, 0);
    absentNode.process.kill();
    fixture.cluster.await(fixture.client.files().deleteFile(fileId));
    fixture.waitUntil(() -> fixture.listDiskFiles().isEmpty());
    assertThat(fixture.cluster.awaitFailure(fixture.client.files().read(fileId, 0, 1)))
        .hasMessageContaining("does not exist");

    absentNode.start();
    assertThat(fixture.listDiskFiles()).hasSize(1);
    fixture.startMaster();
    fixture.waitUntil(() -> fixture.listDiskFiles().isEmpty());
  }

  /** Returns a master that receives the responses to its builds 7 s later. */
  private Client buildShardsWithoutCommit(long fileId) {
    fixture
        .simulation
        .getNetwork()
        .delayMessages(NetworkRule.matchReplies(FileMethods.BUILD), Duration.ofSeconds(8))
        .limitTo(9);
    Client master = fixture.startMaster();
    fixture.waitUntilPending(fileId);
    fixture.cluster.runForSeconds(1);
    assertThat(fixture.listDiskFiles()).hasSize(12);
    return master;
  }

  private void requestRemovalOfAllFiles() {
    for (ShardLayouts.ShardLocation file : fixture.listDiskFiles()) {
      fixture.cluster.await(
          fixture
              .client
              .files()
              .getDirectory()
              .getServer(file.serverName())
              .call(
                  FileMethods.DELETE_IF_UNLISTED,
                  FileRequest.newBuilder().setFileId(file.shardId()).build(),
                  Duration.ofSeconds(1)));
    }
    fixture.cluster.runForSeconds(1);
  }
}
