package io.regionstore.fileservice.erasure;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FullDiskConversionTest {
  private static final int FILE_LENGTH = 1_800_000;

  private final ShardFixture fixture =
      new ShardFixture(1, 10, Map.of(FileServiceSettings.RESERVED_SPACE.key(), "1MiB"));
  private final List<Node> nodes = fixture.cluster.nodes;

  /** The free bytes are less than a shard, so builds fail at their start or in their middle. */
  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", "10, 0", "3, 150000", "10, 150000"})
  void losesAndLeaksNothingIfDisksFillDuringConversion(int fullDiskCount, long freeBytes) {
    long fileId = fixture.writeFile(FILE_LENGTH);
    IntStream.range(0, 3).forEach(_ -> fixture.writeFile(FILE_LENGTH));
    fixture.startMaster();
    fixture.simulation.runUntil(
        () ->
            fixture.contentsByFileId.keySet().stream()
                .anyMatch(id -> fixture.getRecord(id).hasPendingShards()),
        Duration.ofMinutes(1));
    limitFreeSpace(nodes.subList(0, fullDiskCount), freeBytes);
    fixture.cluster.runForSeconds(90);

    fixture.assertContents();
    assertThat(fixture.checkHealth().underReplicatedFileCount()).isZero();
    if (fullDiskCount == nodes.size()) {
      assertThat(fixture.getRecord(fileId).hasShards()).isFalse();
    }
    nodes.forEach(node -> node.disk.removeCapacityLimit());
    fixture.waitUntilConverted();
    fixture.assertContents();
  }

  /** Shards take less space than the replicas that they replace, so they must not wait for it. */
  @Test
  void convertsAllFilesWithLessFreeSpaceThanTheirShardsTake() {
    IntStream.range(0, 20).forEach(_ -> fixture.writeFile(FILE_LENGTH));
    limitFreeSpace(nodes, 3 << 20);

    fixture.convertFiles();

    fixture.assertContents();
  }

  @Test
  void rebuildsLostShardOnceFullDisksHaveSpace() {
    long fileId = fixture.writeConvertedFile(FILE_LENGTH);
    Node holder = fixture.getHolder(fileId, 0);
    holder.restartAfter(holder.disk::wipe);
    limitFreeSpace(nodes, 0);
    fixture.startMaster();
    fixture.cluster.runForSeconds(60);

    fixture.assertContents();
    assertThat(fixture.checkHealth().underReplicatedFileCount()).isOne();
    nodes.forEach(node -> node.disk.removeCapacityLimit());
    fixture.waitUntilConverted();
    assertThat(fixture.checkHealth().underReplicatedFileCount()).isZero();
  }

  private static void limitFreeSpace(List<Node> targets, long freeBytes) {
    targets.forEach(node -> node.disk.setCapacityBytes(node.disk.getUsedBytes() + freeBytes));
  }
}
