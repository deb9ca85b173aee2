package io.regionstore.faulttest.simulation.metadata;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.defineTable;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Scan;
import io.regionstore.client.TableDefinition;
import io.regionstore.client.UndoMode;
import io.regionstore.faulttest.simulation.GarbageInspector;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.NetworkRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The commits and requests that many tables or regions cost. */
class ManyRegionsTest {
  private static final int TABLE_COUNT = 600;
  private static final int MEMTABLE_BYTES = 8 << 20;

  private final ScriptedCluster script =
      new ScriptedCluster(
          1,
          defineTable(),
          Map.of(
              "region.memtable-memory", Integer.toString(MEMTABLE_BYTES),
              "region.flush-size", "64MiB",
              "region.log-max-size", "64MiB",
              "region.automatic-compaction", "false",
              "log.segment-size", "4MiB",
              "storage.block-size", "8KiB",
              "storage.block-cache-size", "16MiB",
              "storage.scan-page-size", "256KiB",
              "storage.max-file-size", "1GiB"));
  private final RegionStoreClient client = script.createClient();
  private final List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);

  @Test
  void flushesSmallTablesTogether() {
    List<AsyncTable> tables = createTables(TABLE_COUNT);
    NetworkRule commits = script.countRequests(ClusterMethods.COMMIT);

    for (int round = 0; round < 20; round++) {
      writeRow(tables, "row-" + round);
    }
    script.simulation.runFor(Duration.ofSeconds(2));

    assertThat(commits.getMatchCount()).isBetween(1, TABLE_COUNT / 10);
    assertThat(servers)
        .allMatch(server -> server.readGauge("memtable.bytes") <= MEMTABLE_BYTES / 2);
    assertRowCounts(tables, 20);
  }

  @Test
  void recoversSmallTablesTogether() {
    List<AsyncTable> tables = createTables(TABLE_COUNT);
    writeRow(tables, "row");
    NetworkRule commits = script.countRequests(ClusterMethods.COMMIT);

    servers.getFirst().getProcess().kill();

    assertRowCounts(tables, 1);
    new GarbageInspector(script.cluster).awaitGarbageDrained();
    assertThat(commits.getMatchCount()).isBetween(2, 4 * servers.size());
  }

  /** The recovered tables share a flush, whose commit request or response a drop overtakes. */
  @ParameterizedTest
  @CsvSource({"true, SNAPSHOT", "false, SNAPSHOT", "true, PURGE", "false, PURGE"})
  void keepsOtherTablesOfFlushWhenOneIsDropped(boolean delaysRequest, UndoMode undoMode) {
    List<AsyncTable> tables = createTables(48);
    writeRow(tables, "row");
    servers.getFirst().getProcess().kill();
    Node survivor = servers.getLast();
    script.await(script.runAtFailpoint(survivor, Failpoint.FLUSH_STARTED, () -> {}));
    NetworkRule delay =
        script
            .simulation
            .getNetwork()
            .delayMessages(
                delaysRequest
                    ? NetworkRule.matchRequests(ClusterMethods.COMMIT)
                    : NetworkRule.matchReplies(ClusterMethods.COMMIT),
                Duration.ofMillis(500));
    NetworkRule registrations = script.countRequests(ClusterMethods.REGISTER);
    script.await(script.runAtFailpoint(survivor, Failpoint.FLUSH_WRITTEN, () -> {}));
    script.simulation.runFor(Duration.ofMillis(50));

    script.await(
        Futures.awaitAll(
            IntStream.range(0, 24)
                .mapToObj(index -> script.admin.dropTable("t" + index, undoMode))
                .toList()));

    new GarbageInspector(script.cluster).awaitGarbageDrained();
    script.simulation.runFor(Duration.ofSeconds(5));
    assertThat(delay.getMatchCount()).isPositive();
    assertThat(registrations.getMatchCount()).isZero();
    assertRowCounts(tables.subList(24, 48), 1);
  }

  @Test
  void administersTableWithMaximumSplitKeyCount() {
    int regionCount = 50_001;
    List<byte[]> splitKeys =
        IntStream.range(1, regionCount)
            .mapToObj(index -> "%05d".formatted(index).getBytes(UTF_8))
            .toList();
    NetworkRule registrations = script.countRequests(ClusterMethods.REGISTER);
    script.await(
        script.admin.createTable(TableDefinition.create("large").withFamily(FAMILY), splitKeys));
    AsyncTable table = client.getAsyncTable("large");
    List<byte[]> keys =
        IntStream.range(0, 500).mapToObj(index -> splitKeys.get(97 * index)).toList();
    script.await(
        Futures.awaitAll(keys.stream().map(key -> table.put(key, FAMILY, key, key)).toList()));
    var takeoverCount = new AtomicInteger();
    script.simulation.setFailpointListener(
        (_, failpoint) ->
            takeoverCount.addAndGet(failpoint == Failpoint.TAKEOVER_COMMITTED ? 1 : 0));
    long lostRegionCount = servers.getFirst().readGauge("hosted.regions");

    servers.getFirst().getProcess().kill();
    script.await(script.admin.compactTable("large"));

    assertThat(takeoverCount.get()).isEqualTo(Math.ceilDiv(lostRegionCount, 4096));
    assertThat(script.await(table.getAll(keys))).allMatch(Optional::isPresent);
    assertThat(script.await(script.admin.listRegions("large"))).hasSize(regionCount);
    script.await(script.admin.dropTable("large"));
    new GarbageInspector(script.cluster).awaitGarbageDrained();
    assertThat(registrations.getMatchCount()).isZero();
  }

  private List<AsyncTable> createTables(int tableCount) {
    var tables = new ArrayList<AsyncTable>();
    for (int index = 0; index < tableCount; index++) {
      script.await(
          script.admin.createTable(TableDefinition.create("t" + index).withFamily(FAMILY)));
      tables.add(client.getAsyncTable("t" + index));
    }
    return tables;
  }

  private void writeRow(List<AsyncTable> tables, String key) {
    script.await(
        Futures.awaitAll(
            tables.stream().map(table -> table.put(key, FAMILY, "q", "x".repeat(1500))).toList()));
  }

  private void assertRowCounts(List<AsyncTable> tables, long expectedRowCount) {
    assertThat(
            script.await(
                Futures.collectAll(
                    tables.stream().map(table -> table.countRows(Scan.ALL)).toList())))
        .containsOnly(expectedRowCount);
  }
}
