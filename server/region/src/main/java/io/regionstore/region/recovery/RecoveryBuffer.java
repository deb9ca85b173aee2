package io.regionstore.region.recovery;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.TableSchema;
import io.regionstore.region.core.ReplayMemory;
import io.regionstore.runtime.Futures;
import io.regionstore.storage.Memtable;
import io.regionstore.storage.StorageEngine;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Carries the recovered rows of one or more regions of a table into their memtable, in order.
 *
 * <p>Rows arrive in log order, which alternates between regions. Collecting them and inserting a
 * batch at a time keeps the region's tree in the processor's cache, and lets regions insert in
 * parallel. One thread at a time calls this class.
 */
final class RecoveryBuffer {
  private final StorageEngine engine;
  private final TableSchema schema;
  private final ReplayMemory memory;
  private final Executor executor;
  private Memtable memtable;

  /** It grows on demand until it has been full, because most of many tables have few rows. */
  private ByteWriter batch = new ByteWriter(0);

  private CompletableFuture<Void> lastInsertion = Futures.completedVoid();

  RecoveryBuffer(StorageEngine engine, TableSchema schema, ReplayMemory memory, Executor executor) {
    this.engine = engine;
    this.schema = schema;
    this.memory = memory;
    this.executor = executor;
    memtable = engine.createMemtable();
  }

  /** Returns the memtable, which the owner of this buffer releases. */
  Memtable getMemtable() {
    return memtable;
  }

  /** Replaces the memtable of this drained buffer with an empty one. */
  void clearMemtable() {
    memory.addMemtableBytes(-memtable.getSizeBytes());
    memtable.release();
    memtable = engine.createMemtable();
  }

  /** Copies the current entry of {@code entry}. */
  void addEntry(RowEntryCursor entry) {
    if (batch.getLength() + entry.getLength() > ReplayMemory.BATCH_BYTES) {
      submitBatch(memory.acquireBatch());
    }
    batch.writeBytes(entry.getArray(), entry.getOffset(), entry.getLength());
    memory.addPendingBytes(entry.getLength());
  }

  /** Completes, on any thread, when the memtable has every entry that was added. */
  CompletableFuture<Void> drainEntries() {
    if (batch.getLength() > 0) {
      submitBatch(new ByteWriter(0));
    }
    return lastInsertion;
  }

  private void submitBatch(ByteWriter nextBatch) {
    ByteWriter entries = batch;
    batch = nextBatch;
    lastInsertion = lastInsertion.thenRunAsync(() -> insertEntries(entries), executor);
  }

  private void insertEntries(ByteWriter entries) {
    long previousSizeBytes = memtable.getSizeBytes();
    var entry = new RowEntryCursor();
    entry.reset(entries.getArray(), 0, entries.getLength());
    while (entry.advance()) {
      memtable.addRecoveredEntry(entry, schema);
    }
    memory.addMemtableBytes(memtable.getSizeBytes() - previousSizeBytes);
    memory.addPendingBytes(-entries.getLength());
    memory.releaseBatch(entries);
  }
}
