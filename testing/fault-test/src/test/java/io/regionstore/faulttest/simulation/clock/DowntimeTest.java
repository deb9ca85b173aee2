package io.regionstore.faulttest.simulation.clock;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.ClockInfo;
import io.regionstore.client.RequestRefusedException;
import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.Node.Role;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A counter expires while the cluster is stopped overnight. */
class DowntimeTest extends ClockScenario {
  private static final Duration DOWNTIME = Duration.ofHours(16);

  @Test
  void provedDowntimeRefusesNothing() {
    createCounter();

    restartProcesses(DOWNTIME, DOWNTIME);

    assertNothingIsRefused();
  }

  @Test
  void oneHostThatHasNotRebootedProvesDowntime() {
    createCounter();
    Node survivor = script.cluster.getNodes(Role.FILE_SERVER).getFirst();
    script.cluster.getNodes().stream()
        .filter(node -> !node.equals(survivor))
        .forEach(Node::losePower);

    restartProcesses(DOWNTIME, DOWNTIME);

    assertNothingIsRefused();
  }

  @Test
  void regionServersProveDowntime() {
    createCounter();
    script.cluster.getNodes().stream()
        .filter(node -> node.getRole() != Role.REGION_SERVER)
        .forEach(Node::losePower);

    restartProcesses(DOWNTIME, DOWNTIME);

    assertNothingIsRefused();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void suspendOrSlewProvesNoDowntime(boolean isSuspend) {
    createCounter();
    for (Node node : script.cluster.getNodes()) {
      node.getProcess().kill();
      if (isSuspend) {
        node.getBootClock().addSuspend(DOWNTIME);
      } else {
        node.getBootClock().addRunningTime(DOWNTIME);
        node.getBootClock().addSlew(DOWNTIME.minusHours(1));
      }
    }

    startCluster(DOWNTIME);

    compactTable();
    assertRefused(incrementCounter("counter"));
    stepClocks(Duration.ofHours(1));
    confirmClock();
    assertThat(script.await(incrementCounter("counter"))).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneWrongBootClockMovesNoTimestamp(boolean isSuspend) {
    Node survivor = script.cluster.getNodes(Role.FILE_SERVER).getFirst();
    script.cluster.getNodes().stream()
        .filter(node -> !node.equals(survivor))
        .forEach(Node::losePower);
    survivor.getProcess().kill();
    if (isSuspend) {
      survivor.getBootClock().addSuspend(CLOCK_ERROR);
    } else {
      survivor.getBootClock().addRunningTime(CLOCK_ERROR);
    }

    startCluster(Duration.ZERO);

    assertThat(assignTimestamp(script.table)).isLessThanOrEqualTo(getWallClockMicros());
  }

  @Test
  void hostThatStartsAfterMajorityProvesDowntime() {
    createCounter();
    Node survivor = rebootAllHostsExceptActiveMaster(DOWNTIME);

    survivor.start();
    script.simulation.runFor(Duration.ofSeconds(5));

    assertNothingIsRefused();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 16})
  void lateProofConfirmsNoClockError(int downtimeHours) {
    script.await(incrementCounter("counter"));
    setRetention(Retention.keepFor(Duration.ofHours(downtimeHours + 1)));
    Duration downtime = Duration.ofHours(downtimeHours);
    Node survivor = rebootAllHostsExceptActiveMaster(downtime);
    if (downtime.equals(DOWNTIME)) {
      stepClocks(CLOCK_ERROR);
    }

    survivor.start();
    script.simulation.runFor(Duration.ofSeconds(5));

    assertCounterSurvivesUntilCorrection(downtime);
  }

  @Test
  void failoverLeavesNothingUnconfirmed() {
    script.cluster.getActiveMaster().losePower();
    script.simulation.runFor(Duration.ofSeconds(20));

    assertThat(getClockStatus().isConfirmed()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unprovedDowntimeRefusesOnlyDestructionUntilCommand(boolean outlastsStepDelay) {
    createCounter();
    script.await(incrementCounter("deleted"));
    restartCluster(DOWNTIME);
    if (outlastsStepDelay) {
      script.simulation.runFor(STEP_DELAY);
    }

    assertThat(script.get("counter")).isEmpty();
    script.put("row", "value");
    assertThat(script.await(incrementCounter("new"))).isEqualTo(1);
    script.await(script.table.mutate(RowMutation.create("deleted").deleteColumn(FAMILY, "q")));
    assertThat(script.await(incrementCounter("deleted"))).isEqualTo(1);
    assertRefused(incrementCounter("counter"));
    assertRelaxationIsRefused();
    ClockInfo clock = getClockStatus();
    assertThat(clock.isConfirmed()).isFalse();
    assertThat(Duration.between(clock.erasureTime(), clock.clusterTime()))
        .isCloseTo(DOWNTIME, Duration.ofMinutes(2));
    assertThat(clock.remainingDelay()).isZero();
    assertThat(script.await(script.admin.checkCluster()).violations()).isEmpty();
    assertThat(script.await(script.admin.checkCluster()).warnings())
        .singleElement()
        .asString()
        .contains("regionstore clock confirm");

    confirmClock();
    killActiveMaster();

    assertNothingIsRefused();
  }

  /** The cluster observes the same as for clocks that gain the downtime in every reboot. */
  @Test
  @Tag("expected-failure")
  void keepsExpiredCellsOnDiskAcrossUnconfirmedPowerOffs() {
    setRetention(Retention.keepFor(Duration.ofHours(12)));
    script.put("row", "expired");

    for (int day = 1; day <= 3; day++) {
      restartCluster(Duration.ofDays(day));
      script.simulation.runFor(STEP_DELAY.plusSeconds(10));
      compactTable();
    }

    assertThat(script.get("row")).isEmpty();
    stepClocks(Duration.ZERO);
    assertThat(script.get("row")).contains("expired");
  }

  /** The cluster observes the same as for clocks that boot ahead, when the counter is live. */
  @Test
  @Tag("expected-failure")
  void expiredCounterWaitsForOperatorAfterRebootOfAllHosts() {
    createCounter();
    restartCluster(DOWNTIME);

    script.simulation.runFor(STEP_DELAY);

    assertRefused(incrementCounter("counter"));
  }

  @Test
  void refusalNamesCommandBeforeOperationTimeout() {
    createCounter();
    restartCluster(DOWNTIME);

    assertThat(script.simulation.awaitFailure(incrementCounter("counter"), Duration.ofSeconds(6)))
        .isInstanceOf(RequestRefusedException.class)
        .hasMessageContaining("regionstore clock confirm")
        .hasMessageNotContaining("OVERLOADED");
  }

  @Test
  void provedDowntimeConfirmsNoErrorBeyondItsLength() {
    createCounter();

    restartProcesses(Duration.ofHours(1), DOWNTIME);

    assertCounterSurvivesUntilCorrection(Duration.ofHours(1));
  }

  @Test
  void provedDowntimeDoesNotCountTowardStepDelay() {
    createCounter();
    stepClocks(DOWNTIME);

    restartProcesses(Duration.ofHours(1), DOWNTIME.plusHours(1));

    assertCounterSurvivesUntilCorrection(Duration.ofHours(1));
  }

  @Test
  void keepsPutWhenClocksFallBehindDuringProvedDowntime() {
    setRetention(SHORT_AGE_LIMIT);
    restartProcesses(DOWNTIME, Duration.ofHours(1));

    script.put("row", "value");
    assertRelaxationIsRefused();
    stepClocks(DOWNTIME);

    assertThat(script.scanValues(TABLE)).containsExactly("value");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesPutAfterVirtualMachinePauseAndStartBehindStoredTime(boolean pausesFirst) {
    setRetention(SHORT_AGE_LIMIT);
    Duration firstPause = pausesFirst ? DOWNTIME : Duration.ZERO;
    stepClocks(firstPause);
    restartProcesses(Duration.ZERO, firstPause.minus(CLOCK_ERROR));
    stepClocks(DOWNTIME.minus(CLOCK_ERROR));

    assertPutIsRefusedUntilCorrection();
  }

  @Test
  void servesPutAfterCorrectionOfClocksThatStartedAhead() {
    setRetention(SHORT_AGE_LIMIT);
    restartProcesses(Duration.ZERO, CLOCK_ERROR);
    restartProcesses(Duration.ZERO, Duration.ZERO);

    script.put("row", "value");

    assertThat(script.get("row")).contains("value");
  }

  @ParameterizedTest
  @ValueSource(ints = {-100, 0, 100})
  void inexactCorrectionAcrossProvedDowntimeMovesNoTimestamp(int remainingErrorMillis) {
    setRetention(Retention.KEEP_ALL);
    long firstMicros = assignTimestamp(script.table);
    restartProcesses(Duration.ZERO, CLOCK_ERROR);
    restartProcesses(Duration.ZERO, Duration.ofMillis(remainingErrorMillis));

    assertThat(assignTimestamp(script.table) - firstMicros).isBetween(0L, 60_000_000L);
  }

  @Test
  void correctedErrorThatBeganInProvedDowntimeRefusesNothing() {
    script.await(incrementCounter("counter"));
    restartProcesses(Duration.ZERO, CLOCK_ERROR);

    stepClocks(Duration.ZERO);

    assertThat(getClockStatus().isConfirmed()).isTrue();
    assertThat(script.await(incrementCounter("counter"))).isEqualTo(2);
  }

  @Test
  void secondBootBehindStoredTimeShortensNoRefusal() {
    setRetention(SHORT_AGE_LIMIT);
    restartCluster(Duration.ofHours(-3));
    restartCluster(CLOCK_ERROR.negated());
    stepClocks(Duration.ofHours(-2));

    assertPutIsRefusedUntilCorrection();
  }

  private void assertPutIsRefusedUntilCorrection() {
    assertRefused(script.table.put("row", FAMILY, "q", "refused"));
    stepClocks(DOWNTIME);
    script.put("row", "value");
    assertThat(script.readVersions("row")).containsExactly("value");
  }

  @Test
  void commandThatImmediatelyFollowsCorrectionConfirmsCorrectedTime() {
    createCounter();
    restartCluster(DOWNTIME);

    script.cluster.getNodes().forEach(node -> node.setClockOffset(Duration.ZERO));
    CompletableFuture<Long> increment = incrementCounter("counter");
    confirmClock();

    assertThat(script.await(increment)).isEqualTo(2);
    script.simulation.runFor(Duration.ofSeconds(10));
    assertThat(getClockStatus().isConfirmed()).isTrue();
  }

  /** Returns that master, which is still stopped. The wall clocks advance by {@link #DOWNTIME}. */
  private Node rebootAllHostsExceptActiveMaster(Duration downtime) {
    Node survivor = script.cluster.getActiveMaster();
    survivor.getProcess().kill();
    survivor.getBootClock().addRunningTime(downtime);
    List<Node> others =
        script.cluster.getNodes().stream().filter(node -> !node.equals(survivor)).toList();
    others.forEach(Node::losePower);
    others.forEach(Node::start);
    stepClocks(DOWNTIME);
    assertThat(getClockStatus().isConfirmed()).isFalse();
    return survivor;
  }

  private void createCounter() {
    setRetention(Retention.keepFor(Duration.ofHours(12)));
    script.await(incrementCounter("counter"));
  }

  private ClockInfo getClockStatus() {
    return script.await(script.admin.getClockStatus());
  }

  private void assertCounterSurvivesUntilCorrection(Duration correctOffset) {
    compactTable();
    assertRefused(incrementCounter("counter"));
    stepClocks(correctOffset);
    assertThat(script.await(incrementCounter("counter"))).isEqualTo(2);
  }

  private void assertNothingIsRefused() {
    assertThat(getClockStatus().isConfirmed()).isTrue();
    assertThat(script.await(script.admin.checkCluster()).warnings()).isEmpty();
    assertThat(script.await(incrementCounter("counter"))).isEqualTo(1);
    setRetention(Retention.KEEP_ALL);
    assertThat(script.readVersions("counter")).hasSize(1);
  }
}
