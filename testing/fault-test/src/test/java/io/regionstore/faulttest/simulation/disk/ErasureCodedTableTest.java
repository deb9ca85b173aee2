package io.regionstore.faulttest.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.BackupOptions;
import io.regionstore.client.Scan;
import io.regionstore.client.UndoMode;
import io.regionstore.faulttest.simulation.GarbageInspector;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.faulttest.simulation.SimulatedCluster;
import io.regionstore.fileservice.disk.ReplicaName;
import io.regionstore.fileservice.erasure.ShardIds;
import io.regionstore.simulation.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table whose only file is erasure-coded, through the client. */
class ErasureCodedTableTest {
  private static final String TABLE = ScriptedCluster.TABLE;
  private static final Map<String, String> SETTINGS =
      Map.of(
          "file-service.erasure-coding-age",
          "1s",
          "file-service.erasure-coding-min-size",
          "1B",
          "region.flush-size",
          "16MiB",
          "region.log-max-size",
          "64MiB",
          "storage.max-file-size",
          "1GiB");

  private final ScriptedCluster script =
      new ScriptedCluster(new SimulatedCluster(new Simulation(1), SETTINGS, 10));
  private final List<Node> fileServers = script.cluster.getNodes(Node.Role.FILE_SERVER);
  private final List<String> expectedValues =
      new Random(1).longs(100).mapToObj(Long::toString).sorted().toList();

  @BeforeEach
  void writeAndConvertTable() {
    script.await(script.admin.createTable(ScriptedCluster.defineTable()));
    expectedValues.forEach(value -> script.put(value, value));
    script.await(script.admin.flushTable(TABLE));
    script.simulation.runFor(Duration.ofSeconds(60));
    assertThat(script.await(script.admin.checkCluster()).erasureCodedFiles()).isOne();
    assertThat(countShards()).isEqualTo(9);
  }

  @Test
  void backsUpSnapshotWhileTwoShardsAreUnreadable(@TempDir Path directory) {
    fileServers.stream()
        .filter(node -> countShards(node) > 0)
        .limit(2)
        .forEach(node -> node.getDisk().setReadErrorCondition((name, _) -> isShard(name)));
    script.crashOwner("a");

    script.await(script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));
    script.await(script.admin.restoreBackup(directory, "restored", BackupOptions.DEFAULT));

    assertThat(script.scanValues("restored")).isEqualTo(expectedValues);
    assertThat(script.scanValues(TABLE)).isEqualTo(expectedValues);
  }

  @Test
  void servesConvertedFileWithoutCoordinators() {
    script.simulation.getCoordination().setAvailable(false);

    assertThat(script.scanKeys(Scan.ALL)).isEqualTo(expectedValues);
  }

  @Test
  void purgeErasesShards() {
    script.await(script.admin.dropTable(TABLE, UndoMode.PURGE));
    new GarbageInspector(script.cluster).awaitGarbageDrained();

    assertThat(countShards()).isZero();
  }

  private long countShards() {
    return fileServers.stream().mapToLong(ErasureCodedTableTest::countShards).sum();
  }

  private static long countShards(Node node) {
    return node.getDisk().listFiles().stream().filter(ErasureCodedTableTest::isShard).count();
  }

  private static boolean isShard(String fileName) {
    return ReplicaName.parse(fileName)
        .filter(name -> ShardIds.isShardId(name.fileId()))
        .isPresent();
  }
}
