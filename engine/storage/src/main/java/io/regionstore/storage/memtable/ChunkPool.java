package io.regionstore.storage.memtable;

import io.regionstore.runtime.BufferPoisoning;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Recycles the chunks of memtables, so that the garbage collector does not copy them, and counts
 * the memory in use. It is thread-safe, because log replay fills memtables in the background.
 */
public final class ChunkPool {
  /** An upper bound for any JVM. */
  private static final int ARRAY_HEADER_BYTES = 64;

  /** With their array headers, chunks fill a collector's region without a remainder. */
  static final int CHUNK_BYTES = (64 << 10) - ARRAY_HEADER_BYTES;

  /**
   * The collector does not copy an array that is larger than a heap region. With huge pages,
   * Shenandoah's regions have 2 MiB in heaps below 8 GiB. See journal/decisions/peak-rate.md.
   */
  public static final int LARGE_CHUNK_BYTES = (4 << 20) - ARRAY_HEADER_BYTES;

  // G1 and Shenandoah choose a power of two in this range as the size of their heap regions.
  private static final long MIN_HEAP_REGION_BYTES = 256 << 10;
  private static final long MAX_HEAP_REGION_BYTES = 32 << 20;

  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong chunkBytes = new AtomicLong();
  private final AtomicLong sharedBytes = new AtomicLong();

  // The remaining state is guarded by this object's monitor.
  private final List<FreeList> freeLists =
      List.of(new FreeList(CHUNK_BYTES), new FreeList(LARGE_CHUNK_BYTES));

  /** A period lasts until twice the pool's bytes have been acquired. */
  private long periodAcquiredBytes;

  /** The newly allocated bytes for which no free chunk has been dropped yet. */
  private long excessBytes;

  /** The free chunks of one length, most recently released first. */
  private static final class FreeList {
    final int chunkBytes;
    final ArrayDeque<byte[]> chunks = new ArrayDeque<>();
    int periodMinCount;

    FreeList(int chunkBytes) {
      this.chunkBytes = chunkBytes;
    }

    /** Returns the dropped bytes. */
    long dropChunks(long maxCount) {
      long droppedCount = Math.min(maxCount, chunks.size());
      for (long count = 0; count < droppedCount; count++) {
        chunks.removeLast();
      }
      return droppedCount * chunkBytes;
    }
  }

  /**
   * Returns the heap that a chunk of {@code length} bytes may occupy. A collector leaves the end of
   * a heap region unused if the next array does not fit, and gives a large array whole regions.
   */
  static long getFootprintBytes(int length) {
    if (length <= CHUNK_BYTES) {
      return length;
    }
    long arrayBytes = (long) length + ARRAY_HEADER_BYTES;
    if (arrayBytes <= MIN_HEAP_REGION_BYTES) {
      return MIN_HEAP_REGION_BYTES / (MIN_HEAP_REGION_BYTES / arrayBytes);
    }
    long regionBytes = Math.min(Long.highestOneBit(arrayBytes), MAX_HEAP_REGION_BYTES);
    return Math.ceilDiv(arrayBytes, regionBytes) * regionBytes;
  }

  /** Returns a chunk of {@code length} bytes with arbitrary content. */
  byte[] acquireChunk(int length) {
    long footprintBytes = getFootprintBytes(length);
    usedBytes.addAndGet(footprintBytes);
    chunkBytes.addAndGet(length);
    byte[] chunk = pollFreeChunk(length);
    if (chunk != null) {
      return chunk;
    }
    dropFreeBytes(footprintBytes);
    return new byte[length];
  }

  synchronized void releaseChunk(byte[] chunk) {
    usedBytes.addAndGet(-getFootprintBytes(chunk.length));
    chunkBytes.addAndGet(-chunk.length);
    BufferPoisoning.poisonArray(chunk);
    for (FreeList freeList : freeLists) {
      if (chunk.length == freeList.chunkBytes) {
        freeList.chunks.push(chunk);
      }
    }
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns the length of the chunks in use, without the heap that a collector adds. */
  public long getChunkBytes() {
    return chunkBytes.get();
  }

  /** Returns the bytes that are both a row and its change, and so are written to two files. */
  public long getSharedBytes() {
    return sharedBytes.get();
  }

  void addSharedBytes(long byteCount) {
    sharedBytes.addAndGet(byteCount);
  }

  synchronized long getFreeBytes() {
    long freeBytes = 0;
    for (FreeList freeList : freeLists) {
      freeBytes += (long) freeList.chunks.size() * freeList.chunkBytes;
    }
    return freeBytes;
  }

  /** Compensates for a new chunk, so that the pool exceeds its peak use by less than one chunk. */
  private synchronized void dropFreeBytes(long allocatedBytes) {
    excessBytes = Math.min(excessBytes + allocatedBytes, getFreeBytes());
    for (FreeList freeList : freeLists) {
      excessBytes -= freeList.dropChunks(excessBytes / freeList.chunkBytes);
    }
  }

  /**
   * Also drops the chunks that a whole period has not needed. After a burst of writes, they would
   * leave the collector so little free heap that it ran constantly.
   */
  private synchronized byte @Nullable [] pollFreeChunk(int length) {
    periodAcquiredBytes += length;
    boolean endsPeriod = periodAcquiredBytes > 2 * (usedBytes.get() + getFreeBytes());
    byte[] chunk = null;
    for (FreeList freeList : freeLists) {
      if (length == freeList.chunkBytes) {
        chunk = freeList.chunks.poll();
      }
      freeList.periodMinCount = Math.min(freeList.periodMinCount, freeList.chunks.size());
      if (endsPeriod) {
        freeList.dropChunks(freeList.periodMinCount);
        freeList.periodMinCount = Integer.MAX_VALUE;
        periodAcquiredBytes = 0;
      }
    }
    return chunk;
  }
}
