package io.regionstore.faulttest.simulation.request;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncScanner;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When a scan's page has four times the usual size, which is 10 rows here. */
class LongPageTest {
  private static final Scan LONG_SCAN = Scan.ALL.withLimit(1_000);

  /** The rows stay in the memtable, because a page also ends at a block that is not cached. */
  private final ScriptedCluster script =
      new ScriptedCluster(
          1,
          ScriptedCluster.defineTable(),
          Map.of(
              "storage.scan-page-size",
              "10000B",
              "region.flush-size",
              "16MiB",
              "region.log-max-size",
              "64MiB"));

  @BeforeEach
  void writeRows() {
    List<RowMutation> rows =
        IntStream.range(100, 200)
            .mapToObj(
                index -> RowMutation.create("r" + index).setCell(FAMILY, "q", new byte[1_000]))
            .toList();
    script.await(script.table.mutateBatch(rows)).throwIfFailed();
    script.simulation.runFor(Duration.ofSeconds(2));
  }

  @Test
  void scanWithoutALimitGetsLongPagesAfterItsFirst() {
    AsyncScanner scanner = script.table.newScanner(Scan.ALL);

    assertThat(script.await(scanner.readNextPage())).hasSize(10);
    assertThat(script.await(scanner.readNextPage())).hasSize(40);
  }

  @Test
  void pageReaderGetsNoLongPage() {
    assertThat(script.await(script.table.newPageReader(LONG_SCAN).readPage()).rows()).hasSize(10);
  }

  @Test
  void serverWithSmallRequestsReturnsNoLongPage() {
    assertThat(script.await(script.table.newScanner(LONG_SCAN).readNextPage())).hasSize(40);

    script.await(script.table.get("r100"));

    assertThat(script.await(script.table.newScanner(LONG_SCAN).readNextPage())).hasSize(10);
  }
}
