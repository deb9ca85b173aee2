package io.regionstore.region.request;

import static java.util.Objects.requireNonNull;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.TableSchema;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.LogEntry;
import io.regionstore.region.core.OverloadCause;
import io.regionstore.region.core.Region;
import io.regionstore.region.core.WriteAdmission;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.LargeRowMemory;
import io.regionstore.storage.ReadContext;
import io.regionstore.storage.row.ChangeHeaders;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Turns row entries into one log entry, and applies each to its memtable as it goes. A batch begins
 * and ends within one task of the event loop, so memtable order is log order.
 */
public final class RowApplier {
  private static final int RETAINED_BUFFER_BYTES = 4 << 20;

  /** For all shards. A buffer of up to this size is kept while large entries continue to use it. */
  private static final int MAX_REUSED_BUFFER_BYTES = 20 << 20;

  private static final Duration BUFFER_IDLE_TIMEOUT = Duration.ofSeconds(2);

  private final HostContext host;
  private final WriteAdmission admission;
  private MutationResolver resolver;
  private RowEntryCursor resolvedEntry = new RowEntryCursor();
  private ByteWriter logEntry = new ByteWriter(0);
  private long lastLargeEntryNanos;
  private long batchTableId;

  public RowApplier(HostContext host, WriteAdmission admission) {
    this.admission = admission;
    this.host = host;
    this.resolver = new MutationResolver(host);
  }

  void beginBatch(long tableId) {
    batchTableId = tableId;
    LogEntry.begin(logEntry, tableId);
  }

  /**
   * Applies the current entry of {@code entry}, unless it is a duplicate. If this method throws
   * {@link WouldBlockException} or {@code INVALID_ARGUMENT}, nothing has changed.
   */
  void applyEntry(Region region, TableSchema schema, RowEntryCursor entry, ReadContext context) {
    applyEntry(region, schema, entry, /* isResolved= */ false, context);
  }

  /** {@code isResolved} tells that the entry has the form of the log, as a source's change does. */
  void applyEntry(
      Region region,
      TableSchema schema,
      RowEntryCursor entry,
      boolean isResolved,
      ReadContext context) {
    long lsn = host.log().getLastLsn() + 1;
    int entryOffset = logEntry.getLength();
    boolean isApplied = false;
    try {
      admitEntry(entry.getLength(), context);
      if (isResolved) {
        logEntry.writeBytes(entry.getArray(), entry.getOffset(), entry.getLength());
      } else {
        resolver.writeResolvedEntry(entry, region, schema, context, logEntry);
      }
      if (schema.getChangeStreamId() != 0 && entry.getMutationsLength() > 0) {
        markAsChange(entryOffset, schema);
        // A spill writes the change to a second file.
        checkDiskSpace(logEntry.getLength() - entryOffset, /* fileCount= */ 2);
      }
      admitEntry(logEntry.getLength() - entryOffset, context); // It may now hold the whole row.
      resolvedEntry.reset(logEntry.getArray(), entryOffset, logEntry.getLength() - entryOffset);
      isApplied =
          resolvedEntry.advance()
              && region.getStore().applyOnce(resolvedEntry, lsn, schema, context);
    } finally {
      if (isApplied) {
        region.recordWrite(lsn, resolvedEntry);
        host.statistics().recordRowWrite(schema.getTableId(), entry);
        region
            .getLoad()
            .recordOperation(entry.getArray(), entry.getKeyOffset(), entry.getKeyLength());
      } else {
        logEntry.truncate(entryOffset);
      }
    }
  }

  /**
   * Applies the resolved entries of {@code request}, which have no operation id, and logs them as
   * one entry. It throws {@code UNAVAILABLE} only before the first. Any later failure stops the
   * host, because its memtable then has rows that its log lacks.
   */
  void applyAtomically(Region region, TableSchema schema, WriteRequest request) {
    ReadContext context = host.engine().createReadContext();
    resolvedEntry.reset(request.entries(), 0, request.length());
    while (resolvedEntry.advance()) {
      admitEntry(resolvedEntry.getLength(), context);
    }
    long lsn = host.log().getLastLsn() + 1;
    try {
      beginBatch(request.tableId());
      logEntry.writeBytes(request.entries(), 0, request.length());
      resolvedEntry.reset(logEntry.getArray(), LogEntry.HEADER_BYTES, request.length());
      while (resolvedEntry.advance()) {
        region.getStore().applyOnce(resolvedEntry, lsn, schema, context);
        region.recordWrite(lsn, resolvedEntry);
      }
      endBatch();
    } catch (RuntimeException | Error failure) {
      host.log().abort();
      throw failure;
    }
  }

