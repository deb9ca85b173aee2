package io.regionstore.faulttest.simulation.disk;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.faulttest.simulation.SimulatedCluster;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stall of all file servers' disks is no failure of the processes that write. */
class SharedDiskStallTest {
  @ParameterizedTest
  @CsvSource({"4, 8", "4, 18", "4, 45", "40, 18"})
  void keepsMasterAndOwnerWhileAllDisksAreStalled(int fileServerCount, int stallSeconds) {
    ScriptedCluster script = startCluster(fileServerCount);
    Node master = script.cluster.getActiveMaster();
    long epoch = script.findRegion("a").epoch();
    List<Node> fileServers = script.cluster.getNodes(Node.Role.FILE_SERVER);

    fileServers.forEach(node -> node.getProcess().setDiskBlocked(true));
    CompletableFuture<Void> _ = script.table.put("a", FAMILY, "q", "pending");
    for (int second = 0; second < stallSeconds; second++) {
      script.simulation.runFor(Duration.ofSeconds(1));
      assertThat(script.cluster.getActiveMaster()).isEqualTo(master);
    }
    fileServers.forEach(node -> node.getProcess().setDiskBlocked(false));
    script.simulation.runFor(Duration.ofSeconds(30));

    assertThat(script.cluster.getActiveMaster()).isEqualTo(master);
    assertThat(script.findRegion("a").epoch()).isEqualTo(epoch);
    script.put("a", "final");
  }

  @Test
  void replacesMasterThatReachesOnlyStalledDisk() {
    ScriptedCluster script = startCluster(/* fileServerCount= */ 4);
    Node master = script.cluster.getActiveMaster();
    List<Node> fileServers = script.cluster.getNodes(Node.Role.FILE_SERVER);
    fileServers.getFirst().getProcess().setDiskBlocked(true);
    script.simulation.runFor(Duration.ofSeconds(20));

    for (Node fileServer : fileServers.subList(1, fileServers.size())) {
      script.simulation.getNetwork().partition(master.getAddress(), fileServer.getAddress());
    }
    script.simulation.runFor(Duration.ofSeconds(10));

    assertThat(script.cluster.getActiveMaster()).isNotEqualTo(master);
  }

  private static ScriptedCluster startCluster(int fileServerCount) {
    var script =
        new ScriptedCluster(
            new SimulatedCluster(
                new Simulation(1), Map.of("master.balancer-enabled", "false"), fileServerCount));
    script.await(script.admin.createTable(ScriptedCluster.defineTable()));
    script.put("a", "initial");
    script.simulation.runFor(Duration.ofSeconds(5));
    return script;
  }
}
