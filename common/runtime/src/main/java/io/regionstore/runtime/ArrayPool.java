package io.regionstore.runtime;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Reuses short-lived arrays, which then stay in the processor's cache and cause no collection.
 *
 * <p>Each thread keeps up to 2 MiB of arrays for each power of two of the length, and 16 MiB in
 * all. Any thread may release an array. One that is never released is ordinary garbage.
 *
 * <p>A write request's array is released once its rows are in the memtable and the log's batch. A
 * read's arrays belong to its {@link ArrayScope}. The simulation overwrites each array on its
 * release, so a later use fails. See journal/decisions/buffers.md.
 */
public final class ArrayPool {
  /** Longer arrays are not pooled. */
  private static final int MAX_LENGTH = 512 << 10;

  private static final int MAX_BYTES_PER_SIZE_CLASS = 2 << 20;
  private static final int MAX_COUNT_PER_SIZE_CLASS = 256;

  /** Stacks of free arrays, by the binary logarithm of their length. */
  private static final ThreadLocal<List<ArrayDeque<byte[]>>> FREE_ARRAYS =
      ThreadLocal.withInitial(
          () -> Stream.generate(() -> new ArrayDeque<byte[]>(0)).limit(Integer.SIZE).toList());

  private ArrayPool() {}

  /** Returns an array of {@code minLength} to twice that many bytes, with arbitrary content. */
  public static byte[] acquireArray(int minLength) {
    if (minLength == 0 || minLength > MAX_LENGTH) {
      return new byte[minLength];
    }
    int length = Integer.highestOneBit(Math.max(2, minLength) - 1) << 1;
    byte[] array = getFreeArrays(length).poll();
    return array != null ? array : new byte[length];
  }

  /** Takes back an acquired {@code array}. Nothing may use it, or release it again, afterwards. */
  public static void releaseArray(byte[] array) {
    BufferPoisoning.poisonArray(array);
    if (array.length > 0 && array.length <= MAX_LENGTH) {
      ArrayDeque<byte[]> freeArrays = getFreeArrays(array.length);
      if (freeArrays.size()
          < Math.min(MAX_COUNT_PER_SIZE_CLASS, MAX_BYTES_PER_SIZE_CLASS / array.length)) {
        freeArrays.push(array);
      }
    }
  }

  private static ArrayDeque<byte[]> getFreeArrays(int length) {
    return FREE_ARRAYS.get().get(Integer.numberOfTrailingZeros(length));
  }
}
