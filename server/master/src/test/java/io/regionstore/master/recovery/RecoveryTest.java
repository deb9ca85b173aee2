package io.regionstore.master.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.master.TestCluster;
import io.regionstore.master.store.MetadataFixture;
import io.regionstore.master.store.RootStorage;
import io.regionstore.metadata.SplitJournal;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.MasterRecord;
import io.regionstore.protocol.RegionSummary;
import io.regionstore.protocol.SplitAtKeyRequest;
import io.regionstore.protocol.SplitInTransition;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedCoordination.UnknownOutcome;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Failures of servers and masters. All durations are simulated, and so the same on any machine. */
class RecoveryTest {
  private static final int REGION_COUNT = 6;
  private static final int ROW_COUNT = 10 * REGION_COUNT;

  private final TestCluster cluster =
      new TestCluster(1, 3, Map.of("master.balancer-enabled", "false"));
  private final Simulation simulation = cluster.simulation;

  @BeforeEach
  void writeRows() {
    cluster.createTable(REGION_COUNT);
    cluster.writeRows(ROW_COUNT);
  }

  @AfterEach
  void assertConsistency() {
    cluster.assertRows(ROW_COUNT);
    assertThat(cluster.check().getViolationsList()).isEmpty();
  }

  @Test
  void recoversKilledServerWithinOneSecond() {
    cluster.getProcess("server-0").kill();
    assertThat(measureRecovery()).isLessThan(Duration.ofSeconds(1));
    assertThat(cluster.countRegionsPerServer()).containsExactly(3, 3);
  }

  @Test
  void recoversPausedServerWithinTwoSecondsAndLetsItRejoin() {
    cluster.getProcess("server-0").pause();
    assertThat(measureRecovery()).isLessThan(Duration.ofSeconds(2));
    cluster.getProcess("server-0").resume();
    cluster.waitUntil(() -> cluster.countRegionsPerServer().equals(List.of(3, 3, 0)));
  }

  @Test
  void keepsServerThatIsUnresponsiveJustAfterItWasGivenALog() {
    cluster.getProcess("server-0").kill();
    measureRecovery();
    cluster.getProcess("server-1").blockEventLoop();
    simulation.runFor(Duration.ofSeconds(2));
    cluster.getProcess("server-1").resume();
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(cluster.countRegionsPerServer()).containsExactly(3, 3);
  }

  @Test
  void keepsServerThatIsUnresponsiveAtTheEndOfItsReplay() {
    var paused = new CompletableFuture<Void>();
    simulation.setFailpointListener(
        (process, failpoint) -> {
          if (failpoint == Failpoint.OPEN_REPLAYED
              && process.getName().equals("server-1")
              && paused.complete(null)) {
            process.blockEventLoop();
          }
        });
    cluster.getProcess("server-0").kill();
    cluster.await(paused);
    simulation.runFor(Duration.ofSeconds(2));
    cluster.getProcess("server-1").resume();
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(cluster.countRegionsPerServer()).containsExactly(3, 3);
  }

