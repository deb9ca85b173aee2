package io.regionstore.master.status;

import static io.regionstore.protocol.FileReferences.sumSizes;

import io.regionstore.master.membership.RegionLoad;
import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.membership.ServerSession;
import io.regionstore.master.store.MetadataRegion;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.ClusterStatus;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.RegionList;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegionState;
import io.regionstore.protocol.RegionSummary;
import io.regionstore.protocol.ServerSummary;
import io.regionstore.protocol.TableRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Combines the metadata with fresh reports into region listings and the cluster's status. */
public final class StatusReporter {
  private final MasterTerm term;
  private final MetadataStore store;
  private final MetadataState state;
  private final MetadataRegion metadataRegion;
  private final ServerMonitor monitor;

  public StatusReporter(
      MasterTerm term, MetadataStore store, MetadataRegion metadataRegion, ServerMonitor monitor) {
    this.term = term;
    this.store = store;
    this.state = store.getState();
    this.metadataRegion = metadataRegion;
    this.monitor = monitor;
  }

  public CompletableFuture<RegionList> listRegions(TableRequest request) {
    if (request.getTableName().equals(MetadataRegion.SCHEMA.getName())) {
      return store.read(
          () ->
              RegionList.newBuilder()
                  .addRegions(
                      summarizeRecord(metadataRegion.getRecord())
                          .setServerName(term.getContext().name())
                          .setState(RegionState.ONLINE))
                  .build());
    }
    return readWithFreshReports(
            () -> {
              long tableId = state.getTable(request.getTableName()).getSchema().getTableId();
              return state.getTableRegions(tableId).stream().map(this::prepareSummary).toList();
            })
        .thenCompose(
            summaries ->
                term.computeInBackground(
                    () ->
                        RegionList.newBuilder()
                            .addAllRegions(summaries.stream().map(Supplier::get).toList())
                            .build()));
  }

  /** Returns the status, except the fields that concern files. */
  public CompletableFuture<ClusterStatus.Builder> getClusterStatus() {
    return readWithFreshReports(
        () -> {
          ClusterStatus.Builder status =
              ClusterStatus.newBuilder()
                  .setMasterName(term.getContext().name())
                  .setRegionCount(state.getRegionCount());
          for (List<ServerSession> shards : monitor.listJoinedProcesses()) {
            ServerSession server = shards.getLast();
            List<RegionRecord> records =
                shards.stream()
                    .flatMap(shard -> state.getOwnedRegions(shard.getId()).stream())
                    .toList();
            status.addRegionServers(
                ServerSummary.newBuilder()
                    .setName(server.record.getName())
                    .setAddress(server.record.getAddress())
                    .setRegionCount(records.size())
                    .setIsDraining(server.isDraining()));
            long onlineCount = records.stream().filter(monitor::isServed).count();
            status.setOnlineRegionCount(status.getOnlineRegionCount() + (int) onlineCount);
          }
          return status;
        });
  }

  private <T> CompletableFuture<T> readWithFreshReports(Supplier<T> query) {
    return monitor.refreshReports().thenCompose(_ -> store.read(query));
  }

  /** Captures the region's report. The result builds its summary, on any thread. */
  private Supplier<RegionSummary> prepareSummary(RegionRecord record) {
    ServerSession owner = monitor.findSession(record.getOwnerId());
    if (owner == null) {
      return () -> summarizeRecord(record).build();
    }
    String serverName = owner.record.getName();
    RegionLoad load = owner.load.regionsById().get(record.getRegionId());
    return () -> {
      RegionSummary.Builder summary =
          summarizeRecord(record)
              .setServerName(serverName)
              .setState(RegionLoad.getState(record, load));
      if (load != null) {
        summary.setSizeBytes(load.report().getSizeBytes());
      }
      return summary.build();
    };
  }

  private static RegionSummary.Builder summarizeRecord(RegionRecord record) {
    List<FileReference> files = record.getFilesList();
    return RegionSummary.newBuilder()
        .setRegionId(record.getRegionId())
        .setStartKey(record.getStartKey())
        .setEndKey(record.getEndKey())
        .setEpoch(record.getEpoch())
        .setSizeBytes(sumSizes(files))
        .setFileCount(files.size())
        .setReferenceCount((int) files.stream().filter(FileReference::getIsPartial).count());
  }
}
