package io.regionstore.runtime;

import java.util.ArrayList;
import java.util.List;

/**
 * The pooled arrays of one call, which are released together once its response has been encoded.
 * Not thread-safe, except for {@link #UNPOOLED}.
 */
public final class ArrayScope {
  /** Allocates arrays of exactly the requested length, which stay valid. */
  public static final ArrayScope UNPOOLED = new ArrayScope(0);

  /** Bounds what the repeated attempts of a call keep reachable. */
  private static final int MAX_POOLED_BYTES = 1 << 20;

  private final List<byte[]> arrays = new ArrayList<>();
  private int remainingBytes;

  public ArrayScope() {
    this(MAX_POOLED_BYTES);
  }

  private ArrayScope(int maxPooledBytes) {
    remainingBytes = maxPooledBytes;
  }

  /** Returns an array of at least {@code minLength} bytes, valid until {@link #releaseArrays}. */
  public byte[] acquireArray(int minLength) {
    if (minLength >= remainingBytes) {
      return new byte[minLength];
    }
    byte[] array = ArrayPool.acquireArray(minLength);
    arrays.add(array);
    remainingBytes -= array.length;
    return array;
  }

  /** Returns all arrays to the pool. Only the creator of this scope calls it. */
  public void releaseArrays() {
    while (!arrays.isEmpty()) {
      ArrayPool.releaseArray(arrays.remove(arrays.size() - 1));
    }
  }
}
