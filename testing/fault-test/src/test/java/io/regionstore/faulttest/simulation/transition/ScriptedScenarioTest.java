package io.regionstore.faulttest.simulation.transition;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static io.regionstore.faulttest.simulation.ScriptedCluster.defineTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.Cell;
import io.regionstore.client.RegionInfo;
import io.regionstore.client.Retention;
import io.regionstore.client.Row;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.Selection;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.protocol.DataMethods;
import io.regionstore.runtime.Failpoint;
import io.regionstore.simulation.NetworkRule;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Exact sequences of events on a whole cluster, most of them known bugs of other stores. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
class ScriptedScenarioTest {
  private static final byte[] QUALIFIER = {'q'};
  private static final Map<String, String> NO_AUTOMATIC_FLUSH =
      Map.of("region.flush-size", "64MiB", "region.log-max-size", "64MiB");

  private final long seed;

  ScriptedScenarioTest(long seed) {
    this.seed = seed;
  }

  /** HBASE-20893 and HBASE-20066. */
  @Test
  void daughtersRecoverTheUnflushedRowsOfTheirParent() {
    var script = new ScriptedCluster(seed, defineTable(), NO_AUTOMATIC_FLUSH);
    script.put("a", "parent");
    script.put("z", "parent");
    script.splitAt("m");
    script.put("z", "daughter");

    script.crashOwner("z");

    assertThat(script.get("a")).contains("parent");
    assertThat(script.get("z")).contains("daughter");
  }

  @Test
  void aWriteIsResentRarelyDuringALongReplay() {
    var script = new ScriptedCluster(seed, defineTable(), NO_AUTOMATIC_FLUSH);
    script.put("row", new Random(seed).ints(30_000).boxed().toList().toString());
    var network = script.simulation.getNetwork();
    network.delayMessages(
        message -> message.isReply() && message.method().name().equals("ReadLogRange"),
        Duration.ofMillis(2500));
    script.findOwner("row").getProcess().kill();
    script.simulation.runFor(Duration.ofMillis(300));
    NetworkRule writes =
        network.delayMessages(NetworkRule.matchRequests(DataMethods.WRITE), Duration.ZERO);

    script.put("row", "after the crash");

    // The server holds each rejection for 500 ms. A backoff of at most 32 ms would send about 100.
    assertThat(writes.getMatchCount()).isBetween(4, 8);
  }

  @Test
  void aHeldRequestEndsWithTheReplayAndDelaysNoOtherRegion() {
    var script = new ScriptedCluster(seed, defineTable(), NO_AUTOMATIC_FLUSH);
    script.splitAt("m");
    Node failing = script.findOwner("a");
    Node survivor = script.findOtherServer(failing);
    script.moveRegion("z", survivor);
    script.cluster.getNodes(Node.Role.REGION_SERVER).stream()
        .filter(node -> !node.equals(failing) && !node.equals(survivor))
        .forEach(node -> node.getProcess().kill());
    script.put("a", new Random(seed).ints(30_000).boxed().toList().toString());
    var network = script.simulation.getNetwork();
    network.setLatency(Duration.ofNanos(100_000));
    network.delayMessages(
        message -> message.isReply() && message.method().name().equals("ReadLogRange"),
        Duration.ofMillis(1200));
    CompletableFuture<Void> replayed =
        script.runAtFailpoint(survivor, Failpoint.OPEN_REPLAYED, () -> {});
    failing.getProcess().kill();
    CompletableFuture<Void> heldWrite = script.table.put("a", FAMILY, "q", "after the crash");

    while (!replayed.isDone()) {
      CompletableFuture<Void> otherWrite = script.table.put("z", FAMILY, "q", "unaffected");
      script.simulation.runFor(Duration.ofMillis(50));
      assertThat(otherWrite).isCompleted();
    }
    script.simulation.runFor(Duration.ofMillis(100));

    assertThat(heldWrite).isCompleted();
  }

