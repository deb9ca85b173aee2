package io.regionstore.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SystemCallsTest {
  @Test
  void uptimeAdvancesWithMonotonicClock() throws InterruptedException {
    long outerStartNanos = System.nanoTime();
    long startUptimeNanos = SystemCalls.getUptimeNanos();
    long innerStartNanos = System.nanoTime();
    Thread.sleep(1_000);
    long innerEndNanos = System.nanoTime();
    long endUptimeNanos = SystemCalls.getUptimeNanos();
    long outerEndNanos = System.nanoTime();

    assertThat(endUptimeNanos - startUptimeNanos)
        .isBetween(innerEndNanos - innerStartNanos, outerEndNanos - outerStartNanos);
    // The upper bound excludes a clock that counts from the Unix epoch.
    assertThat(startUptimeNanos)
        .isBetween(outerStartNanos, System.currentTimeMillis() * 1_000_000 / 2);
  }
}
