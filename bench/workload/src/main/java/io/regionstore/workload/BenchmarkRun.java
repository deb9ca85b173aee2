package io.regionstore.workload;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.workload.LoadGenerator.OutcomeListener;
import io.regionstore.workload.LoadGenerator.Pacing;
import io.regionstore.workload.ReadCheck.Query;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The phases that all benchmarks share: create the table, preload it, run the load, and audit. It
 * owns the connections and threads. One thread calls its methods, in that order.
 */
final class BenchmarkRun implements AutoCloseable {
  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int BULK_REQUEST_BYTES = 512 << 10;
  private static final int BULK_THREADS_PER_CLIENT = 4;
  private static final int SERIES_PER_TASK = 128;
  private static final int FLEET_BATCH_SIZE = 50;

  /** Processes the series or ranks {@code [start, end)}, and returns the number of rows. */
  interface BulkTask {
    long processRange(TableConnection connection, int start, int end);
  }

  /** {@code sourceFactory} creates the operations of one sending thread. */
  record Load(Pacing pacing, Function<SplittableRandom, OperationSource> sourceFactory) {}

  record StartedLoad(LoadGenerator generator, List<Future<?>> senders) {
    String formatProgress(String phaseName) {
      return "%-10s %s".formatted(phaseName, generator.formatProgress());
    }
  }

  private final StoreDriver driver;
  private final TableOptions options;
  private final CheckedTable table;
  private final ProgressListener listener;
  private final List<Long> serverPids;
  private final SplittableRandom random;
  private final Report report = new Report();
  private final List<TableConnection> connections = new ArrayList<>();
  private final ExecutorService threads = Executors.newCachedThreadPool(BenchmarkRun::createDaemon);
  private final ExecutorService verifier;

  BenchmarkRun(
      StoreDriver driver, TableOptions options, CheckedTable table, ProgressListener listener) {
    this.driver = driver;
    this.options = options;
    this.table = table;
    this.listener = listener;
    random =
        new SplittableRandom(options.seed + table.getFormat().getPartition().getFirstVehicleId());
    serverPids = options instanceof RunOptions runOptions ? runOptions.serverPids : List.of();
    verifier = Executors.newFixedThreadPool(options.clientCount, BenchmarkRun::createDaemon);
  }

  private static Thread createDaemon(Runnable task) {
    Thread thread = new Thread(task, "bench");
    thread.setDaemon(true);
    return thread;
  }

  Report getReport() {
    return report;
  }

  ExecutorService getThreads() {
    return threads;
  }

