package io.regionstore.faulttest.simulation.clock;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.ChangeToken;
import io.regionstore.client.Retention;
import io.regionstore.client.RowFilter;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.Selection;
import io.regionstore.client.TableChange;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.Node.Role;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every clock is correct, and cluster time lacks a suspend or a downtime until a majority votes.
 */
class LaggingTimeTest extends ClockScenario {
  private static final Duration ABSENCE = Duration.ofHours(8);
  private static final Retention AGE_LIMIT = Retention.keepFor(Duration.ofHours(1));

  enum Lag {
    SUSPEND,
    SUSPEND_WITHOUT_MASTER,
    SUSPEND_WITHOUT_MAJORITY,
    POWER_LOSS_WITHOUT_MAJORITY
  }

  @ParameterizedTest
  @EnumSource
  void acknowledgedPutIsReadable(Lag lag) {
    setRetention(AGE_LIMIT);
    script.put("row", "expired");
    startLag(lag);

    CompletableFuture<Void> put = script.table.put("row", FAMILY, "q", "value");
    endLag();

    script.await(put);
    assertThat(script.readVersions("row")).containsExactly("value");
  }

  @ParameterizedTest
  @EnumSource
  void readsReturnNoExpiredCell(Lag lag) {
    setRetention(AGE_LIMIT);
    script.put("row", "expired");
    startLag(lag);

    var get = script.table.get("row");
    var count = script.table.countRows(Scan.ALL);
    endLag();

    assertThat(script.await(get)).isEmpty();
    assertThat(script.await(count)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void getWithBackgroundFilterReturnsOnlyLiveCell(boolean isExpired) {
    setRetention(isExpired ? AGE_LIMIT : Retention.keepFor(ABSENCE.multipliedBy(2)));
    script.put("row", "ab".repeat(150_000));
    startLag(Lag.SUSPEND_WITHOUT_MAJORITY);
    script.simulation.runFor(Duration.ofSeconds(2));

    var get =
        script.table.get(
            "row".getBytes(StandardCharsets.UTF_8),
            Selection.NEWEST.withFilter(RowFilter.matchValue("(a|b|c|d)*a(a|b)(a|b)(a|b)")));
    if (isExpired) {
      endLag();
    }

    assertThat(script.await(get).isEmpty()).isEqualTo(isExpired);
  }

  @ParameterizedTest
  @EnumSource
  void incrementRevivesNoExpiredCounter(Lag lag) {
    // The lag is too small for this limit to refuse the timestamp.
    Duration maxAge = ABSENCE.multipliedBy(200);
    setRetention(Retention.keepFor(maxAge));
    putCounter(assignTimestamp(script.table) - maxAge.minusHours(1).toNanos() / 1_000, "counter");
    startLag(lag);

    CompletableFuture<Long> increment = incrementCounter("counter");
    endLag();

    assertThat(script.await(increment.exceptionally(_ -> 1L))).isEqualTo(1);
    assertThat(script.await(incrementCounter("counter"))).isBetween(1L, 2L);
  }

  @ParameterizedTest
  @EnumSource
  void versionDeleteRevealsNoExpiredVersion(Lag lag) {
    setRetention(Retention.expireOnAll(Retention.keepVersions(1), AGE_LIMIT));
    script.put("row", "expired");
    long newestMicros = assignTimestamp(script.table);
    startLag(lag);

    var _ = deleteVersion(newestMicros);
    endLag();

    script.await(deleteVersion(newestMicros));
    assertThat(script.get("row")).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void relaxationKeepsNoExpiredCell(Lag lag) {
    setRetention(AGE_LIMIT);
    script.put("row", "expired");
    startLag(lag);

    var _ =
        script.admin.alterTable(
            TABLE, List.of(new TableChange.SetRetention(FAMILY, Retention.KEEP_ALL)));
    endLag();

    assertThat(script.get("row")).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"SUSPEND_WITHOUT_MAJORITY", "POWER_LOSS_WITHOUT_MAJORITY"})
  void keepsChangesForTheirRetention(Lag lag) {
    setRetention(Retention.KEEP_ALL);
    script.await(
        script.admin.alterTable(
            TABLE, List.of(new TableChange.SetChangeRetention(Duration.ofHours(1)))));
    startLag(lag);

    script.put("row", "value");
    script.await(script.admin.flushTable(TABLE));
    script.await(script.table.deletePrefix(QUALIFIER));
    endLag();

    assertThat(listChangeWriteTimes()).hasSize(2).allMatch(time -> time <= getWallClockMicros());
  }

  @ParameterizedTest
  @EnumSource(names = {"SUSPEND_WITHOUT_MAJORITY", "POWER_LOSS_WITHOUT_MAJORITY"})
  void servesLiveCellsAndWarnsWithoutMajority(Lag lag) {
    script.put("row", "value");
    startLag(lag);
    script.simulation.runFor(Duration.ofSeconds(2));

    assertThat(script.get("row")).contains("value");
    assertThat(script.scanValues(TABLE)).containsExactly("value");
    assertThat(script.await(script.admin.getClockStatus()).isConfirmed()).isFalse();
    assertThat(script.await(script.admin.checkCluster()).warnings())
        .anyMatch(warning -> warning.contains("cluster time may be behind"));
  }

  @Test
  void suspendWithoutMajorityExtendsNoLifetimeAfterFailover() {
    setRetention(AGE_LIMIT);
    restartCluster(Duration.ZERO);
    script.put("row", "expired");
    List<Node> runningNodes = stopMajority();
    script.cluster.getNodes().stream()
        .filter(node -> !runningNodes.contains(node))
        .forEach(Node::losePower);

    suspendMachines(ABSENCE);
    // The master reads the boot clock of a region server only every 20 s.
    script.simulation.runFor(Duration.ofSeconds(25));
    killActiveMaster();
    endLag();

    assertThat(script.get("row")).isEmpty();
  }

  @Test
  void smallSkewWithoutMajorityBlocksNoScan() {
    stopMajority();
    putLiveCellsAroundCutoff();

    stepClocks(Duration.ofSeconds(2));

    assertThat(script.await(script.table.countRows(Scan.ALL))).isEqualTo(2);
  }

  @Test
  void filesWithoutExpiringCellBlockNoScan() {
    script.await(
        script.admin.alterTable(
            TABLE, List.of(new TableChange.AddFamily("unlimited", Retention.KEEP_ALL))));
    script.await(
        script.table.mutate(RowMutation.create("row").setCell("unlimited", "q", 1, "old")));
    script.put("row", "value");
    script.await(script.admin.flushTable(TABLE));
    stopMajority();

    stepClocks(ABSENCE);

    assertThat(script.await(script.table.countRows(Scan.ALL))).isEqualTo(1);
  }

  /** The region's range of timestamps includes those that the lag expires, but no cell has one. */
  @Test
  void largeSkewWithoutMajorityBlocksNoScanOfLiveCells() {
    stopMajority();
    putLiveCellsAroundCutoff();

    stepClocks(Duration.ofMinutes(2));

    assertThat(script.await(script.table.countRows(Scan.ALL))).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void largeSkewWithoutMajorityBlocksOnlyPageWithExpiringCell(boolean isReverse) {
    setRetention(AGE_LIMIT);
    var liveKeys = new ArrayList<String>();
    for (int index = 100; index < 140; index++) {
      liveKeys.add("live-" + index);
      script.put(liveKeys.getLast(), "v".repeat(20_000));
    }
    putCounter(
        getWallClockMicros() - Duration.ofMinutes(55).toNanos() / 1_000, "live-139-expiring");
    script.await(script.admin.flushTable(TABLE));
    stopMajority();

    stepClocks(Duration.ofMinutes(10));

    Scan liveRows = Scan.forRange("live-", "live-139-");
    assertThat(script.scanKeys(isReverse ? liveRows.withReverseOrder() : liveRows))
        .isEqualTo(isReverse ? liveKeys.reversed() : liveKeys);
    assertThat(script.await(script.table.countRows(liveRows))).isEqualTo(liveKeys.size());
    assertThat(
            script.simulation.awaitFailure(
                script.table.scanToList(isReverse ? Scan.ALL.withReverseOrder() : Scan.ALL),
                Duration.ofMinutes(5)))
        .hasMessageContaining("may have expired");
  }

  @Test
  @Tag("expected-failure")
  void changePositionIsBehindWithoutMajority() {
    setRetention(Retention.KEEP_ALL);
    script.await(
        script.admin.alterTable(
            TABLE, List.of(new TableChange.SetChangeRetention(Duration.ofHours(1)))));
    ChangeToken token = script.await(script.table.getLatestChangeToken(new byte[0], new byte[0]));
    startLag(Lag.POWER_LOSS_WITHOUT_MAJORITY);
    long startMicros = getWallClockMicros();

    script.put("row", "value");
    endLag();

    assertThat(script.await(script.table.newChangeReader(token).readNextBatch()).changes())
        .singleElement()
        .matches(change -> change.position() < startMicros);
  }

  @Test
  void jumpOfOwnersClockChangesNoResult() {
    script.await(incrementCounter("row"));

    script.findOwner("row").setClockOffset(CLOCK_ERROR);

    assertThat(script.await(incrementCounter("row"))).isEqualTo(2);
    assertThat(script.await(script.admin.getClockStatus()).isConfirmed()).isTrue();
  }

  private void putLiveCellsAroundCutoff() {
    setRetention(Retention.expireOnAll(Retention.keepVersions(1), AGE_LIMIT));
    putCounter(/* timestampMicros= */ 1, "old");
    script.put("row", "value");
  }

  private void startLag(Lag lag) {
    switch (lag) {
      case SUSPEND -> setClockOffsets(ABSENCE);
      case SUSPEND_WITHOUT_MASTER -> {
        script.cluster.getNodes(Role.MASTER).forEach(node -> node.getProcess().kill());
        setClockOffsets(ABSENCE);
      }
      case SUSPEND_WITHOUT_MAJORITY -> {
        stopMajority();
        setClockOffsets(ABSENCE);
      }
      case POWER_LOSS_WITHOUT_MAJORITY -> {
        List<Node> runningNodes = stopMajority();
        script.cluster.getNodes().forEach(Node::losePower);
        setClockOffsets(ABSENCE);
        runningNodes.forEach(Node::start);
        script.simulation.runFor(Duration.ofSeconds(20));
      }
    }
  }

  /** Adds as many hosts as the cluster has and stops them. Returns the other nodes. */
  private List<Node> stopMajority() {
    List<Node> runningNodes = List.copyOf(script.cluster.getNodes());
    runningNodes.forEach(_ -> script.cluster.addNode(Role.REGION_SERVER));
    script.simulation.runFor(Duration.ofSeconds(5));
    script.cluster.getNodes().stream()
        .filter(node -> !runningNodes.contains(node))
        .forEach(node -> node.getProcess().kill());
    script.simulation.runFor(Duration.ofSeconds(10));
    return runningNodes;
  }

  private void endLag() {
    script.simulation.runFor(Duration.ofSeconds(3));
    startCluster(ABSENCE);
    confirmClock();
    script.simulation.runFor(Duration.ofSeconds(5));
  }
}
