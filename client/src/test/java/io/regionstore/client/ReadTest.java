package io.regionstore.client;

import static io.regionstore.simulation.NetworkRule.matchReplies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.ColumnSelector;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ReadTest extends SimulatedClientTest {
  @Property(tries = 60, seed = "1")
  void scansEachKeyOnceInOrderDuringSplitsMovesAndLostReplies(
      @ForAll long seed, @ForAll boolean isReverse) {
    startCluster(seed);
    List<String> keys = writeRows(200);
    injectRandomFaults(200);
    RandomGenerator random = simulation.getRandom();
    network.dropMessages(matchReplies(DataMethods.SCAN).and(_ -> random.nextInt(30) == 0));
    int start = random.nextInt(100);
    int end = random.nextInt(start, 201);
    int limit = random.nextInt(250);
    Scan scan =
        Scan.forRange(start < 10 ? "" : formatKey(start), end > 180 ? "" : formatKey(end))
            .withLimit(limit)
            .withPageSize(random.nextInt(1, 10));
    List<String> inRange = keys.subList(start < 10 ? 0 : start, end > 180 ? 200 : end);
    List<String> expectedKeys =
        (isReverse ? inRange.reversed() : inRange).stream().limit(limit).toList();

    AsyncScanner scanner = table.newScanner(isReverse ? scan.withReverseOrder() : scan);
    var rows = new ArrayList<Row>();
    Stream.generate(() -> await(scanner.readNextPage()))
        .takeWhile(page -> !page.isEmpty())
        .forEach(rows::addAll);
    assertThat(listKeys(rows)).isEqualTo(expectedKeys);
    assertThat(await(table.countRows(scan))).isEqualTo(expectedKeys.size());
  }

  @Test
  void waitsForRateLimitWhoseDelayExceedsOperationTimeout() {
    writeRows(20);
    startClient(OPTIONS.withOperationTimeout(Duration.ofSeconds(1)));
    PageReader reader = table.newPageReader(Scan.ALL);
    await(reader.readPage());
    var requestCount = new AtomicInteger();
    firstServer.serve(
        DataMethods.SCAN,
        _ -> {
          requestCount.incrementAndGet();
          return ScanResponse.newBuilder()
              .setRejection(
                  Rejection.newBuilder()
                      .setReason(Rejection.Reason.OVERLOADED)
                      .setIsRateLimited(true)
                      .setRetryDelayMicros(1_000_000))
              .build();
        });

    var page = reader.readPage();
    runForMillis(5_000);

    assertThat(page).isNotDone();
    assertThat(requestCount).hasValueBetween(3, 10);
  }

  @Test
  void prefetchesOnePageAndContinuesAfterFailure() {
    List<String> keys = writeRows(10);
    AsyncScanner scanner = table.newScanner(Scan.ALL.withPageSize(2));
    assertThat(listKeys(await(scanner.readNextPage()))).isEqualTo(keys.subList(0, 2));
    runForMillis(100);
    assertThat(firstServer.scanRequests).hasSize(2);
    firstServer.rejectionInjector = key -> Rejection.Reason.OFFLINE;
    assertThat(listKeys(await(scanner.readNextPage()))).isEqualTo(keys.subList(2, 4));
    assertThatThrownBy(() -> await(scanner.readNextPage()))
        .isInstanceOf(RequestRefusedException.class);
    firstServer.rejectionInjector = key -> null;
    assertThat(listKeys(await(scanner.readNextPage()))).isEqualTo(keys.subList(4, 6));
  }

  @Test
  void repeatsPrefetchThatFailedInEarlierOutage() {
    List<String> keys = writeRows(10);
    AsyncScanner scanner = table.newScanner(Scan.ALL.withPageSize(2));
    await(scanner.readNextPage());
    runForMillis(100);
    firstServer.rejectionInjector = key -> Rejection.Reason.OFFLINE;
    await(scanner.readNextPage());
    runForMillis(180_000);
    firstServer.rejectionInjector = key -> null;

    assertThat(listKeys(await(scanner.readNextPage()))).isEqualTo(keys.subList(4, 6));
  }

  @Test
  void failsScanWhoseTableIsReplaced() {
    writeRows(10);
    AsyncScanner scanner = table.newScanner(Scan.ALL.withPageSize(2));
    await(scanner.readNextPage());
    cluster.recreateTable();
    assertThatThrownBy(() -> await(scanner.readNextPage())).hasMessageContaining("dropped");
  }

  @Test
  void scansPrefixThatEndsInHighestByte() {
    for (byte[] key : new byte[][] {{1, -2}, {1, -1}, {1, -1, -1}, {2}, {-1}, {-1, 0}}) {
      await(table.put(key, "f", key, key));
    }
    assertThat(await(table.scanToList(Scan.forPrefix(new byte[] {1, -1}))))
        .map(Row::getKey)
        .containsExactly(new byte[] {1, -1}, new byte[] {1, -1, -1});
    assertThat(await(table.scanToList(Scan.forPrefix(new byte[] {-1}).withReverseOrder())))
        .map(Row::getKey)
        .containsExactly(new byte[] {-1, 0}, new byte[] {-1});
  }

  @Test
  void asksForNewestVersionUnlessToldOtherwise() {
    await(table.scanToList(Scan.ALL));
    Selection selection =
        Selection.NEWEST.withColumn("f", "").withTimeRange(3, 9).withAllVersions();
    await(table.scanToList(Scan.ALL.withSelection(selection)));
    assertThat(firstServer.scanRequests)
        .map(ScanRequest::getSelection)
        .containsExactly(
            CellSelection.newBuilder().setMaxVersions(1).build(),
            CellSelection.newBuilder()
                .addColumns(
                    ColumnSelector.newBuilder().setFamilyId(1).setQualifier(ByteString.EMPTY))
                .setStartTimestampMicros(3)
                .setEndTimestampMicros(9)
                .build());
  }

  @Test
  void getsRowsInRequestOrderFromPartialResponses() {
    List<String> keys = new ArrayList<>(writeRows(100).reversed());
    keys.addAll(50, List.of("absent", formatKey(3)));
    injectRandomFaults(100);
    assertThat(await(table.getAll(keys.stream().map(key -> encodeUtf8(key)).toList())))
        .map(row -> row.map(found -> found.getCells().get(0).getValueAsString()).orElse("absent"))
        .isEqualTo(keys);
  }

  @Test
  void tellsPresentRowFromAbsentOneInKeysOnlyGet() {
    writeRows(1);
    Selection keysOnly = Selection.NEWEST.withKeysOnly();
    assertThat(await(table.get(encodeUtf8(formatKey(0)), keysOnly)).orElseThrow().getCells())
        .isEmpty();
    assertThat(await(table.get(encodeUtf8("absent"), keysOnly))).isEmpty();
  }
}
