package io.regionstore.regionserver;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.HeartbeatRequest;
import org.junit.jupiter.api.Test;

class ClockReplicaTest {
  private static final long OFFSET_MICROS = 1_700_000_000_000_000L;
  private static final long LAG_MICROS = 30_000_000;

  private long monotonicMicros = 123_456;
  private final ClockReplica clock = new ClockReplica(() -> monotonicMicros * 1_000);

  @Test
  void reportsNoTimeUntilHeartbeatCarriesOne() {
    clock.applyHeartbeat(HeartbeatRequest.getDefaultInstance());

    assertThat(clock.getTimeMicros()).isZero();
  }

  @Test
  void ignoresDelayedHeartbeats() {
    for (int index = 0; index < 20; index++) {
      applyHeartbeats(1, index % 3 == 0 ? 0 : LAG_MICROS, /* isLowerBound= */ false);

      assertThat(getLagMicros()).isZero();
    }
  }

  @Test
  void stepsBackOnlyToConfirmedTime() {
    applyHeartbeats(1, 0, /* isLowerBound= */ false);

    applyHeartbeats(20, LAG_MICROS, /* isLowerBound= */ true);
    assertThat(getLagMicros()).isZero();

    applyHeartbeats(20, LAG_MICROS, /* isLowerBound= */ false);
    assertThat(getLagMicros()).isEqualTo(LAG_MICROS);
  }

  private void applyHeartbeats(int heartbeatCount, long lagMicros, boolean isLowerBound) {
    for (int index = 0; index < heartbeatCount; index++) {
      monotonicMicros += 100_000;
      clock.applyHeartbeat(
          HeartbeatRequest.newBuilder()
              .setClusterTimeMicros(monotonicMicros + OFFSET_MICROS - lagMicros)
              .setIsClusterTimeLowerBound(isLowerBound)
              .build());
    }
  }

  private long getLagMicros() {
    return monotonicMicros + OFFSET_MICROS - clock.getTimeMicros();
  }
}
