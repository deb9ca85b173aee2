package io.regionstore.faulttest.simulation.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.faulttest.simulation.SimulatedCluster;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A region server reaches only the two newest of eight file servers, which hold no earlier file.
 * The master misses two others, which are down.
 */
class PartitionedDrainTest {
  private ScriptedCluster script;
  private List<Node> servers;
  private List<Node> fileServers;
  private Node source;

  private void startCluster(int serverCount) {
    var cluster =
        new SimulatedCluster(
            new Simulation(1),
            Map.of("master.balancer-enabled", "false"),
            /* fileServerCount= */ 8);
    cluster.resizeRegionServers(serverCount);
    servers = cluster.getNodes(Node.Role.REGION_SERVER);
    fileServers = cluster.getNodes(Node.Role.FILE_SERVER);
    source = servers.getFirst();
    fileServers.subList(6, 8).forEach(node -> node.getProcess().kill());
    script = new ScriptedCluster(cluster);
    script.await(script.admin.createTable(ScriptedCluster.defineTable()));
    script.moveRegion("a", source);
    script.put("a", "value");
  }

  private void killTwoFileServers() {
    for (Node fileServer : fileServers.subList(0, 2)) {
      fileServer.getProcess().kill();
      script.simulation.runFor(Duration.ofMinutes(2));
    }
  }

  /** The log of {@code source} moves one replica at a time, so it never stalls. */
  private void partitionSource() {
    fileServers.subList(6, 8).forEach(Node::start);
    script.simulation.runFor(Duration.ofSeconds(20));
    for (Node fileServer : fileServers.subList(0, 6)) {
      script.partitionNode(source, List.of(fileServer));
      script.simulation.runFor(Duration.ofSeconds(3));
    }
  }

  @Test
  void reassignsRegionsWhoseReplayFails() {
    startCluster(/* serverCount= */ 2);
    script.dropRelayedCalls();
    Node target = servers.getLast();
    killTwoFileServers();
    script.moveRegion("a", target);
    script.put("a", "unflushed");
    partitionSource();
    script.simulation.runFor(Duration.ofSeconds(15));

    target.getProcess().kill();
    script.simulation.runFor(Duration.ofSeconds(5));
    assertThat(script.findOwner("a")).isEqualTo(source);
    target.start();
    script.simulation.runFor(Duration.ofSeconds(30));

    assertThat(script.findOwner("a")).isEqualTo(target);
    assertThat(script.get("a")).contains("unflushed");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void servesFlushedRowsThroughRelay(int unreachableIndex) {
    startCluster(/* serverCount= */ 3);
    script.await(script.admin.flushTable(ScriptedCluster.TABLE));
    killTwoFileServers();
    script.partitionNode(source, List.of(servers.get(unreachableIndex)));
    NetworkRule registrations = script.countRequests(ClusterMethods.REGISTER);

    partitionSource();
    script.simulation.runFor(Duration.ofSeconds(15));

    script.put("b", "value");
    assertThat(script.get("a")).contains("value");
    assertThat(registrations.getMatchCount()).as("fenced servers").isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void movesRegionsOfStoppingServerToReachableTarget(int unreachableIndex) {
    startCluster(/* serverCount= */ 3);
    script.partitionNode(source, List.of(servers.get(unreachableIndex)));

    source.stopGracefully();
    script.simulation.runFor(Duration.ofSeconds(8));

    assertThat(script.findOwner("a")).isEqualTo(servers.get(3 - unreachableIndex));
    assertThat(script.get("a")).contains("value");
  }

  @Test
  void reassignsRegionsIfNoTargetIsReachable() {
    startCluster(/* serverCount= */ 3);
    script.dropRelayedCalls();
    killTwoFileServers();
    script.partitionNode(source, servers.subList(1, 3));

    partitionSource();
    script.simulation.runFor(Duration.ofSeconds(30));

    assertThat(script.findOwner("a")).isNotEqualTo(source);
    assertThat(script.get("a")).contains("value");
  }

  @Test
  void keepsServingIfNoTargetIsReachableAndLogCannotBeFenced() {
    startCluster(/* serverCount= */ 3);
    script
        .simulation
        .getNetwork()
        .dropMessages(NetworkRule.matchRequests(ClusterMethods.HAND_OVER));

    isolateSourceWithItsLog();

    script.put("a", "new value");
    assertThat(script.findOwner("a")).isEqualTo(source);
  }

  @Test
  void movesRegionThroughMasterIfLogCannotBeFenced() {
    startCluster(/* serverCount= */ 3);
    NetworkRule registrations = script.countRequests(ClusterMethods.REGISTER);

    isolateSourceWithItsLog();

    assertThat(script.findOwner("a")).isNotEqualTo(source);
    assertThat(script.get("a")).contains("value");
    script.put("a", "new value");
    assertThat(registrations.getMatchCount()).as("fenced servers").isZero();
  }

  private void isolateSourceWithItsLog() {
    script.dropRelayedCalls();
    script.partitionNode(source, servers.subList(1, 3));
    for (Node node : script.cluster.getNodes()) {
      if (node.getRole() != Node.Role.FILE_SERVER && !node.equals(source)) {
        script.partitionNode(node, fileServers.subList(6, 8));
      }
    }

    partitionSource();
    script.simulation.runFor(Duration.ofSeconds(60));
  }
}
