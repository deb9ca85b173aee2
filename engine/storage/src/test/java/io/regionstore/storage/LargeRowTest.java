package io.regionstore.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.FileReferences;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.TestData.Cell;
import io.regionstore.storage.TestData.DeleteColumn;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** No sequence of writes makes a read or a job hold much more than one row's limit. */
class LargeRowTest {
  private static final int MAX_ROW_BYTES = 4 << 20;
  private static final int VALUE_BYTES = 1_000_000;

  private final EngineFixture fixture =
      new EngineFixture(
          1,
          TestData.createSchema(0, TestData.limitVersions(1)),
          Map.of("storage.max-row-size", MAX_ROW_BYTES + "B"));
  private final TestRegion region = new TestRegion(fixture, KeyRange.ALL);
  private final Random random = new Random(1);

  @Test
  void rejectsGrowthAcrossFilesUntilCellsAreDeleted() {
    fillRow("row");

    assertThatThrownBy(() -> writeValue("row", "q4"))
        .hasMessageContaining("row 'row' would have 5000")
        .hasMessageContaining("storage.max-row-size is 4194304");
    writeValue("neighbor", "q");
    region.writeRow("row", new DeleteColumn(1, "q0", 0, PackedMutations.END_OF_TIME));
    writeValue("row", "q4");

    assertThat(region.readRow("row"))
        .extracting(Cell::qualifier)
        .containsExactly("q1", "q2", "q3", "q4");
  }

  @Test
  void flushesOnlySmallRowsWhileAnotherShardHoldsTheJobBudget() {
    var release = new CompletableFuture<Void>();
    var _ = fixture.largeRows.getJobBudget().runTask(Runnable::run, Long.MAX_VALUE, _ -> release);
    writeValue("small", "q");
    region.flushMemtables();
    region.writeRow("large", createCell("q0"), createCell("q1"));

    var flush =
        fixture.startFlush(List.of(new FlushInput(fixture.schema, KeyRange.ALL, region.memtables)));
    fixture.runForOneSecond();
    assertThat(flush).isNotDone();
    release.complete(null);

    assertThat(fixture.await(flush).getFirst().files()).hasSize(1);
  }

