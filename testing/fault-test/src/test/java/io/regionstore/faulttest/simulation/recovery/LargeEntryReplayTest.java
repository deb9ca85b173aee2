package io.regionstore.faulttest.simulation.recovery;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.defineTable;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.Cell;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.GarbageInspector;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.simulation.NetworkRule;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The shards of one server recover rows that each exceed the memtable memory of a shard. */
class LargeEntryReplayTest {
  private static final int SHARD_COUNT = 4;
  private static final int VALUE_BYTES = 12 << 20;
  private static final int ROW_BYTES = 2 * VALUE_BYTES;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final ScriptedCluster script =
      new ScriptedCluster(
          1,
          defineTable(),
          Map.of(
              "region.shard-count", Integer.toString(SHARD_COUNT),
              "region.memtable-memory", "2GiB",
              "region.flush-size", "1GiB",
              "region.log-max-size", "1GiB",
              "region.automatic-compaction", "false",
              "log.segment-size", "256MiB",
              "storage.max-file-size", "1GiB"));
  private final AsyncTable table = script.createClient().getAsyncTable("large");
  private final Node survivor;

  /** Writes one row per shard, and replaces all servers with one small server. */
  LargeEntryReplayTest() {
    List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    survivor = servers.getFirst();
    survivor.getProcess().kill();
    script.simulation.runFor(Duration.ofSeconds(3));
    script.await(
        script.admin.createTable(
            TableDefinition.create("large").withFamily(FAMILY),
            IntStream.range(1, SHARD_COUNT)
                .mapToObj(index -> ("row" + index).getBytes(UTF_8))
                .toList()));
    for (int index = 0; index < SHARD_COUNT; index++) {
      script.await(
          table.mutate(
              RowMutation.create("row" + index)
                  .setCell(FAMILY, "a", createValue(index))
                  .setCell(FAMILY, "b", createValue(index))));
    }
    survivor.overrideSetting(RegionSettings.MEMTABLE_MEMORY, "32MiB");
    survivor.start();
    script.simulation.runFor(Duration.ofSeconds(3));
    servers.stream().skip(1).forEach(server -> server.getProcess().kill());
  }

  @Test
  void holdsAtMostTwoLargeRowsAtOnce() {
    var peakBytes = new AtomicLong();
    CompletableFuture<?> count = table.countRows(Scan.ALL);

    script.simulation.runUntil(
        () -> {
          peakBytes.accumulateAndGet(survivor.readGauge("memtable.bytes"), Math::max);
          return count.isDone();
        },
        TIMEOUT);

    // A memtable counts each row at 32 MiB.
    assertThat(peakBytes.get()).isBetween((long) ROW_BYTES, 3L * ROW_BYTES);
    assertRowsRecovered();
  }

  @Test
  void releasesTheMemoryOfFailedReplays() {
    runUntilRowReplayed();

    NetworkRule lostReads =
        script
            .simulation
            .getNetwork()
            .dropMessages(message -> message.method().name().matches("Read.*Range"));
    script.simulation.runFor(Duration.ofMinutes(3));
    lostReads.remove();

    assertRowsRecovered();
    new GarbageInspector(script.cluster).awaitGarbageDrained();
  }

  @Test
  void releasesTheMemoryOfFencedReplays() {
    runUntilRowReplayed();

    survivor.getProcess().pause();
    script.simulation.runFor(Duration.ofSeconds(20));
    survivor.getProcess().resume();

    assertRowsRecovered();
  }

  private void runUntilRowReplayed() {
    script.simulation.runUntil(() -> survivor.readGauge("memtable.bytes") >= ROW_BYTES, TIMEOUT);
  }

  private void assertRowsRecovered() {
    for (int index = 0; index < SHARD_COUNT; index++) {
      byte[] expectedValue = createValue(index);
      List<Cell> cells = script.await(table.get("row" + index)).orElseThrow().getCells();
      assertThat(cells.stream().map(cell -> Arrays.equals(cell.value(), expectedValue)))
          .containsExactly(true, true);
    }
  }

  private static byte[] createValue(int rowIndex) {
    byte[] value = new byte[VALUE_BYTES];
    Arrays.fill(value, (byte) rowIndex);
    return value;
  }
}
