package io.regionstore.faulttest.simulation.request;

import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncAdmin;
import io.regionstore.client.Condition;
import io.regionstore.client.LoadFile;
import io.regionstore.client.LoadFileBuilder;
import io.regionstore.client.RegionInfo;
import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.client.SnapshotInfo;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import io.regionstore.client.UndoMode;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.CloneSnapshotRequest;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.SnapshotHandle;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a call that fails changes, and what it reports about that. */
class CallOutcomeTest {
  private final ScriptedCluster script =
      new ScriptedCluster(
          1, ScriptedCluster.defineTable(), Map.of(MasterSettings.UNDO_PERIOD.key(), "1h"));
  private final Simulation simulation = script.simulation;
  private final AsyncAdmin admin = script.admin;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsUnknownOutcomeOfNewTableThatDoesNotServe(boolean dropsSnapshot) {
    SnapshotInfo snapshot = script.await(admin.createSnapshot(TABLE, "snapshot"));
    var request =
        CloneSnapshotRequest.newBuilder()
            .setSnapshot(
                SnapshotHandle.newBuilder().setSnapshotId(snapshot.id()).setTableName(TABLE))
            .setNewTableName("clone")
            .setDropsSnapshot(dropsSnapshot);
    script.cluster.getNodes(Node.Role.REGION_SERVER).forEach(node -> node.getProcess().kill());

    assertUnknownOutcome(
        script.callServer(
            script.cluster.getActiveMaster(), AdminMethods.CLONE_SNAPSHOT, request.build()));

    assertThat(script.await(admin.listTables())).hasSize(2);
  }

  @Test
  void startsNoRangeDeleteThatHasWaitedForMasterPastItsDeadline() {
    script.put("k1", "earlier");
    var master = script.cluster.getActiveMaster().getProcess();
    master.pause();
    var delete = script.table.withDeadlineAfter(Duration.ofMillis(100)).deletePrefix("k");
    simulation.runFor(Duration.ofMillis(200));
    assertThat(delete).isCompletedExceptionally();
    script.put("k2", "later");

    master.resume();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(script.get("k2")).contains("later");
    assertThat(script.get("k1")).contains("earlier");
  }

  @Test
  void loadWaitsForExpiredRangeDeleteOnlyWithinItsRange() {
    script.put("k1", "earlier");
    // Delays only the flush's file, so the files of the loads overtake it.
    NetworkRule slowFlush =
        simulation
            .getNetwork()
            .delayMessages(
                message -> message.isReply() && message.method().name().endsWith("StoreFile"),
                Duration.ofMillis(400));
    assertUnknownOutcome(script.table.withDeadlineAfter(Duration.ofMillis(100)).deletePrefix("k"));
    slowFlush.remove();

    var overlappingLoad = script.table.load(createLoadFile(/* loadId= */ 1, "k2"));
    script.await(script.table.load(createLoadFile(/* loadId= */ 2, "z")));
    assertThat(script.get("k1")).contains("earlier");
    script.await(overlappingLoad);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(script.get("k1")).isEmpty();
    assertThat(script.get("k2")).contains("loaded");
  }

  private static LoadFile createLoadFile(long loadId, String key) {
    var files = new ArrayList<LoadFile>();
    var builder = new LoadFileBuilder(loadId, List.of(), files::add);
    builder.add(RowMutation.create(key).setCell(ScriptedCluster.FAMILY, "q", "loaded"));
    builder.finish();
    return files.getFirst();
  }

