package io.regionstore.faulttest.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The link between two racks fails, while the coordinators and clients reach both. */
class RackPartitionTest {
  /** If the masters miss two file servers, they reach as many as the second rack, but others. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void keepsServingIfNoTargetReachesLog(int missedByMasterCount) {
    var cluster =
        new SimulatedCluster(
            new Simulation(1),
            Map.of("master.balancer-enabled", "false"),
            /* fileServerCount= */ 3);
    cluster.resizeRegionServers(3);
    var script = new ScriptedCluster(cluster);
    List<Node> servers = cluster.getNodes(Node.Role.REGION_SERVER);
    Node source = servers.getFirst();
    script.await(script.admin.createTable(ScriptedCluster.defineTable()));
    script.moveRegion("a", source);
    script.put("a", "value");
    // These join last, so that the log of the source has two replicas in the first rack.
    cluster.addNode(Node.Role.FILE_SERVER);
    cluster.addNode(Node.Role.FILE_SERVER);
    script.simulation.runFor(Duration.ofSeconds(20));
    List<Node> fileServers = cluster.getNodes(Node.Role.FILE_SERVER);
    var secondRack = new ArrayList<>(servers.subList(1, 3));
    secondRack.addAll(fileServers.subList(2, 5));

    for (Node node : List.of(source, fileServers.get(0), fileServers.get(1))) {
      script.partitionNode(node, secondRack);
    }
    for (Node master : cluster.getNodes(Node.Role.MASTER)) {
      script.partitionNode(master, fileServers.subList(3, 3 + missedByMasterCount));
    }
    script.simulation.runFor(Duration.ofSeconds(60));

    assertThat(script.findOwner("a")).isEqualTo(source);
    assertThat(script.get("a")).contains("value");
    script.put("a", "new value");
  }
}
