package io.regionstore.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.ColumnSelector;
import io.regionstore.protocol.FileReferences;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.storage.TestData.Cell;
import io.regionstore.storage.TestData.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ColumnarFileTest {
  private final EngineFixture fixture = createFixture(true);
  private final TestRegion region = new TestRegion(fixture, KeyRange.ALL);

  @ParameterizedTest
  @CsvSource({
    "FLEET, 0.66",
    "TEXT_COLUMNS, 0.25",
    "DOUBLE_COLUMNS, 0.3",
    "WIDE_COLUMNS, 0.5",
    "SPARSE_COLUMNS, 0.5",
    "OPTIONAL_JSON, 0.6",
    "EVENT_JSON, 0.9",
    "CSV, 0.7",
    "PROTOBUF, 0.5",
    "BINARY_STRUCT, 0.5",
    "LOG_LINES, 0.6",
    "PROSE, 1.02",
    "RANDOM_BYTES, 1.0"
  })
  void storesEveryShapeExactlyAndInNoMoreSpace(RowShape shape, double maxSizeRatio) {
    List<Row> rows = shape.generateRows(2, 400);
    var rowFormatRegion = new TestRegion(createFixture(false), KeyRange.ALL);
    writeAndCompact(rowFormatRegion, rows);
    writeAndCompact(region, rows);

    assertThat(scanRows(ScanRequest.newBuilder())).isEqualTo(rows);
    assertThat(getSizeBytes(region) / getSizeBytes(rowFormatRegion))
        .isLessThanOrEqualTo(maxSizeRatio);
  }

  @Test
  void readsSingleRowsAndShortRangesInBothDirections() {
    List<Row> rows = RowShape.OPTIONAL_JSON.generateRows(1, 700);
    writeAndCompact(region, rows);

    for (int index = 20; index < rows.size() - 20; index += 7) {
      String key = rows.get(index).key();
      fixture.restartEngine();
      assertThat(region.readRow(key)).isEqualTo(rows.get(index).cells());
      assertThat(scanRows(TestData.createScan(key, "", false).setMaxRowCount(20)))
          .isEqualTo(rows.subList(index, index + 20));
      assertThat(scanRows(TestData.createScan("", key, true).setMaxRowCount(20)))
          .isEqualTo(rows.subList(index - 20, index).reversed());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void scansOneColumnOrOnlyKeys(boolean hasRetentionVersions) {
    if (hasRetentionVersions) {
      fixture.changeRule(1, TestData.limitVersions(3));
    }
    List<Row> rows = RowShape.SPARSE_COLUMNS.generateRows(1, 700);
    writeAndCompact(region, rows);
    String qualifier = RowShape.getQualifier(5);
    ColumnSelector.Builder column =
        ColumnSelector.newBuilder().setFamilyId(1).setQualifier(TestData.toByteString(qualifier));
    List<Row> expectedRows =
        rows.stream()
            .map(
                row ->
                    new Row(
                        row.key(),
                        row.cells().stream()
                            .filter(cell -> cell.qualifier().equals(qualifier))
                            .toList()))
            .filter(row -> !row.cells().isEmpty())
            .toList();

    assertThat(getFormatVersion()).isEqualTo(3);
    assertThat(
            scanRows(
                ScanRequest.newBuilder()
                    .setSelection(CellSelection.newBuilder().addColumns(column))))
        .isEqualTo(expectedRows);
    assertThat(
            region.scanKeys(
                ScanRequest.newBuilder()
                    .setSelection(CellSelection.newBuilder().setIsKeysOnly(true))))
        .isEqualTo(rows.stream().map(Row::key).toList());
    assertThat(scanRows(ScanRequest.newBuilder())).isEqualTo(rows);
  }

  @Test
  void mixesFormatsAndLargeValuesInOneFile() {
    var rows = new ArrayList<Row>();
    for (RowShape shape : List.of(RowShape.FLEET, RowShape.RANDOM_BYTES, RowShape.CSV)) {
      for (Row row : shape.generateRows(1, 1000)) {
        rows.add(RowShape.createRow(0, rows.size(), List.of(row.cells().getFirst().value())));
      }
      rows.add(RowShape.createRow(0, rows.size(), List.of("x".repeat(300 << 10))));
    }
    writeAndCompact(region, rows);
    region.compactFiles(0, 1);
    fixture.restartEngine();

    assertThat(getFormatVersion()).isEqualTo(3);
    assertThat(scanRows(ScanRequest.newBuilder())).isEqualTo(rows);
    assertThat(rows).allMatch(row -> region.readRow(row.key()).equals(row.cells()));
  }

  @Test
  void convertsAnIdleFileOnceAfterTheFeatureIsEnabled() {
    fixture.areFeaturesEnabled = false;
    writeAndCompact(region, RowShape.FLEET.generateRows(1, 2000));
    fixture.nowMicros += 301_000_000;
    region.drainCompactions();
    assertThat(getFormatVersion()).isEqualTo(2);

    fixture.areFeaturesEnabled = true;
    region.drainCompactions();
    assertThat(region.files.getFirst().getMergeCount()).isEqualTo(2);
    assertThat(getFormatVersion()).isEqualTo(3);
  }

  @Test
  void encodesOnlyLongLivedFilesWhileBusy() {
    fixture.areFeaturesEnabled = false;
    writeAndFlush(region, RowShape.FLEET.generateRows(1, 2000));
    var otherRegion = new TestRegion(fixture, KeyRange.ALL);
    List<Row> otherRows = RowShape.RANDOM_BYTES.generateRows(1, 20_000);
    for (int count = 0; count < 20 && !fixture.engine.isBusy(); count++) {
      writeAndFlush(otherRegion, otherRows);
    }
    fixture.areFeaturesEnabled = true;

    region.compactFiles(0, 1);
    fixture.nowMicros += 301_000_000;
    region.drainCompactions();
    assertThat(region.files.getFirst().getAllowsColumnarBlocks()).isFalse();
    double templateBytes = getSizeBytes(region);

    fixture.nowMicros += 3_600_000_000L;
    assertThat(fixture.engine.isBusy()).isTrue();
    region.drainCompactions();
    assertThat(region.files.getFirst().getAllowsColumnarBlocks()).isTrue();
    assertThat(getSizeBytes(region)).isLessThan(0.9 * templateBytes);
  }

  @Test
  void urgentFlushUsesTemplateCodecOnlyAfterTheFeatureIsEnabled() {
    List<Row> rows = RowShape.FLEET.generateRows(500, 4);
    fixture.areFeaturesEnabled = false;
    writeAndFlush(region, rows);
    assertThat(getFormatVersion()).isEqualTo(2);
    double zstdBytes = getSizeBytes(region);

    fixture.areFeaturesEnabled = true;
    region.files.clear();
    writeAndFlush(region, rows);
    fixture.restartEngine();

    assertThat(getFormatVersion()).isEqualTo(3);
    assertThat(getSizeBytes(region)).isLessThan(0.92 * zstdBytes);
    assertThat(scanRows(ScanRequest.newBuilder())).isEqualTo(rows);
    assertThat(rows).allMatch(row -> region.readRow(row.key()).equals(row.cells()));
  }

  private static EngineFixture createFixture(boolean isColumnar) {
    return new EngineFixture(
        1,
        TestData.createSchema(Long.BYTES, TestData.KEEP_ALL),
        Map.of(
            "storage.columnar-blocks",
            String.valueOf(isColumnar),
            "storage.block-cache-size",
            "1MiB"));
  }

  private static void writeAndFlush(TestRegion target, List<Row> rows) {
    rows.forEach(row -> target.writeRow(row.key(), row.cells().toArray(Cell[]::new)));
    target.flushMemtables();
  }

  private static void writeAndCompact(TestRegion target, List<Row> rows) {
    writeAndFlush(target, rows);
    target.compactFiles(0, target.files.size());
  }

  private static double getSizeBytes(TestRegion target) {
    return (double) FileReferences.sumSizes(target.files);
  }

  private int getFormatVersion() {
    byte[] content = fixture.fileAccess.files.get(region.files.getFirst().getFileId());
    return content[content.length - Long.BYTES - 1];
  }

  private List<Row> scanRows(ScanRequest.Builder request) {
    return TestRegion.scanRows(request, region::scanPage);
  }
}
