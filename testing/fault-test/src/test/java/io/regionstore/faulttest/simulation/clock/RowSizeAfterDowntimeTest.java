package io.regionstore.faulttest.simulation.clock;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A row exceeds its size limit only with cells that are expired while a downtime is unconfirmed.
 */
class RowSizeAfterDowntimeTest {
  private static final Duration MAX_AGE = Duration.ofSeconds(100);
  private static final Duration STEP = Duration.ofMinutes(5);
  private static final String LARGE_VALUE = "v".repeat(600_000);

  enum Transition {
    NONE,
    FLUSH,
    SPLIT,
    MASTER_FAILOVER,
    MERGE,
    MOVE,
    OWNER_CRASH
  }

  private final ScriptedCluster script =
      new ScriptedCluster(
          1,
          TableDefinition.create(TABLE).withFamily(FAMILY, Retention.keepFor(MAX_AGE)),
          Map.of("storage.max-row-size", "1MiB"));

  @ParameterizedTest
  @EnumSource(names = {"NONE", "FLUSH", "SPLIT", "MASTER_FAILOVER"})
  void excludesExpiredCellWithAssignedTimestamp(Transition transition) {
    script.put("row", "earlier");
    restartWithStep();
    script.put("row", LARGE_VALUE);
    runTransition(transition);
    script.simulation.runFor(MAX_AGE);
    script.await(script.table.increment("sum", FAMILY, "q", 1));
    script.put("row", "live");

    script.await(putOtherColumn());

    assertThat(script.readVersions("row")).containsExactly(LARGE_VALUE, "live");
  }

  @Test
  void keepsNewestVersionThatRuleRetainsAtAnyAge() {
    Retention rule = Retention.expireOnAll(Retention.keepVersions(1), Retention.keepFor(MAX_AGE));
    script.await(
        script.admin.alterTable(TABLE, List.of(new TableChange.SetRetention(FAMILY, rule))));
    restartWithStep();
    script.put("row", LARGE_VALUE);
    script.put("row", "newest");
    script.simulation.runFor(MAX_AGE);

    script.await(putOtherColumn());

    assertThat(script.readVersions("row")).containsExactly(LARGE_VALUE, "newest");
  }

  /** The step is a clock error, and the cell's timestamp follows those that the owner assigned. */
  @ParameterizedTest
  @EnumSource
  void keepsHiddenCellWithExplicitTimestamp(Transition transition) {
    putHiddenCellWithExplicitTimestamp();
    runTransition(transition);

    assertRejected(putOtherColumn());
    setClockOffsets(Duration.ZERO);

    assertThat(script.readVersions("row")).containsExactly(LARGE_VALUE);
  }

  @Test
  void keepsHiddenCellWithExplicitTimestampIfStepIsPartlyDowntime() {
    Duration downtime = Duration.ofHours(16);
    script.cluster.getNodes().forEach(Node::losePower);
    script.cluster.getNodes().forEach(Node::start);
    setClockOffsets(downtime.plus(STEP));
    script.simulation.runFor(STEP);
    long trueMicros =
        script
                .cluster
                .getActiveMaster()
                .getProcess()
                .getContext()
                .environment()
                .getWallClockMicros()
            - STEP.toNanos() / 1_000;
    script.await(
        script.table.mutate(
            RowMutation.create("row").setCell(FAMILY, "q", trueMicros, LARGE_VALUE)));

    assertRejected(putOtherColumn());
    setClockOffsets(downtime);

    assertThat(script.readVersions("row")).containsExactly(LARGE_VALUE);
  }

  @Test
  void keepsCellWithAssignedTimestampThatLaterJumpHides() {
    setClockOffsets(STEP);
    script.put("row", LARGE_VALUE);
    setClockOffsets(STEP.multipliedBy(2));

    assertRejected(putOtherColumn());
    setClockOffsets(STEP);

    assertThat(script.readVersions("row")).containsExactly(LARGE_VALUE);
  }

  @Test
  void keepsCellVisibleThatFollowsDowntimeAndPrecedesJump() {
    restartWithStep();
    script.put("row", LARGE_VALUE);
    setClockOffsets(STEP.multipliedBy(2));

    script.assertRejected(putOtherColumn(), "storage.max-row-size");

    assertThat(script.readVersions("row")).containsExactly(LARGE_VALUE);
  }

  /** The step is a downtime. The cluster observes the same as if it were a clock error. */
  @Test
  void excludesExpiredCellWithExplicitTimestampAfterConfirmation() {
    putHiddenCellWithExplicitTimestamp();
    assertRejected(putOtherColumn());

    script.await(script.admin.confirmClock());

    script.await(putOtherColumn());
    assertThat(script.readVersions("row")).containsExactly(LARGE_VALUE);
  }

  private void putHiddenCellWithExplicitTimestamp() {
    restartWithStep();
    script.put("other row", "value");
    long timestampMicros =
        script
            .await(script.table.get("other row"))
            .orElseThrow()
            .getCells()
            .getFirst()
            .timestampMicros();
    script.simulation.runFor(STEP);
    script.await(
        script.table.mutate(
            RowMutation.create("row").setCell(FAMILY, "q", timestampMicros + 1, LARGE_VALUE)));
  }

  private void runTransition(Transition transition) {
    switch (transition) {
      case NONE -> {}
      case FLUSH -> script.await(script.admin.flushTable(TABLE));
      case SPLIT -> script.splitAt("p");
      case MASTER_FAILOVER -> {
        script.cluster.getActiveMaster().getProcess().kill();
        script.simulation.runFor(Duration.ofSeconds(20));
      }
      case MERGE -> {
        script.splitAt("p");
        script.await(
            script.admin.mergeRegions(script.findRegion("a").id(), script.findRegion("row").id()));
      }
      case MOVE -> script.moveRegion("row", script.findOtherServer(script.findOwner("row")));
      case OWNER_CRASH -> script.crashOwner("row");
    }
  }

  private CompletableFuture<Void> putOtherColumn() {
    return script.table.put("row", FAMILY, "other", LARGE_VALUE);
  }

  private void assertRejected(CompletableFuture<Void> put) {
    assertThat(script.simulation.awaitFailure(put, Duration.ofMinutes(1)))
        .hasMessageContaining("regionstore clock confirm");
  }

  private void restartWithStep() {
    script.cluster.getNodes().forEach(Node::losePower);
    script.cluster.getNodes().forEach(Node::start);
    setClockOffsets(STEP);
  }

  private void setClockOffsets(Duration offset) {
    script.cluster.getNodes().forEach(node -> node.setClockOffset(offset));
    script.simulation.runFor(Duration.ofSeconds(10));
  }
}
