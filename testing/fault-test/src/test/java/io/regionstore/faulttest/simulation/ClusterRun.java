package io.regionstore.faulttest.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncAdmin;
import io.regionstore.client.AsyncTable;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.history.Event;
import io.regionstore.faulttest.history.History;
import io.regionstore.faulttest.history.HistoryChecker;
import io.regionstore.faulttest.history.Verdict;
import io.regionstore.faulttest.history.Workload;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** One seeded run: a cluster under load, a scenario's faults, and then every check. */
final class ClusterRun {
  private static final int CLIENT_COUNT = 3;
  private static final int ERASURE_CODING_SERVER_COUNT = 10;
  private static final int MAX_SHARD_COUNT = 3;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final Duration CLOCK_CORRECTION_TIME = Duration.ofSeconds(7);
  private static final Workload.Options WORKLOAD_OPTIONS =
      new Workload.Options("history", 200, Duration.ofMillis(25), Duration.ofMillis(250));

  /**
   * Findings of the cluster's own check that only describe an outage. A scenario may cause one, and
   * the {@link GarbageInspector} requires them to end.
   */
  private static final Pattern OUTAGE_FINDING =
      Pattern.compile("has no intact replica|has had no serving owner|has been in transition");

  /** What a run did. Equal seeds give equal results. */
  record Result(
      int faultCount, int splitCount, int mergeCount, long operationCount, long traceHash) {}

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final History history;
  private final Workload workload;
  private final List<SimulatedProcess> clientProcesses = new ArrayList<>();
  private final List<LargeValueWorkload> largeValueWorkloads = new ArrayList<>();
  private final List<ChangeStreamWorkload> changeStreamWorkloads = new ArrayList<>();
  private final List<ReplicationWorkload> replicationWorkloads = new ArrayList<>();
  private final Environment adminEnvironment;
  private final RegionStoreClient adminClient;
  private BiConsumer<Node, Failpoint> failpointListener = (_, _) -> {};
  private FaultInjector faults;
  private int splitCount;
  private int mergeCount;
  private boolean isScenarioOver;

  private ClusterRun(Simulation simulation, Map<String, String> fixedSettings) {
    this.simulation = simulation;
    var settings = new HashMap<>(fixedSettings);
    int shardCount = new SplittableRandom(~simulation.getSeed()).nextInt(1, MAX_SHARD_COUNT + 1);
    settings.putIfAbsent(RegionSettings.SHARD_COUNT.key(), Integer.toString(shardCount));
    this.cluster =
        settings.containsKey(FileServiceSettings.ERASURE_CODING_AGE.key())
            ? new SimulatedCluster(simulation, settings, ERASURE_CODING_SERVER_COUNT)
            : new SimulatedCluster(simulation, settings);
    this.history = new History(simulation::getNowNanos);
    this.workload = new Workload(WORKLOAD_OPTIONS, history);
    SimulatedProcess adminProcess = startClientProcess("admin");
    this.adminEnvironment = adminProcess.getContext().environment();
    this.adminClient = cluster.createClient(adminProcess);
  }

  /** Runs {@code scenario}, which injects faults and advances the time, on a loaded cluster. */
  static Result runScenario(
      long seed, Map<String, String> fixedSettings, Consumer<ClusterRun> scenario) {
    var simulation = new Simulation(seed);
    return LogCapture.callWithCapture(
        simulation, () -> new ClusterRun(simulation, fixedSettings).execute(scenario));
  }

  Simulation getSimulation() {
    return simulation;
  }

  SimulatedCluster getCluster() {
    return cluster;
  }

  FaultInjector getFaults() {
    return faults;
  }

  /** Returns the row operations that have ended and took at least {@code minDuration}. */
  List<Event.RowOperation> listSlowOperations(Duration minDuration) {
    return History.selectEvents(history.getEvents(), Event.RowOperation.class).stream()
        .filter(operation -> operation.time().getDurationNanos() >= minDuration.toNanos())
        .toList();
  }

