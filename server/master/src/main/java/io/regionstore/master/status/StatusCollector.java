package io.regionstore.master.status;

import io.regionstore.fileservice.FileHealthReport;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.fileservice.repair.FileRepairer;
import io.regionstore.master.clock.ClusterClock;
import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.membership.ServerSession;
import io.regionstore.master.recovery.SplitResolver;
import io.regionstore.master.replication.ReplicationMonitor;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.TableRecord;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.HotKey;
import io.regionstore.protocol.RequestReport;
import io.regionstore.protocol.SlowRequest;
import io.regionstore.protocol.SplitReport;
import io.regionstore.protocol.SplitStep;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Keeps the history of splits, and takes snapshots for monitoring. It changes no metadata. */
public final class StatusCollector {
  private static final int MAX_FINISHED_SPLIT_COUNT = 2_000;
  private static final Duration MIN_INVENTORY_INTERVAL = Duration.ofSeconds(5);
  private static final Duration INVENTORY_INTERVAL_PER_FILE = Duration.ofNanos(100_000);

  /** A snapshot has the previous inventory if the next one takes longer than this. */
  private static final Duration INVENTORY_TIMEOUT = Duration.ofSeconds(1);

  private record FinishedSplit(String serverName, SplitReport report, long reportNanos) {}

  private record SplitId(long serverId, long number) {}

  private final MasterTerm term;
  private final MetadataState state;
  private final ServerMonitor monitor;
  private final ClusterClock clock;
  private final SplitResolver splitResolver;
  private final FileServiceClient fileService;
  private final FileRepairer repairer;
  private final ReplicationMonitor replications;
  private final LinkedHashMap<SplitId, FinishedSplit> finishedSplits = new LinkedHashMap<>();
  private Optional<FileHealthReport> fileHealth = Optional.empty();
  private CompletableFuture<Void> inventory = Futures.completedVoid();
  private long nextInventoryNanos;
  private Consumer<ServerActivity> activityListener = _ -> {};

  public StatusCollector(
      MasterTerm term,
      MetadataState state,
      ServerMonitor monitor,
      ClusterClock clock,
      SplitResolver splitResolver,
      FileServiceClient fileService,
      FileRepairer repairer,
      ReplicationMonitor replications) {
    this.term = term;
    this.replications = replications;
    this.state = state;
    this.monitor = monitor;
    this.clock = clock;
    this.splitResolver = splitResolver;
    this.fileService = fileService;
    this.repairer = repairer;
    nextInventoryNanos = term.getNowNanos();
    monitor.addReportListener(this::recordReport);
  }

  public void setActivityListener(Consumer<ServerActivity> listener) {
    activityListener = listener;
  }

  public CompletableFuture<ClusterStatusView> takeSnapshot() {
    return collectInventoryIfDue().thenApply(_ -> createSnapshot());
  }

  private CompletableFuture<?> collectInventoryIfDue() {
    if (!inventory.isDone() || term.getNowNanos() - nextInventoryNanos < 0) {
      return Futures.completedVoid();
    }
    inventory =
        repairer
            .checkHealth()
            .thenApply(Optional::of)
            .exceptionally(_ -> Optional.empty())
            .thenAccept(
                report -> {
                  fileHealth = report;
                  int fileCount = report.map(FileHealthReport::fileCount).orElse(0);
                  nextInventoryNanos =
                      term.getNowNanos()
                          + MIN_INVENTORY_INTERVAL
                              .plus(INVENTORY_INTERVAL_PER_FILE.multipliedBy(fileCount))
                              .toNanos();
                });
    return CompletableFuture.anyOf(inventory, Futures.sleep(term.getLoop(), INVENTORY_TIMEOUT));
  }

  private ClusterStatusView createSnapshot() {
    return new ClusterStatusView(
        term.getNumber(),
        state.getTables().stream()
            .map(TableRecord::getSchema)
            .map(
                schema ->
                    new ClusterStatusView.Table(schema, state.getTableRegions(schema.getTableId())))
            .toList(),
        monitor.listJoinedProcesses().stream().map(StatusCollector::describeProcess).toList(),
        listSplits(),
        splitResolver.getOldestAge(),
        state.getGarbageCount(),
        fileService.listFileServers(),
        fileHealth,
        monitor.getGrowthRestriction(),
        clock.listWarnings(),
        replications.describeReplications());
  }

  private static ClusterStatusView.Server describeProcess(List<ServerSession> shards) {
    return new ClusterStatusView.Server(
        shards.getLast().record.getName(),
        shards.getLast().record.getAddress(),
        shards.getLast().isDraining(),
        Collections.max(shards.stream().map(ServerSession::getLogStall).toList()),
        shards.stream()
            .collect(Collectors.toMap(ServerSession::getId, shard -> shard.load.regionsById())));
  }

  private List<ClusterStatusView.Split> listSplits() {
    var splits = new ArrayList<ClusterStatusView.Split>();
    for (ServerSession server : monitor.listJoinedServers()) {
      server.splits.stream()
          .filter(report -> !isFinished(report))
          .forEach(
              report ->
                  splits.add(
                      new ClusterStatusView.Split(server.record.getName(), report, Duration.ZERO)));
    }
    long nowNanos = term.getNowNanos();
    for (FinishedSplit split : finishedSplits.reversed().values()) {
      splits.add(
          new ClusterStatusView.Split(
              split.serverName(),
              split.report(),
              Duration.ofNanos(nowNanos - split.reportNanos())));
    }
    return splits;
  }

  private void recordReport(ServerSession server) {
    var newSplits = new ArrayList<SplitReport>();
    for (SplitReport report : server.splits) {
      var splitId = new SplitId(server.getId(), report.getNumber());
      if (isFinished(report) && !finishedSplits.containsKey(splitId)) {
        finishedSplits.put(
            splitId, new FinishedSplit(server.record.getName(), report, term.getNowNanos()));
        newSplits.add(report);
      }
    }
    activityListener.accept(
        new ServerActivity(
            term.getNumber(),
            server.record.getName(),
            server.requests,
            newSplits,
            collectTableNames(server.requests)));
    while (finishedSplits.size() > MAX_FINISHED_SPLIT_COUNT) {
      finishedSplits.pollFirstEntry();
    }
  }

  private Map<Long, String> collectTableNames(RequestReport report) {
    return Stream.concat(
            report.getHotKeysList().stream().map(HotKey::getTableId),
            report.getSlowRequestsList().stream().map(SlowRequest::getTableId))
        .distinct()
        .filter(state::hasTable)
        .map(state::getTableById)
        .map(TableRecord::getSchema)
        .collect(Collectors.toMap(TableSchema::getTableId, TableSchema::getName));
  }

  private static boolean isFinished(SplitReport report) {
    return report.getStep() == SplitStep.COMMITTED || report.getStep() == SplitStep.ABORTED;
  }
}
