package io.regionstore.storage.read;

import static io.regionstore.storage.TestData.createScan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.EngineFixture;
import io.regionstore.storage.ReadContext;
import io.regionstore.storage.RegionStore;
import io.regionstore.storage.TestData;
import io.regionstore.storage.TestData.Cell;
import io.regionstore.storage.TestData.DeleteRow;
import io.regionstore.storage.TestRegion;
import io.regionstore.storage.WouldBlockException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** How much I/O and work reads cause. */
final class ReadPathTest {
  private static final int SERIES_COUNT = 100;
  private static final Cell CELL = new Cell(1, "q", 1, "v".repeat(400));

  private final EngineFixture fixture =
      new EngineFixture(
          1,
          TestData.createSchema(2, TestData.KEEP_ALL),
          Map.of("storage.block-cache-size", "1MiB"));
  private final TestRegion region = new TestRegion(fixture, KeyRange.ALL);

  @Test
  void readsTheLatestRowFromTheMemtableWithoutIo() {
    writeFiles(5, 10);
    fixture.restartEngine();
    region.writeRow(formatKey(7, 50), CELL);

    assertThat(scanLatestKeys(7, 1)).containsExactly(formatKey(7, 50));
    assertThat(fixture.fileAccess.readCount).isZero();
  }

  @Test
  void readsFlushedRowsWithoutIo() {
    writeFiles(5, 10);

    assertThat(scanLatestKeys(7, 50)).hasSize(50);
    assertThat(fixture.fileAccess.readCount).isZero();
  }

  @Test
  void keepsRowsCachedThroughCompactions() {
    writeFiles(2, 10);
    region.compactFiles(0, 2);
    var otherRegion = new TestRegion(fixture, KeyRange.ALL);
    writeIncompressibleFile(otherRegion, 400 << 10);
    otherRegion.compactFiles(0, 1);
    otherRegion.compactFiles(0, 1);
    fixture.fileAccess.readCount = 0;

    assertThat(scanLatestKeys(7, 20)).hasSize(20);
    assertThat(fixture.fileAccess.readCount).isZero();
  }

  @Test
  void readsPrefetchedSmallFilesWithoutIo() {
    writeFiles(3, 2);
    fixture.restartEngine();
    region.files.forEach(file -> fixture.await(fixture.engine.prefetchFile(file)));
    fixture.fileAccess.readCount = 0;

    assertThat(scanLatestKeys(1, 6)).hasSize(6);
    assertThat(fixture.fileAccess.readCount).isZero();
  }

  @Test
  void loadsTheFilesThatASeriesScanWillReachInParallel() {
    writeFiles(8, 10);
    dropCachedDataBlocks();

    assertThat(scanLatestKeys(7, 35)).hasSize(35);
    assertThat(fixture.fileAccess.maxConcurrentReadCount).isEqualTo(4);
    assertThat(fixture.fileAccess.readCount).isEqualTo(4);
  }

  @Test
  void readsOnlyTheDataBlocksOfTheFilesThatAScanReaches() {
    writeFiles(5, 10);
    dropCachedDataBlocks();

    assertThat(scanLatestKeys(7, 12))
        .hasSize(12)
        .startsWith(formatKey(7, 49))
        .endsWith(formatKey(7, 38));
    assertThat(fixture.fileAccess.readCount).isEqualTo(2);
  }

  @Test
  void readsNoFurtherFileBecauseTheClocksOfOtherSeriesAreWrong() {
    for (int time = 1; time <= 5; time++) {
      region.writeRow(formatKey(6, 0), CELL);
      region.writeRow(formatKey(7, time), CELL);
      region.writeRow(formatKey(8, 90_000), CELL);
      region.flushMemtables();
    }
    dropCachedDataBlocks();

    assertThat(scanLatestKeys(7, 1)).containsExactly(formatKey(7, 5));
    assertThat(region.scanKeys(createScan("07", "08", false).setMaxRowCount(1)))
        .containsExactly(formatKey(7, 1));
    assertThat(fixture.fileAccess.readCount).isEqualTo(2);
  }

