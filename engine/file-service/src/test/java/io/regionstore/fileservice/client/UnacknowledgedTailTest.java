package io.regionstore.fileservice.client;

import static io.regionstore.fileservice.SimulatedFileCluster.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileWriter;
import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The longest replica responds to a recoverer first, and no other file server reaches it. */
class UnacknowledgedTailTest {
  private static final int COMMIT_BYTES = 1000;
  private static final byte[] CONTENT = createContent(1, 3 * COMMIT_BYTES);

  private final SimulatedFileCluster cluster = new SimulatedFileCluster(1, 3);
  private final SimulatedNetwork network = cluster.simulation.getNetwork();
  private final Client owner = cluster.startClient();
  private final Node partitioned = cluster.nodes.get(0);
  private final Node second = cluster.nodes.get(1);
  private final Node third = cluster.nodes.get(2);
  private final FileWriter writer = cluster.createLogSegment(owner);
  private final long fileId = writer.getFileId();

  @BeforeEach
  void appendFirstCommitAndPartition() {
    cluster.append(writer, CONTENT, 0, COMMIT_BYTES);
    cluster.runForSeconds(1);
    List.of(second, third).forEach(node -> network.partition(partitioned.address, node.address));
  }

  @Test
  void sealsWithoutTailAndKeepsThatLengthAfterPartition() {
    CompletableFuture<Void> tail = appendTail(COMMIT_BYTES);

    assertSealsAt(COMMIT_BYTES);

    network.healAll();
    owner.process().resume();
    assertThat(cluster.awaitFailure(tail).getCode())
        .isIn(ErrorCode.FENCED, ErrorCode.OUTCOME_UNKNOWN);
    assertSealsAt(COMMIT_BYTES);
    cluster.waitUntilHealthy(cluster.startRepairer());
    List.of(second, third).forEach(node -> node.process.kill());
    assertSealsAt(COMMIT_BYTES);
  }

  @Test
  void keepsCommitOfLastResponseAndOmitsTail() {
    appendSecondCommitWithoutThirdServer();
    var _ = appendTail(2 * COMMIT_BYTES);
    Client recoverer = startRecoverer();
    network.delayMessages(
        message -> message.source().equals(second.address), Duration.ofMillis(500));

    assertThat(cluster.await(recoverer.files().fenceAndSeal(fileId))).isEqualTo(2 * COMMIT_BYTES);
  }

  @Test
  void sealsWithoutTailIfWriterHasRecordedFinalLengths() {
    CompletableFuture<Void> tail = appendTail(COMMIT_BYTES);
    owner.process().resume();
    cluster.awaitFailure(tail);
    cluster.runForSeconds(1);
    second.process.kill();

    assertSealsAt(COMMIT_BYTES);
  }

  @Test
  void agreesWithConcurrentRecoverer() {
    var _ = appendTail(COMMIT_BYTES);
    Client otherRecoverer = startRecoverer();
    CompletableFuture<Long> length = startRecoverer().files().fenceAndSeal(fileId);
    cluster.runForSeconds(1);
    network.healAll();

    long otherLength = cluster.await(otherRecoverer.files().fenceAndSeal(fileId));

    assertThat(cluster.await(length)).isEqualTo(otherLength);
    cluster.assertContent(otherRecoverer, fileId, CONTENT, otherLength);
  }

  @ParameterizedTest
  @ValueSource(strings = {"absent", "rolled-back", "empty", "declared-lost"})
  void keepsTailThatSecondServerMayHaveAcknowledged(String condition) {
    appendSecondCommitWithoutThirdServer();
    owner.process().kill();
    second.process.kill();
    switch (condition) {
      case "rolled-back" -> second.restartAfter(second::deleteJournalFiles);
      case "empty" -> second.restartAfter(second.disk::wipe);
      case "declared-lost" ->
          cluster.await(cluster.startClient().files().declareServerLost(second.name));
      default -> {}
    }

    assertThat(cluster.awaitFailure(startRecoverer().files().fenceAndSeal(fileId)))
        .hasMessageContaining("copying fileId=" + fileId);

    network.healAll();
    assertSealsAt(2 * COMMIT_BYTES);
  }

  private void appendSecondCommitWithoutThirdServer() {
    network.partition(owner.process().getAddress(), third.address);
    cluster.append(writer, CONTENT, COMMIT_BYTES, COMMIT_BYTES);
  }

  /** Appends to the partitioned server only, and pauses the writer, so that it records nothing. */
  private CompletableFuture<Void> appendTail(int offset) {
    List.of(second, third)
        .forEach(node -> network.partition(owner.process().getAddress(), node.address));
    CompletableFuture<Void> tail = writer.append(CONTENT, offset, COMMIT_BYTES);
    cluster.runForSeconds(1);
    owner.process().pause();
    return tail;
  }

  private Client startRecoverer() {
    Client recoverer = cluster.startClient();
    network.delayMessages(
        message ->
            message.destination().equals(recoverer.process().getAddress())
                && List.of(second.address, third.address).contains(message.source()),
        Duration.ofMillis(20));
    return recoverer;
  }

  private void assertSealsAt(long expectedLength) {
    Client recoverer = startRecoverer();
    assertThat(cluster.await(recoverer.files().fenceAndSeal(fileId))).isEqualTo(expectedLength);
    cluster.assertContent(recoverer, fileId, CONTENT, expectedLength);
  }
}
