package io.regionstore.bench;

import com.google.protobuf.ByteString;
import io.regionstore.client.AggregateGroup;
import io.regionstore.client.Aggregation;
import io.regionstore.client.BulkWriter;
import io.regionstore.client.Cell;
import io.regionstore.client.NumericColumn;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.Selection;
import io.regionstore.client.Table;
import io.regionstore.client.TableDefinition;
import io.regionstore.options.ParsingConverter;
import io.regionstore.workload.Row;
import io.regionstore.workload.TelemetryRows;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Loads a depot's history, with one flush per day, and times each kind of dashboard query on it. It
 * is also the picocli mixin of its options.
 */
final class QueryBenchmark {
  private static final String FAMILY = RegionStoreDriver.FAMILY;
  private static final byte[] QUALIFIER = {};
  private static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);
  private static final String SPEED_MEMBER = "\"speed_kmh\":";

  /** A query of the benchmark. */
  enum Query {
    LATEST_ROWS,
    GATEWAY_LATEST_ROWS,
    OLD_GET,
    VEHICLE_DAY,
    EMPTY_TIME_RANGE,
    FULL_SCAN,
    DAY_SCAN,
    DAY_AGGREGATE,
    FULL_AGGREGATE,
    COUNT;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  @Mixin private QueryTimer timer = new QueryTimer();
  @Mixin private GatewayArguments gateway = new GatewayArguments();

  @Option(
      names = "--table",
      paramLabel = "NAME",
      description = "The new table, which is dropped at the end. Default: bench-queries.")
  private String tableName = "bench-queries";

  @Option(
      names = "--vehicles",
      paramLabel = "N",
      converter = ParsingConverter.ToCount.class,
      description = "Default: 2000.")
  private int vehicleCount = 2_000;

  @Option(
      names = "--days",
      paramLabel = "N",
      converter = ParsingConverter.ToCount.class,
      description = "Default: 5.")
  private int dayCount = 5;

  @Option(
      names = "--readings",
      paramLabel = "N",
      converter = ParsingConverter.ToCount.class,
      description = "Rows per vehicle and day. Default: 200.")
  private int readingsPerDay = 200;

  @Option(
      names = "--queries",
      paramLabel = "NAME",
      split = ",",
      description = "Some of: ${COMPLETION-CANDIDATES}. Default: all.")
  private List<Query> queries = List.of(Query.values());

  @Option(
      names = "--no-compaction",
      description =
          "Query the flushed files, whose row format is that of a busy server's last hour.")
  private boolean skipsCompaction;

  @Option(
      names = "--fleet-table",
      paramLabel = "NAME",
      description =
          "Load nothing, and time only the latest rows of the first vehicles in the table of a running 'bench fleet'.")
  private @Nullable String fleetTableName;

  List<QueryTimer.Result> runQueries(RegionStoreClient client) {
    if (fleetTableName != null) {
      return measureLatestRows(client.getTable(fleetTableName), fleetTableName, 0);
    }
    client
        .getAdmin()
        .createTable(
            TableDefinition.create(tableName)
                .withFamily(FAMILY, new Retention.MaxVersions(1))
                .withSeriesPrefixLength(TelemetryRows.PREFIX_LENGTH));
    try {
      Table table = client.getTable(tableName);
      long[][] speedSums = new long[dayCount][];
      for (int day = 0; day < dayCount; day++) {
        speedSums[day] = loadDay(table, day);
        client.getAdmin().flushTable(tableName);
      }
      if (!skipsCompaction) {
        client.getAdmin().compactTable(tableName);
      }
      return measureQueries(table, speedSums);
    } finally {
      client.getAdmin().dropTable(tableName);
    }
  }

  /** Returns the sum of each vehicle's speeds, in tenths. */
  private long[] loadDay(Table table, int day) {
    long[] speedSums = new long[vehicleCount];
    try (BulkWriter writer = table.newBulkWriter()) {
      for (int vehicle = 0; vehicle < vehicleCount; vehicle++) {
        for (int index = 0; index < readingsPerDay; index++) {
          var row = TelemetryRows.createRow(vehicle, day * readingsPerDay + index);
          byte[] value = row.values().getFirst();
          long micros = (day + 1) * DAY_MICROS + DAY_MICROS / readingsPerDay * index;
          writer.add(
              RowMutation.create(row.key())
                  .allowAnyTimestamp()
                  .setCell(FAMILY, QUALIFIER, micros, value));
          String json = new String(value, StandardCharsets.US_ASCII);
          int offset = json.indexOf(SPEED_MEMBER) + SPEED_MEMBER.length();
          speedSums[vehicle] +=
              convertToTenths(new BigDecimal(json.substring(offset, json.indexOf(',', offset))));
        }
      }
    }
    return speedSums;
  }

  private List<QueryTimer.Result> measureQueries(Table table, long[][] speedSums) {
    var results =
        new ArrayList<>(measureLatestRows(table, tableName, dayCount * readingsPerDay - 1));
    long rowsPerDay = (long) vehicleCount * readingsPerDay;
    Aggregation speeds =
        Aggregation.of(NumericColumn.ofJsonField(FAMILY, QUALIFIER, "speed_kmh"))
            .withSeriesGroups();
    long[] totalSums =
        IntStream.range(0, vehicleCount)
            .mapToLong(vehicle -> Arrays.stream(speedSums).mapToLong(sums -> sums[vehicle]).sum())
            .toArray();
    measureQuery(
        results,
        Query.OLD_GET,
        run -> table.get(encodeKey(run, run % readingsPerDay)),
        (run, row) ->
            row.isPresent()
                && TelemetryRows.findReadingIndex(convertRow(row.get()), selectVehicle(run))
                    == selectDay(run) * readingsPerDay + run % readingsPerDay);
    measureScan(
        results,
        Query.VEHICLE_DAY,
        table,
        run -> Scan.forRange(encodeKey(run, 0), encodeKey(run, readingsPerDay)),
        readingsPerDay);
    measureScan(results, Query.EMPTY_TIME_RANGE, table, _ -> createDayScan(-1), 0);
    measureScan(results, Query.FULL_SCAN, table, _ -> Scan.ALL, rowsPerDay * dayCount);
    measureScan(results, Query.DAY_SCAN, table, run -> createDayScan(selectDay(run)), rowsPerDay);
    measureQuery(
        results,
        Query.DAY_AGGREGATE,
        run -> table.aggregate(createDayScan(selectDay(run)), speeds),
        (run, groups) -> Arrays.equals(listSums(groups), speedSums[selectDay(run)]));
    measureQuery(
        results,
        Query.FULL_AGGREGATE,
        _ -> table.aggregate(Scan.ALL, speeds),
        (_, groups) -> Arrays.equals(listSums(groups), totalSums));
    measureQuery(
        results,
        Query.COUNT,
        _ -> table.countRows(Scan.ALL),
        (_, count) -> count == rowsPerDay * dayCount);
    return results;
  }

  /**
   * Each vehicle's reading must be at least {@code minReadingIndex}, and that of any earlier run.
   */
  private List<QueryTimer.Result> measureLatestRows(Table table, String name, int minReadingIndex) {
    var results = new ArrayList<QueryTimer.Result>();
    byte[] endKey = TelemetryRows.encodeKey(vehicleCount, 0);
    Scan scan = Scan.forRange(new byte[0], endKey).withReverseOrder().withSeriesLimit(1);
    int[] readingIndexes = new int[vehicleCount];
    Arrays.fill(readingIndexes, minReadingIndex);
    measureQuery(
        results,
        Query.LATEST_ROWS,
        _ -> table.scanToList(scan),
        (_, rows) ->
            checkLatestRows(
                rows.stream().map(QueryBenchmark::convertRow).toList(), readingIndexes));
    if (gateway.address != null && queries.contains(Query.GATEWAY_LATEST_ROWS)) {
      try (var sql = new GatewayQueries(gateway.address)) {
        ByteString preparedQuery = sql.prepareLatestRows(name, FAMILY);
        measureQuery(
            results,
            Query.GATEWAY_LATEST_ROWS,
            _ -> sql.readLatestRows(preparedQuery, endKey),
            (_, rows) -> checkLatestRows(rows, readingIndexes));
      }
    }
    return results;
  }

  private void measureScan(
      List<QueryTimer.Result> results,
      Query query,
      Table table,
      IntFunction<Scan> scan,
      long expectedRowCount) {
    measureQuery(
        results,
        query,
        run -> table.scanToStream(scan.apply(run)).count(),
        (_, count) -> count == expectedRowCount);
  }

  private <T> void measureQuery(
      List<QueryTimer.Result> results,
      Query query,
      IntFunction<T> action,
      BiPredicate<Integer, T> isCorrect) {
    if (queries.contains(query)) {
      results.add(timer.measureQuery(query.toString(), action, isCorrect));
    }
  }

  private int selectDay(int run) {
    return new SplittableRandom(run).nextInt(dayCount);
  }

  private int selectVehicle(int run) {
    return new SplittableRandom(~run).nextInt(vehicleCount);
  }

  /** Returns a key of the vehicle and day of {@code run}. */
  private byte[] encodeKey(int run, int indexInDay) {
    return TelemetryRows.encodeKey(
        selectVehicle(run), selectDay(run) * readingsPerDay + indexInDay);
  }

  /** Returns whether no vehicle's reading is wrong or below its index, and raises the indexes. */
  private boolean checkLatestRows(List<Row> rows, int[] readingIndexes) {
    boolean isCorrect = rows.size() == vehicleCount;
    for (int vehicle = 0; vehicle < vehicleCount && isCorrect; vehicle++) {
      int readingIndex = TelemetryRows.findReadingIndex(rows.reversed().get(vehicle), vehicle);
      isCorrect = readingIndex >= readingIndexes[vehicle];
      readingIndexes[vehicle] = Math.max(readingIndexes[vehicle], readingIndex);
    }
    return isCorrect;
  }

  private static Row convertRow(io.regionstore.client.Row row) {
    return new Row(row.getKey(), row.getCells().stream().map(Cell::value).toList());
  }

  private static long[] listSums(List<AggregateGroup> groups) {
    return groups.stream()
        .mapToLong(group -> convertToTenths(group.summaries().getFirst().orElseThrow().sum()))
        .toArray();
  }

  private static long convertToTenths(BigDecimal speed) {
    return speed.movePointRight(1).longValueExact();
  }

  private static Scan createDayScan(int day) {
    return Scan.ALL.withSelection(
        Selection.NEWEST.withTimeRange((day + 1) * DAY_MICROS, (day + 2) * DAY_MICROS));
  }
}
