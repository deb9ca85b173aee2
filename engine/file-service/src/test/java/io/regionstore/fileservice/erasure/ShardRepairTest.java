package io.regionstore.fileservice.erasure;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.fileservice.wire.FileRecord;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardRepairTest {
  private static final int FILE_LENGTH = 100_001;

  private final ShardFixture fixture = new ShardFixture(1, 10);
  private final SimulatedFileCluster cluster = fixture.cluster;
  private final long fileId = fixture.writeConvertedFile(FILE_LENGTH);

  @Test
  void rebuildsEveryShardThreeAtATime() {
    for (int firstIndex = 0; firstIndex < 9; firstIndex += 3) {
      IntStream.range(firstIndex, firstIndex + 3).forEach(this::wipeHolder);
      assertThat(fixture.checkHealth().underReplicatedSamples())
          .singleElement()
          .asString()
          .contains("has lost its shard");
      fixture.convertFiles();
      assertThat(fixture.checkHealth().underReplicatedFileCount()).isZero();
    }
    fixture.assertContents();
  }

  @Test
  void scrubberFindsCorruptParityShard() {
    Node holder = fixture.getHolder(fileId, 8);
    String corruptName = holder.findReplicaName(fixture.getShardId(fileId, 8)).orElseThrow();
    holder.corruptPage(fixture.getShardId(fileId, 8), 2);
    fixture.startMaster();
    fixture.waitUntil(() -> !holder.disk.listFiles().contains(corruptName));
    fixture.waitUntilConverted();

    IntStream.range(0, 3).forEach(index -> fixture.getHolder(fileId, index).process.kill());
    fixture.assertContents();
  }

  @Test
  void rejectsRebuildThatDiffersFromConversion() throws IOException {
    ShardFixture.invertFirstByte(fixture.getHolder(fileId, 1), fixture.getShardId(fileId, 1));
    wipeHolder(0);
    fixture.startMaster();
    fixture.waitUntilPending(fileId);
    cluster.runForSeconds(1);

    assertThat(fixture.listDiskFiles()).hasSize(8);
  }

  @Test
  void replacesSourceThatSpoilsRebuild() throws IOException {
    ShardFixture.invertFirstByte(fixture.getHolder(fileId, 1), fixture.getShardId(fileId, 1));
    wipeHolder(0);
    fixture.convertFiles();

    fixture.assertContents();
  }

  @Test
  void waitsForRestartingServer() {
    FileRecord expectedRecord = fixture.getRecord(fileId);
    fixture.startMaster();
    fixture.getHolder(fileId, 2).process.kill();
    cluster.runForSeconds(12);

    assertThat(fixture.getRecord(fileId)).isEqualTo(expectedRecord);
    assertThat(fixture.checkHealth().underReplicatedFileCount()).isOne();
  }

  @Test
  void removesOldShardFromServerThatReturns() {
    Node holder = fixture.getHolder(fileId, 2);
    holder.process.kill();
    fixture.convertFiles();
    holder.start();
    fixture.convertFiles();

    assertThat(holder.findReplicaName(fixture.getShardId(fileId, 2))).isEmpty();
  }

  @Test
  void separatesShardsThatShareFailureDomain() {
    Node first = fixture.getHolder(fileId, 0);
    Node second = fixture.getHolder(fileId, 1);
    second.restartWithSetting(FileServiceSettings.FAILURE_DOMAIN, first.address.host());
    assertThat(fixture.checkHealth().underReplicatedFileCount()).isOne();
    cluster.waitUntilHealthy(cluster.startRepairer());

    assertThat(fixture.getHolder(fileId, 1)).isNotIn(first, second);
  }

  @ParameterizedTest
  @CsvSource({"1, 9", "2, 7", "7, 3"})
  void drainsDecommissionedServers(int drainedCount, int expectedDiskFileCount) {
    List<Node> drainedNodes =
        IntStream.range(0, drainedCount)
            .mapToObj(index -> fixture.getHolder(fileId, index))
            .toList();
    drainedNodes.forEach(node -> node.restartWithSetting(FileServiceSettings.DECOMMISSION, "true"));
    cluster.waitUntilHealthy(cluster.startRepairer());
    drainedNodes.forEach(node -> node.process.kill());

    fixture.assertContents();
    cluster.runForSeconds(90);
    assertThat(fixture.listDiskFiles()).hasSize(expectedDiskFileCount);
    fixture.assertContents();
  }

  @Test
  void rebalancesShardsToEmptyServer() {
    IntStream.range(0, 20).forEach(_ -> fixture.writeFile(600_000));
    fixture.convertFiles();
    Node addedNode = cluster.addNode();
    for (Node node : cluster.nodes) {
      node.restartWithSetting(FileServiceSettings.RESERVED_SPACE, "1MiB");
      node.disk.setCapacityBytes(10 << 20);
    }
    cluster.clientSettings =
        cluster.clientSettings.withValue(FileServiceSettings.REBALANCE_INTERVAL, "10s");
    fixture.startMaster();
    cluster.runForSeconds(90);

    fixture.waitUntilConverted();
    assertThat(cluster.listReplicas(fixture.client, addedNode)).hasSizeBetween(12, 20);
    assertThat(fixture.checkHealth().underReplicatedFileCount()).isZero();
    fixture.assertContents();
  }

  private void wipeHolder(int shardIndex) {
    Node holder = fixture.getHolder(fileId, shardIndex);
    holder.restartAfter(holder.disk::wipe);
  }
}
