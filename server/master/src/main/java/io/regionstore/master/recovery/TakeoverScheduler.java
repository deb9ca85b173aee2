package io.regionstore.master.recovery;

import io.regionstore.master.membership.Placement;
import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.membership.ServerSession;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.master.term.MasterTerm;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Decides when the regions of dead servers get new owners, and which servers are candidates. */
final class TakeoverScheduler {
  private static final int MIN_WARM_SERVERS_PER_LOG = 2;

  /**
   * While fewer servers are alive than have died, takeovers wait this long for the next to join.
   */
  private static final Duration JOIN_QUIET_PERIOD = Duration.ofMillis(1500);

  private static final Duration MAX_JOIN_WAIT = Duration.ofSeconds(10);

  /** Keeps a round short after a restart of the cluster, so that the master stays responsive. */
  private static final int MAX_REGIONS_PER_ROUND = 1000;

  private record Request(
      long serverId, long startNanos, CompletableFuture<List<Long>> newOwnerIds) {}

  private final MasterTerm term;
  private final MetadataState state;
  private final ServerMonitor monitor;
  private final TakeoverPlacement placement;
  private final Map<Long, Request> requestsByServerId = new TreeMap<>();
  private boolean isRoundScheduled;

  /** The most owners that were dead together since there last was none, and at least 1. */
  private int peakDeadOwnerCount;

  TakeoverScheduler(MasterTerm term, MetadataState state, ServerMonitor monitor) {
    this.term = term;
    this.state = state;
    this.monitor = monitor;
    placement = new TakeoverPlacement(state);
  }

  void start() {
    monitor.addReportListener(_ -> scheduleRound());
    term.runPeriodically(term.getSetting(MasterSettings.HEARTBEAT_INTERVAL), this::runRound);
  }

  /**
   * Returns the live servers that share the regions of {@code serverId}, whose recovery began at
   * {@code startNanos}. The caller must assign the regions in the turn in which the future
   * completes.
   */
  CompletableFuture<List<Long>> awaitNewOwnerIds(long serverId, long startNanos) {
    var request = new Request(serverId, startNanos, new CompletableFuture<>());
    requestsByServerId.put(serverId, request);
    scheduleRound();
    return request.newOwnerIds;
  }

  private void scheduleRound() {
    if (!isRoundScheduled && !requestsByServerId.isEmpty()) {
      isRoundScheduled = true;
      term.schedule(Duration.ZERO, this::runRound);
    }
  }

  private void runRound() {
    isRoundScheduled = false;
    int deadOwnerCount = state.listDeadOwnerIds().size() + monitor.countUnreachableOwners();
    peakDeadOwnerCount = deadOwnerCount == 0 ? 1 : Math.max(peakDeadOwnerCount, deadOwnerCount);
    if (requestsByServerId.isEmpty()) {
      return;
    }
    List<ServerSession> servers = monitor.listTakeoverTargets();
    long nowNanos = term.getNowNanos();
    boolean isClusterStarting =
        servers.size() < deadOwnerCount
            && monitor.getLastJoinNanos().stream()
                .anyMatch(joinNanos -> nowNanos - joinNanos < JOIN_QUIET_PERIOD.toNanos());
    int regionCount = 0;
    for (Request request : List.copyOf(requestsByServerId.values())) {
      boolean isDeferred =
          isClusterStarting && nowNanos - request.startNanos < MAX_JOIN_WAIT.toNanos();
      if (!servers.isEmpty() && !isDeferred && regionCount < MAX_REGIONS_PER_ROUND) {
        regionCount += state.getOwnedRegions(request.serverId).size();
        requestsByServerId.remove(request.serverId);
        request.newOwnerIds.complete(chooseNewOwnerIds(Placement.excludeSlowServers(servers)));
      }
    }
  }

  /** A new process replays several times as slowly, so it is left out if enough others exist. */
  private List<Long> chooseNewOwnerIds(List<ServerSession> servers) {
    List<ServerSession> warmServers =
        servers.stream().filter(server -> !server.isNewProcess()).toList();
    List<ServerSession> candidates =
        warmServers.size() >= MIN_WARM_SERVERS_PER_LOG * peakDeadOwnerCount ? warmServers : servers;
    int fanOut = TakeoverPlacement.chooseFanOut(candidates, peakDeadOwnerCount);
    return placement.chooseServerIds(candidates, fanOut, term.getNowNanos());
  }
}
