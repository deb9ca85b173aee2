package io.regionstore.workload;

import io.regionstore.workload.BenchmarkRun.Load;
import io.regionstore.workload.OperationSource.Kind;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A closed loop of costly operations, with a table and a client of its own. */
final class HeavyWork implements AutoCloseable {
  private static final int REGION_COUNT = 12;
  private static final int BACKFILL_BATCH_SIZE = 2000;
  private static final int BACKFILL_CONCURRENCY = 24;
  private static final RecordShape LARGE_RECORD = new RecordShape(16, 1, 16 << 20);
  private static final int LARGE_RECORD_COUNT = 6;
  private static final int LARGE_PUT_CONCURRENCY = 2;
  private static final int SCAN_CONCURRENCY = 64;
  private static final int SCANNED_ROW_COUNT = 500;
  private static final Pattern VALUE_PATTERN = Pattern.compile(".*[1-3]7[0-9]77.*");

  final BenchmarkRun run;
  final Load load;
  private final CheckedTable table;

  /** The wrong results of this work are added to {@code violations}. */
  HeavyWork(
      Scenario scenario,
      ScenarioDriver driver,
      ScenarioOptions options,
      Violations violations,
      ProgressListener listener) {
    if (scenario == Scenario.LARGE_PUTS) {
      var versions = new RecordVersions(LARGE_RECORD_COUNT);
      var format = new RecordFormat(options.seed, LARGE_RECORD, versions);
      table = new CheckedTable(LARGE_RECORD_COUNT, format, violations);
      load = createLargePuts(format, versions);
    } else {
      table = new CheckedTable(options.vehicleCount, new TelemetryFormat(options.seed), violations);
      load = scenario == Scenario.BACKFILL ? createBackfill(table) : createRegexScans(table);
    }
    var tableOptions = new TableOptions();
    tableOptions.seed = options.seed;
    tableOptions.tableName = options.tableName + "-heavy";
    tableOptions.keepsTable = options.keepsTable;
    tableOptions.clientCount = 1;
    run = new BenchmarkRun(driver, tableOptions, table, listener);
  }

  void createTable() throws InterruptedException {
    int seriesCount = table.getLedger().getSeriesCount();
    run.createTable(
        SplitStorm.listFirstVehicles(seriesCount, Math.min(seriesCount, REGION_COUNT)), 0);
    run.preloadRows(new Popularity(seriesCount, 0), rank -> 1);
  }

  private static Load createBackfill(CheckedTable table) {
    Ledger ledger = table.getLedger();
    return createClosedLoop(
        Kind.WRITE,
        BACKFILL_CONCURRENCY,
        (connection, random) ->
            table.writeRows(
                connection,
                random
                    .ints(BACKFILL_BATCH_SIZE, 0, ledger.getSeriesCount())
                    .mapToLong(ledger::allocatePending)
                    .toArray()));
  }

  private static Load createLargePuts(RecordFormat format, RecordVersions versions) {
    var putCount = new AtomicInteger();
    return createClosedLoop(
        Kind.WRITE,
        LARGE_PUT_CONCURRENCY,
        (connection, random) -> {
          int record = putCount.getAndIncrement() % LARGE_RECORD_COUNT;
          long position = Positions.pack(record, 0);
          return versions
              .runOverwrite(
                  record,
                  version -> connection.putRows(List.of(format.createRow(position, version))))
              .thenApply(result -> new Reply(1, null));
        });
  }

  /**
   * The table does not change, so each scan has one correct result. Its row count is the range's.
   */
  private static Load createRegexScans(CheckedTable table) {
    RowFormat format = table.getFormat();
    int seriesCount = table.getLedger().getSeriesCount();
    int rowCount = Math.min(seriesCount, SCANNED_ROW_COUNT);
    NavigableMap<Integer, List<ByteBuffer>> matchesBySeries = new TreeMap<>();
    for (int series = 0; series < seriesCount; series++) {
      Row row = format.createRow(Positions.pack(series, 0));
      if (VALUE_PATTERN
          .matcher(new String(row.values().get(0), StandardCharsets.UTF_8))
          .matches()) {
        matchesBySeries.put(series, listKeyAndValues(row));
      }
    }
    return createClosedLoop(
        Kind.READ,
        SCAN_CONCURRENCY,
        (connection, random) -> {
          int start = random.nextInt(seriesCount - rowCount + 1);
          int end = start + rowCount;
          var expectedRows = List.copyOf(matchesBySeries.subMap(start, end).values());
          // A ScenarioDriver opened the connection.
          return ((ScenarioDriver.FilteringConnection) connection)
              .scanMatchingRows(
                  format.encodeKey(Positions.pack(start, 0)),
                  format.encodeKey(Positions.pack(end, 0)),
                  VALUE_PATTERN.pattern())
              .thenApply(
                  rows ->
                      new Reply(
                          rowCount,
                          () -> verifyMatches(rows, expectedRows, table.getViolations())));
        });
  }

  private static void verifyMatches(
      List<Row> rows, List<List<ByteBuffer>> expectedRows, Violations violations) {
    if (!rows.stream().map(HeavyWork::listKeyAndValues).toList().equals(expectedRows)) {
      violations.add(
          Violations.Kind.WRONG_VALUE,
          "the %d rows of a regex scan differ from the %d expected rows"
              .formatted(rows.size(), expectedRows.size()));
    }
  }

  private static List<ByteBuffer> listKeyAndValues(Row row) {
    return Stream.concat(Stream.of(row.key()), row.values().stream())
        .map(ByteBuffer::wrap)
        .toList();
  }

  private static Load createClosedLoop(
      Kind kind,
      int concurrency,
      BiFunction<TableConnection, SplittableRandom, CompletableFuture<Reply>> operation) {
    return new Load(
        new LoadGenerator.Pacing(0, concurrency),
        random ->
            OperationSource.repeatOperation(
                kind, connection -> operation.apply(connection, random)));
  }

  @Override
  public void close() {
    run.close();
  }
}
