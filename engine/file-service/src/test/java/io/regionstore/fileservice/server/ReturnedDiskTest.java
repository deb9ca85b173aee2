package io.regionstore.fileservice.server;

import static io.regionstore.fileservice.SimulatedFileCluster.createContent;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileWriter;
import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.fileservice.wire.ServerRecord;
import io.regionstore.rpc.Address;
import io.regionstore.simulation.SimulatedDisk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each server has run on a replacement, such as its mount point, and its original disk returns. */
class ReturnedDiskTest {
  private static final byte[] CONTENT = createContent(1, 1000);

  private final SimulatedFileCluster cluster = new SimulatedFileCluster(1, 3);
  private final Node first = cluster.nodes.get(0);
  private final Node second = cluster.nodes.get(1);
  private final Node third = cluster.nodes.get(2);
  private final Map<Node, SimulatedDisk.Snapshot> inactiveDisksByNode = new HashMap<>();

  @BeforeEach
  void replaceDisksInTurn() {
    for (Node node : cluster.nodes) {
      node.process.kill();
      inactiveDisksByNode.put(node, node.disk.takeSnapshot());
      node.restartAfter(node.disk::wipe);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesSecondReturnWithoutChangingRecord(boolean isSealed) {
    long fileId = writeSegment(isSealed);
    cluster.nodes.forEach(this::swapDisk);
    first.start();

    for (Node node : List.of(second, third, second)) {
      ServerRecord expectedRecord = readRecord(node);
      assertReturnIsRefused(node);
      assertThat(readRecord(node)).isEqualTo(expectedRecord);
    }

    for (Node node : List.of(second, third)) {
      swapDisk(node);
      node.start();
    }
    assertSegmentIsIntact(fileId);
  }

  @Test
  void admitsAtMostOneOfConcurrentReturns() {
    writeSegment(/* isSealed= */ false);
    cluster.nodes.forEach(this::swapDisk);

    List<CompletableFuture<Void>> starts = cluster.nodes.stream().map(Node::beginStart).toList();
    cluster.runForSeconds(5);

    assertThat(starts)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .hasSizeGreaterThan(1);
  }

  @Test
  void refusesReturnAfterRefusedStartOnEmptyDirectories() {
    writeSegment(/* isSealed= */ false);
    cluster.nodes.forEach(this::swapDisk);
    first.start();
    SimulatedDisk.Snapshot original = second.disk.takeSnapshot();
    second.disk.wipe();
    cluster.awaitFailure(second.beginStart());
    second.process.kill();

    second.disk.rollBack(original);

    assertReturnIsRefused(second);
  }

  @Test
  void refusesSecondReplacedMachineWhileReplacementsAreDown() {
    writeSegment(/* isSealed= */ false);
    for (Node node : List.of(first, second)) {
      swapDisk(node);
      node.address = new Address("replaced-" + node.name, 1);
    }

    first.start();

    assertReturnIsRefused(second);
  }

  @Test
  void refusesSecondStartOnEmptyDirectoriesWithOnlySealedSegment() {
    writeSegment(/* isSealed= */ true);
    first.restartAfter(first.disk::wipe);
    second.process.kill();
    second.disk.wipe();

    assertThat(cluster.awaitFailure(second.beginStart()))
        .hasMessageContaining("node declare-lost " + second.name);
  }

  @Test
  void admitsOneReturnWhileOtherServersAreDown() {
    long fileId = writeSegment(/* isSealed= */ false);
    cluster.nodes.forEach(node -> node.process.kill());
    swapDisk(first);

    cluster.nodes.forEach(Node::start);

    assertSegmentIsIntact(fileId);
  }

  @Test
  void admitsSecondReturnOnceFirstIsRefilled() {
    long fileId = writeSegment(/* isSealed= */ true);
    List.of(first, second).forEach(this::swapDisk);
    first.start();
    cluster.startRepairer();
    cluster.runForSeconds(20);

    second.start();

    third.process.kill();
    assertSegmentIsIntact(fileId);
  }

  @Test
  void admitsSecondReturnAfterDeclaration() {
    long fileId = writeSegment(/* isSealed= */ true);
    List.of(first, second).forEach(this::swapDisk);
    first.start();
    assertReturnIsRefused(second);

    cluster.await(cluster.startClient().files().declareServerLost(second.name));

    second.start();
    assertSegmentIsIntact(fileId);
  }

  private long writeSegment(boolean isSealed) {
    Client client = cluster.startClient();
    FileWriter writer = cluster.createLogSegment(client);
    cluster.append(writer, CONTENT, 0, CONTENT.length);
    if (isSealed) {
      cluster.await(writer.seal());
    }
    cluster.runForSeconds(1);
    client.process().kill();
    return writer.getFileId();
  }

  /** Kills the server, and exchanges its original disk and its replacement. */
  private void swapDisk(Node node) {
    node.process.kill();
    SimulatedDisk.Snapshot activeDisk = node.disk.takeSnapshot();
    node.disk.rollBack(requireNonNull(inactiveDisksByNode.put(node, activeDisk)));
  }

  private ServerRecord readRecord(Node node) {
    return cluster
        .await(cluster.startClient().files().getCatalog().readServer(node.name))
        .orElseThrow()
        .value();
  }

  private void assertReturnIsRefused(Node node) {
    assertThat(cluster.awaitFailure(node.beginStart()))
        .hasMessageContainingAll(
            "earlier disk", "the disk of " + first.name, "node declare-lost " + node.name);
    node.process.kill();
  }

  private void assertSegmentIsIntact(long fileId) {
    Client client = cluster.startClient();
    assertThat(cluster.await(client.files().fenceAndSeal(fileId))).isEqualTo(CONTENT.length);
    cluster.assertContent(client, fileId, CONTENT, CONTENT.length);
  }
}
