package io.regionstore.master.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.master.balance.BalancePlanner.Capacity;
import io.regionstore.master.balance.BalancePlanner.Move;
import io.regionstore.master.membership.RegionLoad;
import io.regionstore.master.membership.ServerLoad;
import io.regionstore.protocol.RegionReport;
import io.regionstore.protocol.RegionState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BalancePlannerTest {
  private static final long GIB = 1L << 30;

  @Test
  void spreadsTwoDaughtersOverIdleServers() {
    var cluster = new Cluster(3);
    cluster.addRegions(0, 2, 0, 0);
    assertThat(cluster.balance(regionId -> true)).isEqualTo(1);
    assertThat(cluster.countRegions()).containsExactlyInAnyOrder(1, 1, 0);
  }

  @Test
  void fillsNewServer() {
    var cluster = new Cluster(4);
    IntStream.range(0, 3).forEach(serverId -> cluster.addRegions(serverId, 40, GIB, 100));
    cluster.balance(regionId -> true);
    assertThat(cluster.countRegions()).allMatch(count -> count >= 24 && count <= 36);
  }

  @Test
  void separatesBusyRegionsAlthoughCountsAreEqual() {
    var cluster = new Cluster(2);
    cluster.addRegions(0, 2, GIB, 50_000);
    cluster.addRegions(0, 8, GIB, 0);
    cluster.addRegions(1, 10, GIB, 0);
    cluster.balance(regionId -> true);
    assertThat(cluster.listLoads()).allMatch(load -> load.operationsPerSecond() == 50_000);
  }

  @Test
  void leavesSmallDifferencesAndPinnedRegionsAlone() {
    var cluster = new Cluster(2);
    cluster.addRegions(0, 22, GIB, 100);
    cluster.addRegions(1, 18, GIB, 100);
    assertThat(cluster.balance(regionId -> true)).isZero();
    cluster.addRegions(0, 40, GIB, 100);
    assertThat(cluster.balance(regionId -> false)).isZero();
  }

  @Test
  void fillsNewServerOnlyUpToItsWeight() {
    var cluster = new Cluster(3);
    IntStream.range(0, 2).forEach(serverId -> cluster.addRegions(serverId, 46, GIB, 100));
    cluster.capacitiesByServerId.put(2L, new Capacity(0.25, 0, false));
    cluster.balance(regionId -> true);
    assertThat(cluster.countRegions()).containsExactly(41, 41, 10);
  }

  @ParameterizedTest
  @CsvSource({"0, 0.3, 40", "0.5, 0.3, 16", "0, 0.7, 10", "0, 0.9, 0"})
  void evictsExcessLoadWithoutSaturatingTargets(
      double sourceWeight, double targetUtilization, int expectedMoveCount) {
    var cluster = new Cluster(3);
    for (int serverId = 0; serverId < 3; serverId++) {
      cluster.addRegions(serverId, 40, GIB, 100);
      cluster.capacitiesByServerId.put(
          (long) serverId,
          new Capacity(serverId == 0 ? sourceWeight : 1, targetUtilization, false));
    }
    assertThat(cluster.planEvictionsFromFirstServer()).hasSize(expectedMoveCount);
  }

  @Test
  void keepsHotRegionOnSaturatedServer() {
    var cluster = new Cluster(3);
    cluster.addRegions(0, 1, GIB, 50_000);
    IntStream.range(0, 3).forEach(serverId -> cluster.addRegions(serverId, 4, GIB, 100));
    cluster.capacitiesByServerId.put(0L, new Capacity(0.25, 0.5, true));

    assertThat(cluster.planEvictionsFromFirstServer())
        .extracting(Move::regionId)
        .containsExactly(2L, 3L, 4L, 5L);
  }

  @Test
  void evensOutSmallDifferenceForSaturatedServer() {
    var cluster = new Cluster(2);
    cluster.addRegions(0, 23, GIB, 100);
    cluster.addRegions(1, 19, GIB, 100);
    cluster.capacitiesByServerId.put(0L, new Capacity(1, 0.5, true));

    assertThat(cluster.balance(regionId -> true)).isEqualTo(1);
  }

  @Test
  void keepsRateOfRegionThatSplits() {
    var cluster = new Cluster(1);
    cluster.addRegions(0, 1, GIB, 5_000);
    List<RegionReport> daughters =
        IntStream.of(2, 3)
            .mapToObj(regionId -> RegionReport.newBuilder().setRegionId(regionId).build())
            .toList();

    assertThat(cluster.listLoads().getFirst().advance(daughters, 1).operationsPerSecond())
        .isEqualTo(5_000);
  }

  @Property(tries = 200, seed = "3")
  void convergesWithoutCooldowns(@ForAll long seed) {
    var random = new Random(seed);
    int serverCount = random.nextInt(2, 12);
    int regionCount = random.nextInt(1, 200);
    var cluster = new Cluster(serverCount);
    for (int rank = 1; rank <= regionCount; rank++) {
      cluster.addRegions(
          random.nextInt(1 + serverCount / 2), 1, random.nextLong(10 * GIB), 50_000.0 / rank);
    }
    assertThat(cluster.balance(regionId -> true)).isLessThanOrEqualTo(2 * regionCount);
  }

  private static final class Cluster {
    private static final int MAX_MOVES_PER_ROUND = 8;
    private final List<Map<Long, RegionLoad>> regionsByServerIndex = new ArrayList<>();
    private final Map<Long, Capacity> capacitiesByServerId = new TreeMap<>();
    private long lastRegionId;

    Cluster(int serverCount) {
      IntStream.range(0, serverCount).forEach(index -> regionsByServerIndex.add(new TreeMap<>()));
    }

    void addRegions(int serverId, int count, long sizeBytes, double operationsPerSecond) {
      for (int index = 0; index < count; index++) {
        RegionReport report =
            RegionReport.newBuilder()
                .setRegionId(++lastRegionId)
                .setState(RegionState.ONLINE)
                .setSizeBytes(sizeBytes)
                .build();
        regionsByServerIndex
            .get(serverId)
            .put(lastRegionId, new RegionLoad(report, operationsPerSecond, operationsPerSecond));
      }
    }

    /** Applies plans until one is empty, or for 1,000 rounds, and returns the number of moves. */
    int balance(LongPredicate isMovable) {
      int moveCount = 0;
      for (int round = 0; round < 1_000; round++) {
        List<Move> moves =
            createPlanner().planMoves(MAX_MOVES_PER_ROUND, _ -> true, _ -> true, isMovable);
        assertThat(moves).hasSizeLessThanOrEqualTo(MAX_MOVES_PER_ROUND);
        if (moves.isEmpty()) {
          break;
        }
        for (Move move : moves) {
          RegionLoad region =
              regionsByServerIndex.get((int) move.sourceId()).remove(move.regionId());
          regionsByServerIndex.get((int) move.targetId()).put(move.regionId(), region);
        }
        moveCount += moves.size();
      }
      return moveCount;
    }

    BalancePlanner createPlanner() {
      return new BalancePlanner(
          listLoads(),
          serverId -> capacitiesByServerId.getOrDefault(serverId, new Capacity(1, 0, false)));
    }

    List<Move> planEvictionsFromFirstServer() {
      return createPlanner()
          .planEvictions(256, serverId -> serverId == 0, serverId -> serverId != 0, _ -> true);
    }

    List<ServerLoad> listLoads() {
      return IntStream.range(0, regionsByServerIndex.size())
          .mapToObj(
              index -> ServerLoad.of(index, List.copyOf(regionsByServerIndex.get(index).values())))
          .toList();
    }

    List<Integer> countRegions() {
      return regionsByServerIndex.stream().map(Map::size).toList();
    }
  }
}
