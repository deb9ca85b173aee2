package io.regionstore.fileservice.erasure;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileHealthReport;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.fileservice.wire.InventoryResponse;
import io.regionstore.fileservice.wire.ReplicaSummary;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.simulation.NetworkRule;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DegradedReadTest {
  private static final int SHARD_LENGTH = 120_000;

  private final ShardFixture fixture = new ShardFixture(1, 10);
  private final SimulatedFileCluster cluster = fixture.cluster;
  private final long fileId = fixture.writeConvertedFile(6 * SHARD_LENGTH - 3);

  @Test
  void readsBlockFromOneServer() {
    fixture.assertContents();
    assertThat(countCalls(SHARD_LENGTH + 5, 16_000)).isOne();
    assertThat(countCalls(SHARD_LENGTH - 5, 16_000)).isEqualTo(2);
  }

  @Test
  void readsWithDeadPausedAndCorruptShard() {
    fixture.assertContents();
    fixture.getHolder(fileId, 0).process.kill();
    fixture.getHolder(fileId, 3).process.pause();
    fixture.getHolder(fileId, 5).corruptPage(fixture.getShardId(fileId, 5), 1);

    for (int index = 0; index < 6; index++) {
      int offset = index * SHARD_LENGTH + 11;
      assertThat(cluster.measureTime(() -> countCalls(offset, 1001)))
          .isLessThan(Duration.ofMillis(50));
    }
    fixture.assertContents();
  }

  @Test
  void failsAndNamesServersWithFourShardsAbsent() {
    List<Node> absentNodes =
        IntStream.range(0, 4).mapToObj(index -> fixture.getHolder(fileId, index)).toList();
    absentNodes.forEach(node -> node.process.kill());

    assertThat(cluster.awaitFailure(fixture.client.files().read(fileId, 0, 1)))
        .hasMessageContaining("only 5 are readable");
    assertThat(fixture.checkHealth().unavailableFiles())
        .containsExactly(
            new FileHealthReport.UnavailableFile(
                fileId, absentNodes.stream().map(node -> node.name).toList()));
    absentNodes.getLast().start();
    fixture.assertContents();
  }

  @Test
  void returnsToDirectReadsAfterRebuild() {
    fixture.assertContents();
    fixture.getHolder(fileId, 0).process.kill();
    fixture.convertFiles();

    assertThat(countCalls(0, 100)).isEqualTo(6);
    cluster.runForSeconds(1);
    assertThat(countCalls(0, 100)).isOne();
  }

  @Test
  void readsRetainedFileWithoutCoordinators() {
    fixture.client.files().retainCachedFiles(Set.of(fileId));
    cluster.runForSeconds(1);
    fixture.simulation.getCoordination().setAvailable(false);

    fixture.assertContents();
  }

  /** The reads queue after a light load has made the usual latency short. */
  @ParameterizedTest
  @CsvSource({"16000, 1300", "100000, 1300", "16000, 8000", "100000, 8000"})
  void addsFewCallsOnSaturatedLink(int length, int queueMillis) {
    fixture.assertContents();
    cluster.runForSeconds(5);
    int readCount = 600;
    var network = fixture.simulation.getNetwork();
    network.limitBandwidth(
        (_, destination) -> destination.equals(fixture.client.process().getAddress()),
        1000L * readCount * length / queueMillis);
    NetworkRule calls =
        network.delayMessages(
            NetworkRule.matchRequests(FileMethods.READ_SMALL)
                .or(NetworkRule.matchRequests(FileMethods.READ_BULK)),
            Duration.ZERO);

    cluster.await(
        Futures.collectAll(
            IntStream.range(0, readCount)
                .mapToObj(
                    index ->
                        fixture
                            .client
                            .files()
                            .read(fileId, index % 6 * (long) SHARD_LENGTH, length))
                .toList()));

    assertThat(calls.getMatchCount()).isBetween(readCount, readCount * 11 / 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {16_000, 100_000})
  void hedgesAllReadsOfPausedServerBeforeTheirTimeout(int length) {
    fixture.assertContents();
    fixture.getHolder(fileId, 0).process.pause();

    var reads =
        Futures.collectAll(
            IntStream.range(0, 100)
                .mapToObj(_ -> fixture.client.files().read(fileId, 0, length))
                .toList());

    assertThat(cluster.measureTime(() -> cluster.await(reads))).isLessThan(Duration.ofSeconds(1));
  }

  /** The client has not reloaded the record since the conversion. */
  @Test
  void readsWithoutCoordinatorsAfterMissedConversion() {
    fixture.simulation.getCoordination().setAvailable(false);

    fixture.assertContents();
    assertThat(countCalls(SHARD_LENGTH + 5, 16_000)).isOne();
  }

  @Test
  void readsWithoutCoordinatorsAfterMissedChangeOfCode() {
    fixture.assertContents();
    for (Node node : List.of(fixture.getHolder(fileId, 0), fixture.getHolder(fileId, 1))) {
      node.process.kill();
      cluster.await(fixture.client.files().declareServerLost(node.name));
    }
    fixture.convertFiles();
    fixture.simulation.getCoordination().setAvailable(false);

    fixture.assertContents();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void readsWithoutCoordinatorsAndWithoutRecords(int deadCount) {
    long replicatedFileId = fixture.writeFile(100_001);
    List<Node> replicaNodes = cluster.getReplicaNodes(fixture.client, replicatedFileId);
    IntStream.range(0, 9)
        .mapToObj(index -> fixture.getHolder(fileId, index))
        .filter(node -> !node.equals(replicaNodes.getLast()))
        .limit(deadCount)
        .forEach(node -> node.process.kill());
    fixture.contentsByFileId.keySet().forEach(fixture.client.files().getCache()::removeFile);
    fixture.simulation.getCoordination().setAvailable(false);

    fixture.assertContents();

    assertThat(fixture.client.files().exportSealedRecord(fileId)).isEmpty();
    assertThat(cluster.awaitFailure(fixture.client.files().read(replicatedFileId, 100_000, 2)))
        .isNotNull();
  }

  @Test
  void returnsToCatalogAfterOutage() {
    fixture.client.files().getCache().removeFile(fileId);
    fixture.simulation.getCoordination().setAvailable(false);
    fixture.assertContents();
    fixture.simulation.getCoordination().setAvailable(true);
    cluster.runForSeconds(6);

    fixture.assertContents();
    cluster.runForSeconds(1);

    assertThat(cluster.awaitFailure(fixture.client.files().read(fileId, 6 * SHARD_LENGTH - 3, 1)))
        .hasMessageContaining("lie outside");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsIntactReplicasThatDerivedRecordOmits(boolean hasCachedRecord) {
    long replicatedFileId = fixture.writeFile(100_001);
    List<Node> holders = cluster.getReplicaNodes(fixture.client, replicatedFileId);
    fixture.assertContents();
    if (!hasCachedRecord) {
      fixture.client.files().getCache().removeFile(replicatedFileId);
    }
    holders.getFirst().corruptPage(replicatedFileId, 1);
    fixture.simulation.getCoordination().setAvailable(false);
    holders.subList(1, 3).forEach(node -> node.process.pause());

    Throwable failure = cluster.awaitFailure(fixture.client.files().read(replicatedFileId, 0, 1));
    holders.subList(1, 3).forEach(node -> node.process.resume());
    cluster.runForSeconds(10);

    fixture.assertContents();
    assertThat(StoreException.getCode(failure)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  /** A wrong shard length would map offsets to other bytes of the file. */
  @Test
  void derivesNoShardLengthFromTruncatedShard() {
    Node holder = fixture.getHolder(fileId, 0);
    var truncatedShard =
        ReplicaSummary.newBuilder().setFileId(fixture.getShardId(fileId, 0)).setLength(4000);
    InventoryResponse response = InventoryResponse.newBuilder().addReplicas(truncatedShard).build();
    for (Node node : cluster.nodes) {
      node.process
          .getContext()
          .transport()
          .serve(
              FileMethods.FIND_REPLICAS,
              _ ->
                  CompletableFuture.completedFuture(
                      node.equals(holder) ? response : InventoryResponse.getDefaultInstance()));
    }
    fixture.client.files().getCache().removeFile(fileId);
    fixture.simulation.getCoordination().setAvailable(false);
    NetworkRule reads =
        fixture
            .simulation
            .getNetwork()
            .delayMessages(NetworkRule.matchRequests(FileMethods.READ_SMALL), Duration.ZERO);

    assertThat(cluster.awaitFailure(fixture.client.files().read(fileId, 4000, 1))).isNotNull();
    assertThat(reads.getMatchCount()).isZero();
  }

  /** Verifies a range, and returns the number of calls that its read took. */
  private int countCalls(int offset, int length) {
    NetworkRule calls =
        fixture
            .simulation
            .getNetwork()
            .delayMessages(NetworkRule.matchRequests(FileMethods.READ_SMALL), Duration.ZERO);
    assertThat(cluster.await(fixture.client.files().read(fileId, offset, length)))
        .isEqualTo(
            Arrays.copyOfRange(fixture.contentsByFileId.get(fileId), offset, offset + length));
    calls.remove();
    return calls.getMatchCount();
  }
}
