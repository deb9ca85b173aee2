package io.regionstore.fileservice.repair;

import static io.regionstore.fileservice.SimulatedFileCluster.createContent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.fileservice.FileHealthReport;
import io.regionstore.fileservice.FileHealthReport.UnavailableFile;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.FileWriter;
import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.catalog.Versioned;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.FileRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class FileRepairerTest {
  private static final byte[] CONTENT = createContent(1, 1_200_000);

  private final SimulatedFileCluster cluster = new SimulatedFileCluster(1, 3);
  private final Client client = cluster.startClient();
  private final long fileId = cluster.writeStoreFile(client, CONTENT);
  private final Node target = cluster.nodes.getFirst();

  @Test
  void refillsEmptyDisk() {
    target.restartAfter(target.disk::wipe);

    cluster.waitUntilHealthy(cluster.startRepairer());

    cluster.assertReplica(client, target, fileId, CONTENT);
  }

  @Test
  void replacesDeadServerAndRemovesItsReplicaWhenItReturns() {
    Node spare = cluster.addNode();
    target.process.kill();
    FileRepairer repairer = cluster.startRepairer();
    cluster.startRepairer();
    assertThat(cluster.await(repairer.checkHealth()).underReplicatedFileCount()).isEqualTo(1);

    cluster.waitUntilHealthy(repairer);
    target.start();
    cluster.runForSeconds(15);

    assertThat(cluster.getReplicaNodes(client, fileId)).hasSize(3).doesNotContain(target);
    cluster.assertReplica(client, spare, fileId, CONTENT);
    assertThat(target.findReplicaName(fileId)).isEmpty();
  }

  @Test
  void addsThirdReplicaToFileThatWasWrittenOnTwoServers() {
    target.process.kill();
    cluster.runForSeconds(2);
    long degradedFileId = cluster.writeStoreFile(client, CONTENT);
    FileRepairer repairer = cluster.startRepairer();
    cluster.runForSeconds(30);
    target.start();

    cluster.waitUntilHealthy(repairer);

    cluster.assertReplica(client, target, degradedFileId, CONTENT);
  }

  @Test
  void scrubsAndAssemblesFileFromThreeDamagedReplicas() {
    for (int index = 0; index < 3; index++) {
      cluster.nodes.get(index).corruptPage(fileId, 1 + 130 * index);
    }
    cluster.startRepairer();

    cluster.runForSeconds(40);

    cluster.nodes.forEach(node -> cluster.assertReplica(client, node, fileId, CONTENT));
  }

  @Test
  void drainsDecommissionedServerOnlyOnceAnotherCanTakeOver() {
    target.settings = target.settings.withValue(FileServiceSettings.DECOMMISSION, "true");
    target.restartAfter(() -> {});
    FileRepairer repairer = cluster.startRepairer();
    cluster.runForSeconds(30);
    cluster.assertReplica(client, target, fileId, CONTENT);

    Node spare = cluster.addNode();
    cluster.waitUntilHealthy(repairer);
    cluster.runForSeconds(15);

    assertThat(target.findReplicaName(fileId)).isEmpty();
    cluster.assertReplica(client, spare, fileId, CONTENT);
  }

  @Test
  void drainsEmptySegmentAndCountsItWhileItIsOpen() {
    FileWriter segment = cluster.await(client.files().createFile(FileKind.LOG_SEGMENT, 1));
    cluster.addNode();
    target.settings = target.settings.withValue(FileServiceSettings.DECOMMISSION, "true");
    target.restartAfter(() -> {});
    FileRepairer repairer = cluster.startRepairer();
    cluster.runForSeconds(30);
    assertThat(cluster.await(repairer.checkHealth()).underReplicatedFileCount()).isEqualTo(1);

    cluster.await(segment.seal());
    cluster.waitUntilHealthy(repairer);
    cluster.runForSeconds(15);

    assertThat(cluster.listReplicas(client, target))
        .noneMatch(replica -> replica.getFileId() == segment.getFileId());
    assertThat(cluster.getReplicaNodes(client, segment.getFileId()))
        .hasSize(3)
        .doesNotContain(target);
  }

  @Test
  void sealsAndRepairsOpenFileThatItsWriterNeverCloses() {
    FileWriter segment = cluster.await(client.files().createFile(FileKind.LOG_SEGMENT, 7));
    cluster.await(segment.append(CONTENT, 0, CONTENT.length));
    target.restartAfter(target.disk::wipe);
    FileRepairer repairer = cluster.startRepairer();
    cluster.runForSeconds(20);
    assertThat(cluster.await(repairer.checkHealth()).underReplicatedSamples())
        .singleElement()
        .asString()
        .startsWith("fileId=" + segment.getFileId() + ", an open log segment of creatorId=7")
        .contains(target.name + " has lost its disk");

    cluster.waitUntilHealthy(repairer);

    cluster.assertReplica(client, target, segment.getFileId(), CONTENT);
    assertThatThrownBy(() -> cluster.await(segment.append(CONTENT, 0, 1)))
        .hasMessageContaining("fenced");
  }

  @Test
  void keepsReplicasInSharedFailureDomainUntilAnotherDomainHasCopy() {
    target.restartWithSetting(FileServiceSettings.FAILURE_DOMAIN, "server-1");
    Node wiped = cluster.nodes.getLast();
    wiped.restartAfter(wiped.disk::wipe);
    FileRepairer repairer = cluster.startRepairer();
    cluster.runForSeconds(30);
    cluster.nodes.forEach(node -> cluster.assertReplica(client, node, fileId, CONTENT));
    assertThat(cluster.await(repairer.checkHealth()).underReplicatedSamples())
        .singleElement()
        .asString()
        .contains("server-0 shares the failure domain 'server-1'");

    Node spare = cluster.addNode();
    cluster.waitUntilHealthy(repairer);
    cluster.runForSeconds(1);

    assertThat(cluster.getReplicaNodes(client, fileId)).hasSize(3).contains(wiped, spare);
    cluster.assertReplica(client, spare, fileId, CONTENT);
  }

  @Test
  void movesOpenFilesOutOfSharedFailureDomain() {
    FileWriter emptySegment = cluster.createLogSegment(client);
    FileWriter segment = cluster.createLogSegment(client);
    cluster.append(segment, CONTENT, 0, CONTENT.length);
    cluster.runForSeconds(1);
    Node spare = cluster.addNode();
    target.restartWithSetting(FileServiceSettings.FAILURE_DOMAIN, "server-1");

    cluster.waitUntilHealthy(cluster.startRepairer());
    cluster.runForSeconds(1);

    cluster.assertReplica(client, spare, segment.getFileId(), CONTENT);
    assertThat(cluster.getReplicaNodes(client, emptySegment.getFileId()))
        .hasSize(3)
        .contains(spare);
  }

  @Test
  void copiesLastReplicaWithoutRepairDelay() {
    Node spare = cluster.addNode();
    cluster.startRepairer();
    cluster.runForSeconds(1);

    cluster.nodes.subList(0, 2).forEach(node -> node.process.kill());
    cluster.runForSeconds(2);

    cluster.assertReplica(client, spare, fileId, CONTENT);
  }

  @Test
  void replacesTargetThatIsHealthyButFailsItsCopy() {
    Node spare = cluster.addNode();
    target.restartAfter(target.disk::wipe);
    for (Node source : cluster.nodes.subList(1, 4)) {
      cluster.simulation.getNetwork().partition(target.address, source.address);
    }

    cluster.waitUntilHealthy(cluster.startRepairer());

    cluster.assertReplica(client, spare, fileId, CONTENT);
  }

  @Test
  void keepsDeadServerListedWhileNoOtherCanReplaceIt() {
    target.process.kill();
    FileRepairer repairer = cluster.startRepairer();
    cluster.runForSeconds(30);
    Node wiped = cluster.nodes.getLast();
    wiped.restartAfter(wiped.disk::wipe);
    cluster.runForSeconds(15);

    cluster.assertReplica(client, wiped, fileId, CONTENT);
    assertThat(cluster.getReplicaNodes(client, fileId)).contains(target);
    assertThat(cluster.await(repairer.checkHealth()).underReplicatedFileCount()).isEqualTo(1);
  }

  @Test
  void followsFileWhoseReplicasHaveAllMoved() {
    for (Node node : List.copyOf(cluster.nodes)) {
      cluster.addNode();
      node.settings = node.settings.withValue(FileServiceSettings.DECOMMISSION, "true");
      node.restartAfter(() -> {});
    }
    cluster.waitUntilHealthy(cluster.startRepairer());
    cluster.nodes.subList(0, 3).forEach(node -> node.process.kill());

    cluster.assertContent(client, fileId, CONTENT, CONTENT.length);
  }

  @Test
  void removesReplicaOfFileThatWasDeletedWhileItsServerWasDown() {
    target.process.kill();
    cluster.await(client.files().deleteFile(fileId));
    cluster.runForSeconds(1);
    target.start();
    assertThat(target.findReplicaName(fileId)).isPresent();

    cluster.startRepairer();
    cluster.runForSeconds(10);

    assertThat(target.findReplicaName(fileId)).isEmpty();
  }

  @Test
  void keepsReplicaThatStaleInventoryCallsUnlisted() {
    FileRequest request = FileRequest.newBuilder().setFileId(fileId).build();

    cluster.await(cluster.call(client, target, FileMethods.DELETE_IF_UNLISTED, request));

    cluster.assertReplica(client, target, fileId, CONTENT);
  }

  @Test
  void namesTheServersThatUnavailableFileNeeds() {
    List<String> expectedNames =
        cluster.getReplicaNodes(client, fileId).stream().map(node -> node.name).toList();
    cluster.nodes.forEach(node -> node.process.kill());

    FileHealthReport report = cluster.await(cluster.startRepairer().checkHealth());

    assertThat(report.unavailableFiles())
        .containsExactly(new UnavailableFile(fileId, expectedNames));
  }

  @Test
  void listsNoTargetWhileAllHoldersAreDown() {
    List<Node> holders = cluster.getReplicaNodes(client, fileId);
    addNodes(4);
    holders.forEach(node -> node.process.kill());
    FileRepairer repairer = cluster.startRepairer();

    cluster.runForSeconds(90);

    assertThat(cluster.getReplicaNodes(client, fileId)).isEqualTo(holders);
    target.start();
    cluster.waitUntilHealthy(repairer);
  }

  @Test
  void namesOnlyAbsentServersOfUnavailableFile() {
    List<Node> holders = cluster.getReplicaNodes(client, fileId);
    Node wiped = holders.getFirst();
    wiped.restartAfter(wiped.disk::wipe);
    holders.subList(1, 3).forEach(node -> node.process.kill());

    FileHealthReport report = cluster.await(cluster.startRepairer().checkHealth());

    assertThat(report.unavailableFiles())
        .containsExactly(
            new UnavailableFile(fileId, List.of(holders.get(1).name, holders.get(2).name)));
  }

  @Test
  void boundsTargetsOfFileWithPageThatNoRunningServerHas() {
    addNodes(9);
    target.process.kill();
    cluster.nodes.subList(1, 3).forEach(node -> node.corruptPage(fileId, 1));
    cluster.runForSeconds(40);
    FileRepairer repairer = cluster.startRepairer();

    cluster.runForSeconds(200);

    assertThat(cluster.getReplicaNodes(client, fileId)).hasSizeLessThanOrEqualTo(5);
    target.start();
    cluster.waitUntilHealthy(repairer);
    cluster.assertContent(client, fileId, CONTENT, CONTENT.length);
  }

  @Test
  void assemblesFileOnNewServerIfDamagedServersAcceptNoCopy() {
    for (int index = 0; index < 3; index++) {
      Node node = cluster.nodes.get(index);
      node.corruptPage(fileId, 1 + 130 * index);
      node.restartWithSetting(FileServiceSettings.DECOMMISSION, "true");
    }
    cluster.runForSeconds(40);
    Node spare = cluster.addNode();
    cluster.startRepairer();

    cluster.runForSeconds(40);

    cluster.assertReplica(client, spare, fileId, CONTENT);
  }

  @Test
  void keepsUnlistedReplicasWhileListedServersHaveNoCopy() {
    List<Node> holders = List.copyOf(cluster.nodes);
    Catalog catalog = client.files().getCatalog();
    Versioned<FileRecord> stored = cluster.await(catalog.readExistingFile(fileId));
    FileRecord.Builder staleRecord = stored.value().toBuilder();
    staleRecord.getReplicasBuilderList().forEach(it -> it.setServerName(cluster.addNode().name));
    cluster.await(catalog.replaceFile(fileId, stored.version(), staleRecord.build()));

    cluster.startRepairer();
    cluster.runForSeconds(200);

    holders.forEach(node -> cluster.assertReplica(client, node, fileId, CONTENT));
  }

  private void addNodes(int nodeCount) {
    for (int count = 0; count < nodeCount; count++) {
      cluster.addNode();
    }
  }
}
