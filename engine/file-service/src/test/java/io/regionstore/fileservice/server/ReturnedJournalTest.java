package io.regionstore.fileservice.server;

import static io.regionstore.fileservice.SimulatedFileCluster.createContent;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileWriter;
import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.simulation.SimulatedDisk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each server has run on a second journal disk, which has a sealed segment. */
class ReturnedJournalTest {
  private static final byte[] CONTENT = createContent(1, 1000);

  private final SimulatedFileCluster cluster = new SimulatedFileCluster(1, 3);
  private final Node first = cluster.nodes.get(0);
  private final Node second = cluster.nodes.get(1);
  private final Node third = cluster.nodes.get(2);
  private final Map<Node, SimulatedDisk> inactiveJournalsByNode = new HashMap<>();
  private long fileId;

  @BeforeEach
  void replaceJournalsAndWriteSegment() {
    for (Node node : cluster.nodes) {
      node.moveJournalToSeparateDisk();
      insertEmptyJournal(node);
      node.start();
    }
    Client client = cluster.startClient();
    FileWriter writer = cluster.createLogSegment(client);
    fileId = writer.getFileId();
    cluster.append(writer, CONTENT, 0, CONTENT.length);
    cluster.await(writer.seal());
    cluster.runForSeconds(1);
  }

  @Test
  void refusesSecondReturnAndAdmitsLastJournal() {
    cluster.nodes.forEach(this::swapJournal);
    first.start();

    for (Node node : List.of(second, third)) {
      assertStartIsRefused(node, "earlier disk");
      swapJournal(node);
      node.start();
    }

    assertSegmentIsReadable();
  }

  @Test
  void admitsSecondReturnAfterDeclarationWithoutConfirmingLaterSegment() {
    Client writerClient = cluster.startClient();
    FileWriter writer = cluster.createLogSegment(writerClient);
    cluster.append(writer, CONTENT, 0, CONTENT.length / 2);
    cluster.runForSeconds(1);
    third.process.kill();
    cluster.append(writer, CONTENT, CONTENT.length / 2, CONTENT.length / 2);
    writerClient.process().kill();
    third.start();
    List.of(first, second).forEach(this::swapJournal);
    first.start();
    assertStartIsRefused(second, "node declare-lost " + second.name);
    Client client = cluster.startClient();

    cluster.await(client.files().declareServerLost(second.name));
    second.start();

    cluster.awaitFailure(client.files().fenceAndSeal(writer.getFileId()));
    swapJournal(second);
    second.start();
    assertThat(cluster.await(cluster.startClient().files().fenceAndSeal(writer.getFileId())))
        .isEqualTo(CONTENT.length);
    cluster.assertContent(cluster.startClient(), writer.getFileId(), CONTENT, CONTENT.length);
  }

  @Test
  void admitsReturnsInTurnWithRepair() {
    cluster.startRepairer();
    for (Node node : cluster.nodes) {
      swapJournal(node);
      node.start();
      cluster.runForSeconds(20);
    }

    assertSegmentIsReadable();
  }

  @Test
  void refusesEmptyJournalOnlyInPlaceOfLastReplica() {
    cluster.nodes.forEach(this::insertEmptyJournal);
    first.start();
    second.start();

    assertStartIsRefused(third, "only replica of fileId=" + fileId);

    swapJournal(third);
    third.start();
    assertSegmentIsReadable();
  }

  @Test
  void admitsLastEmptyJournalAfterDeletionOfIdentity() {
    cluster.nodes.forEach(this::insertEmptyJournal);
    first.start();
    second.start();
    assertStartIsRefused(third, "delete the files 'identity'");

    third.disk.deleteFile(IdentityFile.DATA_NAME);

    third.start();
    assertThat(cluster.listReplicas(cluster.startClient(), third)).isEmpty();
  }

  @Test
  void admitsLastEmptyJournalAfterDeclaration() {
    cluster.nodes.forEach(this::insertEmptyJournal);
    first.start();
    second.start();
    cluster.await(cluster.startClient().files().declareServerLost(third.name));

    third.start();

    assertThat(cluster.listReplicas(cluster.startClient(), third)).isEmpty();
  }

  @Test
  void admitsEmptyJournalsAfterRelocation() {
    // A journal file is relocated after 5 minutes at the latest.
    cluster.runForSeconds(400);
    cluster.nodes.forEach(this::insertEmptyJournal);

    cluster.nodes.forEach(Node::start);

    assertSegmentIsReadable();
  }

  @Test
  void admitsReturnOfJournalsThatEmptyOnesHaveHidden() {
    for (Node node : List.of(first, second)) {
      insertEmptyJournal(node);
      node.start();
    }
    cluster.nodes.forEach(node -> node.process.kill());

    for (Node node : List.of(first, second)) {
      swapJournal(node);
      node.start();
    }

    assertSegmentIsReadable();
  }

  private void insertEmptyJournal(Node node) {
    inactiveJournalsByNode.put(node, new SimulatedDisk(cluster.simulation.getRandom()));
    swapJournal(node);
  }

  /** Kills the server, and exchanges its two journal disks. */
  private void swapJournal(Node node) {
    node.process.kill();
    node.journalDisk = requireNonNull(inactiveJournalsByNode.put(node, node.journalDisk));
  }

  private void assertStartIsRefused(Node node, String expectedMessage) {
    assertThat(cluster.awaitFailure(node.beginStart())).hasMessageContaining(expectedMessage);
    node.process.kill();
  }

  private void assertSegmentIsReadable() {
    cluster.assertContent(cluster.startClient(), fileId, CONTENT, CONTENT.length);
  }
}
