package io.regionstore.faulttest.simulation.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Faults of region servers to which the master responds wrongly. */
class UnhandledFaultTest {
  private final ScriptedCluster script =
      new ScriptedCluster(
          1, ScriptedCluster.defineTable(), Map.of("master.balancer-enabled", "false"));
  private final Node owner = script.findOwner("a");

  @Test
  @Tag("expected-failure")
  void reassignsRegionsIfMostServersReachNoCoordinator() {
    script.put("a", "value");
    Node connectedServer = script.findOtherServer(owner);

    script.cluster.getNodes(Node.Role.REGION_SERVER).stream()
        .filter(server -> !server.equals(connectedServer))
        .forEach(server -> script.simulation.getCoordination().partition(server.getAddress()));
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
}
