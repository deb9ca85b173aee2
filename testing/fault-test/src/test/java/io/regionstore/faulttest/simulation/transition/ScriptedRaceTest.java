package io.regionstore.faulttest.simulation.transition;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static io.regionstore.faulttest.simulation.ScriptedCluster.defineTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.RegionInfo;
import io.regionstore.client.Row;
import io.regionstore.client.Scan;
import io.regionstore.faulttest.simulation.GarbageInspector;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.master.store.MetadataRow;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.OpenRegionsRequest;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds one step of a protocol back on a whole cluster, and lets another overtake it. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
class ScriptedRaceTest {
  private static final Map<String, String> SETTINGS =
      Map.of(
          "region.flush-size",
          "64MiB",
          "region.log-max-size",
          "64MiB",
          "region.automatic-compaction",
          "false",
          "log.segment-size",
          "4KiB",
          "storage.scan-page-size",
          "512B",
          "master.garbage-delay",
          "0s");

  private final ScriptedCluster script;
  private final SimulatedNetwork network;
  private final Node firstOwner;
  private final Node otherServer;

  ScriptedRaceTest(long seed) {
    script = new ScriptedCluster(seed, defineTable(), SETTINGS);
    network = script.simulation.getNetwork();
    firstOwner = script.findOwner("row");
    otherServer = script.findOtherServer(firstOwner);
  }

  @Test
  void daughterPinsTheLogAfterItsSiblingHasFlushed() {
    script.put("z", "parent");
    script.splitAt("m");
    for (int count = 0; count < 5; count++) {
      script.put("a", "x".repeat(5_000));
    }
    script.moveRegion("a", otherServer);
    runForSeconds(1);

    script.crashOwner("z");

    assertThat(script.get("z")).contains("parent");
  }

  @Test
  void delayedOpenDoesNotReviveARegionThatHasMovedOn() {
    script.put("row", "old");
    script.moveRegion("row", otherServer);
    RegionRecord opened = readRegionRecord();
    OpenRegionsRequest copyOfOpenRequest =
        OpenRegionsRequest.newBuilder()
            .setServerId(opened.getOwnerId())
            .addRecords(opened.toBuilder().clearRedoPoints().setVersion(opened.getVersion() - 1))
            .build();
    AsyncTable staleTable = script.openTableWithLocationOf("row");
    script.moveRegion("row", firstOwner);
    script.put("row", "new");

    script.await(
        Futures.awaitEnd(
            script.callServer(otherServer, ClusterMethods.OPEN_REGIONS, copyOfOpenRequest)));

    assertThat(readValue(staleTable, "row")).contains("new");
  }

  @Test
  void oldOwnerStaysOfflineWhileTheOutcomeOfItsMoveIsUnknown() {
    script.put("row", "old");
    CompletableFuture<Void> offline =
        script.runAtFailpoint(
            firstOwner,
            Failpoint.MOVE_OFFLINE,
            () ->
                network.delayMessages(
                    NetworkRule.matchReplies(ClusterMethods.COMMIT)
                        .or(NetworkRule.matchReplies(ClusterMethods.HAND_OVER))
                        .and(message -> message.destination().equals(firstOwner.getAddress())),
                    Duration.ofSeconds(20)));
    CompletableFuture<Void> _ = startMove();
    script.await(offline);
    runForSeconds(1);
    script.await(script.createClient().getAsyncTable(TABLE).put("row", FAMILY, "q", "new"));

    runForSeconds(5);

    assertThat(script.get("row")).contains("new");
  }

  /** HBASE-5100. */
  @Test
  void moveWaitsForTheRollbackOfASplit() {
    script.put("row", "old");
    AsyncTable staleTable = script.openTableWithLocationOf("row");
    NetworkRule lateCommits =
        network.delayMessages(
            NetworkRule.matchRequests(ClusterMethods.COMMIT), Duration.ofSeconds(13));
    long parentId = script.findRegion("row").id();
    CompletableFuture<Void> offline =
        script.runAtFailpoint(firstOwner, Failpoint.SPLIT_PARENT_OFFLINE, () -> {});
    CompletableFuture<Void> split = script.admin.splitRegion(TABLE, new byte[] {'m'});
    script.await(offline);
    // A retry of the split that overtook the move would remove the region to be moved.
    NetworkRule splitRetries =
        network.dropMessages(NetworkRule.matchRequests(ClusterMethods.SPLIT_AT_KEY));
    CompletableFuture<Void> move = startMove();
    runForSeconds(12);
    assertThat(script.listRegions()).extracting(RegionInfo::id).containsExactly(parentId);

    lateCommits.remove();
    script.await(move);
    splitRetries.remove();
    script.await(split);
    script.put("row", "new");
    runForSeconds(13);

    assertThat(script.findOwner("row")).isEqualTo(otherServer);
    assertThat(script.listRegions()).hasSize(2);
    assertThat(readValue(staleTable, "row")).contains("new");
  }

