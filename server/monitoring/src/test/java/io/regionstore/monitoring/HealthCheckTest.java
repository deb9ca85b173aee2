package io.regionstore.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.monitoring.HealthCheck.Cause;
import io.regionstore.monitoring.HealthCheck.Level;
import io.regionstore.monitoring.HealthCheck.Verdict;
import io.regionstore.protocol.GrowthRestriction;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HealthCheckTest {
  private final MockConsoleSource source = new MockConsoleSource();

  @ParameterizedTest
  @CsvSource({"NO_SPLITS, DEGRADED", "NO_WRITES, UNAVAILABLE", "NO_FLUSHES, UNAVAILABLE"})
  void reportsGrowthRestriction(GrowthRestriction restriction, Level expectedLevel) {
    source.growthRestriction = restriction;
    assertThat(evaluateHealth().level()).isEqualTo(expectedLevel);
    assertThat(evaluateHealth().causes().getFirst().description()).contains("master's heap");
  }

  @Test
  void reportsUnconfirmedTime() {
    source.clockWarnings = List.of("a step is unconfirmed");
    assertThat(evaluateHealth().level()).isEqualTo(Level.DEGRADED);
    assertThat(evaluateHealth().causes().getFirst().description()).contains("unconfirmed");
  }

  @Test
  void isHealthyWithoutCauses() {
    assertThat(evaluateHealth()).isEqualTo(new Verdict(Level.HEALTHY, List.of()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"master-2", "server-0", "file-server-1", "coordinator-1"})
  void isDegradedWhileProcessOfAnyRoleIsDown(String name) {
    source.downNames = List.of(name);
    assertThat(evaluateHealth().level()).isEqualTo(Level.DEGRADED);
    assertThat(evaluateHealth().causes())
        .containsExactly(new Cause(Level.DEGRADED, "down: " + name));
  }

  @Test
  void isUnavailableWithoutWriteQuorumAlthoughRegionsAreAssigned() {
    source.downNames = List.of("file-server-1", "file-server-2");
    assertThat(evaluateHealth().level()).isEqualTo(Level.DEGRADED);
    source.downNames = List.of("file-server-1", "file-server-2", "file-server-3");
    assertThat(evaluateHealth().level()).isEqualTo(Level.UNAVAILABLE);
    assertThat(evaluateHealth().causes().getFirst().description()).contains("writes fail");
  }

  @Test
  void isUnavailableWhileLastActiveMasterIsDown() {
    source.isActive = false;
    source.downNames = List.of("master-2");
    assertThat(evaluateHealth().level()).isEqualTo(Level.UNAVAILABLE);
    assertThat(evaluateHealth().causes().getFirst().description()).contains("no master is active");
  }

  private Verdict evaluateHealth() {
    return ConsoleView.create(source.createState(), ConsoleQuery.parse(Map.of())).health();
  }
}
