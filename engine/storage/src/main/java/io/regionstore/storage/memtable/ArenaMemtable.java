package io.regionstore.storage.memtable;

import static io.regionstore.storage.memtable.Arena.NULL_ADDRESS;

import io.regionstore.protocol.CompletedOperations;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.TableSchema;
import io.regionstore.storage.LargeRowMemory;
import io.regionstore.storage.Memtable;
import io.regionstore.storage.read.RequestContext;
import io.regionstore.storage.read.SourceCursor;
import io.regionstore.storage.read.SourceQuery;
import io.regionstore.storage.read.ValueSink;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.Canonicalizer;
import io.regionstore.storage.row.CellFilter;
import io.regionstore.storage.row.CellIndex;
import io.regionstore.storage.row.ChangeHeaders;
import io.regionstore.storage.row.DeltaMerger;
import io.regionstore.storage.row.DeltaReader;
import io.regionstore.storage.row.KeyBounds;
import io.regionstore.storage.row.RetentionVersions;
import io.regionstore.storage.row.Slice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A memtable: a tree of rows by key, and their {@link MemtableDeduplicationRecords deduplication
 * records}.
 *
 * <pre>
 * record = olderRecord:8 lsn:8 unmergedCount:4 length:4 bytes
 * </pre>
 *
 * <p>A row is a chain of records, newest first, that each hold a delta. Every few writes, the
 * newest records are merged with the older ones of similar size, so the length of a chain and the
 * copies of a cell are both logarithmic. A large record is freed by the write that overwrites its
 * cells.
 */
public final class ArenaMemtable implements Memtable {
  private static final int LSN_OFFSET = 8;
  private static final int UNMERGED_COUNT_OFFSET = 16;
  private static final int HEADER_BYTES = 20;
  private static final int MAX_UNMERGED_COUNT = 8;
  private static final int MAX_PREFETCH_COUNT = TreeNodes.CAPACITY;
  private static final int PREFETCH_BYTES = 512;

  /** A smaller delta is added to a row without measuring the row's chain. */
  private static final int MAX_UNMEASURED_BYTES = 4 << 10;

  /** Bounds the time that one write spends on merging. */
  private static final int MAX_MERGE_BYTES = 1 << 20;

  /** The periodic merge cannot take all unmerged deltas if they are larger than this. */
  private static final int MAX_LAZILY_FREED_BYTES = MAX_MERGE_BYTES / MAX_UNMERGED_COUNT;

  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private final ChunkPool pool;
  private final Arena arena;

  private final ArenaTree rows;
  private final MemtableChanges changes;
  private final MemtableDeduplicationRecords deduplicationRecords;

  /** The indexes of large deltas by record address, created by reads on the event loop. */
  private final Map<Long, CellIndex> cellIndexes = new HashMap<>();

  private long tableId;
  private long sharedBytes;
  private long maxChainBytes;
  private long minTimestampMicros = Long.MAX_VALUE;
  private long maxExplicitTimestampMicros;
  private int minRetentionVersion = Integer.MAX_VALUE;

  // Scratch state of the thread that fills the memtable.
  private final Canonicalizer canonicalizer = new Canonicalizer();
  private final Slice entryKey = new Slice();
  private final Slice entryValue = new Slice();
  private long lastCreatedRecord = NULL_ADDRESS;
  private final MutationCursor entryMutation = new MutationCursor();

  public ArenaMemtable(ChunkPool pool) {
    this.pool = pool;
    arena = new Arena(pool);
    rows = new ArenaTree(arena);
    changes = new MemtableChanges(arena);
    deduplicationRecords = new MemtableDeduplicationRecords(pool);
  }

  @Override
  public void addRecoveredEntry(RowEntryCursor entry, TableSchema schema) {
    addEntry(entry, 0, schema);
  }

