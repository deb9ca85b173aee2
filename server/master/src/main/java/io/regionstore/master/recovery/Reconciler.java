package io.regionstore.master.recovery;

import static java.util.Objects.requireNonNull;

import io.regionstore.log.LogService;
import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.membership.ServerSession;
import io.regionstore.master.store.MetadataRow;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.RowChange;
import io.regionstore.master.term.AgeTracker;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.OpenRegionsRequest;
import io.regionstore.protocol.RedoPoint;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Asks each live server to open the regions that it owns and does not host. It keeps no state that
 * a new master would need. A new table triggers it at once, and every report triggers it again,
 * which repairs any lost message. {@link ServerRecovery} handles the regions of a dead server.
 */
public final class Reconciler {
  /**
   * Bounds a takeover and a request to open, each of which is one turn of an event loop. A new
   * owner reads the log once per batch, so an ordinary server's regions must fit into one.
   */
  private static final int MAX_REGIONS_PER_BATCH = 4096;

  private static final long MAX_BYTES_PER_BATCH = 4 << 20;

  private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(30);

  private final MasterTerm term;
  private final MetadataStore store;
  private final MetadataState state;
  private final ServerMonitor monitor;
  private final LogService logService;

  /** For each server, the regions that it owned and did not serve at its last report. */
  private final Map<Long, AgeTracker> unservedAgesByServerId = new HashMap<>();

  private final RegionOutages outages = new RegionOutages();

  /** For each server, its last failure to open regions, until it serves all that it owns. */
  private final Map<Long, String> openFailuresByServerId = new HashMap<>();

  public Reconciler(
      MasterTerm term, MetadataStore store, ServerMonitor monitor, LogService logService) {
    this.term = term;
    this.store = store;
    this.state = store.getState();
    this.monitor = monitor;
    this.logService = logService;
  }

  public void start() {
    store.addListener(this::processChanges);
    monitor.addReportListener(this::processReport);
    Collection<MetadataRow> rows = state.getRows();
    term.runInBackground(
        term.computeInBackground(() -> hasSeveralUnclaimedBatches(rows))
            .thenAccept(
                isBulkTakeover -> {
                  if (isBulkTakeover) {
                    monitor.getReplayPeriod().recordBulkTakeover();
                  }
                }),
        "finding unclaimed regions");
  }

  /** Returns whether an earlier term has left an owner in the middle of a bulk takeover. */
  private static boolean hasSeveralUnclaimedBatches(Collection<MetadataRow> rows) {
    return rows.stream()
        .map(MetadataRow::getRegion)
        .filter(Reconciler::awaitsClaim)
        .collect(Collectors.groupingBy(RegionRecord::getOwnerId))
        .values()
        .stream()
        .anyMatch(Reconciler::needsSeveralBatches);
  }

  private static boolean awaitsClaim(RegionRecord record) {
    return needsReplay(record) && !RecordTransitions.isOpenedByOwner(record);
  }

  /** Makes one attempt to have the owners of {@code records}, which are durable, serve them. */
  public CompletableFuture<Void> openRegions(Collection<RegionRecord> records) {
    var recordsByOwnerId = new TreeMap<Long, List<RegionRecord>>();
    for (RegionRecord record : records) {
      recordsByOwnerId.computeIfAbsent(record.getOwnerId(), _ -> new ArrayList<>()).add(record);
    }
    return Futures.awaitAll(recordsByOwnerId.values().stream().map(this::openInBatches).toList());
  }

  /** Sends {@code records}, which have one owner, a batch at a time. */
  private CompletableFuture<Void> openInBatches(List<RegionRecord> records) {
    if (records.isEmpty()) {
      return Futures.completedVoid();
    }
    List<RegionRecord> batch = selectFirstBatch(records);
    OpenRegionsRequest.Builder request =
        OpenRegionsRequest.newBuilder().setServerId(batch.getFirst().getOwnerId());
    // The owners of a dropped table may have truncated their logs.
    batch.stream()
        .filter(record -> state.hasTable(record.getTableId()))
        .forEach(request::addRecords);
    batch.stream()
        .map(RegionRecord::getTableId)
        .distinct()
        .forEach(
            tableId -> request.putMinSchemaVersions(tableId, monitor.getSchemaVersion(tableId)));
    batch.stream()
        .flatMap(record -> record.getRedoPointsList().stream())
        .map(RedoPoint::getLogId)
        .distinct()
        .forEach(logId -> logService.exportFencedLog(logId).ifPresent(request::addFencedLogs));
    CompletableFuture<?> opening =
        request.getRecordsCount() == 0 ? Futures.completedVoid() : sendOpenRequest(request.build());
    return opening.thenCompose(_ -> openInBatches(records.subList(batch.size(), records.size())));
  }

  static boolean needsSeveralBatches(Collection<RegionRecord> records) {
    return selectFirstBatch(records).size() < records.size();
  }

  public static List<RegionRecord> selectFirstBatch(Collection<RegionRecord> records) {
    var batch = new ArrayList<RegionRecord>();
    long batchBytes = 0;
    for (RegionRecord record : records) {
      if (batch.size() == MAX_REGIONS_PER_BATCH || batchBytes >= MAX_BYTES_PER_BATCH) {
        break;
      }
      batch.add(record);
      batchBytes += record.getSerializedSize();
    }
    return batch;
  }

