package io.regionstore.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SystemCallsTest {
  @Test
  void bootClockAdvancesWithMonotonicClock() throws InterruptedException {
    long outerStartNanos = System.nanoTime();
    long startBootTimeNanos = SystemCalls.getBootTimeNanos();
    long innerStartNanos = System.nanoTime();
    Thread.sleep(1_000);
    long innerEndNanos = System.nanoTime();
    long endBootTimeNanos = SystemCalls.getBootTimeNanos();
    long outerEndNanos = System.nanoTime();

    assertThat(endBootTimeNanos - startBootTimeNanos)
        .isBetween(innerEndNanos - innerStartNanos, outerEndNanos - outerStartNanos);
    // The upper bound excludes a clock that counts from the Unix epoch.
    assertThat(startBootTimeNanos)
        .isBetween(outerStartNanos, System.currentTimeMillis() * 1_000_000 / 2);
  }
}
