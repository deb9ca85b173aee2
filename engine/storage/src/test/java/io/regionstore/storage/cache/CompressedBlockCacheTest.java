package io.regionstore.storage.cache;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.storage.file.BlockCodec;
import io.regionstore.storage.file.BlockHandle;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Eviction, and the integrity of blocks that move within their slabs. */
final class CompressedBlockCacheTest {
  private static final int CAPACITY_BYTES = 256 << 10;
  private static final long FILE_ID = 7;

  private boolean mayGrow;
  private final CompressedBlockCache cache =
      new CompressedBlockCache(CAPACITY_BYTES, 2 * CAPACITY_BYTES, () -> mayGrow);

  @AfterEach
  void freeNativeMemory() {
    cache.shrink();
  }

  /** Small blocks overflow the index, and large ones the slabs. */
  @ParameterizedTest
  @ValueSource(ints = {100, 2_000, 16_000})
  void returnsTheBytesThatWereAdded(int maxContentLength) {
    var random = new SplittableRandom(maxContentLength);
    int blockCount = 8 * CAPACITY_BYTES / maxContentLength;
    int hitCount = 0;
    for (int step = 0; step < 50_000; step++) {
      mayGrow = step > 25_000;
      int fileOffset = random.nextInt(1 + random.nextInt(blockCount));
      byte[] expected = createBlock(fileOffset, 1 + fileOffset * 997 % maxContentLength);
      CompressedBlockCache.Hit hit = cache.findBlock(FILE_ID, fileOffset, random.nextBoolean());
      if (hit == null) {
        assertThat(addBlock(fileOffset, expected)).isTrue();
      } else {
        hitCount++;
        assertThat(Arrays.copyOfRange(hit.array(), hit.offset(), hit.offset() + expected.length))
            .isEqualTo(expected);
      }
    }
    assertThat(hitCount).isBetween(500, 40_000);
  }

  @Test
  void keepsAUsedBlockWhileUnusedOnesAreEvicted() {
    for (int fileOffset = 0; fileOffset < 1_000; fileOffset++) {
      addBlock(fileOffset, createBlock(fileOffset, 4_000));
      assertThat(requireNonNull(cache.findBlock(FILE_ID, 0, /* countsAsUse= */ true)).useCount())
          .isPositive();
    }

    assertThat(cache.containsBlock(FILE_ID, 1)).isFalse();
    assertThat(cache.containsBlock(FILE_ID, 999)).isTrue();
    assertThat(cache.containsBlock(FILE_ID + 1, 999)).isFalse();
  }

  @Test
  void growsOnlyWhileAllowedAndUpToItsMaximum() {
    assertThat(countBlocksKept(0)).isBetween(56L, 64L);
    mayGrow = true;
    assertThat(countBlocksKept(1_000)).isBetween(120L, 128L);

    cache.shrink();
    assertThat(IntStream.range(0, 2_000)).noneMatch(offset -> cache.containsBlock(FILE_ID, offset));
    assertThat(countBlocksKept(2_000)).isEqualTo(8);
  }

  @Test
  void rejectsABlockAboveHalfOfASlab() {
    assertThat(addBlock(0, createBlock(0, CAPACITY_BYTES / 16))).isFalse();
    assertThat(cache.containsBlock(FILE_ID, 0)).isFalse();
  }

  /** Adds 1,000 blocks, of which a slab holds 8. */
  private long countBlocksKept(int firstOffset) {
    List<Integer> offsets = IntStream.range(firstOffset, firstOffset + 1_000).boxed().toList();
    offsets.forEach(offset -> addBlock(offset, createBlock(offset, 4_000)));
    return offsets.stream().filter(offset -> cache.containsBlock(FILE_ID, offset)).count();
  }

  private boolean addBlock(int fileOffset, byte[] block) {
    return cache.addBlock(FILE_ID, new BlockHandle(fileOffset, block.length), block, 0);
  }

  private static byte[] createBlock(int fileOffset, int contentLength) {
    byte[] content = new byte[contentLength];
    new SplittableRandom(fileOffset).nextBytes(content);
    byte[] block = new byte[BlockCodec.getMaxBlockLength(contentLength)];
    return Arrays.copyOf(
        block,
        BlockCodec.encodeBlock(
            BlockCodec.FILTER_KIND, content, contentLength, fileOffset, block, 0));
  }
}
