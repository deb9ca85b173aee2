package io.regionstore.master.balance;

import io.regionstore.master.membership.RegionLoad;
import io.regionstore.master.membership.ServerLoad;
import io.regionstore.protocol.RegionState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * Chooses moves that even out the servers' costs. A region's cost is a weighted sum of its shares
 * of the cluster's operations, bytes and regions.
 *
 * <p>Two rules give hysteresis: servers whose costs differ by less than {@link #TOLERANCE} of the
 * mean are left alone, and a region moves only if its cost is well below their difference, so that
 * the opposite move never qualifies. No move takes its target past its {@link Capacity}.
 */
final class BalancePlanner {
  private static final double LOAD_WEIGHT = 0.5;
  private static final double SIZE_WEIGHT = 0.3;
  private static final double COUNT_WEIGHT = 0.2;

  // Below these means per server, load and size count for proportionally less: they are noise.
  private static final double MIN_OPERATIONS_PER_SECOND = 1_000;
  private static final double MIN_SIZE_BYTES = 256 << 20;

  private static final double TOLERANCE = 0.3;

  /** For a saturated source, and for a target whose weight is rising. */
  private static final double NARROW_TOLERANCE = 0.1;

  private static final double MAX_SHARE_OF_DIFFERENCE = 0.7;

  private static final double MAX_TARGET_UTILIZATION = 0.8;

  /** A lower utilization is mostly fixed overhead, and predicts nothing. */
  private static final double MIN_SIGNIFICANT_UTILIZATION = 0.1;

  private final List<ServerLoad> servers;
  private final LongFunction<Capacity> getCapacity;
  private final double costPerOperation;
  private final double costPerByte;
  private final double costPerRegion;

  /** The cost of a server with the full weight, if all costs were in proportion to the weights. */
  private final double fullCost;

  record Move(long regionId, long sourceId, long targetId) {}

  /** What limits a server's load: its {@code ServerWeight}, and its present utilization. */
  record Capacity(double weight, double utilization, boolean isSaturated) {}

  /** A server's cost after the moves that have been planned so far. */
  private record Projection(ServerLoad server, double cost, double maxCost) {
    long serverId() {
      return server.serverId();
    }

    Projection addCost(double addedCost) {
      return new Projection(server, cost + addedCost, maxCost);
    }
  }

  BalancePlanner(List<ServerLoad> servers, LongFunction<Capacity> getCapacity) {
    this.servers = servers;
    this.getCapacity = getCapacity;
    costPerOperation =
        LOAD_WEIGHT / Math.max(getMean(ServerLoad::operationsPerSecond), MIN_OPERATIONS_PER_SECOND);
    costPerByte =
        SIZE_WEIGHT / Math.max(getMean(server -> (double) server.sizeBytes()), MIN_SIZE_BYTES);
    costPerRegion = COUNT_WEIGHT / Math.max(getMean(server -> server.regionsById().size()), 1);
    double meanWeight = getMean(this::getWeight);
    fullCost = meanWeight == 0 ? 0 : getMean(this::getServerCost) / meanWeight;
  }

  /** Moves one region at a time from the source that is then costliest to the cheapest target. */
  List<Move> planMoves(
      int maxMoveCount, LongPredicate isSource, LongPredicate isTarget, LongPredicate isMovable) {
    double meanCost = getMean(this::getServerCost);
    NavigableSet<Projection> sources = rankServers(isSource);
    NavigableSet<Projection> targets = rankServers(isTarget);
    var candidatesByServerId = new HashMap<Long, Deque<RegionLoad>>();
    var moves = new ArrayList<Move>();
    while (!sources.isEmpty() && !targets.isEmpty() && moves.size() < maxMoveCount) {
      Projection source = sources.getLast();
      Projection target = targets.getFirst();
      double difference = source.cost() - target.cost();
      boolean isUrgent =
          getWeight(target.server()) < 1 || getCapacity.apply(source.serverId()).isSaturated();
      if (difference <= meanCost * (isUrgent ? NARROW_TOLERANCE : TOLERANCE)) {
        break;
      }
      Deque<RegionLoad> candidates =
          candidatesByServerId.computeIfAbsent(
              source.serverId(), _ -> listCandidates(source.server(), isMovable));
      while (!candidates.isEmpty()
          && getRegionCost(candidates.getFirst()) >= MAX_SHARE_OF_DIFFERENCE * difference) {
        candidates.removeFirst();
      }
      if (candidates.isEmpty()) {
        sources.remove(source);
      } else if (!canAccept(target, candidates.getLast())) {
        targets.remove(target);
      } else {
        RegionLoad region = candidates.removeFirst();
        if (canAccept(target, region)) {
          moves.add(new Move(region.getRegionId(), source.serverId(), target.serverId()));
          for (NavigableSet<Projection> ranking : List.of(sources, targets)) {
            addCost(ranking, source, -getRegionCost(region));
            addCost(ranking, target, getRegionCost(region));
          }
        }
      }
    }
    return moves;
  }

  /** Moves the load that exceeds each source's weight to the cheapest targets that accept it. */
  List<Move> planEvictions(
      int maxMoveCount, LongPredicate isSource, LongPredicate isTarget, LongPredicate isMovable) {
    NavigableSet<Projection> targets = rankServers(isTarget);
    targets.removeIf(target -> target.cost() >= target.maxCost());
    double meanOperationsPerSecond = getMean(ServerLoad::operationsPerSecond);
    var moves = new ArrayList<Move>();
    for (Projection source : rankServers(isSource).reversed()) {
      double weight = getWeight(source.server());
      double excessCost = source.cost() - weight * fullCost;
      for (RegionLoad region : listCandidates(source.server(), isMovable)) {
        double regionCost = getRegionCost(region);
        // A move must bring the source closer to its limit, and a hot region would saturate any
        // server.
        boolean isUseful =
            regionCost < 2 * excessCost && region.operationsPerSecond() <= meanOperationsPerSecond;
        if (moves.size() >= maxMoveCount) {
          return moves;
        }
        if (weight > 0 && !isUseful) {
          continue;
        }
        for (Projection target : targets) {
          if (canAccept(target, region)) {
            moves.add(new Move(region.getRegionId(), source.serverId(), target.serverId()));
            addCost(targets, target, regionCost);
            excessCost -= regionCost;
            break;
          }
        }
      }
    }
    return moves;
  }

  private NavigableSet<Projection> rankServers(LongPredicate isIncluded) {
    var ranking =
        new TreeSet<>(
            Comparator.comparingDouble(Projection::cost).thenComparingLong(Projection::serverId));
    servers.stream()
        .filter(server -> isIncluded.test(server.serverId()))
        .forEach(
            server ->
                ranking.add(new Projection(server, getServerCost(server), getMaxCost(server))));
    return ranking;
  }

  private static void addCost(
      NavigableSet<Projection> ranking, Projection server, double addedCost) {
    if (ranking.remove(server)) {
      ranking.add(server.addCost(addedCost));
    }
  }

  private boolean canAccept(Projection target, RegionLoad region) {
    return target.cost() + getRegionCost(region) <= target.maxCost();
  }

  /** Assumes that a server's utilization grows in proportion to its cost. */
  private double getMaxCost(ServerLoad server) {
    Capacity capacity = getCapacity.apply(server.serverId());
    return Math.min(
        capacity.weight() < 1 ? capacity.weight() * fullCost : Double.POSITIVE_INFINITY,
        capacity.utilization() < MIN_SIGNIFICANT_UTILIZATION
            ? Double.POSITIVE_INFINITY
            : getServerCost(server) * MAX_TARGET_UTILIZATION / capacity.utilization());
  }

  private double getWeight(ServerLoad server) {
    return getCapacity.apply(server.serverId()).weight();
  }

  /** Returns the regions that may leave {@code server}, costliest first. */
  private Deque<RegionLoad> listCandidates(ServerLoad server, LongPredicate isMovable) {
    return server.regionsById().values().stream()
        .filter(region -> region.report().getState() == RegionState.ONLINE)
        .filter(region -> isMovable.test(region.getRegionId()))
        .sorted(Comparator.comparingDouble(this::getRegionCost).reversed())
        .collect(Collectors.toCollection(ArrayDeque::new));
  }

  private double getServerCost(ServerLoad server) {
    return getCost(server.operationsPerSecond(), server.sizeBytes(), server.regionsById().size());
  }

  private double getRegionCost(RegionLoad region) {
    return getCost(region.operationsPerSecond(), region.report().getSizeBytes(), 1);
  }

  private double getCost(double operationsPerSecond, long sizeBytes, int regionCount) {
    return operationsPerSecond * costPerOperation
        + sizeBytes * costPerByte
        + regionCount * costPerRegion;
  }

  private double getMean(ToDoubleFunction<ServerLoad> measure) {
    return servers.stream().mapToDouble(measure).average().orElse(0);
  }
}
