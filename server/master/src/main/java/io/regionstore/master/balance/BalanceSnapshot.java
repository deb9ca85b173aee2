package io.regionstore.master.balance;

import static java.util.Objects.requireNonNull;

import io.regionstore.master.balance.BalancePlanner.Capacity;
import io.regionstore.master.balance.BalancePlanner.Move;
import io.regionstore.master.balance.RegionMover.LoadTransfer;
import io.regionstore.master.balance.RegionMover.Reason;
import io.regionstore.master.membership.RegionLoad;
import io.regionstore.master.membership.ServerLoad;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;

/**
 * The immutable input of one round of balancing. Creating it visits no server's regions, and {@link
 * #computePlan} may run on any thread.
 *
 * @param unevictableRegionIds the regions that may not move at all
 * @param pinnedRegionIds further regions, which may only be evicted
 */
record BalanceSnapshot(
    List<Server> servers,
    List<LoadTransfer> transfers,
    Set<Long> unevictableRegionIds,
    Set<Long> pinnedRegionIds) {
  enum Health {
    NORMAL,
    /** It takes no region. */
    SUSPECT,
    /** It also sheds the load that exceeds its weight. */
    SLOW
  }

  /**
   * One server that may take part in moves.
   *
   * @param isBusy whether it has a move in progress or in its cooldown
   */
  record Server(
      ServerLoad load, Capacity capacity, Health health, int ownedRegionCount, boolean isBusy) {
    /** A server that recovered many regions since its last report is not as idle as it looks. */
    private boolean canStartMoves() {
      return !isBusy && ownedRegionCount <= load.regionsById().size() * 5 / 4;
    }

    /** Scales the measured utilization by the regions that the measurement does not include yet. */
    private Server withLoad(ServerLoad projectedLoad) {
      double regionCount = Math.max(ownedRegionCount, projectedLoad.regionsById().size());
      double growthFactor = Math.max(1, regionCount / Math.max(1, load.regionsById().size()));
      return new Server(
          projectedLoad,
          new Capacity(
              capacity.weight(), capacity.utilization() * growthFactor, capacity.isSaturated()),
          health,
          ownedRegionCount,
          isBusy);
    }

    private boolean needsEvictions() {
      return health == Health.SLOW && (capacity.weight() == 0 || canStartMoves());
    }
  }

  record Plan(Reason reason, List<Move> moves) {}

  /** Returns evictions if any are possible, and otherwise moves that even out the servers. */
  Plan computePlan(int maxEvictionCount, int maxMoveCount) {
    Map<Long, Server> serversById = projectServers();
    LongFunction<Server> getServer = serverId -> requireNonNull(serversById.get(serverId));
    LongPredicate isNormal = serverId -> getServer.apply(serverId).health == Health.NORMAL;
    LongPredicate canStartMoves = serverId -> getServer.apply(serverId).canStartMoves();
    LongPredicate isEvictable = regionId -> !unevictableRegionIds.contains(regionId);
    var planner =
        new BalancePlanner(
            serversById.values().stream().map(Server::load).toList(),
            serverId -> getServer.apply(serverId).capacity);
    List<Move> evictions =
        planner.planEvictions(
            maxEvictionCount,
            serverId -> getServer.apply(serverId).needsEvictions(),
            isNormal,
            isEvictable);
    if (!evictions.isEmpty()) {
      return new Plan(Reason.EVICTION, evictions);
    }
    return new Plan(
        Reason.BALANCE,
        planner.planMoves(
            maxMoveCount,
            canStartMoves,
            canStartMoves.and(isNormal),
            isEvictable.and(regionId -> !pinnedRegionIds.contains(regionId))));
  }

  /** Returns the servers by id, as their reports will show them after {@link #transfers}. */
  private Map<Long, Server> projectServers() {
    var serversById = new LinkedHashMap<Long, Server>();
    servers.forEach(server -> serversById.put(server.load.serverId(), server));
    Function<Long, Map<Long, RegionLoad>> copyRegions =
        serverId -> {
          Server server = serversById.get(serverId);
          return new LinkedHashMap<>(server == null ? Map.of() : server.load.regionsById());
        };
    var changedRegionsByServerId = new HashMap<Long, Map<Long, RegionLoad>>();
    for (LoadTransfer transfer : transfers) {
      Move move = transfer.move();
      changedRegionsByServerId
          .computeIfAbsent(move.sourceId(), copyRegions)
          .remove(move.regionId());
      changedRegionsByServerId
          .computeIfAbsent(move.targetId(), copyRegions)
          .put(move.regionId(), transfer.load());
    }
    serversById.replaceAll(
        (serverId, server) -> {
          Map<Long, RegionLoad> regions = changedRegionsByServerId.get(serverId);
          return server.withLoad(
              regions == null
                  ? server.load
                  : ServerLoad.of(serverId, List.copyOf(regions.values())));
        });
    return serversById;
  }
}
