package io.regionstore.faulttest.simulation;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.Condition;
import io.regionstore.client.RequestRefusedException;
import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import io.regionstore.protocol.DataMethods;
import io.regionstore.simulation.NetworkRule;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every clock is wrong for a while, and is then corrected. */
class ClockCorrectionTest {
  private static final Duration CLOCK_ERROR = Duration.ofDays(200);
  private static final Duration STEP_DELAY = Duration.ofMinutes(3);
  private static final byte[] QUALIFIER = {'q'};

  private final ScriptedCluster script =
      new ScriptedCluster(
          1,
          TableDefinition.create(TABLE)
              .withFamily(
                  FAMILY,
                  Retention.expireOnAny(
                      Retention.keepVersions(3), Retention.keepFor(Duration.ofDays(100)))),
          Map.of(
              "master.clock-step-delay",
              STEP_DELAY.toMinutes() + "m",
              "master.undo-period",
              "24h",
              "storage.max-row-size",
              "1MiB"));

  @Test
  void compactionKeepsHiddenCellsAcrossFailoverAndPowerLoss() {
    script.put("row", "value");
    script.await(script.admin.flushTable(TABLE));

    stepClocks(CLOCK_ERROR);
    compactTable();
    script.cluster.getActiveMaster().getProcess().kill();
    compactTable();
    restartCluster(CLOCK_ERROR);
    compactTable();
    assertThat(script.get("row")).isEmpty();
    stepClocks(Duration.ZERO);

    assertThat(script.get("row")).contains("value");
  }

