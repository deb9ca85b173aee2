package io.regionstore.regionserver;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.HeartbeatRequest;
import io.regionstore.protocol.LifetimeExtension;
import org.junit.jupiter.api.Test;

class ClockReplicaTest {
  private static final long OFFSET_MICROS = 1_700_000_000_000_000L;
  private static final long LAG_MICROS = 30_000_000;

  private long monotonicMicros = 123_456;
  private final ClockReplica clock =
      new ClockReplica(() -> monotonicMicros + OFFSET_MICROS, () -> monotonicMicros * 1_000);

  @Test
  void reportsNoTimeUntilHeartbeatCarriesOne() {
    clock.applyHeartbeat(HeartbeatRequest.getDefaultInstance());

    assertThat(clock.getTimeMicros()).isZero();
  }

  @Test
  void keepsExtensionsUnderOldMasterUntilTheirJumpIsCorrected() {
    var extension =
        LifetimeExtension.newBuilder().setEndMicros(1).setSizeMicros(OFFSET_MICROS).build();
    var heartbeat =
        HeartbeatRequest.newBuilder()
            .setClusterTimeMicros(OFFSET_MICROS)
            .setLatestTimeMicros(OFFSET_MICROS);
    clock.applyHeartbeat(
        heartbeat.clone().setVoteStartMicros(1).addLifetimeExtensions(extension).build());

    clock.applyHeartbeat(heartbeat.build());
    assertThat(clock.getLifetimeExtensions()).containsExactly(extension);

    clock.applyHeartbeat(heartbeat.setClusterTimeMicros(1).setLatestTimeMicros(1).build());
    assertThat(clock.getLifetimeExtensions()).isEmpty();
  }

  @Test
  void ignoresDelayedHeartbeats() {
    for (int index = 0; index < 20; index++) {
      applyHeartbeats(1, index % 3 == 0 ? 0 : LAG_MICROS, /* isLowerBound= */ false);

      assertThat(getLagMicros()).isZero();
    }
  }

  @Test
  void ignoresConstantDelay() {
    applyHeartbeats(1, 0, /* isLowerBound= */ false);

    applyHeartbeats(1000, LAG_MICROS, /* isLowerBound= */ false);

    assertThat(getLagMicros()).isZero();
  }

  @Test
  void stepsBackOnlyToConfirmedTime() {
    applyHeartbeats(1, 0, /* isLowerBound= */ false);

    applyHeartbeats(20, LAG_MICROS, /* isLowerBound= */ true);
    assertThat(getLagMicros()).isZero();

    clock.applyHeartbeat(
        createHeartbeat(LAG_MICROS).setMaxClockOffsetMicros(OFFSET_MICROS - LAG_MICROS).build());
    assertThat(getLagMicros()).isEqualTo(LAG_MICROS);
  }

  @Test
  void ignoresOvertakenHeartbeat() {
    HeartbeatRequest beforeStep =
        createHeartbeat(LAG_MICROS).setMaxClockOffsetMicros(OFFSET_MICROS - LAG_MICROS).build();
    applyHeartbeats(1, 0, /* isLowerBound= */ false);

    clock.applyHeartbeat(beforeStep);

    assertThat(getLagMicros()).isZero();
  }

  @Test
  void firstTimeFromResumedMasterLagsUntilVoteOnLaterReadings() {
    clock.applyHeartbeat(createHeartbeat(LAG_MICROS).setVoteStartMicros(0).build());
    clock.recordPeerClock("file-1", monotonicMicros + OFFSET_MICROS, monotonicMicros * 1_000);

    clock.applyHeartbeat(createHeartbeat(LAG_MICROS).setVoteStartMicros(0).build());
    assertThat(clock.isAwaitingVote()).isTrue();
    assertThat(clock.getTimes().reportedLagMicros()).isEqualTo(LAG_MICROS);

    clock.applyHeartbeat(createHeartbeat(0).setVoteStartMicros(0).build());
    assertThat(clock.isAwaitingVote()).isFalse();
    assertThat(clock.getTimes().reportedLagMicros()).isZero();
  }

  @Test
  void jumpLagsUntilTwoLaterReadingsShowClusterTime() {
    applyHeartbeats(1, 0, /* isLowerBound= */ false);
    readPeerClock("earlier", 0);
    readPeerClock("jumped", LAG_MICROS);
    readPeerClock("paused", 0);
    readPeerClock("slow", -LAG_MICROS);
    assertThat(clock.getTimes().reportedLagMicros()).isEqualTo(LAG_MICROS);

    readPeerClock("earlier", 0);
    readPeerClock("jumped", LAG_MICROS);

    assertThat(clock.isAwaitingVote()).isFalse();
    assertThat(clock.getTimes().reportedLagMicros()).isZero();
  }

  @Test
  void twoReadingsOutvoteNoTwoJumps() {
    applyHeartbeats(1, 0, /* isLowerBound= */ false);
    readPeerClock("jumped-1", LAG_MICROS);
    readPeerClock("jumped-2", LAG_MICROS);

    readPeerClock("paused-1", 0);
    readPeerClock("paused-2", 0);

    assertThat(clock.getTimes().reportedLagMicros()).isEqualTo(LAG_MICROS);
  }

  @Test
  void termWithoutMajorityDismissesNoJump() {
    applyHeartbeats(1, 0, /* isLowerBound= */ false);
    readPeerClock("jumped", LAG_MICROS);
    HeartbeatRequest.Builder vote = createHeartbeat(0).setVoteStartMicros(monotonicMicros);

    clock.applyHeartbeat(vote.setIsClusterTimeLowerBound(true).build());
    assertThat(clock.getTimes().reportedLagMicros()).isEqualTo(LAG_MICROS);

    clock.applyHeartbeat(vote.setIsClusterTimeLowerBound(false).build());
    assertThat(clock.getTimes().reportedLagMicros()).isZero();
  }

  private void readPeerClock(String serverName, long leadMicros) {
    monotonicMicros += 1_000;
    clock.recordPeerClock(
        serverName, monotonicMicros + OFFSET_MICROS + leadMicros, monotonicMicros * 1_000);
  }

  private void applyHeartbeats(int heartbeatCount, long lagMicros, boolean isLowerBound) {
    for (int index = 0; index < heartbeatCount; index++) {
      HeartbeatRequest.Builder heartbeat =
          createHeartbeat(lagMicros).setIsClusterTimeLowerBound(isLowerBound);
      if (!isLowerBound) {
        heartbeat.setMaxClockOffsetMicros(OFFSET_MICROS);
      }
      clock.applyHeartbeat(heartbeat.build());
    }
  }

  private HeartbeatRequest.Builder createHeartbeat(long lagMicros) {
    monotonicMicros += 100_000;
    return HeartbeatRequest.newBuilder()
        .setClockSequence(monotonicMicros)
        .setClusterTimeMicros(monotonicMicros + OFFSET_MICROS - lagMicros);
  }

  private long getLagMicros() {
    return monotonicMicros + OFFSET_MICROS - clock.getTimeMicros();
  }
}
