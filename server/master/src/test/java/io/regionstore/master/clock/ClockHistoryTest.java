package io.regionstore.master.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.master.store.ClockOffsets;
import io.regionstore.protocol.ClusterTimes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Compares {@link PreviousClockOffsets} with the true time, in random histories. */
class ClockHistoryTest {
  private static final long MINUTE_MICROS = 60_000_000;
  private static final long DELAY_MICROS = 24 * 60 * MINUTE_MICROS;
  private static final int HISTORY_COUNT = 2_000;
  private static final int EVENT_COUNT = 12;

  /** One cluster, and the true time, which it cannot observe. */
  private static final class History {
    final SplittableRandom random;
    PreviousClockOffsets offsets =
        new PreviousClockOffsets(ClockOffsets.getDefaultInstance(), DELAY_MICROS);
    long trueMicros = 1_000 * DELAY_MICROS;
    long errorMicros;
    long toleranceMicros = Long.MAX_VALUE;

    History(int seed) {
      random = new SplittableRandom(seed);
    }

    ClusterTimes computeTimes() {
      return offsets.computeTimes(trueMicros + errorMicros);
    }

    long chooseDurationMicros() {
      return random.nextLong(1, 60) * MINUTE_MICROS;
    }

    long chooseErrorMicros() {
      return random.nextInt(-1, 2) * chooseDurationMicros() * (random.nextBoolean() ? 1 : 5_000);
    }

    void advanceTime(long elapsedMicros) {
      trueMicros += elapsedMicros;
      offsets.advanceAges(elapsedMicros);
      offsets.confirmAgedSteps(toleranceMicros);
      offsets = new PreviousClockOffsets(offsets.toMessage(), DELAY_MICROS);
    }

    void setError(long newErrorMicros) {
      if (newErrorMicros != errorMicros) {
        offsets.recordJump(newErrorMicros - errorMicros, trueMicros + newErrorMicros);
      }
      errorMicros = newErrorMicros;
    }

    void rebootWithError(long newErrorMicros) {
      long downtimeMicros = chooseDurationMicros();
      trueMicros += downtimeMicros;
      offsets.recordDowntime(
          downtimeMicros + newErrorMicros - errorMicros, trueMicros + newErrorMicros);
      errorMicros = newErrorMicros;
    }

    void suspendMachines() {
      long suspendMicros = chooseDurationMicros() * (random.nextBoolean() ? 1 : 100);
      trueMicros += suspendMicros;
      offsets.recordSuspend(suspendMicros, trueMicros + errorMicros);
    }

    void runDowntimes() {
      for (int count = random.nextInt(3); count > 0; count--) {
        rebootWithError(errorMicros);
      }
    }
  }

  @Test
  void erasureAndRelaxationAreNeverAheadAfterAnyErrorsWithinDelay() {
    runHistories(
        history -> {
          // This exceeds the number of offsets that are stored.
          for (int index = 0; index < 100; index++) {
            if (history.random.nextBoolean()) {
              history.setError(history.chooseErrorMicros());
            } else {
              history.rebootWithError(history.chooseErrorMicros());
            }
            history.advanceTime(10 * MINUTE_MICROS);
            assertThat(history.computeTimes().erasureMicros())
                .isLessThanOrEqualTo(history.trueMicros);
            assertThat(history.errorMicros > 0 && history.computeTimes().isConfirmed()).isFalse();
          }
          assertThat(history.offsets.toMessage().getPreviousOffsetsCount()).isEqualTo(64);
        });
  }

  @Test
  void runningTimeConfirmsNoErrorBeyondTolerance() {
    runHistories(
        history -> {
          history.toleranceMicros = MINUTE_MICROS / 2;
          for (int index = 0; index < 100; index++) {
            history.setError(history.chooseErrorMicros());
            history.advanceTime(history.random.nextLong(2 * DELAY_MICROS));
            assertThat(history.trueMicros)
                .isBetween(
                    history.computeTimes().erasureMicros(), history.computeTimes().latestMicros());
          }
          history.setError(0);
          history.advanceTime(DELAY_MICROS);
          assertThat(history.offsets.toMessage()).isEqualTo(ClockOffsets.getDefaultInstance());
        });
  }

  @Test
  void runningTimeConfirmsNoSumOfSmallSteps() {
    var history = new History(/* seed= */ 0);
    history.toleranceMicros = MINUTE_MICROS;
    for (int index = 0; index < 100; index++) {
      history.setError(history.errorMicros + MINUTE_MICROS);
      history.advanceTime(DELAY_MICROS / 10);
    }

    assertThat(history.computeTimes().erasureMicros()).isEqualTo(history.trueMicros);
  }

