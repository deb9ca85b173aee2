package io.regionstore.faulttest.simulation.clock;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.BackupOptions;
import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.client.UndoMode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A change to a retention rule expires exactly the cells that had expired at its true time. */
class RuleChangeTimeTest extends ClockScenario {
  private static final Retention AGE_LIMIT = Retention.keepFor(Duration.ofHours(1));
  private static final Duration ERROR = Duration.ofHours(2);

  /** How the clocks get a new offset. */
  enum Transition {
    JUMP,
    FAILOVER,
    PROCESS_RESTART,
    POWER_LOSS
  }

  static Stream<Arguments> listClockErrors() {
    return Stream.of(ERROR, ERROR.negated())
        .flatMap(
            error ->
                Stream.of(Transition.values())
                    .flatMap(
                        start ->
                            Stream.of(Transition.JUMP, Transition.POWER_LOSS)
                                .map(end -> Arguments.of(error, start, end))));
  }

  @ParameterizedTest
  @MethodSource("listClockErrors")
  void refusesRelaxationUntilErrorIsCorrected(
      Duration error, Transition start, Transition end, @TempDir Path directory) {
    putExpiredAndLiveCells();

    changeClocks(start, error);
    assertRelaxationIsRefused();
    compactAndCopyTable(directory);
    changeClocks(end, Duration.ZERO);
    confirmClock();
    setRetention(Retention.KEEP_ALL);

    assertOnlyLiveCellInTableAndCopies(directory);
  }

  @ParameterizedTest
  @MethodSource("listClockErrors")
  void laterErrorChangesNoCutoff(
      Duration error, Transition start, Transition end, @TempDir Path directory) {
    putExpiredAndLiveCells();
    restartCluster(Duration.ZERO);
    confirmClock();
    setRetention(Retention.KEEP_ALL);

    changeClocks(start, error);
    copyTable(directory);
    script.await(script.admin.restoreBackup(directory, "during", BackupOptions.DEFAULT));
    assertThat(script.scanValues(TABLE)).containsExactly("live");
    changeClocks(end, Duration.ZERO);

    assertThat(script.scanValues("during")).containsExactly("live");
    assertOnlyLiveCellInTableAndCopies(directory);
  }

  @ParameterizedTest
  @EnumSource
  void changeThatKeepsOrShortensAgeLimitDuringErrorExpiresNoLiveCell(
      Transition start, @TempDir Path directory) {
    putExpiredAndLiveCells();

    changeClocks(start, ERROR);
    setRetention(Retention.expireOnAny(Retention.keepVersions(1), AGE_LIMIT));
    setRetention(Retention.expireOnAny(Retention.keepVersions(2), AGE_LIMIT));
    setRetention(Retention.keepFor(Duration.ofMinutes(30)));
    compactAndCopyTable(directory);
    stepClocks(Duration.ZERO);
    confirmClock();
    setRetention(Retention.KEEP_ALL);

    assertOnlyLiveCellInTableAndCopies(directory);
  }

  @Test
  void relaxesRuleWithoutCommandAfterCorrectedJump() {
    putExpiredAndLiveCells();
    stepClocks(ERROR);
    stepClocks(Duration.ZERO);

    setRetention(Retention.KEEP_ALL);

    assertThat(script.scanValues(TABLE)).containsExactly("live");
  }

