package io.regionstore.faulttest.simulation.transition;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static io.regionstore.faulttest.simulation.ScriptedCluster.defineTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.Retention;
import io.regionstore.client.Scan;
import io.regionstore.client.TableChange;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.DataMethods;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves a region that takes writes after its flush, so that its owner hands those entries over. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
class ScriptedMoveTest {
  private static final Duration PREFETCH_DELAY = Duration.ofMillis(400);

  private final ScriptedCluster script;
  private final SimulatedNetwork network;
  private final Node source;
  private final Node target;

  ScriptedMoveTest(long seed) {
    script =
        new ScriptedCluster(
            seed,
            defineTable(),
            Map.of(
                "region.flush-size", "64MiB",
                "region.log-max-size", "64MiB",
                "region.memtable-memory", "256MiB",
                "region.automatic-compaction", "false"));
    network = script.simulation.getNetwork();
    source = script.findOwner("row");
    target = script.findOtherServer(source);
    // The upper region stays, and keeps the source's active memtable alive.
    script.splitAt("z");
    script.put("flushed", "value");
  }

  @Test
  void handsOverEntriesWithoutAnotherFlush() {
    script.await(startMoveWith(() -> script.put("row", "value")));

    assertThat(script.findOwner("row")).isEqualTo(target);
    assertThat(script.findRegion("row").fileCount()).isEqualTo(1);
    assertThat(script.scanKeys(Scan.ALL)).containsExactly("flushed", "row");
  }

  @ParameterizedTest
  @EnumSource(names = {"MOVE_LOGGED", "MOVE_COMMITTED"})
  void keepsEntriesIfTheTargetLosesPower(Failpoint failpoint) {
    CompletableFuture<Void> _ = startMoveWith(() -> script.put("row", "value"));
    script.cluster.getNodes(Node.Role.FILE_SERVER).forEach(ScriptedMoveTest::slowDiskDown);

    script.await(script.runAtFailpoint(target, failpoint, target::losePower));

    assertThat(script.get("row")).contains("value");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesNoRetryOfAnEntryThatWasHandedOver(boolean crashesTarget) {
    NetworkRule lostReplies = network.dropMessages(NetworkRule.matchReplies(DataMethods.UPDATE));
    CompletableFuture<Void> move = startMoveWith(() -> {});
    CompletableFuture<Long> increment = script.table.increment("row", FAMILY, "q", 1);
    script.simulation.runUntil(() -> lostReplies.getMatchCount() > 0, PREFETCH_DELAY);
    assertThat(move).isNotDone();
    script.await(move);
    assertThat(script.findRegion("row").fileCount()).isEqualTo(1);
    if (crashesTarget) {
      script.crashOwner("row");
    }

    lostReplies.remove();

    assertThat(script.await(increment)).isEqualTo(1);
    assertThat(script.await(script.table.increment("row", FAMILY, "q", 0))).isEqualTo(1);
  }

  @Test
  void keepsAPushedOutVersionHiddenIfTheLimitRisesBeforeTheHandOver() {
    script.await(
        startMoveWith(
            () -> {
              script.put("row", "pushed out");
              script.put("row", "kept");
              var change = new TableChange.SetRetention(FAMILY, Retention.KEEP_ALL);
              script.await(script.admin.alterTable(TABLE, List.of(change)));
              script.put("row", "later");
            }));

    assertThat(script.readVersions("row")).containsExactly("later", "kept");
    script.crashOwner("row");
    assertThat(script.readVersions("row")).containsExactly("later", "kept");
  }

  @Test
  void hidesRowsOfAnEarlierOwnershipEpochWhenTheRegionReturns() {
    script.await(startMoveWith(() -> script.put("row", "old")));
    script.await(script.table.deleteRow("row"));

    script.moveRegion("row", source);

    assertThat(script.get("row")).isEmpty();
  }

  @Test
  void ignoresAHandOverThatArrivesAfterItsRollback() {
    network
        .delayMessages(NetworkRule.matchRequests(ClusterMethods.HAND_OVER), Duration.ofSeconds(3))
        .limitTo(1);
    CompletableFuture<Void> _ = startMoveWith(() -> script.put("row", "old"));
    script.await(script.runAtFailpoint(source, Failpoint.MOVE_OFFLINE, () -> {}));
    NetworkRule laterMoves =
        network.dropMessages(NetworkRule.matchRequests(ClusterMethods.RELEASE_REGION));
    script.await(script.table.deleteRow("row"));

    script.await(script.runAtFailpoint(target, Failpoint.MOVE_LOGGED, () -> {}));
    script.simulation.runFor(Duration.ofSeconds(1));
    assertThat(script.findOwner("row")).isEqualTo(source);

    laterMoves.remove();
    script.moveRegion("row", target);
    script.crashOwner("row");
    assertThat(script.get("row")).isEmpty();
  }

  @Test
  void flushesOfflineIfTheEntriesExceedTheCopyEachTime() {
    List<String> expectedKeys = new ArrayList<>(List.of("flushed"));
    CompletableFuture<Void> move = startMoveWith(() -> putLargeRow(expectedKeys));
    script.await(script.runAtFailpoint(source, Failpoint.MOVE_FLUSHED_ONLINE, () -> {}));
    putLargeRow(expectedKeys);
    script.await(move);

    assertThat(script.findOwner("row")).isEqualTo(target);
    assertThat(script.findRegion("row").fileCount()).isEqualTo(3);
    assertThat(script.scanKeys(Scan.ALL)).isEqualTo(expectedKeys);
  }

  @Test
  void staysOnlineWhileTheTargetIsUnreachable() {
    network.partition(source.getAddress(), target.getAddress());
    CompletableFuture<Void> offline =
        script.runAtFailpoint(source, Failpoint.MOVE_OFFLINE, () -> {});
    CompletableFuture<Void> move = startMove();

    script.await(Futures.awaitEnd(move));

    assertThat(move).isCompletedExceptionally();
    assertThat(offline).isNotDone();
    assertThat(script.findRegion("row").fileCount()).isZero();
  }

  /** Starts the move, and runs {@code writes} between its flush and its hand-over. */
  private CompletableFuture<Void> startMoveWith(Runnable writes) {
    network.delayMessages(
        NetworkRule.matchReplies(ClusterMethods.PREFETCH_REGIONS), PREFETCH_DELAY);
    CompletableFuture<Void> flushed =
        script.runAtFailpoint(source, Failpoint.MOVE_FLUSHED_ONLINE, () -> {});
    CompletableFuture<Void> move = startMove();
    script.await(flushed);
    writes.run();
    assertThat(move).isNotDone();
    return move;
  }

  private CompletableFuture<Void> startMove() {
    return script.admin.moveRegion(script.findRegion("row").id(), target.getName());
  }

  private void putLargeRow(List<String> keys) {
    keys.add("large-" + keys.size());
    script.put(keys.getLast(), "x".repeat(5 << 20));
  }

  private static void slowDiskDown(Node fileServer) {
    fileServer.getProcess().setDiskLatency(Duration.ofMillis(20));
  }
}
