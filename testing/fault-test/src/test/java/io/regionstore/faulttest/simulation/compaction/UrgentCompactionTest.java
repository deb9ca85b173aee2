package io.regionstore.faulttest.simulation.compaction;

import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static io.regionstore.faulttest.simulation.ScriptedCluster.defineTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.faulttest.simulation.ScriptedCluster;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Compactions that something waits for run at the maximum rate. All times are simulated. */
class UrgentCompactionTest {
  private ScriptedCluster script;
  private final SplittableRandom random = new SplittableRandom(1);

  /** The table has 4 MiB. An automatic compaction of that backlog gets only 0.2 MiB/s. */
  @Test
  void speedsUpForARequest() {
    startCluster(/* maxFileCount= */ 3);
    writeFile(64);
    script.simulation.runFor(Duration.ofMinutes(2)); // A recent flush would raise the maximum.

    assertThat(measureDuration(() -> script.await(script.admin.compactTable(TABLE))))
        .isBetween(Duration.ofSeconds(2), Duration.ofSeconds(5));
  }

  @Test
  void speedsUpForARegionThatRejectsWrites() {
    startCluster(/* maxFileCount= */ 3);
    for (int fileIndex = 0; fileIndex < 4; fileIndex++) {
      writeFile(16);
    }

    assertThat(measureDuration(() -> script.put("row", "value")))
        .isBetween(Duration.ofMillis(500), Duration.ofSeconds(3));
  }

  @Test
  void speedsUpBeforeARegionReachesItsFileLimit() {
    startCluster(/* maxFileCount= */ 6);
    for (int fileIndex = 0; fileIndex < 4; fileIndex++) {
      writeFile(16);
    }

    script.simulation.runFor(Duration.ofSeconds(3));

    assertThat(script.await(script.admin.listRegions(TABLE)).getFirst().fileCount()).isOne();
  }

  private void startCluster(int maxFileCount) {
    script =
        new ScriptedCluster(
            1,
            defineTable(),
            Map.of(
                "storage.compaction-rate",
                "1MiB",
                "region.max-file-count",
                Integer.toString(maxFileCount)));
  }

  /** Flushes {@code rowCount} rows of 64 KiB. */
  private void writeFile(int rowCount) {
    byte[] content = new byte[48 << 10];
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      random.nextBytes(content);
      script.put("row-" + random.nextLong(), Base64.getEncoder().encodeToString(content));
    }
    script.await(script.admin.flushTable(TABLE));
  }

  private Duration measureDuration(Runnable action) {
    long startNanos = script.simulation.getNowNanos();
    action.run();
    return Duration.ofNanos(script.simulation.getNowNanos() - startNanos);
  }
}
