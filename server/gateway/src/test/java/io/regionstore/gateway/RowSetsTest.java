package io.regionstore.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.v2.RowRange;
import com.google.bigtable.v2.RowSet;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class RowSetsTest {
  /** Sorted. Some keys are the immediate successors of others. */
  private static final List<ByteString> KEYS =
      Stream.of("", "\0", "a", "a\0", "a\0\0", "ab", "b", "b\0", "c")
          .map(ByteString::copyFromUtf8)
          .toList();

  @Property(seed = "1")
  void coversEachKeyOfRowSetExactlyOnce(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 5) int partCount) {
    var random = new Random(seed);
    var rows = RowSet.newBuilder();
    var expectedIndexes = new TreeSet<Integer>();
    for (int part = 0; part < partCount; part++) {
      int start = random.nextInt(KEYS.size());
      if (random.nextBoolean()) {
        rows.addRowKeys(KEYS.get(start));
        expectedIndexes.add(start);
        continue;
      }
      int end = random.nextInt(4) == 0 ? 0 : random.nextInt(start, KEYS.size());
      RowRange.Builder range =
          rows.addRowRangesBuilder()
              .setStartKeyClosed(KEYS.get(start))
              .setEndKeyOpen(KEYS.get(end));
      if (random.nextBoolean()) {
        range.setStartKeyOpen(KEYS.get(start));
      }
      if (random.nextBoolean()) {
        range.setEndKeyClosed(KEYS.get(end));
      }
      int endIndex = end == 0 ? KEYS.size() : end + (range.hasEndKeyClosed() ? 1 : 0);
      IntStream.range(start + (range.hasStartKeyOpen() ? 1 : 0), endIndex)
          .forEach(expectedIndexes::add);
    }
    expectedIndexes.remove(0);

    assertThat(RowSets.convertToRanges(rows.build()))
        .flatMap(range -> KEYS.stream().skip(1).filter(range::contains).map(KEYS::indexOf).toList())
        .containsExactlyElementsOf(expectedIndexes);
  }

  @Test
  void rejectsInvertedRange() {
    var range = RowRange.newBuilder().setStartKeyClosed(KEYS.getLast()).setEndKeyOpen(KEYS.get(1));
    assertThatThrownBy(
            () -> RowSets.convertToRanges(RowSet.newBuilder().addRowRanges(range).build()))
        .hasMessageContaining("INVALID_ARGUMENT: the start key");
  }
}
