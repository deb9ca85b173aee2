package io.regionstore.storage;

/** The identity of a block in the cache: its physical file and its offset there. */
record BlockId(long fileId, long offset) {
  /**
   * Returns the offset under which the summary of the store file at {@code startOffset} is cached.
   */
  static long getSummaryOffset(long startOffset) {
    return ~startOffset;
  }

  static long computeHash(long fileId, long offset) {
    return Bytes.mixBits(Bytes.mixBits(fileId) + offset);
  }
}
