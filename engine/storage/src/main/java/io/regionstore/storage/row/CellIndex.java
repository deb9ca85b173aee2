package io.regionstore.storage.row;

import io.regionstore.protocol.MutationCursor;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The offsets of every few cells of one large delta, so that a read finds a column in logarithmic
 * time. It is built on first use, and is confined to the event loop.
 */
public final class CellIndex {
  private static final int CELLS_PER_OFFSET = 16;

  private final MutationCursor probe = new MutationCursor();
  private int @Nullable [] offsets;

  /**
   * Returns the offset of the last indexed cell that {@code isSkipped} accepts, or else of the
   * first cell. The accepted cells are a prefix of {@code cells}, which is the same in every call.
   */
  int findSeekOffset(Slice cells, Predicate<MutationCursor> isSkipped) {
    if (offsets == null) {
      offsets = collectOffsets(cells);
    }
    int endOffset = cells.getOffset() + cells.getLength();
    int low = 0;
    int high = offsets.length - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      probe.reset(cells.getArray(), offsets[middle], endOffset - offsets[middle]);
      probe.advance();
      if (isSkipped.test(probe)) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return offsets[low];
  }

  private int[] collectOffsets(Slice cells) {
    IntStream.Builder builder = IntStream.builder();
    probe.reset(cells.getArray(), cells.getOffset(), cells.getLength());
    for (int cellCount = 0; probe.advance(); cellCount++) {
      if (cellCount % CELLS_PER_OFFSET == 0) {
        builder.add(probe.getOffset());
      }
    }
    return builder.build().toArray();
  }
}
