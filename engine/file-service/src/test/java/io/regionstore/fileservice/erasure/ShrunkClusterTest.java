package io.regionstore.fileservice.erasure;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.fileservice.catalog.ShardLayouts;
import io.regionstore.fileservice.repair.FileRepairer;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Feature;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.NetworkRule;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Repair in a cluster that has fewer failure domains left than its files have shards. */
class ShrunkClusterTest {
  private static final int FILE_LENGTH = 2_000_001;
  private static final long RESERVED_BYTES = 1 << 20;

  private ShardFixture fixture = createFixture(1);

  /** With four lost servers, the files need replicas. */
  @ParameterizedTest
  @CsvSource({
    "1, 2, 53, declared",
    "2, 2, 70, declared",
    "3, 2, 70, declared",
    "3, 2, 40, dead",
    "4, 2, 70, decommissioned",
    "5, 3, 55, declared",
    "5, 3, 35, dead",
    "6, 4, 25, decommissioned"
  })
  void convergesAboveReservedSpace(long seed, int lostCount, int usedPercent, String loss) {
    fixture = createFixture(seed);
    IntStream.range(0, 40).forEach(_ -> fixture.writeFile(FILE_LENGTH));
    fixture.convertFiles();
    removeServers(fixture.cluster.nodes.subList(0, 1), loss);
    fixture.startMaster();
    fixture.waitUntil(this::isHealthy);
    fixture.cluster.runForSeconds(10);
    List<Node> remainingNodes = fixture.cluster.nodes.subList(lostCount, 10);
    remainingNodes.forEach(
        node -> node.disk.setCapacityBytes(node.disk.getUsedBytes() * 100 / usedPercent));

    removeServers(fixture.cluster.nodes.subList(1, lostCount), loss);

    for (int seconds = 0; !isHealthy(); seconds++) {
      assertThat(seconds).isLessThan(900);
      assertThat(remainingNodes).allMatch(node -> node.disk.getFreeBytes() >= RESERVED_BYTES);
      fixture.cluster.runForSeconds(1);
    }
    fixture.cluster.nodes.subList(0, lostCount).forEach(node -> node.process.kill());
    fixture.waitUntil(() -> fixture.listDiskFiles().size() == 40 * (lostCount < 4 ? 7 : 3));
    fixture.assertContents();
  }

  @Test
  void reportsRebuiltFileAsHealthyAlthoughCachedRecordHasPendingShard() {
    long fileId = fixture.writeConvertedFile(FILE_LENGTH);
    removeServers(listHolders(fileId, 1), "declared");
    fixture.startMaster();
    fixture.waitUntilPending(fileId);
    var pendingRecord = fixture.getRecord(fileId);
    fixture.waitUntilConverted();

    fixture.client.files().getCache().putFile(fileId, pendingRecord);

    assertThat(isHealthy()).isTrue();
  }

  @Test
  void keepsSpaceFreeIfReplicasDoNotFit() {
    IntStream.range(0, 40).forEach(_ -> fixture.writeFile(FILE_LENGTH));
    fixture.convertFiles();
    List<Node> remainingNodes = fixture.cluster.nodes.subList(4, 10);
    remainingNodes.forEach(node -> node.disk.setCapacityBytes(2 * node.disk.getUsedBytes()));
    removeServers(fixture.cluster.nodes.subList(0, 4), "decommissioned");

    fixture.startMaster();

    for (int seconds = 0; seconds < 300; seconds++) {
      fixture.cluster.runForSeconds(1);
      assertThat(remainingNodes).allMatch(node -> node.disk.getFreeBytes() >= RESERVED_BYTES);
    }
    assertThat(fixture.checkHealth().underReplicatedFileCount()).isBetween(1, 39);
    fixture.assertContents();
  }

