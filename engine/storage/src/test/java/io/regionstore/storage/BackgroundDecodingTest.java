package io.regionstore.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.runtime.LatencyHistogram;
import io.regionstore.runtime.MetricSink;
import io.regionstore.storage.TestData.Cell;
import io.regionstore.storage.TestData.Row;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Long scans of a file that exceeds the decoded tier of the block cache. */
final class BackgroundDecodingTest {
  private static final List<Row> ROWS = RowShape.FLEET.generateRows(10, 2_000);

  private final EngineFixture fixture =
      new EngineFixture(
          1,
          TestData.createSchema(Long.BYTES, TestData.KEEP_ALL),
          Map.of("storage.block-cache-size", "24MiB"));
  private final TestRegion region = new TestRegion(fixture, KeyRange.ALL);

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void decodesMostBlocksOfALongScanInTheBackground(boolean isColumnar, boolean isReverse) {
    writeFile(isColumnar);
    int blockRowCount = isColumnar ? 128 : 40;

    assertThat(scanWithPauses(TestData.createScan("", "", isReverse)))
        .isEqualTo(isReverse ? ROWS.reversed() : ROWS);
    assertThat(getBackgroundHitCount()).isGreaterThan(0.6 * ROWS.size() / blockRowCount);
  }

  @Test
  void returnsAllRowsIfTheBackgroundThreadIsLate() {
    writeFile(/* isColumnar= */ true);

    for (int count = 0; count < 2; count++) {
      assertThat(TestRegion.scanRows(ScanRequest.newBuilder(), region::scanPage)).isEqualTo(ROWS);
    }
  }

  @Test
  void decodesNothingAheadOfAScanWithASmallRowLimit() {
    writeFile(/* isColumnar= */ true);

    assertThat(scanWithPauses(ScanRequest.newBuilder().setMaxRowCount(10_000)))
        .isEqualTo(ROWS.subList(0, 10_000));
    assertThat(getBackgroundHitCount()).isZero();
  }

  private void writeFile(boolean isColumnar) {
    ROWS.forEach(row -> region.writeRow(row.key(), row.cells().toArray(Cell[]::new)));
    region.flushMemtables();
    if (isColumnar) {
      region.compactFiles(0, region.files.size());
    }
    fixture.restartEngine();
  }

  /** Loads and background tasks run between the pages. */
  private List<Row> scanWithPauses(ScanRequest.Builder firstRequest) {
    return TestRegion.scanRows(
        firstRequest,
        request -> {
          fixture.runForOneSecond();
          return region.scanPage(request);
        });
  }

  private double getBackgroundHitCount() {
    var countersByName = new HashMap<String, Double>();
    fixture.engine.reportMetrics(
        new MetricSink() {
          @Override
          public void addGauge(String name, String description, double value, String... labels) {}

          @Override
          public void addCounter(String name, String description, double value, String... labels) {
            countersByName.put(name, value);
          }

          @Override
          public void addHistogram(
              String name, String description, LatencyHistogram histogram, String... labels) {}
        });
    return countersByName.get("block.cache.background.hits");
  }
}
