package io.regionstore.faulttest.simulation.upgrade;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.BackupOptions;
import io.regionstore.client.RegionInfo;
import io.regionstore.client.Retention;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.ClusterImage;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.faulttest.simulation.SimulatedCluster;
import io.regionstore.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Creates and checks a {@link ClusterImage} that has a snapshot, a dropped clone, a merged region,
 * a range tombstone and two backups.
 */
final class SnapshotImages {
  private static final int FILE_SERVER_COUNT = 3;
  private static final List<String> INITIAL_VALUES = List.of("a", "b", "c", "d", "e", "f");
  private static final List<String> FINAL_VALUES = List.of("a", "rewritten", "d", "e", "f");

  private SnapshotImages() {}

  static ClusterImage createImage(Path backupDirectory) throws IOException {
    Map<String, String> settings =
        Map.of("region.automatic-compaction", "false", "master.balancer-enabled", "false");
    var script =
        new ScriptedCluster(new SimulatedCluster(new Simulation(1), settings, FILE_SERVER_COUNT));
    script.await(
        script.admin.createTable(
            TableDefinition.create(TABLE)
                .withFamily(FAMILY, Retention.keepFor(Duration.ofDays(100)))));
    script.splitAt("c");
    script.splitAt("e");
    INITIAL_VALUES.forEach(value -> script.put(value, value));
    script.await(script.admin.createSnapshot(TABLE, "initial"));
    script.await(script.admin.createBackup(TABLE, backupDirectory, BackupOptions.DEFAULT));
    script.await(script.admin.cloneSnapshot("initial", "dropped"));
    script.await(script.admin.dropTable("dropped"));
    List<RegionInfo> regions = script.listRegions();
    script.await(script.admin.mergeRegions(regions.get(0).id(), regions.get(1).id()));
    script.await(script.table.deleteRange("b", "d"));
    script.put("c", "rewritten");
    script.await(script.admin.createBackup(TABLE, backupDirectory, BackupOptions.DEFAULT));
    script.cluster.getNodes().forEach(Node::losePower);

    ClusterImage image = ClusterImage.capture(script.cluster);
    image.addBackups(backupDirectory);
    return image;
  }

  static void checkImage(ClusterImage image, Path backupDirectory) throws IOException {
    image.extractBackups(backupDirectory);
    var script = new ScriptedCluster(image.restore(new Simulation(2), FILE_SERVER_COUNT));

    assertThat(script.scanValues(TABLE)).isEqualTo(FINAL_VALUES);
    script.await(script.admin.cloneSnapshot("initial", "clone"));
    script.await(script.admin.undropTable("dropped"));
    assertThat(script.await(script.admin.verifyBackups(backupDirectory, BackupOptions.DEFAULT)))
        .hasSize(2);
    script.await(
        script.admin.restoreBackup(backupDirectory, "first", BackupOptions.DEFAULT.withNumber(1)));
    script.await(script.admin.restoreBackup(backupDirectory, "second", BackupOptions.DEFAULT));

    assertThat(Stream.of("clone", "dropped", "first").map(script::scanValues))
        .containsOnly(INITIAL_VALUES);
    assertThat(script.scanValues("second")).isEqualTo(FINAL_VALUES);
    assertThat(script.await(script.admin.checkCluster()).violations()).isEmpty();
  }
}
