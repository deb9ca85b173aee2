package io.regionstore.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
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
    Report report = runScenario(Scenario.OVERLOAD, (duration, steps) -> {});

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
            (duration, steps) -> store.openConnection("bench").rowsByKey.pollFirstEntry());

    assertThat(report.getFields().get("violations").toString()).contains("MISSING_ROW");
  }

  @Test
  void offersShareOfGivenCapacityAndDelaysFaultUntilLogIsFull() throws Exception {
    var sampleCount = new AtomicInteger();
    var probe =
        new ClusterProbe() {
          @Override
          public double readLogBytes() {
            return List.of(1000, 100, 500, 950).get(Math.min(3, sampleCount.getAndIncrement()));
          }
        };
    var options =
        ScenarioOptions.parseArguments((ARGUMENTS + " --capacity 1000 --leaders").split(" "));
    Report report =
        new ScenarioBenchmark(
                Scenario.PARTITION, store, (duration, steps) -> {}, probe, options, line -> {})
            .run();

    assertThat(report.getFields())
        .containsEntry("offered_rows_per_second", 600L)
        .containsEntry("log_bytes_at_fault", 950L)
        .containsEntry("log_bytes_before_flush", 1000L);
    assertThat((List<?>) report.getFields().get("targets"))
        .extracting("target", "value", "limit")
        .contains(
            tuple(
                "event_longest_stall_ms",
                report.getFields().get("event_longest_stall_ms"),
                1000.0));
  }

  @Test
  void missesTargetWhoseFigureIsAbsent() {
    var report = new Report();
    report.addDecimal("event_goodput_share", 0.95);
    report.addOptionalCount("recovery_seconds_until_p99_50_ms", Double.NaN);
    report.addDecimal("event_unsent_share", 0.2);
    ScenarioTargets.addTargets(report, Scenario.OVERLOAD, /* includesLeaders= */ false);

    assertThat((List<?>) report.getFields().get("targets"))
        .extracting("is_met")
        .containsExactly(true, false, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checksResultsOfHeavyWork(boolean dropsMatches) throws Exception {
    store.openConnection("bench-heavy").dropsMatches = dropsMatches;
    Report report = runScenario(Scenario.REGEX_SCANS, (duration, steps) -> {});

    assertThat(report.getViolationCount() > 0).isEqualTo(dropsMatches);
    assertThat(report.getFields().get("heavy_rate_share")).isNotNull();
  }

  private Report runScenario(Scenario scenario, ScenarioFault fault) throws InterruptedException {
    var options = ScenarioOptions.parseArguments(ARGUMENTS.split(" "));
    return new ScenarioBenchmark(scenario, store, fault, ClusterProbe.NONE, options, line -> {})
        .run();
  }
}
