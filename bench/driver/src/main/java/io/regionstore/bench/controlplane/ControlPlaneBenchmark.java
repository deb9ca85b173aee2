package io.regionstore.bench.controlplane;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.client.ClientOptions;
import io.regionstore.client.RegionInfo;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.TableDefinition;
import io.regionstore.launcher.LocalCluster;
import io.regionstore.launcher.ProcessQueries;
import io.regionstore.launcher.ProcessStatus;
import io.regionstore.launcher.Role;
import io.regionstore.launcher.Signal;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.LocalPorts;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Loads real masters, coordinators and file servers with the metadata and the commits of a large
 * cluster. It measures the steady state, a handover and a crash of the master, and then compares
 * the master's regions with the servers'.
 */
public final class ControlPlaneBenchmark implements AutoCloseable {
  private static final String TABLE_NAME = "fleet";
  private static final int CONCURRENT_POPULATIONS = 8;
  private static final Duration LISTING_INTERVAL = Duration.ofSeconds(1);

  private final LocalCluster cluster;
  private final ControlPlaneProcesses processes;
  private final ControlPlaneOptions options;
  private final Consumer<String> progressListener;
  private final Measurements measurements = new Measurements();
  private final List<LightServer> servers = new ArrayList<>();
  private final Map<String, Number> figures = new LinkedHashMap<>();
  private final RegionStoreClient client;
  private volatile boolean areListersStopped;

  public ControlPlaneBenchmark(
      LocalCluster cluster, ControlPlaneOptions options, Consumer<String> progressListener) {
    this.cluster = cluster;
    this.options = options;
    this.progressListener = progressListener;
    processes =
        new ControlPlaneProcesses(cluster, options.getRegionCount(), options.getFileCount());
    client = connectClient();
  }

  /** Returns the figures by name. {@code violation_count} is the number of regions that differ. */
  public Map<String, Number> run() throws IOException, InterruptedException {
    replaceProcesses();
    populateTable();
    Duration duration = options.duration;
    invokeOnAll(servers, LightServer::startWorkload);
    for (int index = 0; index < options.listerCount; index++) {
      measurements.requireSuccess(
          CompletableFuture.runAsync(
              this::runLister, task -> Thread.ofPlatform().daemon().start(task)));
    }
    measurePhase("warmup", duration.dividedBy(3));
    measureSteadyState(duration);
    measureFault("handover", findActiveMaster(), Signal.TERM, duration.dividedBy(10));
    measureFault("master_kill", findActiveMaster(), Signal.KILL, duration.dividedBy(10));
    if (options.usesCatalog) {
      ProcessStatus leader =
          processes.listProcesses(Role.COORDINATOR).stream()
              .filter(ProcessQueries::isLeadingCoordinator)
              .findAny()
              .orElseThrow();
      measureFault("coordinator_kill", leader, Signal.KILL, duration.dividedBy(10));
    }
    compareRegions();
    return figures;
  }

  @Override
  public void close() {
    areListersStopped = true;
    client.close();
    servers.forEach(LightServer::close);
  }

  /** Leaves only light servers, and gives the masters and coordinators their heaps. */
  private void replaceProcesses() throws IOException {
    for (Role role : List.of(Role.REGION_SERVER, Role.MASTER, Role.COORDINATOR)) {
      for (ProcessStatus process : processes.listProcesses(role)) {
        cluster.signalProcess(process.name(), Signal.KILL);
        if (role != Role.REGION_SERVER) {
          processes.startProcess(process);
        }
      }
    }
    processes.awaitStandby();
    var sharedMap = new SharedMap();
    List<ProcessStatus> clusterProcesses = cluster.listProcesses();
    for (int index = 0; index < options.processCount; index++) {
      var address =
          new Address(clusterProcesses.getFirst().address().host(), LocalPorts.reservePorts(1));
      servers.add(new LightServer(address, clusterProcesses, options, measurements, sharedMap));
      measurements.requireSuccess(servers.getLast().invoke(LightServer::joinCluster));
    }
    ControlPlaneProcesses.waitUntil(
        "the registration of the light servers",
        () ->
            invokeOnAll(servers, server -> completedFuture(server.isJoined())).stream()
                .allMatch(isJoined -> isJoined));
  }

