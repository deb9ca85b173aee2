package io.regionstore.master.status;

import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.membership.ServerSession;
import io.regionstore.master.store.MetadataRow;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.ClusterStatus;
import io.regionstore.protocol.ServerSummary;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Combines the metadata with the servers' reports into the cluster's status. */
public final class StatusReporter {
  private final MasterTerm term;
  private final MetadataStore store;
  private final MetadataState state;
  private final ServerMonitor monitor;

  public StatusReporter(MetadataStore store, ServerMonitor monitor) {
    this.term = store.getTerm();
    this.store = store;
    this.state = store.getState();
    this.monitor = monitor;
  }

  /** Returns the status, except the fields that concern files. */
  public CompletableFuture<ClusterStatus.Builder> getClusterStatus() {
    return monitor
        .refreshReports()
        .thenCompose(_ -> store.read(this::prepareStatus))
        .thenCompose(term::computeInBackground);
  }

  /** Captures the status. The result visits every region, on any thread. */
  private Supplier<ClusterStatus.Builder> prepareStatus() {
    ClusterStatus.Builder status =
        ClusterStatus.newBuilder()
            .setMasterName(term.getContext().name())
            .setRegionCount(state.getRegionCount());
    monitor
        .listJoinedProcesses()
        .forEach(shards -> status.addRegionServers(summarizeProcess(shards)));
    ServerReports reports = ServerReports.capture(state, monitor);
    Collection<MetadataRow> rows = state.getRows();
    return () ->
        status.setOnlineRegionCount(
            (int)
                rows.stream()
                    .filter(row -> row.hasRegion() && reports.isServed(row.getRegion()))
                    .count());
  }

  private ServerSummary summarizeProcess(List<ServerSession> shards) {
    ServerSession server = shards.getLast();
    return ServerSummary.newBuilder()
        .setName(server.record.getName())
        .setAddress(server.record.getAddress())
        .setRegionCount(
            shards.stream().mapToInt(shard -> state.getOwnedRegions(shard.getId()).size()).sum())
        .setIsDraining(server.isDraining())
        .build();
  }
}
