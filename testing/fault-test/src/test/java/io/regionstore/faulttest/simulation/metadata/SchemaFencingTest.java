package io.regionstore.faulttest.simulation.metadata;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.client.AsyncTable;
import io.regionstore.client.OutcomeUnknownException;
import io.regionstore.client.RequestRefusedException;
import io.regionstore.client.Retention;
import io.regionstore.client.Row;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import io.regionstore.client.UndoMode;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.GetRequest;
import io.regionstore.protocol.MultiScanRequest;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.Failpoint;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedNetwork;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No server acknowledges, opens or compacts under a schema that has been replaced. */
class SchemaFencingTest {
  private static final Duration MAX_AGE = Duration.ofSeconds(15);

  private ScriptedCluster script;
  private SimulatedNetwork network;
  private Node owner;
  private AsyncTable staleTable;

  @Test
  void purgeWaitsForFenceOfDeadServer() {
    startCluster(Map.of());
    partitionFromMasters(owner);
    script.simulation.getCoordination().setAvailable(false);
    script.simulation.schedule(Duration.ofSeconds(6), script.simulation.getCoordination()::healAll);

    script.await(script.admin.dropTable(TABLE, UndoMode.PURGE));

    assertNoWriteToPurgedTable();
  }

  @Test
  void nextMasterWaitsForFenceOfRevokedServerWithoutRegions() {
    startCluster(Map.of("master.garbage-delay", "30s"));
    Node master = script.cluster.getActiveMaster();
    partitionFromMasters(owner);
    script.simulation.getCoordination().partition(master.getAddress());
    CompletableFuture<Void> purge = script.admin.dropTable(TABLE, UndoMode.PURGE);
    script.simulation.runFor(Duration.ofSeconds(4));

    master.getProcess().kill();
    script.await(purge);

    assertNoWriteToPurgedTable();
  }

  @Test
  void purgeWaitsForServerThatHasNotRespondedToNextMaster() {
    startCluster(Map.of("master.failure-timeout", "5s"));
    partitionFromMasters(owner);
    script.cluster.getActiveMaster().getProcess().kill();

    script.await(script.admin.dropTable(TABLE, UndoMode.PURGE));

    assertNoWriteToPurgedTable();
  }

  @Test
  void takeoverKeepsRowThatOnlyRelaxedAgeLimitRetains() {
    startCluster(Map.of());
    List<Node> otherServers =
        script.cluster.getNodes(Node.Role.REGION_SERVER).stream()
            .filter(node -> !node.equals(owner))
            .toList();
    otherServers.forEach(node -> node.getProcess().pause());
    script.simulation.runFor(Duration.ofSeconds(11));
    script.await(relaxAgeLimit());
    script.simulation.runFor(Duration.ofMinutes(6));

    // Without agreeing clocks, the next master sends no map for 3 s.
    List<Node> nodes = script.cluster.getNodes();
    nodes.forEach(node -> node.setClockOffset(Duration.ofSeconds(5L * nodes.indexOf(node))));
    script.cluster.getActiveMaster().getProcess().kill();
    owner.getProcess().kill();
    otherServers.forEach(node -> node.getProcess().resume());
    CompletableFuture<Optional<Row>> firstRead = staleTable.get("a");
    script.simulation.runFor(Duration.ofSeconds(20));

    assertThat(script.get("a")).contains("initial");
    assertThat(script.await(firstRead)).isPresent();
  }

  @Test
  void rejectsCompactionUnderRetiredAgeLimit() {
    startCluster(Map.of("master.failure-timeout", "10m"));
    CompletableFuture<?> alteration = relaxAgeLimit();
    NetworkRule lostHeartbeats = dropHeartbeatsAfterSuspension();
    CompletableFuture<Void> compaction =
        script.runAtFailpoint(owner, Failpoint.COMPACTION_WRITTEN, () -> {});
    script.simulation.runFor(Duration.ofMinutes(7));
    assertThat(compaction).isDone();

    lostHeartbeats.remove();
    assertThat(alteration.exceptionNow()).isInstanceOf(OutcomeUnknownException.class);
    script.await(relaxAgeLimit());

    assertThat(script.get("a")).contains("initial");
  }

