package io.regionstore.faulttest.simulation.network;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.Retention;
import io.regionstore.client.TableChange;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.faulttest.simulation.SimulatedCluster;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.LocateRequest;
import io.regionstore.rpc.Address;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedNetwork;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A process that reaches only some of its peers gives no outdated answer, and gives up its work.
 */
class PartialPartitionTest {
  private final ScriptedCluster script = createCluster();
  private final SimulatedNetwork network = script.simulation.getNetwork();
  private final Node owner = script.findOwner("a");
  private final List<Node> fileServers = script.cluster.getNodes(Node.Role.FILE_SERVER);
  private final List<Node> masters = script.cluster.getNodes(Node.Role.MASTER);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deposedServerReturnsNoOutdatedSchema(boolean canDetectFence) {
    partitionNode(owner, masters);
    partitionNode(owner, canDetectFence ? List.of() : fileServers);
    script.await(
        script.admin.alterTable(
            TABLE, List.of(new TableChange.AddFamily("new", Retention.KEEP_ALL))));

    LocateRequest request = LocateRequest.newBuilder().setTableName(TABLE).build();
    boolean isOutdated =
        script.await(
            script
                .callServer(owner, DataMethods.LOCATE, request)
                .handle(
                    (response, failure) ->
                        failure == null && response.getSchema().getFamiliesCount() == 1));

    assertThat(isOutdated).isFalse();
    script.await(script.table.put("a", "new", "q", "value"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void writerLeavesDeposedServerWithPendingAppend(int reachableFileServerCount) {
    AsyncTable lateWriter = script.openTableWithLocationOf("a");
    script.put("a", "initial");
    partitionNode(owner, masters);
    partitionNode(owner, fileServers.subList(reachableFileServerCount, fileServers.size()));
    script.simulation.getCoordination().partition(owner.getAddress());
    script.put("a", "pending");
    script.simulation.runFor(Duration.ofSeconds(5));

    script.await(lateWriter.put("a", FAMILY, "q", "late"));

    assertThat(script.get("a")).contains("late");
  }

  @Test
  void reassignsRegionsOfServerThatReachesNoCoordinator() {
    script.put("a", "value");
    script.simulation.getCoordination().partition(owner.getAddress());
    assertRegionIsReassigned();
  }

  @Test
  void reassignsRegionsOfServerThatCannotCallMaster() {
    script.put("a", "value");
    Node master = script.cluster.getActiveMaster();
    network.dropMessages(
        message ->
            !message.isReply()
                && message.source().equals(owner.getAddress())
                && message.destination().equals(master.getAddress()));
    assertRegionIsReassigned();
  }

  @Test
  void keepsRegionsDuringAndAfterOutageOfAllCoordinators() {
    long epoch = script.findRegion("a").epoch();
    script.simulation.getCoordination().setAvailable(false);
    script.simulation.runFor(Duration.ofSeconds(40));

    script.await(script.createClient().getAsyncTable(TABLE).put("a", FAMILY, "q", "value"));

    script.simulation.getCoordination().healAll();
    script.simulation.runFor(Duration.ofSeconds(20));
    assertThat(script.findRegion("a").epoch()).isEqualTo(epoch);
  }

  @Test
  void masterResignsIfOnlyItCannotReachReplicasOfDeadServersLog() {
    script.put("a", "value");
    Node master = script.cluster.getActiveMaster();
    var replicaAddresses = new HashSet<Address>();
    network.dropMessages(
        message -> {
          if (message.source().equals(owner.getAddress())
              && message.method().name().contains("Append")) {
            replicaAddresses.add(message.destination());
          }
          return false;
        });
    script.put("a", "value");
    List<Node> replicas =
        fileServers.stream().filter(node -> replicaAddresses.contains(node.getAddress())).toList();
    for (Node replica : replicas.subList(0, 2)) {
      partitionNode(master, List.of(replica));
      script.simulation.runFor(Duration.ofSeconds(10));
    }
    assertThat(script.cluster.getActiveMaster()).isEqualTo(master);

    owner.getProcess().kill();

    assertThat(script.get("a")).contains("value");
  }

  @Test
  void masterResignsIfItsFenceWaitsForCoordinatorsThatStandbyReaches() {
    script.put("a", "value");
    Node master = script.cluster.getActiveMaster();
    script.simulation.getCoordination().partition(master.getAddress());
    long startNanos = script.simulation.getNowNanos();

    owner.getProcess().kill();

    assertThat(script.get("a")).contains("value");
    assertThat(Duration.ofNanos(script.simulation.getNowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(1500));
  }

  @Test
  void deposedMasterFencesNoHealthyServerAfterPartition() {
    script.simulation.runFor(Duration.ofSeconds(30));
    script.put("a", "value");
    Node master = script.cluster.getActiveMaster();
    List<Node> peers =
        Stream.of(Node.Role.values())
            .flatMap(role -> script.cluster.getNodes(role).stream())
            .filter(node -> !node.equals(master))
            .toList();
    long epoch = script.findRegion("a").epoch();
    script.simulation.getCoordination().partition(master.getAddress());
    partitionNode(master, peers);
    script.simulation.runFor(Duration.ofSeconds(12));

    script.simulation.getCoordination().heal(master.getAddress());
    network.healAll();
    script.simulation.runFor(Duration.ofSeconds(10));

    assertThat(script.get("a")).contains("value");
    assertThat(script.findRegion("a").epoch()).isEqualTo(epoch);
  }

  @Test
  void successorRecoversFencedServerWhoseRegistrationIsPending() {
    script.put("a", "value");
    Node master = script.cluster.getActiveMaster();
    NetworkRule registrations =
        network.dropMessages(NetworkRule.matchRequests(ClusterMethods.REGISTER));
    // The master fences the owner's log, and cannot commit the revocation.
    network.dropMessages(
        message ->
            message.source().equals(master.getAddress())
                && message.method().name().equals("AppendLogSegment"));
    partitionNode(master, List.of(owner));
    script.simulation.runUntil(() -> registrations.getMatchCount() > 0, Duration.ofSeconds(5));
    long startNanos = script.simulation.getNowNanos();

    master.getProcess().kill();

    assertThat(script.get("a")).contains("value");
    assertThat(Duration.ofNanos(script.simulation.getNowNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void keepsMasterWhoseFenceWaitsDuringOutageOfAllCoordinators() {
    script.put("a", "value");
    Node master = script.cluster.getActiveMaster();
    script.simulation.getCoordination().setAvailable(false);
    owner.getProcess().kill();
    script.simulation.runFor(Duration.ofSeconds(5));

    script.simulation.getCoordination().healAll();

    assertThat(script.get("a")).contains("value");
    script.simulation.runFor(Duration.ofSeconds(2));
    assertThat(script.cluster.getActiveMaster()).isEqualTo(master);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void masterResignsIfItLosesRegionServersInTurn(boolean isLastServerKilled) {
    script.put("a", "value");
    Node master = script.cluster.getActiveMaster();
    List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);

    for (Node server : servers) {
      if (isLastServerKilled && server.equals(servers.getLast())) {
        server.getProcess().kill();
      } else {
        partitionNode(master, List.of(server));
      }
      script.simulation.runFor(Duration.ofSeconds(5));
    }

    assertThat(script.cluster.getActiveMaster()).isNotEqualTo(master);
    assertThat(script.get("a")).contains("value");
  }

  @Test
  void keepsSuccessorWhileAllRegionServersStayPaused() {
    script.put("a", "value");
    for (Node server : script.cluster.getNodes(Node.Role.REGION_SERVER)) {
      server.getProcess().pause();
      script.simulation.runFor(Duration.ofSeconds(10));
    }
    Node successor = script.cluster.getActiveMaster();

    for (int second = 0; second < 90; second++) {
      script.simulation.runFor(Duration.ofSeconds(1));
      assertThat(script.cluster.getActiveMaster()).isEqualTo(successor);
    }
  }

  private static ScriptedCluster createCluster() {
    var script =
        new ScriptedCluster(
            new SimulatedCluster(
                new Simulation(1),
                Map.of("master.balancer-enabled", "false"),
                /* fileServerCount= */ 4));
    script.await(script.admin.createTable(ScriptedCluster.defineTable()));
    return script;
  }

  private void assertRegionIsReassigned() {
    script.simulation.runFor(Duration.ofSeconds(12));
    assertThat(script.findOwner("a")).isNotEqualTo(owner);
    script.await(script.admin.flushTable(TABLE));
    assertThat(script.get("a")).contains("value");
  }

  private void partitionNode(Node node, List<Node> peers) {
    peers.forEach(peer -> network.partition(node.getAddress(), peer.getAddress()));
  }
}
