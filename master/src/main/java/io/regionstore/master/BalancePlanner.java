package io.regionstore.master;

import io.regionstore.protocol.RegionState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * Chooses moves that even out the servers' costs. A region's cost is a weighted sum of its shares
 * of the cluster's operations, bytes and regions.
 *
 * <p>Two rules give hysteresis: servers whose costs differ by less than {@link #TOLERANCE} of the
 * mean are left alone, and a region moves only if its cost is well below their difference, so that
 * the opposite move never qualifies.
 */
final class BalancePlanner {
  private static final double LOAD_WEIGHT = 0.5;
  private static final double SIZE_WEIGHT = 0.3;
  private static final double COUNT_WEIGHT = 0.2;

  // Below these means per server, load and size count for proportionally less: they are noise.
  private static final double MIN_OPERATIONS_PER_SECOND = 1_000;
  private static final double MIN_SIZE_BYTES = 256 << 20;

  private static final double TOLERANCE = 0.3;
  private static final double MAX_SHARE_OF_DIFFERENCE = 0.7;

  private final List<ServerLoad> servers;
  private final double costPerOperation;
  private final double costPerByte;
  private final double costPerRegion;

  record Move(long regionId, long sourceId, long targetId) {}

  /** A server's cost after the moves that have been planned so far. */
  private record Projection(ServerLoad server, double cost) {
    long serverId() {
      return server.serverId();
    }

    Projection addCost(double addedCost) {
      return new Projection(server, cost + addedCost);
    }
  }

  BalancePlanner(List<ServerLoad> servers) {
    this.servers = servers;
    costPerOperation =
        LOAD_WEIGHT / Math.max(getMean(ServerLoad::operationsPerSecond), MIN_OPERATIONS_PER_SECOND);
    costPerByte =
        SIZE_WEIGHT / Math.max(getMean(server -> (double) server.sizeBytes()), MIN_SIZE_BYTES);
    costPerRegion = COUNT_WEIGHT / Math.max(getMean(server -> server.regionsById().size()), 1);
  }

  /** Moves one region at a time from the server that is then costliest to the cheapest. */
  List<Move> planMoves(int maxMoveCount, LongPredicate isMovable) {
    double minDifference = TOLERANCE * getMean(this::getServerCost);
    var ranking =
        new TreeSet<>(
            Comparator.comparingDouble(Projection::cost).thenComparingLong(Projection::serverId));
    servers.forEach(server -> ranking.add(new Projection(server, getServerCost(server))));
    var candidatesByServerId = new HashMap<Long, Deque<RegionLoad>>();
    var moves = new ArrayList<Move>();
    while (ranking.size() >= 2 && moves.size() < maxMoveCount) {
      Projection source = ranking.removeLast();
      double difference = source.cost() - ranking.getFirst().cost();
      if (difference <= minDifference) {
        break;
      }
      Deque<RegionLoad> candidates =
          candidatesByServerId.computeIfAbsent(
              source.serverId(), _ -> listCandidates(source.server(), isMovable));
      RegionLoad region = candidates.pollFirst();
      while (region != null && getRegionCost(region) >= MAX_SHARE_OF_DIFFERENCE * difference) {
        region = candidates.pollFirst();
      }
      if (region != null) {
        Projection target = ranking.removeFirst();
        moves.add(new Move(region.getRegionId(), source.serverId(), target.serverId()));
        ranking.add(source.addCost(-getRegionCost(region)));
        ranking.add(target.addCost(getRegionCost(region)));
      }
    }
    return moves;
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
