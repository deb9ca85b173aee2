package io.regionstore.master;

import static java.util.Objects.requireNonNull;

import io.regionstore.master.BalancePlanner.Move;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.ReleaseRegionRequest;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out moves: those that balance, those that drain a server, and those of an operator. */
final class Balancer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Balancer.class);
  private static final Duration BALANCE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration DRAIN_INTERVAL = Duration.ofMillis(50);
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(60);
  private static final int MAX_DRAIN_MOVES_PER_SERVER = 32;

  /** A JVM that has served nothing interprets its requests, so a full share would stall on it. */
  private static final int MAX_FIRST_MOVES_PER_PROCESS = 2;

  /** After a move, a server needs this many report intervals to show its new rates. */
  private static final int SERVER_COOLDOWN_REPORT_COUNT = 3;

  private static final Duration REGION_COOLDOWN = Duration.ofSeconds(20);
  private static final Duration MANUAL_MOVE_COOLDOWN = Duration.ofMinutes(10);

  private final MasterTerm term;
  private final MetadataState state;
  private final ServerMonitor monitor;
  private final Map<Long, Move> movesByRegionId = new HashMap<>();
  private final Map<Long, Long> cooldownEndNanosByServerId = new HashMap<>();
  private final Map<Long, Long> cooldownEndNanosByRegionId = new HashMap<>();

  Balancer(MasterTerm term, MetadataState state, ServerMonitor monitor) {
    this.term = term;
    this.state = state;
    this.monitor = monitor;
  }

  void start() {
    term.runPeriodically(DRAIN_INTERVAL, this::drainServers);
    term.runPeriodically(BALANCE_INTERVAL, this::expireCooldowns);
    if (term.getSetting(MasterSettings.BALANCER_ENABLED)) {
      term.runPeriodically(BALANCE_INTERVAL, this::balanceServers);
    }
  }

  /**
   * Makes one attempt at an operator's move, which the balancer then leaves in effect for a time.
   */
  CompletableFuture<Void> moveManually(RegionRecord record, long targetId) {
    cooldownEndNanosByRegionId.put(record.getRegionId(), getEndNanos(MANUAL_MOVE_COOLDOWN));
    return record.getOwnerId() == targetId
        ? Futures.completedVoid()
        : moveRegion(new Move(record.getRegionId(), record.getOwnerId(), targetId));
  }

  private void balanceServers() {
    var busyServerIds = new HashSet<>(cooldownEndNanosByServerId.keySet());
    for (Move move : movesByRegionId.values()) {
      busyServerIds.add(move.sourceId());
      busyServerIds.add(move.targetId());
    }
    List<ServerLoad> loads =
        monitor.listAssignableServers().stream()
            .filter(server -> !busyServerIds.contains(server.getId()) && isReportCurrent(server))
            .map(server -> server.load)
            .toList();
    int maxMoveCount = term.getSetting(MasterSettings.BALANCER_MAX_MOVES) - movesByRegionId.size();
    var moveCountsByTargetId = new HashMap<Long, Integer>();
    for (Move move : new BalancePlanner(loads).planMoves(maxMoveCount, this::isMovable)) {
      int targetMoveCount = moveCountsByTargetId.merge(move.targetId(), 1, Integer::sum);
      if (targetMoveCount <= MAX_FIRST_MOVES_PER_PROCESS || !isUnusedProcess(move.targetId())) {
        cooldownEndNanosByRegionId.put(move.regionId(), getEndNanos(REGION_COOLDOWN));
        term.runInBackground(moveRegion(move), "balancing regionId=" + move.regionId());
      }
    }
  }

  private boolean isUnusedProcess(long serverId) {
    ServerSession server = monitor.findSession(serverId);
    return server != null && server.isNewProcess && server.load.regionsById().isEmpty();
  }

  /** A server that was given many regions since its last report is not as idle as it looks. */
  private boolean isReportCurrent(ServerSession server) {
    return state.getOwnedRegions(server.getId()).size() <= server.load.regionsById().size() * 5 / 4;
  }

  private boolean isMovable(long regionId) {
    return !cooldownEndNanosByRegionId.containsKey(regionId) && state.findRegion(regionId) != null;
  }

  private void drainServers() {
    List<ServerSession> sources =
        monitor.listJoinedServers().stream().filter(server -> server.isDraining).toList();
    List<ServerSession> targets = sources.isEmpty() ? List.of() : monitor.listAssignableServers();
    if (targets.isEmpty()) {
      return;
    }
    var placement = new Placement(state, targets);
    for (ServerSession source : sources) {
      // The regions that are moving stay among the first ones until their commits.
      state.getOwnedRegions(source.getId()).stream()
          .limit(MAX_DRAIN_MOVES_PER_SERVER)
          .filter(record -> !movesByRegionId.containsKey(record.getRegionId()))
          .map(record -> new Move(record.getRegionId(), source.getId(), placement.chooseServerId()))
          .toList()
          .forEach(
              move ->
                  term.runInBackground(moveRegion(move), "draining regionId=" + move.regionId()));
    }
  }

  private CompletableFuture<Void> moveRegion(Move move) {
    ServerSession target = requireNonNull(monitor.findSession(move.targetId()));
    LOGGER.info(
        "moving regionId={} from serverId={} to serverId={}",
        move.regionId(),
        move.sourceId(),
        move.targetId());
    movesByRegionId.put(move.regionId(), move);
    ReleaseRegionRequest request =
        ReleaseRegionRequest.newBuilder()
            .setServerId(move.sourceId())
            .setRegionId(move.regionId())
            .setTargetServerId(move.targetId())
            .setTargetAddress(target.address.toString())
            .setTargetShardIndex(target.address.shardIndex())
            .build();
    return monitor
        .callServer(move.sourceId(), ClusterMethods.RELEASE_REGION, request, RELEASE_TIMEOUT)
        .whenComplete(
            (response, failure) -> {
              movesByRegionId.remove(move.regionId(), move);
              long endNanos =
                  getEndNanos(
                      monitor.getReportInterval().multipliedBy(SERVER_COOLDOWN_REPORT_COUNT));
              cooldownEndNanosByServerId.put(move.sourceId(), endNanos);
              cooldownEndNanosByServerId.put(move.targetId(), endNanos);
            })
        .thenAccept(response -> {});
  }

  private void expireCooldowns() {
    long nowNanos = term.getNowNanos();
    cooldownEndNanosByServerId.values().removeIf(endNanos -> nowNanos - endNanos >= 0);
    cooldownEndNanosByRegionId.values().removeIf(endNanos -> nowNanos - endNanos >= 0);
  }

  private long getEndNanos(Duration cooldown) {
    return term.getNowNanos() + cooldown.toNanos();
  }
}
