package io.regionstore.fileservice.server;

import static io.regionstore.fileservice.SimulatedFileCluster.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.regionstore.fileservice.AppendRequest;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileMethods.WriterMethods;
import io.regionstore.fileservice.FileWriter;
import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.fileservice.wire.BarrierResponse;
import io.regionstore.fileservice.wire.CreateRequest;
import io.regionstore.fileservice.wire.FenceResponse;
import io.regionstore.fileservice.wire.FileRequest;
import io.regionstore.fileservice.wire.NoContent;
import io.regionstore.fileservice.wire.WriterRequest;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.simulation.NetworkRule;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Only an explicit create makes a replica writable, and nothing forgets a fence. */
class FencingTest {
  private static final WriterMethods WRITER = FileMethods.LOG_SEGMENT_WRITER;
  private static final long FILE_ID = 42;
  private static final FileRequest FILE = FileRequest.newBuilder().setFileId(FILE_ID).build();
  private static final byte[] CONTENT = createContent(1, 1000);

  private final SimulatedFileCluster cluster = new SimulatedFileCluster(1, 3);
  private final Client client = cluster.startClient();
  private final Node node = cluster.nodes.getFirst();

  @Test
  void rejectsWriterOfUnknownFile() {
    assertWriterRejected(1, ErrorCode.NOT_FOUND);
  }

  @Test
  void rejectsWriterOfFencedFile() {
    cluster.await(createReplica(1));
    cluster.await(cluster.call(client, node, FileMethods.FENCE, FILE));

    assertWriterRejected(1, ErrorCode.FENCED);
  }

  @Test
  void rejectsWriterOfFinishedFile() {
    cluster.await(createReplica(1));
    cluster.await(cluster.call(client, node, WRITER.finish(), createWriterRequest(1)));

    assertWriterRejected(1, ErrorCode.FENCED);
  }

  @Test
  void rejectsWriterAndLateCreateOfDeletedFile() {
    cluster.await(createReplica(1));
    cluster.await(cluster.call(client, node, FileMethods.DELETE, FILE));

    assertWriterRejected(1, ErrorCode.FENCED);
    assertThat(cluster.awaitFailure(createReplica(1)).getCode()).isEqualTo(ErrorCode.FENCED);
  }

  @Test
  void rejectsLateCreateOfFileThatWasFencedWhileUnknown() {
    cluster.await(cluster.call(client, node, FileMethods.FENCE, FILE));

    assertThat(cluster.awaitFailure(createReplica(1)).getCode()).isEqualTo(ErrorCode.FENCED);
  }

  @Test
  void rejectsLateCreateAfterItsTombstoneHasExpired() {
    cluster.await(cluster.call(client, node, FileMethods.FENCE, FILE));
    cluster.runForSeconds(700);
    cluster.await(
        cluster.call(client, node, FileMethods.FENCE, FILE.toBuilder().setFileId(43).build()));

    assertThat(cluster.awaitFailure(createReplica(1))).hasMessageContaining("expired");
  }

  @Test
  void keepsFenceAcrossPowerLoss() {
    cluster.await(createReplica(1));
    cluster.await(appendContent(1, 0));
    cluster.await(cluster.call(client, node, FileMethods.FENCE, FILE));
    node.restartAfter(node.disk::losePower);
    cluster.runForSeconds(1);

    assertWriterRejected(1, ErrorCode.UNAVAILABLE);
    assertWriterRejected(2, ErrorCode.FENCED);
  }

  @Test
  void keepsFenceOfEmptySegmentAcrossPowerLoss() {
    cluster.await(createReplica(1));
    cluster.await(cluster.call(client, node, FileMethods.FENCE, FILE));
    node.restartAfter(node.disk::losePower);
    cluster.runForSeconds(1);

    assertThat(cluster.awaitFailure(createReplica(1))).hasMessageContaining("restarted");
    assertWriterRejected(1, ErrorCode.UNAVAILABLE);
    // An empty segment has no record on the disk.
    assertWriterRejected(2, ErrorCode.NOT_FOUND);
  }