  @ParameterizedTest
  @CsvSource({"2, 60", "3, 55"})
  void keepsFreeSpaceUntilDeadServersAreDeclaredLost(int deadCount, int usedPercent) {
    IntStream.range(0, 40).forEach(_ -> fixture.writeFile(FILE_LENGTH));
    fixture.convertFiles();
    List<Node> deadNodes = fixture.cluster.nodes.subList(0, deadCount);
    removeServers(deadNodes.subList(0, 1), "dead");
    fixture.startMaster();
    fixture.waitUntil(this::isHealthy);
    fixture.cluster.runForSeconds(10);
    List<Node> remainingNodes = fixture.cluster.nodes.subList(deadCount, 10);
    remainingNodes.forEach(
        node -> node.disk.setCapacityBytes(node.disk.getUsedBytes() * 100 / usedPercent));

    removeServers(deadNodes.subList(1, deadCount), "dead");

    for (int seconds = 0; seconds < 200; seconds++) {
      fixture.cluster.runForSeconds(1);
      assertThat(remainingNodes)
          .allMatch(node -> node.disk.getFreeBytes() >= node.disk.getUsedBytes() / 3);
    }
    removeServers(deadNodes, "declared");
    fixture.waitUntil(this::isHealthy);
    fixture.assertContents();
  }

  @Test
  void returnsToReplicasOnlyAfterDeadServersAreDeclaredLost() {
    fixture = new ShardFixture(1, 8);
    long fileId = fixture.writeConvertedFile(FILE_LENGTH);
    List<Node> deadNodes = listHolders(fileId, 2);
    removeServers(deadNodes, "dead");

    fixture.startMaster();
    fixture.cluster.runForSeconds(200);

    assertThat(fixture.getRecord(fileId).hasShards()).isTrue();
    removeServers(deadNodes, "declared");
    fixture.waitUntil(() -> !fixture.getRecord(fileId).hasShards());
    fixture.assertContents();
  }

  /** Three dead servers leave five shards of each file, and four leave four. */
  @ParameterizedTest
  @CsvSource({"3, 20", "4, 25"})
  void restoresRedundancyOfEndangeredFilesWithoutDeclaration(int deadCount, int usedPercent) {
    List<Node> remainingNodes = killServersAmongEight(deadCount, usedPercent);

    for (int seconds = 0; !isHealthy(); seconds++) {
      assertThat(seconds).isLessThan(900);
      assertThat(remainingNodes).allMatch(node -> node.disk.getFreeBytes() >= RESERVED_BYTES);
      fixture.cluster.runForSeconds(1);
    }

    remainingNodes.subList(0, 2).forEach(node -> node.process.kill());
    fixture.assertContents();
  }

  @Test
  void keepsQuarterFreeForFilesThatSurviveOneMoreLoss() {
    List<Node> remainingNodes = killServersAmongEight(3, 45);

    for (int seconds = 0; seconds < 200; seconds++) {
      fixture.cluster.runForSeconds(1);
      assertThat(remainingNodes)
          .allMatch(node -> node.disk.getFreeBytes() >= node.disk.getUsedBytes() / 3);
    }

    assertThat(fixture.checkHealth().underReplicatedFileCount()).isBetween(1, 39);
    remainingNodes.getFirst().process.kill();
    fixture.assertContents();
  }

  /** The replicas of all files would not fit. */
  @ParameterizedTest
  @ValueSource(ints = {33, 50})
  void keepsQuarterFreeWhileFourOfEightServersAreDead(int usedPercent) {
    List<Node> remainingNodes = killServersAmongEight(4, usedPercent);

    for (int seconds = 0; seconds < 300; seconds++) {
      fixture.cluster.runForSeconds(1);
      assertThat(remainingNodes)
          .allMatch(node -> node.disk.getFreeBytes() >= node.disk.getUsedBytes() / 3);
    }

    assertThat(fixture.checkHealth().underReplicatedFileCount()).isBetween(1, 39);
    fixture.assertContents();
  }

  @Test
  void warnsOfFileWithoutRedundancy() {
    long fileId = fixture.writeConvertedFile(FILE_LENGTH);
    List<Node> deadNodes = listHolders(fileId, 3);
    removeServers(deadNodes, "dead");
    NetworkRule builds =
        fixture.simulation.getNetwork().dropMessages(NetworkRule.matchRequests(FileMethods.BUILD));
    FileRepairer repairer =
        ShardFixture.startRepairer(
            fixture.cluster.startClient(),
            CompletableFuture::completedFuture,
            Feature.SUPPORTED_LEVEL);
    fixture.cluster.runForSeconds(10);
    assertThat(repairer.listWarnings())
        .singleElement()
        .asString()
        .startsWith("1 erasure-coded files would be lost");

    builds.remove();
    deadNodes.forEach(Node::start);
    fixture.waitUntil(() -> repairer.listWarnings().isEmpty());
  }

