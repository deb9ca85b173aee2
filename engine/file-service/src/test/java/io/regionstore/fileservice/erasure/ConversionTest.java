package io.regionstore.fileservice.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.coordination.CoordinationStore.VersionedRecord;
import io.regionstore.fileservice.FileHealthReport;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.FileWriter;
import io.regionstore.fileservice.RangeRequest;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.fileservice.catalog.ShardLayouts;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.disk.Page;
import io.regionstore.fileservice.repair.FileRepairer;
import io.regionstore.fileservice.repair.ReferenceSource;
import io.regionstore.fileservice.wire.FileRequest;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Feature;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.simulation.NetworkRule;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConversionTest {
  private static final int FILE_LENGTH = 100_001;
  private static final Map<String, String> SLOW_SCRUB_SETTINGS =
      Map.of(FileServiceSettings.SCRUB_RATE.key(), "1B");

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

  @ParameterizedTest
  @CsvSource({"6, 0", "6, 1", "6, 2", "10, 0"})
  void keepsCorrectReplicasWhileOnlyUnmarkedDifferingOneIsAvailable(int serverCount, int wrongIndex)
      throws IOException {
    fixture = new ShardFixture(1, serverCount);
    long fileId = fixture.writeFile(FILE_LENGTH);
    var holders = new ArrayList<>(fixture.cluster.getReplicaNodes(fixture.client, fileId));
    ShardFixture.invertFirstByte(holders.remove(wrongIndex), fileId);
    holders.forEach(node -> node.process.kill());

    FileRepairer repairer = startVerifyingRepairer(fixture.contentsByFileId.get(fileId));
    fixture.cluster.runForSeconds(120);
    assertThat(repairer.listWarnings()).singleElement().asString().contains(Long.toString(fileId));
    assertThat(fixture.listDiskFiles()).hasSize(3);
    holders.forEach(Node::start);
    fixture.cluster.runForSeconds(120);

    assertOnlyCorrectCopies(fileId, serverCount == 6 ? 3 : 9);
    assertThat(repairer.listWarnings()).isEmpty();
  }

  /** No scrubber runs in time, so only the verification of the new copy finds the difference. */
  @ParameterizedTest
  @CsvSource({"1, dead", "2, dead", "1, decommissioned", "2, decommissioned"})
  void replacesNoReplicaWithCopyOfDifferingOne(int leavingCount, String loss) throws IOException {
    fixture = new ShardFixture(1, 6, SLOW_SCRUB_SETTINGS);
    long fileId = writeFileAfterStartOfScrub();
    List<Node> holders = fixture.cluster.getReplicaNodes(fixture.client, fileId);
    ShardFixture.invertFirstByte(holders.getFirst(), fileId);
    List<Node> leavingNodes = holders.subList(1, 1 + leavingCount);
    for (Node node : leavingNodes) {
      if (loss.equals("dead")) {
        node.process.kill();
      } else {
        node.restartWithSetting(FileServiceSettings.DECOMMISSION, "true");
      }
    }

    startVerifyingRepairer(fixture.contentsByFileId.get(fileId));
    fixture.cluster.runForSeconds(60);
    leavingNodes.stream().filter(node -> !node.process.isAlive()).forEach(Node::start);
    fixture.cluster.runForSeconds(60);

    assertOnlyCorrectCopies(fileId, 3);
  }

  /** Shards that are all computed from one replica satisfy the parity equations. */
  @Test
  void convertsNoDifferingReplicaWhileOthersRejectReadsForRepair() throws IOException {
    fixture = new ShardFixture(1, 10, SLOW_SCRUB_SETTINGS);
    long fileId = writeFileAfterStartOfScrub();
    List<Node> holders = fixture.cluster.getReplicaNodes(fixture.client, fileId);
    ShardFixture.invertFirstByte(holders.getFirst(), fileId);
    for (Node node : holders.subList(1, 3)) {
      node.process
          .getContext()
          .transport()
          .serve(
              FileMethods.READ_FOR_REPAIR,
              _ -> Futures.fail(ErrorCode.UNAVAILABLE, "injected failure"));
    }

    startVerifyingRepairer(fixture.contentsByFileId.get(fileId));
    fixture.cluster.runForSeconds(60);
    holders.subList(1, 3).forEach(node -> node.restartAfter(() -> {}));

    fixture.waitUntilConverted();
    fixture.assertContents();
  }

  @Test
  void drainsServerAlthoughNoReplicaPassesItsChecksums() {
    fixture = new ShardFixture(1, 6);
    long fileId = fixture.writeFile(FILE_LENGTH);
    Node holder = fixture.cluster.getReplicaNodes(fixture.client, fileId).getFirst();
    holder.restartWithSetting(FileServiceSettings.DECOMMISSION, "true");

    startVerifyingRepairer(new byte[FILE_LENGTH]);
    fixture.waitUntil(() -> holder.findReplicaName(fileId).isEmpty());

    assertOnlyCorrectCopies(fileId, 3);
  }

  @Test
  void readsOtherReplicaAfterFailedDecodingAndReplacesDifferingOne() throws IOException {
    fixture = new ShardFixture(1, 4, SLOW_SCRUB_SETTINGS);
    long fileId = writeFileAfterStartOfScrub();
    for (Node holder : fixture.cluster.getReplicaNodes(fixture.client, fileId).subList(0, 2)) {
      ShardFixture.invertFirstByte(holder, fileId);
    }
    byte[] content = fixture.contentsByFileId.get(fileId);
    startVerifyingRepairer(content);

    assertThat(fixture.cluster.await(readExpectedByte(fileId, content[0]))).isEqualTo(content[0]);

    fixture.cluster.runForSeconds(30);
    assertOnlyCorrectCopies(fileId, 3);
  }

  @Test
  void readsOtherShardsAfterFailedDecoding() throws IOException {
    long fileId = fixture.writeConvertedFile(FILE_LENGTH);
    ShardFixture.invertFirstByte(fixture.getHolder(fileId, 0), fixture.getShardId(fileId, 0));
    byte expectedByte = fixture.contentsByFileId.get(fileId)[0];

    assertThat(fixture.cluster.await(readExpectedByte(fileId, expectedByte)))
        .isEqualTo(expectedByte);
  }

  @Test
  void rebuildsDifferingShardAfterFailedDecoding() throws IOException {
    long fileId = fixture.writeConvertedFile(FILE_LENGTH);
    ShardFixture.invertFirstByte(fixture.getHolder(fileId, 0), fixture.getShardId(fileId, 0));

    fixture.cluster.await(readExpectedByte(fileId, fixture.contentsByFileId.get(fileId)[0]));
    fixture.cluster.runForSeconds(5);
    assertThat(fixture.checkHealth().underReplicatedFileCount()).isOne();
    fixture.startMaster();
    fixture.cluster.runForSeconds(60);

    assertOnlyCorrectCopies(fileId, 9);
  }

  /** The errors mark both correct replicas as damaged. A corrupt page lasts beyond them. */
  @ParameterizedTest
  @CsvSource({"3, false", "3, true", "6, false"})
  void overwritesNoCorrectReplicaAfterTransientReadErrors(int serverCount, boolean hasCorruptPage)
      throws IOException {
    fixture = new ShardFixture(1, serverCount, SLOW_SCRUB_SETTINGS);
    long fileId = writeFileAfterStartOfScrub();
    List<Node> holders = fixture.cluster.getReplicaNodes(fixture.client, fileId);
    ShardFixture.invertFirstByte(holders.getFirst(), fileId);
    for (Node holder : holders.subList(1, 3)) {
      String name = holder.findReplicaName(fileId).orElseThrow();
      holder.disk.setReadErrorCondition((fileName, _) -> fileName.equals(name));
      fixture.cluster.awaitFailure(
          fixture
              .client
              .files()
              .getDirectory()
              .getServer(holder.name)
              .call(
                  FileMethods.READ_BULK,
                  new RangeRequest(fileId, 0, FILE_LENGTH),
                  Duration.ofSeconds(1)));
      holder.disk.setReadErrorCondition(null);
      if (hasCorruptPage) {
        holder.disk.corruptByte(name, 2 * Page.BYTES + Page.HEADER_BYTES);
      }
    }

    startVerifyingRepairer(fixture.contentsByFileId.get(fileId));
    fixture.cluster.runForSeconds(60);
    // Without a scrubber, only a reader finds the differing replica.
    fixture.client.files().requestVerification(fileId);
    fixture.cluster.runForSeconds(60);

    assertOnlyCorrectCopies(fileId, 3);
  }

  @Test
  void repairsCorruptPageAlthoughNoReplicaPassesItsChecksums() {
    fixture = new ShardFixture(1, 3);
    long fileId = fixture.writeFile(FILE_LENGTH);
    Node holder = fixture.cluster.getReplicaNodes(fixture.client, fileId).getFirst();
    holder.disk.corruptByte(
        holder.findReplicaName(fileId).orElseThrow(), 2 * Page.BYTES + Page.HEADER_BYTES);

    startVerifyingRepairer(new byte[FILE_LENGTH]);
    fixture.cluster.runForSeconds(120);

    assertOnlyCorrectCopies(fileId, 3);
  }

  @Test
  void reportsFailedDecodingAsCorruptionOnlyIfAllReplicasRespond() {
    long fileId = fixture.writeFile(FILE_LENGTH);
    byte absentByte = (byte) ~fixture.contentsByFileId.get(fileId)[0];
    assertThat(
            StoreException.getCode(
                fixture.cluster.awaitFailure(readExpectedByte(fileId, absentByte))))
        .isEqualTo(ErrorCode.CORRUPTED);

    fixture.cluster.getReplicaNodes(fixture.client, fileId).getLast().process.kill();

    assertThat(
            StoreException.getCode(
                fixture.cluster.awaitFailure(readExpectedByte(fileId, absentByte))))
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void readsShardsBesideCorruptLeftoverReplicaWithoutCatalog() {
    long fileId = fixture.writeFile(FILE_LENGTH);
    List<Node> holders = fixture.cluster.getReplicaNodes(fixture.client, fileId);
    Client master = fixture.startMaster();
    fixture.waitUntil(() -> fixture.getRecord(fileId).hasShards());
    master.process().kill();
    holders.forEach(node -> node.corruptPage(fileId, 1));
    fixture.client.files().getCache().removeFile(fileId);
    fixture.simulation.getCoordination().setAvailable(false);

    fixture.assertContents();
  }

  private CompletableFuture<Byte> readExpectedByte(long fileId, byte expectedByte) {
    return fixture
        .client
        .files()
        .readAndDecode(
            fileId,
            0,
            1,
            bytes -> {
              if (bytes[0] != expectedByte) {
                throw new StoreException(ErrorCode.CORRUPTED, "unexpected byte " + bytes[0]);
              }
              return bytes[0];
            });
  }

  /** With {@link #SLOW_SCRUB_SETTINGS}, the scrubbers wait for hours within deleted files. */
  private long writeFileAfterStartOfScrub() {
    IntStream.range(0, 20).forEach(_ -> fixture.writeFile(2 * FileMethods.CHUNK_BYTES));
    fixture.cluster.runForSeconds(25);
    fixture
        .contentsByFileId
        .keySet()
        .forEach(id -> fixture.cluster.await(fixture.client.files().deleteFile(id)));
    fixture.contentsByFileId.clear();
    return fixture.writeFile(FILE_LENGTH);
  }

  private void assertOnlyCorrectCopies(long fileId, int expectedCount) {
    assertThat(fixture.listDiskFiles()).hasSize(expectedCount);
    assertThat(fixture.checkHealth().underReplicatedFileCount()).isZero();
    fixture.assertContents();
    for (RemoteServer server :
        fixture.client.files().getDirectory().getServers(fixture.getRecord(fileId))) {
      var range = new RangeRequest(fileId, 0, FILE_LENGTH);
      assertThat(
              fixture.cluster.await(
                  server.call(FileMethods.READ_BULK, range, Duration.ofSeconds(1))))
          .isEqualTo(fixture.contentsByFileId.get(fileId));
    }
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

  @Test
  void replacesDifferingReplicaOfFileThatIsNotConverted() throws IOException {
    fixture = new ShardFixture(1, 4);
    long fileId = fixture.writeFile(FILE_LENGTH);
    ShardFixture.invertFirstByte(
        fixture.cluster.getReplicaNodes(fixture.client, fileId).getFirst(), fileId);

    FileRepairer repairer = startVerifyingRepairer(fixture.contentsByFileId.get(fileId));
    fixture.waitUntil(() -> !repairer.listWarnings().isEmpty());
    fixture.cluster.runForSeconds(30);

    assertOnlyCorrectCopies(fileId, 3);
    assertThat(repairer.listWarnings()).isEmpty();
  }

  private FileRepairer startVerifyingRepairer(byte[] expectedContent) {
    fixture.acceptOnly(expectedContent);
    return ShardFixture.startRepairer(
        fixture.cluster.startClient(), CompletableFuture::completedFuture, Feature.SUPPORTED_LEVEL);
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
