package io.regionstore.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A server only logs a failure of its warm-up, so this is where one is noticed. */
class FailoverWarmupTest {
  @Test
  void keepsItsCounterAcrossTheMoveAndBothFailovers() {
    assertThat(FailoverWarmup.runFailovers()).isEqualTo(3);
  }
}
