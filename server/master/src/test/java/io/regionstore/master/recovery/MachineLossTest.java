package io.regionstore.master.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.master.TestCluster;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.Failpoint;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures of several roles at once. All durations are simulated. */
class MachineLossTest {
  private static final int SERVER_COUNT = 5;
  private static final int REGION_COUNT = 2 * SERVER_COUNT;
  private static final int ROW_COUNT = 10 * REGION_COUNT;

  private final TestCluster cluster =
      new TestCluster(1, SERVER_COUNT, Map.of("master.balancer-enabled", "false"));
  private final Simulation simulation = cluster.simulation;

  @BeforeEach
  void createTable() {
    cluster.createTable(REGION_COUNT);
    cluster.writeRows(ROW_COUNT);
    simulation.runFor(Duration.ofSeconds(5));
  }

  @Test
  void runsTheTimeoutsOfMasterAndRegionServerConcurrently() {
    pauseMachine();

    assertThat(measureTimeUntilReplayed()).isLessThan(Duration.ofMillis(1500));
  }

  @Test
  void claimsTheTermOnceAfterTheCoordinatorsHaveElectedALeader() {
    long firstTerm = cluster.getMasterRecord().getTerm();
    pauseMachine();
    simulation.getCoordination().setFailureProbability(1);
    simulation.schedule(Duration.ofMillis(1300), simulation.getCoordination()::healAll);

    assertThat(measureTimeUntilReplayed()).isLessThan(Duration.ofMillis(1700));
    assertThat(cluster.getMasterRecord().getTerm()).isEqualTo(firstTerm + 1);
  }

  @Test
  void keepsServerWhoseEventLoopIsBlockedDuringTheFailover() {
    cluster.getActiveMaster().blockEventLoop();
    simulation.runFor(Duration.ofMillis(100));
    cluster.getProcess("server-0").blockEventLoop();
    simulation.runFor(Duration.ofMillis(990));
    cluster.getProcess("server-0").resume();

    assertNoRegionIsReassigned();
  }

  @Test
  void countsNoUnresponsiveTimeWhileTheStandbyIsCutOffFromMostServers() {
    SimulatedProcess master = cluster.getActiveMaster();
    Address standby =
        TestCluster.getAddress(master.getName().equals("master-0") ? "master-1" : "master-0");
    for (int index = 1; index < SERVER_COUNT; index++) {
      simulation.getNetwork().partition(standby, TestCluster.getAddress("server-" + index));
    }
    simulation.getCoordination().partition(standby);
    master.pause();
    simulation.runFor(Duration.ofSeconds(3));

    cluster.getProcess("server-1").pause();
    simulation.getNetwork().healAll();
    simulation.getCoordination().healAll();
    simulation.runFor(Duration.ofMillis(950));
    cluster.getProcess("server-1").resume();

    assertNoRegionIsReassigned();
  }

  @Test
  void replaysWithoutTheCoordinators() {
    for (int index = 0; index < SERVER_COUNT; index++) {
      simulation.getCoordination().partition(TestCluster.getAddress("server-" + index));
    }
    cluster.getProcess("server-0").kill();

    assertThat(measureTimeUntilReplayed()).isLessThan(Duration.ofMillis(200));
  }

  @Test
  void waitsForNoTimeoutAfterAllProcessesRestart() {
    cluster.listProcessNames().forEach(name -> cluster.getProcess(name).kill());
    cluster.listProcessNames().forEach(cluster::start);

    assertThat(measureTimeUntilReplayed()).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void keepsMasterWhoseEventLoopIsBlockedRepeatedly() {
    long firstTerm = cluster.getMasterRecord().getTerm();
    SimulatedProcess master = cluster.getActiveMaster();

    for (int pauseMillis : new int[] {700, 1400}) {
      master.blockEventLoop();
      simulation.runFor(Duration.ofMillis(pauseMillis));
      master.resume();
      simulation.runFor(Duration.ofSeconds(1));
    }

    assertThat(cluster.getMasterRecord().getTerm()).isEqualTo(firstTerm);
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 700, 900})
  void continuesTheTimeoutOfAServerAfterTheMasterIsKilled(int delayMillis) {
    cluster.getProcess("server-0").pause();
    simulation.runFor(Duration.ofMillis(delayMillis));
    cluster.getActiveMaster().kill();

    assertThat(measureTimeUntilReplayed().plusMillis(delayMillis))
        .isLessThan(Duration.ofMillis(1500));
  }

