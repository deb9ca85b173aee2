package io.regionstore.regionserver.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenBucketTest {
  private static final long RATE = 1_000;
  private static final long LARGE_LOAD_BYTES = 16 * RATE;
  private static final long STEP_NANOS = 100_000_000;
  private static final int STEPS_PER_SECOND = 10;
  private static final int SECOND_COUNT = 200;

  private final TokenBucket bucket = new TokenBucket(0);
  private long smallBytes;
  private long largeBytes;

  @ParameterizedTest
  @ValueSource(longs = {RATE / 2, 3 * RATE, LARGE_LOAD_BYTES - RATE})
  void dividesRateBetweenStreamsOfSmallAndLargeLoads(long smallLoadBytes) {
    runLoads(smallLoadBytes, /* largeSecondCount= */ SECOND_COUNT);

    assertThat(largeBytes).isGreaterThan(SECOND_COUNT * RATE / 6);
    assertThat(smallBytes).isGreaterThan(SECOND_COUNT * RATE / 6);
    assertThat(smallBytes + largeBytes).isLessThanOrEqualTo((SECOND_COUNT + 1) * RATE);
  }

  @Test
  void passesSavedTokensOfAbandonedLoadToOthers() {
    runLoads(3 * RATE, /* largeSecondCount= */ 5);

    assertThat(largeBytes).isZero();
    assertThat(smallBytes).isGreaterThan((SECOND_COUNT - 10) * RATE);
  }

  /** The small load is attempted in every step, and the large one once a second. */
  private void runLoads(long smallLoadBytes, int largeSecondCount) {
    bucket.setLimit(RATE);
    for (int step = 0; step < SECOND_COUNT * STEPS_PER_SECOND; step++) {
      if (bucket.takeSavedTokens(smallLoadBytes, step * STEP_NANOS) == 0) {
        smallBytes += smallLoadBytes;
      }
      if (step % STEPS_PER_SECOND == 0
          && step < largeSecondCount * STEPS_PER_SECOND
          && bucket.takeSavedTokens(LARGE_LOAD_BYTES, step * STEP_NANOS) == 0) {
        largeBytes += LARGE_LOAD_BYTES;
      }
    }
  }
}
