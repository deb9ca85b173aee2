package io.regionstore.master.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.master.TestCluster;
import io.regionstore.master.store.MetadataFixture;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.LocateRequest;
import io.regionstore.protocol.MoveRegionRequest;
import io.regionstore.protocol.RegionState;
import io.regionstore.protocol.RegionSummary;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedNetwork;
import io.regionstore.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A dead server has more regions than fit a takeover, and their claims are slow. All durations are
 * simulated. See journal/bugs/splits-settle-late-after-restart.md.
 */
class BulkTakeoverTest {
  private static final int REGION_COUNT = 9_000;
  private static final int BATCH_REGION_COUNT = 4_096;

  private final TestCluster cluster =
      new TestCluster(1, 1, Map.of("master.balancer-enabled", "false"));
  private final SimulatedNetwork network = cluster.simulation.getNetwork();

  BulkTakeoverTest() {
    cluster.createTable(REGION_COUNT);
    runForSeconds(5);
  }

  @Test
  void startsNextTakeoverOnceBatchServes() {
    restartServerWithCommitDelay(Duration.ofMillis(200));

    runForSeconds(2);

    assertThat(Collections.frequency(listStates(), RegionState.OPENING))
        .isEqualTo(BATCH_REGION_COUNT);
    runForSeconds(8);
    assertThat(listStates()).containsOnly(RegionState.ONLINE);
  }

  /** The lookup comes during the opening of the priority regions, or of the first batch. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void opensRegionThatIsLocatedAfterPriorityTakeoverBeforeFirstBatch(boolean hasBatchStarted) {
    NetworkRule lostCommits =
        network.dropMessages(NetworkRule.matchRequests(ClusterMethods.COMMIT));
    var _ =
        cluster.sendToMaster(
            AdminMethods.SPLIT_REGION, TestCluster.createSplitRequest(5), TestCluster.TIMEOUT);
    runForSeconds(2);
    lostCommits.remove();
    NetworkRule openRequests =
        network.delayMessages(
            NetworkRule.matchRequests(ClusterMethods.OPEN_REGIONS), Duration.ZERO);
    restartServerWithCommitDelay(Duration.ofMillis(200));
    cluster.waitUntil(() -> openRequests.getMatchCount() > 0);
    runForSeconds(hasBatchStarted ? 1 : 0);

    cluster.callMaster(
        DataMethods.LOCATE,
        LocateRequest.newBuilder()
            .setTableName(TestCluster.TABLE_NAME)
            .setKey(MetadataFixture.createKey(10 * REGION_COUNT))
            .build());
    cluster.waitUntil(() -> listStates().getLast() == RegionState.ONLINE);

    assertThat(Collections.frequency(listStates(), RegionState.ONLINE))
        .as("at most two daughters and the located region")
        .isLessThanOrEqualTo(3);
    runForSeconds(10);
    assertThat(listStates()).containsOnly(RegionState.ONLINE);
  }

  @Test
  void keepsTermInPauseWhileClaimsContinueAfterLastTakeover() {
    restartServerWithCommitDelay(Duration.ofMillis(1_500));
    runForSeconds(45);
    assertThat(listStates()).contains(RegionState.OPENING);

    assertThat(countFailoversInPause()).isZero();
  }

  @Test
  void keepsTermInPauseDuringBulkTakeoverOfEarlierTerm() {
    restartServerWithCommitDelay(Duration.ofMillis(1_500));
    runForSeconds(13);
    assertThat(listStates()).containsOnly(RegionState.OPENING);
    String masterName = cluster.getMasterRecord().getName();
    cluster.getProcess(masterName).kill();
    runForSeconds(1);
    cluster.start(masterName);
    runForSeconds(5);

    assertThat(countFailoversInPause()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void losesTermInPauseOnceClaimsHaveEnded(boolean areClaimsLost) {
    if (areClaimsLost) {
      network.dropMessages(NetworkRule.matchRequests(ClusterMethods.COMMIT));
    }
    restartServerWithCommitDelay(Duration.ZERO);
    runForSeconds(areClaimsLost ? 45 : 15);

    assertThat(countFailoversInPause()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "7, 1"})
  void waitsForFirstHeartbeatsAfterRestartOfCluster(int outageSeconds, int expectedFailoverCount) {
    addSecondOwner();
    long restartTerm = cluster.getMasterRecord().getTerm() + 1;
    List<String> processNames = List.of("master-0", "master-1", "server-0", "server-1");
    processNames.forEach(name -> cluster.getProcess(name).kill());
    network.dropMessages(NetworkRule.matchRequests(ClusterMethods.HEARTBEAT));
    processNames.forEach(cluster::start);

    runForSeconds(outageSeconds);

    assertThat(cluster.getMasterRecord().getTerm()).isEqualTo(restartTerm + expectedFailoverCount);
  }

  @Test
  void keepsTermWhileAllNewOwnersPause() {
    List<String> newOwnerNames = List.of("server-1", "server-2");
    newOwnerNames.forEach(cluster::start);
    runForSeconds(2);
    long initialTerm = cluster.getMasterRecord().getTerm();

    cluster.getProcess("server-0").kill();
    newOwnerNames.forEach(name -> cluster.getProcess(name).pause());
    runForSeconds(3);

    assertThat(cluster.getMasterRecord().getTerm()).isEqualTo(initialTerm);
  }

  private void addSecondOwner() {
    cluster.start("server-1");
    runForSeconds(2);
    cluster.callMaster(
        AdminMethods.MOVE_REGION,
        MoveRegionRequest.newBuilder()
            .setRegionId(cluster.listRegions().getFirst().getRegionId())
            .setServerName("server-1")
            .build());
  }

  private void restartServerWithCommitDelay(Duration delay) {
    cluster.getProcess("server-0").kill();
    network.delayMessages(NetworkRule.matchRequests(ClusterMethods.COMMIT), delay);
    cluster.start("server-0");
  }

  private long countFailoversInPause() {
    long initialTerm = cluster.getMasterRecord().getTerm();
    SimulatedProcess master = cluster.getActiveMaster();
    master.pause();
    runForSeconds(3);
    master.resume();
    return cluster.getMasterRecord().getTerm() - initialTerm;
  }

  private List<RegionState> listStates() {
    return cluster.listRegions().stream().map(RegionSummary::getState).toList();
  }

  private void runForSeconds(int seconds) {
    cluster.simulation.runFor(Duration.ofSeconds(seconds));
  }
}
