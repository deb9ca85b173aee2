package io.regionstore.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.regionstore.protocol.KeyRange;
import io.regionstore.storage.TestData.Cell;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Reads of a row that was written after each of many changes of its retention rule. */
class InterleavedRetentionChangesTest {
  private static final int CHANGE_COUNT = 500;
  private static final int VALUE_BYTES = 200_000;

  private final EngineFixture fixture =
      new EngineFixture(1, TestData.createSchema(0, TestData.KEEP_ALL), Map.of());
  private final TestRegion region = new TestRegion(fixture, KeyRange.ALL);

  @Test
  @Tag("expected-failure")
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
    assertThatThrownBy(() -> assertThat(allocatedBytes).isLessThan(100L * VALUE_BYTES))
        .isInstanceOf(AssertionError.class);
  }
}
