package io.regionstore.fileservice.repair;

import static io.regionstore.fileservice.SimulatedFileCluster.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.runtime.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RebalancerTest {
  private static final byte[] CONTENT = createContent(1, 60_000);
  private static final int FILE_COUNT = 40;
  private static final long CAPACITY_BYTES = 8 << 20;
  private static final Settings SETTINGS =
      new Settings(
          Map.of(
              FileServiceSettings.RESERVED_SPACE.key(), "64KiB",
              FileServiceSettings.JOURNAL_FILE_SIZE.key(), "16KiB",
              FileServiceSettings.REPAIR_RATE.key(), "128KiB",
              FileServiceSettings.REBALANCE_INTERVAL.key(), "3s"));

  private final List<Long> fileIds = new ArrayList<>();
  private SimulatedFileCluster cluster;
  private Client client;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void keepsThreeReplicasThroughDeletionsAndFailovers(long seed) {
    startClusterWithEmptyServers(seed, 6);
    RandomGenerator random = cluster.simulation.getRandom();

    for (int term = 0; term < 6; term++) {
      Client master = startMaster();
      runAndCheckReplicas(6000 + random.nextInt(1500));
      cluster.await(client.files().deleteFile(fileIds.remove(random.nextInt(fileIds.size()))));
      // A deposed master resumes its moves while its successor runs.
      master.process().pause();
      cluster.simulation.schedule(
          Duration.ofMillis(random.nextInt(7000)), master.process()::resume);
      cluster.simulation.schedule(Duration.ofSeconds(7), master.process()::kill);
    }
    startMaster();
    runAndCheckReplicas(40_000);

    List<Integer> replicaCounts =
        cluster.nodes.stream().map(node -> cluster.listReplicas(client, node).size()).toList();
    assertThat(replicaCounts.stream().mapToInt(count -> count).sum()).isEqualTo(3 * fileIds.size());
    assertThat(replicaCounts).allSatisfy(count -> assertThat(count).isBetween(6, 17));
    fileIds.forEach(fileId -> cluster.assertContent(client, fileId, CONTENT, CONTENT.length));
  }

  @Test
  void keepsSourceIfCopyFails() {
    startClusterWithEmptyServers(1, 1);
    Node target = cluster.nodes.getLast();
    // The timeout of a read is short only at a high repair rate.
    target.restartWithSetting(FileServiceSettings.REPAIR_RATE, "1GiB");
    partitionFromSources(target);

    startMaster();
    for (int second = 0; second < 60; second++) {
      runAndCheckReplicas(1000);
      for (long fileId : fileIds) {
        assertThat(cluster.getReplicaNodes(client, fileId))
            .containsAll(cluster.nodes.subList(0, 3));
      }
    }
    assertThat(cluster.listReplicas(client, target)).isEmpty();

    cluster.simulation.getNetwork().healAll();
    runAndCheckReplicas(60_000);
    assertThat(cluster.listReplicas(client, target)).hasSizeGreaterThan(20);
  }

  @Test
  void keepsSourceIfAnotherMasterHasRemovedTheCopy() {
    startClusterWithEmptyServers(1, 1);
    Node target = cluster.nodes.getLast();
    Client deposed = startMaster();
    cluster.simulation.runUntil(
        () -> target.disk.listFiles().stream().anyMatch(name -> name.endsWith(".replica.tmp")),
        Duration.ofSeconds(10));
    deposed.process().pause();
    cluster.runForSeconds(1);
    long fileId = cluster.listReplicas(client, target).getFirst().getFileId();
    cluster.clientSettings = SETTINGS.withValue(FileServiceSettings.REBALANCE_INTERVAL, "off");
    startMaster();
    runAndCheckReplicas(8000);
    assertThat(target.findReplicaName(fileId)).isEmpty();

    partitionFromSources(target);
    deposed.process().resume();
    cluster.simulation.runFor(Duration.ofMillis(100));

    assertThat(cluster.getReplicaNodes(client, fileId)).containsAll(cluster.nodes.subList(0, 3));
  }

  @Test
  void reloadsCachedRecordAfterReadOfMovedReplica() {
    startClusterWithEmptyServers(1, 6);
    startMaster();
    runAndCheckReplicas(60_000);

    for (long fileId : fileIds) {
      // The read penalties expire, so that each read starts at the first replica.
      cluster.runForSeconds(3);
      cluster.assertContent(client, fileId, CONTENT, CONTENT.length);
      cluster.runForSeconds(1);

      FileRecord cached = cluster.await(client.files().getCache().getFile(fileId));
      assertThat(cluster.getReplicaNodes(client, fileId))
          .extracting(node -> node.name)
          .contains(cached.getReplicas(0).getServerName());
    }
  }

  /** Writes the files to three servers, and then adds {@code emptyServerCount}. */
  private void startClusterWithEmptyServers(long seed, int emptyServerCount) {
    cluster = new SimulatedFileCluster(seed, 3, SETTINGS);
    cluster.clientSettings = SETTINGS;
    client = cluster.startClient();
    for (int count = 0; count < FILE_COUNT; count++) {
      fileIds.add(cluster.writeStoreFile(client, CONTENT));
    }
    for (int count = 0; count < emptyServerCount; count++) {
      cluster.addNode();
    }
    cluster.nodes.forEach(node -> node.disk.setCapacityBytes(CAPACITY_BYTES));
  }

  private void partitionFromSources(Node target) {
    for (Node source : cluster.nodes.subList(0, 3)) {
      cluster.simulation.getNetwork().partition(target.address, source.address);
    }
  }

  private Client startMaster() {
    Client master = cluster.startClient();
    new FileRepairer(
            master.process().getContext(), master.files(), CompletableFuture::completedFuture)
        .start();
    return master;
  }

  private void runAndCheckReplicas(int durationMillis) {
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 50) {
      cluster.simulation.runFor(Duration.ofMillis(50));
      for (long fileId : fileIds) {
        assertThat(cluster.nodes.stream().filter(node -> node.findReplicaName(fileId).isPresent()))
            .as("the disks with fileId=%d", fileId)
            .hasSizeGreaterThanOrEqualTo(FileRecords.REPLICA_COUNT);
      }
    }
  }
}
