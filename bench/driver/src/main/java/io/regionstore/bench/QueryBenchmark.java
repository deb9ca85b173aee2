package io.regionstore.bench;

import io.regionstore.client.AggregateGroup;
import io.regionstore.client.Aggregation;
import io.regionstore.client.BulkWriter;
import io.regionstore.client.NumericColumn;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Retention;
import io.regionstore.client.Row;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.Selection;
import io.regionstore.client.Table;
import io.regionstore.client.TableDefinition;
import io.regionstore.options.ParsingConverter;
import io.regionstore.workload.TelemetryRows;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/**
 * Loads a depot's history, with one flush per day, and times each kind of dashboard query on it. It
 * is also the picocli mixin of its options.
 */
final class QueryBenchmark {
  private static final String FAMILY = "f";
  private static final byte[] QUALIFIER = {'q'};
  private static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);
  private static final String SPEED_MEMBER = "\"speed_kmh\":";

  /** The times of one query. {@code violationCount} is the number of wrong results. */
  record Result(String query, double firstMs, double medianMs, double maxMs, int violationCount) {}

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
      names = "--repeats",
      paramLabel = "N",
      converter = ParsingConverter.ToCount.class,
      description = "Runs of each query. Default: 9.")
  private int repeatCount = 9;

  List<Result> runQueries(RegionStoreClient client) {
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

  private List<Result> measureQueries(Table table, long[][] speedSums) {
    long rowsPerDay = (long) vehicleCount * readingsPerDay;
    Scan latestRows = Scan.ALL.withReverseOrder().withSeriesLimit(1);
    Aggregation speeds =
        Aggregation.of(NumericColumn.ofJsonField(FAMILY, QUALIFIER, "speed_kmh"))
            .withSeriesGroups();
    return List.of(
        measureQuery(
            "latest-rows", _ -> table.scanToList(latestRows), (_, rows) -> areLatestRows(rows)),
        measureQuery(
            "old-get",
            day -> table.get(encodeKey(day, 0)),
            (day, row) ->
                row.isPresent()
                    && isExpectedRow(row.get(), day % vehicleCount, day * readingsPerDay)),
        measureQuery(
            "vehicle-day",
            day ->
                fetchRows(table, Scan.forRange(encodeKey(day, 0), encodeKey(day, readingsPerDay))),
            (_, count) -> count == readingsPerDay),
        measureQuery(
            "empty-time-range", _ -> fetchRows(table, selectDay(-1)), (_, count) -> count == 0),
        measureQuery(
            "full-scan",
            _ -> fetchRows(table, Scan.ALL),
            (_, count) -> count == rowsPerDay * dayCount),
        measureQuery(
            "day-scan", day -> fetchRows(table, selectDay(day)), (_, count) -> count == rowsPerDay),
        measureQuery(
            "day-aggregate",
            day -> table.aggregate(selectDay(day), speeds),
            (day, groups) -> Arrays.equals(listSums(groups), speedSums[day])),
        measureQuery(
            "count", _ -> table.countRows(Scan.ALL), (_, count) -> count == rowsPerDay * dayCount));
  }

  /** Each run gives {@code query} and {@code isCorrect} a random day. The check is not timed. */
  private <T> Result measureQuery(
      String name, IntFunction<T> query, BiPredicate<Integer, T> isCorrect) {
    var random = new SplittableRandom(name.hashCode());
    double[] millis = new double[repeatCount];
    int violationCount = 0;
    for (int run = 0; run < repeatCount; run++) {
      int day = random.nextInt(dayCount);
      long startNanos = System.nanoTime();
      T result = query.apply(day);
      millis[run] = TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos) / 1e3;
      violationCount += isCorrect.test(day, result) ? 0 : 1;
    }
    double firstMillis = millis[0];
    Arrays.sort(millis);
    return new Result(
        name, firstMillis, millis[repeatCount / 2], millis[repeatCount - 1], violationCount);
  }

  /** Returns a key of the vehicle that is read for {@code day}. */
  private byte[] encodeKey(int day, int indexInDay) {
    return TelemetryRows.encodeKey(day % vehicleCount, day * readingsPerDay + indexInDay);
  }

  private boolean areLatestRows(List<Row> rows) {
    return rows.size() == vehicleCount
        && IntStream.range(0, vehicleCount)
            .allMatch(
                vehicle ->
                    isExpectedRow(
                        rows.reversed().get(vehicle), vehicle, dayCount * readingsPerDay - 1));
  }

  private static boolean isExpectedRow(Row row, int vehicle, int readingIndex) {
    var expectedRow = TelemetryRows.createRow(vehicle, readingIndex);
    return Arrays.equals(row.getKey(), expectedRow.key())
        && Arrays.equals(row.getCells().getFirst().value(), expectedRow.values().getFirst());
  }

  private static long[] listSums(List<AggregateGroup> groups) {
    return groups.stream()
        .mapToLong(group -> convertToTenths(group.summaries().getFirst().orElseThrow().sum()))
        .toArray();
  }

  private static long convertToTenths(BigDecimal speed) {
    return speed.movePointRight(1).longValueExact();
  }

  private static long fetchRows(Table table, Scan scan) {
    return table.scanToStream(scan).count();
  }

  private static Scan selectDay(int day) {
    return Scan.ALL.withSelection(
        Selection.NEWEST.withTimeRange((day + 1) * DAY_MICROS, (day + 2) * DAY_MICROS));
  }
}
