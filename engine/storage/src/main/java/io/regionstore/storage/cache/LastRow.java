package io.regionstore.storage.cache;

import io.regionstore.storage.file.BloomFilter;

/**
 * The last row below {@code endKey} in the store file at {@code fileStartOffset} of a physical
 * file. Files are immutable, so it never becomes stale.
 */
public record LastRow(long fileStartOffset, byte[] endKey, byte[] key, byte[] value)
    implements Cacheable {
  /** A larger row is a large share of its block. */
  public static final int MAX_VALUE_BYTES = 4 << 10;

  private static final int OBJECT_BYTES = 96;

  /** Returns a hash that is far below the offset of any block or summary. */
  static long computeCacheOffset(long fileStartOffset, byte[] endKey) {
    return Long.MIN_VALUE | (BloomFilter.hashKey(endKey, 0, endKey.length) + fileStartOffset) >>> 2;
  }

  @Override
  public long getSizeBytes() {
    return (long) OBJECT_BYTES + endKey.length + key.length + value.length;
  }
}
