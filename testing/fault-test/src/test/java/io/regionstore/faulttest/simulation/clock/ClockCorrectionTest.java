package io.regionstore.faulttest.simulation.clock;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.Condition;
import io.regionstore.client.LoadFileBuilder;
import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.Node.Role;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every clock is wrong for a while, and is then corrected. */
class ClockCorrectionTest extends ClockScenario {

  @Test
  void correctionLowersStartOfStreamThatWasEnabledDuringError() {
    stepClocks(CLOCK_ERROR);
    script.await(
        script.admin.alterTable(
            TABLE, List.of(new TableChange.SetChangeRetention(Duration.ofDays(7)))));
    long minStartMicros = getWallClockMicros() - CLOCK_ERROR.toNanos() / 1_000;

    stepClocks(Duration.ZERO);

    assertThat(findStreamStartMicros()).isBetween(minStartMicros, getWallClockMicros());
  }

  /** The cluster observes the same as for a stream that fast clocks have dated. */
  @Test
  @Tag("expected-failure")
  void confirmationOfSlowClocksLowersStartOfStreamUntilTheirCorrection() {
    long earlierMicros = getWallClockMicros() - Duration.ofDays(1).toNanos() / 1_000;
    script.await(
        script.admin.alterTable(
            TABLE, List.of(new TableChange.SetChangeRetention(Duration.ofDays(7)))));
    stepClocks(Duration.ofDays(-3));

    confirmClock();

    assertThat(findStreamStartMicros()).isLessThan(earlierMicros);
  }

  private long findStreamStartMicros() {
    return script.readMetadataRows().stream()
        .map(row -> row.getTable().getSchema().getChangeStreamStartMicros())
        .reduce(0L, Math::max);
  }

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
  void erasesExpiredCellsOnlyAfterConfirmation() {
    script.put("row", "value");
    script.await(script.admin.flushTable(TABLE));

    // The deduplication record of the put would keep its file.
    script.simulation.runFor(Duration.ofMinutes(6));

    restartCluster(CLOCK_ERROR);
    script.simulation.runFor(STEP_DELAY.multipliedBy(2));
    compactTable();
    assertThat(script.findRegion("row").fileCount()).isPositive();
    assertThat(script.await(script.admin.getClockStatus()).remainingDelay()).isZero();
    confirmClock();
    script.simulation.runFor(Duration.ofSeconds(1));
    compactTable();

    assertThat(script.findRegion("row").fileCount()).isZero();
  }

  @Test
  void confirmsSmallStepOnlyAfterStepDelay() {
    restartCluster(Duration.ofHours(23));
    script.simulation.runFor(STEP_DELAY.minusMinutes(1));
    restartCluster(Duration.ofHours(23));
    assertThat(script.await(script.admin.getClockStatus()).isConfirmed()).isFalse();

    script.simulation.runFor(STEP_DELAY);

    assertThat(script.await(script.admin.getClockStatus()).isConfirmed()).isTrue();
  }

  /** No earlier time exists from which the error would be a step. */
  @Test
  @Tag("expected-failure")
  void errorSinceFirstStartErasesCellWithCorrectTimestamp() {
    // The clocks of the new cluster are ahead by CLOCK_ERROR.
    putCounter(getWallClockMicros() - CLOCK_ERROR.toNanos() / 1_000, "row");
    compactTable();

    stepClocks(CLOCK_ERROR.negated());

    assertThat(script.get("row")).isEmpty();
  }

  @Test
  void confirmsNoTimeOtherThanStatedOne() {
    restartCluster(Duration.ZERO);
    Instant shownTime = script.await(script.admin.getClockStatus()).clusterTime();

    setClockOffsets(CLOCK_ERROR);
    script.assertRejected(script.admin.confirmClock(shownTime), "differs from the stated time");
    assertRelaxationIsRefused();

    stepClocks(Duration.ZERO);
    shownTime = script.await(script.admin.getClockStatus()).clusterTime();
    assertThat(script.await(script.admin.confirmClock(shownTime)).isConfirmed()).isTrue();
  }

  @Test
  void incrementOverwritesNoCounterWithFutureTimestamp() {
    setRetention(Retention.keepFor(Duration.ofSeconds(1)));
    putCounter(getWallClockMicros() + 130_000_000, "row");

    stepClocks(Duration.ofSeconds(125));
    assertRefused(incrementCounter("row"));
    script.crashOwner("row");
    assertRefused(incrementCounter("row"));
    stepClocks(Duration.ZERO);

    assertThat(script.await(incrementCounter("row"))).isEqualTo(8);
  }

