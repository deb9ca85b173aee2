package io.regionstore.storage;

import static io.regionstore.storage.EngineFixture.START_MICROS;
import static io.regionstore.storage.TestData.createEntry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.protocol.FamilyTimeRange;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.Settings;
import io.regionstore.storage.TestData.Cell;
import io.regionstore.storage.TestData.DeleteColumn;
import io.regionstore.storage.TestData.DeleteRow;
import io.regionstore.storage.row.RowMerger;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deleted and expired cells stay invisible, and their space is reclaimed. */
final class DeleteAndExpiryTest {
  private static final long HOUR_MICROS = 3_600_000_000L;
  private static final int PLAIN_FAMILY = 1;
  private static final int EXPIRING_FAMILY = 2;
  private static final int VERSIONED_FAMILY = 3;
  private static final Cell PLAIN_CELL = new Cell(PLAIN_FAMILY, "q", START_MICROS, "plain");
  private static final Cell EXPIRING_CELL =
      new Cell(EXPIRING_FAMILY, "q", START_MICROS, "expiring");

  private final EngineFixture fixture =
      new EngineFixture(
          1,
          TestData.createSchema(
              0, TestData.KEEP_ALL, TestData.limitAge(HOUR_MICROS), TestData.limitVersions(1)),
          Map.of());
  private final TestRegion region = new TestRegion(fixture, KeyRange.ALL);

  @Test
  void keepsADeleteUntilTheOldestFileIsCompacted() {
    region.writeRow("a", PLAIN_CELL);
    region.writeRow("z", PLAIN_CELL);
    region.flushMemtables();
    region.writeRow("a", new DeleteRow());
    List<TestRegion> daughters = region.splitAt("m");
    TestRegion lower = daughters.getFirst();
    lower.flushMemtables();

    lower.compactFiles(1, 2);
    assertThat(lower.files).hasSize(2);
    assertThat(lower.readRow("a")).isEmpty();

    lower.compactFiles(0, 2);
    assertThat(lower.files).isEmpty();
    assertThat(daughters.getLast().readRow("z")).containsExactly(PLAIN_CELL);
  }

