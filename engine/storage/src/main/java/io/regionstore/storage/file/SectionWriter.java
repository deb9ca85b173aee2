package io.regionstore.storage.file;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.runtime.compression.AdaptiveCompressor;
import io.regionstore.runtime.compression.RecordCompressor;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.Slice;
import java.util.ArrayList;
import java.util.List;

/** Writes the sorted entries of one section as data blocks, grouped into partitions. */
final class SectionWriter {
  /** An index entry holds a whole key, so longer keys enlarge blocks to keep the fan-out. */
  private static final int MAX_SHORT_KEY_BYTES = 128;

  private static final int MIN_KEYS_PER_DATA_BLOCK = 32;
  private static final int MIN_KEYS_PER_INDEX_BLOCK = 128;

  /** A block repeats its template, and decodes in less time than half as much zstd. */
  private static final int TEMPLATE_BLOCK_FACTOR = 2;

  private final FileBuffer buffer;
  private final int blockBytes;
  private final List<BloomFilter.Builder> filters;
  private final boolean hasStatistics;
  private final RecordCompressor blockCompressor;
  private final AdaptiveCompressor valueCompressor = new AdaptiveCompressor();
  private final ByteWriter dataBlock = new ByteWriter(0);
  private final ByteWriter partitionIndex = new ByteWriter(0);
  private final ByteWriter sectionIndex = new ByteWriter(0);
  private final RowStatistics.Builder blockStatistics = new RowStatistics.Builder();
  private final RowStatistics.Builder partitionStatistics = new RowStatistics.Builder();
  private final Slice lastKey = new Slice();
  private long entryCount;
  private long blockCount;

  /** What the partition's index would grow by with plain blocks. It bounds the filters' sizes. */
  private int savedIndexBytes;

  /** Creates a writer that ends each partition with {@code filters} of its keys. */
  SectionWriter(
      FileBuffer buffer,
      int blockBytes,
      List<BloomFilter.Builder> filters,
      RecordCompressor blockCompressor,
      boolean hasStatistics) {
    this.buffer = buffer;
    this.blockBytes = blockBytes;
    this.filters = filters;
    this.hasStatistics = hasStatistics;
    this.blockCompressor = blockCompressor;
  }

  /** Returns whether {@code value} must be added with {@link #addExternalEntry}. */
  boolean isExternal(Slice value) {
    return value.getLength() > ExternalValue.getMaxInlineBytes(blockBytes)
        || ExternalValue.isPointer(value);
  }

  /** The pointer ends its data block, so that block offsets still tell the size of a key range. */
  void addExternalEntry(Slice key, Slice value, boolean isRow) {
    addToStatistics(value);
    appendEntry(
        key, ExternalValue.encodePointer(buffer.writeValue(valueCompressor, value), value, isRow));
    finishFullBlock();
  }

  void addEntry(Slice key, Slice value) {
    addToStatistics(value);
    addInlineEntry(key, value);
  }

  /** As {@link #addEntry}, for a caller that has parsed the row. */
  void addRow(Slice key, Slice delta, RowStatistics.Builder rowStatistics) {
    if (hasStatistics) {
      blockStatistics.addAll(rowStatistics);
    }
    addInlineEntry(key, delta);
  }

  private void addInlineEntry(Slice key, Slice value) {
    appendEntry(key, value);
    int factor = blockCompressor.hasTemplate() ? TEMPLATE_BLOCK_FACTOR : 1;
    if (isBlockFull(dataBlock.getLength() / factor, MIN_KEYS_PER_DATA_BLOCK)) {
      savedIndexBytes += (factor - 1) * (lastKey.getLength() + BlockHandle.ENCODED_BYTES);
      finishFullBlock();
    }
  }

  /** Adds the entries in {@code rows} as one block with a columnar payload. */
  void addColumnarBlock(ByteWriter payload, ByteWriter rows) {
    if (dataBlock.getLength() > 0) {
      finishDataBlock();
    }
    var delta = new Slice();
    for (int offset = 0; offset < rows.getLength(); offset = delta.getEndOffset()) {
      lastKey.readField(rows.getArray(), offset);
      delta.readField(rows.getArray(), lastKey.getEndOffset());
      addToFilters(lastKey);
      addToStatistics(delta);
      entryCount++;
    }
    // The caller reuses its array.
    lastKey.set(lastKey.toByteArray(), 0, lastKey.getLength());
    indexBlock(buffer.writeColumnarBlock(Slice.wrap(payload), rows.getLength()));
    blockCount++;
    savedIndexBytes +=
        Math.max(0, rows.getLength() / getFullDataBlockBytes(lastKey) - 1)
            * (lastKey.getLength() + BlockHandle.ENCODED_BYTES);
    finishPartitionIfFull();
  }

  private void appendEntry(Slice key, Slice value) {
    addToFilters(key);
    key.writeField(dataBlock);
    int keyOffset = dataBlock.getLength() - key.getLength();
    value.writeField(dataBlock);
    lastKey.set(dataBlock.getArray(), keyOffset, key.getLength());
    entryCount++;
  }

  private void addToStatistics(Slice value) {
    if (hasStatistics) {
      blockStatistics.addRow(value);
    }
  }

  private void indexBlock(BlockHandle handle) {
    partitionStatistics.addAll(blockStatistics);
    writeIndexEntry(partitionIndex, List.of(handle), blockStatistics);
  }

  private void addToFilters(Slice key) {
    for (int index = 0; index < filters.size(); index++) {
      filters.get(index).addKey(key);
    }
  }

  private void finishFullBlock() {
    finishDataBlock();
    finishPartitionIfFull();
  }

  private void finishPartitionIfFull() {
    if (isBlockFull(partitionIndex.getLength() + savedIndexBytes, MIN_KEYS_PER_INDEX_BLOCK)) {
      finishPartition();
    }
  }

  private boolean isBlockFull(int length, int minKeyCount) {
    return length >= getFullBlockBytes(lastKey, minKeyCount);
  }

  /** Returns the length at which a data block in the row format ends with {@code key}. */
  int getFullDataBlockBytes(Slice key) {
    return getFullBlockBytes(key, MIN_KEYS_PER_DATA_BLOCK);
  }

  private int getFullBlockBytes(Slice key, int minKeyCount) {
    return key.getLength() <= MAX_SHORT_KEY_BYTES
        ? blockBytes
        : Math.max(blockBytes, minKeyCount * key.getLength());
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
    indexBlock(handle);
    dataBlock.truncate(0);
    blockCount++;
  }

  private void finishPartition() {
    var handles = new ArrayList<BlockHandle>();
    handles.add(buffer.writeIndex(partitionIndex.toByteArray()));
    filters.forEach(filter -> handles.add(buffer.writeFilter(filter.buildFilter())));
    writeIndexEntry(sectionIndex, handles, partitionStatistics);
    partitionIndex.truncate(0);
    savedIndexBytes = 0;
  }

  private void writeIndexEntry(
      ByteWriter index, List<BlockHandle> handles, RowStatistics.Builder statistics) {
    lastKey.writeField(index);
    index.writeField(
        Bytes.concatenate(BlockHandle.encodeHandles(handles).getArray(), statistics.finishEntry()));
  }
}