  @Test
  void skipsFilesWhoseFiltersExcludeTheKeyOrSeries() {
    writeFiles(5, 10);

    assertThat(region.readRow(formatKey(7, 99))).isEmpty();
    assertThat(region.scanKeys(createScan("0z", "0{", true))).isEmpty();
    assertThat(fixture.fileAccess.readCount).isZero();
  }

  @Test
  void loadsTheBlocksOfOneAttemptInParallelAndOnlyOnce() {
    for (int count = 0; count < 4; count++) {
      region.writeRow("key", CELL);
      region.flushMemtables();
    }
    dropCachedDataBlocks();

    List<CompletableFuture<Void>> loads =
        Stream.generate(
                () ->
                    catchThrowableOfType(
                            WouldBlockException.class,
                            () -> readRow("key", fixture.engine.createReadContext()))
                        .awaitReady())
            .limit(3)
            .toList();
    fixture.await(Futures.awaitAll(loads));

    assertThat(fixture.fileAccess.readCount).isEqualTo(4);
    assertThat(fixture.fileAccess.maxConcurrentReadCount).isEqualTo(4);
    assertThat(TestData.unpackCells(readRow("key", fixture.engine.createReadContext())))
        .containsExactly(CELL);
  }

  @Test
  void readsAheadInBothDirectionsAndKeepsUsedBlocksCached() {
    writeFiles(1, 200);
    dropCachedDataBlocks();
    region.readRow(formatKey(7, 7));
    region.readRow(formatKey(7, 7));

    assertThat(region.scanKeys(createScan("", "", false))).hasSize(20_000);
    assertThat(region.scanKeys(createScan("", "", true))).hasSize(20_000);
    int readCount = fixture.fileAccess.readCount;
    assertThat(readCount).as("reads of twice 1,000 blocks").isLessThan(70);

    region.readRow(formatKey(7, 7));
    assertThat(fixture.fileAccess.readCount).isEqualTo(readCount);
  }

  @Test
  void requestsFurtherBlocksBeforeAScanMissesThem() {
    writeFiles(1, 200);
    dropCachedDataBlocks();
    assertThat(region.scanKeys()).hasSize(20_000);
    assertThat(fixture.fileAccess.maxConcurrentReadCount).isGreaterThan(1);
  }

  @Test
  void endsAPageAfterABoundedNumberOfDeletedRows() {
    for (int time = 0; time < 5000; time++) {
      region.writeRow(formatKey(1, time), new DeleteRow());
    }

    ScanResponse page = region.scanPage(ScanRequest.getDefaultInstance());

    assertThat(TestData.unpackRows(page)).isEmpty();
    assertThat(TestData.toText(page.getResumeKey()))
        .isBetween(formatKey(1, 1000), formatKey(1, 3000));
  }

  @Test
  void readsAheadOverDeletedRowsBeyondItsRowLimit() {
    for (int time = 0; time < 20_000; time++) {
      region.writeRow(formatKey(1, time), CELL);
    }
    region.flushMemtables();
    for (int time = 0; time < 19_999; time++) {
      region.writeRow(formatKey(1, time), new DeleteRow());
    }
    dropCachedDataBlocks();

    assertThat(region.scanKeys(createScan("", "", false).setMaxRowCount(1)))
        .containsExactly(formatKey(1, 19_999));
    assertThat(fixture.fileAccess.readCount).as("reads of 1,000 blocks").isLessThan(200);
  }

