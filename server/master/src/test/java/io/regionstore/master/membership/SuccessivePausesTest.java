package io.regionstore.master.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.master.TestCluster;
import io.regionstore.runtime.Failpoint;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Pauses each new owner of a region just before it serves, and resumes the previous one, so only
 * one process is paused at a time. See
 * journal/bugs/overlapping-faults-prolong-failure-detection.md.
 */
class SuccessivePausesTest {
  private static final Duration MAX_STALL = Duration.ofSeconds(2);
  private static final int SERVER_COUNT = 5;
  private static final int ROW_COUNT = 10;

  @ParameterizedTest
  @ValueSource(ints = {1_000, 500})
  void recoversWithin2SecondsFromUpToFourPauses(int timeoutMillis) {
    assertThat(measureStall(timeoutMillis)).isLessThan(MAX_STALL);
  }

  /** With eight pauses, a server is paused again while its first pause raises its timeout. */
  @Test
  @Tag("expected-failure")
  void recoversWithin2SecondsFromEightPauses() {
    Duration stall = measureStall(/* timeoutMillis= */ 250);

    assertThatThrownBy(() -> assertThat(stall).isLessThan(MAX_STALL))
        .isInstanceOf(AssertionError.class);
  }

  private static Duration measureStall(int timeoutMillis) {
    var cluster =
        new TestCluster(
            1,
            SERVER_COUNT,
            Map.of(
                "master.balancer-enabled", "false",
                "master.failure-timeout", timeoutMillis + "ms",
                "master.heartbeat-interval", timeoutMillis / 10 + "ms"));
    Simulation simulation = cluster.simulation;
    cluster.createTable(1);
    cluster.writeRows(ROW_COUNT);
    long pauseCount = MAX_STALL.toMillis() / timeoutMillis;
    var pausedOwners = new ArrayList<SimulatedProcess>();
    pausedOwners.add(cluster.getProcess(cluster.listRegions().getFirst().getServerName()));
    simulation.setFailpointListener(
        (process, failpoint) -> {
          if (failpoint == Failpoint.OPEN_REPLAYED && pausedOwners.size() < pauseCount) {
            simulation.schedule(Duration.ZERO, pausedOwners.getLast()::resume);
            pausedOwners.add(process);
            process.pause();
          }
        });

    long startNanos = simulation.getNowNanos();
    pausedOwners.getFirst().pause();
    cluster.assertRows(ROW_COUNT);
    Duration stall = Duration.ofNanos(simulation.getNowNanos() - startNanos);

    assertThat(pausedOwners).hasSize((int) pauseCount);
    return stall;
  }
}
