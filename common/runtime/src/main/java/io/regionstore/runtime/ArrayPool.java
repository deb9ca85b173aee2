package io.regionstore.runtime;

/**
 * Reuses short-lived arrays, which then stay in the processor's cache and cause no collection.
 *
 * <p>Each thread keeps one array for each power of two of the length, so under 2 MiB in all. Any
 * thread may release an array. One that is never released is ordinary garbage.
 */
public final class ArrayPool {
  /** Arrays of 1 MiB or more are not pooled. */
  private static final int SIZE_CLASS_COUNT = 21;

  private static final byte[] EMPTY = {};

  private static final ThreadLocal<byte[][]> FREE_ARRAYS =
      ThreadLocal.withInitial(() -> new byte[SIZE_CLASS_COUNT][0]);

  private ArrayPool() {}

  /** Returns an array of {@code minLength} to twice that many bytes, with arbitrary content. */
  public static byte[] acquireArray(int minLength) {
    byte[][] freeArrays = FREE_ARRAYS.get();
    int sizeClass = getSizeClass(minLength);
    byte[] array = sizeClass < SIZE_CLASS_COUNT ? freeArrays[sizeClass] : EMPTY;
    if (array.length < minLength) {
      return new byte[minLength];
    }
    freeArrays[sizeClass] = EMPTY;
    return array;
  }

  /** Takes ownership of {@code array}. Nothing may use it, or release it again, afterwards. */
  public static void releaseArray(byte[] array) {
    BufferPoisoning.poisonArray(array);
    byte[][] freeArrays = FREE_ARRAYS.get();
    int sizeClass = getSizeClass(array.length);
    if (sizeClass < SIZE_CLASS_COUNT && freeArrays[sizeClass].length < array.length) {
      freeArrays[sizeClass] = array;
    }
  }

  private static int getSizeClass(int length) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(length);
  }
}
