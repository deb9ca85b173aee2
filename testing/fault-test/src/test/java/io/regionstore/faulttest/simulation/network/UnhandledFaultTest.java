package io.regionstore.faulttest.simulation.network;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Faults of region servers to which the master responds wrongly. */
class UnhandledFaultTest {
  private final ScriptedCluster script =
      new ScriptedCluster(
          1, ScriptedCluster.defineTable(), Map.of("master.balancer-enabled", "false"));
  private final Node owner = script.findOwner("a");

  @Test
  void reassignsRegionsIfMostServersReachNoCoordinator() {
    Node connectedServer = disconnectAllServersButOne();

    script.simulation.runFor(Duration.ofSeconds(25));

    assertThat(script.findOwner("a")).isEqualTo(connectedServer);
    script.put("a", "new value");
    script.await(script.admin.flushTable(ScriptedCluster.TABLE));
  }

  @Test
  void keepsRegionsIfMostServersReconnectLate() {
    long epoch = script.findRegion("a").epoch();
    disconnectAllServersButOne();
    script.simulation.runFor(Duration.ofSeconds(15));

    script.simulation.getCoordination().healAll();
    script.simulation.runFor(Duration.ofSeconds(30));

    assertThat(script.findRegion("a").epoch()).isEqualTo(epoch);
  }

  @Test
  void reassignsRegionsIfOneOfNineServersReachesCoordinators() {
    script.cluster.resizeRegionServers(9);
    script.simulation.runFor(Duration.ofSeconds(5));
    Node connectedServer = disconnectAllServersButOne();

    script.simulation.runFor(Duration.ofSeconds(60));

    assertThat(script.findOwner("a")).isEqualTo(connectedServer);
    script.put("a", "new value");
    script.await(script.admin.flushTable(ScriptedCluster.TABLE));
  }

  @Test
  @Tag("expected-failure")
  void reassignsRegionsThatWouldOverloadOnlyConnectedServer() {
    script.cluster.resizeRegionServers(9);
    script.await(
        script.admin.createTable(
            TableDefinition.create("large").withFamily(ScriptedCluster.FAMILY),
            IntStream.range(0, 4_100)
                .mapToObj(index -> "%04d".formatted(index).getBytes(UTF_8))
                .toList()));
    script.simulation.runFor(Duration.ofSeconds(5));
    disconnectAllServersButOne();

    script.simulation.runFor(Duration.ofSeconds(60));

    assertThat(script.findOwner("a")).isEqualTo(owner);
  }

  /** A background thread with a low priority can delay a safepoint for this long. */
  @Test
  @Tag("expected-failure")
  void keepsServerThatStopsForOneLongSafepoint() {
    script.put("a", "value");
    script.simulation.runFor(Duration.ofSeconds(90));
    long epoch = script.findRegion("a").epoch();

    owner.getProcess().pause();
    script.simulation.runFor(Duration.ofMillis(440));
    owner.getProcess().resume();
    script.simulation.runFor(Duration.ofSeconds(5));

    assertThat(script.findRegion("a").epoch()).isGreaterThan(epoch);
  }

  /** Returns the server that still reaches the coordinators. */
  private Node disconnectAllServersButOne() {
    script.put("a", "value");
    Node connectedServer = script.findOtherServer(owner);
    script.cluster.getNodes(Node.Role.REGION_SERVER).stream()
        .filter(server -> !server.equals(connectedServer))
        .forEach(server -> script.simulation.getCoordination().partition(server.getAddress()));
    return connectedServer;
  }
}