  /** Adds the current entry, or returns false if this memtable has its deduplication record. */
  public boolean addEntry(RowEntryCursor entry, long lsn, TableSchema schema) {
    checkHeld(referenceCount.get());
    if (entry.getClientId() != RowEntryCursor.NO_CLIENT_ID
        && !deduplicationRecords.addDeduplicationRecord(entry, lsn)) {
      return false;
    }
    if (entry.getMutationsLength() > 0) {
      tableId = schema.getTableId();
      entryKey.set(entry.getArray(), entry.getKeyOffset(), entry.getKeyLength());
      entryValue.set(entry.getArray(), entry.getMutationsOffset(), entry.getMutationsLength());
      boolean isChange = ChangeHeaders.hasHeader(entry);
      if (isChange) {
        entryValue.set(
            entry.getArray(),
            entry.getMutationsOffset() + ChangeHeaders.HEADER_BYTES,
            entry.getMutationsLength() - ChangeHeaders.HEADER_BYTES);
      }
      minRetentionVersion =
          Math.min(minRetentionVersion, RetentionVersions.getEarliest(entryValue));
      // The result of a condition has one byte.
      updateTimestampBounds(entryValue, /* mayBeExplicit= */ entry.getResultLength() <= 1);
      addDelta(entryKey, canonicalizer.canonicalize(entryValue), lsn, schema);
      if (isChange) {
        changes.addChange(entry, storeChangeMutations(entryValue));
      }
      if (entry.getArray().length > LargeRowMemory.MAX_SMALL_ROW_BYTES) {
        clearScratchState();
      }
    }
    return true;
  }

  @Override
  public boolean hasRowIn(KeyRange range) {
    return hasRowIn(KeyBounds.of(range));
  }

  public boolean hasRowIn(KeyBounds bounds) {
    return openRows(SourceQuery.forFirstRows(bounds), null).advance() == SourceCursor.Step.ENTRY;
  }

  @Override
  public void markOperationsCompleted(CompletedOperations completed) {
    deduplicationRecords.markOperationsCompleted(completed);
  }

  @Override
  public long getMaxChangePosition() {
    return changes.getMaxPosition();
  }

  public MemtableChanges getChanges() {
    return changes;
  }

  public MemtableDeduplicationRecords getDeduplicationRecords() {
    return deduplicationRecords;
  }

  /** Returns the earliest of the {@link RetentionVersions} in which its rows were written. */
  public int getMinRetentionVersion() {
    return minRetentionVersion;
  }

  /** Returns an upper bound on the bytes of the deltas of any one row. */
  public long getMaxRowBytes() {
    return maxChainBytes + MAX_UNMERGED_COUNT * MAX_UNMEASURED_BYTES;
  }

  /**
   * Returns the highest timestamp of the cells that were ever added, or 0. It omits increments and
   * appends, whose timestamps are assigned or those of stored cells.
   */
  public long getMaxExplicitTimestampMicros() {
    return maxExplicitTimestampMicros;
  }

  /** Returns the lowest timestamp of the cells that were ever added, or {@code Long.MAX_VALUE}. */
  public long getMinTimestampMicros() {
    return minTimestampMicros;
  }

  public long getTableId() {
    return tableId;
  }

  /** Returns the tree of rows, whose weights are the sizes of keys and deltas. */
  public ArenaTree getRows() {
    return rows;
  }

  /** Returns a cursor that reports the LSNs of its rows to {@code context}, if there is one. */
  public SourceCursor openRows(SourceQuery query, @Nullable RequestContext context) {
    return new Cursor(query, context);
  }

  @Override
  public void prefetchKeys(RowEntryCursor entries, int maxCount) {
    var keys = new ArrayList<Slice>(maxCount);
    while (keys.size() < maxCount && entries.advance()) {
      var key = new Slice();
      key.set(entries.getArray(), entries.getKeyOffset(), entries.getKeyLength());
      keys.add(key);
    }
    rows.prefetchLeaves(keys);
  }

  @Override
  public boolean isEmpty() {
    return rows.isEmpty() && deduplicationRecords.isEmpty();
  }

  @Override
  public long getSizeBytes() {
    return arena.getSizeBytes() + deduplicationRecords.getSizeBytes();
  }

  @Override
  public void retain() {
    checkHeld(referenceCount.getAndIncrement());
  }

  @Override
  public void release() {
    int previousCount = referenceCount.getAndDecrement();
    checkHeld(previousCount);
    if (previousCount == 1) {
      arena.freeAllChunks();
      pool.addSharedBytes(-sharedBytes);
      deduplicationRecords.freeMemory();
    }
  }

  private static void checkHeld(int referenceCount) {
    if (referenceCount <= 0) {
      throw new IllegalStateException(
          "the memtable has been released: referenceCount=" + referenceCount);
    }
  }

  /** Shares the bytes of the record that was just created, unless a later write may free them. */
  private long storeChangeMutations(Slice mutations) {
    if (isLarge(mutations) || getBytes(lastCreatedRecord).compareTo(mutations) != 0) {
      return arena.allocateSlice(0, mutations);
    }
    sharedBytes += mutations.getLength();
    pool.addSharedBytes(mutations.getLength());
    return lastCreatedRecord + HEADER_BYTES;
  }