  @Test
  void rewritesNoRowWhileAnAgeLimitIsBeingRelaxed() {
    fillRow("row");
    TableSchema.Builder schema = fixture.schema.toBuilder();
    schema.getPendingSchemaChangeBuilder().setSuspendsReads(true);
    fixture.schema = schema.build();

    assertThatThrownBy(() -> writeValue("row", "q0"))
        .hasMessageContaining("is being relaxed")
        .extracting(StoreException::getCode)
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void acceptsTheRetryOfTheWriteThatFilledARow() {
    RowEntryCursor entry =
        TestData.createEntry("row", 7, fixture.nowMicros * 1000, "", List.of(createCell("first")));
    region.applyEntry(entry);
    region.writeRow("row", new DeleteColumn(1, "first", 0, PackedMutations.END_OF_TIME));
    fillRow("row");

    assertThat(region.applyEntry(entry)).isFalse();
  }

  @Test
  void readsABoundedPartOfARowThatWasOverwrittenInManyFiles() {
    Cell newestCell = null;
    for (int count = 0; count < 23; count++) {
      newestCell = writeValue("row", "q");
      region.flushMemtables();
    }
    restartEngine();

    assertThat(region.readRow("row")).containsExactly(newestCell);
    assertThat(fixture.fileAccess.readBytes).isLessThan(MAX_ROW_BYTES);

    region.compactFiles(0, region.files.size());
    assertThat(region.readRow("row")).containsExactly(newestCell);
  }

  @Test
  void readsAndCompactionsLoadNoOverwrittenValue() {
    Cell newestCell = null;
    for (int count = 0; count < 4; count++) {
      newestCell = writeValue("row", "q");
      region.flushMemtables();
      fixture.changeRule(1, TestData.limitVersions(2 + count));
    }

    restartEngine();
    assertThat(region.readRow("row")).containsExactly(newestCell);
    assertThat(fixture.fileAccess.readBytes).isLessThan(2L * VALUE_BYTES);

    restartEngine();
    region.compactFiles(0, region.files.size());
    // A compaction also reads the first 896 KiB of each file.
    assertThat(fixture.fileAccess.readBytes).isLessThan(2L * VALUE_BYTES + 4 * (896 << 10));
    assertThat(region.readRow("row")).containsExactly(newestCell);
  }

  @Test
  void readOfASmallColumnLoadsNoLargeValueOfAnotherSource() {
    writeValue("row", "large");
    region.flushMemtables();
    var smallCell = new Cell(1, "small", 1, "v");
    region.writeRow("row", smallCell);
    region.flushMemtables();
    CellSelection.Builder selection = CellSelection.newBuilder();
    selection.addColumnsBuilder().setFamilyId(1).setQualifier(TestData.toByteString("small"));

    restartEngine();

    assertThat(region.readRow("row", selection.build())).containsExactly(smallCell);
    assertThat(fixture.fileAccess.readBytes).isLessThan(VALUE_BYTES / 10);
  }

  @Test
  void boundsTheDeletesOfARow() {
    for (int index = 0; index < 1000; index++) {
      fixture.runForOneSecond();
      region.writeRow(
          "row", new DeleteColumn(1, index + "q".repeat(16_000), 0, PackedMutations.END_OF_TIME));
    }
    region.flushMemtables();

    assertThat(region.files)
        .extracting(FileReference::getMaxRowBytes)
        .allMatch(sizeBytes -> sizeBytes <= MAX_ROW_BYTES + MAX_ROW_BYTES / 16);
  }

  @Test
  void scanLoadsOnlyTheLargeRowThatItReturns() {
    for (int index = 0; index < 20; index++) {
      region.writeRow("a", new Cell(1, "q", 1, "small"));
      writeValue("row-" + index, "q");
      region.flushMemtables();
    }
    restartEngine();

    assertThat(region.scanKeys(ScanRequest.newBuilder().setMaxRowCount(2)))
        .containsExactly("a", "row-0");
    assertThat(fixture.fileAccess.readBytes).isLessThan(2L * VALUE_BYTES);
  }

  @Test
  void oneRequestLoadsABoundedNumberOfLargeRows() {
    writeUncachedRows(12);

    assertThatThrownBy(
            () ->
                fixture.runRead(
                    context -> {
                      for (int index = 0; index < 12; index++) {
                        readRow(index, context);
                      }
                      return true;
                    }))
        .extracting(StoreException::getCode)
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void reportsTheLoadLimitBeforeItRejectsARow() {
    writeUncachedRows(12);

    ReadContext context = fixture.engine.createReadContext();
    int rowCount = 0;
    while (rowCount < 12 && !context.isAtLoadLimit()) {
      try {
        readRow(rowCount, context);
        rowCount++;
      } catch (WouldBlockException blocked) {
        fixture.await(blocked.awaitReady());
      }
    }

    assertThat(rowCount).isEqualTo(8);
    assertThat(readRow(rowCount, context)).hasSizeGreaterThan(VALUE_BYTES);
  }

  private void writeUncachedRows(int rowCount) {
    for (int index = 0; index < rowCount; index++) {
      writeValue("row-" + index, "q");
    }
    region.flushMemtables();
    restartEngine();
  }

  private byte[] readRow(int index, ReadContext context) {
    return region
        .openStore()
        .readRow(
            TestData.toBytes("row-" + index),
            CellSelection.getDefaultInstance(),
            fixture.schema,
            fixture.nowMicros,
            context);
  }

  @Test
  void rereadsARowOfWhoseValuesTheCacheHoldsOnlyOne() {
    var owner =
        new TestRegion(
            new EngineFixture(1, fixture.schema, Map.of("storage.block-cache-size", "36MiB")),
            KeyRange.ALL);
    for (String qualifier : List.of("a", "b")) {
      byte[] value = new byte[9 << 20];
      random.nextBytes(value);
      owner.writeRow(
          "row", new Cell(1, qualifier, 1, new String(value, StandardCharsets.ISO_8859_1)));
      owner.flushMemtables();
    }

    for (int count = 0; count < 3; count++) {
      assertThat(owner.readRow("row")).extracting(Cell::qualifier).containsExactly("a", "b");
    }
  }

  @Test
  void attributesALargeValueToTheRangeOfItsRow() {
    region.writeRow("a", new Cell(1, "q", 1, "small"));
    writeValue("k", "q");
    region.writeRow("z", new Cell(1, "q", 1, "small"));
    region.flushMemtables();

    assertThat(estimateRangeBytes("", "k")).isLessThan(1_000);
    assertThat(estimateRangeBytes("k", "l")).isGreaterThan(VALUE_BYTES);
    assertThat(estimateRangeBytes("l", "")).isLessThan(1_000);
  }

  private long estimateRangeBytes(String startKey, String endKey) {
    return FileReferences.sumSizes(
        fixture.await(
            fixture.engine.narrowReferences(
                region.files, TestData.createRange(startKey, endKey), fixture.nowMicros)));
  }

  @Test
  void keepsLargeResultsAndThoseThatLookLikePointers() {
    List<String> results = List.of("r".repeat(VALUE_BYTES), "\u00ff".repeat(18));
    long timeNanos = fixture.nowMicros * 1000;
    for (int index = 0; index < results.size(); index++) {
      region.applyEntry(
          TestData.createEntry("row", 7, timeNanos + index, results.get(index), List.of()));
      region.flushMemtables();
    }
    region.compactFiles(0, region.files.size());
    restartEngine();

    for (int index = 0; index < results.size(); index++) {
      long operationTimeNanos = timeNanos + index;
      byte[] result =
          fixture.runRead(
              context ->
                  region
                      .openStore()
                      .findDeduplicationRecord(
                          TestData.toBytes("row"), 7, operationTimeNanos, context));
      assertThat(result).isEqualTo(TestData.toBytes(results.get(index)));
    }
  }

  @Test
  void defersTheReadOfALargeRowThatFollowsAnother() {
    var defaultFixture = new EngineFixture(1, fixture.schema, Map.of());
    var owner = new TestRegion(defaultFixture, KeyRange.ALL);
    owner.writeRow("large", new Cell(1, "q", 1, "v".repeat(9 << 20)));
    owner.writeRow("small", new Cell(1, "q", 1, "v"));
    Function<String, byte[]> readAtOnce =
        key ->
            owner
                .openStore()
                .readRow(
                    TestData.toBytes(key),
                    CellSelection.getDefaultInstance(),
                    fixture.schema,
                    fixture.nowMicros,
                    defaultFixture.engine.createReadContext());

    assertThat(readAtOnce.apply("large")).hasSizeGreaterThan(9 << 20);

    assertThatThrownBy(() -> readAtOnce.apply("large")).isInstanceOf(WouldBlockException.class);
    assertThat(readAtOnce.apply("small")).isNotEmpty();
    assertThat(owner.readRow("large")).hasSize(1);
  }

  private void fillRow(String key) {
    for (int index = 0; index < 4; index++) {
      writeValue(key, "q" + index);
      region.flushMemtables();
    }
  }

  private Cell writeValue(String key, String qualifier) {
    fixture.runForOneSecond();
    Cell cell = createCell(qualifier);
    region.writeRow(key, cell);
    return cell;
  }

  private Cell createCell(String qualifier) {
    byte[] value = new byte[VALUE_BYTES];
    random.nextBytes(value);
    return new Cell(1, qualifier, 1, new String(value, StandardCharsets.ISO_8859_1));
  }

  private void restartEngine() {
    fixture.restartEngine();
    fixture.fileAccess.readBytes = 0;
  }
}
