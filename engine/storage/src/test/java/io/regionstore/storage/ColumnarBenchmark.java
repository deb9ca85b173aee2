package io.regionstore.storage;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.AggregateInput;
import io.regionstore.protocol.AggregateRequest;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.ColumnSelector;
import io.regionstore.protocol.FileReferences;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ValueEncoding;
import io.regionstore.storage.TestData.Row;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Prints file bytes per row and CPU nanoseconds, in the row format and with columnar blocks, on one
 * thread with files in memory. Each figure is the best of several alternating rounds. An argument
 * is a {@link RowShape} or {@code @FILE} with one value per line, optionally followed by {@code
 * :ROWS_PER_SERIES}.
 */
final class ColumnarBenchmark {
  private static final int ROW_COUNT = 60_000;
  private static final int READ_COUNT = 4_000;
  private static final int ROUND_COUNT = 5;
  private static final int SCAN_COUNT = 8;
  private static final String SPEED_FIELD = "speed_kmh";

  private final EngineFixture fixture;
  private final TestRegion region;
  private final List<String> keys;
  private final boolean hasSpeedField;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, Double> figures = new LinkedHashMap<>();

  private ColumnarBenchmark(List<Row> rows, boolean isColumnar) {
    fixture =
        new EngineFixture(
            1,
            TestData.createSchema(Long.BYTES, TestData.KEEP_ALL),
            Map.of(
                "storage.columnar-blocks",
                String.valueOf(isColumnar),
                "storage.block-cache-size",
                "2MiB"));
    region = new TestRegion(fixture, KeyRange.ALL);
    hasSpeedField = rows.getFirst().cells().getFirst().value().contains(SPEED_FIELD + "\":");
    keys = rows.stream().map(Row::key).toList();
    rows.forEach(row -> region.writeRow(row.key(), row.cells().toArray(TestData.Cell[]::new)));
    region.flushMemtables();
  }

  static void main(String[] arguments) throws IOException {
    for (String argument : arguments) {
      String[] parts = argument.split(":", 2);
      List<Row> rows = loadRows(parts[0], parts.length > 1 ? Integer.parseInt(parts[1]) : 3000);
      var rowFormat = new ColumnarBenchmark(rows, false);
      var columnar = new ColumnarBenchmark(rows, true);
      for (int round = 0; round < ROUND_COUNT; round++) {
        rowFormat.runRound();
        columnar.runRound();
      }
      System.out.printf("%-15s", argument);
      rowFormat.figures.forEach(
          (name, value) ->
              System.out.printf(
                  name.equals("bytes") ? " %s=%.1f/%.1f" : " %s=%.0f/%.0f",
                  name,
                  value,
                  columnar.figures.get(name)));
      System.out.println();
    }
  }

  static List<Row> loadRows(String source, int rowsPerSeries) throws IOException {
    if (!source.startsWith("@")) {
      return RowShape.valueOf(source).generateRows(ROW_COUNT / rowsPerSeries, rowsPerSeries);
    }
    List<String> lines =
        Files.readAllLines(Path.of(source.substring(1)), StandardCharsets.ISO_8859_1);
    return IntStream.range(0, lines.size())
        .mapToObj(
            index ->
                RowShape.createRow(
                    index / rowsPerSeries, index % rowsPerSeries, List.of(lines.get(index))))
        .toList();
  }

  private void runRound() {
    measurePhase("compaction", 1, keys.size(), () -> region.compactFiles(0, region.files.size()));
    figures.put("bytes", (double) FileReferences.sumSizes(region.files) / keys.size());
    measurePhase("get", READ_COUNT, READ_COUNT, this::readRandomRow);
    measurePhase("12-rows", READ_COUNT, READ_COUNT, this::scanRandomHistory);
    measurePhase("scan", 1, keys.size(), () -> scanAllRows(CellSelection.newBuilder()));
    ColumnSelector.Builder column =
        ColumnSelector.newBuilder()
            .setFamilyId(1)
            .setQualifier(TestData.toByteString(RowShape.getQualifier(0)));
    measurePhase(
        "column", 1, keys.size(), () -> scanAllRows(CellSelection.newBuilder().addColumns(column)));
    ScanRequest latestRows =
        ScanRequest.newBuilder()
            .setIsReverse(true)
            .setSeriesPrefixLength(Long.BYTES)
            .setMaxSeriesRowCount(1)
            .build();
    int seriesCount =
        (int) keys.stream().map(key -> key.substring(0, Long.BYTES)).distinct().count();
    measurePhase(
        "latest", SCAN_COUNT, SCAN_COUNT * seriesCount, () -> scanAllPages(latestRows.toBuilder()));
    if (hasSpeedField) {
      AggregateInput.Builder speed =
          AggregateInput.newBuilder()
              .setFamilyId(1)
              .setQualifier(column.getQualifier())
              .setEncoding(ValueEncoding.JSON_FIELD)
              .setJsonField(SPEED_FIELD);
      ScanRequest aggregate =
          ScanRequest.newBuilder()
              .setSelection(CellSelection.newBuilder().addColumns(column))
              .setAggregate(AggregateRequest.newBuilder().addInputs(speed))
              .build();
      measurePhase(
          "aggregate", SCAN_COUNT, SCAN_COUNT * keys.size(), () -> aggregateAllRows(aggregate));
    }
  }

  private void aggregateAllRows(ScanRequest aggregate) {
    scanAllPages(aggregate.toBuilder());
  }

  private void readRandomRow() {
    byte[] key = TestData.toBytes(keys.get(random.nextInt(keys.size())));
    fixture.runRead(
        context ->
            region
                .openStore()
                .readRow(
                    key,
                    CellSelection.getDefaultInstance(),
                    fixture.schema,
                    fixture.nowMicros,
                    context));
  }

  private void scanRandomHistory() {
    String key = keys.get(random.nextInt(keys.size()));
    region.scanPage(
        TestData.createScan(key.substring(0, Long.BYTES), key, true).setMaxRowCount(12).build());
  }

  private void scanAllRows(CellSelection.Builder selection) {
    scanAllPages(ScanRequest.newBuilder().setSelection(selection));
  }

  private void scanAllPages(ScanRequest.Builder request) {
    request.setAllowsLongPage(true);
    ByteString resumeKey;
    do {
      resumeKey = region.scanPage(request.build()).getResumeKey();
      if (request.getIsReverse()) {
        request.setEndKey(resumeKey);
      } else {
        request.setStartKey(resumeKey);
      }
    } while (!resumeKey.isEmpty());
  }

  private void measurePhase(String name, int repeatCount, int unitCount, Runnable action) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int index = 0; index < repeatCount; index++) {
      action.run();
    }
    long elapsedNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    figures.merge(name, (double) elapsedNanos / unitCount, Math::min);
  }
}
