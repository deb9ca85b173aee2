package io.regionstore.master;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.log.LogService;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.OpenRegionsRequest;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes every region record served: it gives a dead owner's regions to live servers, and asks a
 * live owner to open what it does not host. It keeps no state that a new master would need. Durable
 * changes trigger it at once, and every report triggers it again, which repairs any lost message.
 */
final class Reconciler {
  private static final Logger LOGGER = LoggerFactory.getLogger(Reconciler.class);

  private static final int MIN_WARM_SERVERS_PER_LOG = 2;

  /**
   * While fewer servers are alive than have died, recovery waits this long for the next to join.
   */
  private static final Duration JOIN_QUIET_PERIOD = Duration.ofMillis(1500);

  /** Keeps a round short after a restart of the cluster, so that the master stays responsive. */
  private static final int MAX_TAKEOVERS_PER_ROUND = 1000;

  /**
   * Bounds a takeover and a request to open, each of which is one turn of an event loop. A new
   * owner reads the log once per batch, so an ordinary server's regions must fit into one.
   */
  private static final int MAX_REGIONS_PER_BATCH = 4096;

  private static final long MAX_BYTES_PER_BATCH = 4 << 20;

  private static final Duration MAX_JOIN_WAIT = Duration.ofSeconds(10);
  private static final Duration FENCE_WARNING_INTERVAL = Duration.ofSeconds(5);
  private static final Duration FENCE_RETRY_DELAY = Duration.ofMillis(500);
  private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(30);

  private final MasterTerm term;
  private final MetadataStore store;
  private final MetadataState state;
  private final ServerMonitor monitor;
  private final LogService logService;
  private final TakeoverPlacement placement;
  private final Map<Long, Recovery> recoveriesByOwnerId = new TreeMap<>();

  /** For each server, the regions that it owned and did not serve at its last report. */
  private final Map<Long, AgeTracker> unservedAgesByServerId = new HashMap<>();

  private boolean isRecoveryScheduled;

  /** The most owners that were dead together since there last was none. */
  private int peakDeadOwnerCount;

  Reconciler(MasterTerm term, MetadataStore store, ServerMonitor monitor, LogService logService) {
    this.term = term;
    this.store = store;
    this.state = store.getState();
    this.monitor = monitor;
    this.logService = logService;
    placement = new TakeoverPlacement(state);
  }

  void start() {
    store.addListener(this::processChanges);
    monitor.addReportListener(this::processReport);
    term.runPeriodically(term.getSetting(MasterSettings.HEARTBEAT_INTERVAL), this::recoverRegions);
  }

  /** Makes one attempt to have the owners of {@code records}, which are durable, serve them. */
  CompletableFuture<Void> openRegions(Collection<RegionRecord> records) {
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
    CompletableFuture<?> opening =
        request.getRecordsCount() == 0 ? Futures.completedVoid() : sendOpenRequest(request.build());
    return opening.thenCompose(_ -> openInBatches(records.subList(batch.size(), records.size())));
  }

