package io.regionstore.faulttest.simulation.clock;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.Retention;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.simulation.NetworkRule;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** All clocks are correct, and every heartbeat arrives late. */
class DelayedHeartbeatTest {
  private static final Duration MAX_AGE = Duration.ofSeconds(5);

  @Test
  void cellExpiresOnTime() {
    var script =
        new ScriptedCluster(
            1,
            TableDefinition.create(TABLE).withFamily(FAMILY, Retention.keepFor(MAX_AGE)),
            Map.of());
    script.put("row", "value");

    script
        .simulation
        .getNetwork()
        .delayMessages(NetworkRule.matchRequests(ClusterMethods.HEARTBEAT), Duration.ofMillis(300));
    script.simulation.runFor(MAX_AGE);

    assertThat(script.get("row")).isEmpty();
  }
}
