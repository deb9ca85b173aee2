package io.regionstore.master;

import io.regionstore.protocol.RegionState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.ToDoubleFunction;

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
  private static final int MAX_MOVES_PER_SERVER = 4;

  private final List<ServerLoad> servers;
  private final double costPerOperation;
  private final double costPerByte;
  private final double costPerRegion;

  record Move(long regionId, long sourceId, long targetId) {}

  BalancePlanner(List<ServerLoad> servers) {
    this.servers = servers;
    costPerOperation =
        LOAD_WEIGHT / Math.max(getMean(ServerLoad::operationsPerSecond), MIN_OPERATIONS_PER_SECOND);
    costPerByte =
        SIZE_WEIGHT / Math.max(getMean(server -> (double) server.sizeBytes()), MIN_SIZE_BYTES);
    costPerRegion = COUNT_WEIGHT / Math.max(getMean(server -> server.regionsById().size()), 1);
  }

  /** Pairs the costliest servers with the cheapest, and reads only the regions of those pairs. */
  List<Move> planMoves(int maxMoveCount, LongPredicate isMovable) {
    double minDifference = TOLERANCE * getMean(this::getServerCost);
    var ranking =
        new ArrayDeque<>(
            servers.stream().sorted(Comparator.comparingDouble(this::getServerCost)).toList());
    var moves = new ArrayList<Move>();
    while (ranking.size() >= 2 && moves.size() < maxMoveCount) {
      ServerLoad source = ranking.removeLast();
      ServerLoad target = ranking.getFirst();
      if (getServerCost(source) - getServerCost(target) <= minDifference) {
        break;
      }
      int maxPairMoveCount = Math.min(MAX_MOVES_PER_SERVER, maxMoveCount - moves.size());
      if (moves.addAll(planPair(source, target, minDifference, maxPairMoveCount, isMovable))) {
        ranking.removeFirst();
      }
    }
    return moves;
  }

  private List<Move> planPair(
      ServerLoad source,
      ServerLoad target,
      double minDifference,
      int maxMoveCount,
      LongPredicate isMovable) {
    List<RegionLoad> candidates =
        source.regionsById().values().stream()
            .filter(region -> region.report().getState() == RegionState.ONLINE)
            .filter(region -> isMovable.test(region.getRegionId()))
            .sorted(Comparator.comparingDouble(this::getRegionCost).reversed())
            .toList();
    double difference = getServerCost(source) - getServerCost(target);
    var moves = new ArrayList<Move>();
    for (RegionLoad region : candidates) {
      if (moves.size() == maxMoveCount || difference <= minDifference) {
        break;
      }
      if (getRegionCost(region) < MAX_SHARE_OF_DIFFERENCE * difference) {
        moves.add(new Move(region.getRegionId(), source.serverId(), target.serverId()));
        difference -= 2 * getRegionCost(region);
      }
    }
    return moves;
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