  @Test
  void recoversServerThatIsCutOffFromTheFileServers() {
    List.of("files-0", "files-1", "files-2").forEach(name -> partition("server-0", name));
    assertThat(measureRecovery()).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void recoversWhileEveryResponseOfTheMasterIsSlow() {
    simulation
        .getNetwork()
        .delayMessages(
            NetworkRule.matchReplies(ClusterMethods.COMMIT)
                .or(NetworkRule.matchReplies(ClusterMethods.REGISTER)),
            Duration.ofMillis(600));
    cluster.getProcess("server-0").kill();
    assertThat(measureRecovery()).isLessThan(Duration.ofSeconds(3));
    cluster.start("server-0");
    cluster.waitUntil(() -> cluster.countRegionsPerServer().size() == 3);
  }

  @Test
  void replacesKilledMasterWithinOneSecond() {
    cluster.getActiveMaster().kill();
    assertThat(measureRecovery()).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void recoversMostServersWithinOneSecondOfMasterFailover() {
    cluster.getProcess("server-0").kill();
    cluster.getProcess("server-1").kill();
    cluster.getActiveMaster().kill();
    assertThat(measureRecovery()).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void replacesPausedMasterWithinTwoSecondsAndDemotesIt() {
    SimulatedProcess first = cluster.getActiveMaster();
    first.pause();
    assertThat(measureRecovery()).isLessThan(Duration.ofSeconds(2));
    MasterRecord successor = cluster.getMasterRecord();
    CompletableFuture<?> staleRead =
        cluster
            .client
            .transport()
            .call(
                first.getAddress(),
                AdminMethods.LIST_TABLES,
                Empty.getDefaultInstance(),
                TestCluster.TIMEOUT);
    simulation.runFor(Duration.ofMillis(10));
    first.resume();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(staleRead).isCompletedExceptionally();
    assertThat(cluster.getMasterRecord()).isEqualTo(successor);
    cluster.getActiveMaster().pause();
    assertThat(measureRecovery()).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void deposedMasterToleratesOnePauseOfItsNewSuccessor() {
    SimulatedProcess first = cluster.getActiveMaster();
    first.pause();
    simulation.runFor(Duration.ofMillis(1500));
    first.resume();
    simulation.runFor(Duration.ofMillis(1500));
    MasterRecord successorRecord = cluster.getMasterRecord();
    SimulatedProcess successor = cluster.getActiveMaster();
    successor.pause();
    simulation.runFor(Duration.ofMillis(1500));
    successor.resume();
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(successor).isNotSameAs(first);
    assertThat(cluster.getMasterRecord()).isEqualTo(successorRecord);
  }

  @Test
  void resignsWhenOnlyTheStandbyReachesTheServers() {
    String masterName = cluster.getActiveMaster().getName();
    List.of("server-0", "server-1", "server-2").forEach(name -> partition(masterName, name));
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(cluster.getActiveMaster().getName()).isNotEqualTo(masterName);
    assertThat(cluster.listRegions()).allMatch(region -> region.getEpoch() == 1);
  }

  @Test
  void resignsWhenCutOffFromTheFileServers() {
    String masterName = cluster.getActiveMaster().getName();
    List.of("files-0", "files-1", "files-2").forEach(name -> partition(masterName, name));
    assertThat(measureRecovery()).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void keepsTermWhenTheMastersCannotReachEachOther() {
    long firstTerm = cluster.getMasterRecord().getTerm();
    partition("master-0", "master-1");
    simulation.runFor(Duration.ofSeconds(60));
    assertThat(cluster.getMasterRecord().getTerm()).isEqualTo(firstTerm);
  }

  @Test
  void declaresNobodyDeadDuringCoordinationOutage() {
    simulation.getCoordination().setAvailable(false);
    simulation.runFor(Duration.ofSeconds(15));
    simulation.getCoordination().setAvailable(true);
    assertThat(cluster.listRegions()).allMatch(region -> region.getEpoch() == 1);
  }

  @ParameterizedTest
  @EnumSource(UnknownOutcome.class)
  void takesOverRootRecordDespiteUnknownOutcome(UnknownOutcome outcome) {
    MasterRecord first = cluster.getMasterRecord();
    simulation.getCoordination().failNextWrite(RootStorage.PATH::equals, outcome);
    cluster.getActiveMaster().kill();
    measureRecovery();
    assertThat(cluster.getMasterRecord().getTerm()).isEqualTo(first.getTerm() + 1);
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "TAKEOVER_LOG_FENCED",
        "TAKEOVER_COMMITTED",
        "COMMIT_RECEIVED",
        "COMMIT_DURABLE",
        "GARBAGE_SELECTED",
        "GARBAGE_DELETED"
      })
  void finishesRecoveryAfterMasterDiesDuringIt(Failpoint failpoint) {
    SimulatedProcess master = cluster.getActiveMaster();
    killAt(master, failpoint);
    cluster.getProcess("server-0").kill();
    cluster.callForTable(AdminMethods.FLUSH_TABLE);
    cluster.waitUntil(() -> !master.isAlive());
    cluster.waitUntil(() -> cluster.check().getGarbageFiles() == 0);
  }

  @ParameterizedTest
  @EnumSource(
      names = {"MASTER_ELECTED", "MASTER_PREDECESSOR_FENCED", "OPEN_COMMITTED", "OPEN_REPLAYED"})
  void recoversAfterSuccessorDiesDuringActivation(Failpoint failpoint) {
    SimulatedProcess master = cluster.getActiveMaster();
    SimulatedProcess standby =
        cluster.getProcess(master.getName().equals("master-0") ? "master-1" : "master-0");
    killAt(standby, failpoint);
    master.kill();
    cluster.waitUntil(() -> !standby.isAlive());
    cluster.start(master.getName());
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "SPLIT_JOURNALED",
        "SPLIT_PARENT_OFFLINE",
        "SPLIT_COMMITTED",
        "SPLIT_DAUGHTERS_OPEN"
      })
  void resolvesSplitOfKilledServer(Failpoint failpoint) {
    SimulatedProcess owner = cluster.getProcess(cluster.listRegions().getFirst().getServerName());
    killAt(owner, failpoint);
    Futures.logFailure(
        cluster
            .client
            .transport()
            .call(
                owner.getAddress(),
                ClusterMethods.SPLIT_AT_KEY,
                SplitAtKeyRequest.newBuilder()
                    .setTableId(cluster.getTableId())
                    .setKey(MetadataFixture.createKey(5))
                    .build(),
                TestCluster.TIMEOUT),
        "the split");
    cluster.waitUntil(() -> !owner.isAlive());
    cluster.waitUntil(() -> cluster.check().getSplitsInTransition() == 0);
    boolean isCommitted = failpoint.compareTo(Failpoint.SPLIT_COMMITTED) >= 0;
    assertThat(cluster.listRegions()).hasSize(REGION_COUNT + (isCommitted ? 1 : 0));
  }

  @Test
  void raisesEpochBeforeDeletingStaleJournalRecordOfLiveOwner() {
    RegionSummary parent = cluster.listRegions().getFirst();
    SplitInTransition split =
        SplitInTransition.newBuilder()
            .setParentId(parent.getRegionId())
            .setParentEpoch(parent.getEpoch())
            .setLowerDaughterId(5)
            .setOwnerId(
                cluster.listMetadataRows().stream()
                    .filter(row -> row.getRegion().getRegionId() == parent.getRegionId())
                    .findAny()
                    .orElseThrow()
                    .getRegion()
                    .getOwnerId())
            .build();
    cluster.await(new SplitJournal(cluster.client.coordinationStore()).add(split));
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(cluster.check().getSplitsInTransition()).isEqualTo(1);
    cluster.waitUntil(() -> cluster.check().getSplitsInTransition() == 0);
    assertThat(cluster.listRegions().getFirst().getEpoch()).isEqualTo(parent.getEpoch() + 1);
    cluster.callForTable(AdminMethods.FLUSH_TABLE);
  }

  @Test
  void deletesJournalRecordOfCommittedSplitWithoutWaitingForItsAge() {
    long liveServerId =
        cluster.listMetadataRows().stream()
            .filter(row -> row.hasServer())
            .findAny()
            .orElseThrow()
            .getServer()
            .getServerId();
    SplitInTransition split =
        SplitInTransition.newBuilder()
            .setParentId(Long.MAX_VALUE)
            .setLowerDaughterId(5)
            .setOwnerId(liveServerId)
            .build();
    cluster.await(new SplitJournal(cluster.client.coordinationStore()).add(split));
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(cluster.check().getSplitsInTransition()).isZero();
  }

  @Test
  void spreadsRegionsAfterWholeClusterRestart() {
    cluster.listProcessNames().forEach(name -> cluster.getProcess(name).kill());
    for (String name : cluster.listProcessNames()) {
      cluster.start(name);
      simulation.runFor(Duration.ofMillis(700));
    }
    cluster.assertRows(ROW_COUNT);
    assertThat(cluster.countRegionsPerServer()).containsExactly(2, 2, 2);
  }

  @Test
  void sharesReplayBetweenEmptyServerAndLoadedOne() {
    cluster.getProcess("server-0").kill();
    measureRecovery();
    cluster.start("server-0");
    cluster.waitUntil(() -> cluster.countRegionsPerServer().size() == 3);
    cluster.getProcess("server-1").kill();
    measureRecovery();
    assertThat(cluster.countRegionsPerServer()).containsExactlyInAnyOrder(4, 2);
  }

  @Test
  void leavesNewProcessOutOfReplayWhenTwoOthersAreWarm() {
    simulation.runFor(Duration.ofSeconds(30));
    cluster.start("server-3");
    cluster.waitUntil(() -> cluster.countRegionsPerServer().size() == 4);
    cluster.getProcess("server-1").kill();
    measureRecovery();
    assertThat(cluster.countRegionsPerServer()).containsExactlyInAnyOrder(3, 3, 0);
  }

  @Test
  void givesEachLogToOneServerAfterWholeClusterRestart() {
    List<Set<Long>> expectedGroups = groupRegionIdsByOwner();
    cluster.listProcessNames().forEach(name -> cluster.getProcess(name).kill());
    cluster.listProcessNames().forEach(cluster::start);
    cluster.assertRows(ROW_COUNT);
    assertThat(groupRegionIdsByOwner()).containsExactlyInAnyOrderElementsOf(expectedGroups);
  }

  @Test
  void outvotesWrongClockOfNewMaster() {
    SimulatedProcess master = cluster.getActiveMaster();

    List.of("master-0", "master-1")
        .forEach(name -> cluster.getProcess(name).setClockOffset(Duration.ofDays(365)));
    master.kill();
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(cluster.getClusterTimeErrorMicros()).isBetween(-1_000_000L, 1_000_000L);
    assertThat(cluster.hasClockStep()).isFalse();
  }

  private List<Set<Long>> groupRegionIdsByOwner() {
    return List.copyOf(
        cluster.listRegions().stream()
            .collect(
                Collectors.groupingBy(
                    RegionSummary::getServerName,
                    Collectors.mapping(RegionSummary::getRegionId, Collectors.toSet())))
            .values());
  }

  private void killAt(SimulatedProcess target, Failpoint failpoint) {
    simulation.setFailpointListener(
        (process, reached) -> {
          if (process.equals(target) && reached == failpoint) {
            target.kill();
          }
        });
  }

  private void partition(String firstName, String secondName) {
    simulation
        .getNetwork()
        .partition(TestCluster.getAddress(firstName), TestCluster.getAddress(secondName));
  }

  /** Returns the time until every row has been located at a master and read. */
  private Duration measureRecovery() {
    long startNanos = simulation.getNowNanos();
    cluster.assertRows(ROW_COUNT);
    return Duration.ofNanos(simulation.getNowNanos() - startNanos);
  }
}
