package io.regionstore.faulttest.simulation.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.BackupOptions;
import io.regionstore.faulttest.simulation.ClusterImage;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.faulttest.simulation.SimulatedCluster;
import io.regionstore.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Checks a {@link ClusterImage} in which 0.3.0 stored a pending clock step and a provisional rule
 * change. Its history starts at a clock offset of 0:
 *
 * <ol>
 *   <li>The tables {@code relaxed} and {@code unchanged} have an age limit of 24 hours. Each gets
 *       three cells, whose values state their ages: {@code age-0h}, {@code age-18h} and {@code
 *       age-24h}. The last expires after a flush and before the step.
 *   <li>The clocks advance by 12 hours, in a downtime or in a jump under a running master.
 *   <li>The age limit of {@code relaxed} is removed. A snapshot and a backup of it follow.
 *   <li>The counter in the table {@code counters}, which has the same age limit, reaches 7 in the
 *       log, and the cluster loses power.
 * </ol>
 */
final class ClockStepImages {
  private static final int FILE_SERVER_COUNT = 3;

  private ClockStepImages() {}

  /** Starts a cluster on {@code image}, clones its snapshot and verifies its backup. */
  static ScriptedCluster openImage(ClusterImage image, Duration clockOffset, Path backupDirectory)
      throws IOException {
    image.extractBackups(backupDirectory);
    SimulatedCluster cluster = image.restore(new Simulation(2), FILE_SERVER_COUNT);
    cluster.getNodes().forEach(node -> node.setClockOffset(clockOffset));
    var script = new ScriptedCluster(cluster);
    script.simulation.runFor(Duration.ofSeconds(30));
    script.await(script.admin.cloneSnapshot("snapshot", "clone"));
    assertThat(script.await(script.admin.verifyBackups(backupDirectory, BackupOptions.DEFAULT)))
        .hasSize(1);
    return script;
  }

  static CompletableFuture<?> restoreBackup(ScriptedCluster script, Path backupDirectory) {
    return script.admin.restoreBackup(backupDirectory, "restored", BackupOptions.DEFAULT);
  }

  /** Restores the backup, and checks the cells of every table before and after a compaction. */
  static void checkTables(
      ScriptedCluster script, Path backupDirectory, List<String> expectedValues) {
    script.await(restoreBackup(script, backupDirectory));
    for (String tableName : List.of("unchanged", "relaxed", "clone", "restored")) {
      assertThat(script.scanValues(tableName)).as(tableName).isEqualTo(expectedValues);
      script.await(script.admin.compactTable(tableName));
      assertThat(script.scanValues(tableName))
          .as("compacted %s", tableName)
          .isEqualTo(expectedValues);
    }
    assertThat(script.scanValues("counters")).containsExactly("\0".repeat(7) + "\7");
    assertThat(script.await(script.admin.checkCluster()).violations()).isEmpty();
  }
}