  /** Returns a task that scans the whole table, through a client that does nothing else. */
  Runnable createAuditor() {
    SimulatedProcess process = cluster.startClientProcess("auditor");
    RegionStoreClient client = cluster.createClient(process);
    return () ->
        simulation.await(workload.auditTable(process.getContext().environment(), client), TIMEOUT);
  }

  /** Returns the server of the region at which a forward scan of the table starts. */
  Node findOwnerOfFirstRegion() {
    String serverName =
        simulation
            .await(adminClient.getAsyncAdmin().listRegions(WORKLOAD_OPTIONS.tableName()), TIMEOUT)
            .getFirst()
            .serverName();
    return cluster.findNode(serverName).orElseThrow();
  }

  /** Returns the processes of the workload. */
  List<SimulatedProcess> getClientProcesses() {
    return clientProcesses;
  }

  /** Adds a table of large values, which the workload's processes write until the scenario ends. */
  void startLargeValues() {
    simulation.await(adminClient.getAsyncAdmin().createTable(LargeValueWorkload.TABLE), TIMEOUT);
    for (SimulatedProcess process : clientProcesses) {
      AsyncTable table =
          cluster.createClient(process).getAsyncTable(LargeValueWorkload.TABLE.name());
      largeValueWorkloads.add(
          new LargeValueWorkload(simulation, table, process.getName(), history));
    }
    largeValueWorkloads.forEach(LargeValueWorkload::runLoop);
  }

  /** Adds a table with a change stream, its writers and its consumers. */
  void startChangeStream() {
    changeStreamWorkloads.add(new ChangeStreamWorkload(cluster, clientProcesses));
  }

  /** Adds a table with a replica in a second cluster. */
  void startReplication() {
    replicationWorkloads.add(new ReplicationWorkload(cluster));
  }

  /** Adds snapshots, clones and undrops of the workload's table. */
  void startSnapshots() {
    workload.startSnapshots(adminEnvironment, adminClient, Duration.ofMillis(500));
  }

  /** Runs {@code scenario} with every clock wrong by {@code offset}, and then ends all faults. */
  void runWithWrongClocks(Duration offset, Runnable scenario) {
    long startNanos = history.getNanos();
    cluster.getNodes().forEach(node -> node.setClockOffset(offset));
    scenario.run();
    failpointListener = (_, _) -> {};
    faults.stop();
    // The rows now have timestamps from the wrong clocks, so only a further step expires them.
    Duration maxOffset = offset.multipliedBy(2);
    cluster.getNodes().forEach(node -> node.setClockOffset(maxOffset));
    simulation.runFor(Duration.ofSeconds(3));
    cluster.healAll();
    simulation.runFor(CLOCK_CORRECTION_TIME);
    // The scenario's own clock faults can have the other direction.
    long offsetMicros = TimeUnit.MICROSECONDS.convert(maxOffset.abs());
    history.add(
        new Event.WrongClocks(history.measureSince(startNanos), -offsetMicros, offsetMicros));
  }

  void setFailpointListener(BiConsumer<Node, Failpoint> listener) {
    failpointListener = listener;
  }

  private Result execute(Consumer<ClusterRun> scenario) {
    startLoad();
    faults = new FaultInjector(cluster, clientProcesses, history);
    simulation.runFor(Duration.ofMillis(300));
    scenario.accept(this);
    isScenarioOver = true;
    faults.stop();
    CompletableFuture<Void> workloadEnd = workload.stop();
    var changeStreamEnds = changeStreamWorkloads.stream().map(ChangeStreamWorkload::stop).toList();
    var replicationEnds = replicationWorkloads.stream().map(ReplicationWorkload::stop).toList();
    var largeValueEnds = largeValueWorkloads.stream().map(LargeValueWorkload::stop).toList();
    awaitSettled();
    simulation.await(workloadEnd, TIMEOUT);
    simulation.await(Futures.awaitAll(largeValueEnds), TIMEOUT);
    simulation.await(Futures.awaitAll(changeStreamEnds), TIMEOUT);
    simulation.await(Futures.awaitAll(replicationEnds), TIMEOUT);
    new GarbageInspector(cluster).awaitGarbageDrained();

    // The audit reads what is on the disks after all deletions, and nothing from any memory.
    cluster.getNodes().forEach(Node::losePower);
    cluster.healAll();
    awaitSettled();
    simulation.await(workload.auditTable(adminEnvironment, adminClient), TIMEOUT);
    largeValueWorkloads.forEach(largeValues -> simulation.await(largeValues.auditRows(), TIMEOUT));
    changeStreamWorkloads.forEach(ChangeStreamWorkload::auditStream);
    replicationWorkloads.forEach(replication -> checkHistory(replication.auditReplica()));
    Verdict verdict = checkHistory(history.getEvents());
    return new Result(
        faults.getInjectedCount(),
        splitCount,
        mergeCount,
        verdict.acknowledgedCount(),
        simulation.getTraceHash());
  }