  @Test
  void rejectsWriterOfSealedEmptySegmentAfterPowerLossOfAllServers() {
    FileWriter appender = cluster.createLogSegment(client);
    FileWriter confirmer = cluster.createLogSegment(client);
    Client recoverer = cluster.startClient();
    assertThat(cluster.await(recoverer.files().fenceAndSeal(appender.getFileId()))).isZero();
    assertThat(cluster.await(recoverer.files().fenceAndSeal(confirmer.getFileId()))).isZero();
    cluster.nodes.forEach(server -> server.restartAfter(server.disk::losePower));
    // The client learns the new incarnations.
    cluster.runForSeconds(5);
    cluster.createLogSegment(client);

    assertThat(cluster.awaitFailure(appender.append(CONTENT, 0, 1)).getCode())
        .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(cluster.awaitFailure(confirmer.confirmNotFenced()).getCode())
        .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void keepsFenceAcrossLossOfTheDisk() {
    cluster.await(cluster.call(client, node, FileMethods.FENCE, FILE));
    node.restartAfter(node.disk::wipe);
    cluster.runForSeconds(1);

    assertThat(cluster.awaitFailure(createReplica(1))).hasMessageContaining("restarted");
    assertWriterRejected(1, ErrorCode.UNAVAILABLE);
  }

  @Test
  void withholdsAcknowledgementOfCommitThatFenceOvertook() {
    cluster.await(createReplica(1));
    node.process.setDiskLatency(Duration.ofMillis(100));
    CompletableFuture<NoContent> append = appendContent(1, 0);
    cluster.simulation.runFor(Duration.ofMillis(10));

    FenceResponse fence = cluster.await(cluster.call(client, node, FileMethods.FENCE, FILE));

    assertThat(fence.getReplica().getLength()).isZero();
    assertThat(cluster.awaitFailure(append).getCode()).isEqualTo(ErrorCode.FENCED);
  }

  @Test
  void rejectsAppendThatLeavesGap() {
    cluster.await(createReplica(1));

    assertThat(cluster.awaitFailure(appendContent(1, 5))).hasMessageContaining("offset=5");
  }

  @Test
  void failsDeposedWritersAppendsAndBarriers() {
    FileWriter appender = cluster.createLogSegment(client);
    FileWriter confirmer = cluster.createLogSegment(client);
    Client recoverer = cluster.startClient();
    cluster.simulation.getNetwork().partition(recoverer.process().getAddress(), node.address);
    cluster.await(recoverer.files().fenceAndSeal(appender.getFileId()));
    cluster.await(recoverer.files().fenceAndSeal(confirmer.getFileId()));

    assertThat(cluster.awaitFailure(appender.append(CONTENT, 0, 1)).getCode())
        .isEqualTo(ErrorCode.FENCED);
    assertThat(cluster.awaitFailure(confirmer.confirmNotFenced()).getCode())
        .isEqualTo(ErrorCode.FENCED);
  }

  @Test
  void completesNeitherAppendNorBarrierOnOneReplica() {
    FileWriter writer = cluster.createLogSegment(client);
    cluster.nodes.subList(1, 3).forEach(other -> other.process.pause());
    CompletableFuture<Void> append = writer.append(CONTENT, 0, 1);
    CompletableFuture<Void> barrier = writer.confirmNotFenced();

    assertThat(cluster.awaitFailure(append).getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(cluster.awaitFailure(barrier).getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void retriedCallsCompleteOnlyOnTwoReplicas() {
    FileWriter writer = cluster.createLogSegment(client);
    writer.setRetryCondition(() -> true);
    cluster.simulation.getNetwork().dropMessages(NetworkRule.matchRequests(WRITER.append()));
    cluster.nodes.subList(1, 3).forEach(other -> other.process.pause());
    CompletableFuture<Void> firstAppend = writer.append(CONTENT, 0, 1);
    CompletableFuture<Void> barrier = writer.confirmNotFenced();
    cluster.runForSeconds(12);
    assertThat(barrier).isNotDone();
    assertThat(firstAppend).isNotDone();

    cluster.simulation.getNetwork().healAll();
    cluster.nodes.forEach(each -> each.process.resume());
    // This append overtakes the retry of the first one.
    CompletableFuture<Void> secondAppend = writer.append(CONTENT, 1, 1);
    cluster.await(CompletableFuture.allOf(firstAppend, secondAppend, barrier));

    client.process().kill();
    Client recoverer = cluster.startClient();
    assertThat(cluster.await(recoverer.files().fenceAndSeal(writer.getFileId()))).isEqualTo(2);
    cluster.assertContent(recoverer, writer.getFileId(), CONTENT, 2);
  }

  @Test
  void rejectsRetriedCallsAfterFence() {
    FileWriter writer = cluster.createLogSegment(client);
    writer.setRetryCondition(() -> true);
    cluster.nodes.forEach(
        each ->
            cluster.simulation.getNetwork().partition(client.process().getAddress(), each.address));
    CompletableFuture<Void> append = writer.append(CONTENT, 0, 1);
    CompletableFuture<Void> barrier = writer.confirmNotFenced();
    cluster.runForSeconds(12);
    cluster.await(cluster.startClient().files().fenceAndSeal(writer.getFileId()));

    cluster.simulation.getNetwork().healAll();

    assertThat(cluster.awaitFailure(append).getCode()).isEqualTo(ErrorCode.FENCED);
    assertThat(cluster.awaitFailure(barrier).getCode()).isEqualTo(ErrorCode.FENCED);
  }

  @Test
  void rejectsBarrierOfSealedFileWhoseReplicasMissedTheSeal() {
    FileWriter writer = cluster.createLogSegment(client);
    cluster.simulation.getNetwork().dropMessages(NetworkRule.matchRequests(WRITER.finish()));
    cluster.await(writer.seal());

    assertThat(cluster.awaitFailure(writer.confirmNotFenced())).hasMessageContaining("closed");
  }

  private CompletableFuture<NoContent> createReplica(long incarnation) {
    CreateRequest request =
        CreateRequest.newBuilder()
            .setFileId(FILE_ID)
            .setIncarnation(incarnation)
            .setDiskEpoch(1)
            .setIsLogSegment(true)
            .build();
    return cluster.call(client, node, WRITER.create(), request);
  }

  private CompletableFuture<NoContent> appendContent(long incarnation, long offset) {
    ByteBuf bytes = Unpooled.wrappedBuffer(CONTENT);
    var request =
        new AppendRequest(
            FILE_ID, incarnation, offset, bytes, AppendRequest.computeChecksum(bytes));
    return cluster.call(client, node, WRITER.append(), request);
  }

  private static WriterRequest createWriterRequest(long incarnation) {
    return WriterRequest.newBuilder().setFileId(FILE_ID).setIncarnation(incarnation).build();
  }

  private void assertWriterRejected(long incarnation, ErrorCode expectedCode) {
    assertThat(cluster.awaitFailure(appendContent(incarnation, 0)).getCode())
        .isEqualTo(expectedCode);
    CompletableFuture<BarrierResponse> barrier =
        cluster.call(client, node, WRITER.barrier(), createWriterRequest(incarnation));
    assertThat(cluster.awaitFailure(barrier).getCode()).isEqualTo(expectedCode);
  }
}