  private void updateTimestampBounds(Slice mutations, boolean mayBeExplicit) {
    entryMutation.reset(mutations.getArray(), mutations.getOffset(), mutations.getLength());
    while (entryMutation.advance()) {
      if (entryMutation.getType() == MutationType.SET_CELL) {
        minTimestampMicros = Math.min(minTimestampMicros, entryMutation.getTimestampMicros());
        if (mayBeExplicit) {
          maxExplicitTimestampMicros =
              Math.max(maxExplicitTimestampMicros, entryMutation.getTimestampMicros());
        }
      }
    }
  }

  /** The scratch state would keep the array of the last entry reachable as long as the memtable. */
  private void clearScratchState() {
    entryKey.set(Bytes.EMPTY, 0, 0);
    entryValue.set(Bytes.EMPTY, 0, 0);
    entryMutation.reset(Bytes.EMPTY, 0, 0);
    canonicalizer.clearCursors();
  }

  private void addDelta(Slice key, Slice delta, long lsn, TableSchema schema) {
    long newestRecord = rows.prepareUpdate(key);
    if (delta.getLength() > MAX_UNMEASURED_BYTES) {
      measureChain(delta, newestRecord);
    }
    if (newestRecord == NULL_ADDRESS) {
      rows.commitUpdate(
          key, createRecord(NULL_ADDRESS, lsn, 1, delta), key.getLength() + delta.getLength());
      return;
    }
    if (tryOverwriteRecord(key, delta, newestRecord, lsn, schema)) {
      return;
    }
    int unmergedCount = arena.getInt(newestRecord + UNMERGED_COUNT_OFFSET);
    if (unmergedCount + 1 < MAX_UNMERGED_COUNT) {
      rows.commitUpdate(
          key, createRecord(newestRecord, lsn, unmergedCount + 1, delta), delta.getLength());
    } else {
      mergeNewestRecords(key, delta, newestRecord, lsn, schema);
    }
  }

  /**
   * Adds {@code delta} if it overwrites all cells of a large {@code newestRecord}, of which only
   * deletes then remain. The work is proportional to the size of {@code delta}.
   */
  private boolean tryOverwriteRecord(
      Slice key, Slice delta, long newestRecord, long lsn, TableSchema schema) {
    if (delta.getLength() <= MAX_LAZILY_FREED_BYTES) {
      return false;
    }
    var merger = new DeltaMerger();
    merger.addOlderValue(delta, null);
    int freedBytes = 0;
    long keptRecord = newestRecord;
    // It also takes the deletes of earlier overwrites, so that the chain does not grow.
    for (; keptRecord != NULL_ADDRESS; keptRecord = arena.getLong(keptRecord)) {
      Slice olderDelta = getBytes(keptRecord);
      if (olderDelta.getLength() > 2L * delta.getLength() - freedBytes
          || (keptRecord != newestRecord && DeltaReader.containsCell(olderDelta))) {
        break;
      }
      merger.addOlderValue(olderDelta, null);
      freedBytes += olderDelta.getLength();
    }
    Slice deletes =
        freedBytes > MAX_LAZILY_FREED_BYTES
            ? merger.findReplacementDeletes(CellFilter.forVersionLimits(schema))
            : null;
    if (deletes == null) {
      return false;
    }
    int unmergedCount = arena.getInt(newestRecord + UNMERGED_COUNT_OFFSET);
    long olderRecord =
        deletes.getLength() == 0
            ? keptRecord
            : createRecord(keptRecord, lsn, unmergedCount, deletes);
    measureChain(delta, olderRecord);
    rows.commitUpdate(
        key,
        createRecord(olderRecord, lsn, unmergedCount, delta),
        delta.getLength() + deletes.getLength() - freedBytes);
    freeRecords(newestRecord, keptRecord);
    return true;
  }

