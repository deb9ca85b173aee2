package io.regionstore.faulttest.simulation.metadata;

import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static io.regionstore.faulttest.simulation.ScriptedCluster.defineTable;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.faulttest.simulation.ScriptedCluster;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MetadataRowSizeTest {
  @Test
  void commitsRegionRecordThatExceedsMaxRowSize() {
    var script = new ScriptedCluster(1, defineTable(), Map.of("storage.max-row-size", "2KiB"));

    script.await(script.admin.splitRegion(TABLE, "k".repeat(3000).getBytes(UTF_8)));

    assertThat(script.listRegions()).hasSize(2);
  }
}
