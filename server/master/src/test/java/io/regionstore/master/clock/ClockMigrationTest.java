package io.regionstore.master.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.master.store.ClockState;
import io.regionstore.master.store.ClockStep;
import io.regionstore.master.store.ClockSteps;
import io.regionstore.master.store.LifetimeExtensionState;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.RetiredRules;
import io.regionstore.protocol.TableSchema;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClockMigrationTest {
  private static final long HOUR_MICROS = 3_600_000_000L;
  private static final long STORED_MICROS = 1_000 * HOUR_MICROS;

  @Test
  void keepsErasureTimeAndLatestTimeOfPendingSteps() {
    ClockSteps steps =
        ClockSteps.newBuilder()
            .addErasureTimeSteps(ClockStep.newBuilder().setSizeMicros(HOUR_MICROS))
            .addErasureTimeSteps(ClockStep.newBuilder().setSizeMicros(2 * HOUR_MICROS))
            .addStableTimeSteps(ClockStep.newBuilder().setSizeMicros(-HOUR_MICROS))
            .addLaterTimelines(ClockStep.newBuilder().setSizeMicros(-2 * HOUR_MICROS))
            .build();

    ClockState state = ClockMigration.convertSteps(steps, STORED_MICROS);

    assertThat(state.getUptimeMicros()).isEqualTo(STORED_MICROS);
    assertThat(
            new PreviousClockOffsets(state.getOffsets(), HOUR_MICROS).computeTimes(STORED_MICROS))
        .isEqualTo(
            new ClusterTimes(
                STORED_MICROS,
                997 * HOUR_MICROS,
                1_001 * HOUR_MICROS,
                1_002 * HOUR_MICROS,
                STORED_MICROS,
                /* reportedLagMicros= */ 0,
                /* maxLagMicros= */ 0));
  }

  @Test
  void recoversExtensionsThatOldMasterHasDropped() {
    var copy = LifetimeExtensionState.newBuilder().setMaxErrorMicros(Long.MAX_VALUE);
    copy.addEntriesBuilder().getExtensionBuilder().setSizeMicros(STORED_MICROS);
    LifetimeExtensionState expected = copy.build();
    // The old master has seen the correction of this jump.
    copy.addEntriesBuilder().getExtensionBuilder().setSizeMicros(STORED_MICROS + HOUR_MICROS);

    ClockState state =
        ClockMigration.recoverExtensions(
            ClockState.getDefaultInstance(), copy.build(), STORED_MICROS);

    assertThat(state.getLifetimeExtensions()).isEqualTo(expected);
  }

  /** The rule changed at the true time 100, and the clocks are behind at the upgrade. */
  @Test
  @Tag("expected-failure")
  void makesWrongTimeFinalIfClocksAreBehind() {
    TableSchema.Builder schema = TableSchema.newBuilder();
    schema.addRetiredRulesBuilder().setRetiredAtMicros(100).setMinRetiredAtMicros(40);

    TableSchema result =
        ClockMigration.finalizeRuleChanges(
            schema.build(), /* jumpMicros= */ 0, /* maxTimeMicros= */ 99);

    assertThat(result.getRetiredRules(0).getRetiredAtMicros()).isEqualTo(40);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "only a downtime is pending, 0, 0, 200, 100",
    "a jump precedes the change, 30, 0, 200, 70",
    "a jump follows the change, 30, 30, 200, 100",
    "a jump exceeds the provisional range, 90, 0, 200, 40",
    "the change is in the future, 0, 0, 99, 40"
  })
  void finalizesProvisionalTime(
      String description,
      long jumpMicros,
      long laterJumpMicros,
      long nowMicros,
      long expectedMicros) {
    TableSchema.Builder schema = TableSchema.newBuilder();
    schema
        .addRetiredRulesBuilder()
        .setRetiredAtMicros(100)
        .setMinRetiredAtMicros(40)
        .setLaterJumpMicros(laterJumpMicros);

    TableSchema result = ClockMigration.finalizeRuleChanges(schema.build(), jumpMicros, nowMicros);

    assertThat(ClockMigration.hasProvisionalTime(result)).isFalse();
    assertThat(result.getRetiredRulesList())
        .as(description)
        .extracting(RetiredRules::getRetiredAtMicros)
        .containsExactly(expectedMicros);
  }
}
