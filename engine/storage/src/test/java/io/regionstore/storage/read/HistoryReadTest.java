package io.regionstore.storage.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.AggregateRequest;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.storage.EngineFixture;
import io.regionstore.storage.TestData;
import io.regionstore.storage.TestData.Cell;
import io.regionstore.storage.TestData.DeleteRow;
import io.regionstore.storage.TestRegion;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How many file reads the queries of a region with one file per day cause. */
final class HistoryReadTest {
  private static final int DAY_COUNT = 20;
  private static final int SERIES_COUNT = 4;
  private static final int ROWS_PER_DAY = 500;

  private final EngineFixture fixture =
      new EngineFixture(
          1,
          TestData.createSchema(2, TestData.limitVersions(1)),
          Map.of("storage.block-cache-size", "4MiB", "storage.block-size", "1KiB"));
  private final SplittableRandom random = new SplittableRandom(1);
  private final TestRegion region = new TestRegion(fixture, KeyRange.ALL);

  HistoryReadTest() {
    for (int time = 0; time < DAY_COUNT * ROWS_PER_DAY; time++) {
      for (int series = 0; series < SERIES_COUNT; series++) {
        region.writeRow(formatKey(series, time), new Cell(1, "q", 1 + time, createValue()));
      }
      if ((time + 1) % ROWS_PER_DAY == 0) {
        region.flushMemtables();
      }
    }
    clearCache();
  }

  @Test
  void readsNothingForATimeRangeThatMatchesNothing() {
    assertThat(region.scanKeys(selectTimes(0, 1))).isEmpty();
    assertThat(region.scanKeys(selectTimes(1_000_000, 0))).isEmpty();
    assertThat(fixture.fileAccess.readCount).isZero();
  }

  @Test
  void appliesTheDeletesAndNewerVersionsOfSkippedFiles() {
    region.writeRow(formatKey(0, 7), new DeleteRow());
    region.flushMemtables();
    region.writeRow(formatKey(1, 7), new Cell(1, "q", 1_000_000, "newer"));
    region.flushMemtables();
    clearCache();
    assertThat(region.scanKeys(selectTimes(8, 9)))
        .containsExactly(formatKey(2, 7), formatKey(3, 7));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsTheFilesOrBlocksOfOtherDays(boolean isOneFile) {
    if (isOneFile) {
      region.compactFiles(0, DAY_COUNT);
    }
    clearCache();
    long firstBytes = fixture.fileAccess.readBytes;
    region.scanKeys();
    long fullScanBytes = fixture.fileAccess.readBytes - firstBytes;

    for (boolean isReverse : List.of(false, true)) {
      clearCache();
      firstBytes = fixture.fileAccess.readBytes;
      assertThat(region.scanKeys(selectTimes(1_001, 1_501).setIsReverse(isReverse)))
          .hasSize(SERIES_COUNT * ROWS_PER_DAY);
      assertThat(fixture.fileAccess.readCount).isLessThanOrEqualTo(6 * SERIES_COUNT);
      assertThat((double) (fixture.fileAccess.readBytes - firstBytes) / fullScanBytes)
          .isLessThan(1.5 / DAY_COUNT);
    }
  }

  @Test
  void getsAnOldRowFromOneFile() {
    assertThat(region.readRow(formatKey(0, 1_000))).hasSize(1);
    fixture.fileAccess.readCount = 0;
    assertThat(region.readRow(formatKey(3, 1_400))).hasSize(1);
    assertThat(fixture.fileAccess.readCount).as("a filter, an index and a data block").isEqualTo(3);
  }

  @Test
  void findsTheLatestRowsWithOnlyTheSummariesOfOlderFiles() {
    ScanRequest.Builder latestRows =
        ScanRequest.newBuilder()
            .setIsReverse(true)
            .setSeriesPrefixLength(2)
            .setMaxSeriesRowCount(1);
    assertThat(region.scanKeys(latestRows))
        .hasSize(SERIES_COUNT)
        .allMatch(key -> key.endsWith("9999"));
    assertThat(fixture.fileAccess.readCount).isLessThanOrEqualTo(DAY_COUNT + 3 * SERIES_COUNT);
  }

  @Test
  void appliesLaterChangesToCachedLatestRows() {
    ScanRequest.Builder latestRows =
        ScanRequest.newBuilder()
            .setIsReverse(true)
            .setSeriesPrefixLength(2)
            .setMaxSeriesRowCount(1);
    List<String> expectedKeys = region.scanKeys(latestRows);
    assertThat(region.scanKeys(latestRows)).isEqualTo(expectedKeys);

    region.writeRow(formatKey(3, 9_999), new DeleteRow());
    region.writeRow(formatKey(1, 10_000), new Cell(1, "q", 1, "new"));

    assertThat(region.scanKeys(latestRows))
        .containsExactly(
            formatKey(3, 9_998), formatKey(2, 9_999), formatKey(1, 10_000), formatKey(0, 9_999));
  }

  @Test
  void countsTheRowsOfOneFileFromItsIndex() {
    region.compactFiles(0, DAY_COUNT);
    clearCache();
    ScanResponse page =
        region.scanPage(
            ScanRequest.newBuilder().setAggregate(AggregateRequest.getDefaultInstance()).build());
    assertThat(page.getAggregate().getRowCount())
        .isEqualTo(DAY_COUNT * SERIES_COUNT * ROWS_PER_DAY);
    assertThat(fixture.fileAccess.readCount).isLessThanOrEqualTo(4);
  }

  /** With values that compress to nothing, the indexes would be most of a file. */
  private String createValue() {
    byte[] bytes = new byte[100];
    random.nextBytes(bytes);
    return new String(bytes, StandardCharsets.ISO_8859_1);
  }

  private void clearCache() {
    fixture.restartEngine();
    fixture.fileAccess.readCount = 0;
  }

  private static ScanRequest.Builder selectTimes(long startMicros, long endMicros) {
    return ScanRequest.newBuilder()
        .setSelection(
            CellSelection.newBuilder()
                .setStartTimestampMicros(startMicros)
                .setEndTimestampMicros(endMicros));
  }

  private static String formatKey(int series, int time) {
    return "%02d%05d".formatted(series, time);
  }
}
