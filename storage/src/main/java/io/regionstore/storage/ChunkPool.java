package io.regionstore.storage;

import io.regionstore.runtime.BufferPoisoning;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Recycles the chunks of memtables, so that the garbage collector does not copy them, and counts
 * the memory in use. It is thread-safe, because log replay fills memtables in the background.
 */
final class ChunkPool {
  /** An upper bound for any JVM. */
  private static final int ARRAY_HEADER_BYTES = 64;

  /** With their array headers, chunks fill a collector's region without a remainder. */
  static final int CHUNK_BYTES = (64 << 10) - ARRAY_HEADER_BYTES;

  // G1 and Shenandoah choose a power of two in this range as the size of their heap regions.
  private static final long MIN_HEAP_REGION_BYTES = 256 << 10;
  private static final long MAX_HEAP_REGION_BYTES = 32 << 20;

  private final AtomicLong usedBytes = new AtomicLong();

  /** Guarded by this object's monitor. */
  private final ArrayDeque<byte[]> freeChunks = new ArrayDeque<>();

  // A period lasts until twice the pool's chunks have been acquired. Guarded as above.
  private long periodAcquireCount;
  private int periodMinFreeCount;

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
    if (length == CHUNK_BYTES) {
      byte[] chunk = pollFreeChunk();
      return chunk != null ? chunk : new byte[length];
    }
    // Free chunks make way for other sizes, so that the pool never outgrows the peak of its use.
    dropFreeChunks((int) (footprintBytes / CHUNK_BYTES) + 1);
    return new byte[length];
  }

  synchronized void releaseChunk(byte[] chunk) {
    usedBytes.addAndGet(-getFootprintBytes(chunk.length));
    BufferPoisoning.poisonArray(chunk);
    if (chunk.length == CHUNK_BYTES) {
      freeChunks.push(chunk);
    }
  }

  long getUsedBytes() {
    return usedBytes.get();
  }

  private synchronized void dropFreeChunks(int maxCount) {
    for (int count = Math.min(maxCount, freeChunks.size()); count > 0; count--) {
      freeChunks.removeLast();
    }
  }

  synchronized int getFreeChunkCount() {
    return freeChunks.size();
  }

  /**
   * Also drops the chunks that a whole period has not needed. After a burst of writes, they would
   * leave the collector so little free heap that it ran constantly.
   */
  private synchronized byte @Nullable [] pollFreeChunk() {
    byte[] chunk = freeChunks.poll();
    periodMinFreeCount = Math.min(periodMinFreeCount, freeChunks.size());
    if (++periodAcquireCount > 2 * (usedBytes.get() / CHUNK_BYTES + freeChunks.size())) {
      dropFreeChunks(periodMinFreeCount);
      periodAcquireCount = 0;
      periodMinFreeCount = Integer.MAX_VALUE;
    }
    return chunk;
  }
}