  /** No clock of a virtual machine advances during its pause, so the master observes a jump. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failoverAndBackupRevertNoExpiryDuringPauseOrSuspend(
      boolean isSuspend, @TempDir Path directory) {
    setRetention(SHORT_AGE_LIMIT);
    script.put("row", "expired");
    if (isSuspend) {
      suspendMachines(Duration.ofHours(8));
    } else {
      stepClocks(Duration.ofHours(8));
    }
    assertRelaxationIsRefused();
    confirmClock();
    setRetention(Retention.KEEP_ALL);

    copyTable(directory);
    killActiveMaster();

    assertThat(script.scanValues(TABLE)).isEmpty();
    assertThat(restoreAndScan(directory)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void compactionRevealsNoVersionThatRetiredRuleExpired(boolean overwritesNewest) {
    long newestMicros = expireOlderVersionDuringDowntime();
    confirmClock();
    setRetention(Retention.KEEP_ALL);
    script.await(
        overwritesNewest
            ? script.table.mutate(
                RowMutation.create("row").setCell(FAMILY, "q", newestMicros, "new"))
            : deleteVersion(newestMicros));

    compactTable();

    if (overwritesNewest) {
      assertThat(script.readVersions("row")).containsExactly("new");
    } else {
      assertThat(script.get("row")).isEmpty();
    }
  }

  @Test
  void ruleChangeAfterConfirmedDowntimeRejectsNoWriteAfterCorrectedStepBack() {
    setRetention(SHORT_AGE_LIMIT);
    script.await(incrementCounter("counter"));
    script.put("row", "expired");
    script.put("large row", "v".repeat(600_000));
    restartCluster(Duration.ZERO);
    confirmClock();
    setRetention(Retention.keepVersions(3));

    stepClocks(Duration.ofSeconds(-3));
    stepClocks(Duration.ZERO);

    assertThat(script.await(incrementCounter("counter"))).isEqualTo(1);
    script.await(deleteEarliestTimestamp());
    script.put("large row", "w".repeat(600_000));
    assertThat(script.get("row")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rewriteWhileClocksAreBehindKeepsNoExpiredCell(boolean rewritesRow) {
    setRetention(SHORT_AGE_LIMIT);
    script.put("row", "expired");
    restartCluster(Duration.ZERO);
    confirmClock();
    setRetention(Retention.keepVersions(1));
    String largeValue = "v".repeat(600_000);
    script.await(script.table.put("row", FAMILY, "other", largeValue));

    stepClocks(Duration.ofHours(-1));
    CompletableFuture<?> write =
        rewritesRow
            ? script.table.put("row", FAMILY, "other", largeValue)
            : deleteEarliestTimestamp();
    script.simulation.runUntil(write::isDone, Duration.ofMinutes(1));
    stepClocks(Duration.ZERO);

    assertThat(script.await(script.table.get("row")).orElseThrow().getCells().size()).isEqualTo(1);
    assertThat(write).isCompleted();
  }

  @Test
  void deletesVersionAtOnceAfterDowntimeAndRuleChange() {
    setRetention(SHORT_AGE_LIMIT);
    script.put("row", "expired");
    restartCluster(Duration.ofDays(1));
    confirmClock();
    setRetention(Retention.keepVersions(3));
    script.put("row", "live");

    script.await(deleteVersion(assignTimestamp(script.table)));

    compactTable();
    assertThat(script.readVersions("row")).containsExactly("live");
  }

  /** The older version is within the limit only if the downtime has expired the first one. */
  @Test
  void deletesVersionAtOnceAfterPutBelowCellThatExpiredDuringDowntime() {
    setRetention(SHORT_AGE_LIMIT);
    long timestampMicros = assignTimestamp(script.table);
    restartCluster(Duration.ofDays(1));
    confirmClock();
    setRetention(Retention.keepVersions(1));
    script.await(
        script.table.mutate(
            RowMutation.create("row").setCell(FAMILY, "q", timestampMicros - 1, "older")));

    script.await(deleteVersion(timestampMicros));

    assertThat(script.readVersions("row")).containsExactly("older");
  }

  private void putExpiredAndLiveCells() {
    setRetention(AGE_LIMIT);
    long nowMicros = assignTimestamp(script.table);
    script.put("row", "live");
    script.await(
        script.table.mutate(
            RowMutation.create("other")
                .setCell(FAMILY, "q", nowMicros - 3_599_000_000L, "expired")));
    script.await(script.admin.flushTable(TABLE));
    script.simulation.runFor(Duration.ofSeconds(2));
  }

  private void changeClocks(Transition transition, Duration offset) {
    switch (transition) {
      case JUMP -> stepClocks(offset);
      case FAILOVER -> {
        script.cluster.getActiveMaster().getProcess().kill();
        stepClocks(offset);
      }
      case PROCESS_RESTART -> restartProcesses(Duration.ZERO, offset);
      case POWER_LOSS -> restartCluster(offset);
    }
  }

  private void compactAndCopyTable(Path directory) {
    compactTable();
    copyTable(directory);
  }

  private void copyTable(Path directory) {
    script.await(script.admin.createSnapshot(TABLE, "snapshot"));
    script.await(script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));
  }

  private void assertOnlyLiveCellInTableAndCopies(Path directory) {
    script.await(script.admin.cloneSnapshot("snapshot", "clone"));
    for (String tableName : List.of(TABLE, "clone")) {
      assertThat(script.scanValues(tableName)).containsExactly("live");
      script.await(script.admin.dropTable(tableName, UndoMode.PURGE));
    }
    script.await(script.admin.dropSnapshot("snapshot"));
    assertThat(restoreAndScan(directory)).containsExactly("live");
  }

  private List<String> restoreAndScan(Path directory) {
    script.await(script.admin.restoreBackup(directory, "restored", BackupOptions.DEFAULT));
    return script.scanValues("restored");
  }
}