  @Test
  void keepsServerThatOnlyTheKilledMasterCouldNotReach() {
    SimulatedProcess master = cluster.getActiveMaster();
    simulation
        .getNetwork()
        .partition(TestCluster.getAddress(master.getName()), TestCluster.getAddress("server-0"));
    simulation.runFor(Duration.ofMillis(900));
    master.kill();

    assertNoRegionIsReassigned();
  }

  @Test
  void keepsServerWhoseEventLoopIsBlockedWhenTheMasterIsKilled() {
    SimulatedProcess server = cluster.getProcess("server-0");
    blockEventLoop(server, Duration.ofMillis(800));
    simulation.runFor(Duration.ofSeconds(2));
    blockEventLoop(server, Duration.ofMillis(1900));
    simulation.runFor(Duration.ofMillis(1200));
    cluster.getActiveMaster().kill();

    assertNoRegionIsReassigned();
  }

  @Test
  void appliesThePlainTimeoutToANewOwnerAfterItsReplay() {
    var newOwners = new ArrayList<SimulatedProcess>();
    runAtFirstReplay(newOwners::add);
    cluster.getProcess("server-0").kill();
    simulation.runFor(Duration.ofMillis(300));
    newOwners.getFirst().pause();

    assertThat(measureTimeUntilReplayed()).isLessThan(Duration.ofMillis(1500));
  }

  @ParameterizedTest
  @ValueSource(strings = {"server-1", "server-2", "server-3", "server-4"})
  void appliesThePlainTimeoutToAServerThatPausedBeforeATakeover(String serverName) {
    cluster.getProcess(serverName).pause();
    cluster.getProcess("server-0").kill();

    assertThat(measureTimeUntilReplayed()).isLessThan(Duration.ofMillis(1500));
  }

  @Test
  void keepsNewOwnerThatIsUnresponsiveDuringItsReplay() {
    runAtFirstReplay(newOwner -> blockEventLoop(newOwner, Duration.ofMillis(2500)));
    cluster.getProcess("server-0").kill();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(cluster.listRegions())
        .filteredOn(region -> region.getEpoch() > 1)
        .hasSize(REGION_COUNT / SERVER_COUNT);
  }

  /** See journal/bugs/overlapping-faults-prolong-failure-detection.md. */
  @Test
  void recoversWithin2SecondsIfTheMasterPausesJustBeforeItsVerdict() {
    cluster.getProcess("server-0").pause();
    simulation.runFor(Duration.ofMillis(950));
    cluster.getActiveMaster().pause();
    Duration stall = measureTimeUntilReplayed().plusMillis(950);

    assertThat(stall).isLessThan(Duration.ofSeconds(2));
  }

  private void runAtFirstReplay(Consumer<SimulatedProcess> action) {
    var hasRun = new AtomicBoolean();
    simulation.setFailpointListener(
        (process, failpoint) -> {
          if (failpoint == Failpoint.OPEN_REPLAYED && !hasRun.getAndSet(true)) {
            action.accept(process);
          }
        });
  }

  private void blockEventLoop(SimulatedProcess process, Duration duration) {
    process.blockEventLoop();
    simulation.schedule(duration, process::resume);
  }

  private void pauseMachine() {
    cluster.getActiveMaster().pause();
    List.of("server-0", "files-0").forEach(name -> cluster.getProcess(name).pause());
  }

  private void assertNoRegionIsReassigned() {
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(cluster.listRegions()).allMatch(region -> region.getEpoch() == 1);
  }

  /** Reads all rows, and returns the time until the last region was opened. */
  private Duration measureTimeUntilReplayed() {
    long startNanos = simulation.getNowNanos();
    var durations = new ArrayList<Duration>();
    simulation.setFailpointListener(
        (_, failpoint) -> {
          if (failpoint == Failpoint.OPEN_REPLAYED) {
            durations.add(Duration.ofNanos(simulation.getNowNanos() - startNanos));
          }
        });
    cluster.assertRows(ROW_COUNT);
    return durations.getLast();
  }
}
