package io.regionstore.storage.memtable;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.runtime.BufferPoisoning;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChunkPoolTest {
  private final ChunkPool pool = new ChunkPool();

  @Test
  void keepsOnlyTheChunksThatRecentMemtablesNeeded() {
    for (int count = 0; count < 10; count++) {
      fillAndReleaseMemtable(100);
      assertThat(pool.getFreeBytes()).isEqualTo(100L * ChunkPool.CHUNK_BYTES);
    }
    for (int count = 0; count < 30; count++) {
      fillAndReleaseMemtable(20);
    }
    assertThat(pool.getFreeBytes()).isEqualTo(20L * ChunkPool.CHUNK_BYTES);
  }

  @Test
  void reusesTheLargeChunksOfALargeArena() {
    var arena = new Arena(pool);
    byte[] lastChunk = arena.getChunk(fillArena(arena, 64 << 20));
    arena.freeAllChunks();

    assertThat(pool.acquireChunk(ChunkPool.LARGE_CHUNK_BYTES)).isSameAs(lastChunk);
  }

  @Test
  void replacesFreeLargeChunksWithSmallOnes() {
    var arena = new Arena(pool);
    fillArena(arena, 64 << 20);
    long peakBytes = pool.getUsedBytes();
    arena.freeAllChunks();

    fillAndReleaseMemtable(512);
    assertThat(pool.getFreeBytes()).isLessThan(peakBytes + ChunkPool.LARGE_CHUNK_BYTES);

    for (int count = 0; count < 12; count++) {
      fillAndReleaseMemtable(512);
    }
    assertThat(pool.getFreeBytes()).isEqualTo(512L * ChunkPool.CHUNK_BYTES);
  }

  @ParameterizedTest
  @CsvSource({"100, 128", "130, 256", "256, 512", "600, 1024", "1024, 2048", "65536, 98304"})
  void countsLargeChunkAtItsHeapFootprint(int lengthKib, long expectedKib) {
    var arena = new Arena(pool);

    long address = arena.allocate(lengthKib << 10);
    assertThat(pool.getUsedBytes()).isEqualTo(arena.getSizeBytes()).isEqualTo(expectedKib << 10);

    arena.freeDedicatedChunk(address);
    assertThat(pool.getUsedBytes()).isEqualTo(arena.getSizeBytes()).isZero();
  }

  @Test
  void poisonsReleasedChunk() {
    byte[] chunk = pool.acquireChunk(ChunkPool.CHUNK_BYTES);

    pool.releaseChunk(chunk);

    assertThat(chunk).containsOnly(BufferPoisoning.POISON_BYTE);
  }

  /** Returns the address of the last allocation. */
  private static long fillArena(Arena arena, long sizeBytes) {
    long address = Arena.NULL_ADDRESS;
    while (arena.getSizeBytes() < sizeBytes) {
      address = arena.allocate(Arena.MAX_SHARED_ALLOCATION_BYTES);
    }
    return address;
  }

  private void fillAndReleaseMemtable(int chunkCount) {
    Stream.generate(() -> pool.acquireChunk(ChunkPool.CHUNK_BYTES))
        .limit(chunkCount)
        .toList()
        .forEach(pool::releaseChunk);
  }
}
