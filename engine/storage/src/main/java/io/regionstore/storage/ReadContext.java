package io.regionstore.storage;

import io.regionstore.runtime.ArrayScope;
import java.util.function.BooleanSupplier;

/**
 * What one request keeps between its attempts: the blocks that were loaded for it, so that it makes
 * progress however small the cache is. Its last use must be followed by {@link #releaseBlocks}.
 */
public interface ReadContext {
  /** Work on more bytes of one row is a long step. */
  int LONG_STEP_BYTES = 8 << 20;

  /** Applying more mutations or rules to one row is a long step. */
  int LONG_STEP_MUTATION_COUNT = 10_000;

  /** Returns the highest LSN among the memtable entries that were consulted, or 0. */
  long getNewestLsn();

  /** Returns to an earlier {@link #getNewestLsn}. The caller discards what it has read since. */
  void restoreNewestLsn(long lsn);

  /** Returns the number of rows in the scan page that was read last. */
  int getPageRowCount();

  /**
   * Returns the work of row filters since the last call, in bytes of output that take as long to
   * produce.
   */
  long takeFilterCostBytes();

  /**
   * Forbids reads to return a row as an earlier attempt saw it, which they otherwise do after a
   * costly filter. A request that writes depending on what it reads must call this first in each
   * attempt. Its reads must share one row and filter, and can throw {@link RowChangedException}.
   */
  void requireCurrentRows();

  /**
   * Sets the index of the next read, which is initially 0. Reads of a row with the same index share
   * the result of a costly filter, so a read at another cluster time needs its own index.
   */
  void setReadIndex(int readIndex);

  /**
   * Lets reads take decoded blocks and pages from {@code arrays}. Results are then valid only as
   * long as those.
   */
  void setArrayScope(ArrayScope arrays);

  /** Ends the page of a scan with a costly filter once {@code condition} is true. */
  void setYieldCondition(BooleanSupplier condition);

  /** Ends the page of any scan once {@code condition} is true, whatever its estimated cost is. */
  void setTimeoutCondition(BooleanSupplier condition);

  /** Sets what {@link #announceLongStep} runs, which is nothing by default. */
  void setLongStepListener(Runnable listener);

  /** Precedes indivisible work on a large row. It may throw {@link WouldBlockException}. */
  void announceLongStep();

  /** Subjects the request to the process's budget for large rows. By default it is exempt. */
  void setRowReservation(RowReservation reservation);

  /** Precedes the load or copy of {@code rowBytes}. It may throw {@link WouldBlockException}. */
  void reserveRowMemory(long rowBytes);

  /** Precedes a wait for another request, which may need the reserved memory. */
  void releaseRowMemory();

  /**
   * Returns whether the request should complete the rows that are blocked before it attempts
   * further ones. A request of several rows checks this after each {@link WouldBlockException}.
   */
  boolean isAtLoadLimit();

  /** Frees the blocks, for which other requests may be waiting. The context remains usable. */
  void releaseBlocks();
}