  @Test
  void aHeldWriteIsExecutedWithoutAnotherAttempt() {
    var script = new ScriptedCluster(seed, defineTable(), Map.of("region.log-shipping", "false"));
    script.put("a", new Random(seed).ints(30_000).boxed().toList().toString());
    Node failing = script.findOwner("a");
    var network = script.simulation.getNetwork();
    network.setLatency(Duration.ofNanos(100_000));
    var logReads =
        network.delayMessages(
            message -> message.isReply() && message.method().name().equals("ReadLogRange"),
            Duration.ofMillis(150));
    failing.getProcess().kill();
    script.simulation.runUntil(() -> logReads.getMatchCount() > 0, Duration.ofSeconds(5));
    CompletableFuture<Void> heldWrite = script.table.put("a", FAMILY, "q", "after the crash");
    script.simulation.runFor(Duration.ofMillis(100));
    assertThat(heldWrite).isNotDone();

    network.dropMessages(message -> !message.isReply() && message.method().name().equals("Write"));

    script.await(heldWrite);
    assertThat(script.get("a")).contains("after the crash");
  }

  /** HBASE-5665. */
  @Test
  void splitsToDepthFiveWithoutCompaction() {
    var script =
        new ScriptedCluster(
            seed,
            defineTable(),
            Map.of("region.automatic-compaction", "false", "region.flush-size", "64MiB"));
    List<String> keys = IntStream.range(0, 64).mapToObj("%02d"::formatted).toList();
    keys.forEach(key -> script.put(key, key));
    script.await(script.admin.flushTable(TABLE));
    List.of("32", "16", "08", "04", "02").forEach(script::splitAt);

    script.crashOwner("00");

    assertThat(script.scanKeys(Scan.ALL)).isEqualTo(keys);
    assertThat(script.scanKeys(Scan.ALL.withReverseOrder())).isEqualTo(keys.reversed());
    assertThat(script.listRegions()).hasSize(6).anyMatch(region -> region.referenceCount() > 0);
  }

  /** Accumulo 998. */
  @Test
  void aRegionOfOneRowDeclinesToSplitAndKeepsServing() {
    var script = new ScriptedCluster(seed, defineTable().withMaxRegionSize(4 << 10), Map.of());
    for (int index = 0; index < 40; index++) {
      script.await(
          script.table.put(
              "row",
              FAMILY,
              "column" + index,
              new Random(index).ints(100).boxed().toList().toString()));
      script.simulation.runFor(Duration.ofMillis(100));
    }

    assertThat(script.listRegions())
        .singleElement()
        .matches(region -> region.sizeBytes() > 4 << 10);
    assertThat(script.await(script.table.get("row")).orElseThrow().getCells()).hasSize(40);
  }

  /** Accumulo 537. */
  @Test
  void aDeletedRowStaysDeletedWhileAnotherTablePinsTheLog() {
    var script = new ScriptedCluster(seed, defineTable(), NO_AUTOMATIC_FLUSH);
    script.await(script.admin.createTable(TableDefinition.create("idle").withFamily(FAMILY)));
    script.await(
        script.admin.moveRegion(
            script.await(script.admin.listRegions("idle")).getFirst().id(),
            script.findOwner("row").getName()));
    AsyncTable idleTable = script.createClient().getAsyncTable("idle");
    script.await(idleTable.put("pin", FAMILY, "q", "kept"));
    script.put("row", "x".repeat(100_000));
    script.await(script.table.deleteRow("row"));
    script.await(script.admin.compactTable(TABLE));

    script.crashOwner("row");

    assertThat(script.get("row")).isEmpty();
    assertThat(script.await(idleTable.get("pin")).map(ScriptedCluster::getValue)).contains("kept");
  }

  /** YugabyteDB 14005 and HBASE-21910. */
  @Test
  void aRetryAfterASplitAndAMoveAppliesNothing() {
    var script = new ScriptedCluster(seed, defineTable(), Map.of());
    AsyncTable retryingTable = script.createClient().getAsyncTable(TABLE);
    script.await(retryingTable.get("row"));
    NetworkRule lostReplies =
        script
            .simulation
            .getNetwork()
            .dropMessages(
                NetworkRule.matchReplies(DataMethods.WRITE)
                    .or(NetworkRule.matchReplies(DataMethods.UPDATE))
                    .and(message -> message.destination().host().equals("client-2")));
    CompletableFuture<Void> write = retryingTable.put("row", FAMILY, "q", "first");
    CompletableFuture<Long> increment = retryingTable.increment("total", FAMILY, "q", 1);
    script.simulation.runUntil(() -> lostReplies.getMatchCount() > 0, Duration.ofSeconds(1));
    script.splitAt("m");
    script.moveRegion("row", script.findOtherServer(script.findOwner("row")));
    script.put("row", "second");
    assertThat(write).isNotDone();

    lostReplies.remove();
    script.await(write);

    assertThat(script.get("row")).contains("second");
    assertThat(script.await(increment)).isEqualTo(1);
    assertThat(script.await(script.table.increment("total", FAMILY, "q", 0))).isEqualTo(1);
  }

