package io.regionstore.faulttest.simulation.metadata;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static io.regionstore.faulttest.simulation.ScriptedCluster.defineTable;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.RegionInfo;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.faulttest.simulation.SimulatedCluster;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Setting;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.Simulation;
import io.regionstore.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * With row keys of 4 KiB, each file reference has 8 KiB, and 8,192 of them fill a metadata write.
 */
class LargeCommitTest {
  private static final int KEY_BYTES = 4096;
  private static final int REGION_COUNT = 500;
  private static final int ROWS_PER_REGION = 17;
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  private final ScriptedCluster script =
      new ScriptedCluster(
          new SimulatedCluster(
              new Simulation(1),
              Map.ofEntries(
                  Map.entry("master.balancer-enabled", "false"),
                  Map.entry("region.shard-count", "1"),
                  Map.entry("region.flush-size", "256MiB"),
                  Map.entry("region.log-max-size", "256MiB"),
                  Map.entry("region.automatic-compaction", "false"),
                  Map.entry("region.max-file-count", "100000"),
                  Map.entry("log.segment-size", "8MiB"),
                  Map.entry("file-server.journal-file-size", "32MiB"),
                  Map.entry("storage.block-size", "1KiB"),
                  Map.entry("storage.block-cache-size", "16MiB"),
                  Map.entry("storage.max-file-size", "1GiB"))));
  private final List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
  private final Node owner = servers.getFirst();
  private final int initialMasterVersion = getMasterRecordVersion();

  /** Leaves one region server, with the smallest file size. */
  LargeCommitTest() {
    servers.forEach(server -> server.getProcess().kill());
    owner.overrideSetting(StorageSettings.MAX_FILE_SIZE, "1B");
    owner.start();
  }

  @Test
  void flushesAndMovesRegionsWhoseRecordsExceedOneMetadataWrite() {
    createTable(REGION_COUNT);
    for (int rowIndex = 0; rowIndex < ROWS_PER_REGION; rowIndex++) {
      script.await(script.admin.flushTable(TABLE));
      writeRowToEachRegion(REGION_COUNT, rowIndex);
    }
    // The master divides a requested flush. This one follows from the age of the log segment.
    runInFirstTerm(Duration.ofMinutes(5));

    Node target = servers.getLast();
    target.start();
    script.simulation.runFor(Duration.ofSeconds(3));
    script.await(
        Futures.awaitAll(
            script.listRegions().stream()
                .map(region -> script.admin.moveRegion(region.id(), target.getName()))
                .toList()));

    assertThat(script.listRegions())
        .extracting(RegionInfo::serverName)
        .containsOnly(target.getName());
    assertOneFilePerRowInFirstTerm(REGION_COUNT * ROWS_PER_REGION);
  }

  @Test
  void commitsSpilledFilesThatExceedOneMetadataWrite() {
    createTable(REGION_COUNT);
    IntStream.range(0, ROWS_PER_REGION).forEach(index -> writeRowToEachRegion(REGION_COUNT, index));

    owner.getProcess().kill();
    owner.overrideSetting(RegionSettings.MEMTABLE_MEMORY, "2MiB");
    owner.start();
    runInFirstTerm(Duration.ofMinutes(1));

    assertOneFilePerRowInFirstTerm(REGION_COUNT * ROWS_PER_REGION);
  }

  /** Each row exceeds the memory, and the reference to a spill has 8 KiB. */
  @Test
  void opensRegionWhoseOwnSpillsExceedOneCommit() {
    int rowCount = 4_000;
    createTable(1);
    IntStream.range(0, rowCount).forEach(index -> writeRowToEachRegion(1, index));
    var memtableBytesAtCreation = new LongSummaryStatistics();
    Predicate<NetworkRule.Message> isFileCreation =
        NetworkRule.matchRequests(FileMethods.STORE_FILE_WRITER.create());
    NetworkRule spills =
        script.simulation.getNetwork().delayMessages(isFileCreation, Duration.ZERO);

    restartOwner(RegionSettings.MEMTABLE_MEMORY, "1KiB");
    CompletableFuture<Long> count = script.table.countRows(Scan.ALL);
    while (!count.isDone()) {
      int creationCount = spills.getMatchCount();
      script.simulation.runUntil(
          () -> count.isDone() || spills.getMatchCount() > creationCount, TIMEOUT);
      memtableBytesAtCreation.accept(owner.readGauge("memtable.bytes"));
    }

    assertThat(script.await(count)).isEqualTo(rowCount);
    // Each file has three replicas. Without spills, the memtable would hold all 16 MB of rows.
    assertThat(spills.getMatchCount() / 3).isBetween(500, rowCount / 4);
    assertThat(memtableBytesAtCreation.getMax()).isStrictlyBetween(0L, 1_000_000L);
    assertThat(getMasterRecordVersion()).isEqualTo(initialMasterVersion);
  }

