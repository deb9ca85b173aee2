package io.regionstore.faulttest.simulation.compaction;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The deduplication record of an append holds the whole new value. */
class AppendSpaceTest {
  private static final int VALUE_BYTES = 300_000;
  private static final int APPEND_COUNT = 40;
  private static final byte[] KEY = {'k'};
  private static final byte[] QUALIFIER = {'q'};

  private final ScriptedCluster script =
      new ScriptedCluster(
          1,
          ScriptedCluster.defineTable(),
          Map.of(
              "region.flush-size",
              "256MiB",
              "region.log-max-size",
              "256MiB",
              "log.segment-size",
              "32MiB",
              "storage.max-file-size",
              "1GiB"));

  @Test
  void freesExpiredResultsOfIdleRegion() {
    byte[] value = new byte[VALUE_BYTES];
    script.simulation.getRandom().nextBytes(value);
    script.await(script.table.put(KEY, FAMILY, QUALIFIER, value));
    for (int index = 0; index < APPEND_COUNT; index++) {
      script.await(script.table.append(KEY, FAMILY, QUALIFIER, new byte[] {1}));
    }
    script.await(script.admin.flushTable(TABLE));
    assertThat(sumUsedBytes()).isGreaterThan(3L * APPEND_COUNT * VALUE_BYTES);

    script.simulation.runFor(Duration.ofMinutes(7));

    assertThat(script.listRegions().getFirst().sizeBytes()).isLessThan(2 * VALUE_BYTES);
    assertThat(script.await(script.table.get(KEY)).orElseThrow().getCells().getFirst().value())
        .hasSize(VALUE_BYTES + APPEND_COUNT)
        .startsWith(value);
  }

  private long sumUsedBytes() {
    return script.cluster.getNodes(Node.Role.FILE_SERVER).stream()
        .mapToLong(node -> node.getDisk().getUsedBytes())
        .sum();
  }
}
