package io.regionstore.faulttest.simulation.transition;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static io.regionstore.faulttest.simulation.ScriptedCluster.defineTable;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.Scan;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.faulttest.simulation.SimulatedCluster;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The moves that slow, new and stopping servers cause under a steady write load. */
@SuppressWarnings("NullAway.Init") // startLoad assigns the fields.
class BalancerTest {
  private static final int REGION_COUNT = 120;
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(5);

  private final Simulation simulation = new Simulation(1);
  private final List<CompletableFuture<Void>> writes = new ArrayList<>();
  private boolean isWriting = true;
  private ScriptedCluster script;
  private List<Node> servers;
  private Node server;
  private boolean arePausesExternal;

  @AfterEach
  void checkThatAllWritesAreStored() {
    isWriting = false;
    script.await(Futures.awaitAll(writes));
    assertThat(script.await(script.table.countRows(Scan.ALL))).isEqualTo(writes.size());
  }

  @Test
  void drainsSlowServerAndReturnsItsLoadGradually() {
    startLoad(REGION_COUNT);
    NetworkRule moves = script.countRequests(ClusterMethods.RELEASE_REGION);

    pauseRepeatedly(List.of(server), 10);
    assertThat(countRegions()).isZero();
    pauseRepeatedly(List.of(server), 30);
    assertThat(moves.getMatchCount()).isEqualTo(30);
    assertThat(script.cluster.getActiveMaster().readGauge("balancer.slow.shards")).isEqualTo(1);

    runForSeconds(8);
    assertThat(countRegions()).isZero();
    assertGradualGrowth();
  }

  @Test
  void evictsOnlyForSustainedSlownessAfterAnotherHostsEpisode() {
    startLoad(REGION_COUNT);
    pauseRepeatedly(List.of(servers.getLast()), 8);
    runForSeconds(5);
    assertThat(servers.getLast().readGauge("hosted.regions")).isZero();

    pauseRepeatedly(List.of(server), 15);
    assertThat(countRegions()).isGreaterThanOrEqualTo(REGION_COUNT / 4);
    pauseRepeatedly(List.of(server), 12);
    assertThat(countRegions()).isZero();
  }

  @Test
  void keepsRegionsOffServerThatIsStoppedRepeatedly() {
    startLoad(REGION_COUNT);
    runForSeconds(30); // A younger process would get a slow start.

    for (int millis = 0; millis < 30_000; millis += 400) {
      server.getProcess().pause();
      simulation.runFor(Duration.ofMillis(300));
      server.getProcess().addExternalPause(Duration.ofMillis(290));
      server.getProcess().resume();
      simulation.runFor(Duration.ofMillis(100));
      if (millis > 0) {
        assertThat(
                servers.stream().skip(1).mapToLong(node -> node.readGauge("hosted.regions")).sum())
            .isEqualTo(REGION_COUNT);
      }
    }

    runForSeconds(30);
    assertThat(countRegions()).isPositive();
  }

  @Test
  void formerlySlowServerTakesRegionsWhileBalancerIsDisabled() {
    startLoad(REGION_COUNT);
    pauseRepeatedly(List.of(server), 10);
    assertThat(countRegions()).isZero();

    script.cluster.changeSetting(MasterSettings.BALANCER_ENABLED, "false");
    runForSeconds(60);
    servers.getLast().losePower();
    runForSeconds(10);

    assertThat(countRegions()).isPositive();
    assertThat(script.cluster.getActiveMaster().readGauge("balancer.slow.shards")).isZero();
  }

  @Test
  void fencesStalledServerThatCannotFlush() {
    startLoad(REGION_COUNT);
    server.getProcess().setBackgroundLatency(Duration.ofMinutes(1));

    pauseRepeatedly(List.of(server), 8);

    assertThat(servers.subList(1, 4)).allMatch(node -> node.readGauge("hosted.regions") == 40);
    NetworkRule moves = script.countRequests(ClusterMethods.RELEASE_REGION);
    pauseRepeatedly(List.of(server), 30);
    assertThat(moves.getMatchCount()).isZero();
    assertThat(script.cluster.getActiveMaster().readGauge("balancer.slow.shards")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.1, 0.9})
  void evictsNothingFromServerThatIsStalledByItsLoad(double cpuShare) {
    startLoad(REGION_COUNT);
    NetworkRule moves = script.countRequests(ClusterMethods.RELEASE_REGION);

    assertThat(countFencesDuringStall(cpuShare, 0.01)).isZero();
    assertThat(moves.getMatchCount()).isZero();
  }

