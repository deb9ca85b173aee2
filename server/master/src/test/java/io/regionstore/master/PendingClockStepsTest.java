package io.regionstore.master;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PendingClockStepsTest {
  private static final long START_MICROS = 1_000_000;
  private static final int DELAY_MICROS = 20;

  private PendingClockSteps steps = new PendingClockSteps(ClockSteps.getDefaultInstance());

  @Test
  void erasureTimeIsMinimumOverDelayAcrossTerms() {
    var random = new SplittableRandom(1);
    var recentTimes = new ArrayList<>(Collections.nCopies(DELAY_MICROS, START_MICROS));
    for (int index = 0; index < 1000; index++) {
      long timeMicros = START_MICROS + random.nextInt(-50, 50);
      steps.recordStep(timeMicros - recentTimes.getLast(), random.nextBoolean(), DELAY_MICROS);
      steps.advanceAges(1, DELAY_MICROS);
      steps = new PendingClockSteps(steps.toMessage());
      recentTimes.removeFirst();
      recentTimes.add(timeMicros);

      assertThat(steps.computeErasureTimeMicros(timeMicros))
          .isEqualTo(Collections.min(recentTimes));
    }
  }

  @Test
  void correctionAfterFailoverLeavesNoJump() {
    steps.recordStep(60_000_000, /* includesDowntime= */ false, DELAY_MICROS);
    steps.recordStep(5_000_000, /* includesDowntime= */ true, DELAY_MICROS);
    steps.recordStep(-60_000_000, /* includesDowntime= */ false, DELAY_MICROS);

    assertThat(steps.hasForwardJump()).isFalse();
  }

  @Test
  void boundsStepCountAndKeepsSum() {
    for (int index = 0; index < 1000; index++) {
      steps.recordStep(1, /* includesDowntime= */ false, DELAY_MICROS);
    }

    assertThat(steps.toMessage().getErasureTimeStepsCount()).isEqualTo(64);
    assertThat(steps.computeErasureTimeMicros(START_MICROS + 1000)).isEqualTo(START_MICROS);
  }

  @Test
  void stableTimeIncludesDowntimeWhileClocksAreBehind() {
    steps.recordStep(-1000, /* includesDowntime= */ false, DELAY_MICROS);
    steps.recordStep(10, /* includesDowntime= */ true, DELAY_MICROS);
    assertThat(steps.computeStableTimeMicros(START_MICROS - 990)).isEqualTo(START_MICROS + 10);

    steps.recordStep(1000, /* includesDowntime= */ false, DELAY_MICROS);
    assertThat(steps.computeStableTimeMicros(START_MICROS + 10)).isEqualTo(START_MICROS + 10);
  }
}
