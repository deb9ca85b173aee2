package io.regionstore.storage.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.runtime.EventLoop;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All times are simulated. */
class CompactionPacerTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int BYTES_PER_SECOND = 1000;
  private static final int APPEND_BYTES = 1;
  private static final Percentage TOLERANCE = Percentage.withPercentage(1);

  /** The mean of exp(-t / 20 s), by which the flush rate decays, over the first second. */
  private static final double FIRST_SECOND_DECAY = 0.975;

  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop =
      simulation.startProcess("server").getContext().environment().getEventLoop();
  private final CompactionPacer pacer = new CompactionPacer(loop, () -> (long) BYTES_PER_SECOND);

  @Test
  void followsTheBacklogBetweenTheLimits() {
    assertThat(measureRate(10)).isCloseTo(125, TOLERANCE);
    pacer.setBacklog(20 * 400);
    assertThat(measureRate(10)).isCloseTo(400, TOLERANCE);
    pacer.setBacklog(Long.MAX_VALUE);
    assertThat(measureRate(10)).isCloseTo(1000, TOLERANCE);
  }

  @Test
  void keepsItsRateWhileTheBacklogIsConstant() {
    pacer.setBacklog(20 * 400);
    measureRate(60);
    assertThat(measureRate(10)).isCloseTo(400, TOLERANCE);
  }

  @Test
  void followsTheFlushRateOnlyBetweenFlushes() {
    recordFlush(20 * 1000);
    assertThat(measureRate(1)).isCloseTo(2000 * FIRST_SECOND_DECAY, TOLERANCE);
    pacer.recordFlushStart();
    assertThat(measureRate(10)).isCloseTo(125, TOLERANCE);
  }

  @Test
  void addsTheDecayedFlushRateOnceAllFlushesHaveEnded() {
    pacer.setBacklog(20 * 400);
    pacer.recordFlushStart();
    recordFlush(20 * 1000);
    assertThat(measureRate(20)).isCloseTo(400, TOLERANCE);
    pacer.recordFlushEnd(0);
    assertThat(measureRate(1)).isCloseTo(400 + 2000 / Math.E * FIRST_SECOND_DECAY, TOLERANCE);
  }

  @Test
  void raisesTheLimitOnlyWhileFlushesAreRecent() {
    pacer.setBacklog(Long.MAX_VALUE);
    recordFlush(20 * 1000);
    assertThat(measureRate(1)).isCloseTo(1000 + 16_000 * FIRST_SECOND_DECAY, TOLERANCE);
    simulation.runFor(Duration.ofMinutes(5));
    assertThat(measureRate(10)).isCloseTo(1000, TOLERANCE);
  }

  @ParameterizedTest
  @CsvSource({"9, 1000, false, 50", "8, 1000, false, 0", "9, 1, false, 0", "9, 1000, true, 0"})
  void pausesOnlyNonUrgentStepsOfABusyEngineWhileTheLogIsDelayed(
      long logDelayMillis, long flushedMib, boolean isUrgent, long expectedPauseMillis) {
    pacer.setLogDelaySource(Duration.ofMillis(logDelayMillis)::toNanos);
    pacer.setBacklog(isUrgent ? Long.MAX_VALUE : 0);
    recordFlush(flushedMib << 20);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(measurePauseMillis()).isEqualTo(expectedPauseMillis);
  }

  @Test
  void pausesForHalfOfTheTimeIfTheLogIsAlwaysDelayed() {
    pacer.setLogDelaySource(() -> Long.MAX_VALUE);
    recordFlush(1 << 30);

    long pauseMillis = 0;
    for (int stepCount = 0; stepCount < 200; stepCount++) {
      simulation.runFor(Duration.ofMillis(10));
      pauseMillis += measurePauseMillis();
    }

    assertThat(pauseMillis).isCloseTo(2000, Percentage.withPercentage(5));
  }

  private long measurePauseMillis() {
    long startNanos = simulation.getNowNanos();
    simulation.await(pacer.awaitStepPermit(), TIMEOUT);
    return Duration.ofNanos(simulation.getNowNanos() - startNanos).toMillis();
  }

  private void recordFlush(long fileBytes) {
    pacer.recordFlushStart();
    pacer.recordFlushEnd(fileBytes);
  }

  /** Appends without a pause for {@code seconds}, and returns the bytes a second. */
  private double measureRate(int seconds) {
    long endNanos = simulation.getNowNanos() + Duration.ofSeconds(seconds).toNanos();
    long byteCount = 0;
    while (simulation.getNowNanos() < endNanos) {
      simulation.await(pacer.getThrottle().awaitPermit(APPEND_BYTES), TIMEOUT);
      byteCount += APPEND_BYTES;
    }
    return (double) byteCount / seconds;
  }
}
