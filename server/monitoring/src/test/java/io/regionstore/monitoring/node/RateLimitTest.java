package io.regionstore.monitoring.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.LoadFile;
import io.regionstore.client.LoadFileBuilder;
import io.regionstore.client.RequestRefusedException;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.Selection;
import io.regionstore.client.TableDefinition;
import io.regionstore.protocol.LimitSubject;
import io.regionstore.protocol.OperatorMethods;
import io.regionstore.protocol.RateLimit;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.LatencyHistogram;
import io.regionstore.runtime.MetricSink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateLimitTest extends NodeClusterFixture {
  private static final String VALUE = "v".repeat(1_000);
  private static final int MEASURED_SECONDS = 10;

  private AsyncTable table;
  private int startedCount;
  private int completedCount;

  @BeforeEach
  void createTableOnBothServers() {
    table = createTable("limited", List.of("m".getBytes(UTF_8)));
    assertThat(await(admin.listRegions("limited")))
        .extracting(region -> region.serverName())
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "az", "aaaaaaaaaz"})
  void limitsWholeClusterAtAnyKeyDistribution(String keyPrefixes) {
    changeLimit(createLimit("limited").setRequestsPerSecond(200));
    startWorkers(
        index ->
            table.mutate(
                createRow(keyPrefixes.charAt(index % keyPrefixes.length()) + "-" + index)));

    assertThat(measureRate()).isBetween(180, 220);
  }

  @Test
  void countsLimitedCallsAmongRejectionsOfConsole() {
    changeLimit(createLimit("limited").setRequestsPerSecond(50));
    startWorkers(index -> table.mutate(createRow("a" + index)));
    runForSeconds(30);

    assertThat(
            historiesByName
                .get("master-1")
                .takeSnapshot()
                .listMeasuredIntervals()
                .getLast()
                .getWrites()
                .getRejectionCount())
        .isGreaterThan(10);
  }

  @Test
  void keepsLimitWithoutMasterAndAppliesChanges() {
    changeLimit(createLimit("limited").setRequestsPerSecond(100));
    startWorkers(index -> table.mutate(createRow((index % 2 == 0 ? "a" : "z") + index)));
    assertThat(measureRate()).isBetween(90, 110);

    killNode("master-1");
    killNode("master-2");
    assertThat(measureRate()).isBetween(90, 110);

    startNode("master-1");
    changeLimit(createLimit("limited").setRequestsPerSecond(300));
    assertThat(measureRate()).isBetween(270, 330);
  }

  @ParameterizedTest
  @ValueSource(strings = {"write", "get", "scan"})
  void limitsBytes(String operation) {
    await(table.mutate(createRow("a")));
    changeLimit(createLimit("limited").setBytesPerSecond(100_000));
    startWorkers(
        index ->
            switch (operation) {
              case "write" -> table.mutate(createRow("a" + index));
              case "get" -> table.getAll(List.of("a".getBytes(UTF_8)), Selection.NEWEST);
              default -> table.scanToList(Scan.forPrefix("a"));
            });

    assertThat(measureRate()).isBetween(90, 102);
  }

  @Test
  void spreadsLargeBatchesOverTimeAndLosesNoRow() {
    changeLimit(createLimit("limited").setRequestsPerSecond(100));
    List<RowMutation> rows =
        IntStream.range(0, 600).mapToObj(index -> createRow("a" + index)).toList();

    var write = table.mutateBatch(rows);
    runForSeconds(3);
    assertThat(write).isNotDone();
    await(write).throwIfFailed();

    var read = table.getAll(rows.stream().map(RowMutation::getKey).toList(), Selection.NEWEST);
    runForSeconds(3);
    assertThat(read).isNotDone();
    assertThat(await(read)).hasSize(600).allMatch(Optional::isPresent);
    assertThat(collectMetrics())
        .containsEntry("table.requests[table, limited, kind, write]", 600.0)
        .containsEntry("table.requests[table, limited, kind, read]", 600.0);
    assertThat(collectMetrics().get("table.rate.limited.calls[table, limited, kind, write]"))
        .isPositive();
  }

  @Test
  void refusesWithoutEffectAndSparesOtherTables() {
    AsyncTable otherTable = createTable("other", List.of());
    changeLimit(createLimit("limited").setBytesPerSecond(1));
    await(table.mutate(createRow("a1")));

    assertThatThrownBy(
            () -> await(table.withDeadlineAfter(Duration.ofSeconds(2)).mutate(createRow("a2"))))
        .isInstanceOf(RequestRefusedException.class)
        .hasMessageContaining("table 'limited' exceeds its rate limit");
    await(otherTable.withDeadlineAfter(Duration.ofSeconds(1)).mutate(createRow("a2")));

    changeLimit(createLimit("limited").setBytesPerSecond(0));
    assertThat(readConfigurationRecord().getRateLimitsList()).isEmpty();
    assertThat(await(table.countRows(Scan.ALL))).isEqualTo(1);
  }

  /** Each job is about 2 MB, which is 100 s of the limit, and over three operation timeouts. */
  @ParameterizedTest
  @ValueSource(strings = {"load", "scan", "largeRows", "largeWrites", "count"})
  void slowsLargeJobDownAndServesSmallRequestsBesideIt(String job) {
    boolean hasLargeRows = job.startsWith("large");
    int rowCount = hasLargeRows ? 2 : 2_000;
    List<RowMutation> rows =
        IntStream.range(0, rowCount)
            .mapToObj(
                index ->
                    RowMutation.create("b%04d".formatted(index))
                        .setCell("f", "q", new byte[2_000_000 / rowCount]))
            .toList();
    if (!job.equals("load") && !job.equals("largeWrites")) {
      await(table.mutateBatch(rows)).throwIfFailed();
    }
    changeLimit(createLimit("limited").setBytesPerSecond(20_000));

    CompletableFuture<?> result =
        switch (job) {
          case "load" -> table.load(buildLoadFile(rows));
          case "largeWrites" -> table.mutate(rows.getFirst());
          case "count" -> table.countRows(Scan.forPrefix("b"));
          default ->
              table
                  .scanToList(Scan.forPrefix("b"))
                  .thenAccept(scanned -> assertThat(scanned).hasSize(rowCount));
        };

    for (int second = 0; second < 120; second++) {
      runForSeconds(1);
      AsyncTable probe = table.withDeadlineAfter(Duration.ofSeconds(3));
      await(probe.put("a", "f", "q", "v"));
      assertThat(await(probe.get("a"))).isPresent();
      if (second == 40 && (job.equals("load") || job.equals("scan"))) {
        assertThat(result).isNotDone();
      }
    }
    assertThat(result).isCompleted();
  }

  @Test
  void failsLoadWithoutEffectAtCallersDeadline() {
    changeLimit(createLimit("limited").setBytesPerSecond(1));
    LoadFile file = buildLoadFile(List.of(createRow("a")));

    assertThatThrownBy(() -> await(table.withDeadlineAfter(Duration.ofSeconds(70)).load(file)))
        .isInstanceOf(RequestRefusedException.class)
        .hasMessageContaining("exceeds its rate limit");

    changeLimit(createLimit("limited").setBytesPerSecond(0));
    assertThat(await(table.countRows(Scan.ALL))).isZero();
  }

  private static LoadFile buildLoadFile(List<RowMutation> rows) {
    var files = new ArrayList<LoadFile>();
    LoadFileBuilder builder = LoadFileBuilder.create(files::add);
    rows.forEach(builder::add);
    builder.finish();
    assertThat(files).hasSize(1);
    return files.getFirst();
  }

  @Test
  void keepsOmittedRateAndRejectsInvalidChanges() {
    changeLimit(createLimit("limited").setBytesPerSecond(7));
    changeLimit(createLimit("limited").setRequestsPerSecond(5));
    RateLimit.Builder clientLimit = createLimit("dashboard").setRequestsPerSecond(1);
    clientLimit.getSubjectBuilder().setKind(LimitSubject.Kind.CLIENT);

    assertThatThrownBy(() -> changeLimit(clientLimit)).hasMessageContaining("requires TLS");
    assertThatThrownBy(() -> changeLimit(createLimit("*").setRequestsPerSecond(1)))
        .hasMessageContaining("not the name of one table");
    assertThatThrownBy(() -> changeLimit(createLimit("limited").setRequestsPerSecond(-1)))
        .hasMessageContaining("must not be negative");
    assertThat(readConfigurationRecord().getRateLimitsList())
        .containsExactly(
            createLimit("limited").setRequestsPerSecond(5).setBytesPerSecond(7).build());
  }

  @Test
  void boundsTableLabelsAndReusesThoseOfDroppedTables() {
    killNode("region-server-2");
    runForSeconds(10);
    for (int index = 0; index < 66; index++) {
      await(createTable("table" + index, List.of()).mutate(createRow("a")));
    }
    assertThat(collectMetrics().keySet())
        .filteredOn(series -> series.startsWith("table.requests"))
        .hasSize(2 * 65);
    assertThat(collectMetrics())
        .containsEntry("table.call.duration.seconds[table, table0, kind, write]", 1.0)
        .containsEntry("table.requests[table, (other), kind, write]", 2.0);

    await(admin.dropTable("table0"));
    runForSeconds(2);
    await(client.getAsyncTable("table65").mutate(createRow("a")));
    assertThat(collectMetrics())
        .doesNotContainKey("table.requests[table, table0, kind, write]")
        .containsEntry("table.requests[table, table65, kind, write]", 1.0);
  }

  private AsyncTable createTable(String name, List<byte[]> splitKeys) {
    await(admin.createTable(TableDefinition.create(name).withFamily("f"), splitKeys));
    return client.getAsyncTable(name);
  }

  private static RowMutation createRow(String key) {
    return RowMutation.create(key).setCell("f", "q", VALUE);
  }

  private static RateLimit.Builder createLimit(String name) {
    return RateLimit.newBuilder().setSubject(LimitSubject.newBuilder().setName(name));
  }

  private void changeLimit(RateLimit.Builder change) {
    await(callSeed(OperatorMethods.CHANGE_RATE_LIMIT, change.build()));
    runForSeconds(4);
  }

  private void startWorkers(IntFunction<CompletableFuture<?>> operation) {
    IntStream.range(0, 32).forEach(_ -> repeatOperation(operation));
  }

  private void repeatOperation(IntFunction<CompletableFuture<?>> operation) {
    Futures.handleOutcome(
        operation.apply(startedCount++),
        _ -> {
          completedCount++;
          repeatOperation(operation);
        },
        _ -> repeatOperation(operation));
  }

  /** Returns the successful operations a second, once the shares have converged. */
  private int measureRate() {
    runForSeconds(6);
    completedCount = 0;
    runForSeconds(MEASURED_SECONDS);
    return completedCount / MEASURED_SECONDS;
  }

  /** Sums the region servers' counters and histogram counts. */
  private Map<String, Double> collectMetrics() {
    var valuesBySeries = new TreeMap<String, Double>();
    var sink =
        new MetricSink() {
          @Override
          public void addGauge(String name, String description, double value, String... labels) {}

          @Override
          public void addCounter(String name, String description, double value, String... labels) {
            valuesBySeries.merge(name + Arrays.toString(labels), value, Double::sum);
          }

          @Override
          public void addHistogram(
              String name, String description, LatencyHistogram histogram, String... labels) {
            addCounter(
                name, description, (double) Arrays.stream(histogram.copyCounts()).sum(), labels);
          }
        };
    regionServersByName.values().forEach(server -> server.reportMetrics(sink));
    return valuesBySeries;
  }
}
