package io.regionstore.fileservice.repair;

import static io.regionstore.fileservice.SimulatedFileCluster.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A second failure during a long repair. All durations are simulated. */
class RepairOrderTest {
  private static final byte[] CONTENT = createContent(1, 64 << 10);
  private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(10);

  private final SimulatedFileCluster cluster = new SimulatedFileCluster(1, 8);

  @Test
  void copiesFilesWithOneReplicaFirstAfterSecondFailure() {
    for (Node node : cluster.nodes) {
      node.restartWithSetting(FileServiceSettings.REPAIR_RATE, "64KiB");
    }
    Client client = cluster.startClient();
    List<Long> fileIds =
        Stream.generate(() -> cluster.writeStoreFile(client, CONTENT)).limit(600).toList();
    cluster.startRepairer();
    cluster.nodes.get(0).process.kill();
    cluster.runForSeconds(22);

    cluster.nodes.get(1).process.kill();
    List<Long> singleCopyIds = selectFiles(fileIds, 1);
    List<Long> twoCopyIds = selectFiles(fileIds, 2);
    int elapsedSeconds = 0;
    while (!selectFiles(singleCopyIds, 1).isEmpty()
        && elapsedSeconds < REPAIR_TIMEOUT.toSeconds()) {
      cluster.runForSeconds(1);
      elapsedSeconds++;
    }

    assertThat(singleCopyIds).hasSizeGreaterThan(30);
    assertThat(elapsedSeconds).isLessThan(25);
    assertThat(selectFiles(twoCopyIds, 3)).hasSizeLessThan(twoCopyIds.size() / 10);
  }

  /** Returns those of {@code fileIds} that have {@code copyCount} replicas on running servers. */
  private List<Long> selectFiles(List<Long> fileIds, int copyCount) {
    return fileIds.stream().filter(fileId -> countCopies(fileId) == copyCount).toList();
  }

  private long countCopies(long fileId) {
    return cluster.nodes.stream()
        .filter(node -> node.process.isAlive() && node.findReplicaName(fileId).isPresent())
        .count();
  }
}
