package io.regionstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Adding an element to an immutable builder neither copies nor changes the earlier ones. */
class LargeBuilderTest {
  private static final List<String> FAMILIES =
      IntStream.range(0, 100_000).mapToObj(index -> "f" + index).toList();

  /** Copying the earlier references would allocate 200 KB per element on average. */
  private static final long MAX_ALLOCATED_BYTES = 2_000L * FAMILIES.size();

  private static final byte[] QUALIFIER = {'q'};

  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  @Test
  void allocatesLinearMemoryForLargestUpdate() {
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    RowUpdate update = RowUpdate.create("key");
    for (String family : FAMILIES) {
      update = update.withIncrement(family, QUALIFIER, 1);
    }
    List<String> families = update.rules.stream().map(RowUpdate.Rule::family).toList();

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isBetween(1L, MAX_ALLOCATED_BYTES);
    assertThat(families).isEqualTo(FAMILIES);
  }

  @Test
  void allocatesLinearMemoryForLargestSelection() {
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    Selection selection = Selection.NEWEST;
    for (String family : FAMILIES) {
      selection = selection.withColumn(family, QUALIFIER);
    }
    List<String> families = listFamilies(selection);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isBetween(1L, MAX_ALLOCATED_BYTES);
    assertThat(families).isEqualTo(FAMILIES);
  }

  @Test
  void keepsSelectionsWithCommonPrefixIndependent() {
    Selection prefix = Selection.NEWEST.withFamily("a").withFamily("b");

    Selection first = prefix.withFamily("c");
    Selection second = prefix.withFamily("d");

    assertThat(listFamilies(prefix)).containsExactly("a", "b");
    assertThat(listFamilies(first)).containsExactly("a", "b", "c");
    assertThat(listFamilies(second)).containsExactly("a", "b", "d");
  }

  private static List<String> listFamilies(Selection selection) {
    return selection.columns.stream().map(Selection.Column::family).toList();
  }
}
