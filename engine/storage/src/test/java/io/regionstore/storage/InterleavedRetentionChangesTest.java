package io.regionstore.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.regionstore.protocol.KeyRange;
import io.regionstore.storage.TestData.Cell;
import io.regionstore.storage.TestData.DeleteColumn;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of a row that was written after each of many changes of its retention rule. */
class InterleavedRetentionChangesTest {
  private static final int CHANGE_COUNT = 500;
  private static final int VALUE_BYTES = 200_000;

  private final EngineFixture fixture =
      new EngineFixture(1, TestData.createSchema(0, TestData.KEEP_ALL), Map.of());
  private final TestRegion region = new TestRegion(fixture, KeyRange.ALL);

  @Test
  void readsRowWithoutOneCopyPerRetentionVersion() {
    region.writeRow("row", new Cell(1, "q", fixture.nowMicros, "v".repeat(VALUE_BYTES)));
    for (int ageDays = 1; ageDays <= CHANGE_COUNT; ageDays++) {
      fixture.changeRule(1, TestData.limitAge(TimeUnit.DAYS.toMicros(ageDays)));
      region.writeRow("row", new Cell(1, "q" + ageDays, fixture.nowMicros, "v"));
    }

    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    List<Cell> cells = region.readRow("row");
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

    assertThat(cells).hasSize(CHANGE_COUNT + 1);
    assertThat(allocatedBytes).isLessThan(100L * VALUE_BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsFlushesAndCompactsLargeRowWithDeleteInEachRetentionVersion(boolean isOneColumn) {
    int changeCount = 5_000;
    int cellCount = 200_000;
    List<Cell> cells =
        IntStream.range(0, cellCount)
            .mapToObj(
                index ->
                    new Cell(
                        1, isOneColumn ? "q" : "q" + (cellCount + index), cellCount - index, "v"))
            .toList();
    region.writeRow("row", cells.toArray(Cell[]::new));
    for (Cell cell : cells.subList(0, changeCount)) {
      fixture.changeRule(1, TestData.limitVersions(cellCount + (int) cell.timestampMicros()));
      region.writeRow(
          "row",
          new DeleteColumn(
              1, cell.qualifier(), cell.timestampMicros(), cell.timestampMicros() + 1));
    }

    List<Cell> expectedCells = cells.subList(changeCount, cellCount);
    assertThat(region.readRow("row")).isEqualTo(expectedCells);
    region.flushMemtables();
    assertThat(region.readRow("row")).isEqualTo(expectedCells);
    region.compactFiles(0, region.files.size());
    assertThat(region.readRow("row")).isEqualTo(expectedCells);
  }
}