  private static List<RegionRecord> selectFirstBatch(Collection<RegionRecord> records) {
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

  /** Returns the regions that have gone unserved for longer than {@code minDuration}. */
  List<RegionRecord> listUnservedRegions(Duration minDuration) {
    long nowNanos = term.getNowNanos();
    var records = new ArrayList<RegionRecord>();
    for (long ownerId : state.getOwnerIds()) {
      Recovery recovery = recoveriesByOwnerId.get(ownerId);
      AgeTracker unservedAges = unservedAgesByServerId.getOrDefault(ownerId, new AgeTracker());
      for (RegionRecord record : state.getOwnedRegions(ownerId)) {
        Duration duration =
            recovery == null
                ? unservedAges.getAge(record.getRegionId(), nowNanos)
                : Duration.ofNanos(nowNanos - recovery.startNanos());
        if (duration.compareTo(minDuration) > 0) {
          records.add(record);
        }
      }
    }
    return records;
  }

  private CompletableFuture<Empty> sendOpenRequest(OpenRegionsRequest request) {
    return monitor
        .callServer(request.getServerId(), ClusterMethods.OPEN_REGIONS, request, OPEN_TIMEOUT)
        .whenComplete(
            (response, failure) -> {
              if (failure != null && Futures.isTransient(failure)) {
                monitor.requestReport(request.getServerId());
              }
            });
  }

  private void processChanges(List<RowChange> changes) {
    var assignedRecords = new ArrayList<RegionRecord>();
    for (RowChange change : changes) {
      if (change.oldRow().hasServer()) {
        long serverId = change.oldRow().getServer().getServerId();
        unservedAgesByServerId.remove(serverId);
        // Fenced even if it owns nothing: that is how a server that still runs learns to rejoin.
        recoveriesByOwnerId.computeIfAbsent(serverId, this::startRecovery);
      } else if (change.isAssignment()) {
        RegionRecord record = change.newRow().getRegion();
        if (monitor.findSession(record.getOwnerId()) == null) {
          scheduleRecovery();
        } else {
          assignedRecords.add(record);
        }
      }
    }
    term.runInBackground(openRegions(assignedRecords), "opening regions");
  }

  private void processReport(ServerSession server) {
    List<RegionRecord> unservedRecords =
        state.getOwnedRegions(server.getId()).stream()
            .filter(record -> !monitor.isServed(record))
            .toList();
    long nowNanos = term.getNowNanos();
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
    if (!recoveriesByOwnerId.isEmpty()) {
      scheduleRecovery();
    }
  }

  private void scheduleRecovery() {
    if (!isRecoveryScheduled) {
      isRecoveryScheduled = true;
      term.schedule(Duration.ZERO, this::recoverRegions);
    }
  }

  private void recoverRegions() {
    isRecoveryScheduled = false;
    recoveriesByOwnerId.keySet().retainAll(state.getOwnerIds());
    List<Long> deadOwnerIds =
        state.getOwnerIds().stream().filter(id -> state.findServer(id) == null).toList();
    if (deadOwnerIds.isEmpty()) {
      peakDeadOwnerCount = 0;
      return;
    }
    peakDeadOwnerCount = Math.max(peakDeadOwnerCount, deadOwnerIds.size());
    List<ServerSession> servers = monitor.listAssignableServers();
    long nowNanos = term.getNowNanos();
    boolean isClusterStarting =
        servers.size() < deadOwnerIds.size()
            && nowNanos - monitor.getLastJoinNanos() < JOIN_QUIET_PERIOD.toNanos();
    int regionCount = 0;
    for (long ownerId : deadOwnerIds) {
      Recovery recovery = recoveriesByOwnerId.computeIfAbsent(ownerId, this::startRecovery);
      boolean isDeferred =
          isClusterStarting && nowNanos - recovery.startNanos() < MAX_JOIN_WAIT.toNanos();
      if (recovery.isFenced()
          && !servers.isEmpty()
          && !isDeferred
          && regionCount < MAX_TAKEOVERS_PER_ROUND) {
        regionCount += state.getOwnedRegions(ownerId).size();
        takeOverRegions(ownerId, selectReplayServers(Placement.excludeSlowServers(servers)));
      }
    }
  }

  private Recovery startRecovery(long ownerId) {
    CompletableFuture<Void> fenced = store.awaitDurable().thenCompose(_ -> fenceLog(ownerId));
    term.runInBackground(fenced.thenRun(this::scheduleRecovery), "fencing logId=" + ownerId);
    return new Recovery(term.getNowNanos(), fenced);
  }

  /** Tries until it succeeds: a file server that a seal needs may return, or be repaired. */
  private CompletableFuture<Void> fenceLog(long logId) {
    return term.retryFor(FENCE_WARNING_INTERVAL, () -> logService.fenceLog(logId))
        .exceptionallyCompose(
            failure -> {
              if (!term.isActive()) {
                return failedFuture(failure);
              }
              LOGGER.warn("cannot fence logId={}: {}", logId, Futures.unwrap(failure).toString());
              return Futures.sleep(term.getLoop(), FENCE_RETRY_DELAY)
                  .thenCompose(_ -> fenceLog(logId));
            });
  }

  /** A new process replays several times as slowly, so it is left out if enough others exist. */
  private List<ServerSession> selectReplayServers(List<ServerSession> servers) {
    List<ServerSession> warmServers =
        servers.stream().filter(server -> !server.isNewProcess).toList();
    return warmServers.size() >= MIN_WARM_SERVERS_PER_LOG * peakDeadOwnerCount
        ? warmServers
        : servers;
  }

  private void takeOverRegions(long ownerId, List<ServerSession> servers) {
    term.reachFailpoint(Failpoint.TAKEOVER_LOG_FENCED);
    List<RegionRecord> records = selectFirstBatch(state.getOwnedRegions(ownerId));
    if (records.size() == state.getOwnedRegions(ownerId).size()) {
      recoveriesByOwnerId.remove(ownerId);
    }
    LOGGER.info("reassigning {} regions of serverId={}", records.size(), ownerId);
    int fanOut = TakeoverPlacement.chooseFanOut(servers, peakDeadOwnerCount);
    // Equal shares replay fastest. The balancer evens out the servers afterwards.
    List<Long> targetIds = placement.chooseServerIds(servers, fanOut, term.getNowNanos());
    targetIds.forEach(monitor::extendTimeoutForReplay);
    CompletableFuture<Void> committed =
        store.update(
            edit -> {
              int index = 0;
              for (RegionRecord record : records) {
                long targetId = targetIds.get(index++ % targetIds.size());
                edit.putRow(MetadataRows.of(RecordTransitions.takeOver(record, targetId)));
              }
            });
    term.runInBackground(
        committed.thenRun(() -> term.reachFailpoint(Failpoint.TAKEOVER_COMMITTED)), "takeover");
  }

  private record Recovery(long startNanos, CompletableFuture<Void> fenced) {
    boolean isFenced() {
      return fenced.isDone() && !fenced.isCompletedExceptionally();
    }
  }
}
