package io.regionstore.storage;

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
      assertThat(pool.getFreeChunkCount()).isEqualTo(100);
    }
    for (int count = 0; count < 30; count++) {
      fillAndReleaseMemtable(20);
    }
    assertThat(pool.getFreeChunkCount()).isEqualTo(20);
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

  private void fillAndReleaseMemtable(int chunkCount) {
    Stream.generate(() -> pool.acquireChunk(ChunkPool.CHUNK_BYTES))
        .limit(chunkCount)
        .toList()
        .forEach(pool::releaseChunk);
  }
}
