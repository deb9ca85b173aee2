package io.regionstore.faulttest.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Processes lose their links to four of six running file servers, so their logs continue. */
class FileServerPartitionTest {
  private ScriptedCluster script;

  private void startCluster(int fileServerCount) {
    script =
        new ScriptedCluster(
            new SimulatedCluster(
                new Simulation(1), Map.of("master.balancer-enabled", "false"), fileServerCount));
    script.await(script.admin.createTable(ScriptedCluster.defineTable()));
    script.put("a", "value");
    script.await(script.admin.flushTable(ScriptedCluster.TABLE));
  }

  @Test
  void reassignsRegionsOfPartitionedServerOnce() {
    startCluster(/* fileServerCount= */ 6);
    Node owner = script.findOwner("a");

    partitionNodes(List.of(owner));

    assertThat(script.findOwner("a")).isNotEqualTo(owner);
    assertThat(script.get("a")).contains("value");
    long epoch = script.findRegion("a").epoch();
    script.simulation.runFor(Duration.ofSeconds(40));
    assertThat(script.findRegion("a").epoch()).isEqualTo(epoch);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsRegionsIfAllRegionServersSharePartition(boolean includesMasters) {
    startCluster(/* fileServerCount= */ 6);
    long epoch = script.findRegion("a").epoch();

    if (includesMasters) {
      partitionNodes(script.cluster.getNodes(Node.Role.MASTER));
    }
    partitionNodes(script.cluster.getNodes(Node.Role.REGION_SERVER));

    assertThat(script.findRegion("a").epoch()).isEqualTo(epoch);
  }

  @Test
  @Tag("expected-failure")
  void reassignsRegionsOfPartitionedServerWhileTwoFileServersAreDown() {
    startCluster(/* fileServerCount= */ 8);
    script
        .cluster
        .getNodes(Node.Role.FILE_SERVER)
        .subList(6, 8)
        .forEach(
            node -> {
              node.getProcess().kill();
              script.simulation.runFor(Duration.ofMinutes(2));
            });
    Node owner = script.findOwner("a");

    partitionNodes(List.of(owner));

    Node laterOwner = script.findOwner("a");
    assertThatThrownBy(() -> assertThat(laterOwner).isNotEqualTo(owner))
        .isInstanceOf(AssertionError.class);
  }

  private void partitionNodes(List<Node> nodes) {
    for (Node fileServer : script.cluster.getNodes(Node.Role.FILE_SERVER).subList(0, 4)) {
      for (Node node : nodes) {
        script.simulation.getNetwork().partition(node.getAddress(), fileServer.getAddress());
      }
      script.simulation.runFor(Duration.ofSeconds(5));
    }
    script.simulation.runFor(Duration.ofSeconds(15));
  }
}
