package io.regionstore.workload;

import io.regionstore.workload.StoreDriver.Region;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Runs the fleet's load while every region moves in turn, and measures each move's stall. */
public final class MoveBenchmark implements Benchmark {
  private static final int PRELOADED_ROWS_PER_VEHICLE = 12;

  /** How long a probe runs before its move, and after it while the new owner's cache is cold. */
  private static final Duration PROBE_MARGIN = Duration.ofMillis(50);

  private final ClusterDriver driver;
  private final MoveOptions options;
  private final ProgressListener listener;
  private final CheckedTable table;
  private final Latencies stalls = new Latencies();

  public MoveBenchmark(ClusterDriver driver, MoveOptions options, ProgressListener listener) {
    this.driver = driver;
    this.options = options;
    this.listener = listener;
    table = new CheckedTable(options.vehicleCount, new TelemetryFormat(options.seed));
  }

  @Override
  public Report run() throws InterruptedException {
    try (BenchmarkRun run = new BenchmarkRun(driver, options, table, listener)) {
      Report report = run.getReport();
      report.addText("workload", "moves");
      run.createTable(
          SplitStorm.listFirstVehicles(options.vehicleCount, options.regionCount),
          TelemetryFormat.PREFIX_LENGTH);
      run.preloadRows(new Popularity(options.vehicleCount, 0), rank -> PRELOADED_ROWS_PER_VEHICLE);
      run.runFleetLoadDuring(
          "warmup", options.rowsPerSecond, () -> Schedule.sleepFor(options.warmup));
      run.runFleetLoadDuring("moves", options.rowsPerSecond, () -> moveRegions(run.getThreads()));
      report.addCount("move_count", stalls.getSuccessCount());
      stalls.addPercentiles(report, "move_stall");
      return run.auditTable();
    }
  }

  private void moveRegions(Executor executor) {
    SplittableRandom random = new SplittableRandom(~options.seed);
    try (TableConnection connection = driver.openConnection(options.tableName)) {
      for (Region region : driver.listRegions(options.tableName)) {
        VehicleRange vehicles = VehicleRange.findInRegion(region, table);
        moveRegion(region, new StallProbe(table, connection, vehicles, random.split()), executor);
      }
    }
  }

  private void moveRegion(Region region, StallProbe probe, Executor executor) {
    CompletableFuture<Long> longestGapNanos =
        CompletableFuture.supplyAsync(probe::probeUntilStopped, executor);
    long deadlineNanos = System.nanoTime() + Latencies.FAILURE_NANOS;
    int moveCount;
    try {
      do {
        Schedule.sleepFor(PROBE_MARGIN);
      } while (!probe.hasSucceeded() && System.nanoTime() - deadlineNanos < 0);
      moveCount = driver.moveRegions(options.tableName, List.of(region));
      Schedule.sleepFor(PROBE_MARGIN);
    } finally {
      probe.stop();
    }
    long stallNanos = longestGapNanos.join();
    if (moveCount > 0) {
      stalls.recordSuccess(stallNanos, 0);
    }
  }
}