  @Test
  void rowThatAScanOmitsDuringRelaxationDoesNotReturn() {
    startCluster(Map.of());
    long startMicros =
        script.await(staleTable.get("a")).orElseThrow().getCells().getFirst().timestampMicros();
    for (int index = 0; index < 200; index++) {
      script.await(
          script.table.mutate(
              RowMutation.create("row-" + index)
                  .setCell(FAMILY, "q", startMicros + 10_000L * index, "value")));
    }
    script.simulation.runUntil(
        () ->
            owner.getProcess().getContext().environment().getWallClockMicros()
                > startMicros + MAX_AGE.toNanos() / 1_000,
        MAX_AGE);
    network.delayMessages(
        NetworkRule.matchRequests(ClusterMethods.HEARTBEAT), Duration.ofMillis(200));

    CompletableFuture<?> alteration = relaxAgeLimit();
    var rowCounts = new ArrayList<Long>();
    while (!alteration.isDone()) {
      rowCounts.add(script.await(staleTable.countRows(Scan.ALL)));
    }
    script.await(alteration);
    rowCounts.add(script.await(staleTable.countRows(Scan.ALL)));

    assertThat(rowCounts.getLast()).isBetween(1L, 199L);
    assertThat(rowCounts.reversed()).isSorted();
  }

  @Test
  void rowThatAnUnfencedServerOmitsDuringRelaxationDoesNotReturn() {
    startCluster(Map.of("master.failure-timeout", "10m"));
    partitionFromMasters(owner);

    assertRowStaysOmitted(relaxAgeLimit());
  }

  @Test
  void relaxationWithUndoSnapshotWaitsForUnfencedServer() {
    startCluster(Map.of("master.failure-timeout", "10m"));
    NetworkRule flushReplies =
        network.delayMessages(
            NetworkRule.matchReplies(ClusterMethods.MAINTAIN_TABLE), Duration.ofMillis(100));
    // The version limit can destroy cells, so the change takes an undo snapshot.
    CompletableFuture<?> alteration = changeRule(Retention.keepVersions(1));
    script.simulation.runUntil(() -> flushReplies.getMatchCount() > 0, MAX_AGE);
    dropHeartbeatsToOwner();

    assertRowStaysOmitted(alteration);
  }

  @Test
  void nextMasterWaitsForUnfencedServerBeforeRelaxation() {
    startCluster(Map.of("master.failure-timeout", "20s"));
    partitionFromMasters(owner);
    CompletableFuture<?> alteration = relaxAgeLimit();
    script.simulation.runFor(Duration.ofSeconds(1));
    script.cluster.getActiveMaster().getProcess().kill();

    assertRowStaysOmitted(alteration);
  }

  @Test
  void relaxationFailsWithoutEffectWhileServerIsUnreachableAndUnfenced() {
    startCluster(Map.of("master.failure-timeout", "10m"));
    TableDefinition definition = script.await(script.admin.describeTable(TABLE));
    partitionFromMasters(script.findOtherServer(owner));
    CompletableFuture<?> alteration = relaxAgeLimit();
    script.simulation.runFor(Duration.ofSeconds(6));

    // The retries of the change suspend no reads.
    while (!alteration.isDone()) {
      CompletableFuture<Optional<Row>> read = script.table.get("a");
      script.simulation.runFor(Duration.ofMillis(500));
      assertThat(read).isCompleted();
    }

    assertThat(alteration.exceptionNow())
        .isInstanceOf(RequestRefusedException.class)
        .hasMessageContaining("is unchanged");
    assertThat(script.await(script.admin.describeTable(TABLE))).isEqualTo(definition);
  }

