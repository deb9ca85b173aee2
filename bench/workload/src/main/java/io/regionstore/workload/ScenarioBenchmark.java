package io.regionstore.workload;

import io.regionstore.workload.BenchmarkRun.Load;
import io.regionstore.workload.LoadGenerator.OutcomeListener;
import io.regionstore.workload.LoadGenerator.Pacing;
import io.regionstore.workload.OperationSource.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Measures the cluster's capacity, and then holds the fleet's load at a share of it through three
 * phases: a baseline, the scenario's event, and the recovery.
 */
public final class ScenarioBenchmark implements Benchmark {
  private static final Duration OVERLOAD_TIMEOUT = Duration.ofSeconds(1);
  private static final double LOAD_FACTOR_AROUND_OVERLOAD = 0.5;

  /** Keeps a generator that is too slow from extending the overload into the recovery. */
  private static final Duration MAX_SURGE_SEND_DELAY = Duration.ofMillis(100);

  /** Starts the tasks of the event, which wait for {@code eventSchedule}. */
  private interface EventStarter {
    List<Future<?>> startEvent(Schedule eventSchedule, LoadTimeline timeline);
  }

  private final Scenario scenario;
  private final ScenarioDriver driver;
  private final ScenarioFault fault;
  private final ScenarioOptions options;
  private final ProgressListener listener;
  private final FleetOptions fleetOptions = new FleetOptions();
  private final CheckedTable table;
  private final double loadFactor;
  private final Set<Kind> baselineKinds;

  public ScenarioBenchmark(
      Scenario scenario,
      ScenarioDriver driver,
      ScenarioFault fault,
      ScenarioOptions options,
      ProgressListener listener) {
    this.scenario = scenario;
    this.driver = driver;
    this.fault = fault;
    this.options = options;
    this.listener = listener;
    table = new CheckedTable(options.vehicleCount, new TelemetryFormat(options.seed));
    loadFactor = Objects.requireNonNullElse(options.loadFactor, scenario.defaultLoadFactor);
    baselineKinds = scenario == Scenario.FIRST_READS ? Set.of(Kind.WRITE) : Set.of(Kind.values());
    fleetOptions.tableName = options.tableName;
    fleetOptions.seed = options.seed;
    fleetOptions.vehicleCount = options.vehicleCount;
    fleetOptions.disablesSplits = scenario == Scenario.FIRST_READS; // A stall probe reads.
  }

  @Override
  public Report run() throws InterruptedException {
    var plan = new FleetPlan(fleetOptions);
    try (var run = new BenchmarkRun(driver, options, table, listener)) {
      Report report = run.getReport();
      report.addText("scenario", scenario.toString());
      report.addCount("seed", options.seed);
      report.addDecimal("load_factor", loadFactor);
      run.createTable(plan.listFirstVehicles(), TelemetryFormat.PREFIX_LENGTH);
      run.preloadRows(new Popularity(options.vehicleCount, 0), plan::getPreloadedRowCount);
      double capacity =
          run.measureRowsPerSecond(
              "capacity",
              Schedule.startNow(options.warmup, options.capacityDuration),
              createLoad(
                  new Pacing(0, options.closedLoopConcurrency),
                  fleetOptions.rowsPerSecond,
                  baselineKinds));
      report.addOptionalCount("capacity_rows_per_second", capacity);
      switch (scenario) {
        case OVERLOAD -> runOverload(run, capacity);
        case BACKFILL, LARGE_PUTS, REGEX_SCANS -> runHeavyWork(run, capacity);
        case FIRST_READS -> runFirstReads(run, capacity);
        case SERVER_RESTART, SLOW_SERVER, HALF_CPU, MACHINE_LOSS, MACHINE_PAUSE, CLUSTER_RESTART ->
            runFault(run, capacity);
      }
      return run.auditTable();
    }
  }

  private void runOverload(BenchmarkRun run, double capacity) throws InterruptedException {
    run.replaceConnections(() -> driver.openConnection(options.tableName, OVERLOAD_TIMEOUT));
    double baselineFactor = LOAD_FACTOR_AROUND_OVERLOAD * Math.min(1, loadFactor);
    double surgeRowsPerSecond = (loadFactor - baselineFactor) * capacity;
    double operationsPerSecond = getOperationsPerSecond(surgeRowsPerSecond, baselineKinds);
    // The timeout must bound the operations in flight, or the generator would protect the store.
    int maxInFlightCount = (int) Math.ceil(2 * operationsPerSecond * OVERLOAD_TIMEOUT.toSeconds());
    Load surge =
        createLoad(
            new Pacing(operationsPerSecond, maxInFlightCount, MAX_SURGE_SEND_DELAY),
            surgeRowsPerSecond,
            baselineKinds);
    runPhases(
        run,
        capacity,
        baselineFactor,
        (event, timeline) -> run.startLoad(event, surge, timeline).senders());
    run.replaceConnections(() -> driver.openConnection(options.tableName));
  }

