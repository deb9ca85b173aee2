package io.regionstore.master.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.master.TestCluster;
import io.regionstore.master.store.MetadataFixture;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.LocateRequest;
import io.regionstore.protocol.RegionState;
import io.regionstore.protocol.RegionSummary;
import io.regionstore.simulation.NetworkRule;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** One server owns more regions than fit a takeover. Only the first takeover's regions open. */
class TakeoverPrioritiesTest {
  private static final int REGION_COUNT = 5_000;
  private static final int LAST_REGION_KEY = 10 * REGION_COUNT;

  private final TestCluster cluster =
      new TestCluster(1, 1, Map.of("master.balancer-enabled", "false"));

  TakeoverPrioritiesTest() {
    cluster.createTable(REGION_COUNT);
    cluster.simulation.runFor(Duration.ofSeconds(2));
    var requestCount = new AtomicInteger();
    cluster
        .simulation
        .getNetwork()
        .dropMessages(
            NetworkRule.matchRequests(ClusterMethods.OPEN_REGIONS)
                .and(_ -> requestCount.incrementAndGet() > 1));
  }

  @Test
  void opensSplittingRegionFirstAfterRestart() {
    NetworkRule lostCommits =
        cluster
            .simulation
            .getNetwork()
            .dropMessages(NetworkRule.matchRequests(ClusterMethods.COMMIT));
    var _ =
        cluster.sendToMaster(
            AdminMethods.SPLIT_REGION,
            TestCluster.createSplitRequest(LAST_REGION_KEY),
            TestCluster.TIMEOUT);
    cluster.waitUntil(() -> lostCommits.getMatchCount() > 0);

    List<String> processNames = List.of("master-0", "master-1", "server-0");
    processNames.forEach(name -> cluster.getProcess(name).kill());
    lostCommits.remove();
    processNames.forEach(cluster::start);

    assertThat(listStatesAfterTakeovers())
        .endsWith(RegionState.ONLINE)
        .containsOnlyOnce(RegionState.ONLINE);
  }

  @Test
  void opensLocatedRegionFirst() {
    cluster.start("server-1");
    cluster.simulation.runFor(Duration.ofSeconds(2));
    cluster.getProcess("server-0").pause();

    LocateRequest request =
        LocateRequest.newBuilder()
            .setTableName(TestCluster.TABLE_NAME)
            .setKey(MetadataFixture.createKey(LAST_REGION_KEY))
            .build();
    cluster.await(
        cluster
            .client
            .transport()
            .call(
                TestCluster.getAddress("server-1"),
                DataMethods.LOCATE,
                request,
                TestCluster.TIMEOUT));

    assertThat(listStatesAfterTakeovers()).endsWith(RegionState.OPENING, RegionState.ONLINE);
  }

  private List<RegionState> listStatesAfterTakeovers() {
    cluster.simulation.runFor(Duration.ofSeconds(15));
    return cluster.listRegions().stream().map(RegionSummary::getState).toList();
  }
}
