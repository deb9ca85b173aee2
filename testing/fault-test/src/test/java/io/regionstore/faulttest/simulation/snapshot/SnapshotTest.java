package io.regionstore.faulttest.simulation.snapshot;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.Retention;
import io.regionstore.client.SnapshotInfo;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import io.regionstore.client.UndoMode;
import io.regionstore.faulttest.simulation.GarbageInspector;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.SnapshotPage;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.Failpoint;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Snapshots and clones in exact sequences of events. */
class SnapshotTest {
  private static final String SNAPSHOT = "snapshot";
  private static final String CLONE = "clone";

  /** The regions that one transaction copies. */
  private static final int BATCH_REGION_COUNT = 2_000;

  private ScriptedCluster script = startCluster(Map.of());

  @Test
  void keepsFilesUntilLastReferenceIsDropped() {
    script.put("a", "old");
    script.splitAt("m");
    script.put("z", "old");
    script.await(script.admin.createSnapshot(TABLE, SNAPSHOT));
    script.put("a", "new");
    script.await(script.admin.compactTable(TABLE));
    script.await(script.admin.dropTable(TABLE, UndoMode.PURGE));
    drainGarbageAndRestart();

    script.await(script.admin.cloneSnapshot(SNAPSHOT, TABLE));
    script.await(script.admin.dropSnapshot(SNAPSHOT));
    drainGarbageAndRestart();

    assertThat(script.scanValues(TABLE)).containsExactly("old", "old");
  }

  @Test
  void cloneAndTableChangeIndependently() {
    Stream.of("a", "b", "c").forEach(key -> script.put(key, "shared"));
    script.await(script.admin.createSnapshot(TABLE, SNAPSHOT));
    script.await(script.admin.cloneSnapshot(SNAPSHOT, CLONE));
    AsyncTable clone = script.createClient().getAsyncTable(CLONE);

    script.put("a", "table");
    script.await(clone.put("b", FAMILY, "q", "clone"));
    script.await(clone.deleteRow("c".getBytes(UTF_8)));
    script.await(script.admin.splitRegion(CLONE, "b".getBytes(UTF_8)));
    script.await(script.admin.compactTable(CLONE));
    script.await(script.admin.dropSnapshot(SNAPSHOT));
    drainGarbageAndRestart();

    assertThat(script.scanValues(TABLE)).containsExactly("table", "shared", "shared");
    assertThat(script.scanValues(CLONE)).containsExactly("shared", "clone");
  }

  @Test
  void cloneKeepsFamilyIdsAndRetiredRules() {
    script.put("a", "in the dropped family");
    script.await(script.admin.flushTable(TABLE));
    alterTable(
        new TableChange.DropFamily(FAMILY),
        new TableChange.AddFamily(FAMILY, Retention.keepVersions(1)));
    script.put("a", "expired");
    script.await(script.admin.flushTable(TABLE));
    script.put("a", "first");
    alterTable(new TableChange.SetRetention(FAMILY, Retention.KEEP_ALL));
    script.put("a", "second");

    replaceTableWithClone();
    script.put("a", "third");

    assertThat(script.readVersions("a")).containsExactly("third", "second", "first");
  }

