package io.regionstore.fileservice.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.coordination.CoordinationStore.VersionedRecord;
import io.regionstore.fileservice.FileWriter;
import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.simulation.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file server does not serve under coordinators that are older than its disk. */
class CatalogRollbackTest {
  private final SimulatedFileCluster cluster = new SimulatedFileCluster(1, 3);
  private final Node node = cluster.nodes.getFirst();

  @Test
  void waitsUntilCurrentCoordinatorsReturn() {
    Runnable oldRestoration = saveRecords();
    node.restartAfter(() -> {});
    node.losePower();
    Runnable currentRestoration = saveRecords();
    oldRestoration.run();

    CompletableFuture<Void> start = assertStartWaits(node);

    currentRestoration.run();
    cluster.await(start);
    assertThat(node.server.findUnreadyReason()).isEmpty();
  }

  @Test
  void detectsCoordinatorsThatPrecedeOnlyNewestLogSegment() {
    var client = cluster.startClient();
    Runnable restoration = saveRecords();
    cluster.createLogSegment(client);
    cluster.simulation.runFor(Duration.ofMillis(100));
    node.losePower();
    restoration.run();

    var _ = assertStartWaits(node);
  }

  @Test
  void detectsCoordinatorsThatPrecedeFirstStart() {
    Runnable restoration = saveRecords();
    Node addedNode = cluster.addNode();
    addedNode.process.kill();
    restoration.run();

    var _ = assertStartWaits(addedNode);
  }

  @Test
  void detectsRollbackAfterEmptyDiskHasRaisedEpoch() {
    rollBackRecords();
    SimulatedDisk.Snapshot original = node.disk.takeSnapshot();
    node.restartAfter(node.disk::wipe);
    cluster.runForSeconds(60);
    node.process.kill();
    node.disk.rollBack(original);

    var _ = assertStartWaits(node);
  }

  @Test
  void stopsRunningServer() {
    Runnable restoration = saveRecords();
    cluster.runForSeconds(10);
    restoration.run();
    cluster.runForSeconds(60);

    assertReportsRollback(node);
    assertThat(cluster.startClient().files().getLiveFileServerCount()).isZero();
  }

