package io.regionstore.faulttest.simulation.compaction;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.RegionInfo;
import io.regionstore.client.Retention;
import io.regionstore.client.Scan;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A requested compaction of a table whose files are in several time windows. */
class WindowCompactionTest {
  private static final int WINDOW_COUNT = 4;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rewritesEachWindowSeparately(boolean isSplit) {
    var script =
        new ScriptedCluster(
            1,
            TableDefinition.create(TABLE)
                .withFamily(FAMILY, Retention.keepFor(Duration.ofMinutes(2))),
            Map.of("region.automatic-compaction", "false"));
    for (int index = 0; index < WINDOW_COUNT; index++) {
      script.put("a" + index, "value");
      script.put("z" + index, "value");
      script.await(script.admin.flushTable(TABLE));
      script.simulation.runFor(Duration.ofSeconds(6));
    }
    if (isSplit) {
      script.await(script.admin.splitRegion(TABLE, "m".getBytes(UTF_8)));
    }

    script.await(script.admin.compactTable(TABLE));

    assertThat(script.listRegions()).extracting(RegionInfo::fileCount).containsOnly(WINDOW_COUNT);
    assertThat(script.listRegions()).extracting(RegionInfo::referenceCount).containsOnly(0);
    assertThat(script.await(script.table.scanToList(Scan.ALL))).hasSize(2 * WINDOW_COUNT);
  }
}
