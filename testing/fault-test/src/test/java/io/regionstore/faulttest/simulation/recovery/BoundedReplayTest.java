package io.regionstore.faulttest.simulation.recovery;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.defineTable;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.Cell;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.GarbageInspector;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.NetworkRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One server recovers logs that hold several times its memtable memory. */
@ParameterizedClass
@ValueSource(ints = {1, 40})
class BoundedReplayTest {
  private static final int MEMTABLE_BYTES = 2 << 20;
  private static final int ROW_COUNT = 200;
  private static final int ROUND_COUNT = 20;
  private static final int VALUE_BYTES = 2000;
  private static final byte[] COUNTER_QUALIFIER = {'c'};

  private final ScriptedCluster script;
  private final List<AsyncTable> tables = new ArrayList<>();
  private final Node survivor;

  /** Fills the logs of servers that do not flush, and replaces those with one small server. */
  BoundedReplayTest(int tableCount) {
    script =
        new ScriptedCluster(
            tableCount,
            defineTable(),
            Map.of(
                "region.flush-size", "64MiB",
                "region.log-max-size", "64MiB",
                "region.automatic-compaction", "false",
                "log.segment-size", "16KiB",
                "storage.block-cache-size", "16MiB",
                "storage.max-file-size", "1GiB"));
    RegionStoreClient client = script.createClient();
    List<byte[]> splitKeys =
        IntStream.range(1, 80 / tableCount)
            .mapToObj(index -> encodeKey(2 * index * tableCount))
            .toList();
    for (int index = 0; index < tableCount; index++) {
      script.await(
          script.admin.createTable(
              TableDefinition.create("t" + index).withFamily(FAMILY), splitKeys));
      tables.add(client.getAsyncTable("t" + index));
    }
    for (int round = 0; round < ROUND_COUNT; round++) {
      writeRound(round);
    }
    List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    servers.forEach(server -> server.getProcess().kill());
    survivor = servers.getFirst();
    survivor.overrideSetting(RegionSettings.MEMTABLE_MEMORY, Integer.toString(MEMTABLE_BYTES));
    survivor.start();
  }

  @Test
  void staysWithinMemtableMemory() {
    var peakBytes = new AtomicLong();
    CompletableFuture<?> reads =
        Futures.awaitAll(tables.stream().map(table -> table.countRows(Scan.ALL)).toList());

    script.simulation.runUntil(
        () -> {
          peakBytes.accumulateAndGet(survivor.readGauge("memtable.bytes"), Math::max);
          return reads.isDone();
        },
        Duration.ofSeconds(60));

    assertThat(peakBytes.get()).isBetween(MEMTABLE_BYTES / 2L, MEMTABLE_BYTES * 5L / 4);
    assertEveryWriteAppliedOnce();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void losesAndRepeatsNothingAfterCrashDuringReplay(int spillCount) {
    runUntilSpilled(spillCount);

    survivor.getProcess().kill();
    survivor.start();

    assertEveryWriteAppliedOnce();
    new GarbageInspector(script.cluster).awaitGarbageDrained();
  }

  @Test
  void deletesFilesOfFailedReplay() {
    runUntilSpilled(1);

    NetworkRule lostReads =
        script
            .simulation
            .getNetwork()
            .dropMessages(message -> message.method().name().matches("Read.*Range"));
    script.simulation.runFor(Duration.ofMinutes(1));
    lostReads.remove();

    assertEveryWriteAppliedOnce();
    new GarbageInspector(script.cluster).awaitGarbageDrained();
  }

  /** The first decreases of the memtable memory are spills, since the logs exceed it fourfold. */
  private void runUntilSpilled(int spillCount) {
    var previousBytes = new AtomicLong();
    for (int count = 0; count < spillCount; count++) {
      script.simulation.runUntil(
          () -> previousBytes.getAndSet(survivor.readGauge("memtable.bytes")) > previousBytes.get(),
          Duration.ofSeconds(60));
    }
  }

  /**
   * Adds a large cell to each row, replaces a cell at a fixed timestamp, and increments a third.
   */
  private void writeRound(int round) {
    for (int rowIndex = 0; rowIndex < ROW_COUNT; rowIndex++) {
      byte[] key = encodeKey(rowIndex);
      RowMutation mutation =
          RowMutation.create(key)
              .setCell(FAMILY, "value-" + round, new byte[VALUE_BYTES])
              .setCell(
                  FAMILY, new byte[] {'a'}, /* timestampMicros= */ 1000, new byte[] {(byte) round});
      script.await(
          CompletableFuture.allOf(
              getTable(rowIndex).mutate(mutation),
              getTable(rowIndex).increment(key, FAMILY, COUNTER_QUALIFIER, 1)));
    }
  }

  private void assertEveryWriteAppliedOnce() {
    for (int rowIndex = 0; rowIndex < ROW_COUNT; rowIndex++) {
      byte[] key = encodeKey(rowIndex);
      List<Cell> cells = script.await(getTable(rowIndex).get(key)).orElseThrow().getCells();
      assertThat(cells).hasSize(ROUND_COUNT + 2);
      assertThat(cells.getFirst().value()).containsExactly(ROUND_COUNT - 1);
      assertThat(script.await(getTable(rowIndex).increment(key, FAMILY, COUNTER_QUALIFIER, 0)))
          .isEqualTo(ROUND_COUNT);
    }
  }

  private AsyncTable getTable(int rowIndex) {
    return tables.get(rowIndex % tables.size());
  }

  private static byte[] encodeKey(int rowIndex) {
    return "%04d".formatted(rowIndex).getBytes(UTF_8);
  }
}
