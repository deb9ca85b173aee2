package io.regionstore.faulttest.simulation.request;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static io.regionstore.faulttest.simulation.ScriptedCluster.defineTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.OutcomeUnknownException;
import io.regionstore.client.RegionInfo;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.DataMethods;
import io.regionstore.runtime.Failpoint;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Deletes the keys from "b" to "y", of which "b" and "n" begin in a file. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
class RangeDeleteTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final ScriptedCluster script;
  private final SimulatedNetwork network;
  private final Node owner;

  enum LayoutChange {
    NONE,
    COMPACTION,
    SPLIT,
    MERGE,
    MOVE,
    CRASH
  }

  RangeDeleteTest(long seed) {
    script =
        new ScriptedCluster(
            seed,
            defineTable(),
            Map.of(
                "region.flush-size", "64MiB",
                "region.log-max-size", "64MiB",
                "storage.max-file-size", "1GiB",
                "region.automatic-compaction", "false"));
    network = script.simulation.getNetwork();
    owner = script.findOwner("a");
    putRows(List.of("a", "b", "n", "y"));
    script.await(script.admin.flushTable(TABLE));
  }

  @ParameterizedTest
  @EnumSource
  void removesEarlierWritesAndKeepsLaterOnes(LayoutChange change) {
    putRows(List.of("c", "z"));
    script.await(startDelete());
    script.put("o", "later");
    script.await(script.admin.flushTable(TABLE));

    applyChange(change);

    assertKeys("a", "o", "y", "z");
    assertThat(script.get("n")).isEmpty();
  }

  @Test
  void replaysNoDeletedRow() {
    putRows(List.of("c", "z"));
    script.await(startDelete());

    script.crashOwner("a");

    assertKeys("a", "y", "z");
  }

  /** The automatic flush of 32 MiB takes 667 ms at its throttled rate. */
  @Test
  void endsThrottlingOfFlushThatItWaitsFor() {
    script.simulation.runFor(Duration.ofSeconds(30));
    CompletableFuture<Void> flushStart =
        script.runAtFailpoint(owner, Failpoint.FLUSH_STARTED, () -> {});
    var random = new Random(1);
    var value = new byte[256 << 10];
    for (int index = 0; !flushStart.isDone(); index++) {
      random.nextBytes(value);
      script.await(
          script.table.mutate(RowMutation.create("c" + index).setCell(FAMILY, new byte[1], value)));
    }
    long startNanos = script.simulation.getNowNanos();

    script.await(startDelete());

    assertThat(Duration.ofNanos(script.simulation.getNowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(400));
    assertKeys("a", "y");
  }

  @ParameterizedTest
  @EnumSource
  void ignoresDelayedDuplicate(LayoutChange change) {
    long arrivalNanos = deleteWithDelayedDuplicate(TIMEOUT);
    script.put("n", "later");
    applyChange(change);
    assertThat(script.simulation.getNowNanos()).isLessThan(arrivalNanos);

    script.simulation.runFor(TIMEOUT);

    assertKeys("a", "n", "y");
  }

  @Test
  void rejectsDuplicateWhoseTombstoneWasDiscarded() {
    long arrivalNanos = deleteWithDelayedDuplicate(TIMEOUT);
    script.put("n", "later");
    applyChange(LayoutChange.COMPACTION);
    for (int index = 0; index < 5; index++) {
      script.await(script.table.deletePrefix("z".repeat(4000)));
    }
    assertThat(script.simulation.getNowNanos()).isLessThan(arrivalNanos);

    script.simulation.runFor(TIMEOUT);

    assertKeys("a", "n", "y");
  }

  @ParameterizedTest
  @EnumSource
  void appliesNoRetryOfDeletedIncrement(LayoutChange change) {
    NetworkRule lostReplies = network.dropMessages(NetworkRule.matchReplies(DataMethods.UPDATE));
    CompletableFuture<Long> increment = script.table.increment("c", FAMILY, "q", 1);
    script.simulation.runUntil(() -> lostReplies.getMatchCount() > 0, TIMEOUT);
    script.await(startDelete());
    applyChange(change);
    lostReplies.remove();

    assertThat(script.await(increment)).isEqualTo(1);
    assertKeys("a", "y");
  }

  @Test
  void delaysWritesOnlyWithinRange() {
    script.await(script.table.increment("c", FAMILY, "q", 100));
    network.delayMessages(NetworkRule.matchRequests(ClusterMethods.COMMIT), Duration.ofMillis(300));
    CompletableFuture<Void> delete = startDelete();
    script.await(script.runAtFailpoint(owner, Failpoint.RANGE_DELETE_FLUSHED, () -> {}));

    CompletableFuture<Long> increment = script.table.increment("c", FAMILY, "q", 1);
    CompletableFuture<Void> put = script.table.put("d", FAMILY, "q", "value");
    script.put("z", "value");
    assertThat(script.scanKeys(Scan.forRange("y", ""))).containsExactly("y", "z");
    assertThat(delete).isNotDone();

    assertThat(script.await(increment)).isEqualTo(1);
    script.await(put);
    assertKeys("a", "c", "d", "y", "z");
  }

  @Test
  @Tag("expected-failure")
  void servesOtherKeysIfOwnerIsDeclaredDeadWithoutCoordinators() {
    CompletableFuture<Void> _ =
        script
            .runAtFailpoint(
                owner,
                Failpoint.RANGE_DELETE_FLUSHED,
                () -> {
                  script.simulation.getCoordination().setAvailable(false);
                  owner.getProcess().pause();
                })
            .thenRun(
                () ->
                    script.simulation.schedule(Duration.ofSeconds(3), owner.getProcess()::resume));
    CompletableFuture<Void> _ = startDelete();
    script.simulation.runFor(Duration.ofSeconds(15));

    assertThat(script.simulation.awaitFailure(script.table.get("y"), Duration.ofSeconds(40)))
        .hasMessageContaining("is joining the cluster");

    script.simulation.getCoordination().healAll();
    assertThat(script.get("y")).isPresent();
  }

  @Test
  void servesNoRowWhoseTombstoneMayBeCommitted() {
    NetworkRule replies =
        network.delayMessages(
            NetworkRule.matchReplies(ClusterMethods.COMMIT), Duration.ofMillis(300));
    CompletableFuture<Void> _ = startDelete();
    script.simulation.runUntil(() -> replies.getMatchCount() > 0, TIMEOUT);

    CompletableFuture<Long> rowCount = script.table.countRows(Scan.ALL);

    assertThat(script.get("n")).isEmpty();
    assertThat(script.await(rowCount)).isEqualTo(2);
  }

  @Test
  void restoresNoDeletedRowByUndrop() {
    script.await(startDelete());
    script.splitAt("m");

    script.await(script.admin.dropTable(TABLE));
    script.await(script.admin.undropTable(TABLE));

    assertKeys("a", "y");
  }

  @Test
  void acknowledgesNoDeleteWhileTableIsBeingDropped() {
    NetworkRule flushReplies =
        network.delayMessages(
            NetworkRule.matchReplies(ClusterMethods.MAINTAIN_TABLE), Duration.ofMillis(500));
    CompletableFuture<Void> _ = script.admin.dropTable(TABLE);
    script.simulation.runUntil(() -> flushReplies.getMatchCount() > 0, TIMEOUT);

    assertThatThrownBy(() -> script.await(startDelete()))
        .isInstanceOf(InvalidRequestException.class);
  }

  @Test
  void masksOutputOfRunningCompaction() {
    owner.getProcess().setBackgroundLatency(Duration.ofMillis(300));
    CompletableFuture<Void> compaction = script.admin.compactTable(TABLE);
    script.await(script.runAtFailpoint(owner, Failpoint.COMPACTION_STARTED, () -> {}));

    script.await(startDelete());
    assertThat(compaction).isNotDone();
    script.await(compaction);

    assertKeys("a", "y");
  }

  @Test
  void mergesRegionsWithDifferentSequences() {
    script.splitAt("m");
    script.await(script.table.deletePrefix("x"));
    script.await(script.table.deletePrefix("n"));
    mergeRegions();
    script.put("n1", "later");
    script.await(script.admin.flushTable(TABLE));

    assertKeys("a", "b", "n1", "y");
  }

  @Test
  void reportsUnknownOutcomeIfOnlySomeRegionsAreDeleted() {
    script.splitAt("m");
    script.moveRegion("n", script.findOtherServer(owner));
    network.dropMessages(
        NetworkRule.matchRequests(DataMethods.DELETE_RANGE)
            .and(message -> !message.destination().equals(owner.getAddress())));

    assertThatThrownBy(() -> script.await(startDelete()))
        .isInstanceOf(OutcomeUnknownException.class)
        .hasMessageContaining("partly deleted");
    assertKeys("a", "n", "y");
  }

  @Test
  void matchesModelUnderOverlappingRanges() {
    var random = new Random(script.simulation.getSeed());
    var expectedKeys = new TreeSet<>(List.of("a", "b", "n", "y"));
    for (int round = 0; round < 30; round++) {
      List<String> keys =
          random.ints(60, 100, 400).distinct().mapToObj(number -> "k" + number).toList();
      putRows(keys);
      expectedKeys.addAll(keys);
      int start = random.nextInt(100, 400);
      String endKey = "k" + (start + random.nextInt(1, 40));
      script.await(script.table.deleteRange("k" + start, endKey));
      expectedKeys.subSet("k" + start, endKey).clear();
      assertKeys(expectedKeys.toArray(String[]::new));
      if (round % 7 == 6) {
        applyChange(LayoutChange.COMPACTION);
      }
    }
  }

  @Test
  void compactsOnlyRegionsThatOverlapRange() {
    script.splitAt("m");

    script.await(script.admin.compactRange(TABLE, new byte[] {'b'}, new byte[] {'m'}));

    assertThat(script.listRegions()).map(RegionInfo::referenceCount).containsExactly(0, 1);
  }

  /** Returns the time at which the first attempt arrives. */
  private long deleteWithDelayedDuplicate(Duration delay) {
    network.delayMessages(NetworkRule.matchRequests(DataMethods.DELETE_RANGE), delay).limitTo(1);
    long arrivalNanos = script.simulation.getNowNanos() + delay.toNanos();
    script.await(startDelete());
    return arrivalNanos;
  }

  private CompletableFuture<Void> startDelete() {
    return script.table.deleteRange("b", "y");
  }

  private void applyChange(LayoutChange change) {
    switch (change) {
      case NONE -> {}
      case COMPACTION -> script.await(script.admin.compactTable(TABLE));
      case SPLIT -> script.splitAt("m");
      case MERGE -> {
        script.splitAt("m");
        mergeRegions();
      }
      case MOVE -> {
        script.moveRegion("a", script.findOtherServer(owner));
        script.moveRegion("a", owner);
      }
      case CRASH -> script.crashOwner("a");
    }
  }

  private void mergeRegions() {
    script.await(
        script.admin.mergeRegions(script.findRegion("a").id(), script.findRegion("n").id()));
  }

  private void putRows(List<String> keys) {
    script
        .await(
            script.table.mutateBatch(
                keys.stream()
                    .map(key -> RowMutation.create(key).setCell(FAMILY, "q", "value"))
                    .toList()))
        .throwIfFailed();
  }

  private void assertKeys(String... expectedKeys) {
    assertThat(script.scanKeys(Scan.ALL)).containsExactly(expectedKeys);
    assertThat(script.scanKeys(Scan.ALL.withReverseOrder()).reversed())
        .containsExactly(expectedKeys);
  }
}
