package io.regionstore.storage.memtable;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.ColumnSelector;
import io.regionstore.protocol.CompletedOperations;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.storage.EngineFixture;
import io.regionstore.storage.Memtable;
import io.regionstore.storage.TestData;
import io.regionstore.storage.TestData.Cell;
import io.regionstore.storage.TestRegion;
import io.regionstore.storage.read.DeduplicationRecordList;
import io.regionstore.storage.read.SourceCursor;
import io.regionstore.storage.read.SourceQuery;
import io.regionstore.storage.row.DeduplicationKeys;
import io.regionstore.storage.row.DeltaMerger;
import io.regionstore.storage.row.KeyBounds;
import io.regionstore.storage.row.Slice;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Memtables that are much larger, deeper or hotter than those of {@code EngineModelTest}. */
final class MemtableTest {
  private static final int WRITE_COUNT = 50_000;
  private static final int LARGE_VALUE_BYTES = 1_000_000;

  private final EngineFixture fixture =
      new EngineFixture(
          1, TestData.createSchema(0, TestData.KEEP_ALL, TestData.limitVersions(1)), Map.of());
  private final TestRegion region = new TestRegion(fixture, KeyRange.ALL);
  private final Memtable memtable = region.memtables.getFirst();

  @ParameterizedTest
  @ValueSource(ints = {0, 14, 100})
  void ordersKeysWithSharedPrefixesOfManyLengths(int partLength) {
    var random = new Random(partLength);
    var expectedKeys = new TreeSet<String>();
    for (int count = 0; count < WRITE_COUNT; count++) {
      String key =
          random
              .ints(random.nextInt(1, 5), 0, 25)
              .mapToObj(part -> "\0".repeat(partLength) + (char) (10 * part))
              .collect(Collectors.joining());
      expectedKeys.add(key);
      region.writeRow(key, new Cell(1, "", 1, ""));
    }

    assertThat(region.scanKeys()).isEqualTo(List.copyOf(expectedKeys));
    assertThat(region.scanKeys(ScanRequest.newBuilder().setIsReverse(true)))
        .isEqualTo(List.copyOf(expectedKeys.reversed()));
    assertThat(expectedKeys).allMatch(key -> region.readRow(key).size() == 1);
  }

  @Test
  void keepsNoReferenceToTheArrayOfALargeEntry() {
    WeakReference<byte[]> array = addLargeEntry();

    System.gc();

    assertThat(array.refersTo(null)).isTrue();
    assertThat(region.readRow("row")).hasSize(1);
  }

  private WeakReference<byte[]> addLargeEntry() {
    var cell = new Cell(1, "q", 1, "x".repeat(2 * LARGE_VALUE_BYTES));
    var entry = TestData.createEntry("row", 7, 1, "result", List.of(cell));
    memtable.addRecoveredEntry(entry, fixture.schema);
    return new WeakReference<>(entry.getArray());
  }

