package io.regionstore.master;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.protocol.AdminMethods;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Compares the master's estimate of a table's metadata with {@code master.max-heap-size}. See
 * journal/clones-fill-master-heap.md.
 */
class MetadataGrowthTest {
  private static final long HEAP_BYTES = 128 << 10;
  private static final int REGION_COUNT = 30;
  private static final int ROW_COUNT = 10 * REGION_COUNT;

  private final TestCluster cluster =
      new TestCluster(
          1,
          1,
          Map.of("master.max-heap-size", HEAP_BYTES + "B", "region.automatic-compaction", "false"));

  MetadataGrowthTest() {
    cluster.createTable(REGION_COUNT);
    assertThat(estimateMetadataBytes()).isLessThan(HEAP_BYTES / 2);
  }

  @Test
  @Tag("expected-failure")
  void flushesKeepMetadataWithinHeap() {
    for (int flushIndex = 0; flushIndex < 12; flushIndex++) {
      cluster.writeRows(ROW_COUNT);
      cluster.callForTable(AdminMethods.FLUSH_TABLE);
    }

    assertHeapLimitCheckFails();
  }

  @Test
  @Tag("expected-failure")
  void splitsKeepMetadataWithinHeap() {
    for (int key = 1; key < ROW_COUNT; key += 2) {
      cluster.callMaster(AdminMethods.SPLIT_REGION, TestCluster.createSplitRequest(key));
    }

    assertHeapLimitCheckFails();
  }

  private void assertHeapLimitCheckFails() {
    long metadataBytes = estimateMetadataBytes();
    assertThatThrownBy(() -> assertThat(metadataBytes).isLessThanOrEqualTo(HEAP_BYTES))
        .isInstanceOf(AssertionError.class);
  }

  private long estimateMetadataBytes() {
    return cluster.listMetadataRows().stream()
        .mapToLong(row -> MetadataSize.estimateRowSize(row).heapBytes())
        .sum();
  }
}