  @Test
  void doesNotUncoverTheValueThatAnExpiredCellOverwrote() {
    region.writeRow("a", EXPIRING_CELL, PLAIN_CELL);
    region.flushMemtables();
    region.writeRow("a", new Cell(EXPIRING_FAMILY, "q", START_MICROS, "newer"));
    region.flushMemtables();
    fixture.nowMicros += 2 * HOUR_MICROS;

    region.compactFiles(1, 2);

    assertThat(region.readRow("a")).containsExactly(PLAIN_CELL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void longerAgeLimitRevealsNoOverwrittenValue(boolean expiresBeforeFlush) {
    var newerCell = new Cell(EXPIRING_FAMILY, "q", START_MICROS, "newer");
    region.writeRow("a", PLAIN_CELL, EXPIRING_CELL);
    region.flushMemtables();
    region.writeRow("a", newerCell);
    fixture.nowMicros += expiresBeforeFlush ? 2 * HOUR_MICROS : 0;
    region.flushMemtables();
    fixture.nowMicros += 2 * HOUR_MICROS;
    region.compactFiles(1, region.files.size());

    removeRetentionRules();

    assertThat(region.readRow("a")).containsExactly(PLAIN_CELL, newerCell);
  }

  /** Two writes meet in the flush, and ten in the memtable. */
  @ParameterizedTest
  @ValueSource(ints = {2, 10})
  void higherVersionLimitRevealsNoOverwrittenValue(int versionCount) {
    region.writeRow("a", new Cell(VERSIONED_FAMILY, "q", 1, "overwritten"));
    region.flushMemtables();
    for (int timestampMicros = 1; timestampMicros <= versionCount; timestampMicros++) {
      region.writeRow("a", new Cell(VERSIONED_FAMILY, "q", timestampMicros, "newer"));
    }
    region.flushMemtables();

    removeRetentionRules();

    assertThat(region.readRow("a"))
        .containsExactly(new Cell(VERSIONED_FAMILY, "q", versionCount, "newer"));
  }

  @Test
  void reclaimsAnExpiredFileAboveOneWithOldAndFutureCells() {
    var futureCell = new Cell(EXPIRING_FAMILY, "q", 2 * START_MICROS, "future");
    region.writeRow("a", futureCell, EXPIRING_CELL);
    region.flushMemtables();
    region.writeRow("b", EXPIRING_CELL);
    region.flushMemtables();
    fixture.nowMicros += 2 * HOUR_MICROS;
    region.drainCompactions();

    removeRetentionRules();

    assertThat(region.readRow("a")).containsExactly(futureCell);
    assertThat(region.readRow("b")).isEmpty();
  }

  @Test
  void rejectsADeduplicationRetentionBelowTwoRetryWindows() {
    var settings = new Settings(Map.of("storage.receipt-retention", "239s"));
    assertThatThrownBy(() -> settings.get(StorageSettings.DEDUPLICATION_RETENTION))
        .hasMessageContainingAll("storage.receipt-retention", "at least 240s");
  }

  @Test
  void expiresCellsAfterReplaySplitFlushAndCompaction() {
    region
        .memtables
        .getFirst()
        .addRecoveredEntry(createEntry("a", 7, 1, "", List.of(EXPIRING_CELL)), fixture.schema);
    checkExpiry(region);
    TestRegion daughter = region.splitAt("m").getFirst();
    checkExpiry(daughter);
    daughter.flushMemtables();
    checkExpiry(daughter);
    daughter.compactFiles(0, 1);
    checkExpiry(daughter);
  }

  @Test
  void dropsAnExpiredFileWithoutReadingIt() {
    long operationTimeNanos = START_MICROS * 1000;
    region.applyEntry(createEntry("a", 7, operationTimeNanos, "", List.of(EXPIRING_CELL)));
    region.flushMemtables();
    fixture.restartEngine();
    fixture.nowMicros += 2 * HOUR_MICROS;

    region.drainCompactions();

    assertThat(region.files).isEmpty();
    assertThat(fixture.fileAccess.readCount).isZero();
    assertThat(region.discardedOperationTimeNanos).isEqualTo(operationTimeNanos);
  }

  @Test
  void keepsTheDeduplicationRecordOfADeletedRowForFiveMinutes() {
    RowEntryCursor entry = createEntry("a", 7, START_MICROS * 1000, "", List.of(PLAIN_CELL));
    region.applyEntry(entry);
    region.writeRow("a", new DeleteRow());
    region.flushMemtables();

    fixture.nowMicros += 300_000_000;
    region.compactFiles(0, 1);
    region.drainCompactions();
    assertThat(region.applyEntry(entry)).isFalse();
    assertThat(region.discardedOperationTimeNanos).isZero();

    fixture.nowMicros++;
    region.drainCompactions();
    assertThat(region.files).isEmpty();
    assertThat(region.discardedOperationTimeNanos).isEqualTo(START_MICROS * 1000);
  }

  @Test
  void reclaimsExpiredAndDroppedFamiliesFromAFileThatStays() {
    region.writeRow("a", PLAIN_CELL, EXPIRING_CELL, new Cell(VERSIONED_FAMILY, "q", 1, "dropped"));
    region.flushMemtables();
    fixture.schema = fixture.schema.toBuilder().removeFamilies(VERSIONED_FAMILY - 1).build();
    fixture.nowMicros += 2 * HOUR_MICROS;
    assertThat(region.readRow("a")).containsExactly(PLAIN_CELL);

    region.drainCompactions();

    assertThat(region.files.getFirst().getFamilyTimeRangesList())
        .extracting(FamilyTimeRange::getFamilyId)
        .containsExactly(PLAIN_FAMILY);
  }

  @Test
  void keepsAFamilyThatIsNewerThanTheSchemaOfAJob() {
    TableSchema newerSchema = fixture.schema;
    region.writeRow("a", EXPIRING_CELL);
    fixture.schema = TestData.createSchema(0, TestData.KEEP_ALL);
    region.flushMemtables();
    region.drainCompactions();

    fixture.schema = newerSchema;
    assertThat(region.readRow("a")).containsExactly(EXPIRING_CELL);
  }

  @Test
  void doesNotReturnAVersionThatWasPushedOutBeforeADelete() {
    byte[] cells =
        TestData.packMutations(List.of(new Cell(VERSIONED_FAMILY, "q", 1, "old"))).toByteArray();
    byte[] mutations =
        TestData.packMutations(
                List.of(
                    new Cell(VERSIONED_FAMILY, "q", 2, "new"),
                    new DeleteColumn(VERSIONED_FAMILY, "q", 2, 3)))
            .toByteArray();

    assertThat(RowMerger.applyMutations(cells, mutations, fixture.schema, START_MICROS)).isEmpty();
  }

  @Test
  void keepsVersionsOfARuleThatIsNewerThanTheSchemaOfAJob() {
    TableSchema staleSchema = fixture.schema;
    fixture.changeRule(VERSIONED_FAMILY, TestData.KEEP_ALL);
    TableSchema currentSchema = fixture.schema;
    var newerCell = new Cell(VERSIONED_FAMILY, "q", 2, "newer");
    var olderCell = new Cell(VERSIONED_FAMILY, "q", 1, "older");
    region.writeRow("a", newerCell, olderCell);

    fixture.schema = staleSchema;
    region.flushMemtables();
    region.compactFiles(0, 1);
    fixture.schema = currentSchema;

    assertThat(region.readRow("a")).containsExactly(newerCell, olderCell);
  }

  private void removeRetentionRules() {
    fixture.schema =
        TestData.createSchema(0, TestData.KEEP_ALL, TestData.KEEP_ALL, TestData.KEEP_ALL);
  }

  private void checkExpiry(TestRegion owner) {
    fixture.nowMicros = START_MICROS + HOUR_MICROS + 1;
    assertThat(owner.readRow("a")).isEmpty();
    fixture.nowMicros = START_MICROS + HOUR_MICROS;
    assertThat(owner.readRow("a")).containsExactly(EXPIRING_CELL);
  }
}
