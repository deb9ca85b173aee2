package io.regionstore.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server only logs a failure of its warm-up, so this is where one is noticed. */
class WarmupTest {
  @Test
  void keepsItsCounterAcrossTheMoveAndBothFailovers() {
    assertThat(FailoverWarmup.runFailovers()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void readsItsRowsWithAndWithoutSeriesIndex(int roundIndex) {
    assertThat(RequestWarmup.runRound(roundIndex)).isGreaterThan(10_000);
  }
}
