package io.regionstore.monitoring.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.regionstore.client.AsyncScanner;
import io.regionstore.client.AsyncTable;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.TableDefinition;
import io.regionstore.protocol.ClusterEvent;
import io.regionstore.protocol.HistoryInterval;
import io.regionstore.protocol.HotKey;
import io.regionstore.protocol.SlowRequest;
import io.regionstore.region.core.HotKeyCounter;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the masters of a simulated cluster record for the console. */
class RequestHistoryTest extends NodeClusterFixture {
  private static final int ROW_COUNT = 3_000;

  private AsyncTable table;

  @BeforeEach
  void writeRows() {
    await(admin.createTable(TableDefinition.create("t").withFamily("f")));
    table = client.getAsyncTable("t");
    await(
        table.mutateBatch(
            IntStream.range(0, ROW_COUNT)
                .mapToObj(index -> RowMutation.create("row-" + index).setCell("f", "q", "value"))
                .toList()));
  }

  @Test
  void countsEveryRowOfWritesGetsAndScans() {
    await(table.scanToList(Scan.ALL.withPageSize(100)));
    await(table.get("row-1"));
    runForSeconds(15);

    List<HistoryInterval> intervals = listIntervals(getActiveMasterName());
    assertThat(intervals.stream().mapToLong(interval -> interval.getWrites().getRowCount()).sum())
        .isEqualTo(ROW_COUNT);
    assertThat(intervals.stream().mapToLong(interval -> interval.getReads().getRowCount()).sum())
        .isEqualTo(ROW_COUNT + 1);
    assertThat(
            await(mastersByName.get(getActiveMasterName()).takeSnapshot()).orElseThrow().servers())
        .flatExtracting(server -> server.regionsByServerId().values())
        .flatExtracting(Map::values)
        .extracting(load -> load.report().getRowCount())
        .containsExactly(2L * ROW_COUNT + 1);
  }

  @Test
  void findsHotKeyAmongOtherReads() {
    for (int batchIndex = 0; batchIndex < 40; batchIndex++) {
      await(
          table.getAll(
              IntStream.range(0, 1_000)
                  .mapToObj(index -> ("row-" + (index % 2 == 0 ? 42 : index)).getBytes(UTF_8))
                  .toList()));
    }
    runForSeconds(15);

    var counter = new HotKeyCounter();
    listIntervals(getActiveMasterName())
        .forEach(interval -> interval.getHotKeysList().forEach(counter::addKey));
    HotKey hottest = counter.listHottestKeys(1, 1).getFirst();
    assertThat(hottest.getKey().toStringUtf8()).isEqualTo("row-42");
    assertThat(hottest.getReadCount()).isCloseTo(20_000, withinPercentage(20));
  }

  @Test
  void countsHotKeyWhileQueriesRequestFrequentReports() {
    for (int batchIndex = 0; batchIndex < 400; batchIndex++) {
      await(
          table.mutateBatch(
              Collections.nCopies(25, RowMutation.create("hot").setCell("f", "q", "value"))));
      await(admin.listRegions("t"));
    }
    runForSeconds(15);

    assertThat(
            listIntervals(getActiveMasterName()).stream()
                .flatMap(interval -> interval.getHotKeysList().stream())
                .filter(key -> key.getKey().toStringUtf8().equals("hot"))
                .mapToLong(HotKey::getWriteCount)
                .sum())
        .isCloseTo(10_000, withinPercentage(20));
  }

  @Test
  void keepsSplitsAcrossFailover() {
    await(admin.splitRegion("t", "row-2".getBytes(UTF_8)));
    runForSeconds(60);
    killNode(getActiveMasterName());
    runForSeconds(20);

    String masterName = getActiveMasterName();
    var termSplits = await(mastersByName.get(masterName).takeSnapshot()).orElseThrow().splits();
    assertThat(historiesByName.get(masterName).takeSnapshot().appendEarlierSplits(termSplits))
        .singleElement()
        .satisfies(
            split -> {
              assertThat(split.report().getSplit().getSplitKey().toStringUtf8()).isEqualTo("row-2");
              assertThat(split.age()).isGreaterThan(Duration.ofSeconds(70));
            });
  }

  @Test
  void logsLongScanOfFastPagesAsOneRequest() {
    AsyncScanner scanner = table.newScanner(Scan.forPrefix("row-").withPageSize(200));
    while (!await(scanner.readNextPage()).isEmpty()) {
      // More short scans than a server tracks.
      await(
          Futures.awaitAll(
              IntStream.range(0, 1_100)
                  .mapToObj(
                      index -> table.scanToList(Scan.forRange("row-" + index, "").withLimit(1)))
                  .toList()));
      runForSeconds(1);
    }
    runForSeconds(15);

    List<SlowRequest> scans =
        listIntervals(getActiveMasterName()).stream()
            .flatMap(interval -> interval.getSlowRequestsList().stream())
            .filter(request -> request.getKind() == SlowRequest.Kind.SCAN)
            .toList();
    SlowRequest scan = scans.getLast();
    assertThat(scans).extracting(SlowRequest::getNumber).containsOnly(scan.getNumber());
    assertThat(scan.getFirstKey().toStringUtf8()).isEqualTo("row-");
    assertThat(scan.getRowCount()).isEqualTo(ROW_COUNT);
    assertThat(Duration.ofNanos(scan.getDurationNanos()).toSeconds()).isGreaterThanOrEqualTo(10);
    for (String masterName : mastersByName.keySet()) {
      assertThat(historiesByName.get(masterName).takeSnapshot().collectTableNames())
          .containsEntry(scan.getTableId(), "t");
    }
  }

  @Test
  void keepsHistoryAcrossFailoverAndRecordsEvents() {
    runForSeconds(20);
    String oldMasterName = getActiveMasterName();
    killNode(oldMasterName);
    runForSeconds(20);
    removeQuorum();
    runForSeconds(30);

    String newMasterName = mastersByName.keySet().iterator().next();
    List<HistoryInterval> intervals = listIntervals(newMasterName);
    assertThat(intervals).anyMatch(interval -> interval.getWrites().getRowCount() > 0);
    assertThat(intervals)
        .flatExtracting(HistoryInterval::getEventsList)
        .extracting(ClusterEvent::getDescription)
        .contains(oldMasterName + " went down", "The coordinators stopped serving")
        .anyMatch(
            description -> description.startsWith(newMasterName + " became the active master"));
  }

  private String getActiveMasterName() {
    return await(admin.getClusterStatus()).masterName();
  }

  private List<HistoryInterval> listIntervals(String masterName) {
    return historiesByName.get(masterName).takeSnapshot().intervals();
  }
}
