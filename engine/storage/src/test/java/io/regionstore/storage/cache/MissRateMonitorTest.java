package io.regionstore.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.rpc.Address;
import io.regionstore.runtime.Settings;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** All times are simulated. */
class MissRateMonitorTest {
  private final Simulation simulation = new Simulation(1);
  private final MissRateMonitor monitor =
      new MissRateMonitor(
          simulation
              .startProcess("server", new Address("server", 7000), new Settings(Map.of()))
              .getContext()
              .environment()
              .getEventLoop());

  @Test
  void reportsAHighRateUntilItIsLow() {
    assertThat(Stream.of(700, 1200, 700, 100, 700).map(this::isHighAfterMisses))
        .containsExactly(false, true, true, false, false);
  }

  private boolean isHighAfterMisses(int missesPerSecond) {
    for (int second = 0; second < 10; second++) {
      IntStream.range(0, missesPerSecond).forEach(_ -> monitor.recordMiss());
      simulation.runFor(Duration.ofSeconds(1));
    }
    return monitor.isMissRateHigh();
  }
}