  @Test
  void fencesOnlyLoadedServerIfItsPausesAreExternal() {
    startLoad(REGION_COUNT);
    arePausesExternal = true;

    assertThat(countFencesDuringStall(0.1, 0.01)).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"0.9, 0.6, 0", "0.3, 0.1, 0", "0.25, 0.3, 1", "0.25, 0.15, 1", "0.03, 0.005, 1"})
  void fencesStalledServerOnlyIfItLacksCpuTime(
      double cpuShare, double otherCpuShare, long expectedFenceCount) {
    startLoad(REGION_COUNT);

    assertThat(countFencesDuringStall(cpuShare, otherCpuShare)).isEqualTo(expectedFenceCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 60_000})
  void emptiesSlowHostOfManyShards(int backgroundLatencyMillis) {
    startLoad(4_800, Map.of("region.shard-count", "24"));
    assertThat(countRegions()).isEqualTo(1_200);
    NetworkRule moves =
        simulation
            .getNetwork()
            .delayMessages(
                NetworkRule.matchRequests(ClusterMethods.RELEASE_REGION)
                    .and(
                        message ->
                            message.destination().withShardIndex(0).equals(server.getAddress())),
                Duration.ZERO);
    server.getProcess().setBackgroundLatency(Duration.ofMillis(backgroundLatencyMillis));

    pauseRepeatedly(List.of(server), 8);

    assertThat(servers.stream().skip(1).mapToLong(node -> node.readGauge("hosted.regions")).sum())
        .isEqualTo(4_800);
    assertThat(moves.getMatchCount()).isEqualTo(1_200);
  }

  @Test
  void keepsWeightOfSlowServerThatMissesFailureTimeout() {
    startLoad(REGION_COUNT);
    runForSeconds(30); // A younger process would get a slow start.
    pauseRepeatedly(List.of(server), 10);
    NetworkRule moves = script.countRequests(ClusterMethods.RELEASE_REGION);
    NetworkRule registrations = script.countRequests(ClusterMethods.REGISTER);

    pauseOnce(List.of(server), Duration.ofSeconds(5));
    runForSeconds(5);

    assertThat(registrations.getMatchCount()).isPositive();
    assertThat(moves.getMatchCount()).isZero();
  }

  @Test
  void evictsNothingFromIdleServerBehindCongestedLink() {
    startLoad(REGION_COUNT);
    NetworkRule moves = script.countRequests(ClusterMethods.RELEASE_REGION);
    NetworkRule registrations = script.countRequests(ClusterMethods.REGISTER);
    server.getProcess().setBackgroundLatency(Duration.ofMinutes(1));

    simulation
        .getNetwork()
        .delayMessages(
            NetworkRule.matchRequests(ClusterMethods.HEARTBEAT)
                .and(message -> message.destination().equals(server.getAddress())),
            Duration.ofMillis(100));
    runForSeconds(15);

    assertThat(moves.getMatchCount()).isZero();
    assertThat(registrations.getMatchCount()).isZero();
  }

  @Test
  void balancesOnlyAfterLongReplayHasEnded() {
    startLoad(REGION_COUNT);
    NetworkRule moves = script.countRequests(ClusterMethods.RELEASE_REGION);
    NetworkRule openRequests = dropOpenRequests();
    server.getProcess().kill();
    runForSeconds(1);

    server.start();
    runForSeconds(15);
    openRequests.remove();
    runForSeconds(2);

    assertThat(moves.getMatchCount()).isZero();
    assertGradualGrowth();
  }

  @Test
  void fencesNoServerDuringReplayOfEarlierTerm() {
    startLoad(REGION_COUNT);
    NetworkRule registrations = script.countRequests(ClusterMethods.REGISTER);
    NetworkRule openRequests = dropOpenRequests();
    servers.getLast().getProcess().kill();
    runForSeconds(1);
    script.cluster.getActiveMaster().getProcess().kill();
    runForSeconds(2);
    openRequests.remove();
    server.getProcess().setBackgroundLatency(Duration.ofSeconds(2));

    pauseRepeatedly(List.of(server), 8);

    assertThat(registrations.getMatchCount()).isZero();
  }

  @Test
  void replacesNoServerWhileMostHaveJustPaused() {
    startLoad(REGION_COUNT);
    NetworkRule registrations = script.countRequests(ClusterMethods.REGISTER);

    servers.stream().skip(1).forEach(node -> pauseOnce(List.of(node), Duration.ofMillis(500)));
    pauseOnce(List.of(server), Duration.ofSeconds(2));
    runForSeconds(2);

    assertThat(registrations.getMatchCount()).isZero();
  }

  @Test
  void fencesNoServerWhoseEventLoopResponds() {
    startLoad(REGION_COUNT);
    NetworkRule moves = script.countRequests(ClusterMethods.RELEASE_REGION);
    NetworkRule registrations = script.countRequests(ClusterMethods.REGISTER);
    server.getProcess().setBackgroundLatency(Duration.ofMinutes(1));

    runWithCapacities(15, 60, 20);

    assertThat(moves.getMatchCount()).isPositive();
    assertThat(registrations.getMatchCount()).isZero();
  }

  @Test
  void relievesServerWithHalfItsCpuWithoutFlapping() {
    startLoad(REGION_COUNT);

    runWithCapacities(25, 50, 10);

    assertThat(countRegions()).isBetween(12L, 22L);
    NetworkRule moves = script.countRequests(ClusterMethods.RELEASE_REGION);
    runWithCapacities(25, 50, 90);
    // The server may regain a region while it is less busy than the others.
    assertThat(moves.getMatchCount()).isLessThanOrEqualTo(1);
    runWithCapacities(50, 50, 20);
    assertThat(countRegions()).isBetween(26L, 30L);
  }

  @Test
  void movesNothingWhileAllServersAreSaturated() {
    startLoad(REGION_COUNT);
    NetworkRule moves = script.countRequests(ClusterMethods.RELEASE_REGION);

    runWithCapacities(25, 32, 30);

    assertThat(moves.getMatchCount()).isZero();
  }

  @Test
  void fillsRestartedServerQuicklyWhileOthersAreSaturated() {
    startLoad(REGION_COUNT);
    server.getProcess().kill();
    runForSeconds(5);

    server.start();
    runWithCapacities(40, 40, 12);

    assertThat(countRegions()).isBetween(24L, 30L);
  }

  @Test
  void movesNothingWhileAllServersAreSlow() {
    startLoad(REGION_COUNT);
    NetworkRule moves = script.countRequests(ClusterMethods.RELEASE_REGION);

    pauseRepeatedly(servers, 20);
    pauseRepeatedly(script.cluster.getNodes(Node.Role.FILE_SERVER), 20);
    pauseRepeatedly(List.of(script.cluster.getActiveMaster()), 20);

    assertThat(moves.getMatchCount()).isZero();
  }

  @Test
  void ignoresIsolatedPauses() {
    startLoad(REGION_COUNT);
    NetworkRule moves = script.countRequests(ClusterMethods.RELEASE_REGION);

    for (int round = 0; round < 10; round++) {
      pauseOnce(List.of(server), Duration.ofMillis(700));
      runForSeconds(5);
    }

    assertThat(moves.getMatchCount()).isZero();
  }

  @Test
  void backsOffFromServerThatIsSlowWheneverItHasLoad() {
    startLoad(REGION_COUNT);
    int drainCount = 0;

    for (int second = 0; second < 240; second += 2) {
      boolean hasRegions = countRegions() > 0;
      pauseRepeatedly(hasRegions ? List.of(server) : List.of(), 2);
      drainCount += hasRegions && countRegions() == 0 ? 1 : 0;
    }

    // The hold periods between the drains are 10, 20, 40 and 80 s.
    assertThat(drainCount).isEqualTo(5);
  }

  @Test
  void givesSlowServerNoRegionOfDeadServer() {
    startLoad(REGION_COUNT);
    pauseRepeatedly(List.of(server), 10);
    NetworkRule moves = script.countRequests(ClusterMethods.RELEASE_REGION);

    servers.getLast().getProcess().kill();
    pauseRepeatedly(List.of(server), 4);

    assertThat(servers.subList(1, 3)).allMatch(node -> node.readGauge("hosted.regions") == 60);
    assertThat(moves.getMatchCount()).isZero();
  }

  @Test
  void givesRestartedServerLoadGradually() {
    startLoad(REGION_COUNT);
    server.getProcess().kill();
    runForSeconds(5);

    server.start();

    assertGradualGrowth();
  }

  @Test
  void drainsFewRegionsToNewProcess() {
    startLoad(REGION_COUNT);
    restartServerUntilJoined();

    Node stopping = servers.getLast();
    stopping.stopGracefully();
    simulation.runUntil(() -> !stopping.getProcess().isAlive(), Duration.ofSeconds(2));

    assertThat(stopping.getProcess().isAlive()).isFalse();
    assertThat(countRegions()).isLessThanOrEqualTo(4);
  }

  @Test
  void newProcessIsReadyOnceItHasMostOfItsRegions() {
    startLoad(REGION_COUNT);
    restartServerUntilJoined();
    assertThat(server.getService().findUnreadyReason()).get().asString().contains("warming up");

    simulation.runUntil(
        () -> server.getService().findUnreadyReason().isEmpty(), Duration.ofSeconds(25));

    assertThat(server.getService().isWarmingUp()).isFalse();
    assertThat(countRegions()).isGreaterThan(20);
  }

  @Test
  void handsOverManyRegionsInFewBatchesDuringSplits() {
    startLoad(4_800);
    assertThat(countRegions()).isEqualTo(1_200);
    NetworkRule handOvers = script.countRequests(ClusterMethods.HAND_OVER);

    server.stopGracefully();
    var splits = new ArrayList<CompletableFuture<?>>();
    while (server.getProcess().isAlive() && splits.size() < 600) {
      byte[] splitKey = "%04d-5".formatted(5 * splits.size()).getBytes(UTF_8);
      splits.add(script.admin.splitRegion(TABLE, splitKey));
      simulation.runFor(Duration.ofMillis(50));
    }
    splits.forEach(script::await);

    assertThat(server.getProcess().isAlive()).isFalse();
    assertThat(handOvers.getMatchCount()).isBetween(15, 36);
    assertThat(script.listRegions()).hasSize(4_800 + splits.size());
  }

  @Test
  void drainsToNewServerOnlyOnceItHasTheClusterMap() {
    startLoad(REGION_COUNT);
    Node newServer = servers.getLast();
    newServer.getProcess().kill();
    runForSeconds(5);
    // Its first heartbeat has no map, and the one that has arrives 300 ms after that response.
    NetworkRule heartbeats =
        simulation
            .getNetwork()
            .delayMessages(
                NetworkRule.matchRequests(ClusterMethods.HEARTBEAT)
                    .and(message -> message.destination().equals(newServer.getAddress())),
                Duration.ofMillis(300));
    newServer.start();
    simulation.runUntil(() -> heartbeats.getMatchCount() > 0, Duration.ofSeconds(10));
    simulation.runFor(Duration.ofMillis(310));
    long expectedMoveCount = countRegions();
    NetworkRule moves = script.countRequests(ClusterMethods.RELEASE_REGION);

    server.stopGracefully();
    simulation.runUntil(() -> !server.getProcess().isAlive(), Duration.ofSeconds(2));

    assertThat(server.getProcess().isAlive()).isFalse();
    assertThat(moves.getMatchCount()).isEqualTo(expectedMoveCount);
  }

  /** Delays the heartbeats and flushes of the first server, which reports {@code cpuShare}. */
  private long countFencesDuringStall(double cpuShare, double otherCpuShare) {
    NetworkRule registrations = script.countRequests(ClusterMethods.REGISTER);
    servers.forEach(node -> node.getProcess().setLoopCpuShare(otherCpuShare));
    server.getProcess().setLoopCpuShare(cpuShare);
    server.getProcess().setBackgroundLatency(Duration.ofMinutes(1));
    pauseRepeatedly(List.of(server), 15);
    return registrations.getMatchCount();
  }

  /** To the master, this is a replay that lasts until the rule is removed. */
  private NetworkRule dropOpenRequests() {
    return simulation
        .getNetwork()
        .dropMessages(NetworkRule.matchRequests(ClusterMethods.OPEN_REGIONS));
  }

  private void restartServerUntilJoined() {
    server.getProcess().kill();
    runForSeconds(5);
    server.start();
    simulation.runUntil(() -> server.getService().isWarmingUp(), Duration.ofSeconds(5));
    simulation.runFor(Duration.ofMillis(300));
  }

  private void assertGradualGrowth() {
    for (int second = 0; second < 40; second++) {
      long previousRegionCount = countRegions();
      runForSeconds(1);
      assertThat(countRegions() - previousRegionCount).isBetween(0L, 4L);
    }
    assertThat(countRegions()).isBetween(23L, 30L);
  }

  private void startLoad(int regionCount) {
    startLoad(regionCount, Map.of());
  }

  private void startLoad(int regionCount, Map<String, String> extraSettings) {
    var settings = new HashMap<>(extraSettings);
    settings.putAll(
        Map.of(
            "region.flush-size", "64MiB",
            "region.log-max-size", "64MiB",
            "log.segment-size", "4MiB",
            "storage.max-file-size", "1GiB"));
    script = new ScriptedCluster(new SimulatedCluster(simulation, settings));
    servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    server = servers.getFirst();
    assertThat(servers).hasSize(4);
    List<byte[]> splitKeys =
        IntStream.range(1, regionCount)
            .mapToObj(index -> "%04d".formatted(index).getBytes(UTF_8))
            .toList();
    script.await(script.admin.createTable(defineTable(), splitKeys));
    writeNextRow(regionCount);
    runForSeconds(5);
  }

  private void writeNextRow(int regionCount) {
    if (isWriting) {
      String key = "%04d-%d".formatted(writes.size() % regionCount, writes.size());
      writes.add(script.table.put(key, FAMILY, "q", "value"));
      simulation.schedule(WRITE_INTERVAL, () -> writeNextRow(regionCount));
    }
  }

  /** Makes each event loop busy in proportion to its regions. A capacity is a count of regions. */
  private void runWithCapacities(int firstCapacity, int otherCapacity, int durationSeconds) {
    for (int second = 0; second < durationSeconds; second++) {
      runForSeconds(1);
      for (Node node : servers) {
        double capacity = node.equals(server) ? firstCapacity : otherCapacity;
        node.getProcess().setTimePerClockRead(Duration.ofNanos((long) (10_000 / capacity)));
        node.getProcess()
            .setLoopBusyShare(Math.min(1, node.readGauge("hosted.regions") / capacity));
      }
    }
  }

  /** Blocks the event loops of {@code nodes} for 300 ms of every 400. */
  private void pauseRepeatedly(List<Node> nodes, int durationSeconds) {
    for (int millis = 0; millis < durationSeconds * 1_000; millis += 400) {
      pauseOnce(nodes, Duration.ofMillis(300));
      simulation.runFor(Duration.ofMillis(100));
    }
  }

  private void pauseOnce(List<Node> nodes, Duration duration) {
    nodes.forEach(node -> node.getProcess().setLoopBusyShare(1));
    nodes.forEach(node -> node.getProcess().blockEventLoop());
    simulation.runFor(duration);
    if (arePausesExternal) {
      nodes.forEach(node -> node.getProcess().addExternalPause(duration));
    }
    nodes.forEach(node -> node.getProcess().resume());
    nodes.forEach(node -> node.getProcess().setLoopBusyShare(0));
  }

  private void runForSeconds(int durationSeconds) {
    simulation.runFor(Duration.ofSeconds(durationSeconds));
  }

  private long countRegions() {
    return server.readGauge("hosted.regions");
  }
}