  @Test
  void incrementOverwritesNoCounterThatFollowsDowntimeWithError() {
    setRetention(Retention.keepFor(Duration.ofMinutes(2)));
    Duration downtime = Duration.ofHours(15);
    restartCluster(downtime.plusMinutes(3));
    script.simulation.runFor(Duration.ofSeconds(200));
    putCounter(getWallClockMicros() - 180_000_000, "row");

    assertRefused(incrementCounter("row"));
    stepClocks(downtime);
    confirmClock();

    assertThat(script.await(incrementCounter("row"))).isEqualTo(8);
  }

  @Test
  void updatesReviveNoExpiredCellAfterStepBack() {
    putCounter(getWallClockMicros() - Duration.ofDays(100).plusMinutes(1).toNanos() / 1_000, "row");

    stepClocks(Duration.ofHours(-1));
    assertThat(script.get("row")).isPresent();
    assertRefused(incrementCounter("row"));
    assertRefused(
        script.table.checkAndMutate(
            Condition.columnIsAbsent(FAMILY, QUALIFIER),
            RowMutation.create("row").setCell(FAMILY, "q", "value")));
    stepClocks(Duration.ZERO);
    confirmClock();

    assertThat(script.await(incrementCounter("row"))).isEqualTo(1);
  }

  @Test
  void deleteAfterBootBehindRevealsNoExpiredVersion() {
    setRetention(
        Retention.expireOnAll(Retention.keepVersions(1), Retention.keepFor(Duration.ofHours(2))));
    script.put("row", "expired");
    long newestMicros = assignTimestamp(script.table);

    restartCluster(Duration.ofHours(1));
    assertRefused(deleteVersion(newestMicros));
    stepClocks(Duration.ofHours(16));
    confirmClock();
    script.await(deleteVersion(newestMicros));

    assertThat(script.get("row")).isEmpty();
  }

  @Test
  void restartsExpiredCountersWhileDowntimeAwaitsOperator() {
    setRetention(SHORT_AGE_LIMIT);
    restartCluster(Duration.ofMinutes(1));
    script.simulation.runFor(STEP_DELAY.multipliedBy(2));
    script.await(incrementCounter("row"));

    script.simulation.runFor(Duration.ofSeconds(100));

    assertThat(script.await(script.admin.getClockStatus()).isConfirmed()).isFalse();
    assertThat(script.await(incrementCounter("row"))).isEqualTo(1);
  }

  @Test
  void slewOfAllClocksErasesNoCell() {
    script.put("row", "value");
    setRetention(SHORT_AGE_LIMIT);

    // The simulated clocks run at 20 times the true rate.
    for (int second = 0; second < 100; second++) {
      script
          .cluster
          .getNodes()
          .forEach(node -> node.getBootClock().addSlew(Duration.ofMillis(950)));
      script.simulation.runFor(Duration.ofSeconds(1));
    }
    compactTable();
    stepClocks(Duration.ofSeconds(-95));

    assertThat(script.get("row")).contains("value");
  }

  @Test
  void timeRangeDeleteKeepsHiddenVersions() {
    script.put("row", "value");

    stepClocks(CLOCK_ERROR);
    script.await(deleteEarliestTimestamp());
    setMaxVersions(2);
    script.await(deleteEarliestTimestamp());
    compactTable();
    stepClocks(Duration.ZERO);

    assertThat(script.get("row")).contains("value");
  }

  @Test
  void deleteRevealsNoHiddenVersionAfterCorrection() {
    script.put("row", "hidden");
    stepClocks(CLOCK_ERROR);
    setMaxVersions(1);

    script.await(deleteVersion(assignTimestamp(script.table)));
    stepClocks(Duration.ZERO);

    assertThat(script.get("row")).isEmpty();
  }

