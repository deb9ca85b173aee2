package io.regionstore.fileservice.client;

import static io.regionstore.fileservice.SimulatedFileCluster.CREATOR_ID;
import static io.regionstore.fileservice.SimulatedFileCluster.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.FileWriter;
import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.fileservice.repair.FileRepairer;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A writer that is faster than its file servers. Times are simulated. */
class StoreFilePacingTest {
  private static final byte[] CHUNK = createContent(1, 500_000);

  private final SimulatedFileCluster cluster = new SimulatedFileCluster(1, 3);
  private final Client client = cluster.startClient();
  private final Node slowNode = cluster.nodes.getFirst();

  @Test
  void keepsThirdReplicaOfLargeFileOnSlowerServer() {
    slowNode.process.setDiskLatency(Duration.ofMillis(20));

    writeFile(/* chunkCount= */ 120);

    assertThat(countUnderReplicatedFiles()).isZero();
  }

  @Test
  void keepsThirdReplicasOfManySmallFilesOnSlowerServer() {
    slowNode.process.setDiskLatency(Duration.ofMillis(20));

    for (int index = 0; index < 20; index++) {
      writeFile(/* chunkCount= */ 8);
    }

    assertThat(countUnderReplicatedFiles()).isZero();
  }

  @Test
  void overflowsNoServerWhenManyWritersSaturateAllDisks() {
    var writers = new ArrayList<FileWriter>();
    for (Client writingClient : List.of(client, cluster.startClient(), cluster.startClient())) {
      for (int index = 0; index < 5; index++) {
        writers.add(
            cluster.await(writingClient.files().createFile(FileKind.STORE_FILE, CREATOR_ID)));
      }
    }
    cluster.nodes.forEach(node -> node.process.setDiskLatency(Duration.ofMillis(100)));

    cluster.await(
        Futures.awaitAll(
            writers.stream().map(writer -> appendAndSeal(writer, /* chunkCount= */ 10)).toList()));

    assertThat(countUnderReplicatedFiles()).isZero();
  }

  @Test
  void completesLargeFileUnderSmallestQueueSetting() {
    var small =
        new SimulatedFileCluster(
            1, 3, new Settings(Map.of(FileServiceSettings.MAX_QUEUED_SIZE.key(), "1MiB")));
    FileWriter writer =
        small.await(small.startClient().files().createFile(FileKind.STORE_FILE, CREATOR_ID));
    small.nodes.forEach(node -> node.process.setDiskLatency(Duration.ofMillis(20)));

    CompletableFuture<Void> writing = appendAndSeal(writer, /* chunkCount= */ 40);

    small.await(Futures.awaitEnd(writing));
    assertThat(writing).isCompleted();
  }

  @Test
  void waitsOnlyOneIntervalForPausedServer() {
    slowNode.process.pause();

    assertThat(cluster.measureTime(() -> writeFile(/* chunkCount= */ 120)))
        .isLessThan(Duration.ofMillis(1100));
  }

  @Test
  void doesNotWaitForKilledServer() {
    slowNode.process.kill();

    assertThat(cluster.measureTime(() -> writeFile(/* chunkCount= */ 120)))
        .isLessThan(Duration.ofMillis(100));
  }

  @Test
  void leavesReplicaOfVerySlowServerToRepair() {
    slowNode.process.setDiskLatency(Duration.ofMillis(1500));

    assertThat(cluster.measureTime(() -> writeFile(/* chunkCount= */ 120)))
        .isLessThan(Duration.ofMillis(1100));

    slowNode.process.setDiskLatency(Duration.ofMillis(1));
    assertThat(countUnderReplicatedFiles()).isEqualTo(1);
    cluster.waitUntilHealthy(cluster.startRepairer());
  }

  @Test
  void delaysNeitherLogNorSmallFileWhileLargeFileWaits() {
    slowNode.process.pause();
    CompletableFuture<Void> pacedAppend = appendUntilPaced(createStoreFile());

    cluster.append(cluster.createLogSegment(client), CHUNK, 0, CHUNK.length);
    writeFile(/* chunkCount= */ 2);

    assertThat(pacedAppend).isNotDone();
  }

  @Test
  void failsPacedAppendOfDeletedFile() {
    slowNode.process.pause();
    FileWriter writer = createStoreFile();
    CompletableFuture<Void> pacedAppend = appendUntilPaced(writer);

    cluster.await(client.files().deleteFile(writer.getFileId()));

    assertThat(cluster.awaitFailure(pacedAppend).getCode()).isEqualTo(ErrorCode.FENCED);
  }

  private FileWriter createStoreFile() {
    return cluster.await(client.files().createFile(FileKind.STORE_FILE, CREATOR_ID));
  }

  private void writeFile(int chunkCount) {
    cluster.await(appendAndSeal(createStoreFile(), chunkCount));
  }

  private static CompletableFuture<Void> appendAndSeal(FileWriter writer, int chunkCount) {
    return chunkCount == 0
        ? writer.seal()
        : writer
            .append(CHUNK, 0, CHUNK.length)
            .thenCompose(_ -> appendAndSeal(writer, chunkCount - 1));
  }

  private CompletableFuture<Void> appendUntilPaced(FileWriter writer) {
    for (int index = 0; index < 30; index++) {
      CompletableFuture<Void> append = writer.append(CHUNK, 0, CHUNK.length);
      cluster.simulation.runFor(Duration.ofMillis(20));
      if (!append.isDone()) {
        return append;
      }
    }
    throw new AssertionError("no append waited for the paused server");
  }

  /** Lets the replicas finish their appends. No repairer runs. */
  private int countUnderReplicatedFiles() {
    cluster.runForSeconds(10);
    var repairer =
        new FileRepairer(
            client.process().getContext(), client.files(), CompletableFuture::completedFuture);
    return cluster.await(repairer.checkHealth()).underReplicatedFileCount();
  }
}
