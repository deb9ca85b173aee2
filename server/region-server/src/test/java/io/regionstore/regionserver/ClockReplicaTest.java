package io.regionstore.regionserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.regionstore.protocol.HeartbeatRequest;
import io.regionstore.protocol.LifetimeExtension;
import io.regionstore.runtime.BootClockReading;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    readPeerClock("file-1", 0);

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

  @Test
  void clockWithUnknownSlewProvesNoPause() {
    readAllPeerClocks();

    readPeerClock(
        "running",
        LAG_MICROS,
        new BootClockReading(1, monotonicMicros + LAG_MICROS, 0, 0, /* isSlewKnown= */ false));
    assertLag(LAG_MICROS);
    readPeerClock("paused-1", 0);
    readPeerClock("paused-2", 0);

    assertLag(0);
  }

  @Test
  void noAgreeingClocksRefuteMeasuredPause() {
    readAllPeerClocks();

    readPeerClock("running", LAG_MICROS, createBootClock(LAG_MICROS, 0, 0));
    readPeerClock("paused-1", 0);
    readPeerClock("paused-2", 0);

    assertThat(clock.isAwaitingVote()).isTrue();
    assertLag(LAG_MICROS);
  }

  @ParameterizedTest
  @ValueSource(longs = {-100 * LAG_MICROS, 0, LAG_MICROS, 100 * LAG_MICROS})
  void wallClockOfWitnessHidesNoPause(long leadMicros) {
    readAllPeerClocks();

    readPeerClock("running", leadMicros, createBootClock(LAG_MICROS, 0, 0));
    monotonicMicros += 1_000_000;

    assertLag(LAG_MICROS);
  }

  @Test
  void measuredPauseOutlastsPauseAndRebootOfWitness() {
    readAllPeerClocks();
    readPeerClock("running", LAG_MICROS, createBootClock(LAG_MICROS, 0, 0));

    monotonicMicros += LAG_MICROS;
    readPeerClock("running", 0);
    assertLag(LAG_MICROS);

    readPeerClock("running", 0, new BootClockReading(2, 5_000_000, 0, 0, true));
    assertLag(LAG_MICROS);
  }

  @Test
  void measuredPauseEndsWhenSlewOfThisMachineHasCorrectedIt() {
    readAllPeerClocks();

    for (long leadMicros = LAG_MICROS; leadMicros >= 0; leadMicros -= 75_000) {
      monotonicMicros += 1_000_000;
      readPeerClock("running", leadMicros, createBootClock(leadMicros, 0, 0));
      if (leadMicros == LAG_MICROS / 2) {
        assertLag(leadMicros);
      }
    }

    assertLag(0);
  }

  @Test
  void reportedLagEndsWaitForVoteOnlyAfterMajorityCouldHaveFollowed() {
    readAllPeerClocks();
    readPeerClock("running", LAG_MICROS, createBootClock(LAG_MICROS, 0, 0));
    HeartbeatRequest.Builder heartbeat = createHeartbeat(0).setVoteStartMicros(0);

    clock.applyHeartbeat(
        heartbeat.setReportedTimeMicros(heartbeat.getClusterTimeMicros() + LAG_MICROS).build());
    assertThat(clock.isAwaitingVote()).isTrue();

    monotonicMicros += 2_000_000;
    assertThat(clock.isAwaitingVote()).isFalse();
    assertLag(LAG_MICROS);
  }

  @Test
  void suspendOfPeerLagsUntilTwoClocksRefuteIt() {
    readAllPeerClocks();

    readPeerClock("running", LAG_MICROS, createBootClock(0, LAG_MICROS, 0));
    monotonicMicros += 1_000_000;
    readPeerClock("paused-1", 0);
    assertLag(LAG_MICROS);

    readPeerClock("paused-2", 0);
    assertLag(0);
  }

  @Test
  void rebootThatCorrectsFastClockHidesNoPause() {
    applyHeartbeats(1, 0, /* isLowerBound= */ false);
    readPeerClock("fast", 10 * LAG_MICROS);
    applyHeartbeats(1, 0, /* isLowerBound= */ false);
    assertLag(0);

    readPeerClock("fast", LAG_MICROS, new BootClockReading(2, 5_000_000, 0, 0, true));
    monotonicMicros += 1_000_000;

    assertLag(LAG_MICROS);
  }

  @ParameterizedTest
  @ValueSource(longs = {100_000, 60_000_000})
  void slewOfOnePeerIsNoLag(long intervalMicros) {
    readAllPeerClocks();

    for (int index = 1; index <= 1_000; index++) {
      monotonicMicros += intervalMicros;
      long slewMicros = index * intervalMicros / 12;
      readPeerClock("running", slewMicros, createBootClock(0, 0, slewMicros));
      monotonicMicros += intervalMicros > 1_000_000 ? 1_000_000 : 0;

      assertLag(0);
    }
  }

  @Test
  void driftOfOnePeerIsNoLag() {
    readAllPeerClocks();

    for (int index = 1; index <= 100_000; index++) {
      monotonicMicros += 1_000_000;
      readPeerClock("running", index * 400L, createBootClock(index * 400L, 0, 0));
    }

    assertLag(0);
  }

  @Test
  void slowClockOfThisMachineLagsWithoutAwaitingVote() {
    readAllPeerClocks();

    for (int index = 1; index <= 300; index++) {
      monotonicMicros += 1_000_000;
      readPeerClock("running", index * 100_000L, createBootClock(index * 100_000L, 0, 0));
      readPeerClock("paused-1", 0);

      assertThat(clock.isAwaitingVote()).isFalse();
    }

    assertLag(LAG_MICROS);
  }

  @Test
  void stepsOfTwoWallClocksLagAndStepOfOneOnlyBriefly() {
    readAllPeerClocks();

    readPeerClock("paused-1", LAG_MICROS);
    assertLag(LAG_MICROS);
    monotonicMicros += 1_000_000;
    assertLag(0);

    readPeerClock("paused-2", LAG_MICROS);
    monotonicMicros += 1_000_000;
    assertLag(LAG_MICROS);
  }

  @Test
  void responseFromBeforePauseCountsItNotAgainAfterHeartbeat() {
    readAllPeerClocks();
    long sendMicros = monotonicMicros;
    BootClockReading earlierBootClock = createBootClock(0, 0, 0);
    clock.applyHeartbeat(createHeartbeat(-LAG_MICROS).build());

    clock.recordPeerClock(
        "running", sendMicros + OFFSET_MICROS, earlierBootClock, sendMicros * 1_000);
    readPeerClock("running", LAG_MICROS, createBootClock(LAG_MICROS, 0, 0));

    assertLag(0);
  }

  @Test
  void stepBackOfClusterTimeIsNoPause() {
    readAllPeerClocks();

    clock.applyHeartbeat(
        createHeartbeat(LAG_MICROS).setMaxClockOffsetMicros(OFFSET_MICROS - LAG_MICROS).build());
    readPeerClock("running", 0);

    assertLag(0);
  }

  private void assertLag(long expectedMicros) {
    assertThat(clock.getTimes().reportedLagMicros())
        .isCloseTo(expectedMicros, within(expectedMicros / 100));
  }

  private void readAllPeerClocks() {
    applyHeartbeats(1, 0, /* isLowerBound= */ false);
    List.of("running", "paused-1", "paused-2").forEach(name -> readPeerClock(name, 0));
  }

  /** Returns a boot clock that has gained the sum of the arguments on the monotonic clock. */
  private BootClockReading createBootClock(long pauseMicros, long suspendMicros, long slewMicros) {
    return new BootClockReading(
        1,
        monotonicMicros + pauseMicros + suspendMicros + slewMicros,
        suspendMicros,
        slewMicros,
        true);
  }

  private void readPeerClock(String serverName, long leadMicros) {
    readPeerClock(serverName, leadMicros, createBootClock(0, 0, 0));
  }

  private void readPeerClock(String serverName, long leadMicros, BootClockReading bootClock) {
    monotonicMicros += 1;
    clock.recordPeerClock(
        serverName,
        monotonicMicros + OFFSET_MICROS + leadMicros,
        bootClock,
        monotonicMicros * 1_000);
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
