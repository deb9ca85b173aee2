package io.regionstore.faulttest.simulation.clock;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncAdmin;
import io.regionstore.client.ClockInfo;
import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.TableChange;
import io.regionstore.coordination.WallClockService;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.Node.Role;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.simulation.NetworkRule;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The monotonic clocks of some hosts omit a pause or a suspend, which others measure. */
class PausedHostTest extends ClockScenario {
  private static final Duration PAUSE = Duration.ofSeconds(60);

  /** What happens to the other processes while all region servers pause. */
  enum Pause {
    WITHOUT_MASTER,
    WITH_MASTERS,
    WITH_MASTERS_AND_FILE_SERVER
  }

  @Test
  void pausedRegionServersBackdateNoPut() {
    setRetention(SHORT_AGE_LIMIT);

    putAfterPauseOfRegionServers();

    assertThat(script.get("row")).contains("value");
  }

  @Test
  void pausedRegionServersBackdateNoChange() {
    script.await(
        script.admin.alterTable(
            TABLE, List.of(new TableChange.SetChangeRetention(Duration.ofDays(1)))));
    var token = script.await(script.table.getLatestChangeToken(new byte[0], new byte[0]));
    long resumeMicros = getWallClockMicros() + PAUSE.toNanos() / 1_000;

    putAfterPauseOfRegionServers();

    var reader = script.table.newChangeReader(token);
    var positions = new ArrayList<Long>();
    for (int batchIndex = 0; batchIndex < 10 && positions.size() < 2; batchIndex++) {
      script.await(reader.readNextBatch()).changes().forEach(it -> positions.add(it.position()));
    }
    assertThat(positions).hasSize(2).anyMatch(position -> position >= resumeMicros);
  }

  @Test
  void pausedRegionServersBackdateNoTimestampWithinToleranceOfAgeLimit() {
    long resumeMicros = getWallClockMicros() + PAUSE.toNanos() / 1_000;

    putAfterPauseOfRegionServers();

    assertThat(script.await(script.table.get("row")).orElseThrow().getCells())
        .singleElement()
        .matches(cell -> cell.timestampMicros() >= resumeMicros);
  }

  private void putAfterPauseOfRegionServers() {
    script.put("other", "value");
    List<Node> servers = script.cluster.getNodes(Role.REGION_SERVER);
    NetworkRule rule =
        script
            .simulation
            .getNetwork()
            .dropMessages(NetworkRule.matchRequests(ClusterMethods.HEARTBEAT));

    pauseMachines(servers);
    CompletableFuture<Void> put = script.table.put("row", FAMILY, "q", "value");
    script.simulation.runFor(Duration.ofSeconds(1));
    rule.remove();
    stepClocks(Duration.ZERO);

    script.await(put);
  }

  @ParameterizedTest
  @EnumSource
  void putKeepsItsLifetimeAfterPause(Pause pause) {
    startPause(pause);

    CompletableFuture<Void> put = script.table.put("row", FAMILY, "q", "value");
    endPause();

    script.await(put);
    assertThat(script.get("row")).contains("value");
  }

  @ParameterizedTest
  @EnumSource
  void requestsUseNoExpiredCellAfterPause(Pause pause) {
    startPause(pause);

    var get = script.table.get("counter");
    var count = script.table.countRows(Scan.forPrefix("counter"));
    CompletableFuture<Long> increment = incrementCounter("other");
    endPause();

    assertThat(script.await(get)).isEmpty();
    assertThat(script.await(count)).isZero();
    assertThat(script.await(increment)).isEqualTo(1);
  }

  /** The log's quorum observes the same as without a pause. */
  @Test
  @Tag("expected-failure")
  void putExpiresEarlyAfterPauseTogetherWithLogReplicas() {
    setRetention(SHORT_AGE_LIMIT);
    script.put("other", "value");
    killMasters();
    var pausedNodes = new ArrayList<>(script.cluster.getNodes(Role.REGION_SERVER));
    pausedNodes.addAll(script.cluster.getNodes(Role.FILE_SERVER));
    pauseMachines(pausedNodes);

    script.put("row", "value");
    startCluster(Duration.ZERO);

    assertThat(script.get("row")).isEmpty();
  }

  @Test
  void tableWithoutAgeLimitTakesPutsAfterPauseWithoutMaster() {
    setRetention(Retention.KEEP_ALL);
    script.put("other", "value");
    killMasters();
    pauseMachines(script.cluster.getNodes(Role.REGION_SERVER));

    script.put("row", "value");

    assertThat(script.get("row")).contains("value");
  }

  @Test
  void putWithTimestampAwaitsNoVoteAfterPause() {
    long resumeMicros = getWallClockMicros() + PAUSE.toNanos() / 1_000;
    startPause(Pause.WITHOUT_MASTER);

    CompletableFuture<Void> put =
        script.table.mutate(RowMutation.create("row").setCell(FAMILY, "q", resumeMicros, "value"));
    script.simulation.await(put, Duration.ofSeconds(2));
    endPause();

    assertThat(script.get("row")).contains("value");
  }

