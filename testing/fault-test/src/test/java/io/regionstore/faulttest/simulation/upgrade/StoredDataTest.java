package io.regionstore.faulttest.simulation.upgrade;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.BackupOptions;
import io.regionstore.client.Cell;
import io.regionstore.client.RegionInfo;
import io.regionstore.client.Retention;
import io.regionstore.client.Row;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.Selection;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.ClusterImage;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.faulttest.simulation.SimulatedCluster;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.Simulation;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens what each release stored. An image is never rewritten once its release is out; {@code
 * -Dimage.output=FILE} and {@code -Dsnapshot-image.output=FILE} save the images of the present code
 * for the next one.
 */
class StoredDataTest {
  private static final int FILE_SERVER_COUNT = 3;
  private static final int ROW_COUNT = 120;

  /** Large enough for a block of its own. */
  private static final String LARGE_VALUE = "large".repeat(60_000);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/stored-data/format-1.zip",
        "/stored-data/format-2.zip",
        "/stored-data/0.3.0.zip"
      })
  void opensTheDataOfARelease(String resourceName) throws IOException {
    checkImage(readImage(resourceName));
  }

  /**
   * These files have no series index, row sizes or retention versions, which are optional in format
   * 1.
   */
  @Test
  void opensDataWithoutTheOptionalFields() throws IOException {
    List<Row> rows = recoverRows(readImage("/stored-data/format-1-without-additions.zip"));

    checkVersions(rows, List.of(3, 2));
  }

  /** A backup verifies the block checksums and the footer of each file. */
  @ParameterizedTest
  @ValueSource(strings = {"format-1-without-additions", "format-1", "format-2", "0.3.0"})
  void backsUpStoreFilesOfRelease(String imageName, @TempDir Path directory) throws IOException {
    ClusterImage image = readImage("/stored-data/%s.zip".formatted(imageName));
    var script =
        new ScriptedCluster(
            image.restore(
                new Simulation(2),
                Map.of("region.automatic-compaction", "false"),
                FILE_SERVER_COUNT));
    List<String> expectedValues = script.scanValues(TABLE);

    script.await(script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));
    script.await(script.admin.restoreBackup(directory, "restored", BackupOptions.DEFAULT));

    assertThat(script.scanValues("restored")).isNotEmpty().isEqualTo(expectedValues);
  }

  @Test
  void opensTheDataOfThePresentCode() throws IOException {
    ClusterImage image = createImage();
    checkImage(image);
    String outputPath = System.getProperty("image.output");
    if (outputPath != null) {
      image.write(Path.of(outputPath));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/stored-data/format-2-snapshots-and-backup.zip",
        "/stored-data/0.3.0-snapshots-and-backup.zip"
      })
  void opensTheSnapshotsAndBackupsOfARelease(String resourceName, @TempDir Path directory)
      throws IOException {
    SnapshotImages.checkImage(readImage(resourceName), directory);
  }

  @Test
  void opensTheSnapshotsAndBackupsOfThePresentCode(@TempDir Path directory) throws IOException {
    ClusterImage image = SnapshotImages.createImage(directory.resolve("created"));
    SnapshotImages.checkImage(image, directory.resolve("extracted"));
    String outputPath = System.getProperty("snapshot-image.output");
    if (outputPath != null) {
      image.write(Path.of(outputPath));
    }
  }

  @Test
  void keepsCellsExpiredThatExpiredInPendingDowntime(@TempDir Path directory) throws IOException {
    ScriptedCluster script =
        ClockStepImages.openImage(
            readImage("/stored-data/0.3.0-pending-downtime.zip"), Duration.ofHours(13), directory);

    ClockStepImages.checkTables(script, directory, List.of("age-0h"));
  }

  @Test
  void restoreWhileClocksAreBehindReturnsNoExpiredCell(@TempDir Path directory) throws IOException {
    ScriptedCluster script =
        ClockStepImages.openImage(
            readImage("/stored-data/0.3.0-pending-downtime.zip"), Duration.ofHours(13), directory);
    script.await(script.admin.confirmClock());
    stepClocks(script, Duration.ofHours(11));

    script.assertRejected(ClockStepImages.restoreBackup(script, directory), "clock confirm");
    stepClocks(script, Duration.ofHours(13));

    ClockStepImages.checkTables(script, directory, List.of("age-0h"));
  }

  private static void stepClocks(ScriptedCluster script, Duration offset) {
    script.cluster.getNodes().forEach(node -> node.setClockOffset(offset));
    script.simulation.runFor(Duration.ofSeconds(10));
  }

  /** The same image is also that of a short stop, after which the clocks were 12 hours ahead. */
  @Test
  void revealsLiveCellsIfPendingDowntimeWasClockError(@TempDir Path directory) throws IOException {
    ScriptedCluster script =
        ClockStepImages.openImage(
            readImage("/stored-data/0.3.0-pending-downtime.zip"), Duration.ofHours(1), directory);
    script.await(script.admin.compactTable("relaxed"));
    assertThat(script.scanValues("relaxed")).containsExactly("age-0h", "age-18h");
    script.assertRejected(ClockStepImages.restoreBackup(script, directory), "clock confirm");

    script.await(script.admin.confirmClock());

    ClockStepImages.checkTables(script, directory, List.of("age-0h", "age-18h"));
  }

  @Test
  void revealsLiveCellsIfPendingJumpIsCorrectedBeforeUpgrade(@TempDir Path directory)
      throws IOException {
    ScriptedCluster script =
        ClockStepImages.openImage(
            readImage("/stored-data/0.3.0-pending-jump.zip"), Duration.ofHours(1), directory);

    ClockStepImages.checkTables(script, directory, List.of("age-0h", "age-18h"));
  }

  @Test
  void excludesExpiredCellsFromRowSizeAfterUpgradeWithStoredTime() throws IOException {
    assertThat(putAfterExpiry("/stored-data/format-2.zip")).isCompleted();
  }

  @Test
  void excludesExpiredCellsFromRowSizeAfterUpgradeWithoutStoredTime() throws IOException {
    assertThat(putAfterExpiry("/stored-data/format-1.zip")).isCompleted();
  }

  @Test
  void restartsExpiredCounterAfterUpgradeWithoutStoredTimeAndRuleChange() throws IOException {
    ScriptedCluster script = upgradeAndCreateExpiringTable("/stored-data/format-1.zip");
    AsyncTable table = script.createClient().getAsyncTable("expiring");
    long preUpgradeMicros = 1_000_000_000_000_000L;
    script.await(
        table.mutate(
            RowMutation.create("row").setCell(FAMILY, "q", preUpgradeMicros, "\0".repeat(8))));
    List<TableChange> relaxation =
        List.of(new TableChange.SetRetention(FAMILY, Retention.KEEP_ALL));
    script.assertRejected(script.admin.alterTable("expiring", relaxation), "clock confirm");

    script.await(script.admin.confirmClock());
    script.await(script.admin.alterTable("expiring", relaxation));

    assertThat(script.await(table.increment("row", FAMILY, "q", 1))).isEqualTo(1);
  }

  /** Returns the outcome of a put that exceeds the row size limit only with expired cells. */
  private static CompletableFuture<Void> putAfterExpiry(String resourceName) throws IOException {
    ScriptedCluster script = upgradeAndCreateExpiringTable(resourceName);
    AsyncTable table = script.createClient().getAsyncTable("expiring");
    String value = "x".repeat(600_000);
    script.await(table.put("row", FAMILY, "first", value));
    script.simulation.runFor(Duration.ofMinutes(2));
    CompletableFuture<Void> put = table.put("row", FAMILY, "second", value);
    script.await(Futures.awaitEnd(put));
    return put;
  }

  private static ScriptedCluster upgradeAndCreateExpiringTable(String resourceName)
      throws IOException {
    var script =
        new ScriptedCluster(
            readImage(resourceName)
                .restore(
                    new Simulation(2), Map.of("storage.max-row-size", "1MiB"), FILE_SERVER_COUNT));
    script.await(
        script.admin.createTable(
            TableDefinition.create("expiring")
                .withFamily(FAMILY, Retention.keepFor(Duration.ofSeconds(10)))));
    return script;
  }

  /**
   * Cuts the power of a cluster that has references, an unflushed log, a split in transition, a
   * large value and rows from before and after a change to a retention rule.
   */
  private static ClusterImage createImage() throws IOException {
    var simulation = new Simulation(1);
    var script =
        new ScriptedCluster(
            new SimulatedCluster(
                simulation,
                Map.of(
                    "region.automatic-compaction",
                    "false",
                    "region.flush-size",
                    "64MiB",
                    "region.log-max-size",
                    "64MiB",
                    "log.segment-size",
                    "64KiB",
                    "storage.max-file-size",
                    "1GiB",
                    "master.balancer-enabled",
                    "false"),
                FILE_SERVER_COUNT));
    script.await(
        script.admin.createTable(
            TableDefinition.create(TABLE)
                .withFamily(FAMILY, Retention.keepVersions(2))
                .withSeriesPrefixLength(2)));
    writeVersion(script, 1, 0);
    script.await(script.table.put(createKey(ROW_COUNT), FAMILY, "q", LARGE_VALUE));
    script.await(script.admin.flushTable(TABLE));
    script.splitAt(createKey(60));
    writeVersion(script, 2, 0);
    script.await(script.table.deleteRow(createKey(0)));
    script.await(script.admin.flushTable(TABLE));
    script.splitAt(createKey(30));
    writeVersion(script, 3, 1);
    // Version 1 has been pushed out, and the higher limit must not reveal it.
    script.await(
        script.admin.alterTable(
            TABLE, List.of(new TableChange.SetRetention(FAMILY, Retention.keepVersions(3)))));
    script.await(script.table.mutate(createMutation(2, 3)));
    script.await(script.admin.flushTable(TABLE));
    writeVersion(script, 4, 1);
    script.await(script.table.deleteRow(createKey(1)));
    assertThat(script.listRegions()).anyMatch(region -> region.referenceCount() > 0);

    var powerLoss = new CompletableFuture<Void>();
    simulation.setFailpointListener(
        (_, failpoint) -> {
          if (failpoint == Failpoint.SPLIT_PARENT_OFFLINE) {
            script.cluster.getNodes().forEach(Node::losePower);
            powerLoss.complete(null);
          }
        });
    CompletableFuture<Void> split =
        script.admin.splitRegion(TABLE, createKey(90).getBytes(StandardCharsets.UTF_8));
    script.await(powerLoss);
    assertThat(split).isNotDone();
    return ClusterImage.capture(script.cluster);
  }

  private static ClusterImage readImage(String resourceName) throws IOException {
    return ClusterImage.read(
        requireNonNull(StoredDataTest.class.getResourceAsStream(resourceName), resourceName));
  }

  private static void checkImage(ClusterImage image) throws IOException {
    List<Row> rows = recoverRows(image);

    checkVersions(rows.subList(0, rows.size() - 1), List.of(4, 3, 2));
    assertThat(rows.getLast().getKeyAsString()).isEqualTo(createKey(ROW_COUNT));
    assertThat(rows.getLast().getCells())
        .extracting(Cell::getValueAsString)
        .containsExactly(LARGE_VALUE);
  }

  private static void checkVersions(List<Row> rows, List<Integer> expectedVersions) {
    assertThat(rows)
        .extracting(Row::getKeyAsString)
        .isEqualTo(IntStream.range(2, ROW_COUNT).mapToObj(StoredDataTest::createKey).toList());
    for (int index : IntStream.range(2, ROW_COUNT).toArray()) {
      assertThat(rows.get(index - 2).getCells())
          .extracting(Cell::getValueAsString)
          .isEqualTo(
              expectedVersions.stream().map(version -> createValue(index, version)).toList());
    }
  }

  /** Starts a cluster on {@code image}, checks that it settles, and returns all its rows. */
  private static List<Row> recoverRows(ClusterImage image) throws IOException {
    assertThat(image.contentsByName().keySet()).anyMatch(name -> name.contains("/splits/"));
    var script = new ScriptedCluster(image.restore(new Simulation(2), FILE_SERVER_COUNT));

    Scan allVersions = Scan.ALL.withSelection(Selection.NEWEST.withAllVersions());
    List<Row> rows = script.await(script.table.scanToList(allVersions));

    assertThat(script.await(script.table.scanToList(Scan.forPrefix("05")))).hasSize(10);
    script.simulation.runFor(Duration.ofSeconds(30));
    assertThat(script.listRegions()).hasSize(3).allMatch(RegionInfo::isOnline);
    assertThat(script.await(script.admin.checkCluster()))
        .matches(result -> result.violations().isEmpty() && result.splitsInTransition() == 0);

    for (int count = 0; count < 2; count++) {
      List<RegionInfo> regions = script.listRegions();
      script.await(script.admin.mergeRegions(regions.get(0).id(), regions.get(1).id()));
    }
    assertThat(script.await(script.table.scanToList(allVersions)))
        .map(Row::getCells)
        .isEqualTo(rows.stream().map(Row::getCells).toList());
    return rows;
  }

  /** Writes one batch, which is large enough for the log to compress it. */
  private static void writeVersion(ScriptedCluster script, int version, int firstIndex) {
    script
        .await(
            script.table.mutateBatch(
                IntStream.range(firstIndex, ROW_COUNT)
                    .mapToObj(index -> createMutation(index, version))
                    .toList()))
        .throwIfFailed();
  }

  private static RowMutation createMutation(int index, int version) {
    return RowMutation.create(createKey(index))
        .setCell(FAMILY, "q", version, createValue(index, version));
  }

  private static String createKey(int index) {
    return "%03d".formatted(index);
  }

  private static String createValue(int index, int version) {
    return "row %d, version %d; ".formatted(index, version).repeat(20);
  }
}
