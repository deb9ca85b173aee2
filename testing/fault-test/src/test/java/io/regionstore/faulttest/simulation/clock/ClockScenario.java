package io.regionstore.faulttest.simulation.clock;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.RequestRefusedException;
import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.protocol.ChangeFile;
import io.regionstore.protocol.RangeDeleteChange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The cluster and the steps of the tests in which every clock changes together. */
abstract class ClockScenario {
  static final Duration CLOCK_ERROR = Duration.ofDays(200);
  static final Duration STEP_DELAY = Duration.ofMinutes(3);
  static final byte[] QUALIFIER = {'q'};
  static final Retention SHORT_AGE_LIMIT = Retention.keepFor(Duration.ofSeconds(50));
  static final Retention NEWEST_OR_RECENT =
      Retention.expireOnAll(Retention.keepVersions(1), SHORT_AGE_LIMIT);

  final ScriptedCluster script =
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

  void killActiveMaster() {
    script.cluster.getActiveMaster().getProcess().kill();
    script.simulation.runFor(Duration.ofSeconds(20));
  }

  /** Requires a clock offset of 0. Afterwards, the correct offset is {@code duration}. */
  void suspendMachines(Duration duration) {
    script.cluster.getNodes().forEach(node -> node.getBootClock().addSuspend(duration));
    stepClocks(duration);
  }

  void restartOneMinuteAhead() {
    script.cluster.getNodes().forEach(Node::losePower);
    startCluster(Duration.ofMinutes(1));
  }

  /** Returns the timestamp of the newest version, which stays visible. */
  long expireOlderVersionDuringDowntime() {
    setRetention(NEWEST_OR_RECENT);
    script.put("row", "expired");
    long newestMicros = assignTimestamp(script.table);
    restartCluster(Duration.ZERO);
    assertThat(script.readVersions("row")).containsExactly("value");
    return newestMicros;
  }

  void putCounter(long timestampMicros, String key) {
    script.await(
        script.table.mutate(
            RowMutation.create(key).setCell(FAMILY, "q", timestampMicros, "\0".repeat(7) + "\7")));
  }

  CompletableFuture<Void> deleteVersion(long timestampMicros) {
    return script.table.mutate(
        RowMutation.create("row")
            .deleteColumn(FAMILY, QUALIFIER, timestampMicros, timestampMicros + 1));
  }

  long assignTimestamp(AsyncTable table) {
    script.await(table.put("row", FAMILY, "q", "value"));
    return script.await(table.get("row")).orElseThrow().getCells().getFirst().timestampMicros();
  }

  CompletableFuture<Long> incrementCounter(String key) {
    return script.table.increment(key, FAMILY, "q", 1);
  }

  CompletableFuture<Void> deleteEarliestTimestamp() {
    return deleteVersion(0);
  }

  void assertRefused(CompletableFuture<?> write) {
    assertThat(script.simulation.awaitFailure(write, Duration.ofMinutes(1)))
        .isInstanceOf(RequestRefusedException.class)
        .hasMessageContaining("regionstore clock confirm");
  }

  void compactTable() {
    script.await(script.admin.compactTable(TABLE));
  }

  void setRetention(Retention retention) {
    script.await(
        script.admin.alterTable(TABLE, List.of(new TableChange.SetRetention(FAMILY, retention))));
  }

  void restartCluster(Duration clockOffset) {
    script.cluster.getNodes().forEach(Node::losePower);
    script.simulation.runFor(Duration.ofMinutes(1));
    startCluster(clockOffset);
  }

  void startCluster(Duration clockOffset) {
    script.cluster.getNodes().forEach(Node::start);
    stepClocks(clockOffset);
  }

  void stepClocks(Duration offset) {
    setClockOffsets(offset);
    script.simulation.runFor(Duration.ofSeconds(10));
  }

  void setClockOffsets(Duration offset) {
    script.cluster.getNodes().forEach(node -> node.setClockOffset(offset));
  }

  long getWallClockMicros() {
    return script
        .cluster
        .getActiveMaster()
        .getProcess()
        .getContext()
        .environment()
        .getWallClockMicros();
  }

  List<Long> listChangeWriteTimes() {
    return script.readMetadataRows().stream()
        .map(row -> row.getRegion().getChangeHistory())
        .flatMap(
            history ->
                Stream.concat(
                    history.getFilesList().stream().map(ChangeFile::getWriteTimeMicros),
                    history.getRangeDeletesList().stream()
                        .map(RangeDeleteChange::getWriteTimeMicros)))
        .toList();
  }

  /** Stops every process for {@code downtime}, which only the boot clocks and wall clocks count. */
  void restartProcesses(Duration downtime, Duration clockOffset) {
    for (Node node : script.cluster.getNodes()) {
      node.getProcess().kill();
      node.getBootClock().addRunningTime(downtime);
    }
    startCluster(clockOffset);
  }

  void confirmClock() {
    assertThat(script.await(script.admin.confirmClock()).isConfirmed()).isTrue();
  }

  void assertRelaxationIsRefused() {
    script.assertRejected(
        script.admin.alterTable(
            TABLE, List.of(new TableChange.SetRetention(FAMILY, Retention.KEEP_ALL))),
        "regionstore clock confirm");
  }

  /** Changes the version limit, and keeps the initial age limit. */
  void setMaxVersions(int versionCount) {
    setRetention(
        Retention.expireOnAny(
            Retention.keepVersions(versionCount), Retention.keepFor(Duration.ofDays(100))));
  }
}
