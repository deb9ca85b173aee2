package io.regionstore.storage.policy;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.KeyRange;
import io.regionstore.storage.EngineFixture;
import io.regionstore.storage.TestData;
import io.regionstore.storage.TestData.Cell;
import io.regionstore.storage.TestData.DeleteRow;
import io.regionstore.storage.TestData.Mutation;
import io.regionstore.storage.TestRegion;
import java.util.Map;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The statistics of real files make the policy remove garbage, and only where there is much. */
final class ReclaimTest {
  private static final long MAX_AGE_MICROS = 100_000_000;

  private final EngineFixture fixture =
      new EngineFixture(1, TestData.createSchema(0, TestData.limitAge(MAX_AGE_MICROS)), Map.of());
  private final TestRegion region = new TestRegion(fixture, KeyRange.ALL);

  @ParameterizedTest
  @CsvSource({"10, 1000", "400, 600"})
  void rewritesAFileOnlyForManyExpiredBytes(int staleRowCount, long expectedStoredRowCount) {
    flushRows(0, 1000, index -> createCell(index < staleRowCount ? 1 : fixture.nowMicros));

    assertThat(countStoredRows()).isEqualTo(expectedStoredRowCount);
  }

  @Test
  void keepsOnlyTheExpiredCellsThatMayOverwriteAnOlderFile() {
    region.writeRow("overwritten", new Cell(1, "q", 10, "old"));
    region.flushMemtables();
    region.writeRow("overwritten", createCell(10));
    region.writeRow("stale", createCell(9));
    region.flushMemtables();

    region.compactFiles(1, 2);

    fixture.nowMicros = 0; // Reveals all stored cells.
    assertThat(region.scanKeys()).containsExactly("overwritten");
    assertThat(region.readRow("overwritten")).containsExactly(createCell(10));
  }

  @Test
  void removesExpiredCellsBesideAFutureOne() {
    flushRows(0, 1000, index -> createCell(index == 500 ? Long.MAX_VALUE - 1 : fixture.nowMicros));

    fixture.nowMicros += MAX_AGE_MICROS + 1;
    region.drainCompactions();

    assertThat(countStoredRows()).isEqualTo(1);
    assertThat(region.scanKeys()).containsExactly("row500");
  }

  @ParameterizedTest
  @CsvSource({"100, 20100", "15000, 5000"})
  void removesTombstonesOnceTheyAreMany(int deletedRowCount, long expectedStoredRowCount) {
    flushRows(0, 20_000, _ -> createCell(fixture.nowMicros));

    flushRows(0, deletedRowCount, _ -> new DeleteRow());

    assertThat(countStoredRows()).isEqualTo(expectedStoredRowCount);
    assertThat(region.scanKeys()).hasSize(20_000 - deletedRowCount);
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "false, 4"})
  void mergesAcrossTimeWindowsOnlyIfKeysRepeat(boolean repeatsKeys, int expectedFileCount) {
    for (int flushIndex = 0; flushIndex < 4; flushIndex++) {
      flushRows(repeatsKeys ? 0 : 100 * flushIndex, 100, _ -> createCell(fixture.nowMicros));
      fixture.nowMicros += MAX_AGE_MICROS / 10;
    }

    assertThat(region.files).hasSize(expectedFileCount);
  }

  private void flushRows(int firstIndex, int rowCount, IntFunction<Mutation> createMutation) {
    for (int index = firstIndex; index < firstIndex + rowCount; index++) {
      region.writeRow("row" + index, createMutation.apply(index));
    }
    region.flushMemtables();
    region.drainCompactions();
  }

  private long countStoredRows() {
    return region.files.stream().mapToLong(FileReference::getRowCount).sum();
  }

  private static Cell createCell(long timestampMicros) {
    return new Cell(1, "q", timestampMicros, "value");
  }
}
