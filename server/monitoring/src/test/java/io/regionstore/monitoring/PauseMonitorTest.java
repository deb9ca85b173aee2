package io.regionstore.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class PauseMonitorTest {
  private final List<Runnable> queuedProbes = new ArrayList<>();
  private long nowNanos;
  private final PauseMonitor monitor =
      new PauseMonitor(List.<Executor>of(queuedProbes::add), () -> nowNanos);

  @Test
  void separatesAProcessPauseFromAnEventLoopPause() {
    for (int probeCount = 0; probeCount < 5; probeCount++) {
      monitor.sendProbes();
      nowNanos += PauseMonitor.PROBE_INTERVAL.toNanos();
    }
    nowNanos += Duration.ofMillis(500).toNanos();
    monitor.sendProbes();
    assertThat(queuedProbes).hasSize(1);
    queuedProbes.getFirst().run();

    var scrape = new Scrape();
    monitor.reportMetrics(scrape);
    assertThat(scrape.formatText())
        .asString()
        .contains(
            "regionstore_process_pause_seconds_sum 0.5",
            "regionstore_event_loop_pause_seconds_sum 1.5");
  }
}
