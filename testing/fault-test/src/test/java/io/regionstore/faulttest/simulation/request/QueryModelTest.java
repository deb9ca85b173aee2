package io.regionstore.faulttest.simulation.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AggregateGroup;
import io.regionstore.client.Aggregation;
import io.regionstore.client.Cell;
import io.regionstore.client.ColumnSummary;
import io.regionstore.client.NumericColumn;
import io.regionstore.client.Retention;
import io.regionstore.client.Row;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.Selection;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.protocol.DataMethods;
import io.regionstore.simulation.NetworkRule;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares series limits, time ranges, counts and aggregates with a plain scan, while regions
 * split, move and crash in mid-query. The property query.seeds sets the run count.
 */
class QueryModelTest {
  private static final String TABLE = ScriptedCluster.TABLE;
  private static final String FAMILY = ScriptedCluster.FAMILY;
  private static final List<String> QUALIFIERS = List.of("a", "b");
  private static final int PREFIX_LENGTH = 2;
  private static final int SERIES_COUNT = 12;
  private static final int WINDOW_COUNT = 5;
  private static final int WINDOW_MICROS = 20;

  private record Query(
      String startKey,
      boolean isReverse,
      int seriesLimit,
      long startMicros,
      long endMicros,
      boolean groupsBySeries,
      long bucketMicros) {}

  private record ModelRow(String key, List<Cell> cells) {
    String getSeries() {
      return key.substring(0, Math.min(PREFIX_LENGTH, key.length()));
    }
  }

  private record Sample(String key, Cell cell) {}

  private RandomGenerator random;
  private ScriptedCluster script;

