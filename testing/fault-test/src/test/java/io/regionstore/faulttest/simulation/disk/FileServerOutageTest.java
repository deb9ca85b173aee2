package io.regionstore.faulttest.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.Scenarios.Outage;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.faulttest.simulation.SimulatedCluster;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * No read or write waits for a failed file server, or for the coordinator calls that replace it.
 */
class FileServerOutageTest {
  private static final int FILE_SERVER_COUNT = 4;
  private static final Duration MAX_DURATION = Duration.ofMillis(100);

  /** No flush or log roll is due to size, so the outage causes every coordinator call. */
  private static final Map<String, String> SETTINGS =
      Map.of(
          "master.balancer-enabled", "false",
          "log.segment-size", "1MiB",
          "region.flush-size", "1MiB",
          "region.log-max-size", "8MiB");

  @ParameterizedTest
  @EnumSource
  void hidesOutageWithoutWaitingForCoordinators(Outage outage) {
    for (int serverIndex = 0; serverIndex < FILE_SERVER_COUNT; serverIndex++) {
      var simulation = new Simulation(serverIndex);
      var script =
          new ScriptedCluster(new SimulatedCluster(simulation, SETTINGS, FILE_SERVER_COUNT));
      script.await(script.admin.createTable(ScriptedCluster.defineTable()));
      script.put("key", "value");
      simulation.getNetwork().setLatency(Duration.ofNanos(100_000));
      // One round trip to the coordinators takes at least MAX_DURATION.
      simulation.getCoordination().setLatency(MAX_DURATION.dividedBy(2));

      outage.stopNode(simulation, script.cluster.getNodes(Node.Role.FILE_SERVER).get(serverIndex));
      assertFastOperations(script, Duration.ofSeconds(7));
      script.cluster.healAll();
      assertFastOperations(script, Duration.ofSeconds(3));
    }
  }

  private static void assertFastOperations(ScriptedCluster script, Duration loadDuration) {
    Simulation simulation = script.simulation;
    long endNanos = simulation.getNowNanos() + loadDuration.toNanos();
    while (simulation.getNowNanos() < endNanos) {
      long startNanos = simulation.getNowNanos();
      String value = Long.toString(startNanos);
      script.put("key", value);
      assertThat(script.get("key")).contains(value);
      assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos))
          .as("the put and get at startNanos=%d with seed=%d", startNanos, simulation.getSeed())
          .isLessThan(MAX_DURATION);
      simulation.runFor(Duration.ofMillis(10));
    }
  }
}
