package io.regionstore.storage.cache;

import io.regionstore.storage.row.Bytes;

/** The identity of a block in the cache: its physical file and its offset there. */
public record BlockId(long fileId, long offset) {
  /**
   * Returns the offset under which the summary of the store file at {@code startOffset} is cached.
   */
  public static long getSummaryOffset(long startOffset) {
    return ~startOffset;
  }

  static long computeHash(long fileId, long offset) {
    return Bytes.mixBits(Bytes.mixBits(fileId) + offset);
  }
}