  @Test
  void downtimesChangeNoTimeOfTimestamps() {
    runHistories(
        history -> {
          for (int index = 0; index < EVENT_COUNT; index++) {
            history.runDowntimes();
            history.advanceTime(10 * history.chooseDurationMicros());
            assertThat(history.computeTimes().latestMicros()).isEqualTo(history.trueMicros);
            assertThat(history.computeTimes().trustedMicros()).isEqualTo(history.trueMicros);
          }
        });
  }

  @Test
  void trueTimeIsProtectedDuringAnyJumpsAfterDowntimes() {
    runHistories(
        history -> {
          history.runDowntimes();
          for (int index = 0; index < 100; index++) {
            history.setError(history.chooseErrorMicros());
            history.advanceTime(10 * MINUTE_MICROS);
            ClusterTimes times = history.computeTimes();
            assertThat(times.latestMicros()).isGreaterThanOrEqualTo(history.trueMicros);
            if (history.errorMicros > 0) {
              assertThat(times.maxProtectedTimestampMicros()).isGreaterThan(history.trueMicros);
            }
          }
        });
  }

  @Test
  void latestTimeIsNotBehindAcrossJumpsAndDowntimes() {
    runHistories(
        history -> {
          for (int index = 0; index < EVENT_COUNT; index++) {
            history.setError(history.chooseErrorMicros());
            history.runDowntimes();
            history.advanceTime(history.chooseDurationMicros());
            ClusterTimes times = history.computeTimes();
            assertThat(times.latestMicros())
                .isEqualTo(history.trueMicros + Math.max(0, history.errorMicros));
            assertThat(history.errorMicros != 0 && times.isConfirmed()).isFalse();
            if (history.errorMicros > 0) {
              assertThat(times.maxProtectedTimestampMicros()).isGreaterThan(history.trueMicros);
            }
          }
        });
  }

  @Test
  void suspendsBetweenJumpsExpireNoCellEarly() {
    runHistories(
        history -> {
          for (int index = 0; index < EVENT_COUNT; index++) {
            history.setError(history.chooseErrorMicros());
            history.advanceTime(history.chooseDurationMicros());
            history.suspendMachines();
            ClusterTimes times = history.computeTimes();
            assertThat(history.trueMicros).isBetween(times.erasureMicros(), times.latestMicros());
          }
        });
  }

  @Test
  void errorThatIsCorrectedWithinDelayNeverBecomesTrusted() {
    runHistories(
        history -> {
          history.setError(history.chooseErrorMicros());
          history.advanceTime(history.random.nextLong(DELAY_MICROS));
          history.setError(0);
          for (int index = 0; index < EVENT_COUNT; index++) {
            history.advanceTime(DELAY_MICROS / EVENT_COUNT);
            assertThat(history.computeTimes().latestMicros()).isEqualTo(history.trueMicros);
          }
          assertThat(history.offsets.toMessage()).isEqualTo(ClockOffsets.getDefaultInstance());
        });
  }

  @Test
  void erasureTimeFollowsLowestOffsetWithinDelay() {
    var history = new History(/* seed= */ 1);
    var recentErrorsMicros = new ArrayList<>(Collections.nCopies(20, 0L));
    for (int index = 0; index < 1_000; index++) {
      history.setError(history.chooseErrorMicros());
      history.advanceTime(DELAY_MICROS / recentErrorsMicros.size());
      recentErrorsMicros.removeFirst();
      recentErrorsMicros.add(history.errorMicros);

      assertThat(history.computeTimes().erasureMicros())
          .isEqualTo(history.trueMicros + Collections.min(recentErrorsMicros));
    }
  }

  @Test
  void recurringStepsAccumulateForAtMostTwoDelays() {
    for (long stepMicros : new long[] {2_000_000, -2_000_000}) {
      var history = new History(/* seed= */ 0);
      for (int index = 0; index < 10_000; index++) {
        history.setError(history.errorMicros + stepMicros);
        history.advanceTime(DELAY_MICROS / 1_000);
      }

      ClusterTimes times = history.computeTimes();
      assertThat(times.latestMicros() - times.erasureMicros())
          .isLessThanOrEqualTo(2_000 * Math.abs(stepMicros));
    }
  }

  @Test
  void trustedTimeIncludesDowntimeWhileClocksAreFarBehind() {
    var history = new History(/* seed= */ 0);
    history.setError(-DELAY_MICROS);

    history.rebootWithError(-DELAY_MICROS);

    assertThat(history.computeTimes().trustedMicros()).isEqualTo(history.trueMicros);
  }

  private static void runHistories(Consumer<History> check) {
    for (int seed = 0; seed < HISTORY_COUNT; seed++) {
      try {
        check.accept(new History(seed));
      } catch (AssertionError error) {
        throw new AssertionError("the history with seed=" + seed + " failed", error);
      }
    }
  }
}