  @Test
  void startsNoUpdateThatHasWaitedForOpeningPastItsDeadline() {
    script.put("row", "earlier");
    simulation
        .getNetwork()
        .delayMessages(
            message -> message.isReply() && message.method().name().startsWith("Read"),
            Duration.ofMillis(300));
    script.findOwner("row").getProcess().kill();
    var opening = script.table.get("row");
    var keys = new ArrayList<String>();
    while (!opening.isDone()) {
      keys.add("row" + keys.size());
      RowMutation mutation =
          RowMutation.create(keys.getLast()).setCell(ScriptedCluster.FAMILY, "q", "late");
      var _ =
          script
              .table
              .withDeadlineAfter(Duration.ofMillis(50))
              .checkAndMutate(Condition.rowIsAbsent(), mutation);
      simulation.runFor(Duration.ofMillis(50));
    }
    simulation.runFor(Duration.ofSeconds(5));

    // The deadlines of the last two updates may follow the opening.
    assertThat(keys.subList(0, keys.size() - 2))
        .isNotEmpty()
        .allSatisfy(key -> assertThat(script.get(key)).isEmpty());
  }

  @Test
  void reportsUnknownOutcomeOfMoveWhoseTargetDiesAfterCommit() {
    RegionInfo region = script.findRegion("row");
    Node target = script.findOtherServer(script.findOwner("row"));
    simulation
        .getNetwork()
        .dropMessages(
            NetworkRule.matchReplies(ClusterMethods.OPEN_REGIONS)
                .and(message -> message.source().equals(target.getAddress())));
    var move = admin.moveRegion(region.id(), target.getName());
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(script.findOwner("row")).isEqualTo(target);

    target.getProcess().kill();

    assertUnknownOutcome(move);
  }

  @Test
  void retriedAlterationDoesNotChangeRecreatedTable() {
    dropFirstReply(AdminMethods.ALTER_TABLE);
    var alteration =
        admin.alterTable(
            TABLE,
            List.of(
                new TableChange.AddFamily("g", Retention.DEFAULT),
                new TableChange.DropFamily(ScriptedCluster.FAMILY)),
            UndoMode.PURGE);
    simulation.runFor(Duration.ofSeconds(1));
    script.await(admin.dropTable(TABLE));
    script.await(admin.createTable(ScriptedCluster.defineTable()));
    script.put("row", "value");

    assertUnknownOutcome(alteration);

    assertThat(script.get("row")).contains("value");
  }

