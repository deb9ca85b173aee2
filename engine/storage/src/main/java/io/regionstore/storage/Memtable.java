package io.regionstore.storage;

import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.SettledOperations;
import io.regionstore.protocol.TableSchema;

/**
 * Recent row entries, sorted by key. One thread at a time fills a memtable; once that has stopped,
 * any number may read it. Its memory is reused when the last holder releases it.
 */
public interface Memtable {
  /** Applies the current entry of {@code entry}, which is durable and is no duplicate. */
  void addRecoveredEntry(RowEntryCursor entry, TableSchema schema);

  /**
   * Advances {@code entries} by up to {@code maxCount}, and loads the memory that their insertion
   * needs into the processor's cache, with the cache misses overlapping. It changes nothing.
   */
  void prefetchKeys(RowEntryCursor entries, int maxCount);

  /** Lets the flush leave out the receipts of {@code settled}. Only the filling thread calls it. */
  void settleOperations(SettledOperations settled);

  boolean isEmpty();

  boolean hasRowIn(KeyRange range);

  /** Returns the memory that this memtable occupies. */
  long getSizeBytes();

  /** Adds a holder. The creator is the first. */
  void retain();

  /** Removes a holder. */
  void release();
}
