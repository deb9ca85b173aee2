package io.regionstore.master.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.master.TestCluster;
import io.regionstore.master.store.MetadataFixture;
import io.regionstore.master.store.MetadataRow;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.AlterTableRequest;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.RegisterRequest;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.Failpoint;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The verdicts on region servers and masters. All durations are simulated. */
class HealthPolicyTest {
  private static final int SERVER_COUNT = 5;

  private final TestCluster cluster =
      new TestCluster(1, SERVER_COUNT, Map.of("master.balancer-enabled", "false"));
  private final Simulation simulation = cluster.simulation;
  private final SimulatedProcess server = cluster.getProcess("server-0");
  private final List<SimulatedProcess> otherServers =
      IntStream.range(1, SERVER_COUNT)
          .mapToObj(index -> cluster.getProcess("server-" + index))
          .toList();

  @BeforeEach
  void createTable() {
    cluster.createTable(SERVER_COUNT);
    runForMillis(5_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 60, 90})
  void fencesPausedServerWithin270Millis(int phaseMillis) {
    runForMillis(phaseMillis);
    server.pause();

    assertThat(measureMillisUntil(Failpoint.TAKEOVER_LOG_FENCED)).isBetween(140L, 270L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 60, 90})
  void preparesFollowersOfBusyServerWithin55MillisAndFencesItWithin165(int phaseMillis) {
    makeServerBusy(server);
    runForMillis(phaseMillis);
    NetworkRule preparations = countRequests(ClusterMethods.PREPARE_TAKEOVER);
    server.pause();

    long preparationMillis = measureMillis(() -> preparations.getMatchCount() > 0);

    assertThat(preparationMillis).isBetween(20L, 55L);
    assertThat(preparationMillis + measureMillisUntil(Failpoint.TAKEOVER_LOG_FENCED))
        .isBetween(120L, 165L);
  }