  @Test
  void aFlushKeepsOnlyTheDeduplicationRecordsThatARetryCanNeed() {
    var script = new ScriptedCluster(seed, defineTable(), NO_AUTOMATIC_FLUSH);
    writeCompletedBatches(script, 50);
    NetworkRule lostReplies =
        script.simulation.getNetwork().dropMessages(NetworkRule.matchReplies(DataMethods.UPDATE));
    CompletableFuture<Long> increment = script.table.increment("total", FAMILY, "q", 1);
    writeCompletedBatches(script, 1);
    script.await(script.admin.flushTable(TABLE));
    assertThat(script.await(script.admin.listRegions(TABLE)).getFirst().sizeBytes())
        .as("the size of 100 rows, without most of their 5,100 deduplication records")
        .isLessThan(10_000);
    assertThat(increment).isNotDone();

    lostReplies.remove();

    assertThat(script.await(increment)).isEqualTo(1);
    assertThat(script.await(script.table.increment("total", FAMILY, "q", 0))).isEqualTo(1);
  }

  @Test
  void aLateAttemptOfAnAcknowledgedIncrementAppliesNothingAfterAFlush() {
    var script = new ScriptedCluster(seed, defineTable(), NO_AUTOMATIC_FLUSH);
    Duration delay = Duration.ofSeconds(20);
    script
        .simulation
        .getNetwork()
        .delayMessages(NetworkRule.matchRequests(DataMethods.UPDATE), delay)
        .limitTo(1);
    long arrivalNanos = script.simulation.getNowNanos() + delay.toNanos();
    assertThat(script.await(script.table.increment("total", FAMILY, "q", 1))).isEqualTo(1);
    writeCompletedBatches(script, 5);
    script.await(script.admin.flushTable(TABLE));
    assertThat(script.simulation.getNowNanos()).isLessThan(arrivalNanos);

    script.simulation.runFor(delay);

    assertThat(script.await(script.table.increment("total", FAMILY, "q", 0))).isEqualTo(1);
  }

  /** TiKV 1682, and the read barrier. */
  @Test
  void aPausedOwnerReturnsNoOverwrittenValue() {
    var script = new ScriptedCluster(seed, defineTable(), Map.of());
    script.put("row", "old");
    AsyncTable staleTable = script.createClient().getAsyncTable(TABLE);
    script.await(staleTable.get("row"));
    Node oldOwner = script.findOwner("row");
    oldOwner.getProcess().pause();
    script.put("row", "new");

    CompletableFuture<Optional<Row>> read = staleTable.get("row");
    script.simulation.runFor(Duration.ofMillis(20));
    oldOwner.getProcess().resume();

    assertThat(script.await(read).map(ScriptedCluster::getValue)).contains("new");
  }

  @Test
  void aRegionThatReturnsDoesNotSeeItsOldRowsInTheSharedMemtable() {
    var script = new ScriptedCluster(seed, defineTable(), NO_AUTOMATIC_FLUSH);
    script.splitAt("m");
    script.put("a", "stays");
    script.put("z", "old");
    Node home = script.findOwner("z");
    script.moveRegion("z", script.findOtherServer(home));
    script.put("z", "new");
    script.moveRegion("z", home);

    assertThat(script.get("z")).contains("new");
    script.crashOwner("z");
    assertThat(script.get("z")).contains("new");
    assertThat(script.get("a")).contains("stays");
  }

  /** HBASE-14054 and HBASE-710. */
  @Test
  void theLastWriteWinsAfterEveryClockStepsBack() {
    var script = new ScriptedCluster(seed, defineTable(), NO_AUTOMATIC_FLUSH);
    script.put("moved", "before");
    script.put("replayed", "before");
    script.cluster.getNodes().forEach(node -> node.setClockOffset(Duration.ofHours(-1)));
    script.simulation.runFor(Duration.ofSeconds(3));
    script.splitAt("n");
    script.moveRegion("moved", script.findOtherServer(script.findOwner("moved")));
    script.put("moved", "after");
    script.crashOwner("replayed");
    script.put("replayed", "after");

    assertThat(script.get("moved")).contains("after");
    assertThat(script.get("replayed")).contains("after");
  }

