package io.regionstore.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.runtime.EventLoop;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** All times are simulated. */
class CompactionPacerTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int BYTES_PER_SECOND = 1000;
  private static final int APPEND_BYTES = 5;

  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop =
      simulation.startProcess("server").getContext().environment().getEventLoop();
  private final CompactionPacer pacer = new CompactionPacer(loop, BYTES_PER_SECOND);

  @Test
  void reachesBaseRateOnlyWithABacklog() {
    assertThat(measureRate(1)).isBetween(125.0, 160.0);
    measureRate(30);
    assertThat(measureRate(10)).isBetween(990.0, 1010.0);

    simulation.runFor(Duration.ofSeconds(10));
    assertThat(measureRate(1)).isBetween(125.0, 160.0);
  }

  @Test
  void raisesRateOnlyWhileFlushesAreRecent() {
    measureRate(30);
    pacer.recordFlush(30 * BYTES_PER_SECOND);
    assertThat(measureRate(1)).isBetween(16_000.0, 17_100.0);

    measureRate(300);
    assertThat(measureRate(10)).isBetween(990.0, 1010.0);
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
