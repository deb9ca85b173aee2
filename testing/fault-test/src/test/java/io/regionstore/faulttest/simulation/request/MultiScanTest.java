package io.regionstore.faulttest.simulation.request;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.Row;
import io.regionstore.client.RowFilter;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.ScanPage;
import io.regionstore.client.Selection;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.MultiScanRequest;
import io.regionstore.protocol.MultiScanResponse;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.NetworkRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Scans of many ranges in one call. */
class MultiScanTest {
  private static final int ROWS_PER_VEHICLE = 10;

  private final ScriptedCluster script =
      new ScriptedCluster(
          1, ScriptedCluster.defineTable(), Map.of("storage.scan-page-size", "256KiB"));
  private final long existingTableId = script.getTableId();
  private final Node owner = script.findOwner("0");

  @Test
  void sendsOneRequestPerServer() {
    writeRows(200 * ROWS_PER_VEHICLE, 1);
    script.splitAt("0500");
    script.splitAt("1000");
    script.moveRegion("1000", script.findOtherServer(owner));
    script.await(script.table.countRows(Scan.ALL));
    NetworkRule requests = delayRequests(Duration.ofMillis(1));

    assertLastRows(script.await(script.table.scanAll(createLastRowScans(3))));
    assertThat(requests.getMatchCount()).isEqualTo(2);
  }

  @Test
  void concurrentShortScansShareRequests() {
    writeRows(200 * ROWS_PER_VEHICLE, 1);
    NetworkRule requests = delayRequests(Duration.ofMillis(1));

    var scans = createLastRowScans(3).stream().map(script.table::scanToList).toList();

    assertLastRows(script.await(Futures.collectAll(scans)));
    assertThat(requests.getMatchCount()).isEqualTo(Math.ceilDiv(200, 15));
  }

  @Test
  void continuesEachRangeAcrossASplitAMoveAndACrash() {
    writeRows(200 * ROWS_PER_VEHICLE, 1_000);
    script.await(script.admin.flushTable(ScriptedCluster.TABLE));
    NetworkRule requests = delayRequests(Duration.ofSeconds(1));
    var results = script.table.scanAll(createLastRowScans(1));
    script.simulation.runFor(Duration.ofMillis(1_500));
    script.splitAt("0008");
    script.moveRegion("1000", script.findOtherServer(owner));
    assertThat(results).isNotDone();
    script.crashOwner("1000");
    requests.remove();

    assertLastRows(script.await(results));
  }

  @Test
  void keepsTheOptionsOfEachScan() {
    writeRows(3, 1);
    List<Scan> scans =
        List.of(
            Scan.ALL.withLimit(2),
            Scan.ALL.withReverseOrder(),
            Scan.ALL.withLimit(0),
            Scan.forPrefix("absent"),
            Scan.ALL.withSelection(Selection.NEWEST.withFilter(RowFilter.matchKey(".*1"))));

    assertThat(script.await(script.table.scanAll(scans)))
        .map(MultiScanTest::joinKeys)
        .containsExactly("0000 0001", "0002 0001 0000", "", "", "0001");
    assertThat(script.await(script.table.scanAll(List.of()))).isEmpty();
  }

  @Test
  void stopsAllScansWhenOneFails() {
    writeRows(1_000, 1);
    List<Scan> scans =
        List.of(
            Scan.ALL.withPageSize(1),
            Scan.ALL.withSelection(Selection.NEWEST.withFamily("absent")));
    var maxRequestCounts = new ArrayList<Integer>();

    for (int clientIndex = 0; clientIndex < 8; clientIndex++) {
      AsyncTable table = script.openTableWithLocationOf("0");
      NetworkRule requests = delayRequests(Duration.ofMillis(100));
      NetworkRule ownerLookups =
          script
              .simulation
              .getNetwork()
              .delayMessages(
                  NetworkRule.matchRequests(DataMethods.LOCATE)
                      .and(message -> message.destination().equals(owner.getAddress())),
                  Duration.ZERO);

      assertThatThrownBy(() -> script.await(table.scanAll(scans)))
          .isInstanceOf(InvalidRequestException.class)
          .hasMessageContaining("absent");
      int requestCount = requests.getMatchCount();
      script.simulation.runFor(Duration.ofSeconds(2));
      // A lookup of the absent family at the owner can wait behind the delayed request, on the same
      // connection. Only then can the first page precede the failure.
      int maxRequestCount = ownerLookups.getMatchCount() == 0 ? 1 : 2;
      assertThat(requests.getMatchCount()).isEqualTo(requestCount).isBetween(1, maxRequestCount);
      maxRequestCounts.add(maxRequestCount);
      requests.remove();
      ownerLookups.remove();
    }
    assertThat(maxRequestCounts).contains(1);
  }

  @Test
  void endsFirstPagesAtTheRequestedSize() {
    writeRows(10, 1_000);
    List<ScanPage> pages =
        script.await(script.table.readFirstPages(List.of(Scan.ALL, Scan.forPrefix("0005")), 1_500));

    assertThat(pages).map(page -> joinKeys(page.rows())).containsExactly("0000 0001", "0005");
    assertThat(pages).map(ScanPage::isLast).containsExactly(false, true);
  }