  @Test
  void wrongClockOfFileServerStopsNoPutAfterOneVote() {
    setRetention(SHORT_AGE_LIMIT);
    for (Node server : script.cluster.getNodes(Role.FILE_SERVER)) {
      setClockOffsets(Duration.ZERO);
      server.setClockOffset(CLOCK_ERROR);
      assertThat(assignTimestamp(script.table)).isLessThan(getWallClockMicros() + 1_000_000);
    }
    script.simulation.runFor(Duration.ofSeconds(3));
    killMasters();
    script.simulation.runFor(Duration.ofSeconds(3));

    script.put("row", "without a master");

    assertThat(script.get("row")).contains("without a master");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void stepsOfOneClockStopNoRequestWithoutMaster(int serverIndex) {
    setRetention(SHORT_AGE_LIMIT);
    script.put("row", "value");
    killMasters();

    for (int offsetSeconds : List.of(7_200, -7_200, 0, 2, 4, 6)) {
      script
          .cluster
          .getNodes(Role.FILE_SERVER)
          .get(serverIndex)
          .setClockOffset(Duration.ofSeconds(offsetSeconds));
      assertRequestsAreServed();
    }
  }

  @Test
  void stepOfOneClockStopsNoPutWithoutMasterWhileFileServerIsDown() {
    Node fileServer = stopAllButTwoFileServers();
    killMasters();

    fileServer.setClockOffset(Duration.ofHours(2));

    assertRequestsAreServed();
  }

  @Test
  void slewOfOneClockStopsNoRequestWithoutMajority() {
    Node fileServer = loseClockMajority();
    Duration slew = Duration.ofMillis(50);

    for (int index = 1; index <= 60; index++) {
      fileServer.setClockOffset(slew.multipliedBy(index));
      fileServer.getBootClock().addRunningTime(slew);
      fileServer.getBootClock().addSlew(slew);
      assertRequestsAreServed();
    }
  }

  @Test
  void fastClockStopsNoRestartedRegionServerWithoutMajority() {
    loseClockMajority().setClockOffset(Duration.ofHours(2));
    assertRequestsAreServed();

    for (Node server : script.cluster.getNodes(Role.REGION_SERVER)) {
      if (server.getProcess().isAlive()) {
        server.getProcess().kill();
        server.start();
      }
    }
    script.simulation.runFor(Duration.ofSeconds(8));

    assertRequestsAreServed();
  }

  /** The other hosts observe the same as after their own pause during that reboot. */
  @Test
  @Tag("expected-failure")
  void rebootWithFastClockStopsPutsWithoutMajority() {
    Node fileServer = loseClockMajority();

    fileServer.losePower();
    fileServer.setClockOffset(Duration.ofHours(2));
    fileServer.start();
    var put = script.table.put("row", FAMILY, "q", "later");
    script.simulation.runFor(Duration.ofSeconds(25));

    assertThat(put).isNotCompleted();
    fileServer.setClockOffset(Duration.ZERO);
    script.await(put);
  }

  /** Returns a file server whose clock the majority needs. */
  private Node loseClockMajority() {
    stopStandby();
    addHostsUntilServersAreHalf().forEach(node -> node.getProcess().kill());
    return stopAllButTwoFileServers();
  }

  /** Returns one of the two. */
  private Node stopAllButTwoFileServers() {
    setRetention(SHORT_AGE_LIMIT);
    script.put("row", "value");
    List<Node> fileServers = script.cluster.getNodes(Role.FILE_SERVER);
    fileServers.stream().skip(2).forEach(node -> node.getProcess().kill());
    script.simulation.runFor(Duration.ofSeconds(5));
    assertRequestsAreServed();
    return fileServers.getFirst();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void fastClockStopsNoRequestWhileHalfOfRespondingHostsHaveIt(boolean hasFailover) {
    setRetention(SHORT_AGE_LIMIT);
    Node master = stopStandby();
    restartMaster(master);
    List<Node> addedNodes = addHostsUntilServersAreHalf();
    var fastNodes = new ArrayList<>(script.cluster.getNodes(Role.FILE_SERVER));
    fastNodes.add(script.cluster.getNodes(Role.REGION_SERVER).getFirst());
    fastNodes.forEach(node -> node.setClockOffset(Duration.ofHours(2)));
    script.simulation.runFor(Duration.ofSeconds(3));
    assertRequestsAreServed();

    var correctNodes = new ArrayList<>(script.cluster.getNodes(Role.REGION_SERVER));
    correctNodes.removeAll(fastNodes);
    correctNodes.stream().skip(fastNodes.size() - 1).forEach(node -> node.getProcess().kill());
    script.simulation.runFor(Duration.ofSeconds(8));
    if (hasFailover) {
      restartMaster(master);
    }

    assertThat(addedNodes).anyMatch(node -> !node.getProcess().isAlive());
    assertRequestsAreServed();
  }

  /** Asserts that a put and a get each take under 2 s of simulated time, for 10 rounds. */
  private void assertRequestsAreServed() {
    for (int index = 0; index < 10; index++) {
      CompletableFuture<Void> put = script.table.put("row", FAMILY, "q", "value");
      script.simulation.await(put, Duration.ofSeconds(2));
      assertThat(script.simulation.await(script.table.get("row"), Duration.ofSeconds(2)))
          .isPresent();
      script.simulation.runFor(Duration.ofMillis(50));
    }
  }

  @Test
  void slowClocksOfFileServersHideNoPause() {
    setRetention(SHORT_AGE_LIMIT);
    script.cluster.getNodes(Role.FILE_SERVER).stream()
        .skip(1)
        .forEach(node -> node.setClockOffset(Duration.ofHours(-1)));
    script.put("other", "value");
    killMasters();
    var pausedNodes = new ArrayList<>(script.cluster.getNodes(Role.REGION_SERVER));
    pausedNodes.add(script.cluster.getNodes(Role.FILE_SERVER).getFirst());
    pauseMachines(pausedNodes);

    CompletableFuture<Void> put = script.table.put("row", FAMILY, "q", "value");
    endPause();

    script.await(put);
    assertThat(script.get("row")).contains("value");
  }

  @Test
  void correctionOfFastClocksHidesNoPause() {
    setRetention(SHORT_AGE_LIMIT);
    List<Node> fileServers = script.cluster.getNodes(Role.FILE_SERVER);
    fileServers.stream().skip(1).forEach(node -> node.setClockOffset(Duration.ofHours(1)));
    script.put("other", "value");
    script.simulation.runFor(Duration.ofSeconds(5));
    script.put("other", "value");
    killMasters();
    var pausedNodes = new ArrayList<>(script.cluster.getNodes(Role.REGION_SERVER));
    pausedNodes.add(fileServers.getFirst());
    pauseMachines(pausedNodes);
    fileServers.stream().skip(1).forEach(node -> node.setClockOffset(Duration.ZERO));

    assertPutKeepsItsLifetime();
  }

  @Test
  void slowClockHidesNoPauseOfMaster() {
    List<Node> fileServers = script.cluster.getNodes(Role.FILE_SERVER);
    fileServers.stream().skip(2).forEach(node -> node.setClockOffset(Duration.ofHours(-1)));
    startPause(Pause.WITH_MASTERS_AND_FILE_SERVER);
    script.simulation.runFor(Duration.ofSeconds(8));

    assertPutKeepsItsLifetime();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneRunningFileServerProvesPauseOfAllOtherHosts(boolean hasMaster) {
    setRetention(SHORT_AGE_LIMIT);
    List<Node> fileServers = script.cluster.getNodes(Role.FILE_SERVER);
    fileServers.stream().skip(3).forEach(node -> node.getProcess().kill());
    script.simulation.runFor(Duration.ofSeconds(5));
    script.put("other", "value");
    if (!hasMaster) {
      killMasters();
    }
    pauseMachines(listLiveNodesExcept(fileServers.getFirst()));
    script.simulation.runFor(Duration.ofSeconds(3));

    assertPutKeepsItsLifetime();
  }

  @ParameterizedTest
  @EnumSource(names = {"FILE_SERVER", "REGION_SERVER"})
  void restartsOfMasterKeepProofOfPause(Role witnessRole) {
    setRetention(SHORT_AGE_LIMIT);
    Node master = stopStandby();
    script.put("other", "value");
    pauseMachines(listLiveNodesExcept(script.cluster.getNodes(witnessRole).getFirst()));
    script.simulation.runFor(Duration.ofSeconds(8));

    restartMaster(master);
    restartMaster(master);

    assertPutKeepsItsLifetime();
  }

  @Test
  void failoverKeepsProofOfPause() {
    setRetention(SHORT_AGE_LIMIT);
    script.put("other", "value");
    pauseAllButOneFileServer(PAUSE);

    killActiveMaster();

    assertPutKeepsItsLifetime();
  }

  @Test
  void newMasterMeasuresPauseThatNoMasterHasSeen() {
    setRetention(SHORT_AGE_LIMIT);
    Node master = stopStandby();
    script.put("other", "value");
    master.getProcess().kill();
    pauseAllButOneFileServer(PAUSE);
    master.getBootClock().addRunningTime(PAUSE.negated());
    master.setClockOffset(PAUSE.negated());

    restartMaster(master);

    assertPutKeepsItsLifetime();
  }

  @Test
  void restartOfMasterRestoresNoDismissedPause() {
    setRetention(SHORT_AGE_LIMIT);
    Node master = stopStandby();
    Node witness = script.cluster.getNodes(Role.FILE_SERVER).getFirst();
    witness.getBootClock().addRunningTime(PAUSE);
    witness.setClockOffset(PAUSE);
    script.simulation.runFor(Duration.ofSeconds(3));
    restartMaster(master);
    script.assertRejected(script.admin.confirmClock(), "has measured a pause");
    script.await(script.admin.confirmClock(getWallClockTime()));

    restartMaster(master);

    assertRequestsAreServed();
  }

  @Test
  void correctionOfFastClocksDuringDowntimeProvesNoPause() {
    stepClocks(PAUSE);
    confirmClock();
    Node master = stopStandby();
    List<Node> stoppedNodes = addHostsUntilServersAreHalf();
    master.getProcess().kill();
    stoppedNodes.forEach(node -> node.getProcess().kill());
    setClockOffsets(Duration.ZERO);

    restartMaster(master);

    confirmClock();
  }

  /** A region server's stored reading is up to 20 s old, and its wall clock refutes no lead. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restartDuringSlewOfMasterProvesNoPause(boolean isSlewKnown) {
    setRetention(SHORT_AGE_LIMIT);
    Node master = stopStandby();
    if (!isSlewKnown) {
      master.getBootClock().disableSlewReporting();
    }
    script.cluster.getNodes(Role.REGION_SERVER).getFirst().setClockOffset(Duration.ofHours(2));
    restartMaster(master);
    Duration slew = Duration.ofMillis(50);
    // The slew lasts from 8 s to 38 s of the term, so it covers the poll at 20 s.
    for (int index = 1; index <= 60; index++) {
      pauseMachines(List.of(master), slew);
      master.getBootClock().addSlew(slew.negated());
      master.setClockOffset(slew.multipliedBy(-index));
      script.simulation.runFor(slew.multipliedBy(9));
    }

    restartMaster(master);

    assertThat(script.await(script.admin.getClockStatus()).hasMajority()).isTrue();
    assertRequestsAreServed();
  }

  /** The pauses lie between two polls of the region server, whose wall clock refutes no lead. */
  @Test
  @Tag("expected-failure")
  void restartAfterShortPausesOfMasterProvesFalsePause() {
    Node master = stopStandby();
    script.cluster.getNodes(Role.REGION_SERVER).getFirst().setClockOffset(Duration.ofHours(2));
    restartMaster(master);
    for (int index = 0; index < 5; index++) {
      pauseMachines(List.of(master), Duration.ofMillis(600));
      master.setClockOffset(Duration.ZERO);
      script.simulation.runFor(Duration.ofSeconds(1));
    }
    script.simulation.runFor(Duration.ofSeconds(5));

    restartMaster(master);

    script.assertRejected(script.admin.confirmClock(), "has measured a pause");
  }

  @Test
  void suspendOfSlowHostsHidesNoPauseInDowntime() {
    Node master = suspendMostHostsWithoutMaster();

    restartMaster(master);

    script.assertRejected(script.admin.confirmClock(), "has measured a pause");
  }

  /** The boot clocks and cluster time change as in the preceding test. */
  @Test
  @Tag("expected-failure")
  void correctionOfFastClocksBesideSuspendProvesFalsePause() {
    stepClocks(PAUSE);
    confirmClock();
    Node master = suspendMostHostsWithoutMaster();
    setClockOffsets(Duration.ZERO);

    restartMaster(master);

    script.assertRejected(script.admin.confirmClock(), "has measured a pause");
  }

  /** Returns the stopped master. The wall clocks omit the suspend, and one file server runs. */
  private Node suspendMostHostsWithoutMaster() {
    Node master = stopStandby();
    List<Node> stoppedNodes = addHostsUntilServersAreHalf();
    master.getProcess().kill();
    stoppedNodes.forEach(node -> node.getProcess().kill());
    Node witness = script.cluster.getNodes(Role.FILE_SERVER).getFirst();
    var suspendedNodes = new ArrayList<>(listLiveNodesExcept(witness));
    pauseMachines(suspendedNodes);
    master.getBootClock().addRunningTime(PAUSE.negated());
    master.setClockOffset(PAUSE.negated());
    suspendedNodes.add(master);
    suspendedNodes.forEach(node -> node.getBootClock().addSuspend(PAUSE));
    return master;
  }

  @Test
  @Tag("expected-failure")
  void slewOfMasterErasesProofOfPause() {
    setRetention(SHORT_AGE_LIMIT);
    Node master = stopStandby();
    Duration pause = Duration.ofSeconds(4);
    pauseAllButOneFileServer(pause);
    script.assertRejected(script.admin.confirmClock(), "has measured a pause");
    Duration slew = Duration.ofMillis(50);
    for (int index = 1; index <= 80; index++) {
      pauseMachines(List.of(master), slew);
      master.getBootClock().addSlew(slew.negated());
      master.setClockOffset(slew.multipliedBy(-index).minus(pause));
      script.simulation.runFor(slew.multipliedBy(9));
    }

    long timestampMicros = assignTimestamp(script.table);

    Node witness = script.cluster.getNodes(Role.FILE_SERVER).getFirst();
    long trueMicros = witness.getProcess().getContext().environment().getWallClockMicros();
    assertThat(timestampMicros).isLessThan(trueMicros - 3_000_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lateProcessRestoresOnlyUndismissedPause(boolean hasLaterPause) {
    setRetention(SHORT_AGE_LIMIT);
    Node master = stopStandby();
    Node lateWitness = script.cluster.getNodes(Role.FILE_SERVER).getFirst();
    for (Node witness :
        List.of(lateWitness, script.cluster.getNodes(Role.REGION_SERVER).getFirst())) {
      witness.getBootClock().addRunningTime(PAUSE);
      witness.setClockOffset(PAUSE);
    }
    script.simulation.runFor(Duration.ofSeconds(25));
    lateWitness.getProcess().kill();
    restartMaster(master);
    script.assertRejected(script.admin.confirmClock(), "has measured a pause");
    script.await(script.admin.confirmClock(getWallClockTime()));
    if (hasLaterPause) {
      pauseMachines(listLiveNodesExcept(lateWitness), Duration.ofSeconds(5));
    }

    lateWitness.start();
    script.simulation.runFor(Duration.ofSeconds(8));

    assertThat(script.await(script.admin.getClockStatus()).hasMajority()).isEqualTo(!hasLaterPause);
  }

  /** Only the boot clock that has kept running repeats the proof. */
  @Test
  @Tag("expected-failure")
  void putExpiresEarlyIfWitnessOfPauseRebootsBeforeMasterRestarts() {
    setRetention(SHORT_AGE_LIMIT);
    Node master = stopStandby();
    pauseAllButOneFileServer(PAUSE);
    Node witness = script.cluster.getNodes(Role.FILE_SERVER).getFirst();
    witness.losePower();
    witness.start();
    restartMaster(master);

    script.put("row", "value");
    stepClocks(Duration.ZERO);

    assertThat(script.get("row")).isEmpty();
  }

  @Test
  void regionServerProvesPauseOfAllOtherHosts() {
    setRetention(SHORT_AGE_LIMIT);
    script.put("other", "value");
    pauseMachines(listLiveNodesExcept(script.cluster.getNodes(Role.REGION_SERVER).getFirst()));
    script.simulation.runFor(Duration.ofSeconds(3));

    assertPutKeepsItsLifetime();
  }

  @Test
  void jumpOfAllClocksOfOneHostStopsNoRequestAfterCorrectionOfItsWallClock() {
    setRetention(SHORT_AGE_LIMIT);
    Node fileServer = script.cluster.getNodes(Role.FILE_SERVER).getFirst();
    fileServer.getBootClock().addRunningTime(PAUSE);
    fileServer.setClockOffset(PAUSE);
    script.simulation.runFor(Duration.ofSeconds(3));

    stepClocks(Duration.ZERO);

    assertRequestsAreServed();
    assertThat(script.await(script.admin.getClockStatus()).isConfirmed()).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"FILE_SERVER", "REGION_SERVER"})
  void unreportedSlewDuringSuspendOfMasterStopsNoRequest(Role role) {
    setRetention(SHORT_AGE_LIMIT);
    Node slewedNode = script.cluster.getNodes(role).getFirst();
    Node master = stopStandby();
    slewedNode.getBootClock().disableSlewReporting();
    script.simulation.runFor(Duration.ofSeconds(25));
    Duration slew = PAUSE.dividedBy(12);

    pauseMachines(List.of(master));
    master.getBootClock().addSuspend(PAUSE);
    master.setClockOffset(Duration.ZERO);
    slewedNode.getBootClock().addRunningTime(slew);
    slewedNode.getBootClock().addSlew(slew);
    slewedNode.setClockOffset(slew);
    script.simulation.runFor(Duration.ofSeconds(25));

    assertRequestsAreServed();
  }

  @Test
  void slewOfMostHostsIsUnconfirmed() {
    List.copyOf(script.cluster.getNodes()).forEach(_ -> script.cluster.addNode(Role.REGION_SERVER));
    script.simulation.runFor(Duration.ofSeconds(5));
    List<Node> slewedNodes = listLiveNodesExcept(stopStandby());
    Duration slew = Duration.ofMillis(80);

    for (int second = 1; second <= 200; second++) {
      for (Node node : slewedNodes) {
        node.setClockOffset(slew.multipliedBy(second));
        node.getBootClock().addRunningTime(slew);
        node.getBootClock().addSlew(slew);
      }
      script.simulation.runFor(Duration.ofSeconds(1));
    }

    assertThat(getUnconfirmedTime()).isCloseTo(slew.multipliedBy(200), Duration.ofSeconds(2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyCorrectStatedTimeDismissesProvedPause(boolean isWitnessDown) {
    setRetention(SHORT_AGE_LIMIT);
    script.put("other", "value");
    Node witness = script.cluster.getNodes(Role.FILE_SERVER).getFirst();
    witness.getBootClock().addRunningTime(PAUSE);
    witness.setClockOffset(PAUSE);
    var _ = script.table.put("other", FAMILY, "q", "value");
    script.simulation.runFor(Duration.ofSeconds(3));
    if (isWitnessDown) {
      witness.getProcess().kill();
    }
    script.assertRejected(script.admin.confirmClock(), "clock confirm --time");
    script.assertRejected(script.admin.confirmClock(getWallClockTime().plus(PAUSE)), "stated time");
    assertThat(script.await(script.admin.getClockStatus()).hasMajority()).isFalse();

    assertThat(script.await(script.admin.confirmClock(getWallClockTime())).isConfirmed()).isTrue();

    script.simulation.runFor(Duration.ofSeconds(3));
    assertRequestsAreServed();
  }

  /** The cluster observes the same if the correction leaves the clocks behind. */
  @Test
  @Tag("expected-failure")
  void provedPauseOutlastsCorrectionOfFastClocksWhileHostIsDown() {
    Duration clockError = Duration.ofSeconds(3);
    stepClocks(clockError);
    stopStandby();
    Node witness = script.cluster.getNodes(Role.FILE_SERVER).getFirst();
    List<Node> pausedNodes = listLiveNodesExcept(witness);
    pauseMachines(pausedNodes);
    pausedNodes.forEach(node -> node.setClockOffset(clockError.minus(PAUSE)));
    script.simulation.runFor(Duration.ofSeconds(3));
    witness.getProcess().kill();

    stepClocks(Duration.ZERO);

    script.assertRejected(script.admin.confirmClock(), "has measured a pause");
  }

  @Test
  void statedTimeDismissesNoLaterPause() {
    Node witness = script.cluster.getNodes(Role.FILE_SERVER).getFirst();
    var confirmation = script.admin.confirmClock(getWallClockTime());
    script.simulation.runFor(Duration.ofMillis(200));

    witness.getBootClock().addRunningTime(PAUSE);
    witness.setClockOffset(PAUSE);

    script.assertRejected(confirmation, "has measured a pause");
  }

  @Test
  void statedTimeThatWaitsForPausedMasterDismissesNoPause() {
    script.assertRejected(
        confirmTimeAcrossPause(AdminMethods.GET_CLOCK_STATUS), "differs from the stated time");

    assertThat(script.await(script.admin.getClockStatus()).hasMajority()).isFalse();
  }

  @Test
  void statedTimeDismissesNoPauseBetweenSendingAndArrival() {
    assertDismissesNoPause(confirmTimeAcrossPause(AdminMethods.CONFIRM_CLOCK));
  }

  @Test
  void statedTimeDismissesNoPauseThatEqualsDelayOfRequest() {
    Duration pause = Duration.ofSeconds(3);
    pauseAllButOneFileServer(pause);
    script.simulation.runFor(Duration.ofSeconds(3));
    script
        .simulation
        .getNetwork()
        .delayMessages(NetworkRule.matchRequests(AdminMethods.CONFIRM_CLOCK), pause);

    assertDismissesNoPause(script.admin.confirmClock(getWallClockTime().plus(pause)));
  }

  /** The client resends a delayed request, so it reports the refusal as an unknown outcome. */
  private void assertDismissesNoPause(CompletableFuture<ClockInfo> confirmation) {
    assertThat(script.simulation.awaitFailure(confirmation, Duration.ofMinutes(1)))
        .hasMessageContaining("has measured a pause");
    script.simulation.runFor(Duration.ofSeconds(5));
    assertThat(script.await(script.admin.getClockStatus()).hasMajority()).isFalse();
  }

  /** No clock of the client counts the pause. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void statedTimeDismissesNoLaterPauseThatIncludesClient(boolean isElapsedTimeKnown) {
    Instant statedTime = getWallClockTime();
    pauseAllButOneFileServer(PAUSE);
    script.simulation.runFor(Duration.ofSeconds(1));
    AsyncAdmin admin = createAdminWithSlowClock(PAUSE);

    script.assertRejected(
        admin.confirmClock(statedTime, Duration.ofSeconds(isElapsedTimeKnown ? 3 : 0)),
        "has measured a pause");
  }

  @Test
  void statedTimeDismissesNoShortPauseThatItIncludes() {
    Duration pause = Duration.ofSeconds(4);
    pauseAllButOneFileServer(pause);

    script.assertRejected(
        script.admin.confirmClock(getWallClockTime().plus(pause)), "has measured a pause");
  }

  @Test
  void statedTimeDismissesNoPauseThatIsShorterThanCommandStart() {
    Duration pause = Duration.ofSeconds(3);
    pauseAllButOneFileServer(pause);
    script.simulation.runFor(Duration.ofSeconds(3));
    Instant statedTime = getWallClockTime().plus(pause);
    script.simulation.runFor(Duration.ofSeconds(4));
    assertThat(script.await(script.admin.getClockStatus()).hasMajority()).isFalse();

    script.assertRejected(script.admin.confirmClock(statedTime), "has measured a pause");
  }

  /** The stated time and the client's clock then both show cluster time. */
  @Test
  @Tag("expected-failure")
  void staleStatedTimeFromPausedMachineDismissesShortPause() {
    Duration pause = Duration.ofSeconds(3);
    pauseAllButOneFileServer(pause);
    script.simulation.runFor(Duration.ofSeconds(3));
    Instant statedTime = getWallClockTime().plus(pause);
    script.simulation.runFor(pause);
    assertThat(script.await(script.admin.getClockStatus()).hasMajority()).isFalse();

    ClockInfo status = script.await(createAdminWithSlowClock(pause).confirmClock(statedTime));

    assertThat(status.hasMajority()).isTrue();
  }

  private AsyncAdmin createAdminWithSlowClock(Duration lag) {
    var process = script.cluster.startClientProcess("paused-client");
    process.setClockOffset(lag.negated());
    return script.cluster.createClient(process).getAsyncAdmin();
  }

  /** States the true time. The request of {@code delayedMethod} arrives after a pause of 10 s. */
  private CompletableFuture<ClockInfo> confirmTimeAcrossPause(RpcMethod<?, ?> delayedMethod) {
    NetworkRule rule =
        script
            .simulation
            .getNetwork()
            .delayMessages(NetworkRule.matchRequests(delayedMethod), Duration.ofSeconds(13));
    CompletableFuture<ClockInfo> confirmation = script.admin.confirmClock(getWallClockTime());
    script.simulation.runUntil(() -> rule.getMatchCount() > 0, Duration.ofSeconds(10));
    pauseAllButOneFileServer(Duration.ofSeconds(10));
    rule.remove();
    return confirmation;
  }

  private void pauseAllButOneFileServer(Duration pause) {
    pauseMachines(listLiveNodesExcept(script.cluster.getNodes(Role.FILE_SERVER).getFirst()), pause);
    script.simulation.runFor(Duration.ofSeconds(2));
  }

  private Instant getWallClockTime() {
    return Instant.EPOCH.plus(getWallClockMicros(), ChronoUnit.MICROS);
  }

  private List<Node> listLiveNodesExcept(Node excludedNode) {
    return script.cluster.getNodes().stream()
        .filter(node -> node.getProcess().isAlive() && !node.equals(excludedNode))
        .toList();
  }

  private void assertPutKeepsItsLifetime() {
    CompletableFuture<Void> put = script.table.put("row", FAMILY, "q", "value");
    endPause();

    script.await(put);
    assertThat(script.get("row")).contains("value");
  }

  @Test
  void voteWithoutFileServersDismissesNoPause() {
    startPause(Pause.WITH_MASTERS);
    NetworkRule rule = dropClockPolls();

    CompletableFuture<Void> put = script.table.put("row", FAMILY, "q", "value");
    script.simulation.runFor(Duration.ofSeconds(12));
    rule.remove();
    endPause();

    script.await(put);
    assertThat(script.get("row")).contains("value");
  }

  @Test
  void voteWithoutMajorityDismissesNoPauseThatOnlySuspendedHostShows() {
    setRetention(SHORT_AGE_LIMIT);
    stopStandby();
    addHostsUntilServersAreHalf().forEach(node -> node.getProcess().kill());
    List<Node> fileServers = script.cluster.getNodes(Role.FILE_SERVER);
    fileServers.getFirst().getProcess().kill();
    script.put("other", "value");
    pauseMachines(
        script.cluster.getNodes().stream().filter(node -> node.getProcess().isAlive()).toList());
    fileServers.getLast().getBootClock().addSuspend(PAUSE);
    fileServers.getLast().setClockOffset(Duration.ZERO);

    CompletableFuture<Void> put = script.table.put("row", FAMILY, "q", "value");
    endPause();

    script.await(put);
    assertThat(script.get("row")).contains("value");
  }

  @Test
  void suspendExplainsNoLaterCorrection() {
    setRetention(Retention.keepFor(Duration.ofHours(1)));
    List.copyOf(script.cluster.getNodes()).forEach(_ -> script.cluster.addNode(Role.REGION_SERVER));
    script.simulation.runFor(Duration.ofSeconds(5));
    // The vote follows the heartbeats before a poll has read the other boot clocks.
    NetworkRule rule = dropClockPolls();
    script.simulation.runFor(Duration.ofSeconds(2));
    suspendMachines(Duration.ofHours(8));
    rule.remove();
    script.simulation.runFor(Duration.ofSeconds(5));
    script.put("row", "value");

    stepClocks(Duration.ofHours(12));

    assertThat(script.get("row")).contains("value");
  }

  /** The rows {@code counter} and {@code other} expire in the pause. */
  private void startPause(Pause pause) {
    setRetention(SHORT_AGE_LIMIT);
    var pausedNodes = new ArrayList<>(script.cluster.getNodes(Role.REGION_SERVER));
    script.await(incrementCounter("counter"));
    script.await(incrementCounter("other"));
    if (pause == Pause.WITHOUT_MASTER) {
      killMasters();
    } else {
      pausedNodes.addAll(script.cluster.getNodes(Role.MASTER));
    }
    if (pause == Pause.WITH_MASTERS_AND_FILE_SERVER) {
      pausedNodes.add(script.cluster.getNodes(Role.FILE_SERVER).getFirst());
    }
    pauseMachines(pausedNodes);
  }

  private void endPause() {
    script.simulation.runFor(Duration.ofSeconds(12));
    startCluster(Duration.ZERO);
    confirmClock();
  }

  private NetworkRule dropClockPolls() {
    return script
        .simulation
        .getNetwork()
        .dropMessages(NetworkRule.matchRequests(WallClockService.READ_WALL_CLOCK));
  }

  private void killMasters() {
    script.cluster.getNodes(Role.MASTER).forEach(node -> node.getProcess().kill());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void resumedMasterSetsNoTimeBack(boolean isSuspend) {
    setRetention(SHORT_AGE_LIMIT);
    script.put("row", "expired");
    Node master = stopStandby();
    // The master learns of the pause from the heartbeats before it reads the other clocks.
    dropClockPolls();

    pauseMachines(List.of(master));
    if (isSuspend) {
      master.getBootClock().addSuspend(PAUSE);
      master.setClockOffset(Duration.ZERO);
    }

    for (int index = 0; index < 100; index++) {
      script.simulation.runFor(Duration.ofMillis(30));
      assertThat(script.get("row")).isEmpty();
    }
  }

  @Test
  void pauseOfMasterExtendsNoLifetime() {
    Node master = putAfterUnconfirmedReboot();

    pauseMachines(List.of(master));
    stepClocks(Duration.ZERO);

    assertThat(script.get("row")).isEmpty();
  }

  @Test
  void pauseOfMasterExtendsNoLifetimeWhileHostsAreOff() {
    Node master = putAfterUnconfirmedReboot();
    var stoppedNodes = new ArrayList<>(addHostsUntilServersAreHalf());
    // Under half of the known hosts then measure the pause.
    script.cluster.addNode(Role.REGION_SERVER);
    stoppedNodes.add(script.cluster.getNodes(Role.REGION_SERVER).getLast());
    script.simulation.runFor(Duration.ofSeconds(5));
    stoppedNodes.forEach(node -> node.getProcess().kill());
    script.simulation.runFor(Duration.ofSeconds(10));
    Duration unconfirmedTime = getUnconfirmedTime();

    pauseMachines(List.of(master));
    stepClocks(Duration.ZERO);

    assertThat(script.get("row")).isEmpty();
    assertThat(getUnconfirmedTime()).isCloseTo(unconfirmedTime, Duration.ofSeconds(1));
  }

  private Duration getUnconfirmedTime() {
    var status = script.await(script.admin.getClockStatus());
    return Duration.between(status.erasureTime(), status.clusterTime());
  }

  @Test
  void pauseOfMasterDuringSuspendOfOthersExtendsNoLifetime() {
    Node master = putAfterUnconfirmedReboot();
    Duration suspend = Duration.ofHours(8);

    for (Node node : script.cluster.getNodes()) {
      if (!node.equals(master)) {
        node.getBootClock().addSuspend(suspend);
        node.setClockOffset(suspend);
      }
    }
    script.simulation.runFor(Duration.ofSeconds(5));

    assertThat(script.get("row")).isEmpty();
    assertThat(script.await(script.admin.getClockStatus()).isConfirmed()).isFalse();
  }

  @Test
  void pauseOfHalfOfHostsChangesNoLifetime() {
    Node master = putAfterUnconfirmedReboot();
    var pausedNodes = new ArrayList<>(addHostsUntilServersAreHalf());
    pausedNodes.add(master);

    pauseMachines(pausedNodes);
    script.simulation.runFor(Duration.ofSeconds(3));
    CompletableFuture<Void> put = script.table.put("later", FAMILY, "q", "value");
    script.simulation.runFor(Duration.ofSeconds(3));
    stepClocks(Duration.ZERO);

    script.await(put);
    assertThat(script.scanValues(TABLE)).containsExactly("value");
  }

  /** Only the extension keeps the puts that precede the master's first vote after the resume. */
  @Test
  @Tag("expected-failure")
  void putExpiresLateWhenMostHostsPause() {
    Node master = putAfterUnconfirmedReboot();
    var pausedNodes = new ArrayList<>(addHostsUntilServersAreHalf());
    pausedNodes.add(master);
    pausedNodes.addAll(script.cluster.getNodes(Role.FILE_SERVER));

    pauseMachines(pausedNodes);
    stepClocks(Duration.ZERO);

    assertThat(script.get("row")).contains("expired");
  }

  /** Returns the only master that runs. */
  private Node putAfterUnconfirmedReboot() {
    setRetention(SHORT_AGE_LIMIT);
    restartCluster(Duration.ZERO);
    Node master = stopStandby();
    script.put("row", "expired");
    return master;
  }

  /** Adds and returns hosts, so that the earlier file and region servers are half of the voters. */
  private List<Node> addHostsUntilServersAreHalf() {
    script.simulation.runFor(Duration.ofSeconds(2));
    int masterCount =
        1 + script.await(script.admin.getClockStatus()).unresponsiveProcessNames().size();
    int serverCount =
        script.cluster.getNodes(Role.FILE_SERVER).size()
            + script.cluster.getNodes(Role.REGION_SERVER).size();
    var addedNodes = new ArrayList<Node>();
    while (masterCount + addedNodes.size() < serverCount) {
      script.cluster.addNode(Role.REGION_SERVER);
      addedNodes.add(script.cluster.getNodes(Role.REGION_SERVER).getLast());
    }
    script.simulation.runFor(Duration.ofSeconds(5));
    return addedNodes;
  }

  @Test
  void restartAfterPauseOfMasterCountsPauseOnce() {
    // Most hosts have only a region server, whose boot clock is polled every 20 s.
    List.copyOf(script.cluster.getNodes()).forEach(_ -> script.cluster.addNode(Role.REGION_SERVER));
    script.simulation.runFor(Duration.ofSeconds(5));
    Node master = stopStandby();
    restartMaster(master);
    pauseMachines(List.of(master));
    master.setClockOffset(Duration.ZERO);
    script.simulation.runFor(Duration.ofSeconds(3));

    restartMaster(master);

    assertThat(assignTimestamp(script.table)).isLessThan(getWallClockMicros() + 1_000_000);
    assertThat(script.await(script.admin.getClockStatus()).isConfirmed()).isTrue();
  }

  private void restartMaster(Node master) {
    master.getProcess().kill();
    master.start();
    script.simulation.runFor(Duration.ofSeconds(8));
  }

  @Test
  void suspendThatVoteFollowsInTwoStepsExtendsOnlyPutsBetweenThem() {
    setRetention(Retention.keepFor(Duration.ofMinutes(90)));
    suspendMachines(Duration.ofHours(8));
    script.put("earlier", "expired");
    script.cluster.getNodes().forEach(node -> node.getBootClock().addSuspend(Duration.ofHours(4)));
    // This host has yet to resume.
    script.cluster.getNodes(Role.FILE_SERVER).getFirst().getProcess().pause();
    stepClocks(Duration.ofHours(9));
    script.put("row", "value");

    stepClocks(Duration.ofHours(12));

    assertThat(script.get("earlier")).isEmpty();
    assertThat(script.get("row")).contains("value");
  }

  /** Returns the active master. */
  private Node stopStandby() {
    Node master = script.cluster.getActiveMaster();
    script.cluster.getNodes(Role.MASTER).stream()
        .filter(node -> !node.equals(master))
        .forEach(node -> node.getProcess().kill());
    return master;
  }

  /** Stops the processes and all clocks of {@code nodes} for {@link #PAUSE}. */
  private void pauseMachines(List<Node> nodes) {
    pauseMachines(nodes, PAUSE);
  }

  private void pauseMachines(List<Node> nodes, Duration pause) {
    nodes.forEach(node -> node.getProcess().pause());
    script.simulation.runFor(pause);
    for (Node node : nodes) {
      node.getProcess().omitMonotonicTime(pause);
      node.getBootClock().addRunningTime(pause.negated());
      node.setClockOffset(pause.negated());
      node.getProcess().resume();
    }
  }
}