  /** HBASE-5100. Lost commits, unlike delayed ones, leave the owner connected to the master. */
  @Test
  void moveWaitsUntilLiveOwnerHasRolledBackItsSplit() {
    script.put("row", "old");
    AsyncTable staleTable = script.openTableWithLocationOf("row");
    RegionRecord parent = readRegionRecord();
    List<String> expectedLogIds = script.simulation.getCoordination().listChildren("/logs");
    NetworkRule lostCommits =
        network.dropMessages(NetworkRule.matchRequests(ClusterMethods.COMMIT));
    CompletableFuture<Void> offline =
        script.runAtFailpoint(firstOwner, Failpoint.SPLIT_PARENT_OFFLINE, () -> {});
    CompletableFuture<Void> split = script.admin.splitRegion(TABLE, new byte[] {'m'});
    script.await(offline);
    NetworkRule splitRetries =
        network.dropMessages(NetworkRule.matchRequests(ClusterMethods.SPLIT_AT_KEY));
    CompletableFuture<Void> move = startMove();
    runForSeconds(13);
    assertThat(readRegionRecord().getOwnerId()).isEqualTo(parent.getOwnerId());
    assertThat(readRegionRecord().getEpoch()).isEqualTo(parent.getEpoch() + 1);
    assertThat(move).isNotDone();

    lostCommits.remove();
    script.await(move);
    script.put("row", "new");

    assertThat(script.listRegions())
        .extracting(RegionInfo::id)
        .containsExactly(parent.getRegionId());
    assertThat(script.findOwner("row")).isEqualTo(otherServer);
    assertThat(readValue(staleTable, "row")).contains("new");
    splitRetries.remove();
    script.await(split);
    runForSeconds(3);
    assertThat(script.listRegions()).hasSize(2);
    assertThat(script.simulation.getCoordination().listChildren("/logs")).isEqualTo(expectedLogIds);
  }

  /** HBASE-13811. */
  @ParameterizedTest
  @EnumSource(names = {"FLUSH_WRITTEN", "FLUSH_COMMITTED"})
  void writeDuringAFlushSurvivesACrash(Failpoint crashPoint) {
    script.put("before", "value");
    firstOwner.getProcess().setBackgroundLatency(Duration.ofMillis(100));
    CompletableFuture<Void> started =
        script.runAtFailpoint(firstOwner, Failpoint.FLUSH_STARTED, () -> {});
    CompletableFuture<Void> _ = script.admin.flushTable(TABLE);
    script.await(started);
    script.put("during", "value");

    script.await(script.runAtFailpoint(firstOwner, crashPoint, firstOwner.getProcess()::kill));

    assertThat(script.scanKeys(Scan.ALL)).containsExactly("before", "during");
  }

  @Test
  void readWaitsUntilTheWriteThatItSawIsDurable() {
    AsyncTable otherTable = script.openTableWithLocationOf("row");
    script
        .cluster
        .getNodes(Node.Role.FILE_SERVER)
        .forEach(node -> node.getProcess().setDiskLatency(Duration.ofMillis(300)));
    CompletableFuture<Void> write = script.table.put("row", FAMILY, "q", "value");
    script.simulation.runFor(Duration.ofMillis(50));

    CompletableFuture<Optional<Row>> read = otherTable.get("row");
    script.simulation.runFor(Duration.ofMillis(200));

    assertThat(write).isNotDone();
    assertThat(read).isNotDone();
    assertThat(script.await(read)).isPresent();
  }

  /** HBASE-28884. */
  @Test
  void compactionThatOutlastsAMoveDeletesOnlyItsOwnOutput() {
    script.put("a", "value");
    script.await(script.admin.flushTable(TABLE));
    firstOwner.getProcess().setBackgroundLatency(Duration.ofSeconds(2));
    CompletableFuture<Void> started =
        script.runAtFailpoint(firstOwner, Failpoint.COMPACTION_STARTED, () -> {});
    CompletableFuture<Void> compaction = script.admin.compactTable(TABLE);
    script.await(started);
    script.moveRegion("a", otherServer);
    script.put("z", "value");
    script.await(script.admin.flushTable(TABLE));
    assertThat(compaction).isNotDone();

    script.await(compaction);
    // One task in 50 takes up to 20 times the latency, which exceeds the timeout of the scan below.
    firstOwner.getProcess().setBackgroundLatency(Duration.ZERO);

    new GarbageInspector(script.cluster).awaitGarbageDrained();
    script.crashOwner("a");
    assertThat(script.scanKeys(Scan.ALL)).containsExactly("a", "z");
  }

