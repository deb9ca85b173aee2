package io.regionstore.workload;

import io.regionstore.workload.StoreDriver.Region;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Runs the fleet's load while every region splits several times and half of the daughters move, and
 * then while compaction rewrites the references and their files are deleted. The debt only
 * accumulates on a cluster with {@code region.automatic-compaction=false}.
 */
public final class DebtBenchmark implements Benchmark {
  private static final int PRELOADED_ROWS_PER_VEHICLE = 60;
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(30);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ClusterDriver driver;
  private final DebtOptions options;
  private final ProgressListener listener;
  private final CheckedTable table;

  public DebtBenchmark(ClusterDriver driver, DebtOptions options, ProgressListener listener) {
    this.driver = driver;
    this.options = options;
    this.listener = listener;
    table = new CheckedTable(options.vehicleCount, new TelemetryFormat(options.seed));
  }

  @Override
  public Report run() throws InterruptedException {
    try (BenchmarkRun run = new BenchmarkRun(driver, options, table, listener)) {
      Report report = run.getReport();
      report.addText("workload", "debt");
      run.createPreloadedFleetTable(options.regionCount, PRELOADED_ROWS_PER_VEHICLE);
      driver.compactTable(options.tableName);
      runPhase(run, "warmup", this::waitForDuration);
      runPhase(run, "before", this::waitForDuration);

      SplitStorm storm = new SplitStorm(driver, options.tableName, table);
      runPhase(
          run,
          "storm",
          () -> IntStream.range(0, options.splitDepth).forEach(depth -> storm.splitAllRegions()));
      storm.addFigures(report);
      runPhase(run, "indebted", this::waitForDuration);

      List<Region> regions = driver.listRegions(options.tableName);
      long sizeBytes = regions.stream().mapToLong(Region::sizeBytes).sum();
      report.addCount("reference_count", countReferences(regions));
      report.addDecimal(
          "files_per_region", regions.stream().mapToInt(Region::fileCount).average().orElseThrow());
      report.addCount("rewritten_bytes", sizeBytes);
      report.addOptionalCount(
          "rewritten_bytes_per_split",
          storm.getSplitCount() == 0 ? Double.NaN : (double) sizeBytes / storm.getSplitCount());
      runPhase(run, "compaction", () -> driver.compactTable(options.tableName));
      runPhase(run, "collection", this::waitUntilGarbageIsDeleted);
      report.addCount(
          "reference_count_end", countReferences(driver.listRegions(options.tableName)));
      return run.auditTable();
    }
  }

  private static long countReferences(List<Region> regions) {
    return regions.stream().mapToLong(Region::referenceCount).sum();
  }

  private void runPhase(BenchmarkRun run, String phaseName, Runnable action)
      throws InterruptedException {
    run.runFleetLoadDuring(phaseName, options.rowsPerSecond, action);
  }

  private void waitForDuration() {
    Schedule.sleepFor(options.duration);
  }

  private void waitUntilGarbageIsDeleted() {
    long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
    for (int fileCount; (fileCount = driver.getGarbageFileCount().orElse(0)) > 0; ) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IllegalStateException(
            "%d garbage files remain after %s".formatted(fileCount, DRAIN_TIMEOUT));
      }
      Schedule.sleepUntil(System.nanoTime() + POLL_INTERVAL_NANOS);
    }
  }
}
