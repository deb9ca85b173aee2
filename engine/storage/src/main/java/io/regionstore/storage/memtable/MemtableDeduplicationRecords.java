package io.regionstore.storage.memtable;

import static java.util.Objects.requireNonNull;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.CompletedOperations;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.storage.read.RequestContext;
import io.regionstore.storage.read.SourceCursor;
import io.regionstore.storage.read.ValueSink;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.DeduplicationKeys;
import io.regionstore.storage.row.KeyBounds;
import io.regionstore.storage.row.Slice;
import java.util.HashMap;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.PriorityQueue;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The deduplication records of one memtable, by {@link DeduplicationKeys deduplication key}, in an
 * arena of their own.
 *
 * <pre>
 * record = result:8 length:4 deduplicationKey
 * result = lsn:8 length:4 bytes
 * </pre>
 *
 * <p>A record is in its client's {@link ClientOperations}, or in a tree if it arrived out of order.
 */
public final class MemtableDeduplicationRecords {
  private static final int RESULT_OFFSET = 8;

  private static final int KEY_OFFSET = 8;

  // Estimates of the heap that a client, and each of its appended operations, take.
  private static final int CLIENT_BYTES = 192;
  private static final int APPENDED_OPERATION_BYTES = 24;

  /** The next record of a sorted sequence, and the rest of it. */
  private record RunHead(Slice key, long record, PrimitiveIterator.OfLong laterRecords) {}

  private final Arena arena;
  private final ArenaTree tree;
  private final Map<Long, ClientOperations> operationsByClientId = new HashMap<>();
  private long appendedCount;
  private long maxOperationTimeNanos = Long.MIN_VALUE;

  /** Shared by the jobs that flush the memtable. Guarded by this object's monitor. */
  private long @Nullable [] uncompletedRecords;

  // Scratch state of the thread that fills the memtable.
  private final ByteWriter keyBuffer = new ByteWriter(0);
  private final Slice entryKey = new Slice();
  private final Slice entryResult = new Slice();
  private long lastClientId = RowEntryCursor.NO_CLIENT_ID;
  private ClientOperations lastClient = new ClientOperations();

  MemtableDeduplicationRecords(ChunkPool pool) {
    arena = new Arena(pool);
    tree = new ArenaTree(arena);
  }

  /** Adds the deduplication record of the current entry, or returns false if it is present. */
  boolean addDeduplicationRecord(RowEntryCursor entry, long lsn) {
    long timeNanos = entry.getOperationTimeNanos();
    keyBuffer.truncate(0);
    entryKey.set(entry.getArray(), entry.getKeyOffset(), entry.getKeyLength());
    DeduplicationKeys.writeKey(keyBuffer, timeNanos, entry.getClientId(), entryKey);
    entryKey.set(keyBuffer.getArray(), 0, keyBuffer.getLength());
    ClientOperations client = getOrCreateClient(entry.getClientId());
    boolean isInOrder = client.canAppend(timeNanos);
    if (!isInOrder
        && (findAppendedRecord(client, entryKey) != Arena.NULL_ADDRESS
            || tree.prepareUpdate(entryKey) != Arena.NULL_ADDRESS)) {
      return false;
    }
    entryResult.set(entry.getArray(), entry.getResultOffset(), entry.getResultLength());
    long result = arena.allocateSlice(RESULT_OFFSET, entryResult);
    entryResult.set(Bytes.EMPTY, 0, 0); // It would keep the log entry reachable.
    arena.setLong(result, lsn);
    long record = arena.allocateSlice(KEY_OFFSET, entryKey);
    arena.setLong(record, result);
    if (isInOrder) {
      client.appendRecord(timeNanos, record);
      appendedCount++;
    } else {
      tree.commitUpdate(entryKey, record, 0);
    }
    maxOperationTimeNanos = Math.max(maxOperationTimeNanos, timeNanos);
    return true;
  }

  void markOperationsCompleted(CompletedOperations completed) {
    ClientOperations client = operationsByClientId.get(completed.getClientId());
    if (client != null) {
      client.markCompleted(completed);
    }
  }

  /**
   * Returns whether no retry can need the record of this memtable with {@code deduplicationKey}.
   */
  public boolean isCompleted(Slice deduplicationKey) {
    return requireNonNull(findClient(deduplicationKey))
        .isCompleted(DeduplicationKeys.getOperationTimeNanos(deduplicationKey));
  }

