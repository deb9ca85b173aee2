package io.regionstore.client;

import java.util.concurrent.CompletableFuture;

/**
 * Streams mutations to a table with bounded memory. Thread-safe.
 *
 * <p>Mutations of one row take effect in the order in which they were added, across any retries. If
 * one fails without being merely invalid, those that wait behind it are rejected, and later ones
 * wait until it can no longer be applied.
 *
 * <p>Under a rate limit or behind a backlog that is draining, a row waits beyond the operation
 * timeout.
 */
public interface BulkWriter extends AutoCloseable {
  /** The default bound on the bytes that have been added and not yet acknowledged. */
  long DEFAULT_MAX_BUFFERED_BYTES = 16 << 20;

  /** Adds {@code mutation}, and blocks first for as long as the buffer is full. */
  void add(RowMutation mutation);

  /** Adds {@code mutation}, or returns false if the buffer is full. Never blocks. */
  boolean tryAdd(RowMutation mutation);

  /** Completes when the buffer is not full. Another thread may fill it again at once. */
  CompletableFuture<Void> awaitCapacity();

  /**
   * Completes when every mutation that was added before this call has an outcome. Without a failure
   * listener, fails if a row has failed that no earlier flush has reported. A flush that was
   * cancelled, timed out or was interrupted has reported none.
   */
  CompletableFuture<Void> flushAsync();

  /** The blocking form of {@link #flushAsync}. */
  void flush();

  /** Rejects further mutations, and flushes. */
  @Override
  void close();
}
