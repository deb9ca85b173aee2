package io.regionstore.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.LongToIntFunction;
import org.junit.jupiter.api.Test;

class GroupCommitPolicyTest {
  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final Duration RUN_DURATION = Duration.ofMinutes(2);

  private final GroupCommitPolicy policy = new GroupCommitPolicy(Duration.ofMillis(1), 0);
  private long nowNanos;

  @Test
  void usesThroughputModeForHeavyOpenLoopWithRandomArrivals() {
    var random = new SplittableRandom(1);
    double share =
        measureThroughputShare(
            RUN_DURATION,
            intervalNanos ->
                (int) (random.nextDouble(0.5, 1.5) * (40 << 10) * intervalNanos / NANOS_PER_MILLI));

    assertThat(share).isGreaterThan(0.85);
  }

  @Test
  void avoidsThroughputModeForClosedLoop() {
    assertThat(measureThroughputShare(RUN_DURATION, _ -> 200 << 10)).isLessThan(0.03);
  }

  @Test
  void leavesThroughputModeWhenLoadBecomesLight() {
    measureThroughputShare(
        Duration.ofSeconds(1), nanos -> (int) ((40 << 10) * nanos / NANOS_PER_MILLI));
    assertThat(policy.isThroughputMode()).isTrue();
    LongToIntFunction lightLoad = nanos -> (int) ((12 << 10) * nanos / NANOS_PER_MILLI);

    measureThroughputShare(GroupCommitPolicy.EPOCH_DURATION.multipliedBy(2), lightLoad);

    assertThat(measureThroughputShare(RUN_DURATION, lightLoad)).isZero();
  }

  /** Returns the share of the time in the throughput mode. {@code load} maps intervals to bytes. */
  private double measureThroughputShare(Duration duration, LongToIntFunction load) {
    long endNanos = nowNanos + duration.toNanos();
    long throughputNanos = 0;
    for (long intervalNanos = NANOS_PER_MILLI; nowNanos < endNanos; nowNanos += intervalNanos) {
      intervalNanos = policy.recordCommit(load.applyAsInt(intervalNanos), nowNanos);
      throughputNanos += policy.isThroughputMode() ? intervalNanos : 0;
    }
    return (double) throughputNanos / duration.toNanos();
  }
}
