package io.regionstore.region.recovery;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.ShippedSection;
import io.regionstore.protocol.TableSchema;
import io.regionstore.region.core.HostContext;
import io.regionstore.runtime.Futures;
import io.regionstore.storage.Memtable;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A follower's part of one memtable of another host. Most are flushed before anyone needs them, so
 * the rows stay as they have arrived until {@link #insertRows} is called.
 *
 * <p>The event loop calls every method. Insertions run on the recovery executor, in order.
 */
final class MemtableCopy {
  private static final int PREFETCH_ROW_COUNT = 16;

  private record PendingSection(ShippedSection section, ByteString storedBytes) {}

  private final HostContext host;
  private final long tableId;
  private final AtomicLong insertingBytes;
  private final Queue<PendingSection> pendingSections = new ArrayDeque<>();
  private @Nullable Memtable memtable;
  private CompletableFuture<Void> lastInsertion = Futures.completedVoid();
  private long pendingBytes;
  private long storedBytes;
  private long lastLsn;
  private int minSchemaVersion;

  /** {@code insertingBytes} counts the rows whose insertion is requested, and has not ended. */
  MemtableCopy(HostContext host, long tableId, AtomicLong insertingBytes) {
    this.insertingBytes = insertingBytes;
    this.host = host;
    this.tableId = tableId;
  }

  long getTableId() {
    return tableId;
  }

  /** Returns the LSN of the last row. */
  long getLastLsn() {
    return lastLsn;
  }

  /** Returns the size of the rows whose insertion has not been requested. */
  long getPendingBytes() {
    return pendingBytes;
  }

  /** Returns the memory of the rows of {@link #getPendingBytes}, which may be compressed. */
  long getStoredBytes() {
    return storedBytes;
  }

  /** Returns the memtable, after {@link #awaitInsertions}. */
  Memtable getMemtable() {
    return requireNonNull(memtable);
  }

  void addSection(ShippedSection section, ByteString rowEntries) {
    pendingSections.add(new PendingSection(section, rowEntries));
    pendingBytes += section.getLength();
    storedBytes += rowEntries.size();
    lastLsn = section.getLastLsn();
    minSchemaVersion = section.getSchemaVersion();
  }

  /**
   * Starts to insert the oldest {@code minBytes} of the pending rows, or all. It does nothing under
   * a schema that is older than the owner's, whose version limits could delete cells.
   */
  void insertRows(long minBytes) {
    TableSchema schema = host.cluster().findSchema(tableId);
    if (schema == null || schema.getVersion() < minSchemaVersion) {
      return;
    }
    for (long targetBytes = Math.max(0, pendingBytes - minBytes); pendingBytes > targetBytes; ) {
      if (memtable == null) {
        memtable = host.engine().createMemtable();
      }
      Memtable target = memtable;
      PendingSection pending = pendingSections.remove();
      int length = pending.section.getLength();
      pendingBytes -= length;
      storedBytes -= pending.storedBytes.size();
      insertingBytes.addAndGet(length);
      lastInsertion =
          lastInsertion
              .thenRunAsync(
                  () ->
                      insertSection(
                          target,
                          SectionCompressor.decompressSection(pending.section, pending.storedBytes),
                          schema),
                  host.environment().getRecoveryExecutor())
              .whenComplete((_, _) -> insertingBytes.addAndGet(-length));
    }
  }

  /** Completes, on any thread, when the insertions so far have ended. */
  CompletableFuture<Void> awaitInsertions() {
    return lastInsertion;
  }

  void release() {
    if (memtable != null) {
      Futures.logFailure(
          Futures.awaitEnd(lastInsertion).thenRun(memtable::release), "Releasing a copy");
    }
  }

  private static void insertSection(Memtable target, byte[] rowEntries, TableSchema schema) {
    var row = new RowEntryCursor();
    var lookahead = new RowEntryCursor();
    row.reset(rowEntries, 0, rowEntries.length);
    lookahead.reset(rowEntries, 0, rowEntries.length);
    for (int rowCount = 0; row.advance(); rowCount++) {
      if (rowCount % PREFETCH_ROW_COUNT == 0) {
        target.prefetchKeys(lookahead, PREFETCH_ROW_COUNT);
      }
      target.addRecoveredEntry(row, schema);
    }
  }
}
