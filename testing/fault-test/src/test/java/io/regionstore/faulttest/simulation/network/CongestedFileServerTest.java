package io.regionstore.faulttest.simulation.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.faulttest.simulation.ScriptedCluster;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Appends reach every file server late, so no region server is a better owner than another. */
class CongestedFileServerTest {
  @Test
  void keepsOwnerWhileOtherLogsAreIdle() {
    var script = new ScriptedCluster(1, ScriptedCluster.defineTable(), Map.of());
    script.put("a", "value");
    long epoch = script.findRegion("a").epoch();
    script
        .simulation
        .getNetwork()
        .delayMessages(
            message -> !message.isReply() && message.method().name().startsWith("Append"),
            Duration.ofSeconds(3));

    var _ = script.table.put("a", ScriptedCluster.FAMILY, "q", "new value");
    script.simulation.runFor(Duration.ofSeconds(20));
    script.simulation.getNetwork().healAll();
    script.simulation.runFor(Duration.ofSeconds(20));

    long laterEpoch = script.findRegion("a").epoch();
    assertThat(laterEpoch).isEqualTo(epoch);
  }
}
