package io.regionstore.storage;

import io.regionstore.protocol.ByteReader;
import java.util.Arrays;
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
final class SortedBlock implements Cacheable {
  private static final int FIELDS_PER_ENTRY = 4;
  private static final int MIN_INDEXED_DELTA_BYTES = 4 << 10;

  private final byte[] content;

  /** For each entry, the offset and length of its key and of its value. */
  private final int[] fields;

  /** A block ends once it is full, so only its last value can be much larger than a block. */
  private @Nullable CellIndex lastCellIndex;

  private SortedBlock(byte[] content, int[] fields) {
    this.content = content;
    this.fields = fields;
  }

  static SortedBlock decode(byte[] content) {
    var reader = new ByteReader();
    reader.reset(content, 0, content.length);
    int[] fields = new int[32 * FIELDS_PER_ENTRY];
    int fieldCount = 0;
    while (reader.hasRemaining()) {
      if (fieldCount == fields.length) {
        fields = Arrays.copyOf(fields, 4 * fieldCount);
      }
      int length = reader.readVarint();
      fields[fieldCount++] = reader.skipBytes(length);
      fields[fieldCount++] = length;
    }
    return new SortedBlock(content, Arrays.copyOf(fields, fieldCount));
  }

  byte[] getContent() {
    return content;
  }

  int getEntryCount() {
    return fields.length / FIELDS_PER_ENTRY;
  }

  boolean hasEntry(int index) {
    return index >= 0 && index < getEntryCount();
  }

  void readKey(int index, Slice target) {
    target.set(content, fields[FIELDS_PER_ENTRY * index], fields[FIELDS_PER_ENTRY * index + 1]);
  }

  Slice getKey(int index) {
    var key = new Slice();
    readKey(index, key);
    return key;
  }

  void readValue(int index, Slice target) {
    target.set(content, fields[FIELDS_PER_ENTRY * index + 2], fields[FIELDS_PER_ENTRY * index + 3]);
  }

  /** Returns one of the handles in the value of an index entry. */
  BlockHandle getHandle(int index, int handleIndex) {
    return BlockHandle.decode(
        content, fields[FIELDS_PER_ENTRY * index + 2] + handleIndex * BlockHandle.ENCODED_BYTES);
  }

  /** Returns the cell index of a large delta. Call it on the event loop. */
  @Nullable CellIndex findCellIndex(int index) {
    if (index != getEntryCount() - 1 || fields[fields.length - 1] < MIN_INDEXED_DELTA_BYTES) {
      return null;
    }
    if (lastCellIndex == null) {
      lastCellIndex = new CellIndex();
    }
    return lastCellIndex;
  }

  /** Returns the index of the first entry at or above {@code key}, or the entry count. */
  int findCeilingIndex(byte[] key) {
    int low = 0;
    int high = getEntryCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getKey(middle).compareTo(key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the index of the first entry that is not below the end of {@code bounds}. */
  int findEndIndex(KeyBounds bounds) {
    return bounds.hasEnd() ? findCeilingIndex(bounds.end()) : getEntryCount();
  }

  @Override
  public long getSizeBytes() {
    return content.length + (long) Integer.BYTES * fields.length;
  }
}