  @Test
  void relaxationKeepsRowOfServerThatIsFencedMeanwhile() {
    startCluster(Map.of());
    partitionFromMasters(owner);

    script.await(relaxAgeLimit());
    script.simulation.runFor(MAX_AGE);

    assertThat(script.await(staleTable.get("a"))).isPresent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"get", "scan", "multi-scan"})
  void readThatResumesOnFencedServerDoesNotApplyRetiredAgeLimit(String kind) {
    startCluster(Map.of());
    // The new owner does not prefetch a large value, so the read waits for its load.
    script.put("a", "v".repeat(1 << 20));
    script.await(script.admin.flushTable(TABLE));
    script.crashOwner("a");
    script.simulation.runFor(Duration.ofSeconds(11));
    Node newOwner = script.findOwner("a");
    NetworkRule blockReplies =
        network.delayMessages(
            NetworkRule.matchReplies(FileMethods.READ_SMALL)
                .or(NetworkRule.matchReplies(FileMethods.READ_BULK))
                .and(message -> message.destination().equals(newOwner.getAddress())),
            Duration.ofMillis(100));
    CompletableFuture<Boolean> omitsRow = readFromServer(newOwner, kind);
    script.simulation.runUntil(() -> blockReplies.getMatchCount() > 0, MAX_AGE);
    script.simulation.runFor(Duration.ofMillis(50));
    blockReplies.remove();
    assertThat(omitsRow).isNotDone();
    partitionFromMasters(newOwner);
    newOwner.getProcess().pause();
    script.await(relaxAgeLimit());
    script.simulation.runFor(Duration.ofSeconds(4));
    newOwner.getProcess().resume();

    assertThat(script.await(omitsRow.exceptionally(_ -> false))).isFalse();
    assertThat(script.get("a")).isPresent();
  }

  @Test
  void suspendedServerErasesNoCellByRetiredAgeLimit() {
    startCluster(Map.of("master.failure-timeout", "10m"));
    script.await(
        changeRule(Retention.expireOnAny(Retention.keepFor(MAX_AGE), Retention.keepVersions(2))));
    CompletableFuture<?> alteration = relaxAgeLimit();
    NetworkRule lostHeartbeats = dropHeartbeatsAfterSuspension();
    // The client fetches the schema that suspends reads, which the owner then requires.
    script.await(staleTable.mutate(RowMutation.create("b").deleteColumn(FAMILY, "q")));
    script.simulation.runFor(MAX_AGE);

    // Under a version limit, this delete rewrites the column without its expired cells.
    CompletableFuture<?> deletion =
        staleTable.mutate(
            RowMutation.create("a")
                .deleteColumn(FAMILY, "q".getBytes(StandardCharsets.UTF_8), 1, 2));
    script.simulation.runFor(Duration.ofSeconds(2));
    lostHeartbeats.remove();
    script.await(alteration);
    script.await(deletion);

    assertThat(script.get("a")).contains("initial");
  }

  @Test
  void suspendedServerExpiresNoPutByRetiredAgeLimit() {
    startCluster(Map.of("master.failure-timeout", "10m"));

    mutateOnStaleServer(RowMutation.create("c").setCell(FAMILY, "q", 1, "backfill"));

    assertThat(script.get("c")).contains("backfill");
  }

  @Test
  void suspendedServerExpiresNoVersionByRetiredVersionLimit() {
    startCluster(Map.of("master.failure-timeout", "10m"));
    script.await(
        changeRule(
            Retention.expireOnAny(
                Retention.keepFor(Duration.ofDays(1)), Retention.keepVersions(1))));
    script.put("c", "older");

    mutateOnStaleServer(RowMutation.create("c").setCell(FAMILY, "q", "newer"));

    assertThat(script.readVersions("c")).containsExactly("newer", "older");
  }

  @Test
  void serverWithoutRelaxedVersionLimitExpiresNoVersion() {
    startCluster(Map.of("master.failure-timeout", "10m"));
    script.await(changeRule(Retention.keepVersions(1)));
    script.await(staleTable.put("a", FAMILY, "q", "older"));
    NetworkRule lostHeartbeats = dropHeartbeatsToOwner();
    CompletableFuture<?> alteration = changeRule(Retention.KEEP_ALL);
    script.simulation.runFor(Duration.ofSeconds(2));
    boolean isCommitted = script.getSchema().getRetiredRulesCount() == 2;

    script.await(staleTable.put("a", FAMILY, "q", "newer"));
    lostHeartbeats.remove();
    script.await(alteration);

    assertThat(script.readVersions("a"))
        .isEqualTo(isCommitted ? List.of("newer", "older") : List.of("newer"));
  }

  /** Sends {@code mutation} after the commit of a relaxation, which the owner has not received. */
  private void mutateOnStaleServer(RowMutation mutation) {
    int retiredRuleCount = script.getSchema().getRetiredRulesCount();
    CompletableFuture<?> alteration = relaxAgeLimit();
    NetworkRule lostHeartbeats = dropHeartbeatsAfterSuspension();
    script.await(staleTable.mutate(RowMutation.create("b").deleteColumn(FAMILY, "q")));
    script.simulation.runFor(Duration.ofSeconds(2));
    assertThat(script.getSchema().getRetiredRulesCount()).isEqualTo(retiredRuleCount + 1);

    CompletableFuture<?> write = staleTable.mutate(mutation);
    script.simulation.runFor(Duration.ofSeconds(2));
    lostHeartbeats.remove();
    script.await(alteration);
    script.await(write);
  }

  /** Returns whether the read succeeds without row "a". A client would retry at the next owner. */
  private CompletableFuture<Boolean> readFromServer(Node server, String kind) {
    TableSchema schema = script.getSchema();
    long tableId = schema.getTableId();
    int version = schema.getVersion();
    var get =
        GetRequest.newBuilder()
            .setTableId(tableId)
            .setSchemaVersion(version)
            .addKeys(ByteString.copyFromUtf8("a"));
    var scan = ScanRequest.newBuilder().setTableId(tableId).setSchemaVersion(version);
    var multiScan =
        MultiScanRequest.newBuilder().setTableId(tableId).setSchemaVersion(version).addScans(scan);
    return switch (kind) {
      case "get" ->
          script
              .callServer(server, DataMethods.GET, get.build())
              .thenApply(
                  response -> response.getRejectionsCount() == 0 && response.getRows(0).isEmpty());
      case "scan" ->
          script
              .callServer(server, DataMethods.SCAN, scan.build())
              .thenApply(response -> !response.hasRejection() && response.getRows().isEmpty());
      default ->
          script
              .callServer(server, DataMethods.MULTI_SCAN, multiScan.build())
              .thenApply(
                  response ->
                      response.getRejectionsCount() == 0
                          && response.getPages(0).getRows().isEmpty());
    };
  }

  private void assertRowStaysOmitted(CompletableFuture<?> alteration) {
    script.simulation.runFor(MAX_AGE.plusSeconds(1));
    assertThat(script.await(staleTable.get("a"))).isEmpty();

    script.simulation.runFor(Duration.ofSeconds(12));
    network.healAll();
    script.await(alteration);

    assertThat(script.get("a")).isEmpty();
  }

  /** Lets the owner confirm the suspension of reads, but not receive the commit that follows. */
  private NetworkRule dropHeartbeatsAfterSuspension() {
    NetworkRule slowReplies =
        network.delayMessages(
            NetworkRule.matchReplies(ClusterMethods.HEARTBEAT), Duration.ofMillis(500));
    while (!script.getSchema().getPendingSchemaChange().getSuspendsReads()) {
      script.simulation.runFor(Duration.ofMillis(50));
    }

    script.simulation.runFor(Duration.ofMillis(300));
    slowReplies.remove();
    return dropHeartbeatsToOwner();
  }

  private NetworkRule dropHeartbeatsToOwner() {
    return network.dropMessages(
        NetworkRule.matchRequests(ClusterMethods.HEARTBEAT)
            .and(message -> message.destination().equals(owner.getAddress())));
  }

  private void startCluster(Map<String, String> settings) {
    script =
        new ScriptedCluster(
            1,
            TableDefinition.create(TABLE).withFamily(FAMILY, Retention.keepFor(MAX_AGE)),
            settings);
    network = script.simulation.getNetwork();
    owner = script.findOwner("a");
    script.put("a", "initial");
    script.await(script.admin.flushTable(TABLE));
    staleTable = script.openTableWithLocationOf("a");
  }

  private CompletableFuture<?> relaxAgeLimit() {
    return changeRule(Retention.KEEP_ALL);
  }

  private CompletableFuture<?> changeRule(Retention rule) {
    return script.admin.alterTable(TABLE, List.of(new TableChange.SetRetention(FAMILY, rule)));
  }

  private void partitionFromMasters(Node server) {
    script
        .cluster
        .getNodes(Node.Role.MASTER)
        .forEach(master -> network.partition(master.getAddress(), server.getAddress()));
  }

  /** The writing client has cached the purged table's id and location. */
  private void assertNoWriteToPurgedTable() {
    script.await(script.admin.createTable(ScriptedCluster.defineTable()));
    boolean isAcknowledged =
        script.await(
            staleTable.put("a", FAMILY, "q", "recreated").handle((_, failure) -> failure == null));
    network.healAll();
    script.simulation.runFor(Duration.ofSeconds(10));
    assertThat(script.scanValues(TABLE))
        .isEqualTo(isAcknowledged ? List.of("recreated") : List.of());
  }
}
