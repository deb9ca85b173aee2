package io.regionstore.faulttest.simulation.request;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.defineTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.BatchResult;
import io.regionstore.client.RowFilter;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.Selection;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts the successive small writes that finish while heavy work on the same server does not. */
class HeavyWorkTest {
  private static final int ROWS_PER_BATCH = 500;
  private static final Duration MAX_LATENCY = Duration.ofMillis(25);

  private final ScriptedCluster script =
      new ScriptedCluster(
          1,
          defineTable(),
          Map.of("region.memtable-memory", "32MiB", "region.log-max-size", "64MiB"));
  private final AsyncTable heavyTable = script.openTableWithLocationOf("a");
  private final Node owner = script.findOwner("a");

  @Test
  void servesSmallWritesBesideABackfill() {
    owner.getProcess().setTimePerClockRead(Duration.ofNanos(100_000));

    assertThat(countSmallWrites(startBackfill(16))).isGreaterThan(8);
  }

  @Test
  void servesSmallWritesBesideRegexScans() {
    script.await(startBackfill(1));
    owner.getProcess().setTimePerClockRead(Duration.ofNanos(100_000));
    Scan scan =
        Scan.ALL.withSelection(Selection.NEWEST.withFilter(RowFilter.matchValue(".*[0-9]y")));

    var scans = IntStream.range(0, 4).mapToObj(_ -> heavyTable.scanToList(scan)).toList();

    assertThat(countSmallWrites(Futures.awaitAll(scans))).isGreaterThan(100);
  }

  @Test
  void servesSmallWritesBesideALargePutAndReplaysIt() {
    String value = "x".repeat(7 << 20);
    script.put("a", "small");

    assertThat(countSmallWrites(heavyTable.put("large", FAMILY, "q", value))).isGreaterThan(4);

    script.crashOwner("a");
    assertThat(script.get("large").orElseThrow().equals(value)).isTrue();
  }

  @Test
  void completesALargePutThatExceedsTheSizeOfTheLog() {
    var smallLog = new ScriptedCluster(1, defineTable(), Map.of("region.log-max-size", "512KiB"));
    smallLog.put("a", "small");

    CompletableFuture<Void> put = smallLog.table.put("large", FAMILY, "q", "x".repeat(4 << 20));
    while (!put.isDone()) {
      assertThat(smallLog.get("a")).contains("small");
    }

    smallLog.await(put);
  }

  @Test
  void reservesMemtableMemoryForSmallWrites() {
    script.put("a", "small");
    // No flush can commit without a master.
    script.cluster.getNodes(Node.Role.MASTER).forEach(master -> master.getProcess().pause());
    CompletableFuture<Void> backfill = startBackfill(200);

    for (int index = 0; index < 50; index++) {
      script.simulation.await(script.table.put("a", FAMILY, "q", "small"), Duration.ofMillis(200));
      script.simulation.runFor(Duration.ofMillis(50));
    }

    assertThat(backfill).isNotDone();
  }

  private CompletableFuture<Void> startBackfill(int batchCount) {
    return Futures.awaitAll(IntStream.range(0, batchCount).mapToObj(this::writeBatch).toList());
  }

  private CompletableFuture<Void> writeBatch(int batchIndex) {
    return heavyTable
        .mutateBatch(
            IntStream.range(0, ROWS_PER_BATCH)
                .mapToObj(
                    index ->
                        RowMutation.create(batchIndex + "-" + index)
                            .setCell(FAMILY, "q", "x".repeat(400)))
                .toList())
        .thenAccept(BatchResult::throwIfFailed);
  }

  private int countSmallWrites(CompletableFuture<Void> heavyWork) {
    int writeCount = 0;
    for (; !heavyWork.isDone(); writeCount++) {
      script.simulation.await(script.table.put("a", FAMILY, "q", "small"), MAX_LATENCY);
    }
    script.await(heavyWork);
    return writeCount;
  }
}
