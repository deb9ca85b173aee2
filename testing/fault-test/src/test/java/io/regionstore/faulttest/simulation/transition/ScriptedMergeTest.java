package io.regionstore.faulttest.simulation.transition;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static io.regionstore.faulttest.simulation.ScriptedCluster.defineTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.RegionInfo;
import io.regionstore.client.Row;
import io.regionstore.client.Scan;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.GarbageInspector;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.DataMethods;
import io.regionstore.runtime.Failpoint;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedNetwork;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Merges the regions below and above "m", which begin with references to one store file. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
class ScriptedMergeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final ScriptedCluster script;
  private final SimulatedNetwork network;
  private final Node owner;
  private final Node otherServer;

  ScriptedMergeTest(long seed) {
    script =
        new ScriptedCluster(
            seed,
            defineTable(),
            Map.of(
                "region.flush-size", "64MiB",
                "region.log-max-size", "64MiB",
                "log.segment-size", "4KiB",
                "region.max-file-count", "20",
                "region.automatic-compaction", "false"));
    network = script.simulation.getNetwork();
    owner = script.findOwner("a");
    otherServer = script.findOtherServer(owner);
    // A third region shares the parents' memtables and log.
    script.splitAt("z");
    putRows("flushed", "a", "n");
    script.await(script.admin.flushTable(TABLE));
    script.splitAt("m");
  }

  @Test
  void servesFlushedAndUnflushedRowsWithoutWritingFile() {
    putRows("logged", "b", "o");
    script.await(startMerge());
    assertThat(script.listRegions()).hasSize(2);
    assertThat(script.findRegion("a").fileCount()).isEqualTo(2);
    assertThat(script.findRegion("a").referenceCount()).isEqualTo(2);
    assertKeys("a", "b", "n", "o");
    script.crashOwner("a");
    assertKeys("a", "b", "n", "o");
  }

  @ParameterizedTest
  @CsvSource({
    "MERGE_PREPARED, 3",
    "MERGE_PARENTS_OFFLINE, 3",
    "MERGE_COMMITTED, 2",
    "MERGE_REGION_OPEN, 2"
  })
  void recoversBothParentsOrMergedRegionAfterPowerLoss(Failpoint failpoint, int expectedCount) {
    putRows("logged", "b", "o");
    CompletableFuture<Void> crash = script.runAtFailpoint(owner, failpoint, owner::losePower);
    CompletableFuture<Void> merge = startMerge();
    script.await(crash);
    NetworkRule retries =
        network.dropMessages(NetworkRule.matchRequests(ClusterMethods.MERGE_HOSTED));
    assertKeys("a", "b", "n", "o");
    assertThat(script.listRegions()).hasSize(expectedCount);
    assertThat(script.await(script.admin.checkCluster()).violations()).isEmpty();
    retries.remove();
    script.await(merge);
    assertThat(script.listRegions()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"b, o", "o, b"})
  void keepsLoggedRowAndHidesRowOfEarlierOwnership(String loggedKey, String deletedKey) {
    putRows("logged", loggedKey, deletedKey);
    script.moveRegion(deletedKey, otherServer);
    script.await(script.table.deleteRow(deletedKey));
    script.moveRegion(deletedKey, owner);
    script.await(startMerge());
    assertThat(script.scanKeys(Scan.ALL)).containsOnly("a", "n", loggedKey);
    script.crashOwner("a");
    assertThat(script.scanKeys(Scan.ALL)).containsOnly("a", "n", loggedKey);
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", "o"})
  void replaysNoEntryBeforeLaterRedoPoint(String deletedKey) {
    script.put(deletedKey, "outdated");
    script.moveRegion(deletedKey, otherServer);
    script.await(script.table.deleteRow(deletedKey));
    script.moveRegion(deletedKey, owner);
    script.await(startMerge());
    script.crashOwner("a");
    assertKeys("a", "n");
  }

  @Test
  void flushesEntryThatPrecedesRedoPointOfOtherParent() {
    script.moveRegion("n", otherServer);
    script.put("b", "logged");
    script.moveRegion("n", owner);
    script.await(startMerge());
    script.crashOwner("a");
    assertKeys("a", "b", "n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", "o"})
  void pinsLogForRowsOfEitherParent(String loggedKey) {
    script.put(loggedKey, "logged");
    script.await(startMerge());
    script.await(script.admin.createTable(TableDefinition.create("other").withFamily(FAMILY)));
    AsyncTable otherTable = script.createClient().getAsyncTable("other");
    long otherRegionId = script.await(script.admin.listRegions("other")).getFirst().id();
    script.await(script.admin.moveRegion(otherRegionId, owner.getName()));
    for (int index = 0; index < 400; index++) {
      script.await(otherTable.put("row" + index, FAMILY, "q", "value"));
    }
    script.await(script.admin.flushTable("other"));
    script.simulation.runFor(TIMEOUT);
    script.crashOwner("a");
    assertThat(script.get(loggedKey)).contains("logged");
  }

  @Test
  void flushesRecoveredMemtablesFirst() {
    putRows("logged", "b", "o");
    List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    servers.stream().filter(server -> !server.equals(otherServer)).forEach(Node::losePower);
    script.await(script.runAtFailpoint(otherServer, Failpoint.OPEN_REPLAYED, () -> {}));
    script.await(startMerge());
    owner.start();
    script.crashOwner("a");
    assertKeys("a", "b", "n", "o");
  }

  @Test
  void defersFlushOfOneParentWhileMergeIsPrepared() {
    List<String> movedKeys = List.of("z1", "z2", "z3", "z4", "z5", "z6");
    movedKeys.forEach(script::splitAt);
    network.setLatency(Duration.ofNanos(30_000));
    network
        .delayMessages(
            NetworkRule.matchReplies(ClusterMethods.PROBE_MASTER), Duration.ofMillis(900))
        .limitTo(1);
    CompletableFuture<Void> merge = startMerge();
    script.await(script.runAtFailpoint(owner, Failpoint.MERGE_PREPARED, () -> {}));
    script.put("o", "logged");
    // Each move freezes a memtable of the lower parent, and six make its flush due.
    for (String key : movedKeys) {
      putRows("logged", "b", key);
      script.moveRegion(key, otherServer);
    }
    assertThat(merge).isNotDone();
    script.await(script.runAtFailpoint(owner, Failpoint.MERGE_COMMITTED, owner::losePower));
    assertThat(script.get("o")).contains("logged");
  }

  @Test
  void inheritsMemtableThatFreezesDuringCommit() {
    putRows("logged", "b", "o", "z");
    CompletableFuture<Void> merge = startMergeWithDelayedCommit(Duration.ofMillis(800));
    CompletableFuture<Void> move =
        script.admin.moveRegion(script.findRegion("z").id(), otherServer.getName());
    CompletableFuture<Void> flush = script.admin.flushTable(TABLE);
    script.await(merge);
    assertKeys("a", "b", "n", "o", "z");
    script.await(CompletableFuture.allOf(move, flush));
    assertThat(script.findRegion("a").fileCount()).isEqualTo(3);
    script.crashOwner("a");
    assertKeys("a", "b", "n", "o", "z");
  }

  @Test
  void hidesRowOfSharedFileThatOtherParentHasCompactedAway() {
    script.await(script.table.deleteRow("n"));
    script.moveRegion("n", otherServer);
    NetworkRule lostRequests =
        network.dropMessages(
            NetworkRule.matchRequests(ClusterMethods.MAINTAIN_TABLE)
                .and(message -> message.destination().equals(owner.getAddress())));
    CompletableFuture<Void> _ = script.admin.compactTable(TABLE);
    script.await(script.runAtFailpoint(otherServer, Failpoint.COMPACTION_COMMITTED, () -> {}));
    assertThat(lostRequests.getMatchCount()).isPositive();
    script.await(startMerge());
    assertThat(script.findRegion("a").referenceCount()).isEqualTo(1);
    assertKeys("a");
    assertThat(script.get("n")).isEmpty();
  }

  @Test
  void repeatsCompactionThatWasRunningAndLeavesNoGarbage() {
    owner.getProcess().setBackgroundLatency(Duration.ofMillis(300));
    CompletableFuture<Void> compaction = script.admin.compactTable(TABLE);
    script.await(script.runAtFailpoint(owner, Failpoint.COMPACTION_STARTED, () -> {}));
    script.await(startMerge());
    assertThat(script.findRegion("a").referenceCount()).isEqualTo(2);
    script.await(compaction);
    assertThat(script.findRegion("a").referenceCount()).isZero();
    new GarbageInspector(script.cluster).awaitGarbageDrained();
    script.crashOwner("a");
    assertKeys("a", "n");
  }

  @ParameterizedTest
  @CsvSource({"b, false", "o, false", "b, true", "o, true"})
  void appliesNoRetryOfOperationOnParent(String key, boolean isCompacted) {
    NetworkRule lostReplies = network.dropMessages(NetworkRule.matchReplies(DataMethods.UPDATE));
    CompletableFuture<Long> increment = script.table.increment(key, FAMILY, "q", 1);
    script.simulation.runUntil(() -> lostReplies.getMatchCount() > 0, TIMEOUT);
    if (isCompacted) {
      script.await(script.admin.flushTable(TABLE));
    }
    script.await(startMerge());
    if (isCompacted) {
      script.await(script.admin.compactTable(TABLE));
    }
    lostReplies.remove();
    assertThat(script.await(increment)).isEqualTo(1);
    assertThat(script.await(script.table.increment(key, FAMILY, "q", 0))).isEqualTo(1);
  }

  @Test
  void redirectsClientThatHasCachedBothParents() {
    // The upper parent gets the higher epoch, and the merge moves it, since it is the smaller.
    script.put("b", "x".repeat(200));
    script.await(script.admin.flushTable(TABLE));
    List.of(otherServer, owner, otherServer).forEach(server -> script.moveRegion("n", server));
    AsyncTable staleTable = script.openTableWithLocationOf("n");
    long upperEpoch = script.listRegions().get(1).epoch();
    script.await(startMerge());
    // Released clients ignore a location whose epoch is below the cached one.
    assertThat(script.listRegions().getFirst().epoch()).isGreaterThan(upperEpoch);
    assertThat(script.findOwner("n")).isEqualTo(owner);
    script.await(staleTable.put("o", FAMILY, "q", "value"));
    assertThat(script.await(staleTable.scanToList(Scan.ALL.withReverseOrder())))
        .map(Row::getKeyAsString)
        .containsExactly("o", "n", "b", "a");
  }

  @Test
  void acknowledgesMergeWhoseResponsesWereLost() {
    network.dropMessages(NetworkRule.matchReplies(ClusterMethods.COMMIT)).limitTo(1);
    network.dropMessages(NetworkRule.matchReplies(AdminMethods.MERGE_REGIONS)).limitTo(1);
    script.await(startMerge());
    assertThat(script.listRegions()).hasSize(2).allMatch(RegionInfo::isOnline);
    assertThat(script.findOwner("a")).isEqualTo(owner);
  }

  @Test
  void ignoresCommitThatArrivesAfterRecoveryOfParents() {
    CompletableFuture<Void> _ = startMergeWithDelayedCommit(Duration.ofSeconds(5));
    network.dropMessages(NetworkRule.matchRequests(ClusterMethods.MERGE_HOSTED));
    script.simulation.runFor(Duration.ofMillis(10));
    owner.getProcess().pause();
    putRows("later", "b", "o");
    owner.getProcess().resume();
    script.simulation.runFor(TIMEOUT);
    assertThat(script.listRegions()).hasSize(3);
    assertKeys("a", "b", "n", "o");
  }

  @Test
  void staysOnlineWhileMasterIsUnresponsive() {
    network.dropMessages(NetworkRule.matchRequests(ClusterMethods.PROBE_MASTER));
    CompletableFuture<Void> offline =
        script.runAtFailpoint(owner, Failpoint.MERGE_PARENTS_OFFLINE, () -> {});
    CompletableFuture<Void> _ = startMerge();
    script.simulation.runFor(TIMEOUT);
    assertThat(offline).isNotDone();
    assertKeys("a", "n");
  }

  @Test
  void reportsMergeThatStaysOffline() {
    NetworkRule lostCommits =
        network.dropMessages(NetworkRule.matchRequests(ClusterMethods.COMMIT));
    CompletableFuture<Void> _ = startMerge();
    script.simulation.runFor(Duration.ofSeconds(35));
    assertThat(script.findRegion("n").state()).isEqualTo("merging");
    assertThat(script.await(script.admin.checkCluster()).violations())
        .singleElement()
        .asString()
        .startsWith("ATOMIC_MERGE");
    lostCommits.remove();
    script.simulation.runFor(TIMEOUT);
    assertThat(script.await(script.admin.checkCluster()).violations()).isEmpty();
  }

  @Test
  void rejectsInvalidRequests() {
    long lowerId = script.findRegion("a").id();
    assertRejected(lowerId, lowerId, "cannot merge with itself");
    assertRejected(lowerId, script.findRegion("z").id(), "are not adjacent");
    assertRejected(lowerId, 987_654, "region 987654 does not exist");
    for (int count = 0; count < 5; count++) {
      putRows(new BigInteger(8_000, new Random(1)).toString(36), "b", "o");
      script.await(script.admin.flushTable(TABLE));
    }
    assertRejected(lowerId, script.findRegion("n").id(), "have 12 files, and a merge allows 10");
    script.await(script.admin.compactTable(TABLE));
    long maxSizeBytes = script.findRegion("a").sizeBytes() * 3 / 2;
    script.await(
        script.admin.alterTable(TABLE, List.of(new TableChange.SetMaxRegionSize(maxSizeBytes))));
    assertRejected(lowerId, script.findRegion("n").id(), "would split again");
  }

  /** Returns once both parents are offline. */
  private CompletableFuture<Void> startMergeWithDelayedCommit(Duration delay) {
    CompletableFuture<Void> merge = startMerge();
    script.await(
        script.runAtFailpoint(
            owner,
            Failpoint.MERGE_PARENTS_OFFLINE,
            () ->
                network
                    .delayMessages(NetworkRule.matchRequests(ClusterMethods.COMMIT), delay)
                    .limitTo(1)));
    return merge;
  }

  private CompletableFuture<Void> startMerge() {
    return script.admin.mergeRegions(script.findRegion("n").id(), script.findRegion("a").id());
  }

  private void putRows(String value, String... keys) {
    List.of(keys).forEach(key -> script.put(key, value));
  }

  private void assertKeys(String... expectedKeys) {
    assertThat(script.scanKeys(Scan.ALL)).containsExactly(expectedKeys);
    assertThat(script.scanKeys(Scan.ALL.withReverseOrder()).reversed())
        .containsExactly(expectedKeys);
  }

  private void assertRejected(long firstId, long secondId, String expectedMessage) {
    assertThatThrownBy(() -> script.await(script.admin.mergeRegions(firstId, secondId)))
        .hasMessageContaining(expectedMessage);
  }
}