  private Verdict checkHistory(List<Event> events) {
    Verdict verdict =
        HistoryChecker.checkHistory(
            events.stream().map(ClusterRun::removeOutageFindings).toList(), cluster.getSettings());
    assertThat(verdict.violations()).isEmpty();
    return verdict;
  }

  private void startLoad() {
    simulation.setFailpointListener(this::handleFailpoint);
    TableDefinition table =
        workload.defineTable().withMaxRegionSize(cluster.choose(16 << 10, 1 << 20));
    simulation.await(adminClient.getAsyncAdmin().createTable(table, List.of()), TIMEOUT);
    simulation.await(
        adminClient.getAsyncAdmin().createTable(workload.defineExpiryTable()), TIMEOUT);
    for (int index = 1; index <= CLIENT_COUNT; index++) {
      SimulatedProcess process = startClientProcess("client-" + index);
      workload.startClient(process.getContext().environment(), cluster.createClient(process));
    }
    workload.startAdmin(adminEnvironment, adminClient);
    workload.startExpiryChecks(adminEnvironment, adminClient);
    cycleTemporaryTable(1);
  }

  private void handleFailpoint(SimulatedProcess process, Failpoint failpoint) {
    if (failpoint == Failpoint.SPLIT_COMMITTED) {
      splitCount++;
    } else if (failpoint == Failpoint.MERGE_COMMITTED) {
      mergeCount++;
    }
    if (!isScenarioOver) {
      cluster
          .findNode(process.getName())
          .ifPresent(node -> failpointListener.accept(node, failpoint));
    }
  }

  /** Creates, writes, flushes and drops other tables, which must leave no garbage behind. */
  private void cycleTemporaryTable(int index) {
    if (isScenarioOver) {
      return;
    }
    AsyncAdmin admin = adminClient.getAsyncAdmin();
    String name = "temporary-" + index;
    Runnable scheduleNextCycle =
        () -> simulation.schedule(Duration.ofSeconds(2), () -> cycleTemporaryTable(index + 1));
    Futures.handleOutcome(
        admin
            .createTable(TableDefinition.create(name).withFamily("f"), List.of(new byte[] {'m'}))
            .thenCompose(_ -> adminClient.getAsyncTable(name).put("a", "f", "q", "flushed"))
            .thenCompose(_ -> admin.flushTable(name))
            .thenCompose(_ -> adminClient.getAsyncTable(name).put("z", "f", "q", "logged"))
            .thenCompose(_ -> admin.dropTable(name)),
        _ -> scheduleNextCycle.run(),
        failure -> {
          if (!Futures.isTransient(failure)) {
            history.addAnomaly("a call on table " + name + " failed with " + failure);
          }
          scheduleNextCycle.run();
        });
  }

  /** Records the time until the cluster has settled, which the history checker limits to 30 s. */
  private void awaitSettled() {
    assertThat(simulation.await(workload.awaitSettled(adminEnvironment, adminClient), TIMEOUT))
        .as("the cluster has settled")
        .isTrue();
  }

  private SimulatedProcess startClientProcess(String name) {
    SimulatedProcess process = cluster.startClientProcess(name);
    clientProcesses.add(process);
    return process;
  }

  private static Event removeOutageFindings(Event event) {
    return event instanceof Event.ClusterCheck(var time, var violations)
        ? new Event.ClusterCheck(
            time, violations.stream().filter(OUTAGE_FINDING.asPredicate().negate()).toList())
        : event;
  }
}
