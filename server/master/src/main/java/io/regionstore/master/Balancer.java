package io.regionstore.master;

import static java.util.Objects.requireNonNull;

import io.regionstore.master.BalancePlanner.Capacity;
import io.regionstore.master.BalancePlanner.Move;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.ReleaseRegionRequest;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.MetricSink;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out the moves of every {@link Reason}. */
final class Balancer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Balancer.class);
  private static final Duration BALANCE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration DRAIN_INTERVAL = Duration.ofMillis(50);
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(60);
  private static final int MAX_DRAIN_MOVES_PER_SERVER = 512;

  /** A JVM that has served nothing interprets its requests, so a full share would stall on it. */
  private static final int MAX_FIRST_MOVES_PER_PROCESS = 2;

  /** After a move, a server needs this many report intervals to show its new rates. */
  private static final int SERVER_COOLDOWN_REPORT_COUNT = 3;

  private enum Reason {
    /** Evens out load and size. */
    BALANCE,
    /** Takes load from a slow server. */
    EVICTION,
    /** Empties a stopping server. */
    DRAIN,
    MANUAL
  }

  private final MasterTerm term;
  private final MetadataState state;
  private final ServerMonitor monitor;
  private final Map<Long, Move> movesByRegionId = new HashMap<>();
  private final Map<Long, Long> cooldownEndNanosByServerId = new HashMap<>();
  private final Map<Long, Integer> incomingMoveCountsByServerId = new HashMap<>();
  private final Map<Reason, Long> moveCountsByReason = new EnumMap<>(Reason.class);
  private final RegionCooldowns regionCooldowns;
  private final SlowServerDetector slowServerDetector;
  private long failedMoveCount;

  Balancer(MasterTerm term, MetadataState state, ServerMonitor monitor) {
    this.term = term;
    this.state = state;
    this.monitor = monitor;
    regionCooldowns = new RegionCooldowns(term::getNowNanos);
    slowServerDetector = new SlowServerDetector(state, monitor);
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
    regionCooldowns.recordManualMove(record.getRegionId());
    return record.getOwnerId() == targetId
        ? Futures.completedVoid()
        : moveRegion(new Move(record.getRegionId(), record.getOwnerId(), targetId), Reason.MANUAL);
  }

  void reportMetrics(MetricSink sink) {
    slowServerDetector.reportMetrics(sink);
    for (Reason reason : Reason.values()) {
      sink.addCounter(
          "balancer.moves",
          "Completed moves",
          moveCountsByReason.getOrDefault(reason, 0L).doubleValue(),
          "reason",
          reason.name().toLowerCase(Locale.ROOT));
    }
    sink.addCounter("balancer.failed.moves", "Moves that failed", (double) failedMoveCount);
  }

  private void balanceServers() {
    slowServerDetector.updateWeights();
    var serversById = new LinkedHashMap<Long, ServerSession>();
    listMoveTargets().forEach(server -> serversById.put(server.getId(), server));
    LongFunction<ServerSession> getServer = serverId -> requireNonNull(serversById.get(serverId));
    Set<Long> busyServerIds = listBusyServerIds();
    LongPredicate hasCurrentLoad =
        serverId -> !busyServerIds.contains(serverId) && isReportCurrent(getServer.apply(serverId));
    var planner =
        new BalancePlanner(
            serversById.values().stream().map(server -> server.load).toList(),
            serverId -> estimateCapacity(getServer.apply(serverId)));
    LongPredicate isFast = serverId -> !getServer.apply(serverId).weight.isOutlier();
    int maxMoveCount = term.getSetting(MasterSettings.BALANCER_MAX_MOVES) - movesByRegionId.size();
    List<Move> evictions =
        planner.planEvictions(
            maxMoveCount,
            serverId -> {
              ServerWeight weight = getServer.apply(serverId).weight;
              return weight.isSlow() && (weight.getValue() == 0 || hasCurrentLoad.test(serverId));
            },
            isFast,
            regionId -> isMovable(regionId) && regionCooldowns.canEvict(regionId));
    if (!evictions.isEmpty()) {
      startMoves(evictions, Reason.EVICTION);
      return;
    }
    List<Move> moves =
        planner.planMoves(
            maxMoveCount,
            hasCurrentLoad,
            hasCurrentLoad.and(isFast),
            regionId -> isMovable(regionId) && regionCooldowns.canBalance(regionId));
    for (Move move : moves) {
      if (countIncomingMoves(move.targetId()) < MAX_FIRST_MOVES_PER_PROCESS
          || !isUnusedProcess(getServer.apply(move.targetId()))) {
        regionCooldowns.recordBalanceMove(move.regionId());
        startMoves(List.of(move), Reason.BALANCE);
      }
    }
  }

  private static boolean isUnusedProcess(ServerSession server) {
    return server.isNewProcess && server.load.regionsById().isEmpty();
  }

  private int countIncomingMoves(long serverId) {
    return incomingMoveCountsByServerId.getOrDefault(serverId, 0);
  }

  /** A server that has no cluster map yet knows no table, and would reject every region. */
  private List<ServerSession> listMoveTargets() {
    return monitor.listAssignableServers().stream()
        .filter(server -> server.mapVersion > 0)
        .toList();
  }

  /** Returns the servers whose reports do not yet reflect their last moves. */
  private Set<Long> listBusyServerIds() {
    var busyServerIds = new HashSet<>(cooldownEndNanosByServerId.keySet());
    for (Move move : movesByRegionId.values()) {
      busyServerIds.add(move.sourceId());
      busyServerIds.add(move.targetId());
    }
    return busyServerIds;
  }

  /** Scales the measured utilization by the regions that the measurement does not include yet. */
  private Capacity estimateCapacity(ServerSession server) {
    int regionCount =
        state.getOwnedRegions(server.getId()).size() + countIncomingMoves(server.getId());
    double growthFactor = (double) regionCount / Math.max(1, server.load.regionsById().size());
    return new Capacity(
        server.weight.getValue(),
        server.latency.getLastSample().utilization() * Math.max(1, growthFactor));
  }

  /** A server that was given many regions since its last report is not as idle as it looks. */
  private boolean isReportCurrent(ServerSession server) {
    return state.getOwnedRegions(server.getId()).size() <= server.load.regionsById().size() * 5 / 4;
  }

  private boolean isMovable(long regionId) {
    return !movesByRegionId.containsKey(regionId) && state.findRegion(regionId) != null;
  }

  private void drainServers() {
    List<ServerSession> sources =
        monitor.listJoinedServers().stream().filter(server -> server.isDraining).toList();
    List<ServerSession> targets = sources.isEmpty() ? List.of() : listMoveTargets();
    if (targets.isEmpty()) {
      return;
    }
    var placement = new Placement(state, targets);
    for (ServerSession source : sources) {
      // The regions that are moving stay among the first ones until their commits.
      startMoves(
          state.getOwnedRegions(source.getId()).stream()
              .limit(MAX_DRAIN_MOVES_PER_SERVER)
              .filter(record -> !movesByRegionId.containsKey(record.getRegionId()))
              .map(
                  record ->
                      new Move(record.getRegionId(), source.getId(), placement.chooseServerId()))
              .toList(),
          Reason.DRAIN);
    }
  }

  private void startMoves(List<Move> moves, Reason reason) {
    for (Move move : moves) {
      term.runInBackground(moveRegion(move, reason), "moving regionId=" + move.regionId());
    }
  }

  private CompletableFuture<Void> moveRegion(Move move, Reason reason) {
    ServerSession target = requireNonNull(monitor.findSession(move.targetId()));
    LOGGER.info(
        "moving regionId={} from serverId={} to serverId={} with reason={}",
        move.regionId(),
        move.sourceId(),
        move.targetId(),
        reason);
    movesByRegionId.put(move.regionId(), move);
    incomingMoveCountsByServerId.merge(move.targetId(), 1, Integer::sum);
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
        .whenComplete((_, failure) -> finishMove(move, reason, failure == null))
        .thenAccept(response -> {});
  }

  private void finishMove(Move move, Reason reason, boolean hasSucceeded) {
    movesByRegionId.remove(move.regionId(), move);
    incomingMoveCountsByServerId.computeIfPresent(
        move.targetId(), (_, moveCount) -> moveCount == 1 ? null : moveCount - 1);
    long endNanos =
        term.getNowNanos() + SERVER_COOLDOWN_REPORT_COUNT * monitor.getReportInterval().toNanos();
    cooldownEndNanosByServerId.put(move.sourceId(), endNanos);
    cooldownEndNanosByServerId.put(move.targetId(), endNanos);
    if (!hasSucceeded) {
      failedMoveCount++;
      return;
    }
    moveCountsByReason.merge(reason, 1L, Long::sum);
    if (reason == Reason.EVICTION) {
      regionCooldowns.recordEviction(move.regionId());
    }
  }

  private void expireCooldowns() {
    long nowNanos = term.getNowNanos();
    cooldownEndNanosByServerId.values().removeIf(endNanos -> nowNanos - endNanos >= 0);
    regionCooldowns.removeExpired();
  }
}