  /** HBASE-3946 and HBASE-20182. */
  @Test
  void newMasterNeitherOpensNorLocatesARecordedParent() {
    List<String> keys = List.of("a", "g", "m", "t");
    keys.forEach(key -> script.put(key, "old"));
    script.await(script.admin.flushTable(TABLE));
    AsyncTable staleTable = script.openTableWithLocationOf("a");
    List.of("m", "g", "t").forEach(script::splitAt);

    script.cluster.getActiveMaster().getProcess().kill();
    firstOwner.getProcess().kill();
    firstOwner.start();
    keys.forEach(key -> script.put(key, "new"));

    assertThat(script.listRegions()).hasSize(4).anyMatch(region -> region.referenceCount() > 0);
    for (String key : keys) {
      assertThat(readValue(staleTable, key)).contains("new");
      assertThat(readValue(script.createClient().getAsyncTable(TABLE), key)).contains("new");
    }
  }

  /** HBASE-15325 and HBASE-21621. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void scanReturnsWideRowsWholeWhileItsSourcesAreReplaced(boolean isReverse) {
    List<String> keys = List.of("a", "b", "c", "d", "e", "f", "g", "h");
    for (String qualifier : List.of("first", "second", "third")) {
      script.await(script.admin.flushTable(TABLE));
      keys.forEach(key -> script.await(script.table.put(key, FAMILY, qualifier, "x".repeat(600))));
    }
    NetworkRule slowPages =
        network.delayMessages(NetworkRule.matchReplies(DataMethods.SCAN), Duration.ofMillis(250));
    CompletableFuture<List<Row>> scan =
        script.table.scanToList(isReverse ? Scan.ALL.withReverseOrder() : Scan.ALL);
    for (Runnable change :
        List.<Runnable>of(
            () -> script.splitAt("e"),
            () -> script.await(script.admin.flushTable(TABLE)),
            () -> script.moveRegion(isReverse ? "a" : "h", otherServer),
            () -> script.await(script.admin.compactTable(TABLE)))) {
      int pageCount = slowPages.getMatchCount();
      script.simulation.runUntil(
          () -> slowPages.getMatchCount() > pageCount, Duration.ofSeconds(5));
      change.run();
    }

    List<Row> rows = script.await(scan);

    assertThat(rows).extracting(Row::getKeyAsString).isEqualTo(isReverse ? keys.reversed() : keys);
    assertThat(rows).allMatch(row -> row.getCells().size() == 3);
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "FLUSH_STARTED",
        "FLUSH_WRITTEN",
        "COMPACTION_STARTED",
        "COMPACTION_WRITTEN",
        "SPLIT_JOURNALED",
        "SPLIT_PARENT_OFFLINE",
        "MOVE_FLUSHED_ONLINE",
        "MOVE_OFFLINE",
        "MOVE_LOGGED"
      })
  void dropAtAnyStepLeavesNoGarbageAndRestartsNoServer(Failpoint failpoint) {
    script.put("a", "value");
    script.put("z", "value");
    List<String> logIds = script.simulation.getCoordination().listChildren("/logs");
    Node server = failpoint == Failpoint.MOVE_LOGGED ? otherServer : firstOwner;
    CompletableFuture<Void> paused =
        script.runAtFailpoint(server, failpoint, server.getProcess()::blockEventLoop);
    CompletableFuture<Void> work =
        script
            .admin
            .compactTable(TABLE)
            .thenCompose(_ -> script.admin.splitRegion(TABLE, new byte[] {'m'}))
            .thenCompose(_ -> script.admin.listRegions(TABLE))
            .thenCompose(
                regions -> script.admin.moveRegion(regions.getFirst().id(), otherServer.getName()));
    script.await(paused);
    CompletableFuture<Void> drop = script.admin.dropTable(TABLE);
    script.simulation.runFor(Duration.ofMillis(200));

    server.getProcess().resume();
    script.await(drop.thenCompose(_ -> Futures.awaitEnd(work)));
    runForSeconds(3);

    new GarbageInspector(script.cluster).awaitGarbageDrained();
    assertThat(script.simulation.getCoordination().listChildren("/logs")).isEqualTo(logIds);
    assertThat(script.simulation.getCoordination().listChildren("/splits")).isEmpty();
  }

  private RegionRecord readRegionRecord() {
    return script.readMetadataRows().stream()
        .filter(MetadataRow::hasRegion)
        .findFirst()
        .orElseThrow()
        .getRegion();
  }

  private CompletableFuture<Void> startMove() {
    return script.admin.moveRegion(script.findRegion("row").id(), otherServer.getName());
  }

  private Optional<String> readValue(AsyncTable table, String key) {
    return script.await(table.get(key)).map(ScriptedCluster::getValue);
  }

  private void runForSeconds(int seconds) {
    script.simulation.runFor(Duration.ofSeconds(seconds));
  }
}