  /** After a declaration, the same disks suffice for all files. */
  @Test
  @Tag("expected-failure")
  void repairsAllFilesOnFullerDisksWithoutDeclaration() {
    IntStream.range(0, 40).forEach(_ -> fixture.writeFile(FILE_LENGTH));
    fixture.convertFiles();
    fixture.cluster.nodes.forEach(
        node -> node.disk.setCapacityBytes(node.disk.getUsedBytes() * 100 / 55));
    List<Node> deadNodes = fixture.cluster.nodes.subList(0, 2);
    removeServers(deadNodes, "dead");

    fixture.startMaster();
    fixture.cluster.runForSeconds(300);

    assertThat(isHealthy()).isFalse();
    removeServers(deadNodes, "declared");
    fixture.waitUntil(this::isHealthy);
  }

  @Test
  void rebuildsShardWhileChangeOfCodeKeepsFailing() {
    long fileId = fixture.writeConvertedFile(FILE_LENGTH);
    List<Node> holders = listHolders(fileId, 9);
    removeServers(holders.subList(0, 3), "declared");
    holders
        .getLast()
        .process
        .getContext()
        .transport()
        .serve(FileMethods.BUILD, _ -> Futures.fail(ErrorCode.UNAVAILABLE, "injected failure"));

    fixture.startMaster();
    fixture.cluster.runForSeconds(120);

    assertThat(fixture.getRecord(fileId).getShards().getDataShardCount()).isEqualTo(6);
    holders.get(3).process.kill();
    fixture.assertContents();
  }

  /** Kills one server, and after its repair the others. Returns the remaining servers. */
  private List<Node> killServersAmongEight(int deadCount, int usedPercent) {
    fixture = createFixture(1, 8);
    IntStream.range(0, 40).forEach(_ -> fixture.writeFile(FILE_LENGTH));
    fixture.convertFiles();
    List<Node> nodes = fixture.cluster.nodes;
    long meanUsedBytes = nodes.stream().mapToLong(it -> it.disk.getUsedBytes()).sum() / 8;
    nodes.forEach(node -> node.disk.setCapacityBytes(meanUsedBytes * 100 / usedPercent));
    removeServers(nodes.subList(0, 1), "dead");
    fixture.startMaster();
    fixture.waitUntil(this::isHealthy);
    removeServers(nodes.subList(1, deadCount), "dead");
    return nodes.subList(deadCount, 8);
  }

