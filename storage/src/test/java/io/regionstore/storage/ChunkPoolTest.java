package io.regionstore.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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

  private void fillAndReleaseMemtable(int chunkCount) {
    Stream.generate(() -> pool.acquireChunk(ChunkPool.CHUNK_BYTES))
        .limit(chunkCount)
        .toList()
        .forEach(pool::releaseChunk);
  }
}
