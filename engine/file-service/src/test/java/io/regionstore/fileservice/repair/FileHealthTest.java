package io.regionstore.fileservice.repair;

import static io.regionstore.fileservice.SimulatedFileCluster.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileHealthReport;
import io.regionstore.fileservice.FileHealthReport.UnavailableFile;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileServerSummary;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.FileWriter;
import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.rpc.Address;
import io.regionstore.simulation.NetworkRule.Message;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Health reports that race with changes of the catalog. */
class FileHealthTest {
  private static final byte[] CONTENT = createContent(1, 10_000);

  private final SimulatedFileCluster cluster = new SimulatedFileCluster(1, 3);
  private final Client client = cluster.startClient();
  private final Client observer = cluster.startClient();
  private final FileRepairer checker =
      new FileRepairer(
          observer.process().getContext(), observer.files(), CompletableFuture::completedFuture);

  @Test
  void namesJoiningServerAndDoesNotListItAsFull() {
    var _ = cluster.writeStoreFile(client, CONTENT);
    List<Node> absentNodes = List.copyOf(cluster.nodes.subList(0, 2));
    absentNodes.forEach(node -> node.process.kill());
    Node joiningNode = cluster.addNode();
    cluster.await(observer.files().discoverFileServers());
    cluster.runForSeconds(10);

    assertThat(observer.files().listFileServers().getLast().state())
        .isEqualTo(FileServerSummary.State.JOINING);
    assertThat(observer.files().listServersBlockingStoreFiles()).isEmpty();
    assertThat(checker.listWarnings()).singleElement().asString().contains(joiningNode.name);
    absentNodes.forEach(Node::start);
    cluster.runForSeconds(10);
    assertThat(checker.listWarnings()).isEmpty();
  }

  @Test
  void reportsNoLossOfFileThatIsCreatedAndSealedDuringCheck() {
    delayInventoryMessages(message -> !message.isReply());
    delayInventoryMessages(Message::isReply);
    CompletableFuture<FileHealthReport> report = checker.checkHealth();
    cluster.runForSeconds(1);
    FileWriter writer = cluster.createLogSegment(client);
    cluster.runForSeconds(2);

    cluster.append(writer, CONTENT, 0, CONTENT.length);
    cluster.await(writer.seal());

    assertThat(report).isNotDone();
    assertThat(cluster.await(report).unavailableFiles()).isEmpty();
    assertThat(cluster.await(report).underReplicatedFileCount()).isZero();
  }

  @Test
  void reportsNoLossOfFileThatIsDeletedDuringCheck() {
    long fileId = cluster.writeStoreFile(client, CONTENT);
    delayInventoryMessages(message -> !message.isReply());
    CompletableFuture<FileHealthReport> report = checker.checkHealth();
    cluster.runForSeconds(1);

    cluster.await(client.files().deleteFile(fileId));

    assertThat(report).isNotDone();
    assertThat(cluster.await(report).unavailableFiles()).isEmpty();
  }

  @Test
  void reportsNoLossOfFileWhoseReplicasAllMoveDuringCheck() {
    long fileId = cluster.writeStoreFile(client, CONTENT);
    List<Node> newNodes = replaceAllServers();
    List<Address> oldAddresses = cluster.nodes.stream().limit(3).map(node -> node.address).toList();
    delayInventoryMessages(message -> oldAddresses.contains(message.destination()));
    CompletableFuture<FileHealthReport> report = checker.checkHealth();
    cluster.simulation.runFor(Duration.ofMillis(200));

    // The first repairer moves the file, and the second removes the old replicas.
    for (int count = 0; count < 2; count++) {
      cluster.startRepairer();
      cluster.simulation.runFor(Duration.ofMillis(500));
    }

    assertThat(cluster.getReplicaNodes(client, fileId)).hasSameElementsAs(newNodes);
    assertThat(report).isNotDone();
    assertThat(cluster.await(report).unavailableFiles()).isEmpty();
  }

  @Test
  void reportsLossOfFileThatMovedSinceItsRecordWasCached() {
    long fileId = cluster.writeStoreFile(observer, CONTENT);
    List<Node> newNodes = replaceAllServers();
    FileRepairer repairer = cluster.startRepairer();
    cluster.runForSeconds(15);
    repairer.close();

    newNodes.forEach(node -> node.restartAfter(node.disk::wipe));

    assertThat(cluster.await(checker.checkHealth()).unavailableFiles())
        .extracting(UnavailableFile::fileId)
        .containsExactly(fileId);
  }

  /** Decommissions the three servers, and returns three new ones. */
  private List<Node> replaceAllServers() {
    for (Node node : List.copyOf(cluster.nodes)) {
      node.restartWithSetting(FileServiceSettings.DECOMMISSION, "true");
    }
    return List.of(cluster.addNode(), cluster.addNode(), cluster.addNode());
  }

  private void delayInventoryMessages(Predicate<Message> selector) {
    cluster
        .simulation
        .getNetwork()
        .delayMessages(
            message ->
                selector.test(message) && message.method().id() == FileMethods.LIST_REPLICAS.id(),
            Duration.ofSeconds(2))
        .limitTo(FileRecords.REPLICA_COUNT);
  }
}
