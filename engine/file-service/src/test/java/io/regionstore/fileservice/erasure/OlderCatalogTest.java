package io.regionstore.fileservice.erasure;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.coordination.CoordinationStore.VersionedRecord;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.runtime.Feature;
import io.regionstore.simulation.NetworkRule;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The operator accepts coordinators whose record of a file lists only removed copies. */
class OlderCatalogTest {
  private static final int FILE_LENGTH = 100_001;

  private ShardFixture fixture = new ShardFixture(1, 10);

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void restoresFileThatWasConvertedSince(int wipedDiskCount) throws IOException {
    long fileId = fixture.writeFile(FILE_LENGTH);
    var oldRecords = fixture.simulation.getCoordination().takeSnapshot();
    fixture.convertFiles();
    listHolders(fileId, wipedDiskCount).forEach(node -> node.restartAfter(node.disk::wipe));

    acceptRecords(oldRecords);

    assertRestored(fileId);
    fixture.waitUntilConverted();
  }

  @ParameterizedTest
  @CsvSource({"14, 4, 9", "10, 2, 7", "10, 7, 3"})
  void restoresFileWhoseShardsWereReplacedSince(
      int serverCount, int drainedCount, int expectedDiskFileCount) throws IOException {
    fixture = new ShardFixture(1, serverCount);
    long fileId = fixture.writeConvertedFile(FILE_LENGTH);
    var oldRecords = fixture.simulation.getCoordination().takeSnapshot();
    drainNodes(listHolders(fileId, drainedCount));
    assertThat(fixture.listDiskFiles()).hasSize(expectedDiskFileCount);

    acceptRecords(oldRecords);

    assertRestored(fileId);
  }

  @Test
  void restoresFileWhoseReplicasWereAllMovedSince() throws IOException {
    fixture = new ShardFixture(1, 6);
    long fileId = fixture.writeFile(FILE_LENGTH);
    var oldRecords = fixture.simulation.getCoordination().takeSnapshot();
    drainNodes(fixture.cluster.getReplicaNodes(fixture.client, fileId));
    assertThat(fixture.listDiskFiles()).hasSize(3);

    acceptRecords(oldRecords);

    assertRestored(fileId);
  }

  @Test
  void ignoresRejectedShardsWhileListedServersRestart() throws IOException {
    long fileId = fixture.writeFile(FILE_LENGTH);
    List<Node> replicaNodes = fixture.cluster.getReplicaNodes(fixture.client, fileId);
    ShardFixture.invertFirstByte(replicaNodes.getFirst(), fileId);
    fixture
        .simulation
        .getNetwork()
        .dropMessages(NetworkRule.matchRequests(FileMethods.DELETE_IF_UNLISTED));
    Client master = fixture.startMaster();
    fixture.waitUntilPending(fileId);
    fixture.waitUntil(() -> !fixture.getRecord(fileId).hasPendingShards());
    master.process().kill();
    assertThat(fixture.listDiskFiles()).hasSize(12);
    var expectedRecord = fixture.getRecord(fileId);

    replicaNodes.forEach(node -> node.process.kill());
    fixture.startMaster(CompletableFuture::completedFuture, Feature.BASE_LEVEL);
    fixture.cluster.runForSeconds(10);

    assertThat(fixture.getRecord(fileId)).isEqualTo(expectedRecord);
  }

  private List<Node> listHolders(long fileId, int holderCount) {
    return IntStream.range(0, holderCount)
        .mapToObj(index -> fixture.getHolder(fileId, index))
        .toList();
  }

  private void drainNodes(List<Node> nodes) {
    nodes.forEach(node -> node.restartWithSetting(FileServiceSettings.DECOMMISSION, "true"));
    Client master = fixture.startMaster();
    fixture.cluster.runForSeconds(90);
    master.process().kill();
  }

  private void acceptRecords(Map<String, VersionedRecord> records) throws IOException {
    fixture.client.process().kill();
    fixture.cluster.nodes.forEach(node -> node.process.kill());
    fixture.simulation.getCoordination().restoreSnapshot(records);
    for (Node node : fixture.cluster.nodes) {
      node.disk.createFile("accept-older-coordinators");
      node.start();
    }
  }

  private void assertRestored(long fileId) {
    Client reader = fixture.cluster.startClient();
    assertThat(fixture.cluster.awaitFailure(reader.files().read(fileId, 0, 1))).isNotNull();
    fixture.startMaster();
    fixture.cluster.runForSeconds(20);
    fixture.contentsByFileId.forEach(
        (id, content) -> fixture.cluster.assertContent(reader, id, content, content.length));
  }
}
