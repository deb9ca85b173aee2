package io.regionstore.faulttest.simulation;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.OutcomeUnknownException;
import io.regionstore.client.Retention;
import io.regionstore.client.Row;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import io.regionstore.client.UndoMode;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.runtime.Failpoint;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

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
    NetworkRule lostHeartbeats =
        network.dropMessages(
            NetworkRule.matchRequests(ClusterMethods.HEARTBEAT)
                .and(message -> message.destination().equals(owner.getAddress())));
    CompletableFuture<?> alteration = relaxAgeLimit();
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

  /** See journal/relaxed-age-limit-returns-expired-rows.md. */
  @Test
  @Tag("expected-failure")
  void rowThatAnUnfencedServerOmitsDuringRelaxationDoesNotReturn() {
    startCluster(Map.of("master.failure-timeout", "10m"));
    partitionFromMasters(owner);
    CompletableFuture<?> alteration = relaxAgeLimit();
    script.simulation.runFor(MAX_AGE.plusSeconds(1));
    assertThat(script.await(staleTable.get("a"))).isEmpty();

    network.healAll();
    script.await(alteration);

    Optional<String> value = script.get("a");
    assertThatThrownBy(() -> assertThat(value).isEmpty()).isInstanceOf(AssertionError.class);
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
    return script.admin.alterTable(
        TABLE, List.of(new TableChange.SetRetention(FAMILY, Retention.KEEP_ALL)));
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