  @Test
  void endsAResponseAtOneMebibyte() {
    writeRows(1, 100_000);

    assertThat(callOwner(existingTableId, 100).getPagesCount()).isEqualTo(11);
    assertThat(script.await(script.table.scanAll(Collections.nCopies(100, Scan.ALL))))
        .map(MultiScanTest::joinKeys)
        .isEqualTo(Collections.nCopies(100, "0000"));
  }

  @Test
  void endsAResponseAtThePageLimit() {
    writeRows(1, 1);
    assertThat(callOwner(existingTableId, 5_000).getPagesCount()).isEqualTo(1_000);
  }

  @Test
  void endsAResponseAtTheStepBudget() {
    writeRows(1, 1);
    owner.getProcess().setTimePerClockRead(Duration.ofMillis(1));
    assertThat(callOwner(existingTableId, 100).getPagesCount()).isBetween(1, 10);
  }

  @Test
  void readsOnlyTheTableOfTheEnclosingRequest() {
    writeRows(1, 1);
    MultiScanResponse response = callOwner(existingTableId + 1, 1);

    assertThat(response.getPagesList()).containsExactly(ScanResponse.getDefaultInstance());
    assertThat(response.getRejectionsList())
        .map(Rejection::getReason)
        .containsExactly(Rejection.Reason.STALE_SCHEMA);
  }

  @Test
  void holdsTheResponseUntilTheReadBarrier() {
    writeRows(1, 1);
    List<Node> fileServers = script.cluster.getNodes(Node.Role.FILE_SERVER);
    fileServers.forEach(node -> node.getProcess().pause());
    var results = script.table.scanAll(List.of(Scan.ALL));
    script.simulation.runFor(Duration.ofMillis(100));
    assertThat(results).isNotDone();

    fileServers.forEach(node -> node.getProcess().resume());
    assertThat(script.await(results)).map(MultiScanTest::joinKeys).containsExactly("0000");
  }

  @Test
  void holdsPageFromBeforeBlockMissUntilItsWriteIsDurable() {
    var value = new byte[100 << 10];
    new Random(1).nextBytes(value);
    script.await(script.table.mutate(RowMutation.create("0000").setCell(FAMILY, "q", value)));
    script.await(script.admin.flushTable(ScriptedCluster.TABLE));
    script.moveRegion("0000", script.findOtherServer(owner));
    AsyncTable otherTable = script.openTableWithLocationOf("new");
    script.put("warm", "value");
    NetworkRule blockReads = script.countRequests(FileMethods.READ_SMALL);
    List<Node> fileServers = script.cluster.getNodes(Node.Role.FILE_SERVER);
    fileServers.forEach(node -> node.getProcess().setDiskLatency(Duration.ofMillis(300)));
    var write = script.table.put("new", FAMILY, "q", "value");
    script.simulation.runFor(Duration.ofMillis(20));
    fileServers.forEach(node -> node.getProcess().setDiskLatency(Duration.ofMillis(1)));

    var results = otherTable.scanAll(List.of(Scan.forPrefix("new"), Scan.forPrefix("0000")));
    script.simulation.runFor(Duration.ofMillis(200));

    assertThat(blockReads.getMatchCount()).isPositive();
    assertThat(write).isNotDone();
    assertThat(results).isNotDone();
    assertThat(script.await(results)).map(MultiScanTest::joinKeys).containsExactly("new", "0000");
  }

  private MultiScanResponse callOwner(long tableId, int scanCount) {
    var scan = ScanRequest.newBuilder().setTableId(existingTableId).setSchemaVersion(1).build();
    var request =
        MultiScanRequest.newBuilder()
            .setTableId(tableId)
            .setSchemaVersion(1)
            .addAllScans(Collections.nCopies(scanCount, scan));
    return script.await(script.callServer(owner, DataMethods.MULTI_SCAN, request.build()));
  }

  private NetworkRule delayRequests(Duration delay) {
    return script
        .simulation
        .getNetwork()
        .delayMessages(NetworkRule.matchRequests(DataMethods.MULTI_SCAN), delay);
  }

  private void writeRows(int rowCount, int valueBytes) {
    List<RowMutation> rows =
        IntStream.range(0, rowCount)
            .mapToObj(
                index ->
                    RowMutation.create("%04d".formatted(index))
                        .setCell(FAMILY, "q", new byte[valueBytes]))
            .toList();
    script.await(script.table.mutateBatch(rows)).throwIfFailed();
  }

  /** Returns scans for the last three rows of 200 vehicles. */
  private static List<Scan> createLastRowScans(int pageSize) {
    return IntStream.range(0, 200)
        .mapToObj(vehicle -> Scan.forPrefix("%03d".formatted(vehicle)))
        .map(scan -> scan.withReverseOrder().withLimit(3).withPageSize(pageSize))
        .toList();
  }

  private static void assertLastRows(List<List<Row>> results) {
    assertThat(results)
        .map(MultiScanTest::joinKeys)
        .isEqualTo(
            IntStream.range(0, 200)
                .mapToObj(vehicle -> "%1$03d9 %1$03d8 %1$03d7".formatted(vehicle))
                .toList());
  }

  private static String joinKeys(List<Row> rows) {
    return String.join(" ", rows.stream().map(Row::getKeyAsString).toList());
  }
}
