package io.regionstore.workload;

import io.regionstore.workload.StoreDriver.Region;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;

/** The main job: ingest a fleet's readings while dashboards read them and regions split. */
public final class FleetBenchmark implements Benchmark {
  /** A store lists region sizes from periodic reports, which can predate the last flush. */
  private static final Duration SIZE_REPORT_DELAY = Duration.ofSeconds(2);

  /** The files of the table at one instant. A figure is NaN if the store did not report it. */
  private record StorageSample(List<Region> regions, double garbageFileCount) {
    void addFigures(Report report, String suffix) {
      double regionCount = regions.isEmpty() ? Double.NaN : regions.size();
      report.addOptionalCount("region_count_" + suffix, regionCount);
      report.addDecimal(
          "files_per_region_" + suffix,
          regions.stream().mapToInt(Region::fileCount).sum() / regionCount);
      report.addOptionalCount(
          "reference_count_" + suffix,
          regions.isEmpty() ? Double.NaN : regions.stream().mapToInt(Region::referenceCount).sum());
      report.addOptionalCount("garbage_file_count_" + suffix, garbageFileCount);
    }
  }

  private final StoreDriver driver;
  private final FleetOptions options;
  private final ProgressListener listener;

  public FleetBenchmark(StoreDriver driver, FleetOptions options, ProgressListener listener) {
    this.driver = driver;
    this.options = options;
    this.listener = listener;
  }

  @Override
  public Report run() throws InterruptedException {
    FleetPlan plan = new FleetPlan(options);
    CheckedTable table =
        new CheckedTable(
            options.vehicleCount, new TelemetryFormat(options.seed, options.partition));
    try (BenchmarkRun run = new BenchmarkRun(driver, options, table, listener)) {
      Report report = run.getReport();
      report.addText("workload", "fleet");
      report.addCount("vehicle_count", options.vehicleCount);
      report.addCount("batch_size", options.batchSize);
      if (options.closedLoopConcurrency > 0) {
        report.addCount("closed_loop_concurrency", options.closedLoopConcurrency);
      } else {
        report.addCount("offered_rows_per_second", options.rowsPerSecond);
      }
      run.createTable(plan.listFirstVehicles(), TelemetryFormat.PREFIX_LENGTH);
      run.preloadRows(new Popularity(options.vehicleCount, 0), plan::getPreloadedRowCount);
      try (TableConnection probeConnection = driver.openConnection(options.tableName)) {
        runLoad(run, plan, table, probeConnection);
      }
      return run.auditTable();
    }
  }

  private void runLoad(
      BenchmarkRun run, FleetPlan plan, CheckedTable table, TableConnection probeConnection)
      throws InterruptedException {
    ExecutorService threads = run.getThreads();
    long maxRegionSizeBytes = chooseMaxRegionSize(plan, run.getReport());
    SplitMonitor monitor =
        new SplitMonitor(driver, options, table, probeConnection, threads, maxRegionSizeBytes);
    if (!options.disablesSplits) {
      driver.setMaxRegionSize(options.tableName, maxRegionSizeBytes);
      run.getReport().addCount("max_region_size_bytes", maxRegionSizeBytes);
    }
    boolean followsChanges = options.followsChanges || !options.replicaSeeds.isEmpty();
    var changeLag = new ChangeLag(table);
    Runnable stopConsumer =
        followsChanges
            ? driver.followChanges(options.tableName, options.replicaSeeds, changeLag::recordChange)
            : () -> {};
    Schedule schedule = Schedule.startNow(options.warmup, options.duration);
    if (followsChanges) {
      table.setWriteListener(positions -> changeLag.recordWrite(positions, schedule));
    }
    Future<?> monitoring = threads.submit(() -> monitor.monitorSplits(schedule));
    Map<String, Future<StorageSample>> samples = new LinkedHashMap<>();
    for (String name : List.of("start", "middle", "end")) {
      long timeNanos =
          schedule.getMeasurementStartNanos() + samples.size() * options.duration.toNanos() / 2;
      samples.put(name, threads.submit(() -> sampleStorage(timeNanos)));
    }
    run.runLoad(
        schedule,
        plan.getPacing(),
        random ->
            new FleetOperations(
                table,
                options.batchSize,
                FleetPlan.getUploadDelayRowCount(options.rowsPerSecond, options.clientCount),
                random),
        monitor::formatProgress);
    run.getResult("split monitoring", monitoring);
    monitor.addFigures(run.getReport());
    if (followsChanges) {
      changeLag.addFigures(run.getReport());
    }
    stopConsumer.run();
    for (Map.Entry<String, Future<StorageSample>> sample : samples.entrySet()) {
      run.getResult("file sampling", sample.getValue())
          .addFigures(run.getReport(), sample.getKey());
    }
  }

  /** Measures the preloaded table, so that the split rate does not depend on compression. */
  private long chooseMaxRegionSize(FleetPlan plan, Report report) throws InterruptedException {
    if (options.maxRegionSizeBytes > 0 || options.disablesSplits) {
      return options.maxRegionSizeBytes;
    }
    Thread.sleep(SIZE_REPORT_DELAY.toMillis());
    double storedRowBytes =
        options.partition.selectRegions(driver.listRegions(options.tableName)).stream()
                .mapToDouble(Region::sizeBytes)
                .sum()
            / plan.countPreloadedRows();
    report.addDecimal("preloaded_bytes_per_row", storedRowBytes);
    return plan.getMaxRegionSizeBytes(storedRowBytes);
  }

  private StorageSample sampleStorage(long timeNanos) {
    Schedule.sleepUntil(timeNanos);
    try {
      return new StorageSample(
          options.partition.selectRegions(driver.listRegions(options.tableName)),
          driver.getGarbageFileCount().stream().asDoubleStream().findAny().orElse(Double.NaN));
    } catch (RuntimeException exception) {
      return new StorageSample(List.of(), Double.NaN); // As during a master failover.
    }
  }
}
