package io.regionstore.storage;

import io.regionstore.protocol.CompletedOperations;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.TableSchema;

/**
 * Recent row entries, sorted by key. One thread at a time fills a memtable; once that has stopped,
 * any number may read it. Its memory is reused when the last reference is released.
 */
public interface Memtable {
  /** Applies the current entry of {@code entry}, which is durable and is no duplicate. */
  void addRecoveredEntry(RowEntryCursor entry, TableSchema schema);

  /**
   * Advances {@code entries} by up to {@code maxCount}, and loads the memory that their insertion
   * needs into the processor's cache, with the cache misses overlapping. It changes nothing.
   */
  void prefetchKeys(RowEntryCursor entries, int maxCount);

  /**
   * Lets the flush leave out the deduplication records of {@code completed}, also if it has
   * started. No other thread may be filling the memtable.
   */
  void markOperationsCompleted(CompletedOperations completed);

  boolean isEmpty();

  boolean hasRowIn(KeyRange range);

  /** Returns the highest position of its changes, in any key range, or 0. */
  long getMaxChangePosition();

  /** Returns the memory that this memtable occupies. */
  long getSizeBytes();

  /** Adds a reference. The creator has the first. */
  void retain();

  /** Removes a reference. */
  void release();
}
