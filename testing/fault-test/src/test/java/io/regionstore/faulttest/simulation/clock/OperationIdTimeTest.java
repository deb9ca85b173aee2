package io.regionstore.faulttest.simulation.clock;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.BackupOptions;
import io.regionstore.client.RowMutation;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.simulation.NetworkRule;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No clock error and no downtime affects the deduplication of retries. */
class OperationIdTimeTest extends ClockScenario {

  @Test
  void retriesIncrementWithLostResponseAfterCorrection() {
    stepClocks(Duration.ofDays(1));
    script.put("row", "value");
    stepClocks(Duration.ofDays(2));
    compactTable();
    stepClocks(Duration.ZERO);

    assertThat(script.await(incrementWithLostResponse())).isEqualTo(1);
  }

  @Test
  void retriesIncrementWithLostResponseAfterErasureOfResultsDuringError() {
    stepClocks(Duration.ofDays(1));
    script.await(script.createClient().getAsyncTable(TABLE).increment("row", FAMILY, "q", 1));
    compactTable();
    stepClocks(Duration.ofDays(2));
    compactTable();
    stepClocks(Duration.ZERO);

    assertThat(script.await(incrementWithLostResponse())).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {24, -1})
  void retriesIncrementWithLostResponseAfterCompactionDuringError(int errorHours) {
    assertThat(script.await(retryIncrementAfterCompaction(Duration.ofHours(errorHours))))
        .isEqualTo(1);
    assertThat(script.await(incrementCounter("counter"))).isEqualTo(2);
  }