  @Test
  void rejectsDeleteThatWouldRevealHiddenVersionOnlyAtSomeAges() {
    setRetention(NEWEST_OR_RECENT);
    script.put("row", "hidden");
    stepClocks(CLOCK_ERROR);

    assertRefused(deleteVersion(assignTimestamp(script.table)));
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedServerRestartsCounterThatFollowsDowntime(boolean hasFailover) {
    setRetention(Retention.keepFor(Duration.ofSeconds(5)));
    restartCluster(Duration.ofHours(8));
    script.await(incrementCounter("row"));
    if (hasFailover) {
      killActiveMaster();
    }

    restartRegionServers();

    assertThat(script.await(incrementCounter("row"))).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedServerProtectsOnlyExplicitTimestampsInFiles(boolean isExplicit) {
    setRetention(Retention.keepFor(Duration.ofSeconds(5)));
    restartCluster(Duration.ofHours(8));
    if (isExplicit) {
      putCounter(getWallClockMicros(), "row");
    } else {
      script.await(incrementCounter("row"));
    }
    script.await(script.admin.flushTable(TABLE));
    compactTable();

    restartRegionServers();

    if (isExplicit) {
      assertRefused(incrementCounter("row"));
    } else {
      assertThat(script.await(incrementCounter("row"))).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedServerOverwritesNoCounterThatPrecedesClockError(boolean hasEarlierDowntime) {
    if (hasEarlierDowntime) {
      restartCluster(Duration.ZERO);
    }
    script.await(incrementCounter("row"));
    restartCluster(CLOCK_ERROR);
    killActiveMaster();

    restartRegionServers();

    assertRefused(incrementCounter("row"));
    stepClocks(Duration.ZERO);
    assertThat(script.await(incrementCounter("row"))).isEqualTo(2);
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
  void assignsNoTimestampThatMayBeBehindByDowntime() {
    setRetention(Retention.keepFor(Duration.ofSeconds(30)));
    restartCluster(CLOCK_ERROR.negated());
    stepClocks(CLOCK_ERROR.negated());

    assertThat(
            script.simulation.awaitFailure(
                script.table.put("row", FAMILY, "q", "rejected"), Duration.ofMinutes(1)))
        .hasMessageContaining("no timestamp is assigned");

    stepClocks(Duration.ZERO);
    script.put("row", "value");
    assertThat(script.readVersions("row")).containsExactly("value");
  }

  @Test
  void loadsExplicitTimestampsWhileNoneIsAssigned() {
    setRetention(Retention.keepFor(Duration.ofSeconds(30)));
    restartCluster(CLOCK_ERROR.negated());
    stepClocks(CLOCK_ERROR.negated());

    var builder =
        new LoadFileBuilder(
            /* loadId= */ 1, List.of(), file -> script.await(script.table.load(file)));
    builder.add(RowMutation.create("row").setCell(FAMILY, "q", 4_000_000_000_000_000L, "value"));
    builder.finish();

    assertThat(script.readVersions("row")).containsExactly("value");
  }

  @Test
  void deleteOfNewestVersionRevealsNoVersionThatExpiredDuringDowntime() {
    long newestMicros = expireOlderVersionDuringDowntime();

    script.simulation.runFor(Duration.ofSeconds(25));
    script.await(deleteVersion(newestMicros));

    assertThat(script.get("row")).isEmpty();
  }

  @Test
  void deleteOfNewestVersionErasesNoVersionThatJumpHides() {
    setRetention(
        Retention.expireOnAll(Retention.keepVersions(1), Retention.keepFor(Duration.ofDays(1))));
    script.put("row", "older");
    long newestMicros = assignTimestamp(script.table);

    stepClocks(CLOCK_ERROR);
    assertRefused(deleteVersion(newestMicros));
    stepClocks(Duration.ZERO);

    assertThat(script.readVersions("row")).containsExactly("value", "older");
  }

  @Test
  void repeatedClockErrorOverwritesNoCounter() {
    writeCounterAfterLongClockError();

    stepClocks(CLOCK_ERROR);
    assertRefused(incrementCounter("row"));
    stepClocks(Duration.ZERO);

    assertThat(script.await(incrementCounter("row"))).isEqualTo(8);
  }

  @Test
  void restartsExpiredCounterAfterClocksWereBehind() {
    setRetention(Retention.keepFor(Duration.ofSeconds(5)));
    script.await(incrementCounter("row"));

    stepClocks(CLOCK_ERROR.negated());
    stepClocks(Duration.ZERO);

    assertThat(script.await(incrementCounter("row"))).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 60, 4800})
  void keepsPutDuringStepBackAfterDowntime(int errorHours) {
    putDuringStepBackAfterDowntime(Duration.ofDays(3), Duration.ofHours(errorHours));

    assertThat(script.readVersions("row")).containsExactly("value");
  }

  @Test
  void assignsCorrectTimestampsWithoutAgeLimitAfterCorrectionOfErrorSinceRestart() {
    setRetention(Retention.keepVersions(3));
    long startMicros = assignTimestamp(script.table);

    restartCluster(CLOCK_ERROR);
    stepClocks(Duration.ZERO);

    assertThat(Duration.of(assignTimestamp(script.table) - startMicros, ChronoUnit.MICROS))
        .isLessThan(Duration.ofMinutes(5));
  }

  @Test
  void keepsPutDuringStepBackThatMatchesDowntime() {
    putDuringStepBackAfterDowntime(Duration.ofDays(3), Duration.ofDays(3));

    assertThat(script.scanValues(TABLE)).containsExactly("value");
  }

  @Test
  void keepsPutAfterDowntimeThatExceedsStepBack() {
    setRetention(SHORT_AGE_LIMIT);
    stepClocks(Duration.ofSeconds(-55));
    restartCluster(Duration.ofSeconds(-55));

    script.put("row", "value");
    stepClocks(Duration.ZERO);

    assertThat(script.scanValues(TABLE)).containsExactly("value");
  }

  @Test
  void clockErrorsInAlternatingDirectionsOverwriteNoCounter() {
    writeCounterAfterLongClockError();

    stepClocks(CLOCK_ERROR.negated());
    stepClocks(CLOCK_ERROR);
    assertRefused(incrementCounter("row"));
    stepClocks(Duration.ZERO);

    assertThat(script.await(incrementCounter("row"))).isEqualTo(8);
  }

  @Test
  void overwritesNoCounterWithExplicitTimestampFromClockError() {
    putCounterWithTrueTimestampDuringError(() -> stepClocks(Duration.ofMinutes(1)));

    assertRefused(incrementCounter("counter"));
    stepClocks(Duration.ZERO);

    assertThat(script.await(incrementCounter("counter"))).isEqualTo(8);
  }

  @Test
  void replayRevealsNoOverwrittenVersionWhileDowntimeIsUnconfirmed() {
    setRetention(Retention.keepVersions(1));
    restartCluster(Duration.ZERO);
    for (int versionCount = 1; versionCount <= 24; versionCount++) {
      String key = "row" + versionCount;
      for (int timestampMicros = 1; timestampMicros <= versionCount; timestampMicros++) {
        putCounter(timestampMicros, key);
      }
      script.await(
          script.table.mutate(
              RowMutation.create(key)
                  .deleteColumn(FAMILY, QUALIFIER, versionCount, versionCount + 1)));
    }
    setRetention(Retention.keepVersions(2));

    script.crashOwner("row1");

    assertThat(script.scanValues(TABLE)).isEmpty();
  }

  @Test
  void deleteRevealsNoVersionBeyondLimitWhileDowntimeIsUnconfirmed() {
    setRetention(Retention.keepVersions(1));
    restartCluster(Duration.ZERO);
    script.put("row", "older");

    script.await(deleteVersion(assignTimestamp(script.table)));

    assertThat(script.get("row")).isEmpty();
  }

  @Test
  void deleteDuringJumpRevealsNoVersionUnderTwoAgeLimits() {
    setRetention(Retention.expireOnAny(NEWEST_OR_RECENT, Retention.keepFor(Duration.ofDays(100))));
    script.put("row", "expired");
    long newestMicros = assignTimestamp(script.table);
    restartCluster(Duration.ZERO);

    stepClocks(CLOCK_ERROR);
    assertRefused(deleteVersion(newestMicros));
    stepClocks(Duration.ZERO);
    script.simulation.runFor(Duration.ofSeconds(25));
    script.await(deleteVersion(newestMicros));

    assertThat(script.scanValues(TABLE)).isEmpty();
  }

  @Test
  void overwritesNoCounterWithExplicitTimestampFromErrorSinceRestart() {
    putCounterWithTrueTimestampDuringError(this::restartOneMinuteAhead);

    assertRefused(incrementCounter("counter"));
    stepClocks(Duration.ZERO);
    confirmClock();

    assertThat(script.await(incrementCounter("counter"))).isEqualTo(8);
  }

  @Test
  void deleteOfVersionThatSameRequestPutsRevealsNoHiddenVersion() {
    long timestampMicros = assignTimestamp(script.table) + 1;
    stepClocks(CLOCK_ERROR);
    setMaxVersions(1);

    script.await(
        script.table.mutate(
            RowMutation.create("row")
                .setCell(FAMILY, "q", timestampMicros, "newer")
                .deleteColumn(FAMILY, QUALIFIER, timestampMicros, timestampMicros + 1)));
    stepClocks(Duration.ZERO);

    assertThat(script.get("row")).isEmpty();
  }

  /** The kernel measures a suspend by the hardware clock, which can be wrong too. */
  @Test
  void correctionOfWrongSuspendDurationKeepsCell() {
    script.await(incrementCounter("row"));
    suspendMachines(CLOCK_ERROR);
    assertRelaxationIsRefused();
    compactTable();
    assertRefused(incrementCounter("row"));

    stepClocks(Duration.ZERO);

    assertThat(script.await(incrementCounter("row"))).isEqualTo(2);
  }

  @Test
  void keepsPutDuringStepBackAfterSuspend() {
    setRetention(SHORT_AGE_LIMIT);
    suspendMachines(Duration.ofHours(8));

    stepClocks(Duration.ofHours(7));
    script.put("row", "value");
    stepClocks(Duration.ofHours(8));

    assertThat(script.scanValues(TABLE)).containsExactly("value");
  }

  @Test
  void keepsPutAfterLongSuspendWhileClocksAreBehind() {
    setRetention(SHORT_AGE_LIMIT);
    stepClocks(Duration.ofHours(-1));
    script.cluster.getNodes().forEach(node -> node.getBootClock().addSuspend(Duration.ofDays(2)));
    stepClocks(Duration.ofHours(47));

    script.put("row", "value");
    stepClocks(Duration.ofDays(2));

    assertThat(script.scanValues(TABLE)).containsExactly("value");
  }

  @Test
  void deleteWhileClocksAreBehindRevealsNoExpiredVersion() {
    long newestMicros = expireOlderVersionDuringDowntime();
    confirmClock();

    stepClocks(Duration.ofHours(-1));
    assertRefused(deleteVersion(newestMicros));
    stepClocks(Duration.ZERO);
    confirmClock();
    script.await(deleteVersion(newestMicros));

    assertThat(script.get("row")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void keepsPutWhenClocksFallBehindAgainAfterLongError(
      boolean confirmsError, boolean confirmsCorrection) {
    setRetention(SHORT_AGE_LIMIT);
    stepClocks(CLOCK_ERROR.negated());
    script.simulation.runFor(STEP_DELAY);
    if (confirmsError) {
      confirmClock();
    }
    stepClocks(Duration.ZERO);
    if (confirmsCorrection) {
      confirmClock();
    }

    stepClocks(CLOCK_ERROR.negated());
    script.put("row", "value");
    stepClocks(Duration.ZERO);

    assertThat(script.scanValues(TABLE)).containsExactly("value");
  }

  private void restartRegionServers() {
    script.cluster.getNodes(Role.REGION_SERVER).forEach(Node::losePower);
    script.cluster.getNodes(Role.REGION_SERVER).forEach(Node::start);
    script.simulation.runFor(Duration.ofSeconds(10));
  }

  private void putCounterWithTrueTimestampDuringError(Runnable startClockError) {
    setRetention(SHORT_AGE_LIMIT);
    startClockError.run();
    script.simulation.runFor(Duration.ofSeconds(70));
    putCounter(assignTimestamp(script.table) - 60_000_000, "counter");
  }

  /** Writes 7 with an explicit, correct timestamp, while the stable time is still ahead. */
  private void writeCounterAfterLongClockError() {
    long timestampMicros = assignTimestamp(script.table);
    stepClocks(CLOCK_ERROR);
    script.simulation.runFor(STEP_DELAY);
    stepClocks(Duration.ZERO);
    putCounter(timestampMicros, "row");
  }

  private void putDuringStepBackAfterDowntime(Duration downtime, Duration clockError) {
    setRetention(SHORT_AGE_LIMIT);
    restartCluster(downtime);
    stepClocks(downtime.minus(clockError));
    script.put("row", "value");
    stepClocks(downtime);
  }

  private void stepClocksForward(boolean changesRule) {
    stepClocks(CLOCK_ERROR);
    if (changesRule) {
      assertRelaxationIsRefused();
      setMaxVersions(4);
    }
  }
}
