package io.regionstore.fileservice.client;

import static io.regionstore.fileservice.SimulatedFileCluster.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileWriter;
import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.fileservice.wire.FileRequest;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A forwarder saves the writer's calls, and its faults cost at most the hedge delay. */
class ForwardedAppendsTest {
  private static final int APPEND_BYTES = 500;
  private static final byte[] CONTENT = createContent(1, 200_000);
  private static final Duration MAX_STALL = ForwardedAppends.HEDGE_DELAY.plusMillis(10);

  private final SimulatedFileCluster cluster = new SimulatedFileCluster(1, 3);
  private final SimulatedNetwork network = cluster.simulation.getNetwork();
  private final Node forwarder = cluster.nodes.get(0);
  private final Node firstPeer = cluster.nodes.get(1);
  private final Node secondPeer = cluster.nodes.get(2);
  private final Client client = cluster.startForwardingClient(forwarder);
  private final FileWriter writer = cluster.createLogSegment(client);
  private final NetworkRule directCalls = countCalls(FileMethods.LOG_SEGMENT_WRITER.append());
  private final NetworkRule forwardedCalls = countCalls(FileMethods.FORWARD_APPEND);
  private int appendedLength;

  @Test
  void sendsOneCallPerAppendAndReachesAllReplicas() {
    appendRepeatedly(50);
    cluster.runForSeconds(1);

    assertThat(forwardedCalls.getMatchCount()).isEqualTo(50);
    assertThat(directCalls.getMatchCount()).isZero();
    assertAllReplicas();
  }

  @Test
  void sendsLargeAppendDirectlyAndThenResumesForwarding() {
    appendRepeatedly(1);
    cluster.await(beginAppend(100_000));
    cluster.runForSeconds(1);
    appendRepeatedly(1);
    cluster.runForSeconds(1);

    assertThat(forwardedCalls.getMatchCount()).isEqualTo(2);
    assertThat(directCalls.getMatchCount()).isBetween(3, 4);
    assertAllReplicas();
  }

  @Test
  void stallsOnceForPausedForwarder() {
    appendRepeatedly(5);
    forwarder.process.pause();

    assertThat(cluster.measureTime(() -> appendRepeatedly(1))).isLessThan(MAX_STALL);
    cluster.runForSeconds(1);
    appendRepeatedly(5);
    assertThat(forwardedCalls.getMatchCount()).isEqualTo(6);

    forwarder.process.resume();
    cluster.runForSeconds(1);
    appendRepeatedly(5);
    cluster.runForSeconds(1);
    assertThat(forwardedCalls.getMatchCount()).isEqualTo(11);
    assertAllReplicas();
  }

  @Test
  void doesNotWaitForKilledForwarder() {
    appendRepeatedly(5);
    forwarder.process.kill();

    assertThat(cluster.measureTime(() -> appendRepeatedly(1)))
        .isLessThan(ForwardedAppends.HEDGE_DELAY);
  }

  @Test
  void callsPeerThatForwarderCannotReach() {
    network.partition(forwarder.address, secondPeer.address);
    appendRepeatedly(1);
    cluster.simulation.runFor(Duration.ofMillis(150));
    cluster.await(writer.confirmNotFenced());
    cluster.simulation.runFor(Duration.ofMillis(20));

    assertAllReplicas();
  }

  @Test
  void completesThirdReplicaBeforeSeal() {
    network.partition(forwarder.address, secondPeer.address);
    appendRepeatedly(3);
    cluster.await(writer.seal());
    cluster.simulation.runFor(Duration.ofMillis(20));

    assertAllReplicas();
  }

  @Test
  void waitsForSecondReplica() {
    firstPeer.process.pause();
    secondPeer.process.pause();
    CompletableFuture<Void> append = beginAppend(APPEND_BYTES);
    cluster.runForSeconds(1);

    assertThat(append).isNotDone();
    secondPeer.process.resume();
    cluster.await(append);
  }

  @Test
  void acknowledgesNothingAfterFenceOfBothPeers() {
    appendRepeatedly(5);
    var request = FileRequest.newBuilder().setFileId(writer.getFileId()).build();
    for (Node peer : List.of(firstPeer, secondPeer)) {
      cluster.await(cluster.call(client, peer, FileMethods.FENCE, request));
    }

    assertThat(cluster.awaitFailure(beginAppend(APPEND_BYTES)).getCode())
        .isEqualTo(ErrorCode.FENCED);
  }

  @Test
  void acknowledgesRepeatedAppendOnlyAfterItsSync() {
    cluster.nodes.forEach(node -> node.process.setDiskBlocked(true));
    CompletableFuture<Void> append = beginAppend(APPEND_BYTES);
    cluster.simulation.runFor(MAX_STALL);

    assertThat(directCalls.getMatchCount()).isEqualTo(3);
    assertThat(append).isNotDone();
    cluster.nodes.forEach(node -> node.process.setDiskBlocked(false));
    cluster.await(append);
    cluster.runForSeconds(1);
    assertAllReplicas();
  }

  @Test
  void batchesCommitsOfManyLogs() {
    List<FileWriter> writers =
        Stream.generate(() -> cluster.createLogSegment(client)).limit(20).toList();
    var appends = new ArrayList<CompletableFuture<Void>>();
    for (int index = 0; index < 400; index++) {
      appends.add(writers.get(index % writers.size()).append(CONTENT, 0, 10));
      cluster.simulation.runFor(Duration.ofNanos(200_000));
    }
    cluster.await(Futures.awaitAll(appends));

    assertThat(directCalls.getMatchCount()).isZero();
    assertThat(
            forwarder
                .findJournalEntries(writers.getFirst().getFileId())
                .getLast()
                .getFirstPageIndex())
        .as("the pages of 80 ms of commits, which are 2 ms apart")
        .isLessThan(55);
  }

  private NetworkRule countCalls(RpcMethod<?, ?> method) {
    return network.delayMessages(
        NetworkRule.matchRequests(method)
            .and(message -> message.source().equals(client.process().getAddress())),
        Duration.ZERO);
  }

  private CompletableFuture<Void> beginAppend(int length) {
    appendedLength += length;
    return writer.append(CONTENT, appendedLength - length, length);
  }

  private void appendRepeatedly(int appendCount) {
    for (int index = 0; index < appendCount; index++) {
      cluster.await(beginAppend(APPEND_BYTES));
    }
  }

  private void assertAllReplicas() {
    byte[] expectedContent = Arrays.copyOf(CONTENT, appendedLength);
    cluster.nodes.forEach(
        node -> cluster.assertReplica(client, node, writer.getFileId(), expectedContent));
  }
}
