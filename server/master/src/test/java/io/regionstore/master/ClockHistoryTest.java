package io.regionstore.master;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.RetentionRule;
import io.regionstore.protocol.RetiredRules;
import io.regionstore.protocol.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Compares the step logic with the true time, in random histories of one step delay. */
class ClockHistoryTest {
  private static final long MINUTE_MICROS = 60_000_000;
  private static final long DELAY_MICROS = 24 * 60 * MINUTE_MICROS;
  private static final int HISTORY_COUNT = 2_000;
  private static final int EVENT_COUNT = 12;
  private static final TableSchema AGE_LIMIT =
      TableSchema.newBuilder()
          .addFamilies(
              FamilySchema.newBuilder().setRetention(RetentionRule.newBuilder().setMaxAgeMicros(1)))
          .build();

  /** One cluster, and the true time, which it cannot observe. */
  private static final class History {
    final SplittableRandom random;
    final List<Long> trueRetirementTimesMicros = new ArrayList<>();
    PendingClockSteps steps = new PendingClockSteps(ClockSteps.getDefaultInstance());
    TableSchema schema = TableSchema.getDefaultInstance();
    long trueMicros = 1_000 * DELAY_MICROS;
    long errorMicros;

    History(int seed) {
      random = new SplittableRandom(seed);
    }

    ClusterTimes computeTimes() {
      return steps.computeTimes(trueMicros + errorMicros);
    }

    long chooseDurationMicros() {
      return random.nextLong(1, 60) * MINUTE_MICROS;
    }

    long chooseErrorMicros() {
      return chooseDurationMicros() * (random.nextBoolean() ? 1 : 5_000);
    }

    void advanceTime(long elapsedMicros) {
      trueMicros += elapsedMicros;
      steps.advanceAges(elapsedMicros, DELAY_MICROS);
      applyStep(0, /* includesDowntime= */ false);
    }

    void setError(long newErrorMicros) {
      long stepMicros = newErrorMicros - errorMicros;
      errorMicros = newErrorMicros;
      applyStep(stepMicros, /* includesDowntime= */ false);
    }

    void restartWithError(long newErrorMicros) {
      restartAfterDowntime(chooseDurationMicros(), newErrorMicros);
    }

    void restartAfterDowntime(long downtimeMicros, long newErrorMicros) {
      long stepMicros = downtimeMicros + newErrorMicros - errorMicros;
      trueMicros += downtimeMicros;
      errorMicros = newErrorMicros;
      steps = new PendingClockSteps(steps.toMessage());
      applyStep(stepMicros, /* includesDowntime= */ true);
    }

    void suspendMachine() {
      long suspendMicros = chooseDurationMicros();
      trueMicros += suspendMicros;
      steps.recordSuspend(suspendMicros);
      reviseSchema(/* stepMicros= */ 0, suspendMicros, /* includesDowntime= */ false);
    }

    void retireRule() {
      RetiredRules rules = RetirementTimes.retireRules(AGE_LIMIT, computeTimes());
      schema = schema.toBuilder().addRetiredRules(rules).build();
      trueRetirementTimesMicros.add(trueMicros);
    }

    TableSchema createBackup() {
      return RetirementTimes.exportSchema(schema, steps.toMessage());
    }

    /** Replaces the table, which still exists at the start of the restore. */
    void restoreBackup(TableSchema backup) {
      schema =
          createRetirementTimes(0, 0, /* includesDowntime= */ false)
              .importSchema(backup, List.of(schema));
    }

    void runDowntimes() {
      for (int count = random.nextInt(3); count > 0; count--) {
        restartWithError(errorMicros);
      }
    }

    /** Runs events that leave the clock error unchanged. */
    void runOrdinaryEvents(boolean includesDowntimes) {
      for (int count = random.nextInt(3); count > 0; count--) {
        advanceTime(chooseDurationMicros() / EVENT_COUNT);
        if (includesDowntimes && random.nextBoolean()) {
          restartWithError(errorMicros);
        } else {
          retireRule();
        }
      }
    }

    /** Returns how far the final time of each rule change is ahead of its true time. */
    List<Long> finalizeRetirementErrors() {
      advanceTime(2 * DELAY_MICROS);
      var errorsMicros = new ArrayList<Long>();
      for (RetiredRules rules : schema.getRetiredRulesList()) {
        assertThat(rules.hasMinRetiredAtMicros()).isFalse();
        errorsMicros.add(
            rules.getRetiredAtMicros() - trueRetirementTimesMicros.get(errorsMicros.size()));
      }
      return errorsMicros;
    }

