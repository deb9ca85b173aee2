package io.regionstore.master.balance;

import static java.util.Objects.requireNonNull;

import io.regionstore.master.balance.BalancePlanner.Move;
import io.regionstore.master.membership.RegionLoad;
import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.membership.ServerSession;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.ReleaseRegionRequest;
import io.regionstore.runtime.MetricSink;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks owners to move regions, and tracks the moves until the servers' reports show them. */
final class RegionMover {
  private static final Logger LOGGER = LoggerFactory.getLogger(RegionMover.class);
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(60);

  /** After a move, a server needs this many report intervals to show its new rates. */
  private static final int COOLDOWN_REPORT_COUNT = 3;

  enum Reason {
    /** Evens out load and size. */
    BALANCE,
    /** Takes load from a slow server. */
    EVICTION,
    /** Empties a stopping or partitioned server. */
    DRAIN,
    /** Gives two regions one owner. */
    MERGE,
    MANUAL
  }

  /** A move, with the load that its region had on the source. */
  record LoadTransfer(Move move, RegionLoad load) {}

  record PendingMove(Move move, Reason reason, long startNanos) {}

  private final MasterTerm term;
  private final ServerMonitor monitor;
  private final RegionCooldowns regionCooldowns;
  private final Map<Long, PendingMove> pendingMovesByRegionId = new HashMap<>();
  private final Map<Long, LoadTransfer> transfersByRegionId = new HashMap<>();
  private final Set<Move> movesInCooldown = new HashSet<>();
  private final Map<Reason, Long> moveCountsByReason = new EnumMap<>(Reason.class);
  private long failedMoveCount;

  RegionMover(MasterTerm term, ServerMonitor monitor, RegionCooldowns regionCooldowns) {
    this.term = term;
    this.monitor = monitor;
    this.regionCooldowns = regionCooldowns;
  }

  boolean isMoving(long regionId) {
    return pendingMovesByRegionId.containsKey(regionId);
  }

  List<PendingMove> listPendingMoves() {
    return List.copyOf(pendingMovesByRegionId.values());
  }

  /** Returns the moves that are in progress, or too recent for the servers' reports. */
  List<LoadTransfer> listTransfers() {
    return List.copyOf(transfersByRegionId.values());
  }

  /** Returns the sources and targets of the moves in progress. */
  Set<Long> listMovingServerIds() {
    return listServerIds(pendingMovesByRegionId.values().stream().map(PendingMove::move));
  }

  /** Returns the servers that have a move in progress or in its cooldown. */
  Set<Long> listBusyServerIds() {
    var serverIds = new HashSet<>(listMovingServerIds());
    serverIds.addAll(listServerIds(movesInCooldown.stream()));
    return serverIds;
  }

  private static Set<Long> listServerIds(Stream<Move> moves) {
    return moves
        .flatMap(move -> Stream.of(move.sourceId(), move.targetId()))
        .collect(Collectors.toSet());
  }

  void reportMetrics(MetricSink sink) {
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

  void startMove(Move move, Reason reason) {
    startMove(move, reason, /* failureHandler= */ () -> {});
  }

  /** As {@link #startMove}, but needs no link between the two servers. */
  void startRelayedMove(Move move, Reason reason) {
    term.runInBackground(
        moveRegion(move, reason, term.getContext().address().toString()),
        "moving regionId=" + move.regionId());
  }

  void startMove(Move move, Reason reason, Runnable failureHandler) {
    term.runInBackground(
        moveRegion(move, reason)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    failureHandler.run();
                  }
                }),
        "moving regionId=" + move.regionId());
  }

  CompletableFuture<Void> moveRegion(Move move, Reason reason) {
    return moveRegion(move, reason, /* relayAddress= */ "");
  }

  private CompletableFuture<Void> moveRegion(Move move, Reason reason, String relayAddress) {
    ServerSession target = requireNonNull(monitor.findSession(move.targetId()));
    LOGGER.info(
        "moving regionId={} from serverId={} to serverId={} with reason={}",
        move.regionId(),
        move.sourceId(),
        move.targetId(),
        reason);
    var pending = new PendingMove(move, reason, term.getNowNanos());
    pendingMovesByRegionId.put(move.regionId(), pending);
    addTransfer(move);
    ReleaseRegionRequest request =
        ReleaseRegionRequest.newBuilder()
            .setServerId(move.sourceId())
            .setRegionId(move.regionId())
            .setTargetServerId(move.targetId())
            .setTargetAddress(target.address.toString())
            .setTargetShardIndex(target.address.shardIndex())
            .setIsDrain(reason == Reason.DRAIN)
            .setRelayAddress(relayAddress)
            .build();
    return monitor
        .callServer(move.sourceId(), ClusterMethods.RELEASE_REGION, request, RELEASE_TIMEOUT)
        .whenComplete((_, failure) -> finishMove(pending, failure == null))
        .thenAccept(response -> {});
  }

  private void finishMove(PendingMove pending, boolean hasSucceeded) {
    Move move = pending.move;
    pendingMovesByRegionId.remove(move.regionId(), pending);
    Duration cooldown = monitor.getReportInterval().multipliedBy(COOLDOWN_REPORT_COUNT);
    ServerSession target = monitor.findSession(move.targetId());
    // A rising weight paces its server's moves. A cooldown would only make the steps larger.
    if (!hasSucceeded || target == null || target.weight.getValue() == 1) {
      movesInCooldown.add(move);
      term.schedule(cooldown, () -> movesInCooldown.remove(move));
    }
    if (!hasSucceeded) {
      failedMoveCount++;
      removeTransfer(move);
      return;
    }
    term.schedule(cooldown, () -> removeTransfer(move));
    moveCountsByReason.merge(pending.reason, 1L, Long::sum);
    if (pending.reason == Reason.EVICTION) {
      regionCooldowns.recordEviction(move.regionId());
    }
  }

  private void addTransfer(Move move) {
    ServerSession source = monitor.findSession(move.sourceId());
    RegionLoad load = source == null ? null : source.load.regionsById().get(move.regionId());
    if (load != null) {
      transfersByRegionId.put(move.regionId(), new LoadTransfer(move, load));
    }
  }

  private void removeTransfer(Move move) {
    transfersByRegionId.computeIfPresent(
        move.regionId(), (_, transfer) -> transfer.move.equals(move) ? null : transfer);
  }
}
