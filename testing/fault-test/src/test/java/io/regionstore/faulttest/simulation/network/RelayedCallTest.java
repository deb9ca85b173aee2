package io.regionstore.faulttest.simulation.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncTable;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.faulttest.simulation.SimulatedCluster;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A region server loses its links to all three file servers that hold its flushed row. */
class RelayedCallTest {
  private final ScriptedCluster script =
      new ScriptedCluster(
          new SimulatedCluster(
              new Simulation(1),
              Map.of("master.balancer-enabled", "false"),
              /* fileServerCount= */ 3));
  private final List<Node> unreachableServers = script.cluster.getNodes(Node.Role.FILE_SERVER);
  private final Node owner;
  private final long epoch;

  RelayedCallTest() {
    script.await(script.admin.createTable(ScriptedCluster.defineTable()));
    script.put("a", "value");
    script.await(script.admin.flushTable(ScriptedCluster.TABLE));
    owner = script.findOwner("a");
    epoch = script.findRegion("a").epoch();
    unreachableServers.forEach(_ -> script.cluster.addNode(Node.Role.FILE_SERVER));
    script.simulation.runFor(Duration.ofSeconds(10));
    for (Node fileServer : unreachableServers) {
      script.partitionNode(owner, List.of(fileServer));
      script.simulation.runFor(Duration.ofSeconds(6));
    }
  }

  @Test
  void servesAndReportsRelayedLinksInCheck() {
    assertOwnerServes();

    assertThat(script.await(script.admin.checkCluster()).warnings())
        .singleElement()
        .asString()
        .startsWith(owner.getName())
        .contains(unreachableServers.toString());
  }

  @Test
  void relaysCallsToServersThatRefuseConnections() {
    script.simulation.getNetwork().healAll();
    script.simulation.runFor(Duration.ofSeconds(10));
    for (Node fileServer : unreachableServers) {
      script.simulation.getNetwork().refuseConnections(owner.getAddress(), fileServer.getAddress());
      script.simulation.runFor(Duration.ofSeconds(6));
    }

    assertOwnerServes();
    assertThat(script.await(script.admin.checkCluster()).warnings())
        .anyMatch(it -> it.contains(unreachableServers.toString()));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void replacesKilledRelay(int relayIndex) {
    script.cluster.getNodes(Node.Role.FILE_SERVER).get(relayIndex).getProcess().kill();
    script.simulation.runFor(Duration.ofSeconds(8));

    assertOwnerServes();
    assertThat(script.await(script.admin.checkCluster()).warnings())
        .anyMatch(it -> it.contains(unreachableServers.toString()));
  }

  @Test
  void relaysNoCallAfterHealingOrForSlowServer() {
    script.simulation.getNetwork().healAll();
    script.simulation.runFor(Duration.ofSeconds(5));
    unreachableServers.getFirst().getProcess().pause();
    script.simulation.runFor(Duration.ofMillis(3_500));
    unreachableServers.getFirst().getProcess().resume();
    NetworkRule relayedCalls =
        script
            .simulation
            .getNetwork()
            .delayMessages(
                it -> !it.isReply() && it.method().name().startsWith("Relay"), Duration.ZERO);
    script.simulation.runFor(Duration.ofSeconds(5));

    assertOwnerServes();
    assertThat(relayedCalls.getMatchCount()).isZero();
  }

  @Test
  void acknowledgesNoRelayedWriteAfterFence() {
    AsyncTable staleWriter = script.openTableWithLocationOf("a");
    script.partitionNode(owner, script.cluster.getNodes(Node.Role.FILE_SERVER).subList(3, 4));
    script.simulation.runFor(Duration.ofSeconds(6));
    script.partitionNode(owner, script.cluster.getNodes(Node.Role.MASTER));
    script.simulation.runFor(Duration.ofSeconds(2));

    script.await(staleWriter.put("a", ScriptedCluster.FAMILY, "q", "late"));

    assertThat(script.findOwner("a")).isNotEqualTo(owner);
    assertThat(script.scanValues(ScriptedCluster.TABLE)).containsExactly("late");
  }

  private void assertOwnerServes() {
    assertThat(script.get("a")).contains("value");
    script.put("b", "value");
    script.await(script.admin.compactTable(ScriptedCluster.TABLE));
    assertThat(script.scanValues(ScriptedCluster.TABLE)).containsExactly("value", "value");
    assertThat(script.findRegion("a").epoch()).isEqualTo(epoch);
  }
}