  private void runHeavyWork(BenchmarkRun run, double capacity) throws InterruptedException {
    try (var heavy = new HeavyWork(scenario, driver, options, table.getViolations(), listener)) {
      heavy.createTable();
      double rateAlone =
          heavy.run.measureRowsPerSecond(
              "heavy work",
              Schedule.startNow(options.warmup.dividedBy(3), options.capacityDuration),
              heavy.load);
      var rowCount = new LongAdder();
      runPhases(
          run,
          capacity,
          loadFactor,
          (event, timeline) ->
              heavy.run.startLoad(event, heavy.load, createRowCounter(event, rowCount)).senders());
      double rate = rowCount.doubleValue() / options.eventSeconds;
      run.getReport().addDecimal("heavy_alone_rows_per_second", rateAlone);
      run.getReport().addDecimal("heavy_rows_per_second", rate);
      run.getReport().addDecimal("heavy_rate_share", rate / rateAlone);
      heavy.run.auditTable();
    }
  }

  private static OutcomeListener createRowCounter(Schedule schedule, LongAdder rowCount) {
    return (kind, dueNanos, endNanos, reply) -> {
      if (reply != null && schedule.isMeasured(endNanos)) {
        rowCount.add(reply.rowCount());
      }
    };
  }

  private void runFirstReads(BenchmarkRun run, double capacity) throws InterruptedException {
    Load reads = createOpenLoop(loadFactor * capacity, Set.of(Kind.READ));
    Duration duration = Duration.ofSeconds((long) options.eventSeconds + options.recoverySeconds);
    runPhases(
        run,
        capacity,
        loadFactor,
        (event, timeline) ->
            run.startLoad(Schedule.startAt(event.startNanos(), duration), reads, timeline)
                .senders());
  }

  private void runFault(BenchmarkRun run, double capacity) throws InterruptedException {
    runPhases(run, capacity, loadFactor, (event, timeline) -> List.of(startFault(run, event)));
  }

  private Future<?> startFault(BenchmarkRun run, Schedule event) {
    return run.getThreads()
        .submit(
            () -> {
              Schedule.sleepUntil(event.startNanos());
              fault.injectFault(Duration.ofSeconds(options.eventSeconds));
              return null;
            });
  }

  private void runPhases(
      BenchmarkRun run, double capacity, double baselineFactor, EventStarter eventStarter)
      throws InterruptedException {
    int eventStart =
        Objects.requireNonNullElse(
            options.baselineSeconds, scenario == Scenario.FIRST_READS ? 120 : 7);
    int eventEnd = eventStart + options.eventSeconds;
    int secondCount = eventEnd + options.recoverySeconds;
    try (TableConnection probeConnection = driver.openConnection(options.tableName)) {
      var monitor =
          new SplitMonitor(
              driver, fleetOptions, table, probeConnection, run.getThreads(), Long.MAX_VALUE);
      Schedule schedule = Schedule.startNow(Duration.ZERO, Duration.ofSeconds(secondCount));
      Schedule event =
          Schedule.startAt(
              schedule.startNanos() + TimeUnit.SECONDS.toNanos(eventStart),
              Duration.ofSeconds(options.eventSeconds));
      var timeline = new LoadTimeline(schedule.startNanos(), secondCount);
      var fleet =
          run.startLoad(
              schedule, createOpenLoop(baselineFactor * capacity, baselineKinds), timeline);
      List<Future<?>> tasks = new ArrayList<>(fleet.senders());
      tasks.addAll(eventStarter.startEvent(event, timeline));
      tasks.add(run.getThreads().submit(() -> monitor.monitorSplits(schedule)));
      run.awaitTasks("scenario", tasks, () -> fleet.formatProgress(getPhaseName(event)));

      Report report = run.getReport();
      report.addTable(
          "timeline",
          timeline.listSeconds(
              Map.of(eventStart, scenario.startDescription, eventEnd, scenario.endDescription)));
      monitor.addFigures(report);
      timeline.addPhaseFigures(report, "baseline", 0, eventStart, capacity);
      timeline.addPhaseFigures(report, "event", eventStart, eventEnd, capacity);
      timeline.addPhaseFigures(report, "recovery", eventEnd, secondCount, capacity);
      report.addCount("unsent_count", run.getUnsentCount());
    }
  }

  private static String getPhaseName(Schedule event) {
    long nowNanos = System.nanoTime();
    if (event.hasEnded(nowNanos)) {
      return "recovery";
    }
    return event.isMeasured(nowNanos) ? "event" : "baseline";
  }

  private Load createOpenLoop(double rowsPerSecond, Set<Kind> kinds) {
    int maxInFlightCount = new FleetPlan(fleetOptions).getPacing().maxInFlightCount();
    return createLoad(
        new Pacing(getOperationsPerSecond(rowsPerSecond, kinds), maxInFlightCount),
        rowsPerSecond,
        kinds);
  }

  private double getOperationsPerSecond(double rowsPerSecond, Set<Kind> kinds) {
    return kinds.stream()
        .mapToDouble(
            kind ->
                rowsPerSecond
                    / (kind == Kind.WRITE
                        ? fleetOptions.batchSize
                        : FleetPlan.ROWS_WRITTEN_PER_READ))
        .sum();
  }

  /** Returns the fleet's operations of {@code kinds}. */
  private Load createLoad(Pacing pacing, double rowsPerSecond, Set<Kind> kinds) {
    long delayRowCount = FleetPlan.getUploadDelayRowCount((int) rowsPerSecond, options.clientCount);
    return new Load(
        pacing,
        random ->
            new FleetOperations(table, fleetOptions.batchSize, delayRowCount, random)
                .selectKinds(kinds));
  }
}