  @Test
  void erasesExpiredCellsOnlyAfterStepDelay() {
    script.put("row", "value");
    script.await(script.admin.flushTable(TABLE));

    restartCluster(CLOCK_ERROR);
    script.simulation.runFor(STEP_DELAY.minusMinutes(1));
    restartCluster(CLOCK_ERROR);
    compactTable();
    assertThat(script.findRegion("row").fileCount()).isPositive();
    script.simulation.runFor(Duration.ofMinutes(1));
    compactTable();

    assertThat(script.findRegion("row").fileCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ruleChangeExpiresOnlyCellsThatHadExpiredAtItsTrueTime(boolean isCorrectedWhileDown) {
    setRetention(Retention.keepFor(Duration.ofSeconds(30)));
    script.put("row", "expired");
    script.simulation.runFor(Duration.ofSeconds(40));
    script.put("row", "live");
    script.await(script.table.put("row", FAMILY, "deleted", "deleted"));

    stepClocks(CLOCK_ERROR);
    setRetention(Retention.KEEP_ALL);
    script.await(script.table.mutate(RowMutation.create("row").deleteColumn(FAMILY, "deleted")));
    script.simulation.runFor(Duration.ofSeconds(40));
    compactTable();
    assertThat(script.get("row")).isEmpty();
    script.await(script.admin.createSnapshot(TABLE, "snapshot"));
    if (isCorrectedWhileDown) {
      restartCluster(Duration.ZERO);
    } else {
      stepClocks(Duration.ZERO);
    }
    compactTable();

    assertThat(script.readVersions("row")).containsExactly("live");
    script.await(script.admin.cloneSnapshot("snapshot", "clone"));
    assertThat(script.scanValues("clone")).containsExactly("live");
  }

  @Test
  void timeRangeDeleteKeepsHiddenVersions() {
    script.put("row", "value");

    stepClocks(CLOCK_ERROR);
    script.await(deleteEarliestTimestamp());
    setRetention(Retention.keepVersions(3));
    assertRefused(deleteEarliestTimestamp());
    stepClocks(Duration.ZERO);

    assertThat(script.get("row")).contains("value");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowSizeLimitKeepsHiddenCells(boolean changesRule) {
    String largeValue = "v".repeat(600_000);
    script.put("row", largeValue);

    stepClocksForward(changesRule);
    assertRefused(script.table.put("row", FAMILY, "other", largeValue));
    stepClocks(Duration.ZERO);

    assertThat(script.readVersions("row")).containsExactly(largeValue);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void updatesDoNotOverwriteHiddenCells(boolean changesRule) {
    script.await(incrementCounter("row"));

    stepClocksForward(changesRule);
    assertRefused(incrementCounter("row"));
    assertRefused(
        script.table.checkAndMutate(
            Condition.columnIsAbsent(FAMILY, QUALIFIER),
            RowMutation.create("row").setCell(FAMILY, "q", "value")));
    assertThat(script.await(incrementCounter("new row"))).isEqualTo(1);
    stepClocks(Duration.ZERO);

    assertThat(script.await(incrementCounter("row"))).isEqualTo(2);
  }

  @Test
  void restartsCounterThatWasWrittenAndExpiredAfterStep() {
    setRetention(Retention.keepFor(Duration.ofSeconds(5)));
    stepClocks(CLOCK_ERROR);
    script.await(incrementCounter("row"));

    script.simulation.runFor(Duration.ofSeconds(6));

    assertThat(script.await(incrementCounter("row"))).isEqualTo(1);
  }

  @Test
  void keepsUndoSnapshotWhileClocksAreAhead() {
    script.put("row", "value");
    script.await(script.admin.dropTable(TABLE));

    stepClocks(CLOCK_ERROR);
    stepClocks(Duration.ZERO);

    script.await(script.admin.undropTable(TABLE));
    assertThat(script.scanValues(TABLE)).containsExactly("value");
  }

  @Test
  void keepsCellAndUndoSnapshotFromClocksThatAreBehind() {
    stepClocks(CLOCK_ERROR.negated());
    restartCluster(CLOCK_ERROR.negated());
    script.put("row", "value");
    script.await(script.admin.dropTable(TABLE));

    stepClocks(Duration.ZERO);
    script.simulation.runFor(STEP_DELAY);

    script.await(script.admin.undropTable(TABLE));
    assertThat(script.scanValues(TABLE)).containsExactly("value");
  }

  @Test
  void millisecondTableKeepsEachVersionAfterStepBack() {
    script.await(script.admin.dropTable(TABLE));
    script.await(
        script.admin.createTable(
            TableDefinition.create(TABLE)
                .withFamily(FAMILY, Retention.KEEP_ALL)
                .withMillisecondTimestamps()));
    stepClocks(CLOCK_ERROR);
    script.put("row", "1");
    stepClocks(Duration.ZERO);

    script.put("row", "2");
    script.simulation.runFor(Duration.ofMillis(1));
    script.put("row", "3");
    script.crashOwner("row");
    script.put("row", "4");

    assertThat(script.readVersions("row")).containsExactly("4", "3", "2", "1");
  }

  @Test
  void timestampsThatAreAheadMoveNoOtherTable() {
    script.await(script.admin.createTable(TableDefinition.create("other").withFamily(FAMILY)));
    AsyncTable otherTable = script.createClient().getAsyncTable("other");
    long startMicros = assignTimestamp(otherTable);
    stepClocks(CLOCK_ERROR);
    script.put("row", "value");
    stepClocks(Duration.ZERO);

    for (Node server : script.cluster.getNodes(Node.Role.REGION_SERVER)) {
      script.moveRegion("row", server);
    }
    assignTimestamp(otherTable);
    restartCluster(Duration.ZERO);

    assertThat(Duration.of(assignTimestamp(otherTable) - startMicros, ChronoUnit.MICROS))
        .isLessThan(Duration.ofMinutes(5));
  }

  @Test
  void retriesIncrementWithLostResponseAfterCorrection() {
    stepClocks(Duration.ofDays(1));
    script.put("row", "value");
    stepClocks(Duration.ofDays(2));
    compactTable();
    stepClocks(Duration.ZERO);
    AsyncTable table = script.openTableWithLocationOf("counter");

    script
        .simulation
        .getNetwork()
        .dropMessages(NetworkRule.matchReplies(DataMethods.UPDATE))
        .limitTo(1);

    assertThat(script.await(table.increment("counter", FAMILY, "q", 1))).isEqualTo(1);
  }

  @Test
  void retriesRangeDeleteWithLostResponseAfterCorrection() {
    stepClocks(Duration.ofDays(1));
    script.await(script.createClient().getAsyncTable(TABLE).deletePrefix(QUALIFIER));
    stepClocks(Duration.ofDays(2));
    script.await(script.createClient().getAsyncTable(TABLE).deletePrefix(QUALIFIER));
    stepClocks(Duration.ZERO);

    NetworkRule lostResponse =
        script
            .simulation
            .getNetwork()
            .dropMessages(NetworkRule.matchReplies(DataMethods.DELETE_RANGE))
            .limitTo(1);
    script.await(script.table.deletePrefix(QUALIFIER));

    assertThat(lostResponse.getMatchCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void assignsNoTimestampThatMayBeBehindByDowntime(boolean stepsWhileDown) {
    setRetention(Retention.keepFor(Duration.ofSeconds(30)));
    restartCluster(stepsWhileDown ? CLOCK_ERROR.negated() : Duration.ZERO);
    stepClocks(CLOCK_ERROR.negated());

    assertThat(
            script.simulation.awaitFailure(
                script.table.put("row", FAMILY, "q", "rejected"), Duration.ofMinutes(1)))
        .hasMessageContaining("no timestamp is assigned");

    stepClocks(Duration.ZERO);
    script.put("row", "value");
    assertThat(script.readVersions("row")).containsExactly("value");
  }

  private long assignTimestamp(AsyncTable table) {
    script.await(table.put("row", FAMILY, "q", "value"));
    return script.await(table.get("row")).orElseThrow().getCells().getFirst().timestampMicros();
  }

  private CompletableFuture<Long> incrementCounter(String key) {
    return script.table.increment(key, FAMILY, "q", 1);
  }

  private CompletableFuture<Void> deleteEarliestTimestamp() {
    return script.table.mutate(RowMutation.create("row").deleteColumn(FAMILY, QUALIFIER, 0, 1));
  }

  private void assertRefused(CompletableFuture<?> write) {
    assertThat(script.simulation.awaitFailure(write, Duration.ofMinutes(1)))
        .isInstanceOf(RequestRefusedException.class)
        .hasMessageContaining("recent step of cluster time");
  }

  private void compactTable() {
    script.await(script.admin.compactTable(TABLE));
  }

  private void setRetention(Retention retention) {
    script.await(
        script.admin.alterTable(TABLE, List.of(new TableChange.SetRetention(FAMILY, retention))));
  }

  private void stepClocksForward(boolean changesRule) {
    stepClocks(CLOCK_ERROR);
    if (changesRule) {
      setRetention(Retention.KEEP_ALL);
    }
  }

  private void restartCluster(Duration clockOffset) {
    script.cluster.getNodes().forEach(Node::losePower);
    script.simulation.runFor(Duration.ofMinutes(1));
    script.cluster.getNodes().forEach(Node::start);
    stepClocks(clockOffset);
  }

  private void stepClocks(Duration offset) {
    script.cluster.getNodes().forEach(node -> node.setClockOffset(offset));
    script.simulation.runFor(Duration.ofSeconds(10));
  }
}
