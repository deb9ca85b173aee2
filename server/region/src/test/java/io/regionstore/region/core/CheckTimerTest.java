package io.regionstore.region.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.runtime.EventLoop;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CheckTimerTest {
  private static final Duration DELAY = Duration.ofMillis(50);

  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop =
      simulation.startProcess("host").getContext().environment().getEventLoop();
  private boolean isActive = true;
  private long checkResult = 100;
  private int checkCount;
  private final CheckTimer timer =
      new CheckTimer(
          loop,
          DELAY,
          () -> isActive,
          () -> {
            checkCount++;
            return checkResult;
          });

  @BeforeEach
  void runFirstCheck() {
    assertThat(countChecks(timer::start, 1_010)).isOne();
  }

  @Test
  void checksOncePerSecondWithoutEvents() {
    assertThat(countChecks(() -> {}, 10_000)).isEqualTo(10);
  }

  @Test
  void checksOnceForAllEventsWithinTheDelay() {
    assertThat(countChecks(timer::scheduleCheck, 30)).isZero();
    assertThat(countChecks(timer::scheduleCheck, 500)).isOne();
  }

  @Test
  void checksWhenTheLoggedBytesReachTheLastResult() {
    assertThat(countChecks(() -> timer.recordWrite(99), 200)).isZero();
    assertThat(countChecks(() -> timer.recordWrite(1), 200)).isOne();
    assertThat(countChecks(() -> timer.recordWrite(99), 200)).isZero();
  }

  @Test
  void repeatsWhileWorkIsPendingAndTheTimerIsActive() {
    checkResult = CheckTimer.WORK_PENDING;
    assertThat(countChecks(timer::scheduleCheck, 525)).isEqualTo(10);

    isActive = false;
    assertThat(countChecks(timer::scheduleCheck, 5_000)).isZero();
  }

  private int countChecks(Runnable event, long durationMillis) {
    checkCount = 0;
    loop.execute(event);
    simulation.runFor(Duration.ofMillis(durationMillis));
    return checkCount;
  }
}
