package io.regionstore.storage.file;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.runtime.compression.AdaptiveCompressor;
import io.regionstore.storage.row.Slice;
import java.util.ArrayList;
import java.util.List;

/** Writes the sorted entries of one section as data blocks, grouped into partitions. */
final class SectionWriter {
  /** An index entry holds a whole key, so longer keys enlarge blocks to keep the fan-out. */
  private static final int MAX_SHORT_KEY_BYTES = 128;

  private static final int MIN_KEYS_PER_DATA_BLOCK = 32;
  private static final int MIN_KEYS_PER_INDEX_BLOCK = 128;

  private final FileBuffer buffer;
  private final int blockBytes;
  private final List<BloomFilter.Builder> filters;
  private final AdaptiveCompressor blockCompressor = new AdaptiveCompressor();
  private final AdaptiveCompressor valueCompressor = new AdaptiveCompressor();
  private final ByteWriter dataBlock = new ByteWriter(0);
  private final ByteWriter partitionIndex = new ByteWriter(0);
  private final ByteWriter sectionIndex = new ByteWriter(0);
  private final Slice lastKey = new Slice();
  private long entryCount;
  private long blockCount;

  /** Creates a writer that ends each partition with the present content of {@code filters}. */
  SectionWriter(FileBuffer buffer, int blockBytes, List<BloomFilter.Builder> filters) {
    this.buffer = buffer;
    this.blockBytes = blockBytes;
    this.filters = filters;
  }

  /** Returns whether {@code value} must be added with {@link #addExternalEntry}. */
  boolean isExternal(Slice value) {
    return value.getLength() > ExternalValue.getMaxInlineBytes(blockBytes)
        || ExternalValue.isPointer(value);
  }

  /** The pointer ends its data block, so that block offsets still tell the size of a key range. */
  void addExternalEntry(Slice key, Slice value, boolean isRow) {
    appendEntry(
        key, ExternalValue.encodePointer(buffer.writeValue(valueCompressor, value), value, isRow));
    finishFullBlock();
  }

  void addEntry(Slice key, Slice value) {
    appendEntry(key, value);
    if (isBlockFull(dataBlock, MIN_KEYS_PER_DATA_BLOCK)) {
      finishFullBlock();
    }
  }

  private void appendEntry(Slice key, Slice value) {
    key.writeField(dataBlock);
    int keyOffset = dataBlock.getLength() - key.getLength();
    value.writeField(dataBlock);
    lastKey.set(dataBlock.getArray(), keyOffset, key.getLength());
    entryCount++;
  }

  private void finishFullBlock() {
    finishDataBlock();
    if (isBlockFull(partitionIndex, MIN_KEYS_PER_INDEX_BLOCK)) {
      finishPartition();
    }
  }

  private boolean isBlockFull(ByteWriter block, int minKeyCount) {
    return block.getLength() >= blockBytes
        && (lastKey.getLength() <= MAX_SHORT_KEY_BYTES
            || block.getLength() >= minKeyCount * lastKey.getLength());
  }

  /** Returns the bytes that the finished partitions add to the file's summary. */
  int getSummaryBytes() {
    return sectionIndex.getLength();
  }

  /** Writes what remains, and returns the index of the partitions. */
  SortedBlock finishSection() {
    if (dataBlock.getLength() > 0) {
      finishDataBlock();
    }
    if (partitionIndex.getLength() > 0) {
      finishPartition();
    }
    return SortedBlock.decode(sectionIndex.toByteArray());
  }

  int getEntriesPerBlock() {
    return blockCount == 0 ? 1 : (int) (entryCount / blockCount);
  }

  private void finishDataBlock() {
    BlockHandle handle =
        buffer.writeBlock(
            BlockCodec.DATA_KIND, blockCompressor, dataBlock.getArray(), dataBlock.getLength());
    writeIndexEntry(partitionIndex, List.of(handle));
    dataBlock.truncate(0);
    blockCount++;
  }

  private void finishPartition() {
    var handles = new ArrayList<BlockHandle>();
    handles.add(buffer.writeIndex(partitionIndex.toByteArray()));
    filters.forEach(filter -> handles.add(buffer.writeFilter(filter.buildFilter())));
    writeIndexEntry(sectionIndex, handles);
    partitionIndex.truncate(0);
  }

  private void writeIndexEntry(ByteWriter index, List<BlockHandle> handles) {
    lastKey.writeField(index);
    BlockHandle.encodeHandles(handles).writeField(index);
  }
}
