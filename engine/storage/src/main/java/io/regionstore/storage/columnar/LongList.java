package io.regionstore.storage.columnar;

import java.util.Arrays;

/** A growable array of primitive values. */
final class LongList {
  private long[] array = new long[4];
  private int count;

  void addValue(long value) {
    if (count == array.length) {
      array = Arrays.copyOf(array, 4 * count);
    }
    array[count++] = value;
  }

  /** Returns the backing array, which may be longer than {@link #getCount}. */
  long[] getArray() {
    return array;
  }

  int getCount() {
    return count;
  }

  void clear() {
    count = 0;
  }
}