    private void applyStep(long stepMicros, boolean includesDowntime) {
      if (stepMicros != 0) {
        steps.recordStep(stepMicros, includesDowntime, DELAY_MICROS);
      }
      reviseSchema(stepMicros, /* suspendMicros= */ 0, includesDowntime);
    }

    private void reviseSchema(long stepMicros, long suspendMicros, boolean includesDowntime) {
      schema =
          createRetirementTimes(stepMicros, suspendMicros, includesDowntime)
              .reviseSchema(schema)
              .orElse(schema);
      assertThat(computeTimes().erasureMicros()).isLessThanOrEqualTo(trueMicros);
    }

    private RetirementTimes createRetirementTimes(
        long stepMicros, long suspendMicros, boolean includesDowntime) {
      return new RetirementTimes(
          computeTimes(),
          stepMicros,
          suspendMicros,
          steps.computeUnexplainedJumpMicros(),
          includesDowntime,
          steps.hasForwardJump(),
          DELAY_MICROS);
    }
  }

  @Test
  void downtimesChangeNoTimeOfTimestampsOrRuleChanges() {
    runHistories(
        history -> {
          for (int index = 0; index < EVENT_COUNT; index++) {
            history.runOrdinaryEvents(/* includesDowntimes= */ true);
            assertThat(history.computeTimes().latestMicros()).isEqualTo(history.trueMicros);
            assertThat(history.computeTimes().jumpMicros()).isZero();
          }
          assertThat(history.finalizeRetirementErrors()).allMatch(error -> error == 0);
        });
  }

  @Test
  void suspendsAndDowntimesChangeNoTimeOfRuleChanges() {
    runHistories(
        history -> {
          for (int index = 0; index < EVENT_COUNT; index++) {
            history.suspendMachine();
            history.runOrdinaryEvents(/* includesDowntimes= */ true);
          }
          assertThat(history.finalizeRetirementErrors()).allMatch(error -> error == 0);
        });
  }

  @Test
  void suspendsBetweenJumpsExpireNoCellEarly() {
    runHistories(
        history -> {
          for (int index = 0; index < EVENT_COUNT; index++) {
            history.setError(history.random.nextInt(-1, 2) * history.chooseErrorMicros() / 10);
            history.runOrdinaryEvents(/* includesDowntimes= */ false);
            history.suspendMachine();
            assertThat(history.computeTimes().latestMicros())
                .isGreaterThanOrEqualTo(history.trueMicros);
          }
          history.setError(0);
          assertThat(history.finalizeRetirementErrors()).allMatch(error -> error <= 0);
        });
  }

  @Test
  void trueTimeIsKnownDuringAnyJumpsAfterDowntimes() {
    runHistories(
        history -> {
          history.runOrdinaryEvents(/* includesDowntimes= */ true);
          int earlierRuleCount = history.schema.getRetiredRulesCount();
          for (int index = 0; index < EVENT_COUNT; index++) {
            history.setError(history.random.nextInt(-1, 2) * history.chooseErrorMicros() / 10);
            history.runOrdinaryEvents(/* includesDowntimes= */ false);
            ClusterTimes times = history.computeTimes();
            assertThat(times.latestMicros()).isGreaterThanOrEqualTo(history.trueMicros);
            if (history.errorMicros > 0) {
              assertThat(times.streamCandidateTimesMicros()).contains(history.trueMicros);
            }
          }
          history.setError(0);
          List<Long> errorsMicros = history.finalizeRetirementErrors();
          assertThat(errorsMicros).allMatch(error -> error <= 0);
          assertThat(errorsMicros.subList(0, earlierRuleCount)).allMatch(error -> error == 0);
        });
  }

  @Test
  void latestTimeIsNotBehindAcrossDowntimesAfterJumpBack() {
    runHistories(
        history -> {
          history.runOrdinaryEvents(/* includesDowntimes= */ true);
          history.setError(-history.chooseErrorMicros());
          history.runOrdinaryEvents(/* includesDowntimes= */ true);
          assertThat(history.computeTimes().latestMicros()).isEqualTo(history.trueMicros);
        });
  }

  /** An error that starts in one downtime and ends in another is invisible. */
  @Test
  void noRuleChangeIsLateIfMasterObservesStartOrEndOfError() {
    runHistories(
        history -> {
          history.runOrdinaryEvents(/* includesDowntimes= */ true);
          boolean startsWithJump = history.random.nextBoolean();
          if (startsWithJump) {
            history.setError(history.chooseErrorMicros());
          } else {
            history.restartWithError(history.chooseErrorMicros());
          }
          history.runOrdinaryEvents(/* includesDowntimes= */ true);
          if (startsWithJump && history.random.nextBoolean()) {
            history.restartWithError(0);
          } else {
            history.setError(0);
          }
          history.runOrdinaryEvents(/* includesDowntimes= */ true);
          assertThat(history.finalizeRetirementErrors()).allMatch(error -> error <= 0);
        });
  }

