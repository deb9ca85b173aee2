package io.regionstore.fileservice.server;

import static io.regionstore.fileservice.SimulatedFileCluster.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.fileservice.wire.ReplicaSummary;
import java.util.HashSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A simulated minute stands for a day. At the minimum rate, a pass would take over 100. */
class ScrubberTest {
  private static final byte[] CONTENT = createContent(1, 300_000);
  private static final int PERIOD_MINUTES = 14;

  @ParameterizedTest
  @CsvSource({"100, 0", "300, 0", "100, 20"})
  void readsEveryReplicaWithinPeriodAcrossRestarts(int fileCount, int downtimeSeconds) {
    var cluster = new SimulatedFileCluster(1, 3);
    Node node = cluster.nodes.getFirst();
    Client client = cluster.startClient();
    var unreportedFileIds = new HashSet<Long>();
    for (int count = 0; count < fileCount; count++) {
      unreportedFileIds.add(cluster.writeStoreFile(client, CONTENT));
    }
    cluster.nodes.forEach(each -> each.process.kill());
    // Without its position, the scrubber starts a new pass.
    node.disk.deleteFile("scrub");
    unreportedFileIds.forEach(fileId -> node.corruptPage(fileId, 70));
    node.settings =
        node.settings
            .withValue(FileServiceSettings.SCRUB_RATE, "4KiB")
            .withValue(FileServiceSettings.SCRUB_PERIOD, PERIOD_MINUTES + "m");

    int elapsedMinutes = 0;
    while (!unreportedFileIds.isEmpty() && elapsedMinutes <= PERIOD_MINUTES) {
      cluster.runForSeconds(downtimeSeconds);
      node.start();
      cluster.runForSeconds(60 - downtimeSeconds);
      cluster.listReplicas(client, node).stream()
          .filter(ReplicaSummary::getIsDamaged)
          .forEach(replica -> unreportedFileIds.remove(replica.getFileId()));
      node.process.kill();
      elapsedMinutes++;
    }

    assertThat(elapsedMinutes).isBetween(PERIOD_MINUTES / 2, PERIOD_MINUTES);
  }
}
