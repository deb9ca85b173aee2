package io.regionstore.storage.memtable;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.CompletedOperations;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.storage.read.RequestContext;
import io.regionstore.storage.read.SourceCursor;
import io.regionstore.storage.read.ValueSink;
import io.regionstore.storage.row.DeduplicationKeys;
import io.regionstore.storage.row.KeyBounds;
import io.regionstore.storage.row.Slice;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The deduplication records of one memtable, by {@link DeduplicationKeys deduplication key}, in an
 * arena of their own.
 *
 * <pre>
 * record = lsn:8 length:4 result
 * </pre>
 */
public final class MemtableDeduplicationRecords {
  private static final int RESULT_OFFSET = 8;

  /** An estimate of the heap that an entry of {@link #completedByClientId} takes. */
  private static final int COMPLETED_RANGE_BYTES = 128;

  private final Arena arena;
  private final ArenaTree tree;
  private final Map<Long, CompletedOperations> completedByClientId = new HashMap<>();
  private long maxOperationTimeNanos = Long.MIN_VALUE;

  /** Shared by the jobs that flush the memtable. Guarded by this object's monitor. */
  private long @Nullable [] uncompletedAddresses;

  // Scratch state of the thread that fills the memtable.
  private final ByteWriter keyBuffer = new ByteWriter(0);
  private final Slice scratch = new Slice();

  MemtableDeduplicationRecords(ChunkPool pool) {
    arena = new Arena(pool);
    tree = new ArenaTree(arena);
  }

  /** Adds the deduplication record of the current entry, or returns false if it is present. */
  boolean addDeduplicationRecord(RowEntryCursor entry, long lsn) {
    keyBuffer.truncate(0);
    scratch.set(entry.getArray(), entry.getKeyOffset(), entry.getKeyLength());
    DeduplicationKeys.writeKey(
        keyBuffer, entry.getOperationTimeNanos(), entry.getClientId(), scratch);
    scratch.set(keyBuffer.getArray(), 0, keyBuffer.getLength());
    if (tree.prepareUpdate(scratch) != Arena.NULL_ADDRESS) {
      return false;
    }
    scratch.set(entry.getArray(), entry.getResultOffset(), entry.getResultLength());
    long record = arena.allocateSlice(RESULT_OFFSET, scratch);
    arena.setLong(record, lsn);
    scratch.set(keyBuffer.getArray(), 0, keyBuffer.getLength());
    tree.commitUpdate(scratch, record, 0);
    maxOperationTimeNanos = Math.max(maxOperationTimeNanos, entry.getOperationTimeNanos());
    return true;
  }

  void markOperationsCompleted(CompletedOperations completed) {
    completedByClientId.put(completed.getClientId(), completed);
  }

  /** Returns the result in the deduplication record, or null if there is none. */
  public byte @Nullable [] findResult(byte[] deduplicationKey, RequestContext context) {
    long record = tree.findValue(Slice.wrap(deduplicationKey));
    if (record == Arena.NULL_ADDRESS) {
      return null;
    }
    context.observeLsn(arena.getLong(record));
    var result = new Slice();
    arena.readSlice(record + RESULT_OFFSET, result);
    return result.toByteArray();
  }

  /** Returns the newest operation time, or {@link Long#MIN_VALUE}. */
  public long getMaxOperationTimeNanos() {
    return maxOperationTimeNanos;
  }

  boolean isEmpty() {
    return tree.isEmpty();
  }

  long getSizeBytes() {
    return arena.getSizeBytes() + (long) COMPLETED_RANGE_BYTES * completedByClientId.size();
  }

  void freeMemory() {
    arena.freeAllChunks();
  }

  /**
   * Returns the deduplication records that a retry may still need. The memtable is no longer
   * written.
   */
  public SourceCursor openUncompleted() {
    long[] addresses = getUncompletedAddresses();
    return new SourceCursor() {
      private int index = -2;

      @Override
      public Step advance() {
        if ((index += 2) >= addresses.length) {
          return Step.END;
        }
        arena.readSlice(addresses[index], key);
        return Step.ENTRY;
      }

      @Override
      public void emitValues(ValueSink sink) {
        arena.readSlice(addresses[index + 1] + RESULT_OFFSET, value);
        sink.addOlderValue(value, null);
      }
    };
  }

  /** Returns the addresses of each uncompleted deduplication record's key and record. */
  private synchronized long[] getUncompletedAddresses() {
    if (uncompletedAddresses == null) {
      LongStream.Builder addresses = LongStream.builder();
      var key = new Slice();
      for (var position = tree.openPosition(KeyBounds.ALL, /* isReverse= */ false);
          position.advance(); ) {
        arena.readSlice(position.getKeyAddress(0), key);
        if (!isCompleted(key)) {
          addresses.add(position.getKeyAddress(0)).add(position.getValue(0));
        }
      }
      uncompletedAddresses = addresses.build().toArray();
    }
    return uncompletedAddresses;
  }

  private boolean isCompleted(Slice deduplicationKey) {
    CompletedOperations completed =
        completedByClientId.get(DeduplicationKeys.getClientId(deduplicationKey));
    long timeNanos = DeduplicationKeys.getOperationTimeNanos(deduplicationKey);
    return completed != null
        && timeNanos >= completed.getFirstTimeNanos()
        && timeNanos <= completed.getLastTimeNanos();
  }
}