  @Test
  void clientThatOutlivesPowerLossStoresNoIdAheadOfUptime() {
    script.await(incrementCounter("counter"));
    script.cluster.getNodes().forEach(Node::losePower);
    script.simulation.runFor(Duration.ofHours(16));
    startCluster(Duration.ZERO);

    assertThat(script.await(incrementCounter("counter"))).isEqualTo(2);

    assertDeduplicationRecordsExpire(script, TABLE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void clientThatOutlivesPowerLossRetriesIncrementWithLostResponse(int downtimeMinutes) {
    script.await(incrementCounter("counter"));
    script.cluster.getNodes().forEach(Node::losePower);
    script.simulation.runFor(Duration.ofMinutes(downtimeMinutes));
    startCluster(Duration.ZERO);

    assertThat(script.await(incrementWithLostResponse(script.table))).isEqualTo(2);
  }

  /** That client makes no lookup first, so this rejection of a retry is an unknown outcome. */
  @Test
  @Tag("expected-failure")
  void rejectsFirstIdOfReleasedClientAfterPowerLoss() {
    var delete = new ByteWriter(0);
    PackedMutations.writeDeleteRow(delete);
    long uptimeOffsetNanos =
        script.writeRowEntry("row", RowEntryCursor.NO_CLIENT_ID, 0, delete).getUptimeMicros()
                * 1_000
            - script.simulation.getNowNanos();
    script.cluster.getNodes().forEach(Node::losePower);
    script.simulation.runFor(Duration.ofMinutes(10));
    startCluster(Duration.ZERO);

    long idTimeNanos = script.simulation.getNowNanos() + uptimeOffsetNanos;

    assertThat(
            script.writeRowEntry("row", /* clientId= */ 1, idTimeNanos, delete).getRejectionsList())
        .extracting(Rejection::getReason)
        .containsExactly(Rejection.Reason.STALE_OPERATION_ID);
  }

  @Test
  void repeatsNoWriteWhoseDeduplicationRecordWasDiscarded() {
    var delete = new ByteWriter(0);
    PackedMutations.writeDeleteRow(delete);
    long idTimeNanos =
        script.writeRowEntry("row", RowEntryCursor.NO_CLIENT_ID, 0, delete).getUptimeMicros()
            * 1_000;
    assertThat(
            script.writeRowEntry("row", /* clientId= */ 1, idTimeNanos, delete).getRejectionsList())
        .isEmpty();
    script.simulation.runFor(Duration.ofMinutes(6));
    compactTable();
    script.put("row", "later");

    WriteResponse retry = script.writeRowEntry("row", /* clientId= */ 1, idTimeNanos, delete);

    assertThat(script.get("row")).contains("later");
    assertThat(retry.getRejectionsList())
        .extracting(Rejection::getReason)
        .containsExactly(Rejection.Reason.STALE_OPERATION_ID);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void idleClientKeepsOrderOfRow(boolean hasMaster) {
    script.put("row", "0");
    if (!hasMaster) {
      script.cluster.getNodes(Node.Role.MASTER).forEach(node -> node.getProcess().kill());
    }
    script.simulation.runFor(Duration.ofMinutes(3));
    NetworkRule lookups = script.countRequests(DataMethods.LOCATE);

    script.await(
        script.table.mutateBatch(
            Stream.of("1", "2", "3")
                .map(value -> RowMutation.create("row").setCell(FAMILY, "q", value))
                .toList()));

    assertThat(script.readVersions("row")).containsExactly("3", "2", "1");
    assertThat(lookups.getMatchCount()).isEqualTo(1);
  }

  @Test
  void restoreIgnoresOperationIdsOfClusterWithHigherUptime(@TempDir Path directory) {
    restartProcesses(Duration.ofDays(10), Duration.ofDays(10));
    script.await(script.createClient().getAsyncTable(TABLE).deletePrefix(QUALIFIER));
    script.await(incrementCounter("counter"));
    script.await(incrementCounter("counter"));
    script.simulation.runFor(Duration.ofMinutes(6));
    compactTable();
    script.await(script.createClient().getAsyncTable(TABLE).increment("counter", FAMILY, "q", 1));
    script.await(script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));
    var target = new ScriptedCluster(2, ScriptedCluster.defineTable(), Map.of());
    target.await(target.admin.restoreBackup(directory, "restored", BackupOptions.DEFAULT));
    AsyncTable table = target.createClient().getAsyncTable("restored");
    target
        .simulation
        .getNetwork()
        .dropMessages(NetworkRule.matchReplies(DataMethods.UPDATE))
        .limitTo(1);
    target
        .simulation
        .getNetwork()
        .dropMessages(NetworkRule.matchReplies(DataMethods.DELETE_RANGE))
        .limitTo(1);

    assertThat(target.await(table.increment("counter", FAMILY, "q", 1))).isEqualTo(4);
    target.await(table.deletePrefix(QUALIFIER));
    assertDeduplicationRecordsExpire(target, "restored");
  }

  private static void assertDeduplicationRecordsExpire(ScriptedCluster cluster, String tableName) {
    cluster.await(cluster.createClient().getAsyncTable(tableName).deleteRow("counter"));
    cluster.simulation.runFor(Duration.ofMinutes(6));
    cluster.await(cluster.admin.compactTable(tableName));
    assertThat(cluster.await(cluster.admin.listRegions(tableName)).getFirst().fileCount()).isZero();
  }

  @Test
  void retriesRangeDeleteWithLostResponseAfterCorrection() {
    stepClocks(Duration.ofDays(1));
    script.await(script.createClient().getAsyncTable(TABLE).deletePrefix(QUALIFIER));
    stepClocks(Duration.ofDays(2));
    script.await(script.createClient().getAsyncTable(TABLE).deletePrefix(QUALIFIER));
    stepClocks(Duration.ZERO);

    NetworkRule lostResponse = dropRangeDeleteResponse();
    script.await(script.table.deletePrefix(QUALIFIER));

    assertThat(lostResponse.getMatchCount()).isEqualTo(1);
  }

  @Test
  void retriesRangeDeleteWithLostResponseAfterManyRangeDeletesDuringError() {
    stepClocks(Duration.ofDays(1));
    AsyncTable table = script.createClient().getAsyncTable(TABLE);
    for (int index = 0; index < 1_000; index++) {
      script.await(table.deletePrefix(QUALIFIER));
    }
    stepClocks(Duration.ZERO);

    NetworkRule lostResponse = dropRangeDeleteResponse();
    script.await(script.table.deletePrefix(QUALIFIER));

    assertThat(lostResponse.getMatchCount()).isEqualTo(1);
  }

  @Test
  void retriesIncrementWithLostResponseAfterErrorBeyondStepDelay() {
    stepClocks(Duration.ofDays(1));
    script.put("row", "value");
    stepClocks(Duration.ofDays(2));
    script.simulation.runFor(STEP_DELAY);
    compactTable();
    stepClocks(Duration.ZERO);

    assertThat(script.await(incrementWithLostResponse())).isEqualTo(1);
  }

  @Test
  void retriesIncrementWithLostResponseBeforeClientObservesCorrection() {
    stepClocks(Duration.ofHours(-1));
    AsyncTable table = script.openTableWithLocationOf("counter");
    stepClocks(Duration.ZERO);
    script.await(script.createClient().getAsyncTable(TABLE).increment("row", FAMILY, "q", 1));
    script.simulation.runFor(Duration.ofMinutes(6));
    compactTable();

    assertThat(script.await(incrementWithLostResponse(table))).isEqualTo(1);
  }

  @Test
  void retriesIncrementWithLostResponseWhileClocksAreBehind() {
    script.await(incrementCounter("row"));
    script.simulation.runFor(Duration.ofMinutes(20));
    compactTable();
    stepClocks(Duration.ofHours(-1));

    assertThat(script.await(incrementWithLostResponse())).isEqualTo(1);
  }

  private CompletableFuture<Long> retryIncrementAfterCompaction(Duration clockError) {
    AsyncTable table = script.openTableWithLocationOf("counter");
    NetworkRule lostResponses =
        script.simulation.getNetwork().dropMessages(NetworkRule.matchReplies(DataMethods.UPDATE));
    CompletableFuture<Long> increment = table.increment("counter", FAMILY, "q", 1);
    script.simulation.runFor(Duration.ofSeconds(1));
    compactTable();
    stepClocks(clockError);
    compactTable();
    lostResponses.remove();
    return increment;
  }

  private NetworkRule dropRangeDeleteResponse() {
    return script
        .simulation
        .getNetwork()
        .dropMessages(NetworkRule.matchReplies(DataMethods.DELETE_RANGE))
        .limitTo(1);
  }

  private CompletableFuture<Long> incrementWithLostResponse() {
    return incrementWithLostResponse(script.openTableWithLocationOf("counter"));
  }

  private CompletableFuture<Long> incrementWithLostResponse(AsyncTable table) {
    script
        .simulation
        .getNetwork()
        .dropMessages(NetworkRule.matchReplies(DataMethods.UPDATE))
        .limitTo(1);
    return table.increment("counter", FAMILY, "q", 1);
  }
}