  @Test
  void clientDeletesNoReplicaUnderOlderCoordinators() {
    var client = cluster.startClient();
    FileWriter writer = cluster.createLogSegment(client);
    byte[] content = {1, 2, 3};
    cluster.append(writer, content, 0, content.length);
    cluster.await(writer.seal());
    Runnable oldRestoration = saveRecords();
    cluster.runForSeconds(10);
    partitionFileServersFromCoordinators();
    Runnable currentRestoration = saveRecords();
    oldRestoration.run();

    CompletableFuture<Void> deletion = client.files().deleteFile(writer.getFileId());
    cluster.runForSeconds(10);
    client.process().kill();
    currentRestoration.run();

    assertThat(
            cluster.await(
                cluster.startClient().files().read(writer.getFileId(), 0, content.length)))
        .isEqualTo(content);
    assertThat(deletion).isCompletedExceptionally();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void detectsLostSealOrDeletionWithoutReachingCoordinators(boolean deletesSegment) {
    var client = cluster.startClient();
    FileWriter writer = cluster.createLogSegment(client);
    partitionFileServersFromCoordinators();
    cluster.runForSeconds(1);
    Runnable restoration = saveRecords();
    if (deletesSegment) {
      cluster.await(client.files().deleteFile(writer.getFileId()));
    } else {
      cluster.writeStoreFile(client, new byte[1]);
    }
    cluster.runForSeconds(1);

    restoration.run();
    cluster.simulation.getCoordination().healAll();
    cluster.runForSeconds(20);

    assertReportsRollback(node);
    node.losePower();
    var _ = assertStartWaits(node);
  }

  @Test
  void waitsWhileOtherServersServeOlderCoordinators() throws IOException {
    var client = cluster.startClient();
    partitionFileServersFromCoordinators();
    cluster.runForSeconds(1);
    Runnable restoration = saveRecords();
    cluster.writeStoreFile(client, new byte[1]);
    cluster.runForSeconds(1);
    cluster.nodes.forEach(Node::losePower);
    restoration.run();
    cluster.simulation.getCoordination().healAll();

    for (Node other : cluster.nodes.subList(1, 3)) {
      other.disk.createFile(CatalogRollbackCheck.OVERRIDE_FILE_NAME);
      other.start();
      other.restartAfter(other.disk::losePower);
    }
    cluster.runForSeconds(10);
    var laterClient = cluster.startClient();
    cluster.writeStoreFile(laterClient, new byte[1]);
    cluster.writeStoreFile(laterClient, new byte[1]);

    var _ = assertStartWaits(node);
  }

  @Test
  void closesSegmentWhoseServersCannotStoreCatalogVersion() {
    FileWriter writer = cluster.createLogSegment(cluster.startClient());
    List<Node> blockedNodes = cluster.nodes.subList(1, 3);
    blockedNodes.forEach(it -> it.process.setDiskBlocked(true));

    cluster.await(writer.checkCoordinatorsAreCurrent());
    blockedNodes.forEach(it -> it.process.setDiskBlocked(false));

    assertThat(cluster.awaitFailure(writer.append(new byte[1], 0, 1)))
        .hasMessageContaining("have stored a catalog version");
  }

  @Test
  void detectsOnlyRealRollbackWhenCatalogVersionWraps() {
    var records = new TreeMap<>(cluster.simulation.getCoordination().takeSnapshot());
    records.put("/file-service/catalog-versions", new VersionedRecord(new byte[0], 0));
    records.put(
        "/file-service/catalog-versions/" + node.name,
        new VersionedRecord(new byte[0], Integer.MAX_VALUE - 3));
    cluster.simulation.getCoordination().restoreSnapshot(records);
    for (int index = 0; index < 4; index++) {
      cluster.writeStoreFile(cluster.startClient(), new byte[1]);
      cluster.runForSeconds(1);
      node.restartAfter(node.disk::losePower);
    }
    assertThat(cluster.getStatus(cluster.startClient(), node).getCatalogVersion()).isEqualTo(1);

    node.losePower();
    String serverPath = "/file-service/servers/" + node.name;
    records.put(serverPath, cluster.simulation.getCoordination().read(serverPath).orElseThrow());
    cluster.simulation.getCoordination().restoreSnapshot(records);

    var _ = assertStartWaits(node);
  }

  @Test
  void overrideAppliesToOneStart() throws IOException {
    rollBackRecords();
    node.disk.createFile(CatalogRollbackCheck.OVERRIDE_FILE_NAME);
    node.start();
    node.restartAfter(node.disk::losePower);
    assertThat(cluster.getStatus(cluster.startClient(), node).getFirstCurrentIncarnation())
        .isEqualTo(1);

    rollBackRecords();

    var _ = assertStartWaits(node);
  }

  @Test
  void haltStopsServersWithoutEvidenceAndOutlastsItsWriter() {
    haltCluster();

    cluster.nodes.get(1).losePower();
    CompletableFuture<Void> start = cluster.nodes.get(1).beginStart();
    cluster.runForSeconds(60);

    assertThat(start).isNotDone();
    assertThat(cluster.startClient().files().getLiveFileServerCount()).isZero();
    for (Node other : cluster.nodes.subList(1, 3)) {
      assertThat(other.server.findUnreadyReason().orElse("")).contains("halted", node.name);
    }
  }

  @Test
  void haltPreventsSealAndDeletionOnServersThatCannotReadIt() {
    var client = cluster.startClient();
    long fileId = cluster.createLogSegment(client).getFileId();
    client.process().kill();
    for (Node other : cluster.nodes.subList(1, 3)) {
      cluster.simulation.getCoordination().partition(other.process.getAddress());
    }
    haltCluster();
    var files = cluster.startClient().files();

    assertThat(cluster.awaitFailure(files.fenceAndSeal(fileId))).hasMessageContaining("halted");
    assertThat(cluster.awaitFailure(files.deleteFile(fileId))).hasMessageContaining("halted");
    assertThat(cluster.await(files.listFiles())).singleElement().matches(it -> !it.isSealed());
  }

  @ParameterizedTest
  @ValueSource(strings = {"override", "empty disk", "declaration"})
  void resumesWithoutRestartWhenOperatorDiscardsNewerData(String remedy) throws IOException {
    haltCluster();

    switch (remedy) {
      case "override" -> {
        node.disk.createFile(CatalogRollbackCheck.OVERRIDE_FILE_NAME);
        node.start();
      }
      case "empty disk" -> {
        node.disk.wipe();
        node.start();
      }
      default -> cluster.await(cluster.startClient().files().declareServerLost(node.name));
    }
    cluster.runForSeconds(5);

    assertThat(cluster.nodes.get(1).server.findUnreadyReason()).isEmpty();
    cluster.writeStoreFile(cluster.startClient(), new byte[1]);
  }

  @Test
  void declarationEndsHaltOfServerThatCoordinatorsLack() {
    partitionFileServersFromCoordinators();
    cluster.runForSeconds(1);
    Runnable restoration = saveRecords();
    Node addedNode = cluster.addNode();
    addedNode.process.kill();
    restoration.run();
    cluster.simulation.getCoordination().healAll();
    var _ = assertStartWaits(addedNode);
    addedNode.process.kill();
    assertThat(node.server.findUnreadyReason().orElse("")).contains("halted");

    cluster.await(cluster.startClient().files().declareServerLost(addedNode.name));
    cluster.runForSeconds(5);

    assertThat(node.server.findUnreadyReason()).isEmpty();
  }

  private void haltCluster() {
    rollBackRecords();
    var _ = assertStartWaits(node);
    node.process.kill();
  }

  /** Only {@link #node} has evidence of the rollback, and it is left stopped. */
  private void rollBackRecords() {
    var coordination = cluster.simulation.getCoordination();
    String serverPath = "/file-service/servers/" + node.name;
    VersionedRecord oldRecord = coordination.read(serverPath).orElseThrow();
    cluster.runForSeconds(10);
    node.process.kill();
    var records = new TreeMap<>(coordination.takeSnapshot());
    records.put(serverPath, oldRecord);
    coordination.restoreSnapshot(records);
  }

  private void partitionFileServersFromCoordinators() {
    cluster.nodes.forEach(
        it -> cluster.simulation.getCoordination().partition(it.process.getAddress()));
  }

  /** Returns the action that restores the coordinators' present records. */
  private Runnable saveRecords() {
    var snapshot = cluster.simulation.getCoordination().takeSnapshot();
    return () -> cluster.simulation.getCoordination().restoreSnapshot(snapshot);
  }

  private CompletableFuture<Void> assertStartWaits(Node startedNode) {
    CompletableFuture<Void> start = startedNode.beginStart();
    cluster.runForSeconds(60);
    assertThat(start).isNotDone();
    assertReportsRollback(startedNode);
    return start;
  }

  private static void assertReportsRollback(Node reportingNode) {
    assertThat(reportingNode.server.findUnreadyReason().orElse(""))
        .contains("the coordinators are older than the data of file server " + reportingNode.name);
  }
}
