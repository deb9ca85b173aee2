package io.regionstore.workload;

import io.regionstore.workload.ClusterDriver.ClientGroup;
import io.regionstore.workload.ClusterDriver.GroupLayout;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;

/**
 * Warms one client per vehicle, splits every region, moves half of the daughters, and releases all
 * clients at once. Each writes a reading and reads its history, and both latencies count from the
 * release. A second release, on current caches, shows what the load alone costs.
 */
public final class StampedeBenchmark implements Benchmark {
  private static final int WARMUP_ROUND_COUNT = 5;
  private static final int MAX_WARMING_CLIENT_COUNT = 2000;

  private final ClusterDriver driver;
  private final StampedeOptions options;
  private final ProgressListener listener;
  private final CheckedTable table;

  public StampedeBenchmark(
      ClusterDriver driver, StampedeOptions options, ProgressListener listener) {
    this.driver = driver;
    this.options = options;
    this.listener = listener;
    table =
        new CheckedTable(
            options.vehicleCount, new TelemetryFormat(options.seed, options.partition));
  }

  @Override
  public Report run() throws InterruptedException {
    try (BenchmarkRun run = new BenchmarkRun(driver, options, table, listener)) {
      Report report = run.getReport();
      report.addText("workload", "stampede");
      report.addCount("client_count", options.vehicleCount);
      run.createPreloadedFleetTable(options.regionCount, /* rowsPerVehicle= */ 1);
      try (ClientGroup warmClients = openClients()) {
        for (int round = 1; round <= WARMUP_ROUND_COUNT; round++) {
          listener.printProgress("warm-up round " + round);
          releaseClients(warmClients, MAX_WARMING_CLIENT_COUNT, "warmup", new Report());
        }
        listener.printProgress("splitting and moving");
        SplitStorm storm = new SplitStorm(driver, options.tableName, table);
        storm.splitAllRegions();
        storm.addFigures(report);
        if (options.hasColdCaches) {
          try (ClientGroup coldClients = openClients()) {
            measureReleases(coldClients, report);
          }
        } else {
          measureReleases(warmClients, report);
        }
      }
      return run.auditTable();
    }
  }

  private ClientGroup openClients() {
    return driver.openClientGroup(
        options.tableName,
        new GroupLayout(
            options.vehicleCount,
            options.clientCount,
            options.hasOwnSockets,
            !options.disablesDefences));
  }

  private void measureReleases(ClientGroup clients, Report report) {
    listener.printProgress("releasing the clients");
    releaseClients(clients, options.vehicleCount, "stampede", report);
    releaseClients(clients, options.vehicleCount, "second", report);
  }

  private void releaseClients(
      ClientGroup clients, int maxActiveCount, String phaseName, Report report) {
    Latencies writes = new Latencies();
    Latencies reads = new Latencies();
    Semaphore permits = new Semaphore(maxActiveCount);
    long releaseNanos = System.nanoTime();
    List<CompletableFuture<Reply>> replies =
        IntStream.range(0, options.vehicleCount)
            .mapToObj(
                vehicle -> {
                  TableConnection connection = clients.getConnections().get(vehicle);
                  permits.acquireUninterruptibly();
                  return recordOutcome(
                          table.writeRows(connection, table.getLedger().allocatePending(vehicle)),
                          writes,
                          releaseNanos)
                      .thenCompose(
                          written ->
                              recordOutcome(
                                  FleetOperations.readHistory(table, connection, vehicle, 1),
                                  reads,
                                  releaseNanos))
                      .whenComplete((reply, error) -> permits.release());
                })
            .toList();
    // The responses are checked after the last has arrived, so that checking delays none of them.
    replies.stream().map(CompletableFuture::join).toList().stream()
        .map(Reply::verification)
        .filter(Objects::nonNull)
        .forEach(Runnable::run);
    writes.addPercentiles(report, phaseName + "_write");
    reads.addPercentiles(report, phaseName + "_read");
    report.addCount(
        phaseName + "_failed_count", writes.getFailureCount() + reads.getFailureCount());
    clients
        .takeCallCounts()
        .forEach((kind, count) -> report.addCount(phaseName + "_" + kind + "_count", count));
  }

  /** Returns the reply, or an empty one after a failure. */
  private static CompletableFuture<Reply> recordOutcome(
      CompletableFuture<Reply> operation, Latencies latencies, long releaseNanos) {
    return operation.handle(
        (reply, error) -> {
          if (error != null) {
            latencies.recordFailure();
            return new Reply(0, null);
          }
          latencies.recordSuccess(System.nanoTime() - releaseNanos, reply.rowCount());
          return reply;
        });
  }
}
