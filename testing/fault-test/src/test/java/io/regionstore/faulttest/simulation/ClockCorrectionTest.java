package io.regionstore.faulttest.simulation;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.BackupOptions;
import io.regionstore.client.Condition;
import io.regionstore.client.RequestRefusedException;
import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import io.regionstore.client.UndoMode;
import io.regionstore.faulttest.simulation.Node.Role;
import io.regionstore.protocol.DataMethods;
import io.regionstore.rpc.Address;
import io.regionstore.simulation.NetworkRule;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every clock is wrong for a while, and is then corrected. */
class ClockCorrectionTest {
  private static final Duration CLOCK_ERROR = Duration.ofDays(200);
  private static final Duration STEP_DELAY = Duration.ofMinutes(3);
  private static final byte[] QUALIFIER = {'q'};
  private static final Retention SHORT_AGE_LIMIT = Retention.keepFor(Duration.ofSeconds(50));
  private static final Retention NEWEST_OR_RECENT =
      Retention.expireOnAll(Retention.keepVersions(1), SHORT_AGE_LIMIT);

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
    script.await(deleteEarliestTimestamp());
    compactTable();
    stepClocks(Duration.ZERO);

    assertThat(script.get("row")).contains("value");
  }

  @Test
  void deleteRevealsNoHiddenVersionAfterCorrection() {
    script.put("row", "hidden");
    stepClocks(CLOCK_ERROR);
    setRetention(Retention.keepVersions(1));

    script.await(deleteVersion(assignTimestamp(script.table)));
    stepClocks(Duration.ZERO);

    assertThat(script.get("row")).isEmpty();
  }

  @Test
  void rejectsDeleteOfVersionThatSameRequestPutsAboveHiddenVersion() {
    long timestampMicros = assignTimestamp(script.table) + 1;
    stepClocks(CLOCK_ERROR);
    setRetention(Retention.keepVersions(1));

    assertRefused(
        script.table.mutate(
            RowMutation.create("row")
                .setCell(FAMILY, "q", timestampMicros, "newer")
                .deleteColumn(FAMILY, QUALIFIER, timestampMicros, timestampMicros + 1)));
  }

  @Test
  void rejectsDeleteThatWouldRevealHiddenVersionOnlyAtSomeAges() {
    script.put("row", "hidden");
    stepClocks(CLOCK_ERROR);
    setRetention(NEWEST_OR_RECENT);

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

  private void restartRegionServers() {
    script.cluster.getNodes(Role.REGION_SERVER).forEach(Node::losePower);
    script.cluster.getNodes(Role.REGION_SERVER).forEach(Node::start);
    script.simulation.runFor(Duration.ofSeconds(10));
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

  @Test
  void repeatsNoIncrementWhoseResultWasErased() {
    CompletableFuture<Long> increment = retryIncrementAfterCompaction(Duration.ofDays(1));

    assertThat(script.simulation.awaitFailure(increment, Duration.ofMinutes(1)))
        .hasMessageContaining("no longer has deduplication records");
    assertThat(script.await(incrementCounter("counter"))).isEqualTo(2);
  }

  @Test
  void retriesIncrementWithLostResponseAfterCompactionDuringStepBack() {
    assertThat(script.await(retryIncrementAfterCompaction(Duration.ofHours(-1)))).isEqualTo(1);
    assertThat(script.await(incrementCounter("counter"))).isEqualTo(2);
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
  @Tag("expected-failure")
  void retriesRangeDeleteWithLostResponseAfterManyRangeDeletesDuringError() {
    stepClocks(Duration.ofDays(1));
    AsyncTable table = script.createClient().getAsyncTable(TABLE);
    for (int index = 0; index < 1_000; index++) {
      script.await(table.deletePrefix(QUALIFIER));
    }
    stepClocks(Duration.ZERO);

    dropRangeDeleteResponse();

    assertUnknownOutcome(script.table.deletePrefix(QUALIFIER).thenApply(_ -> 1L));
  }

  private NetworkRule dropRangeDeleteResponse() {
    return script
        .simulation
        .getNetwork()
        .dropMessages(NetworkRule.matchReplies(DataMethods.DELETE_RANGE))
        .limitTo(1);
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void compactionRevealsNoVersionThatRetiredRuleExpired(boolean overwritesNewest) {
    long newestMicros = expireOlderVersionDuringDowntime();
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
  void ruleChangeAfterDowntimeRejectsWritesForAtMostItsLength() {
    setRetention(SHORT_AGE_LIMIT);
    script.await(incrementCounter("counter"));
    script.put("row", "expired");
    script.put("large row", "v".repeat(600_000));
    restartCluster(Duration.ZERO);
    setRetention(Retention.keepVersions(3));

    script.simulation.runFor(Duration.ofSeconds(80));

    assertThat(script.await(incrementCounter("counter"))).isEqualTo(1);
    script.await(deleteEarliestTimestamp());
    script.put("large row", "w".repeat(600_000));
    assertThat(script.get("row")).isEmpty();
  }

  @Test
  void ruleChangeAfterJumpRejectsIncrementUntilCorrection() {
    relaxRuleWhileCounterIsHidden(() -> stepClocks(Duration.ofMinutes(1)));

    assertRefused(incrementCounter("row"));
    stepClocks(Duration.ZERO);

    assertThat(script.await(incrementCounter("row"))).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void correctedJumpRevertsNoExpiryDuringEarlierDowntime(boolean changesRuleDuringJump) {
    expireOlderVersionDuringDowntime();
    if (!changesRuleDuringJump) {
      setRetention(Retention.KEEP_ALL);
    }

    stepClocksForward(changesRuleDuringJump);
    stepClocks(Duration.ZERO);

    assertThat(script.readVersions("row")).containsExactly("value");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void correctedErrorSinceLaterRestartRevertsNoExpiry(boolean isCorrectedWhileDown) {
    expireOlderVersionDuringDowntime();
    setRetention(Retention.KEEP_ALL);

    restartCluster(Duration.ofDays(1));
    if (isCorrectedWhileDown) {
      restartCluster(Duration.ZERO);
    } else {
      stepClocks(Duration.ZERO);
    }

    assertThat(script.readVersions("row")).containsExactly("value");
  }

  /** Only the true times of the rule changes expire the first version and keep the second. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsCellThatIsExpiredAtBothEndsOfProvisionalInterval(boolean deletesTimeRange) {
    Duration downtime = Duration.ofDays(150);
    long firstMicros = assignTimestamp(script.table);
    restartCluster(downtime);
    stepClocks(downtime.plus(CLOCK_ERROR));
    setRetention(
        Retention.expireOnAny(Retention.keepVersions(1), Retention.keepFor(Duration.ofDays(160))));
    script.await(
        script.table.mutate(
            RowMutation.create("row").setCell(FAMILY, "q", firstMicros - 1, "second")));
    setRetention(Retention.KEEP_ALL);
    script.await(deleteVersion(firstMicros));
    setRetention(Retention.keepVersions(3));

    if (deletesTimeRange) {
      assertRefused(deleteEarliestTimestamp());
    } else {
      compactTable();
    }
    stepClocks(downtime);

    assertThat(script.get("row")).contains("second");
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
  void clocksThatFallBehindRevertNoExpiryDuringEarlierDowntime() {
    expireOlderVersionDuringDowntime();
    setRetention(Retention.KEEP_ALL);

    stepClocks(CLOCK_ERROR.negated());
    compactTable();
    stepClocks(Duration.ZERO);

    assertThat(script.readVersions("row")).containsExactly("value");
  }

  @Test
  @Tag("expected-failure")
  void ruleChangeDuringErrorSinceRestartKeepsCounter() {
    relaxRuleWhileCounterIsHidden(this::restartOneMinuteAhead);

    script.await(incrementCounter("row"));
    stepClocks(Duration.ZERO);

    assertExpectedFailure(script.await(incrementCounter("row")), 3L);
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
  @Tag("expected-failure")
  void retriesIncrementWithLostResponseAfterErrorBeyondStepDelay() {
    stepClocks(Duration.ofDays(1));
    script.put("row", "value");
    stepClocks(Duration.ofDays(2));
    script.simulation.runFor(STEP_DELAY);
    compactTable();
    stepClocks(Duration.ZERO);

    assertLostResponseGivesUnknownOutcome();
  }

  @Test
  @Tag("expected-failure")
  void retriesIncrementWithLostResponseBeforeClientObservesCorrection() {
    stepClocks(Duration.ofHours(-1));
    AsyncTable table = script.openTableWithLocationOf("counter");
    stepClocks(Duration.ZERO);
    script.await(script.createClient().getAsyncTable(TABLE).increment("row", FAMILY, "q", 1));
    script.simulation.runFor(Duration.ofMinutes(6));
    compactTable();

    assertUnknownOutcome(incrementWithLostResponse(table));
  }

  @Test
  @Tag("expected-failure")
  void retriesIncrementWithLostResponseWhileClocksAreBehind() {
    script.await(incrementCounter("row"));
    script.simulation.runFor(Duration.ofMinutes(20));
    compactTable();
    stepClocks(Duration.ofHours(-1));

    assertLostResponseGivesUnknownOutcome();
  }

  private void assertLostResponseGivesUnknownOutcome() {
    assertUnknownOutcome(incrementWithLostResponse());
  }

  private void assertUnknownOutcome(CompletableFuture<Long> write) {
    String outcome =
        script.await(write.thenApply(String::valueOf).exceptionally(Throwable::toString));

    assertExpectedFailure(outcome, "1");
    assertThat(outcome).containsIgnoringCase("unknown");
  }

  @Test
  void ruleChangeKeepsCellIfJumpIsCorrectedDuringLongerDowntime() {
    relaxRuleWhileCounterIsHidden(() -> stepClocks(Duration.ofSeconds(50)));

    restartCluster(Duration.ZERO);

    assertThat(script.await(incrementCounter("row"))).isEqualTo(2);
  }

  @Test
  @Tag("expected-failure")
  void keepsPutWhenClocksFallBehindAgainAfterLongError() {
    setRetention(SHORT_AGE_LIMIT);
    stepClocks(CLOCK_ERROR.negated());
    script.simulation.runFor(STEP_DELAY);
    stepClocks(Duration.ZERO);

    stepClocks(CLOCK_ERROR.negated());
    script.put("row", "value");
    stepClocks(Duration.ZERO);

    assertExpectedFailure(script.scanValues(TABLE), List.of("value"));
  }

  @Test
  void overwritesNoCounterWithExplicitTimestampFromClockError() {
    putCounterWithTrueTimestampDuringError(() -> stepClocks(Duration.ofMinutes(1)));

    assertRefused(incrementCounter("counter"));
    stepClocks(Duration.ZERO);

    assertThat(script.await(incrementCounter("counter"))).isEqualTo(8);
  }

  @Test
  @Tag("expected-failure")
  void overwritesNoCounterWithExplicitTimestampFromErrorSinceRestart() {
    putCounterWithTrueTimestampDuringError(this::restartOneMinuteAhead);

    script.await(incrementCounter("counter"));
    stepClocks(Duration.ZERO);

    assertExpectedFailure(script.await(incrementCounter("counter")), 9L);
  }

  @Test
  @Tag("expected-failure")
  void keepsPutWhenClocksStartBehindByLessThanDowntime() {
    setRetention(SHORT_AGE_LIMIT);
    restartCluster(Duration.ofSeconds(-55));

    script.put("row", "value");
    stepClocks(Duration.ZERO);

    assertExpectedFailure(script.scanValues(TABLE), List.of("value"));
  }

  @Test
  @Tag("expected-failure")
  void ruleChangeKeepsCellIfErrorStartsAndEndsDuringDowntimes() {
    relaxRuleWhileCounterIsHidden(this::restartOneMinuteAhead);

    restartCluster(Duration.ZERO);

    assertExpectedFailure(script.get("row").isPresent(), true);
  }

  @Test
  @Tag("expected-failure")
  void failoverRevertsNoExpiryAfterCorrectionOfErrorSinceRestart() {
    setRetention(SHORT_AGE_LIMIT);
    script.put("row", "expired");
    restartCluster(Duration.ofSeconds(-55));
    stepClocks(Duration.ZERO);
    setRetention(Retention.KEEP_ALL);

    killActiveMaster();

    assertExpectedFailure(script.scanValues(TABLE), List.of());
  }

  @Test
  void restoreKeepsCellThatRuleChangeDuringJumpExpired(@TempDir Path directory) {
    relaxRuleWhileCounterIsHidden(() -> stepClocks(Duration.ofMinutes(1)));

    assertThat(restoreAfterCorrection(directory)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreKeepsCellIfRuleChangeIsStillInFuture(boolean purgesTable, @TempDir Path directory) {
    createBackupWithFutureRuleChange(directory, purgesTable);
    script.simulation.runFor(Duration.ofMinutes(7));

    assertRestoredValues(restoreAndScan(directory), /* hasSourceTime= */ !purgesTable);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7})
  @Tag("expected-failure")
  void restoreOfPurgedTableReturnsNoExpiredCellIfRuleChangeIsStillInFuture(
      int delayMinutes, @TempDir Path directory) {
    createBackupWithFutureRuleChange(directory, /* purgesTable= */ true);
    script.simulation.runFor(Duration.ofMinutes(delayMinutes));

    assertExpiredCellReturns(restoreAndScan(directory), List.of("value"));
  }

  @Test
  void restartAfterRestoreExpiresNoCell(@TempDir Path directory) {
    relaxRuleWhileCounterIsHidden(this::restartOneMinuteAhead);
    assertThat(restoreAfterCorrection(directory)).hasSize(1);

    restartCluster(Duration.ZERO);

    assertThat(script.scanValues("restored")).hasSize(1);
  }

  @Test
  void restartBetweenCorrectionAndRestoreExpiresNoCell(@TempDir Path directory) {
    relaxRuleWhileCounterIsHidden(this::restartOneMinuteAhead);
    script.await(script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));
    stepClocks(Duration.ZERO);

    restartCluster(Duration.ZERO);

    assertThat(restoreAndScan(directory)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreKeepsCellIfErrorSinceRestartIsCorrectedDuringShorterDowntime(
      boolean restartsAgain, @TempDir Path directory) {
    createBackupBeforeCorrectionDuringShorterDowntime(directory);
    if (restartsAgain) {
      restartCluster(Duration.ZERO);
    }

    assertThat(script.scanValues(TABLE)).containsExactly("value");
    assertThat(restoreAndScan(directory)).containsExactly("value");
  }

  /** The jump equals the correction of clocks that were behind since the downtime. */
  @Test
  @Tag("expected-failure")
  void restoreDuringSecondErrorKeepsCellOfSourceTable(@TempDir Path directory) {
    createBackupBeforeCorrectionDuringShorterDowntime(directory);
    stepClocks(Duration.ofMinutes(10));
    restoreAndScan(directory);

    stepClocks(Duration.ZERO);

    assertThat(script.scanValues(TABLE)).containsExactly("value");
    assertExpectedFailure(script.scanValues("restored"), List.of("value"));
  }

  private void createBackupBeforeCorrectionDuringShorterDowntime(Path directory) {
    setRetention(SHORT_AGE_LIMIT);
    script.put("row", "value");
    script.cluster.getNodes().forEach(Node::losePower);
    startCluster(Duration.ofSeconds(100));
    setRetention(Retention.KEEP_ALL);
    script.await(script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));

    restartCluster(Duration.ZERO);
    script.simulation.runFor(Duration.ofMinutes(1));
  }

  /** The steps are those of {@link #restartBetweenCorrectionAndRestoreExpiresNoCell}. */
  @Test
  @Tag("expected-failure")
  void correctionDuringDowntimeBeforeRestoreReturnsNoExpiredCell(@TempDir Path directory) {
    createBackupBeforeClocksFallBehind(directory);

    restartCluster(Duration.ZERO);

    assertExpiredCellReturns(script.scanValues(TABLE), List.of());
    assertExpiredCellReturns(restoreAndScan(directory), List.of());
  }

  /** The cluster observes the same steps as in {@link #restartAfterRestoreExpiresNoCell}. */
  @Test
  @Tag("expected-failure")
  void correctionDuringDowntimeAfterRestoreReturnsNoExpiredCell(@TempDir Path directory) {
    createBackupBeforeClocksFallBehind(directory);
    restoreAndScan(directory);

    restartCluster(Duration.ZERO);

    assertExpectedFailure(script.scanValues("restored"), List.of());
  }

  /** The step back matches the downtime, so its correction is a pending jump. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupDuringStepBackByDowntimeReturnsNoExpiredCell(
      boolean restoresBeforeCorrection, @TempDir Path directory) {
    Duration downtime = Duration.ofDays(1);
    relaxRuleAfterDowntime(downtime);
    stepClocks(Duration.ofSeconds(-55));
    script.await(script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));

    if (!restoresBeforeCorrection) {
      stepClocks(downtime);
    }
    restoreAndScan(directory);
    script.await(script.admin.compactTable("restored"));
    stepClocks(downtime);

    assertThat(script.scanValues("restored")).isEmpty();
  }

  @Test
  void restoreReturnsNoCellThatExpiredDuringDowntime(@TempDir Path directory) {
    setRetention(SHORT_AGE_LIMIT);
    script.put("row", "expired");
    restartCluster(Duration.ZERO);
    setRetention(Retention.KEEP_ALL);

    assertThat(restoreAfterCorrection(directory)).isEmpty();
  }

  @Test
  void restoreBeforeTimeConfirmationReturnsNoExpiredCell(@TempDir Path directory) {
    relaxRuleAfterDowntime(Duration.ZERO);
    script.await(script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));
    var target = new ScriptedCluster(2, ScriptedCluster.defineTable(), Map.of());
    target.cluster.getNodes().forEach(Node::losePower);
    target.simulation.runFor(Duration.ofMinutes(5));
    target.cluster.startWithoutClockMajority();

    var restore = target.admin.restoreBackup(directory, "restored", BackupOptions.DEFAULT);
    target.simulation.runFor(Duration.ofSeconds(15));
    target.cluster.healAll();
    target.await(restore);

    assertThat(target.scanValues("restored")).isEmpty();
  }

  /** The correction equals a second error, after clocks that were ahead since the downtime. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("expected-failure")
  void stepBackThatSpansDowntimeOrStepDelayReturnsNoExpiredCell(
      boolean spansDowntime, @TempDir Path directory) {
    relaxRuleAfterDowntime(Duration.ZERO);
    script.await(script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));
    restartCluster(Duration.ZERO);
    stepClocks(Duration.ofSeconds(-55));
    if (spansDowntime) {
      restartCluster(Duration.ofSeconds(-55));
    } else {
      script.simulation.runFor(STEP_DELAY.multipliedBy(2));
    }

    stepClocks(Duration.ZERO);
    script.simulation.runFor(STEP_DELAY.multipliedBy(2));

    assertExpiredCellReturns(script.scanValues(TABLE), List.of());
    if (!spansDowntime) {
      assertExpiredCellReturns(restoreAndScan(directory), List.of());
    }
  }

  /** The steps are those of a corrected step back and a later downtime. */
  @Test
  @Tag("expected-failure")
  void secondErrorThatEndsDuringDowntimeRevertsNoCorrection() {
    relaxRuleWhileCounterIsHidden(this::restartOneMinuteAhead);
    stepClocks(Duration.ZERO);
    assertThat(script.scanValues(TABLE)).hasSize(1);

    stepClocks(Duration.ofMinutes(1));
    restartCluster(Duration.ZERO);

    assertExpectedFailure(script.scanValues(TABLE).size(), 1);
  }

  @Test
  void backupWhileClocksAreBehindReturnsNoExpiredCell(@TempDir Path directory) {
    relaxRuleBeforeClocksFallBehind();

    assertThat(restoreAfterCorrection(directory)).isEmpty();
  }

  @Test
  @Tag("expected-failure")
  void backupOfPurgedTableWhileClocksAreBehindReturnsNoExpiredCell(@TempDir Path directory) {
    relaxRuleBeforeClocksFallBehind();

    assertExpectedFailure(restoreAfterPurgeAndCorrection(directory), List.of());
  }

  @Test
  void restoreKeepsCellIfLaterJumpExceedsCorrectionBeforeBackup(@TempDir Path directory) {
    relaxRuleWhileCounterIsHidden(this::restartOneMinuteAhead);
    stepClocks(Duration.ZERO);
    script.await(script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));

    stepClocks(Duration.ofHours(8));

    assertThat(restoreAndScan(directory)).hasSize(1);
  }

  private void createBackupBeforeClocksFallBehind(Path directory) {
    relaxRuleAfterDowntime(Duration.ZERO);
    script.simulation.runFor(Duration.ofSeconds(90));
    script.await(script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));
    stepClocks(Duration.ofSeconds(-55));
  }

  private void relaxRuleBeforeClocksFallBehind() {
    relaxRuleAfterDowntime(Duration.ZERO);
    stepClocks(Duration.ofHours(-1));
  }

  private void relaxRuleAfterDowntime(Duration clockOffset) {
    setRetention(SHORT_AGE_LIMIT);
    script.put("row", "expired");
    restartCluster(clockOffset);
    setRetention(Retention.KEEP_ALL);
  }

  @Test
  void restoreWhileClocksAreBehindReturnsNoExpiredCell(@TempDir Path directory) {
    setRetention(SHORT_AGE_LIMIT);
    script.put("row", "expired");
    restartCluster(Duration.ZERO);
    setRetention(Retention.KEEP_ALL);
    script.await(script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));
    stepClocks(Duration.ofHours(-1));

    script.await(script.admin.restoreBackup(directory, "restored", BackupOptions.DEFAULT));
    script.await(script.admin.compactTable("restored"));
    stepClocks(Duration.ZERO);

    assertThat(script.scanValues("restored")).isEmpty();
  }

  @Test
  void backupAfterExcessiveCorrectionOfJumpKeepsCell(@TempDir Path directory) {
    relaxRuleWhileCounterIsHidden(() -> stepClocks(Duration.ofMinutes(1)));
    stepClocks(Duration.ofHours(-1));

    assertThat(restoreAfterCorrection(directory)).hasSize(1);
  }

  @Test
  void restoreAfterForwardJumpReturnsNoExpiredCell(
      @TempDir Path directory, @TempDir Path secondDirectory) {
    setRetention(SHORT_AGE_LIMIT);
    script.put("row", "expired");
    restartCluster(Duration.ZERO);
    setRetention(Retention.KEEP_ALL);
    script.await(script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));
    // The jump follows an error that has outlasted the step delay, so it reverts no step.
    stepClocks(Duration.ofHours(-1));
    script.simulation.runFor(STEP_DELAY);
    stepClocks(Duration.ZERO);

    assertThat(restoreAndScan(directory)).isEmpty();

    script.await(script.admin.createBackup("restored", secondDirectory, BackupOptions.DEFAULT));
    killActiveMaster();
    assertThat(script.scanValues("restored")).isEmpty();
    script.await(script.admin.dropTable("restored"));
    assertThat(restoreAndScan(secondDirectory)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreDuringJumpKeepsCellIfRuleChangeIsInFutureWithoutJump(
      boolean purgesTable, @TempDir Path directory) {
    assertThat(restoreDuringSecondError(directory, purgesTable)).contains("value");
  }

  /** The jump has hidden the first error from the source table too. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("expected-failure")
  void restoreDuringJumpReturnsNoExpiredCellIfRuleChangeIsInFutureWithoutJump(
      boolean purgesTable, @TempDir Path directory) {
    assertExpiredCellReturns(restoreDuringSecondError(directory, purgesTable), List.of("value"));
  }

  /** Returns the values of the restored table after the correction. */
  private List<String> restoreDuringSecondError(Path directory, boolean purgesTable) {
    createBackupWithFutureRuleChange(directory, purgesTable);
    script.simulation.runFor(Duration.ofSeconds(550));
    stepClocks(Duration.ofMinutes(10));
    assertThat(restoreAndScan(directory)).isEmpty();
    // The correction follows the time of the rule change in the backup.
    script.simulation.runFor(Duration.ofMinutes(2));

    stepClocks(Duration.ZERO);

    return script.scanValues("restored");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jumpAfterRestoreKeepsCellIfCorrectedDuringLongerDowntime(
      boolean purgesTable, @TempDir Path directory) {
    assertRestoredValues(
        restoreBeforeSecondError(directory, purgesTable), /* hasSourceTime= */ !purgesTable);
  }

  @Test
  @Tag("expected-failure")
  void jumpAfterRestoreOfPurgedTableReturnsNoExpiredCellIfCorrectedDuringLongerDowntime(
      @TempDir Path directory) {
    assertExpiredCellReturns(
        restoreBeforeSecondError(directory, /* purgesTable= */ true), List.of("value"));
  }

  /** Returns the values of the restored table after the correction. */
  private List<String> restoreBeforeSecondError(Path directory, boolean purgesTable) {
    createBackupWithFutureRuleChange(directory, purgesTable);
    script.simulation.runFor(Duration.ofSeconds(550));
    assertRestoredValues(restoreAndScan(directory), /* hasSourceTime= */ !purgesTable);

    stepClocks(Duration.ofSeconds(55));
    assertThat(script.scanValues("restored")).isEqualTo(purgesTable ? List.of() : List.of("value"));
    restartCluster(Duration.ZERO);

    return script.scanValues("restored");
  }

  @Test
  void restoreDuringJumpKeepsCellIfCorrectedDuringLongerDowntime(@TempDir Path directory) {
    createBackupWithFutureRuleChange(directory, /* purgesTable= */ false);
    script.simulation.runFor(Duration.ofSeconds(550));
    stepClocks(Duration.ofSeconds(55));
    assertThat(restoreAndScan(directory)).containsExactly("value");

    restartCluster(Duration.ZERO);

    assertThat(script.scanValues("restored")).containsExactly("value");
  }

  @Test
  @Tag("expected-failure")
  void restoreOfPurgedTableDuringJumpKeepsCellIfCorrectedDuringLongerDowntime(
      @TempDir Path directory) {
    createBackupWithFutureRuleChange(directory, /* purgesTable= */ true);
    script.simulation.runFor(Duration.ofSeconds(550));
    stepClocks(Duration.ofSeconds(55));
    assertThat(restoreAndScan(directory)).isEmpty();

    restartCluster(Duration.ZERO);

    List<String> values = script.scanValues("restored");
    assertExpectedFailure(values, List.of("value"));
    assertThat(values).isEmpty();
  }

  @Test
  void failoverAndBackupRevertNoExpiryDuringSuspend(@TempDir Path directory) {
    relaxRuleBeforeBackupAndFailover(() -> suspendMachines(Duration.ofHours(8)), directory);

    assertThat(script.scanValues(TABLE)).isEmpty();
    assertThat(restoreAndScan(directory)).isEmpty();
  }

  @Test
  void suspendAfterCorrectedJumpExpiresNoCellByRetiredRule() {
    relaxRuleWhileCounterIsHidden(() -> stepClocks(Duration.ofMinutes(1)));
    stepClocks(Duration.ZERO);

    suspendMachines(Duration.ofHours(8));

    assertThat(script.get("row")).isPresent();
  }

  @Test
  void secondErrorAfterCorrectedJumpExpiresNoCellByRetiredRule() {
    relaxRuleWhileCounterIsHidden(() -> stepClocks(Duration.ofMinutes(1)));
    stepClocks(Duration.ZERO);

    restartCluster(Duration.ofHours(1));
    stepClocks(Duration.ZERO);

    assertThat(script.get("row")).isPresent();
  }

  /** The kernel measures a suspend by the hardware clock, which can be wrong too. */
  @Test
  void correctionOfWrongSuspendDurationKeepsCell() {
    relaxRuleWhileCounterIsHidden(() -> suspendMachines(Duration.ofMinutes(1)));
    compactTable();
    assertRefused(incrementCounter("row"));

    stepClocks(Duration.ZERO);

    assertThat(script.await(incrementCounter("row"))).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void suspendConfirmsNoJumpBeyondItsDuration(boolean isSameStep, @TempDir Path directory) {
    Duration duration = Duration.ofSeconds(isSameStep ? 10 : 3_600);
    advanceUptimes(duration);
    if (!isSameStep) {
      stepClocks(duration);
    }
    relaxRuleWhileCounterIsHidden(() -> stepClocks(duration.plusMinutes(1)));
    script.await(script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));

    stepClocks(duration);

    assertThat(restoreAndScan(directory)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rewriteWhileClocksAreBehindKeepsNoExpiredCell(boolean rewritesRow) {
    setRetention(SHORT_AGE_LIMIT);
    script.put("row", "expired");
    restartCluster(Duration.ZERO);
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
    if (rewritesRow) {
      assertRefused(write);
    } else {
      assertThat(write).isCompleted();
    }
  }

  /** No clock of a virtual machine advances during its pause, so the master observes a jump. */
  @Test
  @Tag("expected-failure")
  void failoverAndBackupRevertNoExpiryDuringVirtualMachinePause(@TempDir Path directory) {
    relaxRuleBeforeBackupAndFailover(() -> stepClocks(Duration.ofHours(8)), directory);

    assertExpectedFailure(script.scanValues(TABLE), List.of());
    assertExpectedFailure(restoreAndScan(directory), List.of());
  }

  @Test
  void restoreKeepsCellThatRuleChangeDuringErrorSinceRestartExpired(@TempDir Path directory) {
    relaxRuleWhileCounterIsHidden(this::restartOneMinuteAhead);

    assertThat(restoreAfterCorrection(directory)).hasSize(1);
  }

  @Test
  @Tag("expected-failure")
  void restoreOfPurgedTableKeepsCellThatRuleChangeDuringErrorSinceRestartExpired(
      @TempDir Path directory) {
    relaxRuleWhileCounterIsHidden(this::restartOneMinuteAhead);

    assertExpectedFailure(restoreAfterPurgeAndCorrection(directory).size(), 1);
  }

  @Test
  void cloneFollowsCorrectionBetweenItsTransactions() {
    script.await(script.admin.dropTable(TABLE, UndoMode.PURGE));
    script.await(
        script.admin.createTable(
            TableDefinition.create(TABLE).withFamily(FAMILY),
            IntStream.range(1, 6_000)
                .mapToObj(index -> "%05d".formatted(index).getBytes(UTF_8))
                .toList()));
    relaxRuleWhileCounterIsHidden(() -> stepClocks(Duration.ofMinutes(1)));
    script.await(script.admin.createSnapshot(TABLE, "snapshot"));
    Address master = script.cluster.getActiveMaster().getAddress();
    NetworkRule slowLog =
        script
            .simulation
            .getNetwork()
            .delayMessages(
                message ->
                    message.source().equals(master) && message.method().name().contains("Append"),
                Duration.ofMillis(700));

    CompletableFuture<TableDefinition> clone = script.admin.cloneSnapshot("snapshot", "clone");
    script.simulation.runFor(Duration.ofMillis(20));
    stepClocks(Duration.ZERO);
    slowLog.remove();
    script.await(clone);

    assertThat(script.await(script.createClient().getAsyncTable("clone").get("row"))).isPresent();
  }

  @Test
  void deletesVersionAtOnceAfterDowntimeAndRuleChange() {
    setRetention(SHORT_AGE_LIMIT);
    script.put("row", "expired");
    restartCluster(Duration.ofDays(1));
    setRetention(Retention.keepVersions(3));
    script.put("row", "live");

    script.await(deleteVersion(assignTimestamp(script.table)));

    compactTable();
    assertThat(script.readVersions("row")).containsExactly("live");
  }

  /** The older version is within the limit only if the downtime has expired the first one. */
  @Test
  @Tag("expected-failure")
  void deletesVersionAtOnceAfterPutBelowCellThatExpiredDuringDowntime() {
    setRetention(SHORT_AGE_LIMIT);
    long timestampMicros = assignTimestamp(script.table);
    restartCluster(Duration.ofDays(1));
    setRetention(Retention.keepVersions(1));
    script.await(
        script.table.mutate(
            RowMutation.create("row").setCell(FAMILY, "q", timestampMicros - 1, "older")));

    assertRefused(deleteVersion(timestampMicros));

    assertThat(script.readVersions("row")).containsExactly("older");
  }

  @Test
  void timeRangeDeleteLongAfterRuleChangeDuringErrorSinceRestartKeepsCell() {
    deleteVersionLongAfterRuleChangesDuringError(Retention.keepVersions(3));

    assertThat(script.scanValues(TABLE)).containsExactly("hidden");
  }

  @Test
  @Tag("expected-failure")
  void timeRangeDeleteLongAfterTwoRuleChangesDuringErrorSinceRestartKeepsCell() {
    deleteVersionLongAfterRuleChangesDuringError(
        Retention.keepVersions(2), Retention.keepVersions(3));

    assertExpectedFailure(script.scanValues(TABLE), List.of("hidden"));
  }

  private void deleteVersionLongAfterRuleChangesDuringError(Retention... rules) {
    setRetention(SHORT_AGE_LIMIT);
    script.put("row", "hidden");
    restartOneMinuteAhead();
    List.of(rules).forEach(this::setRetention);
    script.simulation.runFor(Duration.ofSeconds(90));

    script.await(deleteVersion(assignTimestamp(script.table)));
    compactTable();
    stepClocks(Duration.ZERO);
  }

  @Test
  void replayRevealsNoOverwrittenVersionWhileRuleChangeIsProvisional() {
    restartCluster(Duration.ZERO);
    setRetention(Retention.keepVersions(1));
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
  void deleteRevealsNoVersionBeyondLimitWhileRuleChangeIsProvisional() {
    restartCluster(Duration.ZERO);
    setRetention(Retention.keepVersions(1));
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

  private static <T> void assertExpectedFailure(T actual, T expected) {
    assertThatThrownBy(() -> assertThat(actual).isEqualTo(expected))
        .isInstanceOf(AssertionError.class);
  }

  /** Returns the timestamp of the newest version, which stays visible. */
  private long expireOlderVersionDuringDowntime() {
    setRetention(NEWEST_OR_RECENT);
    script.put("row", "expired");
    long newestMicros = assignTimestamp(script.table);
    restartCluster(Duration.ZERO);
    assertThat(script.readVersions("row")).containsExactly("value");
    return newestMicros;
  }

  private void relaxRuleWhileCounterIsHidden(Runnable startClockError) {
    setRetention(SHORT_AGE_LIMIT);
    script.await(incrementCounter("row"));
    startClockError.run();
    setRetention(Retention.KEEP_ALL);
    script.simulation.runFor(Duration.ofSeconds(90));
  }

  private void putCounterWithTrueTimestampDuringError(Runnable startClockError) {
    setRetention(SHORT_AGE_LIMIT);
    startClockError.run();
    script.simulation.runFor(Duration.ofSeconds(70));
    putCounter(assignTimestamp(script.table) - 60_000_000, "counter");
  }

  private List<String> restoreAfterCorrection(Path directory) {
    script.await(script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));
    stepClocks(Duration.ZERO);
    return restoreAndScan(directory);
  }

  /** As in another cluster, no table or snapshot has followed the correction. */
  private List<String> restoreAfterPurgeAndCorrection(Path directory) {
    script.await(script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));
    script.await(script.admin.dropTable(TABLE, UndoMode.PURGE));
    stepClocks(Duration.ZERO);
    return restoreAndScan(directory);
  }

  private List<String> restoreAndScan(Path directory) {
    script.await(script.admin.restoreBackup(directory, "restored", BackupOptions.DEFAULT));
    return script.scanValues("restored");
  }

  private void relaxRuleBeforeBackupAndFailover(Runnable advanceClocks, Path directory) {
    setRetention(SHORT_AGE_LIMIT);
    script.put("row", "expired");
    advanceClocks.run();
    setRetention(Retention.KEEP_ALL);
    script.await(script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));
    killActiveMaster();
  }

  /**
   * Returns about 590 s before the backup's wrong time of the rule change. One cell has expired in
   * the downtime, and the other only by the clock error.
   */
  private void createBackupWithFutureRuleChange(Path directory, boolean purgesTable) {
    setRetention(Retention.keepFor(Duration.ofSeconds(100)));
    script.put("expired row", "expired");
    script.simulation.runFor(Duration.ofSeconds(40));
    script.put("row", "value");
    restartCluster(Duration.ofMinutes(10));
    setRetention(Retention.KEEP_ALL);
    script.await(script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));
    if (purgesTable) {
      script.await(script.admin.dropTable(TABLE, UndoMode.PURGE));
    }
    stepClocks(Duration.ZERO);
  }

  /** Without the source table's time, expected failures cover the return of the expired cell. */
  private static void assertRestoredValues(List<String> values, boolean hasSourceTime) {
    if (hasSourceTime) {
      assertThat(values).containsExactly("value");
    } else {
      assertThat(values).contains("value");
    }
  }

  /** An expected failure, in which {@code values} has the expired cell and every live one. */
  private static void assertExpiredCellReturns(List<String> values, List<String> liveValues) {
    assertExpectedFailure(values, liveValues);
    assertThat(values).startsWith("expired");
    assertThat(values.subList(1, values.size())).isEqualTo(liveValues);
  }

  private void killActiveMaster() {
    script.cluster.getActiveMaster().getProcess().kill();
    script.simulation.runFor(Duration.ofSeconds(20));
  }

  /** Requires a clock offset of 0. Afterwards, the correct offset is {@code duration}. */
  private void suspendMachines(Duration duration) {
    advanceUptimes(duration);
    stepClocks(duration);
  }

  private void advanceUptimes(Duration duration) {
    script.cluster.getNodes().forEach(node -> node.getProcess().advanceUptime(duration));
  }

  private void restartOneMinuteAhead() {
    script.cluster.getNodes().forEach(Node::losePower);
    startCluster(Duration.ofMinutes(1));
  }

  /** Writes 7 with an explicit, correct timestamp, while the stable time is still ahead. */
  private void writeCounterAfterLongClockError() {
    long timestampMicros = assignTimestamp(script.table);
    stepClocks(CLOCK_ERROR);
    script.simulation.runFor(STEP_DELAY);
    stepClocks(Duration.ZERO);
    putCounter(timestampMicros, "row");
  }

  private void putCounter(long timestampMicros, String key) {
    script.await(
        script.table.mutate(
            RowMutation.create(key).setCell(FAMILY, "q", timestampMicros, "\0".repeat(7) + "\7")));
  }

  private void putDuringStepBackAfterDowntime(Duration downtime, Duration clockError) {
    setRetention(SHORT_AGE_LIMIT);
    restartCluster(downtime);
    stepClocks(downtime.minus(clockError));
    script.put("row", "value");
    stepClocks(downtime);
  }

  private CompletableFuture<Void> deleteVersion(long timestampMicros) {
    return script.table.mutate(
        RowMutation.create("row")
            .deleteColumn(FAMILY, QUALIFIER, timestampMicros, timestampMicros + 1));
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

  private long assignTimestamp(AsyncTable table) {
    script.await(table.put("row", FAMILY, "q", "value"));
    return script.await(table.get("row")).orElseThrow().getCells().getFirst().timestampMicros();
  }

  private CompletableFuture<Long> incrementCounter(String key) {
    return script.table.increment(key, FAMILY, "q", 1);
  }

  private CompletableFuture<Void> deleteEarliestTimestamp() {
    return deleteVersion(0);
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
    startCluster(clockOffset);
  }

  private void startCluster(Duration clockOffset) {
    script.cluster.getNodes().forEach(Node::start);
    stepClocks(clockOffset);
  }

  private void stepClocks(Duration offset) {
    script.cluster.getNodes().forEach(node -> node.setClockOffset(offset));
    script.simulation.runFor(Duration.ofSeconds(10));
  }
}