  @Test
  void preparesFollowersOnceForRecurringShortPauses() {
    makeServerBusy(server);
    NetworkRule preparations = countRequests(ClusterMethods.PREPARE_TAKEOVER);

    for (int round = 0; round < 10; round++) {
      pauseProcesses(List.of(server), 45);
      runForMillis(62);
    }

    assertThat(preparations.getMatchCount()).isEqualTo(otherServers.size());
    assertNoRegionIsReassigned();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 60, 90})
  void fencesBusyServerWithin45MillisOfItsExit(int phaseMillis) {
    makeServerBusy(server);
    runForMillis(phaseMillis);
    server.kill();

    assertThat(measureMillisUntil(Failpoint.TAKEOVER_LOG_FENCED)).isLessThan(45);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 60, 90})
  void replacesPausedMasterOfBusyClusterWithin165Millis(int phaseMillis) {
    makeServerBusy(server);
    runForMillis(phaseMillis);
    cluster.getActiveMaster().pause();

    assertThat(measureMillisUntil(Failpoint.MASTER_ELECTED)).isBetween(120L, 165L);
  }

  @Test
  void fencesIsolatedServerWithin270Millis() {
    cluster.listProcessNames().forEach(name -> partitionServerFrom(cluster.getProcess(name)));

    assertThat(measureMillisUntil(Failpoint.TAKEOVER_LOG_FENCED)).isLessThan(270);
  }

  @Test
  void fencesServerAsSoonAsItsConnectionCloses() {
    server.blockEventLoop();
    runForMillis(110);
    server.kill();

    assertThat(measureMillisUntil(Failpoint.TAKEOVER_LOG_FENCED)).isLessThan(20);
  }

  @Test
  void replacesPausedMasterWithin270Millis() {
    cluster.getActiveMaster().pause();

    assertThat(measureMillisUntil(Failpoint.MASTER_ELECTED)).isBetween(140L, 270L);
  }

  @Test
  void fencesServerThatPausesWithTheMasterWithin400Millis() {
    cluster.getActiveMaster().pause();
    server.pause();

    assertThat(measureMillisUntil(Failpoint.TAKEOVER_LOG_FENCED)).isLessThan(400);
  }

  @Test
  void appliesFailureTimeoutIfWitnessesReachServer() {
    partitionServerFrom(cluster.getActiveMaster());

    assertThat(measureMillisUntil(Failpoint.TAKEOVER_LOG_FENCED)).isBetween(1_000L, 1_150L);
  }

  @Test
  void fencesServerWithBlockedEventLoopAfterThreeTimeouts() {
    server.blockEventLoop();

    assertThat(measureMillisUntil(Failpoint.TAKEOVER_LOG_FENCED)).isBetween(2_950L, 3_150L);
  }

  @ParameterizedTest
  @CsvSource({"1000, 1500, 2400", "3000, 1000, 1150", "11000, 140, 270"})
  void remembersPauseOfServerForTenTimeouts(int idleMillis, long minMillis, long maxMillis) {
    pauseProcesses(List.of(server), 700);
    runForMillis(idleMillis);
    server.pause();

    assertThat(measureMillisUntilFence()).isBetween(minMillis, maxMillis);
  }

  @ParameterizedTest
  @CsvSource({"60, 120, 165", "150, 370, 480", "300, 490, 550", "800, 120, 165"})
  void raisesTimeoutOfEveryServerAfterNearMissOfOne(
      int pauseMillis, long minMillis, long maxMillis) {
    makeServerBusy(server);
    pauseProcesses(List.of(server), pauseMillis);
    runForMillis(20_000);
    SimulatedProcess otherServer = otherServers.getFirst();
    makeServerBusy(otherServer);

    otherServer.pause();

    assertThat(measureMillisUntil(Failpoint.TAKEOVER_LOG_FENCED)).isBetween(minMillis, maxMillis);
  }

  @Test
  void keepsProcessThatPausesWhileAnotherOnItsHostResponds() {
    startServerOnSameHost();

    pauseProcesses(List.of(server), 900);

    assertNoRegionIsReassigned();
  }

  @Test
  void fencesProcessWithin270MillisIfItsWholeHostIsSilent() {
    startServerOnSameHost().pause();
    server.pause();

    assertThat(measureMillisUntil(Failpoint.TAKEOVER_LOG_FENCED)).isBetween(140L, 270L);
  }

  @Test
  void keepsServerThatPausesAfterMostOthersHave() {
    pauseProcesses(otherServers, 500);
    runForMillis(200);
    pauseProcesses(List.of(server), 2_000);

    assertNoRegionIsReassigned();
  }

  @Test
  void appliesFailureTimeoutOnceSharedPauseHasNotRecurred() {
    pauseProcesses(otherServers, 900);
    runForMillis(3_000);
    server.pause();

    assertThat(measureMillisUntilFence()).isBetween(1_000L, 1_150L);
  }

  @Test
  void replacesPausedMasterAfterFailureTimeoutOnceSharedPauseHasNotRecurred() {
    pauseProcesses(otherServers, 900);
    runForMillis(3_000);
    cluster.getActiveMaster().pause();

    assertThat(measureMillisUntil(Failpoint.MASTER_ELECTED)).isBetween(1_000L, 1_150L);
  }

  @Test
  void keepsServerThatPausesWhileSharedPausesRecur() {
    for (int round = 0; round < 4; round++) {
      pauseProcesses(otherServers, 500);
      runForMillis(1_000);
    }
    pauseProcesses(List.of(server), 2_000);

    assertNoRegionIsReassigned();
  }

  @Test
  void fencesServersThatPauseWithHalfOfTheOthersAfter1250Millis() {
    server.pause();
    otherServers.subList(0, 2).forEach(SimulatedProcess::pause);

    assertThat(measureMillisUntil(Failpoint.TAKEOVER_LOG_FENCED)).isBetween(1_250L, 1_400L);
  }

  @Test
  void keepsServerAndMasterThatPauseAfterMostEventLoopsWereLate() {
    long firstTerm = cluster.getMasterRecord().getTerm();
    otherServers.forEach(SimulatedProcess::blockEventLoop);
    runForMillis(250);
    otherServers.forEach(SimulatedProcess::resume);
    runForMillis(200);

    pauseProcesses(List.of(server), 700);
    pauseProcesses(List.of(cluster.getActiveMaster()), 700);

    assertNoRegionIsReassigned();
    assertThat(cluster.getMasterRecord().getTerm()).isEqualTo(firstTerm);
  }

  @ParameterizedTest
  @CsvSource({"500, 500, 650", "6000, 140, 270"})
  void waitsLongerForServerThatPausesDuringTakeover(
      int delayMillis, long minMillis, long maxMillis) {
    otherServers.getFirst().kill();
    runForMillis(delayMillis);
    server.pause();

    assertThat(measureMillisUntil(Failpoint.TAKEOVER_LOG_FENCED)).isBetween(minMillis, maxMillis);
  }

  @Test
  void keepsServersThatResumeOneByOneFromSharedPause() {
    server.pause();
    otherServers.forEach(SimulatedProcess::pause);
    runForMillis(700);
    for (SimulatedProcess process : otherServers) {
      process.resume();
      runForMillis(200);
    }
    server.resume();

    assertNoRegionIsReassigned();
  }

  @Test
  void keepsServerWhoseLogIsLastToLeaveSharedStall() {
    listFileServers().forEach(SimulatedProcess::pause);
    var writes =
        cluster.startWrites(
            IntStream.range(0, SERVER_COUNT)
                .mapToObj(index -> MetadataFixture.createKey(10 * index))
                .toList());
    runForMillis(30_000);
    assertThat(writes).isNotDone();
    NetworkRule lateAppends =
        simulation
            .getNetwork()
            .delayMessages(
                it ->
                    it.source().equals(server.getAddress())
                        && it.method().name().equals("AppendLogSegment"),
                Duration.ofMillis(500))
            .limitTo(3);

    listFileServers().forEach(SimulatedProcess::resume);
    cluster.await(writes);

    assertThat(lateAppends.getMatchCount()).isEqualTo(3);
    assertNoRegionIsReassigned();
  }

  @Test
  void fencesMajorityOnlyAfterLongerTimeout() {
    otherServers.forEach(SimulatedProcess::pause);

    assertThat(measureMillisUntil(Failpoint.TAKEOVER_LOG_FENCED)).isBetween(6_000L, 6_500L);
  }

  @Test
  void fencesOnlyServerOnceAnotherHasJoined() {
    otherServers.forEach(SimulatedProcess::kill);
    runForMillis(6_000);
    Address address = server.getAddress();
    server.pause();
    runForMillis(3_000);
    assertThat(cluster.listMetadataRows())
        .anyMatch(row -> row.getServer().getAddress().equals(address.toString()));

    cluster.start("server-9", new Address("10.9.9.9", address.port()));

    assertThat(measureMillisUntil(Failpoint.TAKEOVER_LOG_FENCED)).isLessThan(1_000);
  }

  @Test
  void discountsPauseOfAllProcesses() {
    long firstTerm = cluster.getMasterRecord().getTerm();
    server.pause();
    runForMillis(120);
    pauseProcesses(cluster.listProcessNames().stream().map(cluster::getProcess).toList(), 900);

    assertNoRegionIsReassigned();
    assertThat(cluster.getMasterRecord().getTerm()).isEqualTo(firstTerm);
  }

  @Test
  void fencesServerThatPausesFor65MillisInEvery90() {
    for (int millis = 0; millis < 3_500; millis += 90) {
      server.addExternalPause(Duration.ofMillis(50));
      pauseProcesses(List.of(server), 65);
      runForMillis(25);
    }

    assertThat(cluster.listRegions()).noneMatch(it -> it.getServerName().equals(server.getName()));
  }

  @Test
  void keepsServersThatShareRepeatedPauses() {
    for (int millis = 0; millis < 6_000; millis += 90) {
      otherServers.forEach(it -> it.addExternalPause(Duration.ofMillis(50)));
      pauseProcesses(otherServers, 65);
      runForMillis(25);
    }

    assertNoRegionIsReassigned();
  }

  @Test
  void fencesDisconnectedServerDespiteRecurringCommitDelays() {
    simulation.getCoordination().partition(server.getAddress());
    for (int round = 0; round < 3; round++) {
      pauseProcesses(listFileServers(), 1_500);
      runForMillis(2_500);
    }

    assertThat(cluster.listRegions()).noneMatch(it -> it.getServerName().equals(server.getName()));
  }

  /** A server's probe of the master waits for the same writes and read barriers. */
  @ParameterizedTest
  @ValueSource(strings = {"AppendLogSegment", "ConfirmLogSegment"})
  void keepsDisconnectedServerWhileMasterDelaysProbes(String methodName) {
    Address master = cluster.getActiveMaster().getAddress();
    simulation
        .getNetwork()
        .delayMessages(
            it -> it.source().equals(master) && it.method().name().equals(methodName),
            Duration.ofMillis(2_500));
    simulation.getCoordination().partition(server.getAddress());
    for (int second = 0; second < 12; second++) {
      var request =
          AlterTableRequest.newBuilder()
              .setTableName(TestCluster.TABLE_NAME)
              .setMaxRegionSizeBytes(1_000_000 + second)
              .build();
      var _ = cluster.sendToMaster(AdminMethods.ALTER_TABLE, request, TestCluster.TIMEOUT);
      runForMillis(1_000);
    }
    simulation.getNetwork().healAll();
    simulation.getCoordination().healAll();

    assertNoRegionIsReassigned();
  }

  @Test
  void revokesServerThatNeverJoinsAfterTenTimeouts() {
    Address address = simulation.startProcess("absent").getAddress();
    cluster.callMaster(
        ClusterMethods.REGISTER,
        RegisterRequest.newBuilder().setName("absent").setAddress(address.toString()).build());

    runForMillis(9_700);
    assertThat(countServerRows()).isEqualTo(SERVER_COUNT + 1);
    runForMillis(500);
    assertThat(countServerRows()).isEqualTo(SERVER_COUNT);
  }

  private SimulatedProcess startServerOnSameHost() {
    Address address = server.getAddress();
    cluster.start("server-9", new Address(address.host(), address.port() + 2));
    runForMillis(2_000);
    return cluster.getProcess("server-9");
  }

  private void makeServerBusy(SimulatedProcess owner) {
    ByteString key =
        cluster.listRegions().stream()
            .filter(region -> region.getServerName().equals(owner.getName()))
            .findFirst()
            .orElseThrow()
            .getStartKey()
            .concat(ByteString.copyFromUtf8("0"));
    cluster.writeKeys(Collections.nCopies(2_000, key));
    runForMillis(3_100);
  }

  private NetworkRule countRequests(RpcMethod<?, ?> method) {
    return simulation.getNetwork().delayMessages(NetworkRule.matchRequests(method), Duration.ZERO);
  }

  private long countServerRows() {
    return cluster.listMetadataRows().stream().filter(MetadataRow::hasServer).count();
  }

  private List<SimulatedProcess> listFileServers() {
    return Stream.of("files-0", "files-1", "files-2").map(cluster::getProcess).toList();
  }

  private void partitionServerFrom(SimulatedProcess peer) {
    simulation.getNetwork().partition(server.getAddress(), peer.getAddress());
  }

  private void pauseProcesses(List<SimulatedProcess> processes, int durationMillis) {
    processes.forEach(SimulatedProcess::pause);
    runForMillis(durationMillis);
    processes.forEach(SimulatedProcess::resume);
  }

  private void assertNoRegionIsReassigned() {
    runForMillis(3_000);
    assertThat(cluster.listRegions()).allMatch(region -> region.getEpoch() == 1);
  }

  private long measureMillisUntil(Failpoint expectedFailpoint) {
    var isReached = new AtomicBoolean();
    simulation.setFailpointListener(
        (_, failpoint) -> isReached.compareAndSet(false, failpoint == expectedFailpoint));
    return measureMillis(isReached::get);
  }

  /** A server without regions reaches no failpoint of a takeover. */
  private long measureMillisUntilFence() {
    NetworkRule fences = countRequests(FileMethods.FENCE);
    return measureMillis(() -> fences.getMatchCount() > 0);
  }

  private long measureMillis(BooleanSupplier condition) {
    long startNanos = simulation.getNowNanos();
    simulation.runUntil(condition, TestCluster.TIMEOUT);
    return (simulation.getNowNanos() - startNanos) / 1_000_000;
  }

  private void runForMillis(int millis) {
    simulation.runFor(Duration.ofMillis(millis));
  }
}
