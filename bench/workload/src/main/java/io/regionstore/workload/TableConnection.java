package io.regionstore.workload;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One client of one table. Thread-safe. No call blocks, and every future completes within two
 * minutes, possibly on an I/O thread. A failed write may or may not have taken effect.
 *
 * <p>Returned lists may decode their elements on access, which moves that work off the I/O thread.
 */
public interface TableConnection extends AutoCloseable {
  /** Writes each row atomically. Completes when all rows are acknowledged. */
  CompletableFuture<?> putRows(List<Row> rows);

  CompletableFuture<?> deleteRows(List<byte[]> keys);

  /** Returns the row with {@code key} as a list of one element, or an empty list. */
  CompletableFuture<List<Row>> getRow(byte[] key);

  /** Returns the first or the last rows of {@code [startKey, endKey)}; empty keys are unbounded. */
  CompletableFuture<List<Row>> scanRows(
      byte[] startKey, byte[] endKey, boolean isReverse, int limit);

  /** Returns the last rows whose keys start with {@code prefix}, in descending key order. */
  CompletableFuture<List<Row>> scanNewestRows(byte[] prefix, int limit);

  /** Adds 1 to the 8-byte big-endian integer in the row's first column, and returns the sum. */
  CompletableFuture<Long> incrementCounter(byte[] key);

  /** Writes {@code row} if its first column holds {@code expectedValue}; returns whether it did. */
  CompletableFuture<Boolean> compareAndPut(Row row, byte[] expectedValue);

  @Override
  void close();
}
