package io.regionstore.faulttest.simulation.transition;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.RowMutation;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Splits by size on shards that also have oversized regions of one row. */
class SplitStarvationTest {
  @Test
  void splitsATableBesideRegionsThatCannotBeSplit() {
    var script =
        new ScriptedCluster(
            1,
            TableDefinition.create("unused").withFamily(FAMILY),
            Map.of("region.shard-count", "1"));
    List<byte[]> keys =
        IntStream.range(0, 300).mapToObj(index -> "%03d".formatted(index).getBytes(UTF_8)).toList();
    script.await(script.admin.createTable(defineTable("indivisible"), keys));
    writeRows(script, "indivisible", keys);
    script.simulation.runFor(Duration.ofSeconds(2));

    script.await(script.admin.createTable(defineTable(TABLE)));
    writeRows(script, TABLE, keys.subList(0, 2));
    script.simulation.runFor(Duration.ofSeconds(10));

    assertThat(script.listRegions()).hasSize(2);
  }

  private static TableDefinition defineTable(String name) {
    return TableDefinition.create(name).withFamily(FAMILY).withMaxRegionSize(1 << 10);
  }

  private static void writeRows(ScriptedCluster script, String tableName, List<byte[]> keys) {
    byte[] value = new byte[4 << 10];
    new Random(1).nextBytes(value);
    script
        .await(
            script
                .createClient()
                .getAsyncTable(tableName)
                .mutateBatch(
                    keys.stream()
                        .map(key -> RowMutation.create(key).setCell(FAMILY, "q", value))
                        .toList()))
        .throwIfFailed();
  }
}
