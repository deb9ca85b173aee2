package io.regionstore.workload;

import io.regionstore.workload.StoreDriver.Region;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/** Runs the fleet's load while every region moves in turn, and measures each move's stall. */
public final class MoveBenchmark implements Benchmark {
  private static final int PRELOADED_ROWS_PER_VEHICLE = 12;

  /** How long a probe runs before its move, and after it while the new owner's cache is cold. */
  private static final Duration PROBE_MARGIN = Duration.ofMillis(50);

  private final ClusterDriver driver;
  private final MoveOptions options;
  private final ProgressListener listener;
  private final CheckedTable table;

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
      run.createPreloadedFleetTable(options.regionCount, PRELOADED_ROWS_PER_VEHICLE);
      Latencies stalls = new Latencies();
      run.runFleetLoadDuring("warmup", options.rowsPerSecond, () -> warmUp(run.getThreads()));
      run.runFleetLoadDuring(
          "moves",
          options.rowsPerSecond,
          () -> moveRegions(listRegions().stream(), stalls, run.getThreads()));
      report.addCount("move_count", stalls.getSuccessCount());
      stalls.addPercentiles(report, "move_stall");
      return run.auditTable();
    }
  }

  private List<Region> listRegions() {
    return driver.listRegions(options.tableName);
  }

  /** A server compiles the code of a move during its first moves. */
  private void warmUp(Executor executor) {
    long endNanos = System.nanoTime() + options.warmup.toNanos();
    moveRegions(
        listRegions().stream().takeWhile(region -> System.nanoTime() - endNanos < 0),
        new Latencies(),
        executor);
    Schedule.sleepUntil(endNanos);
  }

  private void moveRegions(Stream<Region> regions, Latencies stalls, Executor executor) {
    SplittableRandom random = new SplittableRandom(~options.seed);
    try (TableConnection connection = driver.openConnection(options.tableName)) {
      regions.forEach(
          region -> {
            VehicleRange vehicles = VehicleRange.findInRegion(region, table);
            moveRegion(
                region,
                new StallProbe(table, connection, vehicles, random.split()),
                stalls,
                executor);
          });
    }
  }

  private void moveRegion(Region region, StallProbe probe, Latencies stalls, Executor executor) {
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
