package io.regionstore.storage;

import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Recycles the chunks of memtables, so that the garbage collector does not copy them, and counts
 * the memory in use. It is thread-safe, because log replay fills memtables in the background.
 */
final class ChunkPool {
  static final int CHUNK_BYTES = 64 << 10;

  private static final int MAX_FREE_CHUNK_COUNT = 1024;

  private final AtomicLong usedBytes = new AtomicLong();

  /** Guarded by this object's monitor. */
  private final ArrayDeque<byte[]> freeChunks = new ArrayDeque<>();

  /** Returns a chunk of {@code length} bytes with arbitrary content. */
  byte[] acquireChunk(int length) {
    usedBytes.addAndGet(length);
    byte[] chunk = length == CHUNK_BYTES ? pollFreeChunk() : null;
    return chunk != null ? chunk : new byte[length];
  }

  synchronized void releaseChunk(byte[] chunk) {
    usedBytes.addAndGet(-chunk.length);
    if (chunk.length == CHUNK_BYTES && freeChunks.size() < MAX_FREE_CHUNK_COUNT) {
      freeChunks.push(chunk);
    }
  }

  long getUsedBytes() {
    return usedBytes.get();
  }

  private synchronized byte @Nullable [] pollFreeChunk() {
    return freeChunks.poll();
  }
}
