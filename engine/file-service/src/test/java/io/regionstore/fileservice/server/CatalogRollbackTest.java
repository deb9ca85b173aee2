package io.regionstore.fileservice.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileWriter;
import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.simulation.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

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
    cluster.nodes.forEach(
        it -> cluster.simulation.getCoordination().partition(it.process.getAddress()));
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

  /** Leaves {@link #node} stopped. */
  private void rollBackRecords() {
    Runnable restoration = saveRecords();
    cluster.runForSeconds(10);
    node.process.kill();
    restoration.run();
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
