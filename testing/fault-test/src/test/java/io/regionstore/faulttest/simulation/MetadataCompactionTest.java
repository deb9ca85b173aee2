package io.regionstore.faulttest.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MetadataCompactionTest {
  @ParameterizedTest
  @CsvSource({"region.automatic-compaction, false", "storage.max-file-size, 1KiB"})
  void settingsForTablesDoNotStopMetadataCommits(String key, String value) {
    var script =
        new ScriptedCluster(
            1,
            ScriptedCluster.defineTable(),
            Map.of(key, value, "region.flush-size", "1KiB", "region.max-file-count", "2"));

    for (int index = 0; index < 200; index++) {
      script.splitAt("key-" + index);
    }

    assertThat(script.listRegions()).hasSize(201);
  }
}