  @Test
  void restoreFollowsCorrectionThatExceedsEachLaterDowntime() {
    runHistories(
        history -> {
          history.restartWithError(60 * MINUTE_MICROS + history.chooseDurationMicros());
          history.retireRule();
          history.runDowntimes();
          TableSchema backup = history.createBackup();
          history.setError(0);
          history.advanceTime(history.random.nextLong(DELAY_MICROS / 12, 3 * DELAY_MICROS));
          history.runDowntimes();
          history.restoreBackup(backup);
          history.runDowntimes();
          assertThat(history.finalizeRetirementErrors()).containsExactly(0L);
        });
  }

  /**
   * The restore can precede the wrong time of the rule change, or follow the source's final one.
   */
  @Test
  void noDowntimeOrBackupAfterRestoreRevertsCorrection() {
    runHistories(
        history -> {
          history.restartWithError(history.chooseErrorMicros());
          history.retireRule();
          TableSchema backup = history.createBackup();
          history.setError(0);
          history.advanceTime(history.chooseDurationMicros() * history.random.nextInt(50));
          history.restoreBackup(backup);
          history.suspendMachine();
          history.runDowntimes();
          assertThat(history.createBackup().getRetiredRules(0).getRetiredAtMicros())
              .isEqualTo(history.trueRetirementTimesMicros.getFirst());
          assertThat(history.finalizeRetirementErrors()).containsExactly(0L);
        });
  }

  @Test
  void restoredTimeIsNotLaterThanBothTrueTimeAndSourceTime() {
    runHistories(
        history -> {
          history.restartWithError(history.chooseDurationMicros());
          history.retireRule();
          history.runDowntimes();
          TableSchema backup = history.createBackup();
          if (history.random.nextBoolean()) {
            history.restartWithError(0);
          } else {
            history.setError(0);
          }
          history.runDowntimes();
          history.advanceTime(history.random.nextLong(2 * DELAY_MICROS));
          long sourceErrorMicros =
              history.schema.getRetiredRules(0).getRetiredAtMicros()
                  - history.trueRetirementTimesMicros.getFirst();
          history.restoreBackup(backup);
          history.runDowntimes();
          assertThat(history.finalizeRetirementErrors().getFirst())
              .isLessThanOrEqualTo(Math.max(0, sourceErrorMicros));
        });
  }

  @Test
  void restoreFollowsLaterCorrectionOfClocksThatWereBehindAtBackup() {
    runHistories(
        history -> {
          history.restartWithError(0);
          history.retireRule();
          history.setError(-history.chooseErrorMicros());
          history.restoreBackup(history.createBackup());
          history.advanceTime(history.chooseDurationMicros());
          history.setError(0);
          assertThat(history.finalizeRetirementErrors()).containsExactly(0L);
        });
  }

  @Test
  void restoreFollowsCorrectionOfClocksThatWereBehindAtBackup() {
    runHistories(
        history -> {
          history.restartWithError(0);
          history.retireRule();
          history.setError(-history.chooseErrorMicros());
          TableSchema backup = history.createBackup();
          history.setError(0);
          history.advanceTime(history.random.nextLong(3 * DELAY_MICROS));
          history.runDowntimes();
          history.restoreBackup(backup);
          assertThat(history.finalizeRetirementErrors()).containsExactly(0L);
        });
  }

  @Test
  void stepBackAtEndOfProvisionalPeriodChangesNoSourceOrRestoredTime() {
    runHistories(
        history -> {
          history.restartWithError(0);
          history.retireRule();
          TableSchema backup = history.createBackup();
          history.runDowntimes();
          history.advanceTime(DELAY_MICROS - history.chooseDurationMicros());
          // No downtime matches this size.
          history.setError(-MINUTE_MICROS / 2);
          history.advanceTime(history.random.nextLong(DELAY_MICROS));
          if (history.random.nextBoolean()) {
            history.restoreBackup(backup);
          }
          history.setError(0);
          if (history.random.nextBoolean()) {
            history.restoreBackup(backup);
          }
          assertThat(history.finalizeRetirementErrors()).containsExactly(0L);
        });
  }

