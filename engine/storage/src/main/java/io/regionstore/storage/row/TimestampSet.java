package io.regionstore.storage.row;

import io.regionstore.protocol.MutationCursor;
import io.regionstore.storage.row.ColumnCursor.ColumnDelta;
import java.util.Arrays;
import java.util.List;

/**
 * A subset of the timestamps of one column's cells, with logarithmic updates and access by rank. A
 * column can have millions of versions, so it allocates no object per timestamp.
 *
 * <p>A slot is the index of a timestamp among all of the column, and a rank is its index within the
 * set. Both ascend with the timestamp.
 */
final class TimestampSet {
  private final MutationCursor mutation = new MutationCursor();
  private long[] timestampsMicros = new long[1];
  private boolean[] isMemberBySlot = new boolean[1];

  /** A Fenwick tree over {@code isMemberBySlot}. Its node numbers start at 1. */
  private int[] memberCounts = new int[2];

  private int slotCount;
  private int size;

  /** Empties the set, and assigns the slots for the cells of {@code deltas}. */
  void reset(List<ColumnDelta> deltas) {
    slotCount = 0;
    size = 0;
    for (int index = 0; index < deltas.size(); index++) {
      for (deltas.get(index).cells.resetCursor(mutation); mutation.advance(); slotCount++) {
        if (slotCount == timestampsMicros.length) {
          timestampsMicros = Arrays.copyOf(timestampsMicros, 2 * slotCount);
        }

        timestampsMicros[slotCount] = mutation.getTimestampMicros();
      }
    }

    Arrays.sort(timestampsMicros, 0, slotCount);
    if (slotCount > isMemberBySlot.length) {
      isMemberBySlot = new boolean[slotCount];
      memberCounts = new int[slotCount + 1];
    }

    Arrays.fill(isMemberBySlot, 0, slotCount, false);
    Arrays.fill(memberCounts, 0, slotCount + 1, 0);
  }

  int getSlotCount() {
    return slotCount;
  }

  int getSize() {
    return size;
  }

  /** Returns the first slot whose timestamp is at least {@code timestampMicros}. */
  int findSlot(long timestampMicros) {
    int low = 0;
    int high = slotCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (timestampsMicros[middle] < timestampMicros) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }

    return low;
  }

  boolean containsSlot(int slot) {
    return isMemberBySlot[slot];
  }

  void addSlot(int slot) {
    if (!isMemberBySlot[slot]) {
      toggleSlot(slot);
    }
  }

  long getTimestampMicros(int rank) {
    return timestampsMicros[selectSlot(rank)];
  }

  /** Removes the timestamps that the packed column deletes in {@code deletes} cover. */
  void applyDeletes(Slice deletes) {
    for (deletes.resetCursor(mutation); mutation.advance(); ) {
      removeRanks(
          countBelow(mutation.getTimestampMicros()), countBelow(mutation.getEndTimestampMicros()));
    }
  }

  /** Removes the timestamps whose ranks are in [startRank, endRank). */
  void removeRanks(int startRank, int endRank) {
    for (int rank = endRank - 1; rank >= startRank; rank--) {
      toggleSlot(selectSlot(rank));
    }
  }

  private int countBelow(long timestampMicros) {
    int count = 0;
    for (int node = findSlot(timestampMicros); node > 0; node -= Integer.lowestOneBit(node)) {
      count += memberCounts[node];
    }

    return count;
  }

  private int selectSlot(int rank) {
    int slot = 0;
    int remainingCount = rank;
    for (int width = Integer.highestOneBit(slotCount); width > 0; width /= 2) {
      if (slot + width <= slotCount && memberCounts[slot + width] <= remainingCount) {
        slot += width;
        remainingCount -= memberCounts[slot];
      }
    }

    return slot;
  }

  private void toggleSlot(int slot) {
    isMemberBySlot[slot] = !isMemberBySlot[slot];
    int change = isMemberBySlot[slot] ? 1 : -1;
    size += change;
    for (int node = slot + 1; node <= slotCount; node += Integer.lowestOneBit(node)) {
      memberCounts[node] += change;
    }
  }
}
