package io.regionstore.faulttest.simulation.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.faulttest.simulation.SimulatedCluster;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedNetwork;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    script.dropRelayedCalls();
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
    script.dropRelayedCalls();
    long epoch = script.findRegion("a").epoch();

    if (includesMasters) {
      partitionNodes(script.cluster.getNodes(Node.Role.MASTER));
    }
    partitionNodes(script.cluster.getNodes(Node.Role.REGION_SERVER));

    assertThat(script.findRegion("a").epoch()).isEqualTo(epoch);
  }

  @ParameterizedTest
  @CsvSource({
    "false, 4, false",
    "false, 1, false",
    "true, 1, false",
    "false, 4, true",
    "true, 1, true"
  })
  void servesRegionsOfPartitionedServerWhileTwoFileServersAreDown(
      boolean hasOnlyDiskFailed, int partitionedCount, boolean hasRelays) {
    startCluster(/* fileServerCount= */ 8);
    if (!hasRelays) {
      script.dropRelayedCalls();
    }
    script
        .cluster
        .getNodes(Node.Role.FILE_SERVER)
        .subList(6, 8)
        .forEach(
            node -> {
              if (hasOnlyDiskFailed) {
                node.getProcess().setDiskBlocked(true);
              } else {
                node.getProcess().kill();
              }
              script.simulation.runFor(Duration.ofMinutes(2));
            });
    Node owner = script.findOwner("a");
    script.put("b", "unflushed");
    NetworkRule registrations = script.countRequests(ClusterMethods.REGISTER);

    partitionNodes(List.of(owner), partitionedCount);

    assertThat(script.findOwner("a").equals(owner)).isEqualTo(hasRelays);
    assertThat(script.get("a")).contains("value");
    assertThat(script.get("b")).contains("unflushed");
    assertThat(registrations.getMatchCount()).as("fenced servers").isEqualTo(hasRelays ? 0 : 1);
  }

  @Test
  void keepsRegionsWhileThreeFileServersAreDown() {
    startCluster(/* fileServerCount= */ 40);
    long epoch = script.findRegion("a").epoch();

    script
        .cluster
        .getNodes(Node.Role.FILE_SERVER)
        .subList(0, 3)
        .forEach(it -> it.getProcess().kill());
    script.simulation.runFor(Duration.ofSeconds(40));

    assertThat(script.findRegion("a").epoch()).isEqualTo(epoch);
  }

  @Test
  void reassignsRegionsOfServerWithFlappingPartition() {
    startCluster(/* fileServerCount= */ 6);
    script.dropRelayedCalls();
    Node owner = script.findOwner("a");
    List<Node> fileServers = script.cluster.getNodes(Node.Role.FILE_SERVER);
    partitionNodes(List.of(owner), /* fileServerCount= */ 2);

    SimulatedNetwork network = script.simulation.getNetwork();
    for (int cycle = 0; cycle < 5; cycle++) {
      network.partition(owner.getAddress(), fileServers.get(2).getAddress());
      script.simulation.runFor(Duration.ofSeconds(7));
      network.heal(fileServers.get(2).getAddress());
      script.simulation.runFor(Duration.ofSeconds(4));
    }

    assertThat(script.findOwner("a")).isNotEqualTo(owner);
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "1, 2"})
  void keepsRegionsWhileFileServersFlap(int killedCount, int flappingCount) {
    startCluster(/* fileServerCount= */ 8);
    List<Node> fileServers = script.cluster.getNodes(Node.Role.FILE_SERVER);
    // In one failure domain, they cannot hold two replicas of a log, which would stall it.
    for (Node fileServer : fileServers.subList(0, flappingCount)) {
      fileServer.overrideSetting(FileServiceSettings.FAILURE_DOMAIN, "rack-1");
      restartNode(fileServer);
    }
    // Servers that start together also probe together.
    List<Node> regionServers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    regionServers.forEach(this::restartNode);
    for (Node server : regionServers) {
      script.splitAt(server.getName());
      script.moveRegion(server.getName(), server);
    }
    fileServers.subList(8 - killedCount, 8).forEach(it -> it.getProcess().kill());
    script.simulation.runFor(Duration.ofSeconds(20));
    List<Long> epochs = script.listRegions().stream().map(it -> it.epoch()).toList();

    pauseRepeatedly(fileServers.subList(0, flappingCount), /* cycleCount= */ 300);

    assertThat(script.listRegions()).map(it -> it.epoch()).isEqualTo(epochs);
  }

  @Test
  void reassignsRegionsOfPartitionedServerWhileFileServerFlaps() {
    startCluster(/* fileServerCount= */ 8);
    script.dropRelayedCalls();
    Node owner = script.findOwner("a");
    List<Node> fileServers = script.cluster.getNodes(Node.Role.FILE_SERVER);
    pauseRepeatedly(fileServers.subList(7, 8), /* cycleCount= */ 10);

    for (Node fileServer : fileServers.subList(0, 3)) {
      script.simulation.getNetwork().partition(owner.getAddress(), fileServer.getAddress());
      pauseRepeatedly(fileServers.subList(7, 8), /* cycleCount= */ 4);
    }
    pauseRepeatedly(fileServers.subList(7, 8), /* cycleCount= */ 5);

    assertThat(script.findOwner("a")).isNotEqualTo(owner);
    assertThat(script.get("a")).contains("value");
  }

  private void restartNode(Node node) {
    node.getProcess().kill();
    node.start();
    script.simulation.runFor(Duration.ofMillis(10_700));
  }

  /** Each pause exceeds the probe timeout, so a probe's result depends on its start time. */
  private void pauseRepeatedly(List<Node> nodes, int cycleCount) {
    var random = new Random(1);
    for (int cycle = 0; cycle < cycleCount; cycle++) {
      nodes.forEach(node -> node.getProcess().pause());
      script.simulation.runFor(Duration.ofMillis(random.nextInt(1_600, 2_000)));
      nodes.forEach(node -> node.getProcess().resume());
      script.simulation.runFor(Duration.ofMillis(300));
    }
  }

  private void partitionNodes(List<Node> nodes) {
    partitionNodes(nodes, /* fileServerCount= */ 4);
  }

  private void partitionNodes(List<Node> nodes, int fileServerCount) {
    for (Node fileServer :
        script.cluster.getNodes(Node.Role.FILE_SERVER).subList(0, fileServerCount)) {
      for (Node node : nodes) {
        script.simulation.getNetwork().partition(node.getAddress(), fileServer.getAddress());
      }
      script.simulation.runFor(Duration.ofSeconds(5));
    }
    script.simulation.runFor(Duration.ofSeconds(15));
  }
}