  private void mergeNewestRecords(
      Slice key, Slice delta, long newestRecord, long lsn, TableSchema schema) {
    var merger = new DeltaMerger();
    merger.addOlderValue(delta, null);
    int inputBytes = delta.getLength();
    long keptRecord = newestRecord;
    while (keptRecord != NULL_ADDRESS) {
      Slice olderDelta = getBytes(keptRecord);
      boolean isUnmerged = arena.getInt(keptRecord + UNMERGED_COUNT_OFFSET) > 0;
      if (inputBytes + olderDelta.getLength() > MAX_MERGE_BYTES
          || (!isUnmerged && olderDelta.getLength() > inputBytes)) {
        break;
      }
      merger.addOlderValue(olderDelta, null);
      inputBytes += olderDelta.getLength();
      keptRecord = arena.getLong(keptRecord);
    }

    Slice mergedDelta = merger.mergeToDelta(CellFilter.forVersionLimits(schema));
    int addedWeight = mergedDelta.getLength() - (inputBytes - delta.getLength());
    measureChain(mergedDelta, keptRecord);
    rows.commitUpdate(key, createRecord(keptRecord, lsn, 0, mergedDelta), addedWeight);
    freeRecords(newestRecord, keptRecord);
  }

  private void measureChain(Slice newestDelta, long olderRecord) {
    long chainBytes = newestDelta.getLength();
    for (long record = olderRecord; record != NULL_ADDRESS; record = arena.getLong(record)) {
      chainBytes += arena.getInt(record + HEADER_BYTES);
    }
    maxChainBytes = Math.max(maxChainBytes, chainBytes);
  }

  private void freeRecords(long newestRecord, long keptRecord) {
    for (long record = newestRecord; record != keptRecord; ) {
      long olderRecord = arena.getLong(record);
      if (isLarge(getBytes(record))) {
        cellIndexes.remove(record);
        arena.freeDedicatedChunk(record);
      }
      record = olderRecord;
    }
  }

  private long createRecord(long olderRecord, long lsn, int unmergedCount, Slice bytes) {
    long record = arena.allocateSlice(HEADER_BYTES, bytes);
    arena.setLong(record, olderRecord);
    arena.setLong(record + LSN_OFFSET, lsn);
    arena.setInt(record + UNMERGED_COUNT_OFFSET, unmergedCount);
    lastCreatedRecord = record;
    return record;
  }

  private Slice getBytes(long record) {
    var bytes = new Slice();
    arena.readSlice(record + HEADER_BYTES, bytes);
    return bytes;
  }

  private static boolean isLarge(Slice delta) {
    return delta.getLength() > Arena.MAX_SHARED_ALLOCATION_BYTES;
  }

  private final class Cursor extends SourceCursor {
    private final ArenaTree.Position position;
    private final @Nullable RequestContext context;
    private int prefetchedCount;
    private int nextPrefetchCount;

    /** Keeps the compiler from removing the loads of {@link #prefetchEntries}. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSum;

    Cursor(SourceQuery query, @Nullable RequestContext context) {
      this.position = rows.openPosition(query.bounds(), query.isReverse());
      this.context = context;
      // A series' newest rows are here. Any other scan may take most of its rows from files.
      this.nextPrefetchCount =
          query.target() == SourceQuery.Target.SERIES
              ? Math.min(query.expectedRowCount(), MAX_PREFETCH_COUNT)
              : 1;
    }

    @Override
    public Step advance() {
      if (!position.advance()) {
        return Step.END;
      }
      if (--prefetchedCount < 0) {
        prefetchEntries();
      }
      arena.readSlice(position.getKeyAddress(0), key);
      return Step.ENTRY;
    }

    @Override
    public void emitValues(ValueSink sink) {
      long newestRecord = position.getValue(0);
      if (context != null) {
        context.observeLsn(arena.getLong(newestRecord + LSN_OFFSET));
      }
      for (long record = newestRecord; record != NULL_ADDRESS; record = arena.getLong(record)) {
        arena.readSlice(record + HEADER_BYTES, value);
        sink.addOlderValue(
            value,
            context != null && isLarge(value)
                ? cellIndexes.computeIfAbsent(record, _ -> new CellIndex())
                : null);
      }
    }

    /** Touches the next few entries, which lie far apart, so that their cache misses overlap. */
    private void prefetchEntries() {
      prefetchedCount = Math.min(position.getRemainingSlotCount(), nextPrefetchCount) - 1;
      nextPrefetchCount = Math.min(2 * nextPrefetchCount, MAX_PREFETCH_COUNT);
      // The first pass has few instructions per entry, so that the page walks of all overlap.
      int sum = 0;
      for (int distance = 0; distance <= prefetchedCount; distance++) {
        sum += arena.getInt(position.getKeyAddress(distance));
      }
      for (int distance = 0; distance <= prefetchedCount; distance++) {
        sum += arena.touchBytes(position.getValue(distance), PREFETCH_BYTES);
      }
      prefetchSum += sum;
    }
  }
}