  /**
   * Returns how long the present and earlier owners of {@code record} have not served it. Its owner
   * has been dead or stalled for {@code ownerOutage}, if that is present.
   */
  Duration getUnservedDuration(RegionRecord record, Optional<Duration> ownerOutage) {
    if (ownerOutage.isEmpty() && !outages.getUnservedRegionIds().contains(record.getRegionId())) {
      return Duration.ZERO;
    }
    long nowNanos = term.getNowNanos();
    long sinceNanos = nowNanos - ownerOutage.orElse(Duration.ZERO).toNanos();
    return Duration.ofNanos(nowNanos - outages.computeStartNanos(record.getRegionId(), sinceNanos));
  }

  /** Counts {@code ownerOutage} toward {@link #getUnservedDuration} until the region serves. */
  void recordOutage(RegionRecord record, Optional<Duration> ownerOutage) {
    outages.beginOutage(
        record.getRegionId(), term.getNowNanos() - ownerOutage.orElse(Duration.ZERO).toNanos());
  }

  Set<Long> listOwnersOfUnservedRegions() {
    return outages.getUnservedRegionIds().stream()
        .flatMap(regionId -> Stream.ofNullable(state.findRegion(regionId)))
        .map(RegionRecord::getOwnerId)
        .collect(Collectors.toSet());
  }

  Map<Long, String> getOpenFailuresByServerId() {
    return Map.copyOf(openFailuresByServerId);
  }

  private CompletableFuture<Empty> sendOpenRequest(OpenRegionsRequest request) {
    CompletableFuture<Empty> opening =
        monitor.callServer(
            request.getServerId(), ClusterMethods.OPEN_REGIONS, request, OPEN_TIMEOUT);
    return opening.whenComplete(
        (response, failure) -> {
          if (failure != null && state.findServer(request.getServerId()) != null) {
            openFailuresByServerId.put(
                request.getServerId(),
                "the owner last failed to open regions with: "
                    + Futures.unwrap(failure).getMessage());
          }
          if (failure != null && Futures.isTransient(failure)) {
            monitor.requestReport(request.getServerId());
          }
        });
  }

  private void processChanges(List<RowChange> changes) {
    var createdRecords = new ArrayList<RegionRecord>();
    for (RowChange change : changes) {
      if (change.oldRow().hasRegion() && change.newRow().getRegion().getOwnerId() == 0) {
        outages.removeRegion(change.oldRow().getRegion().getRegionId());
      }
      if (change.oldRow().hasServer()) {
        unservedAgesByServerId.remove(change.oldRow().getServer().getServerId());
        openFailuresByServerId.remove(change.oldRow().getServer().getServerId());
      } else if (change.isAssignment() && !change.oldRow().hasRegion()) {
        createdRecords.add(change.newRow().getRegion());
      } else if (awaitsClaim(change.oldRow().getRegion())
          && !awaitsClaim(change.newRow().getRegion())) {
        monitor.getReplayPeriod().recordClaim();
      }
    }
    term.runInBackground(openRegions(createdRecords), "opening regions");
  }

  private static boolean needsReplay(RegionRecord record) {
    return record.getRedoPointsList().stream()
        .anyMatch(redoPoint -> redoPoint.getLogId() != record.getOwnerId());
  }

  private void processReport(ServerSession server) {
    List<RegionRecord> unservedRecords =
        state.getOwnedRegionIds(server.getId()).stream()
            .filter(regionId -> !server.load.isServing(regionId))
            .map(regionId -> requireNonNull(state.findRegion(regionId)))
            .toList();
    if (unservedRecords.isEmpty()) {
      openFailuresByServerId.remove(server.getId());
    }
    if (unservedRecords.stream().anyMatch(Reconciler::needsReplay)) {
      monitor.getReplayPeriod().recordRunningReplay();
    }
    long nowNanos = term.getNowNanos();
    outages.removeExpiredOutages(nowNanos);
    // A region that opens on a server with a stalled log still takes no write.
    if (monitor.isStalled(server)) {
      long sinceNanos = nowNanos - server.getLogStall().toNanos();
      state
          .getOwnedRegionIds(server.getId())
          .forEach(id -> outages.recordStall(id, sinceNanos, nowNanos));
    } else if (!outages.getUnservedRegionIds().isEmpty()) {
      state.getOwnedRegionIds(server.getId()).stream()
          .filter(server.load::isServing)
          .forEach(regionId -> outages.endOutage(regionId, nowNanos));
    }
    unservedRecords.forEach(record -> outages.beginOutage(record.getRegionId(), nowNanos));
    AgeTracker ages =
        unservedAgesByServerId.computeIfAbsent(server.getId(), id -> new AgeTracker());
    ages.setPresentIds(unservedRecords.stream().map(RegionRecord::getRegionId).toList(), nowNanos);
    // One report can predate a split whose daughters the server has opened since.
    List<RegionRecord> absentRecords =
        unservedRecords.stream()
            .filter(record -> !server.load.regionsById().containsKey(record.getRegionId()))
            .filter(
                record ->
                    !RecordTransitions.isOpenedByOwner(record)
                        || ages.getAge(record.getRegionId(), nowNanos).isPositive())
            .toList();
    if (!absentRecords.isEmpty()) {
      term.runInBackground(
          store.awaitDurable().thenCompose(_ -> openRegions(absentRecords)), "opening regions");
    }
  }
}