  @Test
  void rejectsWritesBeforeRecordIsTooLargeToSplit() {
    int regionCount = 128;
    int flushCount = 14;
    createTable(regionCount);
    for (int rowIndex = 0; rowIndex < flushCount; rowIndex++) {
      writeRowToEachRegion(regionCount, rowIndex);
      script.await(script.admin.flushTable(TABLE));
    }
    for (int pairCount = regionCount / 2; pairCount > 2; pairCount /= 2) {
      List<RegionInfo> regions = script.listRegions();
      for (int index = 0; index < pairCount; index++) {
        script.await(
            script.admin.mergeRegions(
                regions.get(2 * index).id(), regions.get(2 * index + 1).id()));
      }
    }
    List<RegionInfo> quarters = script.listRegions();
    script.assertRejected(
        script.admin.mergeRegions(quarters.get(0).id(), quarters.get(1).id()), "a merge allows");
    var commits = new OwnerCommits(script);
    for (int index = 1; index < quarters.size(); index++) {
      script.await(commits.startMerge());
    }
    restartOwner(StorageSettings.MAX_FILE_SIZE, "1B");
    assertOneFilePerRowInFirstTerm(regionCount * flushCount);
    assertThat(
            script.simulation.awaitFailure(script.table.put("key", FAMILY, "q", "value"), TIMEOUT))
        .hasMessageContaining("OVERLOADED");

    script.await(script.admin.splitRegion(TABLE, createKey(regionCount / 2, 0)));
    assertOneFilePerRowInFirstTerm(regionCount * flushCount);
    script.put("key", "value");
  }

  /** One file per row would take over 30 MiB of references, which exceeds a commit. */
  @ParameterizedTest
  @ValueSource(strings = {"flush", "replay", "compaction"})
  void completesJobWhoseReferencesExceedOneRegionRecord(String jobName) {
    int rowCount = 5_500;
    if (jobName.equals("compaction")) {
      restartOwner(StorageSettings.MAX_FILE_SIZE, "1GiB");
    }
    createTableWithWideRows(rowCount);

    switch (jobName) {
      case "flush" -> script.await(script.admin.flushTable(TABLE));
      case "replay" -> restartOwner(RegionSettings.MEMTABLE_MEMORY, "2MiB");
      default -> {
        script.await(script.admin.flushTable(TABLE));
        restartOwner(StorageSettings.MAX_FILE_SIZE, "1B");

        script.await(script.admin.compactTable(TABLE));
      }
    }

    assertThat(script.await(script.table.countRows(Scan.ALL))).isEqualTo(rowCount);
    assertThat(getMasterRecordVersion()).isEqualTo(initialMasterVersion);
    script.await(script.table.put("key", "f0", "q", "value"));
  }

  @Test
  void acceptsWritesAfterFlushOfMoreBlocksThanFileLimit() {
    restartOwner(RegionSettings.MAX_FILE_COUNT, "200");
    createTableWithWideRows(300);
    script.await(script.admin.flushTable(TABLE));

    script.await(script.table.put("key", "f0", "q", "value"));

    assertThat(script.listRegions().getFirst().fileCount()).isLessThan(50);
  }

  private void restartOwner(Setting<?> setting, String value) {
    owner.getProcess().kill();
    owner.overrideSetting(setting, value);
    owner.start();
  }

  /** Each row fills a block, and the reference to a file with it has 6 KiB of time ranges. */
  private void createTableWithWideRows(int rowCount) {
    List<String> familyNames = IntStream.range(0, 256).mapToObj(index -> "f" + index).toList();
    TableDefinition definition = TableDefinition.create(TABLE);
    for (String familyName : familyNames) {
      definition = definition.withFamily(familyName);
    }
    script.await(script.admin.createTable(definition));
    for (int index = 0; index < rowCount; index++) {
      RowMutation row = RowMutation.create("%04d".formatted(index));
      for (String familyName : familyNames) {
        row = row.setCell(familyName, "q", "v");
      }
      script.await(script.table.mutateBatch(List.of(row))).throwIfFailed();
    }
  }

  private void createTable(int regionCount) {
    script.await(
        script.admin.createTable(
            defineTable(),
            IntStream.range(1, regionCount).mapToObj(index -> createKey(index, 0)).toList()));
  }

  private void writeRowToEachRegion(int regionCount, int rowIndex) {
    List<RowMutation> rows =
        IntStream.range(0, regionCount)
            .mapToObj(
                index -> RowMutation.create(createKey(index, rowIndex)).setCell(FAMILY, "q", "v"))
            .toList();
    script.await(script.table.mutateBatch(rows)).throwIfFailed();
  }

  private void assertOneFilePerRowInFirstTerm(int rowCount) {
    assertThat(getMasterRecordVersion()).isEqualTo(initialMasterVersion);
    assertThat(script.listRegions().stream().mapToInt(RegionInfo::fileCount).sum())
        .isGreaterThanOrEqualTo(rowCount);
    assertThat(script.simulation.await(script.table.countRows(Scan.ALL), TIMEOUT))
        .isEqualTo(rowCount);
  }

  private void runInFirstTerm(Duration duration) {
    for (long second = 0; second < duration.toSeconds(); second++) {
      script.simulation.runFor(Duration.ofSeconds(1));
      assertThat(getMasterRecordVersion()).isEqualTo(initialMasterVersion);
    }
  }

  private int getMasterRecordVersion() {
    return script.simulation.getCoordination().read("/master").orElseThrow().version();
  }

  private static byte[] createKey(int regionIndex, int rowIndex) {
    String prefix = "%06d/%06d".formatted(regionIndex, rowIndex);
    return (prefix + "x".repeat(KEY_BYTES - prefix.length())).getBytes(UTF_8);
  }
}
