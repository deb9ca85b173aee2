package io.regionstore.storage.file;

import io.regionstore.protocol.ByteReader;
import io.regionstore.runtime.ArrayScope;
import io.regionstore.storage.cache.Cacheable;
import io.regionstore.storage.columnar.ColumnarBlock;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.CellIndex;
import io.regionstore.storage.row.KeyBounds;
import io.regionstore.storage.row.PlainCells;
import io.regionstore.storage.row.Slice;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The content of a data or index block: entries in key order, with random access.
 *
 * <pre>
 * content = (key value)*     each a varint length and that many bytes
 * </pre>
 *
 * <p>An index entry has the last key of what it points to, and {@link BlockHandle}s as its value.
 */
public final class SortedBlock implements Cacheable {
  private static final int CACHE_LINE_BYTES = 64;
  private static final int MAX_TOUCHED_BYTES = 12 << 10;
  private static final int MIN_INDEXED_DELTA_BYTES = 4 << 10;

  private final byte[] content;

  /** The offset of each entry, and then the length of the content. */
  private final int[] entryOffsets;

  /**
   * For each key, the 8 bytes after the prefix that all keys share, padded with zeros. A search
   * compares these, which lie in a few cache lines, and reads a key only if its head is equal.
   */
  private final long[] keyHeads;

  private final int entryCount;

  /** A copy, which lies beside the heads in memory. */
  private final byte[] prefix;

  /** A block ends once it is full, so only its last value can be much larger than a block. */
  private @Nullable CellIndex lastCellIndex;

  private @Nullable PlainCells plainCells;

  private final @Nullable ColumnarRows columnarRows;

  private boolean isDecodedFromColumns;

  SortedBlock(byte[] content, int[] entryOffsets, @Nullable ColumnarRows columnarRows) {
    this.columnarRows = columnarRows;
    this.content = content;
    this.entryOffsets = entryOffsets;
    entryCount = entryOffsets.length - 1;
    keyHeads = new long[entryCount];
    Slice key = hasEntry(0) ? getKey(0) : new Slice();
    int prefixLength = hasEntry(0) ? key.getCommonPrefixLength(getKey(entryCount - 1)) : 0;
    prefix = Arrays.copyOfRange(key.getArray(), key.getOffset(), key.getOffset() + prefixLength);
    for (int index = 0; index < entryCount; index++) {
      readKey(index, key);
      keyHeads[index] =
          Bytes.getPaddedLong(content, key.getOffset() + prefixLength, key.getEndOffset());
    }
  }

  static SortedBlock decode(byte[] content) {
    return decode(content, content.length);
  }

  /** Decodes the first {@code length} bytes of {@code content}. */
  static SortedBlock decode(byte[] content, int length) {
    var reader = new ByteReader();
    reader.reset(content, 0, length);
    int[] entryOffsets = new int[32];
    int entryCount = 0;
    while (reader.hasRemaining()) {
      reader.skipBytes(reader.readVarint());
      reader.skipBytes(reader.readVarint());
      if (++entryCount == entryOffsets.length) {
        entryOffsets = Arrays.copyOf(entryOffsets, 4 * entryCount);
      }
      entryOffsets[entryCount] = reader.getPosition();
    }
    return new SortedBlock(content, Arrays.copyOf(entryOffsets, entryCount + 1), null);
  }

  /** Returns an equal block that has an array of its own, with all values decoded. */
  public SortedBlock copyBlock() {
    if (columnarRows == null) {
      return new SortedBlock(Arrays.copyOf(content, getContentLength()), entryOffsets, null);
    }
    SortedBlock copy = columnarRows.decodeRows(0, entryCount, null, ArrayScope.UNPOOLED);
    copy.isDecodedFromColumns = true;
    return copy;
  }

  /** Returns whether this is the {@link #copyBlock copy} of a columnar block. */
  public boolean isDecodedFromColumns() {
    return isDecodedFromColumns;
  }

  /** Applies {@code decoder} to the columns. Returns null unless {@link #isColumnar}. */
  public <T> @Nullable T decodeColumns(Function<ColumnarBlock, @Nullable T> decoder) {
    return columnarRows == null ? null : columnarRows.decodeColumns(decoder);
  }

  /** Returns whether the entries have only keys, and their values are decoded on demand. */
  public boolean isColumnar() {
    return columnarRows != null;
  }

  @Nullable ColumnarRows getColumnarRows() {
    return columnarRows;
  }

  int getContentLength() {
    return entryOffsets[entryCount];
  }