  @Test
  void correctedStepBackAfterLongDowntimeChangesNoSourceOrRestoredTime() {
    runHistories(
        history -> {
          history.restartWithError(0);
          history.retireRule();
          TableSchema backup = history.createBackup();
          history.restartAfterDowntime(
              history.random.nextLong(2 * DELAY_MICROS, 9 * DELAY_MICROS), /* newErrorMicros= */ 0);
          history.advanceTime(DELAY_MICROS - history.chooseDurationMicros());
          history.setError(-MINUTE_MICROS / 2);
          history.advanceTime(history.random.nextLong(DELAY_MICROS));
          history.setError(0);
          if (history.random.nextBoolean()) {
            history.restoreBackup(backup);
          }
          assertThat(history.finalizeRetirementErrors()).containsExactly(0L);
        });
  }

  @Test
  @Tag("expected-failure")
  void correctedStepBackRejectsNoWriteAfterEndOfDowntimeStep() {
    var history = new History(/* seed= */ 0);
    history.restartWithError(0);
    long expiryMicros = history.trueMicros - MINUTE_MICROS / 2;
    history.retireRule();
    history.advanceTime(DELAY_MICROS * 3 / 4);
    history.setError(-3_000_000);
    history.setError(0);
    history.advanceTime(DELAY_MICROS / 2);

    RetiredRules rules = history.schema.getRetiredRules(0);
    long timeForWritesMicros =
        rules.hasMinRetiredAtMicros() && !rules.getIsFinalForWrites()
            ? rules.getMinRetiredAtMicros()
            : rules.getRetiredAtMicros();
    assertThatThrownBy(() -> assertThat(timeForWritesMicros).isGreaterThan(expiryMicros))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void jumpAtEndOfProvisionalPeriodRevertsNoCorrection() {
    runHistories(
        history -> {
          history.restartWithError(history.chooseDurationMicros());
          history.retireRule();
          history.advanceTime(history.random.nextLong(DELAY_MICROS));
          history.setError(0);
          history.advanceTime(history.random.nextLong(DELAY_MICROS));
          history.setError(history.chooseDurationMicros());
          history.advanceTime(history.random.nextLong(DELAY_MICROS));
          history.setError(0);
          assertThat(history.finalizeRetirementErrors()).allMatch(error -> error <= 0);
        });
  }

  @Test
  void recurringStepsBackKeepTimeProvisionalForAtMostThreeDelays() {
    var history = new History(/* seed= */ 0);
    history.restartWithError(0);
    history.retireRule();
    for (int index = 0; index < 7; index++) {
      history.setError(history.errorMicros - 2_000_000);
      history.advanceTime(DELAY_MICROS / 2);
    }

    assertThat(history.schema.getRetiredRules(0).hasMinRetiredAtMicros()).isFalse();
  }

  @Test
  void clocksThatFallBehindAfterBackupChangeNoRestoredTime() {
    runHistories(
        history -> {
          history.restartWithError(0);
          long downtimeMicros = history.trueMicros - history.computeTimes().erasureMicros();
          history.retireRule();
          TableSchema backup = history.createBackup();
          history.advanceTime(DELAY_MICROS + history.random.nextLong(-60, 60) * MINUTE_MICROS);
          boolean isProvisional = history.schema.getRetiredRules(0).hasMinRetiredAtMicros();
          long stepBackMicros = history.chooseDurationMicros();
          history.setError(-stepBackMicros);
          history.advanceTime(history.chooseDurationMicros());
          boolean isRestoredDuringError = history.random.nextBoolean();
          if (isRestoredDuringError) {
            history.restoreBackup(backup);
            history.advanceTime(DELAY_MICROS / 2);
          }
          boolean isCorrectedWhileDown = history.random.nextBoolean();
          if (isCorrectedWhileDown) {
            history.restartWithError(0);
          } else {
            history.setError(0);
          }
          if (!isRestoredDuringError) {
            history.restoreBackup(backup);
          }
          // A correction and a plain downtime have the same steps, so the cells are kept.
          boolean isAmbiguous = isProvisional && isCorrectedWhileDown;
          assertThat(history.finalizeRetirementErrors())
              .containsExactly(isAmbiguous ? -Math.min(stepBackMicros, downtimeMicros) : 0L);
        });
  }

  private static void runHistories(Consumer<History> check) {
    for (int seed = 0; seed < HISTORY_COUNT; seed++) {
      try {
        check.accept(new History(seed));
      } catch (AssertionError error) {
        throw new AssertionError("the history with seed=" + seed + " failed", error);
      }
    }
  }
}
