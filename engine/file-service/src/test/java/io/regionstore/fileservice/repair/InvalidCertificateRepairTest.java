package io.regionstore.fileservice.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import java.util.List;
import org.junit.jupiter.api.Test;

/** File servers that respond on their open connections, but whose certificates have expired. */
class InvalidCertificateRepairTest {
  private static final byte[] CONTENT = SimulatedFileCluster.createContent(1, 1000);

  private final SimulatedFileCluster cluster = new SimulatedFileCluster(1, 4);
  private final Client client = cluster.startClient();
  private final long fileId = cluster.writeStoreFile(client, CONTENT);
  private final List<Node> holders = cluster.getReplicaNodes(client, fileId);
  private final FileRepairer repairer = cluster.startRepairer();

  @Test
  void replacesReplicaOnServerWithInvalidCertificate() {
    holders.getFirst().server.setCertificateCheck(() -> false);

    cluster.runForSeconds(30);

    assertThat(cluster.getReplicaNodes(client, fileId))
        .hasSize(3)
        .doesNotContain(holders.getFirst())
        .allSatisfy(node -> cluster.assertReplica(client, node, fileId, CONTENT));
  }

  @Test
  void keepsAndReportsReplicasThatNoServerCanCopy() {
    holders.forEach(node -> node.server.setCertificateCheck(() -> false));

    cluster.runForSeconds(300);

    assertThat(cluster.await(repairer.checkHealth()).underReplicatedSamples())
        .singleElement()
        .asString()
        .contains("has an invalid certificate");
    assertThat(cluster.getReplicaNodes(client, fileId))
        .isEqualTo(holders)
        .allSatisfy(node -> cluster.assertReplica(client, node, fileId, CONTENT));
  }
}
