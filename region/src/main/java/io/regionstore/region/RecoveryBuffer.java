package io.regionstore.region;

import static java.util.Objects.requireNonNullElseGet;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.Futures;
import io.regionstore.storage.Memtable;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/**
 * Carries one region's recovered rows into its memtable, in order.
 *
 * <p>Rows arrive in log order, which alternates between regions. Collecting them and inserting a
 * batch at a time keeps the region's tree in the processor's cache, and lets regions insert in
 * parallel. One thread at a time calls this class.
 */
final class RecoveryBuffer {
  private static final int BATCH_BYTES = 128 << 10;

  private final Memtable memtable;
  private final TableSchema schema;
  private final Executor executor;

  /** Reused, because the first use of new memory can cost more than the copy into it. */
  private final Queue<ByteWriter> insertedBatches = new ConcurrentLinkedQueue<>();

  private ByteWriter batch = new ByteWriter(0);
  private CompletableFuture<Void> lastInsertion = Futures.completedVoid();

  RecoveryBuffer(Memtable memtable, TableSchema schema, Executor executor) {
    this.memtable = memtable;
    this.schema = schema;
    this.executor = executor;
  }

  /** Copies the current entry of {@code entry}. */
  void addEntry(RowEntryCursor entry) {
    if (batch.getLength() + entry.getLength() > BATCH_BYTES) {
      submitBatch();
      batch = requireNonNullElseGet(insertedBatches.poll(), () -> new ByteWriter(BATCH_BYTES));
    }
    batch.writeBytes(entry.getArray(), entry.getOffset(), entry.getLength());
  }

  /** Completes, on a thread of the executor, when the memtable has every entry. */
  CompletableFuture<Void> finish() {
    submitBatch();
    return lastInsertion;
  }

  private void submitBatch() {
    ByteWriter entries = batch;
    lastInsertion = lastInsertion.thenRunAsync(() -> insertEntries(entries), executor);
  }

  private void insertEntries(ByteWriter entries) {
    var entry = new RowEntryCursor();
    entry.reset(entries.getArray(), 0, entries.getLength());
    while (entry.advance()) {
      memtable.addRecoveredEntry(entry, schema);
    }
    entries.truncate(0);
    insertedBatches.add(entries);
  }
}