  private void populateTable() {
    long startNanos = System.nanoTime();
    progressListener.accept("Committing %d files".formatted(options.getFileCount()));
    int shardCount = options.getShardCount();
    client
        .getAdmin()
        .createTable(
            TableDefinition.create(TABLE_NAME).withFamily("reading"),
            IntStream.range(1, shardCount)
                .mapToObj(
                    index ->
                        SyntheticRecords.createKey(Long.MAX_VALUE / shardCount * index)
                            .toByteArray())
                .toList());
    servers.stream()
        .gather(Gatherers.windowFixed(CONCURRENT_POPULATIONS))
        .forEach(group -> invokeOnAll(group, LightServer::populateRegions));
    processes.awaitStandby();
    figures.put(
        "population_seconds", TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos));
    var _ = measurements.takeFigures();
  }

  private void runLister() {
    try (RegionStoreClient lister = connectClient()) {
      while (!areListersStopped) {
        long startNanos = System.nanoTime();
        var _ = lister.getAdmin().listRegions(TABLE_NAME);
        long elapsedNanos = System.nanoTime() - startNanos;
        measurements.listings.recordValue(elapsedNanos);
        LockSupport.parkNanos(LISTING_INTERVAL.toNanos() - elapsedNanos);
      }
    }
  }

  private void measureSteadyState(Duration duration) throws InterruptedException {
    ProcessStatus master = findActiveMaster();
    double idleSeconds = -processes.readMetric(master, "master_loop_idle_seconds_total");
    long startNanos = System.nanoTime();
    measurePhase("steady", duration);
    idleSeconds += processes.readMetric(master, "master_loop_idle_seconds_total");
    if (!findActiveMaster().equals(master) || Double.isNaN(idleSeconds)) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE, master.name() + " has failed without a fault");
    }
    figures.put(
        "steady_loop_busy_percent",
        Math.round(100 * (1 - idleSeconds * 1e9 / (System.nanoTime() - startNanos))));
    progressListener.accept(
        "The master's event loop was %s%% busy".formatted(figures.get("steady_loop_busy_percent")));
  }

  /** The phase lasts until {@code victim} has returned, so it includes a standby's first copy. */
  private void measureFault(String name, ProcessStatus victim, Signal signal, Duration downtime)
      throws IOException, InterruptedException {
    cluster.signalProcess(victim.name(), signal);
    Thread.sleep(downtime);
    long startNanos = System.nanoTime();
    processes.startProcess(victim);
    processes.awaitStandby();
    ControlPlaneProcesses.waitUntil(
        "the return of " + victim.name(),
        () ->
            victim.role() == Role.MASTER
                || ProcessQueries.queryCoordinator(victim).contains("Mode: "));
    figures.put(
        name + "_return_seconds", TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos));
    measurePhase(name, downtime);
  }

  private void measurePhase(String name, Duration duration) throws InterruptedException {
    Thread.sleep(duration);
    Map<String, Number> phaseFigures = measurements.takeFigures();
    progressListener.accept(name + ": " + phaseFigures);
    phaseFigures.forEach((figureName, value) -> figures.put(name + "_" + figureName, value));
  }

  private void compareRegions() {
    record Summary(long regionId, int fileCount) {}
    areListersStopped = true;
    Set<Summary> expected =
        invokeOnAll(servers, LightServer::stopWorkload).stream()
            .flatMap(List::stream)
            .map(record -> new Summary(record.getRegionId(), record.getFilesCount()))
            .collect(Collectors.toSet());
    List<RegionInfo> regions = client.getAdmin().listRegions(TABLE_NAME);
    long matchCount =
        regions.stream()
            .filter(region -> expected.contains(new Summary(region.id(), region.fileCount())))
            .count();
    figures.put("region_count", regions.size());
    figures.put("file_reference_count", regions.stream().mapToLong(RegionInfo::fileCount).sum());
    figures.put("violation_count", expected.size() + regions.size() - 2 * matchCount);
  }

  private ProcessStatus findActiveMaster() {
    return cluster.getProcessStatus(client.getAdmin().getClusterStatus().masterName());
  }

  private RegionStoreClient connectClient() {
    return RegionStoreClient.connect(
        ClientOptions.forSeeds(
                processes.listProcesses(Role.MASTER).stream().map(ProcessStatus::address).toList())
            .withAdminTimeout(Duration.ofMinutes(2)));
  }

  private static <T> List<T> invokeOnAll(
      List<LightServer> targets, Function<LightServer, CompletableFuture<T>> action) {
    return Futures.collectAll(targets.stream().map(server -> server.invoke(action)).toList())
        .join();
  }
}
