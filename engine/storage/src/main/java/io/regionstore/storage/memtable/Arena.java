package io.regionstore.storage.memtable;

import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.Slice;
import java.util.Arrays;

/**
 * One memtable's memory. An address is a chunk index in the high 32 bits and an offset in the low.
 *
 * <p>Shared chunks start small and grow to the pooled sizes, so a nearly empty memtable is cheap. A
 * large allocation gets a dedicated chunk, which can be freed by itself.
 */
final class Arena {
  static final long NULL_ADDRESS = -1;
  static final int MAX_SHARED_ALLOCATION_BYTES = 4 << 10;

  private static final int FIRST_CHUNK_BYTES = 4 << 10;
  private static final int CACHE_LINE_BYTES = 64;

  /** From this size on, the unused part of a large chunk is at most an eighth of the arena. */
  private static final long LARGE_CHUNK_THRESHOLD_BYTES = 8L * ChunkPool.LARGE_CHUNK_BYTES;

  private final ChunkPool pool;
  private byte[][] chunks = new byte[0][];
  private int chunkCount;
  private long sizeBytes;
  private long nextAddress;
  private int remainingBytes;
  private int nextChunkBytes = FIRST_CHUNK_BYTES;

  Arena(ChunkPool pool) {
    this.pool = pool;
  }

  static int getOffset(long address) {
    return (int) address;
  }

  byte[] getChunk(long address) {
    return chunks[getChunkIndex(address)];
  }

  long getLong(long address) {
    return Bytes.getLong(getChunk(address), getOffset(address));
  }

  void setLong(long address, long value) {
    Bytes.setLong(getChunk(address), getOffset(address), value);
  }

  int getInt(long address) {
    return Bytes.getInt(getChunk(address), getOffset(address));
  }

  void setInt(long address, int value) {
    Bytes.setInt(getChunk(address), getOffset(address), value);
  }

  /** Returns the address of {@code length} bytes with arbitrary content. */
  long allocate(int length) {
    if (length > MAX_SHARED_ALLOCATION_BYTES) {
      return addChunk(length);
    }
    if (length > remainingBytes) {
      nextAddress = addChunk(nextChunkBytes);
      remainingBytes = nextChunkBytes;
      nextChunkBytes =
          sizeBytes >= LARGE_CHUNK_THRESHOLD_BYTES
              ? ChunkPool.LARGE_CHUNK_BYTES
              : Math.min(2 * nextChunkBytes, ChunkPool.CHUNK_BYTES);
    }
    return takeBytes(length);
  }

  private long takeBytes(int length) {
    remainingBytes -= length;
    nextAddress += length;
    return nextAddress - length;
  }

  /** Stores {@code bytes} and their length after a header of {@code headerBytes}. */
  long allocateSlice(int headerBytes, Slice bytes) {
    long address = allocate(headerBytes + Integer.BYTES + bytes.getLength());
    byte[] chunk = getChunk(address);
    int offset = getOffset(address) + headerBytes;
    Bytes.setInt(chunk, offset, bytes.getLength());
    System.arraycopy(
        bytes.getArray(), bytes.getOffset(), chunk, offset + Integer.BYTES, bytes.getLength());
    return address;
  }

  /** Points {@code target} at the bytes whose length is stored at {@code address}. */
  void readSlice(long address, Slice target) {
    byte[] chunk = getChunk(address);
    target.set(chunk, getOffset(address) + Integer.BYTES, Bytes.getInt(chunk, getOffset(address)));
  }

  /**
   * Loads the cache lines of {@code length} bytes, as far as their chunk reaches. The caller stores
   * the result, which keeps the compiler from removing the loads.
   */
  int touchBytes(long address, int length) {
    byte[] chunk = getChunk(address);
    int endOffset = Math.min(chunk.length, getOffset(address) + length);
    int sum = chunk[endOffset - 1];
    for (int offset = getOffset(address); offset < endOffset; offset += CACHE_LINE_BYTES) {
      sum += chunk[offset];
    }
    return sum;
  }

  /** Frees an allocation of more than {@link #MAX_SHARED_ALLOCATION_BYTES}. */
  void freeDedicatedChunk(long address) {
    sizeBytes -= ChunkPool.getFootprintBytes(getChunk(address).length);
    pool.releaseChunk(getChunk(address));
    chunks[getChunkIndex(address)] = Bytes.EMPTY;
  }

  /** Frees everything. A later access to an address fails. */
  void freeAllChunks() {
    Arrays.stream(chunks, 0, chunkCount).forEach(pool::releaseChunk);
    chunks = new byte[0][];
    chunkCount = 0;
    sizeBytes = 0;
    remainingBytes = 0;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  private long addChunk(int length) {
    if (chunkCount == chunks.length) {
      chunks = Arrays.copyOf(chunks, Math.max(4, 2 * chunkCount));
    }
    chunks[chunkCount] = pool.acquireChunk(length);
    sizeBytes += ChunkPool.getFootprintBytes(length);
    return (long) chunkCount++ << Integer.SIZE;
  }

  /**
   * Keeps allocations of one length together in slabs, once the arena has large chunks. Scattered
   * among the rows, each tree node would need a TLB entry of its own.
   */
  final class SlabAllocator {
    private static final int SLAB_BYTES = 128 << 10;

    private final int length;
    private long slabAddress;
    private int freeCount;

    SlabAllocator(int length) {
      this.length = length;
    }

    long allocateElement() {
      if (freeCount == 0) {
        if (remainingBytes < SLAB_BYTES) {
          return allocate(length);
        }
        freeCount = SLAB_BYTES / length;
        slabAddress = takeBytes(freeCount * length);
      }
      return slabAddress + (long) --freeCount * length;
    }
  }

  private static int getChunkIndex(long address) {
    return (int) (address >>> Integer.SIZE);
  }
}