  /** With two such servers among eight, the file needs replicas. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void changesNoCodeOnServersThatIgnoreSourceLayout(int oldServerCount) {
    long fileId = fixture.writeConvertedFile(FILE_LENGTH);
    List<Node> holders = listHolders(fileId, 2 + oldServerCount);
    removeServers(holders.subList(0, 2), "declared");
    List<Node> oldNodes = holders.subList(2, holders.size());
    for (Node node : oldNodes) {
      ServerStatus status =
          fixture.cluster.getStatus(fixture.client, node).toBuilder()
              .clearSupportsSourceLayout()
              .build();
      node.process
          .getContext()
          .transport()
          .serve(FileMethods.PROBE, _ -> CompletableFuture.completedFuture(status));
    }

    fixture.startMaster();
    fixture.waitUntil(this::isHealthy);

    assertThat(ShardLayouts.getServerNames(fixture.getRecord(fileId).getShards()))
        .hasSize(oldServerCount == 1 ? 7 : 0)
        .noneMatch(name -> oldNodes.stream().anyMatch(node -> node.name.equals(name)));
    fixture.assertContents();
  }

  @Test
  void reusesShardsOfFailedAttempts() {
    long fileId = fixture.writeConvertedFile(FILE_LENGTH);
    removeServers(listHolders(fileId, 2), "declared");
    NetworkRule droppedReplies =
        fixture
            .simulation
            .getNetwork()
            .dropMessages(
                NetworkRule.matchReplies(FileMethods.BUILD)
                    .and(_ -> fixture.listDiskFiles().size() > 7));
    fixture.startMaster();
    fixture.cluster.runForSeconds(20);
    assertThat(fixture.listDiskFiles()).hasSize(14);
    droppedReplies.remove();

    fixture.waitUntil(() -> fixture.getRecord(fileId).getShards().getDataShardCount() == 4);

    assertThat(fixture.listDiskFiles()).hasSize(14);
    fixture.waitUntilConverted();
    fixture.assertContents();
  }

  @Test
  void computesNoShardFromSourceThatDiffersFromItsChecksum() throws IOException {
    long fileId = fixture.writeConvertedFile(FILE_LENGTH);
    ShardFixture.invertFirstByte(fixture.getHolder(fileId, 3), fixture.getShardId(fileId, 3));
    removeServers(listHolders(fileId, 2), "declared");

    fixture.convertFiles();

    assertThat(ShardLayouts.getServerNames(fixture.getRecord(fileId).getShards())).hasSize(7);
    fixture.assertContents();
  }

  @Test
  void keepsCodeWhileServersMayBeRestarting() {
    long fileId = fixture.writeConvertedFile(FILE_LENGTH);
    removeServers(listHolders(fileId, 2), "dead");

    fixture.startMaster();
    fixture.cluster.runForSeconds(50);

    assertThat(fixture.getRecord(fileId).getShards().getDataShardCount()).isEqualTo(6);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void readsWithoutCoordinatorsAtAnyTimeAfterDrain(int drainedCount) {
    long fileId = fixture.writeConvertedFile(100_001);
    fixture.assertContents();
    removeServers(listHolders(fileId, drainedCount), "decommissioned");
    fixture.startMaster();

    for (int seconds = 0; seconds < 90; seconds += 5) {
      if (seconds % 30 == 0) {
        fixture.client.files().retainCachedFiles(Set.of(fileId));
      }
      fixture.cluster.runForSeconds(5);
      if (seconds >= 15) {
        fixture.simulation.getCoordination().setAvailable(false);
        fixture.assertContents();
        fixture.simulation.getCoordination().setAvailable(true);
      }
    }
    assertThat(fixture.listDiskFiles()).hasSize(drainedCount == 2 ? 7 : 3);
  }

  @Test
  void reloadsRecordWhoseServersGiveNoSignOfItsChange() {
    long fileId = fixture.writeConvertedFile(100_001);
    fixture.assertContents();
    List<Node> drainedNodes = listHolders(fileId, 2);
    removeServers(drainedNodes, "decommissioned");
    fixture.startMaster();
    fixture.waitUntil(() -> fixture.listDiskFiles().size() == 7);
    drainedNodes.forEach(it -> it.restartWithSetting(FileServiceSettings.DECOMMISSION, "false"));
    fixture.cluster.runForSeconds(10);

    fixture.client.files().retainCachedFiles(Set.of(fileId));
    fixture.simulation.runFor(Duration.ofSeconds(1));
    fixture.simulation.getCoordination().setAvailable(false);

    fixture.assertContents();
  }

  private static ShardFixture createFixture(long seed) {
    return createFixture(seed, 10);
  }

  private static ShardFixture createFixture(long seed, int serverCount) {
    return new ShardFixture(
        seed,
        serverCount,
        Map.of(
            FileServiceSettings.RESERVED_SPACE.key(),
            RESERVED_BYTES + "B",
            FileServiceSettings.RECYCLED_SPACE.key(),
            "1B"));
  }

  private boolean isHealthy() {
    return fixture.checkHealth().underReplicatedFileCount() == 0;
  }

  private List<Node> listHolders(long fileId, int count) {
    return IntStream.range(0, count).mapToObj(index -> fixture.getHolder(fileId, index)).toList();
  }

  private void removeServers(List<Node> nodes, String loss) {
    for (Node node : nodes) {
      if (loss.equals("decommissioned")) {
        node.restartWithSetting(FileServiceSettings.DECOMMISSION, "true");
      } else {
        node.process.kill();
      }
      if (loss.equals("declared")) {
        fixture.cluster.await(fixture.client.files().declareServerLost(node.name));
      }
    }
    fixture.cluster.runForSeconds(3);
  }
}