  @Test
  void ordersKeysWhosePrefetchedLeavesSplitOrAreSkipped() {
    var random = new Random(1);
    var expectedKeys = new TreeSet<String>();
    while (expectedKeys.size() < WRITE_COUNT) {
      int minNumber = random.nextInt(10_000_000);
      List<String> keys =
          random
              .ints(64, minNumber, minNumber + (2 << random.nextInt(20)))
              .mapToObj("%09d"::formatted)
              .toList();
      ((ArenaMemtable) memtable)
          .getRows()
          .prefetchLeaves(keys.stream().map(TestData::toBytes).map(Slice::wrap).toList());
      for (String key : keys.subList(random.nextInt(2), keys.size() - random.nextInt(2))) {
        expectedKeys.add(key);
        region.writeRow(key, new Cell(1, "", 1, ""));
      }
    }

    assertThat(region.scanKeys()).isEqualTo(List.copyOf(expectedKeys));
    assertThat(expectedKeys).allMatch(key -> region.readRow(key).size() == 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsTheChainOfAHotCounterShort(int familyId) {
    for (int count = 1; count <= WRITE_COUNT; count++) {
      String value = Integer.toString(count);
      region.applyEntry(
          TestData.createEntry(
              "key", 7, count, value, List.of(new Cell(familyId, "q", count, value))));
    }

    assertThat(countDeltas()).isLessThan(25);
    assertThat(readNewestCell(familyId, "q"))
        .containsExactly(new Cell(familyId, "q", WRITE_COUNT, "50000"));
    assertThat(
            region
                .openStore()
                .findDeduplicationRecord(
                    TestData.toBytes("key"), 7, 123, fixture.engine.createReadContext()))
        .asString()
        .isEqualTo("123");
  }

  @Test
  void omitsRecordsOfOperationsThatCompleteDuringFlush() {
    for (long timeNanos = 1; timeNanos <= 5; timeNanos++) {
      region.applyEntry(
          TestData.createEntry("key", 7, timeNanos, "", List.of(new Cell(2, "q", 1, "v"))));
    }
    var completed = CompletedOperations.newBuilder().setClientId(7).setFirstTimeNanos(2);
    memtable.markOperationsCompleted(completed.setLastTimeNanos(2).build());
    MemtableDeduplicationRecords records = ((ArenaMemtable) memtable).getDeduplicationRecords();
    DeduplicationRecordList list =
        DeduplicationRecordList.partition(records.openUncompleted(), List.of(KeyRange.ALL))
            .getFirst();

    memtable.markOperationsCompleted(completed.setLastTimeNanos(4).build());

    var remainingTimes = new ArrayList<Long>();
    for (SourceCursor cursor = list.openCursor(records::isCompleted);
        cursor.advance() == SourceCursor.Step.ENTRY; ) {
      remainingTimes.add(DeduplicationKeys.getOperationTimeNanos(cursor.key));
    }
    assertThat(remainingTimes).containsExactly(1L, 5L);
  }

  @Test
  void detectsRepeatedOperationsInAnyOrderBeforeAndAfterAFlush() {
    record Operation(String key, long clientId, long timeNanos) {}
    Predicate<Operation> applyOperation =
        operation ->
            region.applyEntry(
                TestData.createEntry(
                    operation.key,
                    operation.clientId,
                    operation.timeNanos,
                    "",
                    List.of(new Cell(2, "q", 1, "v"))));
    var random = new Random(1);
    var operations = new HashSet<Operation>();
    for (int count = 0; count < 5_000; count++) {
      // Times mostly ascend, and ids recur with the same and with another key.
      long timeNanos = 1_000 * fixture.nowMicros + count / 4 + random.nextInt(3);
      var operation = new Operation("key" + random.nextInt(2), random.nextInt(1, 4), timeNanos);

      assertThat(applyOperation.test(operation)).isEqualTo(operations.add(operation));
    }

    assertThat(operations).noneMatch(applyOperation);
    region.flushMemtables();
    assertThat(operations).noneMatch(applyOperation);
  }

  @Test
  void freesAnOverwrittenLargeValueAtOnce() {
    for (int timestamp = 1; timestamp <= 50; timestamp++) {
      Cell cell = createLargeCell(2, "q", timestamp);
      region.writeRow("key", cell);
      assertThat(region.readRow("key").equals(List.of(cell))).isTrue();
    }

    assertThat(countDeltas()).isEqualTo(2);
    assertThat(memtable.getSizeBytes()).isLessThan(2L * LARGE_VALUE_BYTES);
  }

  @Test
  void keepsLargeValuesThatALaterOneDoesNotOverwrite() {
    region.writeRow("key", createLargeCell(1, "q", 1));
    region.writeRow("key", createLargeCell(1, "q", 2));
    region.writeRow("key", createLargeCell(2, "a", 4), new Cell(2, "b", 5, "small"));
    region.writeRow("key", createLargeCell(2, "a", 7));
    region.writeRow("key", createLargeCell(2, "a", 6));

    assertThat(region.readRow("key"))
        .extracting(Cell::timestampMicros)
        .containsExactly(2L, 1L, 7L, 5L);
  }

  @Test
  void keepsTheDeletesOfAnOverwrittenLargeDelta() {
    region.writeRow("key", new Cell(1, "deleted", 1, "v"), new Cell(1, "kept", 2, "v"));
    region.flushMemtables();
    region.writeRow(
        "key", new TestData.DeleteColumn(1, "deleted", 0, 2), createLargeCell(2, "q", 3));
    region.writeRow("key", createLargeCell(2, "q", 4));
    region.writeRow("key", createLargeCell(2, "q", 5));

    assertThat(region.readRow("key")).extracting(Cell::timestampMicros).containsExactly(2L, 5L);
    region.flushMemtables();
    assertThat(region.readRow("key")).extracting(Cell::timestampMicros).containsExactly(2L, 5L);
  }

  @Test
  void findsEachColumnOfAWideRowInTheMemtableAndInAFile() {
    List<Cell> cells =
        new Random(1)
            .longs(WRITE_COUNT)
            .mapToObj(number -> new Cell(1, Long.toString(number), 1, "v"))
            .toList();
    cells.forEach(cell -> region.writeRow("key", cell));

    assertThat(countDeltas()).isLessThan(25);
    assertThat(memtable.getSizeBytes()).isLessThan(500L * WRITE_COUNT);
    assertThat(cells).allMatch(cell -> readNewestCell(1, cell.qualifier()).equals(List.of(cell)));
    region.flushMemtables();
    region.compactFiles(0, 1);
    assertThat(cells).allMatch(cell -> readNewestCell(1, cell.qualifier()).equals(List.of(cell)));
  }

  @Test
  void compactsIncompressibleRowsThatSpanSeveralReads() {
    var random = new Random(1);
    var cells = new ArrayList<Cell>();
    for (int length : List.of(700_000, 10, 6_000_000, 700_000, 3_000_000)) {
      byte[] value = new byte[length];
      random.nextBytes(value);
      cells.add(new Cell(1, "q", 1, TestData.toText(ByteString.copyFrom(value))));
      region.writeRow("key" + cells.size(), cells.getLast());
    }
    region.flushMemtables();

    region.compactFiles(0, 1);

    assertThat(
            region.scanKeys().stream()
                .flatMap(key -> region.readRow(key).stream())
                .toList()
                .equals(cells))
        .isTrue();
  }

  @Test
  void occupiesMemoryFromTheFirstWriteToTheLastRelease() {
    assertThat(fixture.engine.getMemtableBytes()).isZero();
    region.writeRow("key", new Cell(1, "q", 1, "v"));
    memtable.retain();
    memtable.release();
    assertThat(fixture.engine.getMemtableBytes())
        .isEqualTo(memtable.getSizeBytes())
        .isEqualTo(4096);

    memtable.release();

    assertThat(fixture.engine.getMemtableBytes()).isZero();
    assertThatThrownBy(memtable::retain).hasMessageContaining("released");
  }

  private static Cell createLargeCell(int familyId, String qualifier, int timestamp) {
    return new Cell(familyId, qualifier, timestamp, "v".repeat(LARGE_VALUE_BYTES) + timestamp);
  }

  private List<Cell> readNewestCell(int familyId, String qualifier) {
    return region.readRow(
        "key",
        CellSelection.newBuilder()
            .setMaxVersions(1)
            .addColumns(
                ColumnSelector.newBuilder()
                    .setFamilyId(familyId)
                    .setQualifier(TestData.toByteString(qualifier)))
            .build());
  }

  private int countDeltas() {
    var merger = new DeltaMerger();
    SourceCursor cursor =
        ((ArenaMemtable) memtable).openRows(SourceQuery.forFirstRows(KeyBounds.ALL), null);
    assertThat(cursor.advance()).isEqualTo(SourceCursor.Step.ENTRY);
    cursor.emitValues(merger);
    return merger.getDeltaCount();
  }
}
