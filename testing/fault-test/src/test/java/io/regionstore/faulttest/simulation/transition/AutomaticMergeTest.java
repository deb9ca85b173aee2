package io.regionstore.faulttest.simulation.transition;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static io.regionstore.faulttest.simulation.ScriptedCluster.defineTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.RegionInfo;
import io.regionstore.client.Scan;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.simulation.NetworkRule;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cause of each boundary reaches the master's planner, and outlives a failover. */
class AutomaticMergeTest {
  private static final List<String> KEYS =
      IntStream.range(10, 60).mapToObj(Integer::toString).toList();

  private final ScriptedCluster script =
      new ScriptedCluster(
          1,
          defineTable().withMaxRegionSize(64 << 10),
          Map.of(
              "master.merge-quiet-time", "3s",
              "master.merge-boundary-age", "40s",
              "region.split-load", "50"));

  @Test
  void mergesRegionsThatDeletesHaveEmptied() {
    var random = new Random(1);
    KEYS.forEach(key -> script.put(key, new BigInteger(30_000, random).toString(36)));
    script.simulation.runFor(Duration.ofSeconds(10));
    assertThat(script.listRegions()).hasSizeGreaterThan(3);
    script.moveRegion("59", script.findOtherServer(script.findOwner("59")));

    KEYS.subList(1, KEYS.size() - 1).forEach(key -> script.await(script.table.deleteRow(key)));
    script.await(script.admin.compactTable(TABLE));
    script.simulation.runFor(Duration.ofSeconds(25));

    assertThat(script.listRegions()).hasSize(1);
    assertThat(script.scanKeys(Scan.ALL)).containsExactly("10", "59");
  }

  @Test
  void keepsBoundaryOfSplitBySizeOnceItIsRequested() {
    var random = new Random(1);
    KEYS.forEach(key -> script.put(key, new BigInteger(30_000, random).toString(36)));
    script.simulation.runFor(Duration.ofSeconds(10));
    byte[] boundary = script.listRegions().get(1).startKey();

    script.await(script.admin.splitRegion(TABLE, boundary));

    KEYS.forEach(key -> script.await(script.table.deleteRow(key)));
    script.await(script.admin.compactTable(TABLE));
    script.simulation.runFor(Duration.ofSeconds(25));
    assertThat(script.listRegions())
        .map(RegionInfo::startKey)
        .containsExactly(new byte[0], boundary);
  }

  @Test
  void keepsBoundaryThatIsRequestedAfterItsMergeWasPlanned() {
    script.splitAt("m");
    script.moveRegion("m", script.findOtherServer(script.findOwner("a")));
    script.put("m", "The smaller, lower region is the one that moves.");
    script.await(script.admin.flushTable(TABLE));
    NetworkRule delayedMoves =
        script
            .simulation
            .getNetwork()
            .delayMessages(
                NetworkRule.matchRequests(ClusterMethods.RELEASE_REGION), Duration.ofMillis(300));
    for (int count = 0; count < 5_000 && delayedMoves.getMatchCount() == 0; count++) {
      script.simulation.runFor(Duration.ofMillis(10));
    }
    assertThat(delayedMoves.getMatchCount()).isPositive();

    script.splitAt("m");
    script.simulation.runFor(Duration.ofSeconds(10));

    assertThat(script.listRegions()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {8, -8})
  void keepsRequestedBoundaryDuringClockError(int errorDays) {
    script.splitAt("g");
    script.cluster.getNodes().forEach(node -> node.setClockOffset(Duration.ofDays(errorDays)));
    script.simulation.runFor(Duration.ofSeconds(5));
    script.splitAt("m");
    script.simulation.runFor(Duration.ofSeconds(15));
    script.cluster.getNodes().forEach(node -> node.setClockOffset(Duration.ZERO));
    script.simulation.runFor(Duration.ofSeconds(15));

    assertThat(script.listRegions()).hasSize(3);
  }

  @Test
  void keepsRequestedBoundariesForTheirAgeAcrossFailover() {
    script.await(
        script.admin.createTable(
            TableDefinition.create("presplit").withFamily(FAMILY), List.of(new byte[] {'m'})));
    script.splitAt("m");
    script.simulation.runFor(Duration.ofSeconds(20));
    script.cluster.getActiveMaster().getProcess().kill();

    script.simulation.runFor(Duration.ofSeconds(18));
    assertThat(script.listRegions()).hasSize(2);
    assertThat(script.await(script.admin.listRegions("presplit"))).hasSize(2);

    script.simulation.runFor(Duration.ofSeconds(10));
    assertThat(script.listRegions()).hasSize(1);
    assertThat(script.await(script.admin.listRegions("presplit"))).hasSize(1);
  }

  @Test
  void keepsSplitByLoadAcrossFailover() {
    KEYS.forEach(key -> script.put(key, "value"));
    for (int count = 0; count < 100 && script.listRegions().size() == 1; count++) {
      KEYS.forEach(script::get);
      script.simulation.runFor(Duration.ofMillis(300));
    }
    script.cluster.getActiveMaster().getProcess().kill();
    script.simulation.runFor(Duration.ofSeconds(60));
    assertThat(script.listRegions()).hasSize(2);
  }
}
