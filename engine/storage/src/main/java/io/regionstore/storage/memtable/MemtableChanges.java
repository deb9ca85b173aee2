package io.regionstore.storage.memtable;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.ChangeKeys;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.PackedChanges;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.RangeIndex;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.storage.read.SourceCursor;
import io.regionstore.storage.read.SourceCursor.Step;
import io.regionstore.storage.read.ValueSink;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.ChangeHeaders;
import io.regionstore.storage.row.Slice;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * The changes of one memtable, sorted by {@link ChangeKeys change key}. In a change file, each is a
 * row of one cell, whose timestamp is the stream id, whose qualifier is the source position of a
 * replicated change, and whose value is the change's mutations.
 *
 * <pre>
 * record = mutationsAddress:8 sourcePosition:8 streamId:4 length:4 changeKey
 * </pre>
 */
public final class MemtableChanges {
  public static final int FAMILY_ID = 1;
  private static final int SOURCE_POSITION_OFFSET = 8;
  private static final int STREAM_ID_OFFSET = 16;
  private static final int KEY_OFFSET = 20;
  private static final int INITIAL_CAPACITY = 16;

  private final Arena arena;
  private long[] records = new long[0];
  private int recordCount;
  private long maxPosition;

  MemtableChanges(Arena arena) {
    this.arena = arena;
  }

  /**
   * Adds the current entry, which has a {@link ChangeHeaders header}. {@code mutationsAddress} is
   * that of a slice of the arena that is never freed.
   */
  void addChange(RowEntryCursor entry, long mutationsAddress) {
    long position = ChangeHeaders.getPosition(entry);
    int keyLength = ChangeKeys.ROW_KEY_OFFSET + entry.getKeyLength();
    int keyOffset = KEY_OFFSET + Integer.BYTES;
    long record = arena.allocate(keyOffset + keyLength);
    arena.setLong(record, mutationsAddress);
    arena.setLong(record + SOURCE_POSITION_OFFSET, ChangeHeaders.getSourcePosition(entry));
    arena.setInt(record + STREAM_ID_OFFSET, ChangeHeaders.getStreamId(entry));
    arena.setInt(record + KEY_OFFSET, keyLength);
    arena.setLong(record + keyOffset, position);
    System.arraycopy(
        entry.getArray(),
        entry.getKeyOffset(),
        arena.getChunk(record),
        Arena.getOffset(record + keyOffset) + ChangeKeys.ROW_KEY_OFFSET,
        entry.getKeyLength());
    if (recordCount == records.length) {
      records = Arrays.copyOf(records, Math.max(INITIAL_CAPACITY, 2 * recordCount));
    }
    // Only a replay of several logs for several regions can add a lower position.
    int index = position > maxPosition ? recordCount : findIndex(readKey(record));
    System.arraycopy(records, index, records, index + 1, recordCount - index);
    records[index] = record;
    recordCount++;
    maxPosition = Math.max(maxPosition, position);
  }

  /** Returns the highest position, or 0 if there is no change. */
  public long getMaxPosition() {
    return maxPosition;
  }

  /**
   * Returns the changes from {@code firstChangeKey} on. The cursor is valid until the next write.
   */
  public Cursor openCursor(ByteString firstChangeKey) {
    return new Cursor(records, findIndex(Slice.wrap(firstChangeKey.toByteArray())), recordCount);
  }

  /**
   * Returns the changes of each of the disjoint, sorted {@code ranges} that has any. The memtable
   * is no longer written.
   */
  public Map<KeyRange, Cursor> partitionChanges(List<KeyRange> ranges) {
    record Partition(KeyRange range, LongStream.Builder records) {}
    List<Partition> partitions =
        ranges.stream().map(range -> new Partition(range, LongStream.builder())).toList();
    var partitionIndex = new RangeIndex<>(partitions, Partition::range);
    for (int index = 0; index < recordCount; index++) {
      Slice key = readKey(records[index]);
      Partition partition =
          partitionIndex.find(
              key.getArray(),
              key.getOffset() + ChangeKeys.ROW_KEY_OFFSET,
              key.getLength() - ChangeKeys.ROW_KEY_OFFSET);
      if (partition != null) {
        partition.records.add(records[index]);
      }
    }
    var cursors = new HashMap<KeyRange, Cursor>();
    for (Partition partition : partitions) {
      long[] selected = partition.records.build().toArray();
      if (selected.length > 0) {
        cursors.put(partition.range, new Cursor(selected, 0, selected.length));
      }
    }
    return cursors;
  }

  /** Returns the index of the first record at or above {@code changeKey}. */
  private int findIndex(Slice changeKey) {
    int lowIndex = 0;
    for (int highIndex = recordCount; lowIndex < highIndex; ) {
      int middleIndex = (lowIndex + highIndex) >>> 1;
      if (readKey(records[middleIndex]).compareTo(changeKey) < 0) {
        lowIndex = middleIndex + 1;
      } else {
        highIndex = middleIndex;
      }
    }
    return lowIndex;
  }

  private Slice readKey(long record) {
    var key = new Slice();
    arena.readSlice(record + KEY_OFFSET, key);
    return key;
  }

  /** Iterates over changes in key order. */
  public final class Cursor extends SourceCursor {
    private final long[] selectedRecords;
    private final int endIndex;
    private final ByteWriter delta = new ByteWriter(0);
    private int index;

    private Cursor(long[] selectedRecords, int startIndex, int endIndex) {
      this.selectedRecords = selectedRecords;
      this.endIndex = endIndex;
      index = startIndex - 1;
    }

    /** Returns the position of the next change, which exists. */
    public long getNextPosition() {
      return readPosition(index + 1);
    }

    public long getLastPosition() {
      return readPosition(endIndex - 1);
    }

    @Override
    public Step advance() {
      if (++index >= endIndex) {
        return Step.END;
      }
      arena.readSlice(selectedRecords[index] + KEY_OFFSET, key);
      return Step.ENTRY;
    }

    /** Returns a view that does not move with this cursor. */
    public Slice readMutations() {
      var mutations = new Slice();
      arena.readSlice(arena.getLong(selectedRecords[index]), mutations);
      return mutations;
    }

    public int getStreamId() {
      return arena.getInt(selectedRecords[index] + STREAM_ID_OFFSET);
    }

    public long getSourcePosition() {
      return arena.getLong(selectedRecords[index] + SOURCE_POSITION_OFFSET);
    }

    @Override
    public void emitValues(ValueSink sink) {
      Slice mutations = readMutations();
      byte[] qualifier = Bytes.EMPTY;
      if (getSourcePosition() != PackedChanges.NO_SOURCE_POSITION) {
        qualifier = new byte[Long.BYTES];
        Bytes.setLong(qualifier, 0, getSourcePosition());
      }
      delta.truncate(0);
      PackedMutations.writeSetCellHeader(
          delta, FAMILY_ID, qualifier, getStreamId(), mutations.getLength());
      delta.writeBytes(mutations.getArray(), mutations.getOffset(), mutations.getLength());
      value.set(delta.getArray(), 0, delta.getLength());
      sink.addOlderValue(value, null);
    }

    private long readPosition(int recordIndex) {
      return arena.getLong(selectedRecords[recordIndex] + KEY_OFFSET + Integer.BYTES);
    }
  }
}