  /** Returns the result in the deduplication record, or null if there is none. */
  public byte @Nullable [] findResult(byte[] deduplicationKey, RequestContext context) {
    long record = findRecord(Slice.wrap(deduplicationKey));
    if (record == Arena.NULL_ADDRESS) {
      return null;
    }
    long resultAddress = arena.getLong(record);
    context.observeLsn(arena.getLong(resultAddress));
    var result = new Slice();
    arena.readSlice(resultAddress + RESULT_OFFSET, result);
    context.reserveRowMemory(result.getLength());
    return result.toByteArray();
  }

  /** Returns the newest operation time, or {@link Long#MIN_VALUE}. */
  public long getMaxOperationTimeNanos() {
    return maxOperationTimeNanos;
  }

  boolean isEmpty() {
    return appendedCount == 0 && tree.isEmpty();
  }

  long getSizeBytes() {
    return arena.getSizeBytes()
        + (long) CLIENT_BYTES * operationsByClientId.size()
        + APPENDED_OPERATION_BYTES * appendedCount;
  }

  /** A compaction may keep a released memtable reachable. */
  synchronized void freeMemory() {
    arena.freeAllChunks();
    operationsByClientId.clear();
    lastClient = new ClientOperations();
    uncompletedRecords = null;
  }

  /**
   * Returns the deduplication records that a retry may still need. The memtable is no longer
   * written.
   */
  public SourceCursor openUncompleted() {
    long[] records = getUncompletedRecords();
    return new SourceCursor() {
      private int index = -1;

      @Override
      public Step advance() {
        if (++index >= records.length) {
          return Step.END;
        }
        arena.readSlice(records[index] + KEY_OFFSET, key);
        return Step.ENTRY;
      }

      @Override
      public void emitValues(ValueSink sink) {
        arena.readSlice(arena.getLong(records[index]) + RESULT_OFFSET, value);
        sink.addOlderValue(value, null);
      }
    };
  }

  private synchronized long[] getUncompletedRecords() {
    if (uncompletedRecords == null) {
      var heads = new PriorityQueue<RunHead>((left, right) -> left.key.compareTo(right.key));
      addRunHead(heads, streamUncompletedTreeRecords().iterator());
      for (ClientOperations client : operationsByClientId.values()) {
        addRunHead(heads, client.streamUncompletedRecords().iterator());
      }
      LongStream.Builder records = LongStream.builder();
      for (RunHead head = heads.poll(); head != null; head = heads.poll()) {
        records.add(head.record);
        addRunHead(heads, head.laterRecords);
      }
      uncompletedRecords = records.build().toArray();
    }
    return uncompletedRecords;
  }

  private void addRunHead(PriorityQueue<RunHead> heads, PrimitiveIterator.OfLong records) {
    if (records.hasNext()) {
      long record = records.nextLong();
      heads.add(new RunHead(readKey(record), record, records));
    }
  }

  private LongStream streamUncompletedTreeRecords() {
    LongStream.Builder records = LongStream.builder();
    for (var position = tree.openPosition(KeyBounds.ALL, /* isReverse= */ false);
        position.advance(); ) {
      if (!isCompleted(readKey(position.getValue(0)))) {
        records.add(position.getValue(0));
      }
    }
    return records.build();
  }

  private ClientOperations getOrCreateClient(long clientId) {
    if (clientId != lastClientId) {
      lastClient = operationsByClientId.computeIfAbsent(clientId, _ -> new ClientOperations());
      lastClientId = clientId;
    }
    return lastClient;
  }

  private @Nullable ClientOperations findClient(Slice key) {
    return operationsByClientId.get(DeduplicationKeys.getClientId(key));
  }

  private long findRecord(Slice key) {
    ClientOperations client = findClient(key);
    long record = client == null ? Arena.NULL_ADDRESS : findAppendedRecord(client, key);
    return record != Arena.NULL_ADDRESS ? record : tree.findValue(key);
  }

  /** The same operation id may have been used for another row. */
  private long findAppendedRecord(ClientOperations client, Slice key) {
    long record = client.findRecord(DeduplicationKeys.getOperationTimeNanos(key));
    return record != Arena.NULL_ADDRESS && readKey(record).compareTo(key) == 0
        ? record
        : Arena.NULL_ADDRESS;
  }

  private Slice readKey(long record) {
    var key = new Slice();
    arena.readSlice(record + KEY_OFFSET, key);
    return key;
  }
}
