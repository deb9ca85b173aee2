package io.regionstore.storage.file;

import io.regionstore.runtime.BufferPoisoning;
import io.regionstore.runtime.compression.AdaptiveCompressor;
import io.regionstore.runtime.compression.Compressor;
import io.regionstore.storage.FileAccess;
import io.regionstore.storage.cache.BlockCache;
import io.regionstore.storage.cache.BlockId;
import io.regionstore.storage.cache.Cacheable;
import io.regionstore.storage.cache.DecodedBlockCache;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.Slice;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;

/** The bytes of a store file that have been encoded and not yet appended. */
public final class FileBuffer {
  public static final int MAX_RETAINED_BYTES = 4 << 20;

  /** Holds what a job's steps write between two appends. */
  private static final int USUAL_BYTES = 1 << 20;

  /** Below this length the array doubles, which keeps small files cheap. */
  private static final int MAX_SMALL_BYTES = 64 << 10;

  /** Arrays of {@link #USUAL_BYTES}. A busy server starts about ten jobs a second. */
  private static final Queue<byte[]> FREE_ARRAYS = new ArrayBlockingQueue<>(3);

  private byte[] array = Bytes.EMPTY;
  private int pendingLength;
  private long fileSizeBytes;

  /** The indexes and filters, by offset, that enter the cache when the file is finished. */
  private final Map<Long, Cacheable> metadataBlocks = new LinkedHashMap<>();

  private final List<BlockHandle> pendingDataBlocks = new ArrayList<>();

  private long remainingMetadataBytes;
  private boolean needsVersion3;

  /** Creates a buffer that keeps up to {@code maxMetadataBytes} of indexes and filters. */
  public FileBuffer(long maxMetadataBytes) {
    remainingMetadataBytes = maxMetadataBytes;
  }

  /** Keeps {@code block}, which is written next, if it fits the limit. */
  private void retainForCache(Cacheable block) {
    remainingMetadataBytes -= DecodedBlockCache.getEntryBytes(block);
    if (remainingMetadataBytes >= 0) {
      metadataBlocks.put(fileSizeBytes, block);
    }
  }

  private BlockHandle writeMetadataBlock(byte kind, byte[] content) {
    return writeBlock(kind, new AdaptiveCompressor(), content, content.length);
  }

  BlockHandle writeBlock(byte kind, Compressor compressor, byte[] content, int contentLength) {
    reserve(BlockCodec.getMaxBlockLength(contentLength));
    return recordBlock(
        kind,
        BlockCodec.encodeBlock(
            kind, compressor, content, contentLength, fileSizeBytes, array, pendingLength));
  }

  BlockHandle writeColumnarBlock(Slice payload, int contentLength) {
    reserve(BlockCodec.HEADER_BYTES + payload.getLength());
    return recordBlock(
        BlockCodec.DATA_KIND,
        BlockCodec.encodeColumnarBlock(
            payload, contentLength, fileSizeBytes, array, pendingLength));
  }

  private BlockHandle recordBlock(byte kind, int length) {
    var handle = new BlockHandle(fileSizeBytes, length);
    needsVersion3 |= BlockCodec.needsVersion3(array, pendingLength);
    pendingLength += handle.length();
    fileSizeBytes += handle.length();
    if (kind == BlockCodec.DATA_KIND || kind == BlockCodec.VALUE_KIND) {
      pendingDataBlocks.add(handle);
    }
    return handle;
  }

  /** Writes a skip block and the value block of {@code value}, and returns the latter. */
  BlockHandle writeValue(AdaptiveCompressor compressor, Slice value) {
    int skipIndex = pendingLength;
    long skipOffset = fileSizeBytes;
    reserve(BlockCodec.SKIP_BLOCK_BYTES);
    pendingLength += BlockCodec.SKIP_BLOCK_BYTES;
    fileSizeBytes += BlockCodec.SKIP_BLOCK_BYTES;
    BlockHandle handle =
        writeBlock(
            BlockCodec.VALUE_KIND,
            compressor,
            value.getOffset() == 0 ? value.getArray() : value.toByteArray(),
            value.getLength());
    byte[] length = new byte[Integer.BYTES];
    Bytes.setInt(length, 0, handle.length());
    BlockCodec.encodeBlock(
        BlockCodec.SKIP_KIND, length, length.length, skipOffset, array, skipIndex);
    return handle;
  }

  /** Frees the memory that a large value has taken. Nothing is pending, or being appended. */
  public void releaseLargeArray() {
    if (array.length > MAX_RETAINED_BYTES) {
      array = Bytes.EMPTY;
    }
  }

  /** Passes the array on to a later file. Nothing is pending, or being appended. */
  public void releaseArray() {
    if (array.length == USUAL_BYTES) {
      BufferPoisoning.poisonArray(array);
      FREE_ARRAYS.offer(array);
    }
    array = Bytes.EMPTY;
  }

  BlockHandle writeIndex(byte[] content) {
    retainForCache(SortedBlock.decode(content));
    return writeMetadataBlock(BlockCodec.INDEX_KIND, content);
  }

  BlockHandle writeFilter(BloomFilter filter) {
    retainForCache(filter);
    return writeMetadataBlock(BlockCodec.FILTER_KIND, filter.bits());
  }

  void writeSummaryAndFooter(long startOffset, FileSummary summary) {
    metadataBlocks.put(BlockId.getSummaryOffset(startOffset), summary);
    byte[] content = summary.encode();
    byte[] footer =
        FileSummary.encodeFooter(
            writeMetadataBlock(BlockCodec.SUMMARY_KIND, content), needsVersion3);
    reserve(footer.length);
    System.arraycopy(footer, 0, array, pendingLength, footer.length);
    pendingLength += footer.length;
    fileSizeBytes += footer.length;
  }

  public void cachePendingDataBlocks(BlockCache cache, long fileId) {
    long pendingOffset = fileSizeBytes - pendingLength;
    for (BlockHandle handle : pendingDataBlocks) {
      cache.addCompressedBlock(fileId, handle, array, (int) (handle.offset() - pendingOffset));
    }
  }

  /** Appends the pending bytes. Nothing may be written until the result completes. */
  public CompletableFuture<Void> drainTo(FileAccess.FileOutput output) {
    int length = pendingLength;
    pendingLength = 0;
    pendingDataBlocks.clear();
    return output.append(array, 0, length);
  }

  public int getPendingLength() {
    return pendingLength;
  }

  public long getFileSizeBytes() {
    return fileSizeBytes;
  }

  public Map<Long, Cacheable> getMetadataBlocks() {
    return metadataBlocks;
  }

  private void reserve(int length) {
    if (length > array.length - pendingLength) {
      int grownLength =
          array.length < MAX_SMALL_BYTES
              ? 2 * array.length
              : Math.max(USUAL_BYTES, 2 * array.length);
      int newLength = Math.max(Math.addExact(pendingLength, length), grownLength);
      byte[] freeArray = newLength == USUAL_BYTES ? FREE_ARRAYS.poll() : null;
      byte[] newArray = freeArray == null ? new byte[newLength] : freeArray;
      System.arraycopy(array, 0, newArray, 0, pendingLength);
      array = newArray;
    }
  }
}