  @Test
  void reportsTheLsnsOfTheEntriesThatItConsulted() {
    RegionStore store = region.openStore();
    RowEntryCursor entry = TestData.createEntry("a", 7, 1, "", List.of(CELL));
    store.applyOnce(entry, 10, fixture.schema, fixture.engine.createReadContext());
    store.applyOnce(
        TestData.createEntry("b", 7, 2, "", List.of(new DeleteRow())),
        11,
        fixture.schema,
        fixture.engine.createReadContext());

    assertThat(observeLsn(context -> readRow("a", context))).isEqualTo(10);
    assertThat(observeLsn(context -> readRow("c", context))).isZero();
    assertThat(observeLsn(context -> store.applyOnce(entry, 12, fixture.schema, context)))
        .isEqualTo(10);
    assertThat(
            observeLsn(
                context ->
                    store.scanPage(ScanRequest.getDefaultInstance(), fixture.schema, 0, context)))
        .isEqualTo(11);
  }

  /** HBASE-22324. */
  @Test
  void keepsAnLsnAboveThe32BitLimit() {
    long lsn = (1L << 32) + 1;
    region
        .openStore()
        .applyOnce(
            TestData.createEntry("a", 7, 1, "", List.of(CELL)),
            lsn,
            fixture.schema,
            fixture.engine.createReadContext());

    assertThat(observeLsn(context -> readRow("a", context))).isEqualTo(lsn);
    region.flushMemtables();
    assertThat(region.readRow("a")).containsExactly(CELL);
  }

  @Test
  void rejectsARowAboveTheReadLimitAndReturnsPartOfIt() {
    String value = "v".repeat(15 << 20);
    for (int timestamp = 1; timestamp <= 9; timestamp++) {
      // This bypasses the row size limit, which earlier releases did not have.
      var entry =
          TestData.createEntry(
              "key",
              RowEntryCursor.NO_CLIENT_ID,
              0,
              "",
              List.of(new Cell(1, "q", timestamp, value)));
      fixture.runRead(context -> region.openStore().applyOnce(entry, 1, fixture.schema, context));
    }

    assertThatThrownBy(() -> region.readRow("key"))
        .isInstanceOfSatisfying(
            StoreException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT));
    assertThat(region.readRow("key", CellSelection.newBuilder().setMaxVersions(1).build()))
        .extracting(Cell::timestampMicros)
        .containsExactly(9L);
  }

  private long observeLsn(Consumer<ReadContext> read) {
    ReadContext context = fixture.engine.createReadContext();
    read.accept(context);
    return context.getNewestLsn();
  }

  private byte[] readRow(String key, ReadContext context) {
    return region
        .openStore()
        .readRow(
            TestData.toBytes(key),
            CellSelection.getDefaultInstance(),
            fixture.schema,
            fixture.nowMicros,
            context);
  }

  private List<String> scanLatestKeys(int series, int rowCount) {
    return region.scanKeys(
        createScan(formatKey(series, 0), formatKey(series, 99_999), true).setMaxRowCount(rowCount));
  }

  private void writeFiles(int fileCount, int rowsPerSeries) {
    for (int time = 0; time < fileCount * rowsPerSeries; time++) {
      for (int series = 0; series < SERIES_COUNT; series++) {
        region.writeRow(formatKey(series, time), CELL);
      }
      if ((time + 1) % rowsPerSeries == 0) {
        region.flushMemtables();
      }
    }
  }

  /** Evicts the data blocks with those of another region. Indexes and filters stay cached. */
  private void dropCachedDataBlocks() {
    writeIncompressibleFile(new TestRegion(fixture, KeyRange.ALL), 2 << 20);
    fixture.fileAccess.readCount = 0;
    fixture.fileAccess.maxConcurrentReadCount = 0;
  }

  private static void writeIncompressibleFile(TestRegion target, int sizeBytes) {
    var random = new Random(1);
    for (int index = 0; index < sizeBytes / 1024; index++) {
      byte[] value = new byte[768];
      random.nextBytes(value);
      target.writeRow(
          formatKey(0, index), new Cell(1, "q", 1, Base64.getEncoder().encodeToString(value)));
    }
    target.flushMemtables();
  }

  private static String formatKey(int series, int time) {
    return "%02d%05d".formatted(series, time);
  }
}
