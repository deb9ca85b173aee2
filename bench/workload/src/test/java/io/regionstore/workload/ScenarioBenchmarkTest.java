package io.regionstore.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScenarioBenchmarkTest {
  private static final String ARGUMENTS =
      "--vehicles 2000 --clients 1 --closed-loop 1 --warmup 0s --capacity-duration 2s --baseline 1s --duration 1s --recovery 1s";

  /** A store of several tables. A delay in each write bounds its capacity, and so its memory. */
  private static class ScenarioStore extends InMemoryStore
      implements ScenarioDriver, ScenarioDriver.FilteringConnection {
    private final Map<String, ScenarioStore> tablesByName = new ConcurrentHashMap<>();
    final List<Duration> operationTimeouts = new ArrayList<>();
    volatile boolean dropsMatches;

    @Override
    public ScenarioStore openConnection(String tableName) {
      return tablesByName.computeIfAbsent(tableName, name -> new ScenarioStore());
    }

    @Override
    public TableConnection openConnection(String tableName, Duration operationTimeout) {
      operationTimeouts.add(operationTimeout);
      return openConnection(tableName);
    }

    @Override
    public CompletableFuture<?> putRows(List<Row> rows) {
      return super.putRows(rows)
          .thenRunAsync(
              () -> {},
              CompletableFuture.delayedExecutor(rows.size() * 100L, TimeUnit.MICROSECONDS));
    }

    @Override
    public CompletableFuture<List<Row>> scanMatchingRows(
        byte[] startKey, byte[] endKey, String regex) {
      Predicate<String> filter = Pattern.compile(dropsMatches ? "" : regex).asMatchPredicate();
      return CompletableFuture.completedFuture(
          rowsByKey.subMap(startKey, endKey).values().stream()
              .filter(row -> filter.test(new String(row.values().get(0), StandardCharsets.UTF_8)))
              .toList());
    }
  }

  private final ScenarioStore store = new ScenarioStore();

  @Test
  void runsOverloadWithShortTimeoutAndMarksEvents() throws Exception {
    Report report = runScenario(Scenario.OVERLOAD, duration -> {});

    assertThat(report.getFields())
        .containsEntry("violation_count", 0L)
        .containsEntry("audited_row_count", (long) store.openConnection("bench").rowsByKey.size());
    assertThat(store.operationTimeouts).containsExactly(Duration.ofSeconds(1));
    assertThat((List<?>) report.getFields().get("timeline"))
        .extracting("event")
        .containsExactly("", "the load rises", "the load falls");
  }

  @Test
  void findsRowThatFaultLost() throws Exception {
    Report report =
        runScenario(
            Scenario.MACHINE_LOSS,
            duration -> store.openConnection("bench").rowsByKey.pollFirstEntry());

    assertThat(report.getFields().get("violations").toString()).contains("MISSING_ROW");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checksResultsOfHeavyWork(boolean dropsMatches) throws Exception {
    store.openConnection("bench-heavy").dropsMatches = dropsMatches;
    Report report = runScenario(Scenario.REGEX_SCANS, duration -> {});

    assertThat(report.getViolationCount() > 0).isEqualTo(dropsMatches);
    assertThat(report.getFields().get("heavy_rate_share")).isNotNull();
  }

  private Report runScenario(Scenario scenario, ScenarioFault fault) throws InterruptedException {
    var options = ScenarioOptions.parseArguments(ARGUMENTS.split(" "));
    return new ScenarioBenchmark(scenario, store, fault, options, line -> {}).run();
  }
}
