package io.regionstore.fileservice.repair;

import static io.regionstore.fileservice.SimulatedFileCluster.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.runtime.Settings;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The repair rate of one disk in simulated time, as a multiple of {@code file-server.repair-rate}.
 * At its default, 20 TB in two hours need a multiple of 41.4.
 */
class RepairRateTest {
  private static final byte[] CONTENT = createContent(1, 1024);
  private static final int FILES_PER_SERVER = 40;

  @ParameterizedTest
  @CsvSource({
    "6, false, 4",
    "6, true, 4",
    "20, false, 15",
    "20, true, 15",
    "60, false, 42",
    "60, true, 42"
  })
  void growsWithServerCount(int serverCount, boolean isDiskReplaced, int minRateMultiple) {
    var settings = new Settings(Map.of(FileServiceSettings.REPAIR_RATE.key(), "1KiB"));
    var cluster = new SimulatedFileCluster(1, serverCount, settings);
    cluster.clientSettings = settings.withValue(FileServiceSettings.REPAIR_DELAY, "0s");
    Node lostNode = cluster.nodes.getFirst();
    // Every file of a client has a replica on that client's host.
    Client client = cluster.startClient(lostNode.name);
    int fileCount = FILES_PER_SERVER * serverCount;
    for (int count = 0; count < fileCount; count++) {
      cluster.writeStoreFile(client, CONTENT);
    }
    lostNode.process.kill();
    lostNode.disk.wipe();
    if (isDiskReplaced) {
      lostNode.start();
    }

    FileRepairer repairer = cluster.startRepairer();
    int elapsedSeconds = 0;
    while (countReplicas(cluster) < 3L * fileCount && elapsedSeconds < fileCount) {
      cluster.runForSeconds(1);
      elapsedSeconds++;
    }
    cluster.runForSeconds(1);

    assertThat(fileCount / elapsedSeconds).isBetween(minRateMultiple, serverCount);
    assertThat(cluster.await(repairer.checkHealth()).underReplicatedFileCount()).isZero();
  }

  private static long countReplicas(SimulatedFileCluster cluster) {
    return cluster.nodes.stream()
        .flatMap(node -> node.disk.listFiles().stream())
        .filter(name -> name.endsWith(".replica"))
        .count();
  }
}
