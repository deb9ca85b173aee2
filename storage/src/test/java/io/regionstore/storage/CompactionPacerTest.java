package io.regionstore.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.rpc.Address;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Settings;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** All times are simulated. */
class CompactionPacerTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int BYTES_PER_SECOND = 1000;

  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop =
      simulation
          .startProcess("server", new Address("server", 7000), new Settings(Map.of()))
          .getContext()
          .environment()
          .getEventLoop();
  private final CompactionPacer pacer =
      new CompactionPacer(new MemoryFileAccess(loop), loop, BYTES_PER_SECOND);

  @Test
  void limitsAppendsToBaseRate() {
    assertThat(measureAppendSeconds()).isBetween(9.9, 10.1);
  }

  @Test
  void raisesRateOnlyWhileFlushesAreRecent() {
    pacer.recordFlush(30 * BYTES_PER_SECOND);
    assertThat(measureAppendSeconds()).isBetween(0.5, 0.7);

    simulation.runFor(Duration.ofMinutes(10));
    assertThat(measureAppendSeconds()).isBetween(9.9, 10.1);
  }

  /** Appends the bytes of 11 seconds at the base rate. The first append does not wait. */
  private double measureAppendSeconds() {
    FileAccess.FileOutput output = simulation.await(pacer.createFile(), TIMEOUT);
    long startNanos = simulation.getNowNanos();
    for (int count = 0; count < 11; count++) {
      simulation.await(output.append(new byte[BYTES_PER_SECOND], 0, BYTES_PER_SECOND), TIMEOUT);
    }
    return (simulation.getNowNanos() - startNanos) / 1e9;
  }
}