  @Test
  void cloneAssignsLaterTimestampsAfterClusterTimeStepsBack() {
    script.cluster.getNodes().forEach(node -> node.setClockOffset(Duration.ofHours(1)));
    script.simulation.runFor(Duration.ofSeconds(10));
    script.await(script.createClient().getAsyncTable(TABLE).put("a", FAMILY, "q", "old"));
    script.cluster.healAll();

    replaceTableWithClone();
    script.put("a", "new");

    assertThat(script.get("a")).contains("new");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hasRowWhoseOldCellIsPurgedAfterItsRegionHasFlushed(boolean isDrop) {
    alterTable(new TableChange.AddFamily("old", Retention.KEEP_ALL));
    script.splitAt("m");
    script.moveRegion("z", script.findOtherServer(script.findOwner("a")));
    script.await(script.table.put("a", "old", "q", "old"));
    script.put("z", "slow");
    script.simulation.runFor(Duration.ofMinutes(2));
    Node slowOwner = script.findOwner("z");
    NetworkRule lostFlushes =
        script
            .simulation
            .getNetwork()
            .dropMessages(
                NetworkRule.matchRequests(ClusterMethods.MAINTAIN_TABLE)
                    .and(message -> message.destination().equals(slowOwner.getAddress())));
    var snapshot = script.createClient().getAsyncAdmin().createSnapshot(TABLE, SNAPSHOT);
    script.simulation.runFor(Duration.ofSeconds(1));

    script.put("a", "new");
    TableChange change =
        isDrop
            ? new TableChange.DropFamily("old")
            : new TableChange.SetRetention("old", Retention.keepFor(Duration.ofMinutes(1)));
    script.await(script.admin.alterTable(TABLE, List.of(change), UndoMode.PURGE));
    assertThat(snapshot).isNotDone();
    lostFlushes.remove();
    script.await(snapshot);

    script.await(script.admin.cloneSnapshot(SNAPSHOT, CLONE));
    assertThat(script.scanValues(CLONE)).containsExactly("new", "slow");
  }

  @Test
  void hasRowWhoseOwnerHasYetToLearnOfDrop() {
    alterTable(new TableChange.AddFamily("old", Retention.KEEP_ALL));
    script.await(script.table.put("a", "old", "q", "old"));
    SimulatedNetwork network = script.simulation.getNetwork();
    network.rewriteRequests(
        ClusterMethods.HEARTBEAT, request -> request.toBuilder().clearMapUpdate().build());
    var drop =
        script.admin.alterTable(TABLE, List.of(new TableChange.DropFamily("old")), UndoMode.PURGE);
    script.simulation.runFor(Duration.ofMillis(50));

    var snapshot = script.createClient().getAsyncAdmin().createSnapshot(TABLE, SNAPSHOT);
    script.simulation.runFor(Duration.ofMillis(200));
    script.put("a", "new");
    assertThat(script.await(script.table.get("a")).orElseThrow().getCells()).hasSize(2);
    network.rewriteRequests(ClusterMethods.HEARTBEAT, request -> request);
    script.await(CompletableFuture.allOf(drop, snapshot));

    script.await(script.admin.cloneSnapshot(SNAPSHOT, CLONE));
    assertThat(script.scanValues(CLONE)).containsExactly("new");
  }

  @Test
  void succeedsWhileDeadServerOfOtherTableIsUnfenced() {
    script.put("a", "value");
    Node otherServer = script.findOtherServer(script.findOwner("a"));
    script.await(script.admin.createSnapshot(TABLE, "earlier"));
    script.await(script.admin.cloneSnapshot("earlier", "other"));
    long regionId = script.await(script.admin.listRegions("other")).getFirst().id();
    script.await(script.admin.moveRegion(regionId, otherServer.getName()));
    script.await(script.createClient().getAsyncTable("other").put("a", FAMILY, "q", "other"));
    NetworkRule lostFences =
        script
            .simulation
            .getNetwork()
            .dropMessages(message -> message.method().name().contains("Fence"));
    script.dropRelayedCalls();
    otherServer.getProcess().kill();
    script.simulation.runFor(Duration.ofSeconds(15));
    assertThat(lostFences.getMatchCount()).isPositive();
    script.put("b", "later");

    script.await(script.admin.createSnapshot(TABLE, SNAPSHOT));

    lostFences.remove();
    script.await(script.admin.cloneSnapshot(SNAPSHOT, CLONE));
    assertThat(script.scanValues(CLONE)).containsExactly("value", "later");
  }

  @Test
  void endsWhileFamiliesKeepChanging() {
    script
        .simulation
        .getNetwork()
        .delayMessages(
            NetworkRule.matchRequests(ClusterMethods.MAINTAIN_TABLE), Duration.ofMillis(200));

    assertSnapshotEndsDuringAlterations(Duration.ofMillis(100));
  }

  @Test
  void endsIfFlushOutlastsFirstDelayOfAlterations() {
    prolongFlushes(Duration.ofSeconds(6));

    assertSnapshotEndsDuringAlterations(Duration.ofMillis(300));
  }

  private void assertSnapshotEndsDuringAlterations(Duration interval) {
    var snapshot = script.createClient().getAsyncAdmin().createSnapshot(TABLE, SNAPSHOT);
    var alterations = new ArrayList<CompletableFuture<?>>();
    for (int index = 0; index < 100; index++) {
      alterations.add(
          script.admin.alterTable(
              TABLE, List.of(new TableChange.AddFamily("family" + index, Retention.KEEP_ALL))));
      script.simulation.runFor(interval);
    }

    assertThat(snapshot).isCompleted();
    alterations.forEach(script::await);
  }

  @Test
  void altersTableWhileRepeatedFlushOfSnapshotHangs() {
    SimulatedNetwork network = script.simulation.getNetwork();
    var flushes = NetworkRule.matchRequests(ClusterMethods.MAINTAIN_TABLE);
    network.delayMessages(flushes, Duration.ofSeconds(1)).limitTo(1);
    NetworkRule lostFlushes = network.dropMessages(flushes);
    var snapshot = script.createClient().getAsyncAdmin().createSnapshot(TABLE, SNAPSHOT);
    script.simulation.runFor(Duration.ofMillis(500));
    alterTable(new TableChange.AddFamily("first", Retention.KEEP_ALL));
    script.simulation.runFor(Duration.ofSeconds(1));

    alterTable(new TableChange.AddFamily("second", Retention.KEEP_ALL));

    assertThat(lostFlushes.getMatchCount()).isPositive();
    assertThat(snapshot).isNotDone();
    lostFlushes.remove();
    script.await(snapshot);
  }

  @Test
  void hasUnflushedRowsOfRegionThatMovesDuringFlush() {
    Node owner = script.findOwner("a");
    Node other = script.findOtherServer(owner);
    long regionId = script.findRegion("a").id();
    SimulatedNetwork network = script.simulation.getNetwork();
    script.put("a", "flushed by the move");
    network
        .delayMessages(NetworkRule.matchRequests(ClusterMethods.COMMIT), Duration.ofMillis(200))
        .limitTo(1);
    CompletableFuture<Void> flushWritten =
        script.runAtFailpoint(owner, Failpoint.FLUSH_WRITTEN, () -> {});
    CompletableFuture<Void> move = script.admin.moveRegion(regionId, other.getName());
    script.await(flushWritten);
    script.put("b", "carried by the move");
    network.delayMessages(
        message -> message.method().equals(ClusterMethods.MAINTAIN_TABLE), Duration.ofSeconds(1));

    script.await(CompletableFuture.allOf(move, script.admin.createSnapshot(TABLE, SNAPSHOT)));

    script.await(script.admin.cloneSnapshot(SNAPSHOT, CLONE));
    assertThat(script.scanValues(CLONE))
        .containsExactly("flushed by the move", "carried by the move");
  }

  @Test
  void removesRegionsOfSnapshotThatFailoverInterrupted() {
    script.put("a", "value");
    Node master = script.cluster.getActiveMaster();
    CompletableFuture<Void> kill =
        script.runAtFailpoint(
            master, Failpoint.SNAPSHOT_REGIONS_WRITTEN, master.getProcess()::kill);

    script.await(script.admin.createSnapshot(TABLE, SNAPSHOT));

    assertThat(kill).isDone();
    new GarbageInspector(script.cluster).awaitGarbageDrained();
    assertThat(script.await(script.admin.listSnapshots()))
        .extracting(SnapshotInfo::name)
        .containsExactly(SNAPSHOT);
  }

  @Test
  void pagesThroughRegionsOfLargeSnapshot() {
    createLargeTable(BATCH_REGION_COUNT + 10);
    SnapshotInfo snapshot = script.await(script.admin.createSnapshot(TABLE, SNAPSHOT));

    SnapshotPage first = script.await(script.admin.readSnapshotPage(snapshot, 0));
    SnapshotPage last =
        script.await(script.admin.readSnapshotPage(snapshot, first.getRegionsCount()));

    assertThat(snapshot.regionCount()).isEqualTo(BATCH_REGION_COUNT + 10);
    assertThat(first.getSchema().getName()).isEqualTo(TABLE);
    assertThat(last.getRegionsList())
        .hasSize(10)
        .allMatch(record -> record.getRedoPointsCount() == 0);
    assertThat(last.getRegions(0).getStartKey())
        .isEqualTo(first.getRegionsList().getLast().getEndKey());
    assertThat(last.getRegions(9).getFilesList()).hasSize(1);
  }

  @Test
  void finishesCloneOfSnapshotThatIsDroppedMeanwhile() {
    createLargeTable(5 * BATCH_REGION_COUNT);
    script.await(script.admin.createSnapshot(TABLE, SNAPSHOT));
    script.await(script.admin.dropTable(TABLE, UndoMode.PURGE));
    Address master = script.cluster.getActiveMaster().getAddress();
    NetworkRule slowLog =
        script
            .simulation
            .getNetwork()
            .delayMessages(
                message ->
                    message.source().equals(master) && message.method().name().contains("Append"),
                Duration.ofMillis(300));

    CompletableFuture<TableDefinition> clone = script.admin.cloneSnapshot(SNAPSHOT, TABLE);
    script.simulation.runFor(Duration.ofMillis(20));
    script.await(script.admin.dropSnapshot(SNAPSHOT));
    assertThat(clone).isNotDone();
    script.await(clone);

    slowLog.remove();
    new GarbageInspector(script.cluster).awaitGarbageDrained();
    assertThat(script.get("z")).contains("value");
  }

  @Test
  void rejectsInvalidRequests() {
    script = startCluster(Map.of("master.snapshot-memory", "150KiB"));
    script.await(script.admin.createSnapshot(TABLE, SNAPSHOT));

    script.assertRejected(script.admin.createSnapshot(TABLE, SNAPSHOT), "already exists");
    script.assertRejected(script.admin.createSnapshot(TABLE, "undo-7"), "reserved");
    script.assertRejected(script.admin.createSnapshot(TABLE, "a b"), "invalid snapshot name");
    script.assertRejected(
        script.admin.createSnapshot("absent", "other"), "'absent' does not exist");
    script.assertRejected(script.admin.createSnapshot(TABLE, "other"), "limit of 153600 bytes");
    script.assertRejected(script.admin.cloneSnapshot(SNAPSHOT, TABLE), "already exists");
    script.assertRejected(script.admin.cloneSnapshot(SNAPSHOT, "regionstore.x"), "reserved");
    script.assertRejected(script.admin.dropSnapshot("absent"), "'absent' does not exist");
  }

  private static ScriptedCluster startCluster(Map<String, String> extraSettings) {
    var settings = new HashMap<>(extraSettings);
    settings.putAll(
        Map.of(
            "region.flush-size",
            "16MiB",
            "region.log-max-size",
            "64MiB",
            "log.segment-size",
            "8MiB",
            "storage.block-size",
            "16KiB",
            "storage.block-cache-size",
            "16MiB",
            "storage.max-file-size",
            "1GiB",
            "storage.scan-page-size",
            "256KiB"));
    return new ScriptedCluster(1, ScriptedCluster.defineTable(), settings);
  }

  private void createLargeTable(int regionCount) {
    script.await(script.admin.dropTable(TABLE, UndoMode.PURGE));
    script.await(
        script.admin.createTable(
            ScriptedCluster.defineTable(),
            IntStream.range(1, regionCount)
                .mapToObj(index -> "%05d".formatted(index).getBytes(UTF_8))
                .toList()));
    script.put("z", "value");
  }

  /**
   * A delayed request would also hold up the heartbeats, so the replies confirm nothing instead.
   */
  private void prolongFlushes(Duration duration) {
    var lastEndNanos = new AtomicLong(script.simulation.getNowNanos());
    script
        .simulation
        .getNetwork()
        .rewriteReplies(
            ClusterMethods.MAINTAIN_TABLE,
            reply -> {
              if (script.simulation.getNowNanos() - lastEndNanos.get() < duration.toNanos()) {
                return reply.getDefaultInstanceForType();
              }
              lastEndNanos.set(script.simulation.getNowNanos());
              return reply;
            });
  }

  private void alterTable(TableChange... changes) {
    script.await(script.admin.alterTable(TABLE, List.of(changes), UndoMode.PURGE));
  }

  private void replaceTableWithClone() {
    script.await(script.admin.createSnapshot(TABLE, SNAPSHOT));
    script.await(script.admin.dropTable(TABLE, UndoMode.PURGE));
    drainGarbageAndRestart();
    script.await(script.admin.cloneSnapshot(SNAPSHOT, TABLE));
  }

  /** Later reads see only what is on the disks after all deletions. */
  private void drainGarbageAndRestart() {
    script.simulation.runFor(Duration.ofSeconds(10));
    new GarbageInspector(script.cluster).awaitGarbageDrained();
    script.cluster.getNodes().forEach(Node::losePower);
    script.cluster.healAll();
    script.simulation.runFor(Duration.ofSeconds(5));
  }
}
