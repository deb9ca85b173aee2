package io.regionstore.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapSizerTest {
  private final HeapSizer sizer = new HeapSizer(1000, 1500);
  private long cycleCount;

  @Test
  void growsToTheMaximumWhileCyclesAreFrequent() {
    assertThat(runChecks(1, 9)).isEqualTo(1125);
    assertThat(runChecks(10, 9)).isEqualTo(1500);
  }

  @Test
  void keepsItsLimitAtAModerateRateOfCycles() {
    runChecks(1, 9);

    assertThat(runChecks(20, 8)).isEqualTo(1125);
    assertThat(runChecks(1, 0)).isEqualTo(1125);
  }

  private long runChecks(int checkCount, int cyclesPerCheck) {
    long limitBytes = 0;
    for (int index = 0; index < checkCount; index++) {
      cycleCount += cyclesPerCheck;
      limitBytes = sizer.updateLimit(cycleCount);
    }
    return limitBytes;
  }
}