  /** HBASE-21475. */
  @Test
  void cellsOfEveryWritePathExpireButNotByOneWrongClock() {
    var script =
        new ScriptedCluster(
            seed,
            TableDefinition.create(TABLE)
                .withFamily(FAMILY, Retention.keepFor(Duration.ofSeconds(30))),
            Map.of());
    script.put("put", "value");
    script.await(script.table.increment("increment", FAMILY, "q", 1));
    script.await(script.table.append(new byte[] {'a'}, FAMILY, QUALIFIER, new byte[] {1}));
    script.splitAt("j");
    script.crashOwner("put");
    script.findOwner("put").setClockOffset(Duration.ofDays(1));
    script.simulation.runFor(Duration.ofSeconds(2));
    script.await(script.admin.compactTable(TABLE));
    assertThat(script.scanKeys(Scan.ALL)).containsExactly("a", "increment", "put");

    script.simulation.runFor(Duration.ofSeconds(30));

    assertThat(script.scanKeys(Scan.ALL)).isEmpty();
  }

  @Test
  void aVersionBeyondTheLimitDoesNotReturnAfterADelete() {
    var script =
        new ScriptedCluster(
            seed,
            TableDefinition.create(TABLE).withFamily(FAMILY, Retention.keepVersions(2)),
            Map.of("region.automatic-compaction", "false"));
    for (long timestampMicros = 1; timestampMicros <= 3; timestampMicros++) {
      script.await(
          script.table.mutate(
              RowMutation.create("row").setCell(FAMILY, "q", timestampMicros, "value")));
      script.await(script.admin.flushTable(TABLE));
    }

    script.await(
        script.table.mutate(RowMutation.create("row").deleteColumn(FAMILY, QUALIFIER, 3, 4)));
    script.crashOwner("row");

    Row row =
        script
            .await(
                script.table.get(
                    "row".getBytes(StandardCharsets.UTF_8), Selection.NEWEST.withAllVersions()))
            .orElseThrow();
    assertThat(row.getCells()).extracting(Cell::timestampMicros).containsExactly(2L);
  }

  @Test
  void splitsAHotRegionAtTheMedianOfItsLoad() {
    List<RegionInfo> regions = listRegionsAfterReads(index -> "key" + index % 10);

    // The median is that of a sample. If a daughter gets 60% of the load, it is hot in turn.
    RegionInfo daughter = Collections.min(regions, Comparator.comparingLong(RegionInfo::epoch));
    boolean isLower = daughter.startKey().length == 0;
    String splitKey =
        new String(isLower ? daughter.endKey() : daughter.startKey(), StandardCharsets.UTF_8);
    assertThat(splitKey).isBetween("key3", "key7");
    boolean isSiblingHot =
        isLower ? splitKey.compareTo("key5") < 0 : splitKey.compareTo("key5") > 0;
    assertThat(regions).hasSizeBetween(2, isSiblingHot ? 3 : 2);
  }

  @Test
  void doesNotSplitForOneHotRowOrForAscendingKeys() {
    assertThat(listRegionsAfterReads(_ -> "key")).hasSize(1);
    assertThat(listRegionsAfterReads("%06d"::formatted)).hasSize(1);
  }

  private List<RegionInfo> listRegionsAfterReads(IntFunction<String> createKey) {
    var script = new ScriptedCluster(seed, defineTable(), Map.of("region.split-load", "20"));
    for (int index = 0; index < 700; index++) {
      script.get(createKey.apply(index));
      script.simulation.runFor(Duration.ofMillis(20));
    }
    return script.listRegions();
  }

  /** Writes 100 rows {@code batchCount} times, each in a completion period of its own. */
  private static void writeCompletedBatches(ScriptedCluster script, int batchCount) {
    List<RowMutation> batch =
        IntStream.range(0, 100)
            .mapToObj(index -> RowMutation.create("row" + index).setCell(FAMILY, "q", "value"))
            .toList();
    for (int index = 0; index < batchCount; index++) {
      script.await(script.table.mutateBatch(batch)).throwIfFailed();
      script.simulation.runFor(Duration.ofMillis(125));
    }
  }
}
