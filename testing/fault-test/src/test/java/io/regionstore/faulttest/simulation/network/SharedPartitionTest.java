package io.regionstore.faulttest.simulation.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.faulttest.simulation.SimulatedCluster;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Several processes lose their links to file servers at once, so most logs stall. */
class SharedPartitionTest {
  private ScriptedCluster script;
  private List<Node> servers;
  private List<Node> fileServers;

  /** Each region server owns one region, with an unflushed row whose key is the server's name. */
  private void startCluster(int serverCount, int fileServerCount) {
    var cluster =
        new SimulatedCluster(
            new Simulation(1), Map.of("master.balancer-enabled", "false"), fileServerCount);
    cluster.resizeRegionServers(serverCount);
    script = new ScriptedCluster(cluster);
    servers = cluster.getNodes(Node.Role.REGION_SERVER);
    fileServers = cluster.getNodes(Node.Role.FILE_SERVER);
    script.await(script.admin.createTable(ScriptedCluster.defineTable()));
    for (Node server : servers) {
      script.splitAt(server.getName());
      script.moveRegion(server.getName(), server);
    }
    servers.forEach(server -> script.put(server.getName(), "value"));
    script.simulation.runFor(Duration.ofSeconds(5));
  }

  @ParameterizedTest
  @CsvSource({"3, 2, 4, 0", "5, 3, 4, 0", "5, 4, 4, 0", "3, 2, 3, 1", "5, 4, 4, 1", "3, 2, 40, 0"})
  void reassignsRegionsOfPartitionedMajority(
      int serverCount, int partitionedCount, int fileServerCount, int reachableCount) {
    startCluster(serverCount, fileServerCount);
    script.dropRelayedCalls();
    List<Node> partitionedServers = servers.subList(0, partitionedCount);

    partitionNodes(partitionedServers, fileServers.subList(reachableCount, fileServerCount));
    script.simulation.runFor(Duration.ofSeconds(30));

    for (Node server : partitionedServers) {
      assertThat(script.findOwner(server.getName())).isNotIn(partitionedServers);
    }
    assertRowsAreServed();
  }

  @ParameterizedTest
  @CsvSource({"3, 2", "5, 4"})
  void replacesMasterThatSharesPartition(int serverCount, int partitionedCount) {
    startCluster(serverCount, /* fileServerCount= */ 4);
    Node master = script.cluster.getActiveMaster();
    var partitionedNodes = new ArrayList<>(servers.subList(0, partitionedCount));
    partitionedNodes.add(master);

    partitionNodes(partitionedNodes, fileServers);
    script.simulation.runFor(Duration.ofSeconds(30));

    assertThat(script.cluster.getActiveMaster()).isNotEqualTo(master);
    assertRowsAreServed();
  }

  @Test
  void replacesMasterThatCannotFenceLogAndSharesPartition() {
    startCluster(/* serverCount= */ 4, /* fileServerCount= */ 3);
    script.dropRelayedCalls();
    Node master = script.cluster.getActiveMaster();
    script.cluster.addNode(Node.Role.FILE_SERVER);
    script.simulation.runFor(Duration.ofSeconds(10));
    // One replica at a time, the logs of these processes move to the last two file servers.
    for (Node fileServer : fileServers.subList(0, 2)) {
      partitionNodes(List.of(master, servers.get(0), servers.get(1)), List.of(fileServer));
      script.simulation.runFor(Duration.ofSeconds(5));
    }
    assertThat(script.cluster.getActiveMaster()).isEqualTo(master);

    servers.getLast().getProcess().kill();
    script.simulation.runFor(Duration.ofSeconds(30));

    assertThat(script.cluster.getActiveMaster()).isNotEqualTo(master);
    assertRowsAreServed();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 40})
  void keepsMasterAndOwnersDuringOutageOfFileServers(int fileServerCount) {
    startCluster(/* serverCount= */ 5, fileServerCount);
    Node master = script.cluster.getActiveMaster();
    List<Long> epochs = listEpochs();

    fileServers.forEach(node -> node.getProcess().pause());
    script.simulation.runFor(Duration.ofSeconds(45));

    assertThat(script.cluster.getActiveMaster()).isEqualTo(master);
    fileServers.forEach(node -> node.getProcess().resume());
    script.simulation.runFor(Duration.ofSeconds(30));
    assertThat(listEpochs()).isEqualTo(epochs);
  }

  @Test
  void reportsRegionsOfStalledLogsInCheck() {
    startCluster(/* serverCount= */ 3, /* fileServerCount= */ 4);
    int regionCount = script.listRegions().size();

    partitionNodes(servers, fileServers);
    script.simulation.runFor(Duration.ofSeconds(35));

    assertThat(script.await(script.admin.checkCluster()).violations())
        .hasSize(regionCount)
        .allSatisfy(
            it ->
                assertThat(it)
                    .startsWith("SINGLE_OWNER")
                    .contains("has been stalled", "stops its writes"));
    script.simulation.getNetwork().healAll();
    script.simulation.runFor(Duration.ofSeconds(15));
    assertThat(script.await(script.admin.checkCluster()).violations()).isEmpty();
  }

  @Test
  void reassignsRegionsOfMajorityWhoseLogsContinue() {
    startCluster(/* serverCount= */ 4, /* fileServerCount= */ 6);
    script.dropRelayedCalls();

    for (Node fileServer : fileServers.subList(0, 4)) {
      partitionNodes(servers.subList(0, 3), List.of(fileServer));
      script.simulation.runFor(Duration.ofSeconds(5));
    }
    script.simulation.runFor(Duration.ofSeconds(60));

    Node owner = script.findOwner(servers.getFirst().getName());
    assertThat(owner).isEqualTo(servers.getLast());
  }

  @ParameterizedTest
  @CsvSource({"3, 2, 3", "5, 4, 4", "5, 5, 4"})
  void servesThroughOnlyReachableFileServer(
      int serverCount, int partitionedCount, int fileServerCount) {
    startCluster(serverCount, fileServerCount);

    partitionNodes(servers.subList(0, partitionedCount), fileServers.subList(1, fileServerCount));
    long startNanos = script.simulation.getNowNanos();

    assertRowsAreServed();
    assertThat(Duration.ofNanos(script.simulation.getNowNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(8));
  }

  private List<Long> listEpochs() {
    return script.listRegions().stream().map(it -> it.epoch()).toList();
  }

  private void assertRowsAreServed() {
    for (Node server : servers) {
      assertThat(script.get(server.getName())).contains("value");
      script.put(server.getName(), "new value");
    }
  }

  private void partitionNodes(List<Node> nodes, List<Node> peers) {
    nodes.forEach(node -> script.partitionNode(node, peers));
  }
}
