package io.regionstore.faulttest.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.faulttest.simulation.ScriptedCluster;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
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

  @Test
  void smallLogLimitDoesNotDelayMetadataCommits() {
    var script =
        new ScriptedCluster(
            1,
            ScriptedCluster.defineTable(),
            Map.of("region.log-max-size", "32KiB", "log.segment-size", "1MiB"));
    Duration coordinationLatency = Duration.ofMillis(50);
    script.simulation.getNetwork().setLatency(Duration.ofNanos(100_000));
    script.simulation.getCoordination().setLatency(coordinationLatency);

    // A delete of an empty range is one commit. Only a wait for a flush includes coordinator calls.
    for (int index = 0; index < 50; index++) {
      long startNanos = script.simulation.getNowNanos();
      script.await(script.table.deletePrefix(index + "x".repeat(1000)));

      assertThat(Duration.ofNanos(script.simulation.getNowNanos() - startNanos))
          .isLessThan(coordinationLatency);
    }
  }
}
