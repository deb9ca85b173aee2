package io.regionstore.workload;

import io.regionstore.workload.LoadGenerator.Pacing;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Runs one named workload in a closed loop. */
public final class WorkloadBenchmark implements Benchmark {
  private static final int REGION_COUNT = 48;

  private final StoreDriver driver;
  private final WorkloadOptions options;
  private final ProgressListener listener;

  public WorkloadBenchmark(StoreDriver driver, WorkloadOptions options, ProgressListener listener) {
    this.driver = driver;
    this.options = options;
    this.listener = listener;
  }

  @Override
  public Report run() throws InterruptedException {
    NamedWorkload workload = options.workload;
    int recordCount = options.getRecordCount();
    RecordVersions versions = new RecordVersions(recordCount);
    RecordFormat format = new RecordFormat(options.seed, workload.shape, versions);
    CheckedTable table = new CheckedTable(recordCount, format);
    Popularity popularity = new Popularity(recordCount, workload.skew);
    var shared =
        new RecordOperations.SharedState(
            workload, table, format, versions, popularity, new AtomicLong());
    try (BenchmarkRun run = new BenchmarkRun(driver, options, table, listener)) {
      run.getReport().addText("workload", workload.toString());
      run.getReport().addCount("closed_loop_concurrency", options.getConcurrency());
      run.createTable(
          IntStream.range(0, REGION_COUNT)
              .map(index -> (int) ((long) recordCount * index / REGION_COUNT)),
          0);
      run.preloadRows(popularity, rank -> 1);
      if (workload.getDeletedRowCount() > 0) {
        processDeletedRows(run, "write", format, TableConnection::putRows);
        processDeletedRows(
            run,
            "delete",
            format,
            (connection, rows) -> connection.deleteRows(rows.stream().map(Row::key).toList()));
      }
      if (options.maxRegionSizeBytes > 0) {
        driver.setMaxRegionSize(options.tableName, options.maxRegionSizeBytes);
      }
      run.runLoad(
          Schedule.startNow(options.warmup, options.duration),
          new Pacing(0, options.getConcurrency()),
          random -> new RecordOperations(shared, random),
          () -> "");
      return run.auditTable();
    }
  }

  /** These rows stay out of the ledger, so a read that returns one is a violation. */
  private void processDeletedRows(
      BenchmarkRun run,
      String phaseName,
      RowFormat format,
      BiFunction<TableConnection, List<Row>, CompletableFuture<?>> action)
      throws InterruptedException {
    int rowCount = options.workload.getDeletedRowCount();
    run.runBulkTasks(
        phaseName,
        (connection, start, end) -> {
          List<Row> rows = new ArrayList<>();
          for (int series = start; series < end; series++) {
            for (int sequence = 1; sequence <= rowCount; sequence++) {
              rows.add(format.createRow(Positions.pack(series, sequence)));
            }
          }
          action.apply(connection, rows).join();
          return rows.size();
        });
    driver.flushTable(options.tableName);
  }
}
