package io.regionstore.workload;

import io.regionstore.workload.BenchmarkRun.Load;
import io.regionstore.workload.LoadGenerator.OutcomeListener;
import io.regionstore.workload.LoadGenerator.Pacing;
import io.regionstore.workload.OperationSource.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;

/**
 * Holds the fleet's load at a multiple of the cluster's capacity, which is given or measured warm,
 * through the {@link ScenarioPhases} of one event.
 */
public final class ScenarioBenchmark implements Benchmark {
  private static final Duration OVERLOAD_TIMEOUT = Duration.ofSeconds(1);

  /** Keeps a generator that is too slow from extending the overload into the recovery. */
  private static final Duration MAX_SEND_DELAY = Duration.ofMillis(100);

  /**
   * The operations of this long may be in flight, and later ones wait in the generator. It exceeds
   * {@link #OVERLOAD_TIMEOUT}, so the generator does not protect the store from an overload.
   */
  private static final int MAX_IN_FLIGHT_SECONDS = 2;

  private final Scenario scenario;
  private final ScenarioDriver driver;
  private final ScenarioFault fault;
  private final ClusterProbe probe;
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
      ClusterProbe probe,
      ScenarioOptions options,
      ProgressListener listener) {
    this.scenario = scenario;
    this.driver = driver;
    this.fault = fault;
    this.probe = probe;
    this.options = options;
    this.listener = listener;
    table = new CheckedTable(options.vehicleCount, new TelemetryFormat(options.seed));
    loadFactor =
        Objects.requireNonNullElse(
            options.loadFactor,
            scenario.getDefaultLoadFactor(options.capacityRowsPerSecond == null));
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
      report.addCount("client_count", options.clientCount);
      run.createTable(plan.listFirstVehicles(), TelemetryFormat.PREFIX_LENGTH);
      run.preloadRows(new Popularity(options.vehicleCount, 0), plan::getPreloadedRowCount);
      double capacity = warmUpCluster(run);
      report.addOptionalCount("capacity_rows_per_second", capacity);
      switch (scenario) {
        case OVERLOAD -> runOverload(run, capacity);
        case BACKFILL, LARGE_PUTS, REGEX_SCANS -> runHeavyWork(run, capacity);
        case FIRST_READS -> runFirstReads(run, capacity);
        default ->
            runPhases(run, capacity, loadFactor, new FaultEvent(fault, probe, run.getThreads()));
      }
      run.auditTable();
      ScenarioTargets.addTargets(report, scenario, options.includesLeaders);
      return report;
    }
  }

  /** Runs the warm-up. Returns the capacity, which is measured next unless it is given. */
  private double warmUpCluster(BenchmarkRun run) throws InterruptedException {
    Integer givenCapacity = options.capacityRowsPerSecond;
    if (givenCapacity == null) {
      return runLoadWithSplits(
          run,
          "capacity",
          Schedule.startNow(options.warmup, options.capacityDuration),
          new Pacing(0, options.closedLoopConcurrency));
    }
    if (!options.warmup.isZero()) {
      // Late operations are dropped, so that cold servers leave no backlog for the baseline.
      double operationsPerSecond =
          getOperationsPerSecond(Math.min(1, loadFactor) * givenCapacity, baselineKinds);
      runLoadWithSplits(
          run,
          "warm-up",
          Schedule.startNow(Duration.ZERO, options.warmup),
          new Pacing(operationsPerSecond, options.closedLoopConcurrency, MAX_SEND_DELAY));
    }
    return givenCapacity;
  }

  /** Returns the rows per second. Regions split meanwhile, as they do in the later phases. */
  private double runLoadWithSplits(
      BenchmarkRun run, String phaseName, Schedule schedule, Pacing pacing)
      throws InterruptedException {
    try (TableConnection probeConnection = driver.openConnection(options.tableName)) {
      SplitMonitor monitor = createSplitMonitor(run, probeConnection);
      Future<?> monitoring = run.getThreads().submit(() -> monitor.monitorSplits(schedule));
      double rowsPerSecond =
          run.measureRowsPerSecond(
              phaseName, schedule, createLoad(pacing, fleetOptions.rowsPerSecond, baselineKinds));
      run.getResult("split monitoring", monitoring);
      return rowsPerSecond;
    }
  }

  private SplitMonitor createSplitMonitor(BenchmarkRun run, TableConnection probeConnection) {
    return new SplitMonitor(
        driver, fleetOptions, table, probeConnection, run.getThreads(), Long.MAX_VALUE);
  }

  private void runOverload(BenchmarkRun run, double capacity) throws InterruptedException {
    run.replaceConnections(() -> driver.openConnection(options.tableName, OVERLOAD_TIMEOUT));
    double baselineFactor = Scenario.TARGET_LOAD_SHARE_OF_PEAK * Math.min(1, loadFactor);
    double surgeRowsPerSecond = (loadFactor - baselineFactor) * capacity;
    Load surge = createOpenLoop(surgeRowsPerSecond, baselineKinds, MAX_SEND_DELAY);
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
              Schedule.startNow(options.warmup.dividedBy(6), options.capacityDuration),
              heavy.load);
      var rowCount = new LongAdder();
      runPhases(
          run,
          capacity,
          loadFactor,
          (event, timeline) ->
              heavy.run.startLoad(event, heavy.load, createRowCounter(event, rowCount)).senders());
      double rate = rowCount.doubleValue() / options.getEventSeconds(scenario);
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
    Load reads = createOpenLoop(loadFactor * capacity, Set.of(Kind.READ), Pacing.UNLIMITED_DELAY);
    Duration duration =
        Duration.ofSeconds(
            (long) options.getEventSeconds(scenario) + options.getRecoverySeconds(scenario));
    runPhases(
        run,
        capacity,
        loadFactor,
        (event, timeline) ->
            run.startLoad(Schedule.startAt(event.getStartNanos(), duration), reads, timeline)
                .senders());
  }

  private void runPhases(
      BenchmarkRun run, double capacity, double baselineFactor, ScenarioEvent event)
      throws InterruptedException {
    Report report = run.getReport();
    report.addOptionalCount("offered_rows_per_second", loadFactor * capacity);
    Load load = createOpenLoop(baselineFactor * capacity, baselineKinds, Pacing.UNLIMITED_DELAY);
    try (TableConnection probeConnection = driver.openConnection(options.tableName)) {
      SplitMonitor monitor = createSplitMonitor(run, probeConnection);
      Schedule schedule = Schedule.startUnbounded();
      var timeline = new LoadTimeline(schedule.getStartNanos());
      var phases =
          new ScenarioPhases(
              scenario, options, schedule, timeline, new ResourceTimeline(probe), event);
      var fleet = run.startLoad(schedule, load, timeline);
      List<Future<?>> tasks = new ArrayList<>(fleet.senders());
      tasks.add(run.getThreads().submit(() -> monitor.monitorSplits(schedule)));
      tasks.add(
          run.getThreads()
              .submit(
                  () -> {
                    phases.runPhases();
                    return null;
                  }));
      run.awaitTasks("scenario", tasks, () -> fleet.formatProgress(phases.getPhaseName()));
      phases.addFigures(report, capacity);
      monitor.addFigures(report);
    }
  }

  private Load createOpenLoop(double rowsPerSecond, Set<Kind> kinds, Duration maxSendDelay) {
    double operationsPerSecond = getOperationsPerSecond(rowsPerSecond, kinds);
    int maxInFlightCount = (int) Math.ceil(MAX_IN_FLIGHT_SECONDS * operationsPerSecond);
    return createLoad(
        new Pacing(operationsPerSecond, maxInFlightCount, maxSendDelay), rowsPerSecond, kinds);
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
