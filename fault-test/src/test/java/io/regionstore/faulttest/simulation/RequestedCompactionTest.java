package io.regionstore.faulttest.simulation;

import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static io.regionstore.faulttest.simulation.ScriptedCluster.defineTable;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** All times are simulated. */
class RequestedCompactionTest {
  /** The table has 4 MiB. An automatic compaction of that backlog gets only 0.2 MiB/s. */
  @Test
  void runsAtTheMaximumRate() {
    var script = new ScriptedCluster(1, defineTable(), Map.of("storage.compaction-rate", "1MiB"));
    var random = new SplittableRandom(1);
    byte[] content = new byte[48 << 10];
    for (int rowIndex = 0; rowIndex < 64; rowIndex++) {
      random.nextBytes(content);
      script.put("row-" + rowIndex, Base64.getEncoder().encodeToString(content));
    }
    script.await(script.admin.flushTable(TABLE));
    script.simulation.runFor(Duration.ofMinutes(2)); // A recent flush would raise the maximum.

    long startNanos = script.simulation.getNowNanos();
    script.await(script.admin.compactTable(TABLE));

    assertThat(Duration.ofNanos(script.simulation.getNowNanos() - startNanos))
        .isBetween(Duration.ofSeconds(2), Duration.ofSeconds(5));
  }
}