  /**
   * Applies the limits of the process to a large row entry. Throws {@link WouldBlockException} or
   * {@code UNAVAILABLE} beyond them.
   */
  void admitEntry(int entryBytes, ReadContext context) {
    if (entryBytes > LargeRowMemory.MAX_SMALL_ROW_BYTES
        && host.processBudgets().largeRows.hasMemtableExcess(host.engine())) {
      throw new StoreException(ErrorCode.UNAVAILABLE, OverloadCause.MEMTABLE_MEMORY.getMessage());
    }
    checkDiskSpace(entryBytes, /* fileCount= */ 1);
    context.reserveRowMemory(entryBytes);
  }

  private void checkDiskSpace(int entryBytes, int fileCount) {
    if (entryBytes > LargeRowMemory.MAX_SMALL_ROW_BYTES
        && (host.processBudgets().largeRows.hasSuspendedRequest()
            || !admission.hasSpaceForEntry(entryBytes, fileCount))) {
      throw new StoreException(ErrorCode.UNAVAILABLE, OverloadCause.DISK_FULL.getMessage());
    }
  }

  private void markAsChange(int entryOffset, TableSchema schema) {
    resolvedEntry.reset(logEntry.getArray(), entryOffset, logEntry.getLength() - entryOffset);
    if (resolvedEntry.advance() && resolvedEntry.getMutationsLength() > 0) {
      ChangeHeaders.insertHeader(
          logEntry,
          resolvedEntry,
          host.timestamps().assignPosition(schema.getTableId()),
          schema.getChangeStreamId());
    }
  }

  boolean wasEntryCostly() {
    return resolver.wasEntryCostly();
  }

  int getBatchBytes() {
    return logEntry.getLength();
  }

  /**
   * Logs what the batch has applied. It must follow every {@link #beginBatch}, also after an
   * exception.
   */
  void endBatch() {
    if (logEntry.getLength() > LogEntry.HEADER_BYTES) {
      LogEntry.finish(logEntry, host.timestamps().getLastTimestampMicros(batchTableId));
      host.appendLogEntry(
          requireNonNull(host.regions().findActiveMemtable(batchTableId)),
          logEntry.getArray(),
          logEntry.getLength());
    }
    if (logEntry.getArray().length > RETAINED_BUFFER_BYTES) {
      releaseIdleBuffer();
    }
  }

  private void releaseIdleBuffer() {
    long nowNanos = host.environment().getEventLoop().getMonotonicNanos();
    if (logEntry.getLength() > RETAINED_BUFFER_BYTES) {
      lastLargeEntryNanos = nowNanos;
    }
    if (logEntry.getArray().length > host.getShardLimitBytes(MAX_REUSED_BUFFER_BYTES)
        || nowNanos - lastLargeEntryNanos > BUFFER_IDLE_TIMEOUT.toNanos()) {
      logEntry = new ByteWriter(0);
      // Their cursors would keep the buffer reachable.
      resolver = new MutationResolver(host);
      resolvedEntry = new RowEntryCursor();
    }
  }

  /**
   * Returns {@code response} once all that has been applied, duplicates' originals too, is durable.
   */
  <T> CompletableFuture<T> respondWhenDurable(T response) {
    return host.log()
        .awaitDurable(host.log().getLastLsn())
        .handle(
            (_, failure) -> {
              if (failure != null) {
                throw new StoreException(
                    ErrorCode.OUTCOME_UNKNOWN, "the server was fenced during the write");
              }
              return response;
            });
  }

  /** Returns {@code response}, whose error may depend on a row's content, as a read would. */
  <T> CompletableFuture<T> respondAsRead(T response) {
    return Futures.awaitEnd(host.log().awaitReadBarrier())
        .thenCompose(_ -> respondWhenDurable(response));
  }
}
