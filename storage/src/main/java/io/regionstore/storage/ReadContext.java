package io.regionstore.storage;

/**
 * What one request keeps between its attempts: the blocks that were loaded for it, so that it makes
 * progress however small the cache is. It is cheap to create and needs no release.
 */
public interface ReadContext {
  /** Returns the highest LSN among the memtable entries that were consulted, or 0. */
  long getNewestLsn();

  /**
   * Returns the work of row filters since the last call, in bytes of output that take as long to
   * produce.
   */
  long takeFilterCostBytes();
}
