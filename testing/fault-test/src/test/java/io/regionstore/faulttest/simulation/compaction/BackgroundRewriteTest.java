package io.regionstore.faulttest.simulation.compaction;

import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static io.regionstore.faulttest.simulation.ScriptedCluster.defineTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.RegionInfo;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When a server rewrites references and deleted rows. All times are simulated. */
class BackgroundRewriteTest {
  @ParameterizedTest
  @CsvSource({"2, 2", "1, 0"})
  void defersReferencesOnlyWithinTheLimitAndWhileBusy(String limit, int expectedBusyCount) {
    ScriptedCluster script = startCluster(defineTable(), limit);
    writeAndFlushRows(script, 300);

    script.splitAt("row250");

    script.simulation.runFor(Duration.ofSeconds(15));
    assertThat(script.listRegions().stream().mapToInt(RegionInfo::referenceCount).sum())
        .isEqualTo(expectedBusyCount);
    script.simulation.runFor(Duration.ofSeconds(30));
    assertThat(script.listRegions()).allMatch(region -> region.referenceCount() == 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void defersMergesOnlyBelowTheMeanFileCountAndWhileBusy(boolean hasEmptyRegion) {
    ScriptedCluster script = startCluster(defineTable().withSeriesPrefixLength(4), "384");
    if (hasEmptyRegion) {
      script.splitAt("tail");
    }
    for (int count = 0; count < 20; count++) {
      writeAndFlushRows(script, 20);
    }
    script.simulation.runFor(Duration.ofSeconds(15));

    assertThat(script.findRegion("row100").fileCount() == 20).isEqualTo(hasEmptyRegion);
    script.simulation.runFor(Duration.ofSeconds(45));
    assertThat(script.findRegion("row100").fileCount()).isLessThan(16);
  }

  @Test
  void rewritesOverdueReferencesWhileBusy() {
    ScriptedCluster script = startCluster(defineTable(), "384");
    writeAndFlushRows(script, 300);
    script.splitAt("row250");

    script.cluster.getNodes().forEach(node -> node.setClockOffset(Duration.ofMinutes(10)));
    script.simulation.runFor(Duration.ofSeconds(15));

    assertThat(script.listRegions()).allMatch(region -> region.referenceCount() == 0);
  }

  @Test
  void removesFewTombstonesOnceScansHaveSkippedThemOften() {
    var script = new ScriptedCluster(1, defineTable(), Map.of("storage.scan-page-size", "256KiB"));
    script.await(
        script.table.mutateBatch(
            IntStream.range(0, 5000)
                .mapToObj(index -> RowMutation.create("row" + index).deleteRow())
                .toList()));
    script.put("tail", "value");
    script.await(script.admin.flushTable(TABLE));
    script.simulation.runFor(Duration.ofMinutes(6)); // The deduplication records expire.
    assertThat(script.findRegion("tail").sizeBytes()).isGreaterThan(5000);

    for (int count = 0; count < 400; count++) {
      assertThat(script.scanKeys(Scan.ALL.withLimit(1))).containsExactly("tail");
    }
    script.simulation.runFor(Duration.ofSeconds(5));

    assertThat(script.findRegion("tail").sizeBytes()).isLessThan(1000);
  }

  private static ScriptedCluster startCluster(TableDefinition table, String maxDeferredReferences) {
    return new ScriptedCluster(
        1,
        table,
        Map.of(
            "region.max-deferred-references",
            maxDeferredReferences,
            "region.flush-size",
            "256MiB",
            "region.log-max-size",
            "256MiB",
            "region.memtable-memory",
            "512MiB",
            "storage.max-file-size",
            "1GiB"));
  }

  private static void writeAndFlushRows(ScriptedCluster script, int rowCount) {
    var random = new SplittableRandom(1);
    byte[] value = new byte[200 << 10];
    for (int index = 100; index < 100 + rowCount; index++) {
      random.nextBytes(value);
      script.await(
          script.table.mutate(
              RowMutation.create("row" + index).setCell(ScriptedCluster.FAMILY, "q", value)));
    }
    script.await(script.admin.flushTable(TABLE));
  }
}