  @Test
  void retriedCreationDoesNotRestoreDroppedTable() {
    dropFirstReply(AdminMethods.CREATE_TABLE);
    var creation = admin.createTable(TableDefinition.create("other").withFamily("f"));
    simulation.runFor(Duration.ofSeconds(1));
    script.await(admin.dropTable("other"));

    assertUnknownOutcome(creation);

    assertThat(script.await(admin.listTables()))
        .extracting(TableDefinition::name)
        .containsExactly(TABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retriedSnapshotCreationDoesNotRestoreDroppedSnapshot(boolean killsMaster) {
    dropFirstReply(AdminMethods.CREATE_SNAPSHOT);
    var creation = admin.createSnapshot(TABLE, "snapshot");
    simulation.runFor(Duration.ofSeconds(1));
    script.await(admin.dropSnapshot("snapshot"));
    if (killsMaster) {
      script.cluster.getActiveMaster().getProcess().kill();
    }

    simulation.runUntil(creation::isDone, Duration.ofMinutes(3));

    assertThat(script.await(admin.listSnapshots())).isEmpty();
    assertUnknownOutcome(creation);
    assertThat(script.await(admin.createSnapshot(TABLE, "snapshot")).name()).isEqualTo("snapshot");
  }

  @Test
  void retriedSnapshotCreationFailsAfterMoreDropsThanMasterRetains() {
    dropFirstReply(AdminMethods.CREATE_SNAPSHOT);
    var creation = admin.createSnapshot(TABLE, "snapshot");
    simulation.runFor(Duration.ofSeconds(1));
    script.await(admin.dropSnapshot("snapshot"));
    for (int index = 0; index < 512; index++) {
      script.await(admin.createSnapshot(TABLE, "other"));
      script.await(admin.dropSnapshot("other"));
    }
    assertThat(creation).isNotDone();

    script.cluster.getActiveMaster().getProcess().kill();

    assertUnknownOutcome(creation);
    assertThat(script.await(admin.listSnapshots())).isEmpty();
  }

  @Test
  void retriedCloneFailsAfterMoreDropsThanMasterRetains() {
    script.await(admin.createSnapshot(TABLE, "snapshot"));
    dropFirstReply(AdminMethods.CLONE_SNAPSHOT);

    assertRetryFailsAfterManyDrops(admin.cloneSnapshot("snapshot", "new"));

    script.await(admin.cloneSnapshot("snapshot", "new"));
  }

  @Test
  void retriedTableCreationFailsAfterMoreDropsThanMasterRetains() {
    var definition = TableDefinition.create("new").withFamily("f");
    dropFirstReply(AdminMethods.CREATE_TABLE);

    assertRetryFailsAfterManyDrops(admin.createTable(definition));

    script.await(admin.createTable(definition));
  }

  private void assertRetryFailsAfterManyDrops(CompletableFuture<TableDefinition> creation) {
    simulation.runFor(Duration.ofSeconds(1));
    // Delays the retry, which would otherwise follow the timeout of the first attempt.
    NetworkRule lostRetries =
        simulation.getNetwork().dropMessages(NetworkRule.matchRequests(AdminMethods.CREATE_TABLE));
    script.await(admin.dropTable("new", UndoMode.PURGE));
    for (int index = 0; index < 512; index++) {
      script.await(admin.createSnapshot(TABLE, "other"));
      script.await(admin.dropSnapshot("other"));
    }
    assertThat(creation).isNotDone();

    lostRetries.remove();
    script.cluster.getActiveMaster().getProcess().kill();

    assertUnknownOutcome(creation);
    assertThat(script.await(admin.listTables())).hasSize(1);
  }

  @Test
  void masterDoesNotStartDropThatExpiresBehindAlteration() {
    script.await(
        admin.alterTable(TABLE, List.of(new TableChange.AddFamily("g", Retention.DEFAULT))));
    simulation
        .getNetwork()
        .delayMessages(
            NetworkRule.matchReplies(ClusterMethods.MAINTAIN_TABLE), Duration.ofSeconds(3));
    var alteration = admin.alterTable(TABLE, List.of(new TableChange.DropFamily("g")));
    simulation.runFor(Duration.ofSeconds(1));

    assertUnknownOutcome(admin.withDeadlineAfter(Duration.ofSeconds(1)).dropTable(TABLE));

    script.await(alteration);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(script.await(admin.listTables())).hasSize(1);
  }

  @Test
  void writeThatExpiresDuringBlockLoadDoesNotFollowLaterWrite() {
    script.await(
        script.table.mutate(
            RowMutation.create("row")
                .setCell(ScriptedCluster.FAMILY, new byte[0], 5, new byte[1 << 20])));
    script.await(admin.flushTable(TABLE));
    script.crashOwner("row");
    script.put("z", "value");
    NetworkRule slowReads =
        simulation
            .getNetwork()
            .delayMessages(
                message -> message.isReply() && message.method().name().startsWith("Read"),
                Duration.ofMillis(400));
    var deletion =
        script
            .table
            .withDeadlineAfter(Duration.ofMillis(100))
            .mutate(
                RowMutation.create("row").deleteColumn(ScriptedCluster.FAMILY, new byte[0], 1, 10));
    assertUnknownOutcome(deletion);
    assertThat(slowReads.getMatchCount()).isPositive();

    script.await(
        script.table.mutate(
            RowMutation.create("row")
                .setCell(ScriptedCluster.FAMILY, new byte[0], 6, new byte[1])));

    simulation.runFor(Duration.ofSeconds(10));
    assertThat(script.get("row")).isPresent();
  }

  private void dropFirstReply(RpcMethod<?, ?> method) {
    simulation.getNetwork().dropMessages(NetworkRule.matchReplies(method)).limitTo(1);
  }

  private void assertUnknownOutcome(CompletableFuture<?> call) {
    assertThat(simulation.awaitFailure(call, Duration.ofMinutes(3)).getCode())
        .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }
}