  /** The array of a data block may be longer than its entries. */
  public byte[] getContent() {
    return content;
  }

  public int getEntryCount() {
    return entryCount;
  }

  /** Returns the content's length if {@code index} is the entry count. */
  public int getEntryOffset(int index) {
    return entryOffsets[index];
  }

  boolean hasEntry(int index) {
    return index >= 0 && index < getEntryCount();
  }

  void readKey(int index, Slice target) {
    target.readField(content, entryOffsets[index]);
  }

  public Slice getKey(int index) {
    var key = new Slice();
    readKey(index, key);
    return key;
  }

  void readValue(int index, Slice target) {
    readKey(index, target);
    target.readField(content, target.getEndOffset());
  }

  /** Returns one of the handles in the value of an index entry. */
  public BlockHandle getHandle(int index, int handleIndex) {
    var value = new Slice();
    readValue(index, value);
    return BlockHandle.decode(content, value.getOffset() + handleIndex * BlockHandle.ENCODED_BYTES);
  }

  /** Returns all handles in the value of an index entry. */
  public List<BlockHandle> listHandles(int index) {
    var value = new Slice();
    readValue(index, value);
    return IntStream.range(0, value.getLength() / BlockHandle.ENCODED_BYTES)
        .mapToObj(handleIndex -> getHandle(index, handleIndex))
        .toList();
  }

  /** Returns the cell index of a large delta. Call it on the event loop. */
  @Nullable CellIndex findCellIndex(int index) {
    if (index != getEntryCount() - 1
        || getContentLength() - entryOffsets[index] < MIN_INDEXED_DELTA_BYTES) {
      return null;
    }
    if (lastCellIndex == null) {
      lastCellIndex = new CellIndex();
    }
    return lastCellIndex;
  }

  /** Describes all rows of a data block. Call it on the event loop once the block is shared. */
  PlainCells describeRows() {
    if (plainCells == null) {
      var inspector = new PlainCells.Inspector();
      var delta = new Slice();
      readValue(0, delta);
      PlainCells description = inspector.inspectDelta(delta);
      for (int index = 1; index < entryCount; index++) {
        readValue(index, delta);
        description = description.combineWith(inspector.inspectDelta(delta));
      }
      plainCells = description;
    }
    return plainCells;
  }

  /** Returns whether {@link #describeRows} has found that a scan need not parse the rows. */
  boolean isKnownPlain() {
    return plainCells != null && plainCells.isPlain();
  }

  /**
   * Loads the cache lines of the entries between two indexes, so that their misses overlap. The
   * caller stores the result, which keeps the compiler from removing the loads.
   */
  int touchEntries(int firstIndex, int lastIndex) {
    int startOffset = entryOffsets[Math.clamp(Math.min(firstIndex, lastIndex), 0, entryCount)];
    int endOffset = entryOffsets[Math.clamp(Math.max(firstIndex, lastIndex) + 1L, 0, entryCount)];
    int length = Math.min(endOffset - startOffset, MAX_TOUCHED_BYTES);
    int sum = 0;
    for (int offset = startOffset; offset < startOffset + length; offset += CACHE_LINE_BYTES) {
      sum += content[offset];
    }
    return sum;
  }

  /** Returns the index of the first entry at or above {@code key}, or the entry count. */
  public int findCeilingIndex(byte[] key) {
    return findCeilingIndex(Slice.wrap(key));
  }

  int findCeilingIndex(Slice key) {
    int prefixOrder =
        Bytes.compareRanges(
            prefix,
            0,
            prefix.length,
            key.getArray(),
            key.getOffset(),
            Math.min(prefix.length, key.getLength()));
    if (prefixOrder != 0) {
      return prefixOrder > 0 ? 0 : entryCount;
    }
    long head =
        Bytes.getPaddedLong(key.getArray(), key.getOffset() + prefix.length, key.getEndOffset());
    int low = 0;
    int high = getEntryCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = Long.compareUnsigned(keyHeads[middle], head);
      if (order < 0 || (order == 0 && getKey(middle).compareTo(key) < 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the index of the first entry that is not below the end of {@code bounds}. */
  public int findEndIndex(KeyBounds bounds) {
    return bounds.hasEnd() ? findCeilingIndex(bounds.end()) : getEntryCount();
  }

  @Override
  public long getSizeBytes() {
    int decodedLength = columnarRows == null ? getContentLength() : columnarRows.contentLength();
    return decodedLength + (long) (Integer.BYTES + Long.BYTES) * entryCount;
  }
}