  /** Creates the table with a region boundary before each of {@code splitSeries}, ascending. */
  void createTable(IntStream splitSeries, int seriesPrefixLength) {
    if (!serverPids.isEmpty() && Double.isNaN(CpuTime.readProcessNanos(serverPids))) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "--server-pids names a process that is not running: " + serverPids);
    }
    List<byte[]> splitKeys =
        splitSeries
            .filter(series -> series > 0)
            .distinct()
            .mapToObj(series -> table.getFormat().encodeKey(Positions.pack(series, 0)))
            .toList();
    TablePartition partition = table.getFormat().getPartition();
    if (partition.equals(TablePartition.WHOLE_TABLE)) {
      driver.createTable(
          new StoreDriver.TableLayout(options.tableName, splitKeys, seriesPrefixLength));
    } else {
      driver.createTableIfAbsent(
          new StoreDriver.TableLayout(
              options.tableName, partition.replicateSplitKeys(splitKeys), seriesPrefixLength));
      checkPartitionIsEmpty(partition);
    }
    while (connections.size() < options.clientCount) {
      connections.add(driver.openConnection(options.tableName));
    }
  }

  private void checkPartitionIsEmpty(TablePartition partition) {
    try (TableConnection connection = driver.openConnection(options.tableName)) {
      StoreException.checkArgument(
          connection
              .scanRows(partition.getStartKey(), partition.getEndKey(), false, 1)
              .join()
              .isEmpty(),
          "partition %d of table %s has rows of an earlier run; drop the table, or choose another name with --table"
              .formatted(partition.index() + 1, options.tableName));
    }
  }

  /** Creates a table of the fleet's vehicles in equal regions, with equally many rows for each. */
  void createPreloadedFleetTable(int regionCount, int rowsPerVehicle) throws InterruptedException {
    int vehicleCount = table.getLedger().getSeriesCount();
    createTable(
        SplitStorm.listFirstVehicles(vehicleCount, regionCount), TelemetryFormat.PREFIX_LENGTH);
    preloadRows(new Popularity(vehicleCount, 0), rank -> rowsPerVehicle);
  }

  /** Writes the first rows of every series, in the order of rank, and flushes them. */
  void preloadRows(Popularity popularity, IntUnaryOperator rowCountByRank)
      throws InterruptedException {
    long rowCount =
        runBulkTasks(
            "preload",
            (connection, startRank, endRank) -> {
              long[] batch = new long[getBulkRowCount()];
              long taskRowCount = 0;
              for (int rank = startRank; rank < endRank; rank++) {
                for (int count = rowCountByRank.applyAsInt(rank); count > 0; count--) {
                  batch[(int) (taskRowCount++ % batch.length)] =
                      table.getLedger().allocatePending(popularity.getSeries(rank));
                  if (taskRowCount % batch.length == 0) {
                    table.writeRows(connection, batch.clone()).join();
                  }
                }
              }
              if (taskRowCount % batch.length > 0) {
                table
                    .writeRows(
                        connection, Arrays.copyOf(batch, (int) (taskRowCount % batch.length)))
                    .join();
              }
              return taskRowCount;
            });
    driver.flushTable(options.tableName);
    report.addCount("preloaded_row_count", rowCount);
  }

  /** Runs {@code task} over all series in parallel, and returns the sum of its row counts. */
  long runBulkTasks(String phaseName, BulkTask task) throws InterruptedException {
    int seriesCount = table.getLedger().getSeriesCount();
    int taskSize = Math.min(SERIES_PER_TASK, getBulkRowCount());
    AtomicLong nextStart = new AtomicLong();
    LongAdder rowCount = new LongAdder();
    List<Future<?>> workers = new ArrayList<>();
    for (int index = 0; index < BULK_THREADS_PER_CLIENT * connections.size(); index++) {
      TableConnection connection = connections.get(index % connections.size());
      workers.add(
          threads.submit(
              () -> {
                for (long start; (start = nextStart.getAndAdd(taskSize)) < seriesCount; ) {
                  rowCount.add(
                      task.processRange(
                          connection, (int) start, (int) Math.min(seriesCount, start + taskSize)));
                }
              }));
    }
    awaitTasks(
        phaseName,
        workers,
        () -> String.format(Locale.ROOT, "%s: %,d rows", phaseName, rowCount.sum()));
    return rowCount.sum();
  }

  /**
   * Runs the load and adds its figures to the report.
   *
   * @param sourceFactory creates the operations of one sending thread from its random generator
   * @param statusSupplier returns the end of each progress line
   */
  void runLoad(
      Schedule schedule,
      Pacing pacing,
      Function<SplittableRandom, OperationSource> sourceFactory,
      Supplier<String> statusSupplier)
      throws InterruptedException {
    LoadGenerator generator = createGenerator(schedule, pacing);
    generator.setOutcomeListener(
        (kind, dueNanos, endNanos, reply) -> listener.onOperationEnded(dueNanos, endNanos));
    List<Future<?>> tasks = startSenders(generator, sourceFactory);
    Future<Double> serverCpuNanos =
        measureIncrease(schedule, () -> CpuTime.readProcessNanos(serverPids));
    Future<Double> clientCpuNanos = measureIncrease(schedule, CpuTime::readOwnNanos);
    Future<Double> stolenCpuNanos = measureIncrease(schedule, CpuTime::readStolenNanos);
    listener.onLoadStarted();
    awaitTasks(
        "load",
        tasks,
        () -> {
          long nowNanos = System.nanoTime();
          return "%s %3ds %s%s"
              .formatted(
                  nowNanos - schedule.getMeasurementStartNanos() < 0 ? "warm-up" : "measure",
                  TimeUnit.NANOSECONDS.toSeconds(nowNanos - schedule.getStartNanos()),
                  generator.formatProgress(),
                  statusSupplier.get());
        });
    report.addCount("seed", options.seed);
    report.addDecimal("duration_seconds", schedule.getMeasuredSeconds());
    generator.addFigures(report);
    double rowCount = (double) generator.getMeasuredRowCount();
    report.addDecimal("server_cpu_us_per_row", getResult("load", serverCpuNanos) / 1000 / rowCount);
    report.addDecimal("client_cpu_us_per_row", getResult("load", clientCpuNanos) / 1000 / rowCount);
    report.addDecimal("stolen_cpu_seconds", getResult("load", stolenCpuNanos) / 1e9);
  }

  /** Runs the fleet's load for as long as {@code action}, and reports it as {@code phaseName}. */
  void runFleetLoadDuring(String phaseName, int rowsPerSecond, Runnable action)
      throws InterruptedException {
    Schedule schedule = Schedule.startUnbounded();
    LoadGenerator generator =
        createGenerator(schedule, FleetPlan.createOpenLoopPacing(rowsPerSecond, FLEET_BATCH_SIZE));
    List<Future<?>> tasks =
        startSenders(
            generator,
            senderRandom ->
                new FleetOperations(
                    table,
                    FLEET_BATCH_SIZE,
                    FleetPlan.getUploadDelayRowCount(rowsPerSecond, options.clientCount),
                    senderRandom));
    tasks.add(
        threads.submit(
            () -> {
              action.run();
              schedule.setEndNanos(System.nanoTime());
            }));
    awaitTasks(phaseName, tasks, () -> "%-10s %s".formatted(phaseName, generator.formatProgress()));
    report.addDecimal(phaseName + "_seconds", (System.nanoTime() - schedule.getStartNanos()) / 1e9);
    generator.addPhaseFigures(report, phaseName);
  }

  /** Starts senders that wait for {@code schedule}. The caller awaits them. */
  StartedLoad startLoad(Schedule schedule, Load load, OutcomeListener outcomeListener) {
    LoadGenerator generator = createGenerator(schedule, load.pacing());
    generator.setOutcomeListener(outcomeListener);
    return new StartedLoad(generator, startSenders(generator, load.sourceFactory()));
  }

  /** Runs {@code load}, and returns its rate during the measurement. Throws if that is 0. */
  double measureRowsPerSecond(String phaseName, Schedule schedule, Load load)
      throws InterruptedException {
    StartedLoad startedLoad = startLoad(schedule, load, OutcomeListener.NONE);
    awaitTasks(phaseName, startedLoad.senders(), () -> startedLoad.formatProgress(phaseName));
    long rowCount = startedLoad.generator().getMeasuredRowCount();
    if (rowCount == 0) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "no operation on table %s succeeded in the %s s of the %s measurement"
              .formatted(options.tableName, schedule.getMeasuredSeconds(), phaseName));
    }
    return rowCount / schedule.getMeasuredSeconds();
  }

  /** Closes each connection, and uses one from {@code connectionFactory} from now on. */
  void replaceConnections(Supplier<TableConnection> connectionFactory) {
    for (int index = 0; index < connections.size(); index++) {
      connections.set(index, connectionFactory.get()).close();
    }
  }

  private LoadGenerator createGenerator(Schedule schedule, Pacing pacing) {
    int threadCount = Math.min(connections.size(), pacing.maxInFlightCount());
    return new LoadGenerator(schedule, pacing, threadCount, verifier, table.getViolations());
  }

  private List<Future<?>> startSenders(
      LoadGenerator generator, Function<SplittableRandom, OperationSource> sourceFactory) {
    List<Future<?>> tasks = new ArrayList<>();
    for (int index = 0; index < generator.getThreadCount(); index++) {
      int threadIndex = index;
      OperationSource source = sourceFactory.apply(random.split());
      tasks.add(
          threads.submit(
              () -> {
                generator.sendOperations(threadIndex, source, connections.get(threadIndex));
                return null;
              }));
    }
    return tasks;
  }

  /** Returns the increase of {@code counter} during the measurement. */
  private Future<Double> measureIncrease(Schedule schedule, DoubleSupplier counter) {
    return threads.submit(
        () -> {
          Schedule.sleepUntil(schedule.getMeasurementStartNanos());
          double startValue = counter.getAsDouble();
          Schedule.sleepUntil(schedule.getEndNanos());
          return counter.getAsDouble() - startValue;
        });
  }

  /** Checks every row of the table, in both directions by turns, and completes the report. */
  Report auditTable() throws InterruptedException {
    long rowCount =
        runBulkTasks(
            "audit",
            (connection, start, end) ->
                table.auditRange(
                    connection,
                    Query.selectSeries(
                        start, end, start / SERIES_PER_TASK % 2 == 1, getBulkRowCount())));
    report.addCount("audited_row_count", rowCount);
    report.addCount("unknown_outcome_row_count", table.getUnknownRowCount());
    report.addViolations(table.getViolations());
    boolean isShared = !table.getFormat().getPartition().equals(TablePartition.WHOLE_TABLE);
    if (!options.keepsTable && !isShared && report.getViolationCount() == 0) {
      driver.dropTable(options.tableName);
    }
    return report;
  }

  private int getBulkRowCount() {
    return Math.max(1, Math.min(2000, BULK_REQUEST_BYTES / table.getFormat().getRowSize()));
  }

  /** Prints progress until all {@code tasks} have succeeded, and throws as soon as one fails. */
  void awaitTasks(String phaseName, List<Future<?>> tasks, Supplier<String> progressSupplier)
      throws InterruptedException {
    long progressNanos = System.nanoTime() + PROGRESS_INTERVAL_NANOS;
    for (boolean isDone = false; !isDone; ) {
      TimeUnit.MILLISECONDS.sleep(20);
      isDone = tasks.stream().allMatch(Future::isDone);
      for (Future<?> task : tasks) {
        if (task.isDone()) {
          getResult(phaseName, task);
        }
      }
      if (System.nanoTime() - progressNanos >= 0) {
        progressNanos += PROGRESS_INTERVAL_NANOS;
        listener.printProgress(progressSupplier.get());
      }
    }
  }

  /** Waits for {@code task}. Its failure is reported with the violations found so far. */
  <T extends @Nullable Object> T getResult(String phaseName, Future<T> task)
      throws InterruptedException {
    try {
      return task.get();
    } catch (ExecutionException exception) {
      table.getViolations().getDescriptions().forEach(listener::printProgress);
      Throwable cause = Futures.unwrap(exception);
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "the %s of table %s failed: %s".formatted(phaseName, options.tableName, cause),
          cause);
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    connections.forEach(TableConnection::close);
    verifier.shutdownNow();
  }
}
