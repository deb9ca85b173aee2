package io.regionstore.storage.cache;

import io.regionstore.storage.memtable.ChunkPool;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The memory of a {@link CompressedBlockCache}: slabs that are allocated on first use, and then
 * reused in turn. The base slabs are on the heap. Further ones are native memory, so that the heap
 * needs no space for them. Confined to the event loop.
 */
final class SlabRing {
  private static final int MAX_SLAB_BYTES = ChunkPool.LARGE_CHUNK_BYTES;
  private static final int MIN_SLAB_COUNT = 8;

  private final int slabBytes;
  private final int baseSlabCount;
  private final List<ByteBuffer> slabs = new ArrayList<>();
  private int maxSlabCount;
  private int currentIndex = -1;
  private @Nullable Arena nativeArena;

  SlabRing(long baseBytes, long maxBytes) {
    slabBytes = (int) Math.min(MAX_SLAB_BYTES, baseBytes / MIN_SLAB_COUNT);
    baseSlabCount = Math.toIntExact(Math.max(MIN_SLAB_COUNT, baseBytes / MAX_SLAB_BYTES));
    maxSlabCount = Math.toIntExact(baseSlabCount + (maxBytes - baseBytes) / Math.max(1, slabBytes));
    advance(/* mayGrow= */ false);
  }

  /** Returns a slab, whose position is the end of its content. */
  ByteBuffer getSlab(int index) {
    return slabs.get(index);
  }

  int getCurrentIndex() {
    return currentIndex;
  }

  /** Makes the next slab current. After the last, that is a new one or the first. */
  void advance(boolean mayGrow) {
    if (++currentIndex < slabs.size()) {
      return;
    }
    if (currentIndex < Math.min(baseSlabCount, maxSlabCount)) {
      slabs.add(ByteBuffer.allocate(slabBytes));
    } else if (mayGrow && currentIndex < maxSlabCount) {
      slabs.add(allocateNativeSlab());
    } else {
      currentIndex = 0;
    }
  }

  /** Empties the first slab, and frees the others permanently. */
  void shrink() {
    maxSlabCount = 1;
    slabs.subList(maxSlabCount, slabs.size()).clear();
    slabs.getFirst().clear();
    currentIndex = 0;
    if (nativeArena != null) {
      nativeArena.close();
      nativeArena = null;
    }
  }

  @SuppressWarnings("MustBeClosedChecker") // shrink closes the arena.
  private ByteBuffer allocateNativeSlab() {
    if (nativeArena == null) {
      nativeArena = Arena.ofConfined();
    }
    return nativeArena.allocate(slabBytes).asByteBuffer();
  }
}