  static LongStream getSeeds() {
    return LongStream.range(0, Long.getLong("query.seeds", 12));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("getSeeds")
  void matchesAPlainScanUnderSplitsMovesAndCrashes(long seed) {
    random = new SplittableRandom(seed);
    script =
        new ScriptedCluster(
            seed,
            TableDefinition.create(TABLE)
                .withFamily(FAMILY, new Retention.MaxVersions(1 + (int) seed % 3))
                .withSeriesPrefixLength(PREFIX_LENGTH),
            Map.of("storage.scan-page-size", "512B", "storage.block-size", "200B"));
    int crashWindow = random.nextInt(WINDOW_COUNT);
    for (int window = 0; window < WINDOW_COUNT; window++) {
      writeWindow(window);
      Scan plainScan = Scan.ALL.withSelection(Selection.NEWEST.withAllVersions());
      List<ModelRow> allRows = convertRows(script.await(script.table.scanToList(plainScan)));
      NetworkRule delay =
          script
              .simulation
              .getNetwork()
              .delayMessages(NetworkRule.matchRequests(DataMethods.SCAN), Duration.ofMillis(200));
      var checks = new ArrayList<CompletableFuture<Void>>();
      for (int count = 0; count < 20; count++) {
        checks.add(startCheck(drawQuery(), allRows));
      }
      script.simulation.runFor(Duration.ofMillis(random.nextInt(200, 400)));
      assertThat(checks).anyMatch(check -> !check.isDone());
      String key = drawKey(window) + window;
      script.splitAt(key);
      if (window == crashWindow) {
        script.crashOwner(key);
      } else if (window < crashWindow) {
        script.moveRegion(key, script.findOtherServer(script.findOwner(key)));
      }
      delay.remove();
      checks.forEach(script::await);
    }
  }

  private void writeWindow(int window) {
    var mutations = new ArrayList<RowMutation>();
    for (int count = 0; count < 300; count++) {
      boolean isLate = window % 2 == 1 && random.nextInt(8) == 0;
      String key =
          random.nextInt(900) == 0 ? "1" : drawKey(isLate ? random.nextInt(window) : window);
      var mutation = RowMutation.create(key);
      String qualifier = QUALIFIERS.get(random.nextInt(2));
      long micros = (long) window * WINDOW_MICROS + random.nextInt(WINDOW_MICROS);
      String value = BigDecimal.valueOf(random.nextLong(), random.nextInt(3)).toString();
      mutations.add(
          switch (isLate ? random.nextInt(4) : -1) {
            case 0 -> mutation.deleteRow();
            case 1 -> mutation.deleteColumn(FAMILY, qualifier);
            default -> mutation.setCell(FAMILY, qualifier, micros, value);
          });
    }
    script.await(script.table.mutateBatch(mutations)).throwIfFailed();
    if (random.nextInt(4) > 0) {
      script.await(script.admin.flushTable(TABLE));
    }
    if (random.nextInt(4) == 0) {
      script.await(script.table.deletePrefix(drawKey(window).substring(0, random.nextInt(2, 5))));
    }
  }

  private String drawKey(int window) {
    return "%02d%03d"
        .formatted(
            random.nextInt(SERIES_COUNT), window * WINDOW_MICROS + random.nextInt(WINDOW_MICROS));
  }

  private Query drawQuery() {
    long startMicros = random.nextBoolean() ? 0 : random.nextInt(WINDOW_COUNT * WINDOW_MICROS);
    return new Query(
        random.nextBoolean() ? "" : drawKey(0),
        random.nextBoolean(),
        random.nextBoolean() ? 0 : 1 << random.nextInt(6),
        startMicros,
        startMicros + (random.nextBoolean() ? 1_000 : random.nextInt(1, 2 * WINDOW_MICROS)),
        random.nextBoolean(),
        random.nextBoolean() ? 0 : random.nextInt(1, 30));
  }

  private CompletableFuture<Void> startCheck(Query query, List<ModelRow> allRows) {
    List<ModelRow> expectedRows = selectRows(query, allRows);
    Scan scan = createScan(query);
    return CompletableFuture.allOf(
        script
            .table
            .scanToList(scan)
            .thenAccept(
                rows -> assertThat(convertRows(rows)).as("%s", query).isEqualTo(expectedRows)),
        script
            .table
            .countRows(scan)
            .thenAccept(count -> assertThat(count).as("%s", query).isEqualTo(expectedRows.size())),
        script
            .table
            .aggregate(scan, createAggregation(query))
            .thenAccept(
                groups ->
                    assertThat(groups).as("%s", query).isEqualTo(groupRows(query, expectedRows))));
  }

  private static Scan createScan(Query query) {
    Scan scan =
        Scan.forRange(query.startKey(), "")
            .withSelection(
                Selection.NEWEST
                    .withAllVersions()
                    .withTimeRange(query.startMicros(), query.endMicros()));
    scan = query.isReverse() ? scan.withReverseOrder() : scan;
    return query.seriesLimit() > 0 ? scan.withSeriesLimit(query.seriesLimit()) : scan;
  }

  private static Aggregation createAggregation(Query query) {
    Aggregation aggregation =
        Aggregation.of(NumericColumn.ofText(FAMILY, "a"), NumericColumn.ofText(FAMILY, "b"));
    aggregation = query.groupsBySeries() ? aggregation.withSeriesGroups() : aggregation;
    return query.bucketMicros() > 0
        ? aggregation.withTimeBuckets(Duration.of(query.bucketMicros(), ChronoUnit.MICROS))
        : aggregation;
  }

  private static List<ModelRow> selectRows(Query query, List<ModelRow> allRows) {
    var countsBySeries = new HashMap<String, Integer>();
    var rows = new ArrayList<ModelRow>();
    for (ModelRow row : query.isReverse() ? allRows.reversed() : allRows) {
      List<Cell> cells =
          row.cells().stream()
              .filter(cell -> cell.timestampMicros() >= query.startMicros())
              .filter(cell -> cell.timestampMicros() < query.endMicros())
              .toList();
      if (!cells.isEmpty()
          && row.key().compareTo(query.startKey()) >= 0
          && (query.seriesLimit() == 0
              || countsBySeries.merge(row.getSeries(), 1, Integer::sum) <= query.seriesLimit())) {
        rows.add(new ModelRow(row.key(), cells));
      }
    }
    return rows;
  }

  private static List<AggregateGroup> groupRows(Query query, List<ModelRow> rows) {
    var bucketsBySeries = new LinkedHashMap<String, Map<Long, List<Sample>>>();
    long bucketMicros = query.bucketMicros() > 0 ? query.bucketMicros() : Long.MAX_VALUE;
    for (ModelRow row : rows) {
      for (Cell cell : row.cells()) {
        bucketsBySeries
            .computeIfAbsent(query.groupsBySeries() ? row.getSeries() : "", _ -> new TreeMap<>())
            .computeIfAbsent(
                cell.timestampMicros() / bucketMicros * bucketMicros, _ -> new ArrayList<>())
            .add(new Sample(row.key(), cell));
      }
    }
    var groups = new ArrayList<AggregateGroup>();
    bucketsBySeries.forEach(
        (series, buckets) ->
            buckets.forEach(
                (startMicros, samples) -> groups.add(createGroup(series, startMicros, samples))));
    return groups;
  }

  private static AggregateGroup createGroup(String series, long startMicros, List<Sample> samples) {
    return new AggregateGroup(
        series.getBytes(StandardCharsets.UTF_8),
        startMicros,
        samples.stream().map(Sample::key).distinct().count(),
        QUALIFIERS.stream().map(qualifier -> summarizeColumn(qualifier, samples)).toList());
  }

  private static Optional<ColumnSummary> summarizeColumn(String qualifier, List<Sample> samples) {
    byte[] qualifierBytes = qualifier.getBytes(StandardCharsets.UTF_8);
    List<BigDecimal> values =
        samples.stream()
            .filter(sample -> Arrays.equals(sample.cell().qualifier(), qualifierBytes))
            .sorted(
                Comparator.comparingLong((Sample sample) -> sample.cell().timestampMicros())
                    .thenComparing(Sample::key))
            .map(sample -> new BigDecimal(sample.cell().getValueAsString()))
            .toList();
    return values.stream()
        .reduce(BigDecimal::add)
        .map(
            sum ->
                new ColumnSummary(
                    values.size(),
                    Collections.min(values),
                    Collections.max(values),
                    sum,
                    values.getFirst(),
                    values.getLast()));
  }

  private static List<ModelRow> convertRows(List<Row> rows) {
    return rows.stream().map(row -> new ModelRow(row.getKeyAsString(), row.getCells())).toList();
  }
}
