package io.regionstore.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.runtime.Settings;
import io.regionstore.simulation.Simulation;
import io.regionstore.storage.file.BlockCodec;
import io.regionstore.storage.file.BlockHandle;
import io.regionstore.storage.read.RequestContext;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Which blocks of long scans enter a decoded tier that holds 12 blocks. */
final class BlockCacheTest {
  private static final int CONTENT_BYTES = 8 << 10;
  private static final int PASS_COUNT = BlockCache.MIN_IDLE_TICK_COUNT / 8;
  private static final long OLD_FILE_ID = 1;
  private static final long SCANNED_FILE_ID = 2;

  private final BlockCache cache =
      new BlockCache(
          new Simulation(1)
              .startProcess("server", new Settings(Map.of()))
              .getContext()
              .environment(),
          /* capacityBytes= */ 300 << 10,
          /* growthFactor= */ 1);

  @Test
  void repeatedScanDisplacesIdleBlocks() {
    scanFile(OLD_FILE_ID, 12);

    assertThat(scanFile(SCANNED_FILE_ID, 10)).isZero();
    for (int pass = 0; pass < PASS_COUNT; pass++) {
      scanFile(SCANNED_FILE_ID, 10);
    }
    assertThat(scanFile(SCANNED_FILE_ID, 10)).isEqualTo(10);
  }

  @Test
  void repeatedScanKeepsBlocksThatAreReadBetweenItsPasses() {
    scanFile(OLD_FILE_ID, 12);

    for (int pass = 0; pass < PASS_COUNT; pass++) {
      scanFile(SCANNED_FILE_ID, 10);
      assertThat(scanFile(OLD_FILE_ID, 12)).isEqualTo(12);
    }
  }

  @Test
  void scanThatExceedsTheTierKeepsItsOwnBlocks() {
    scanFile(SCANNED_FILE_ID, 30);

    for (int pass = 0; pass < PASS_COUNT; pass++) {
      assertThat(scanFile(SCANNED_FILE_ID, 30)).isEqualTo(12);
    }
  }

  /** Returns the number of hits in the decoded tier. */
  private int scanFile(long fileId, int blockCount) {
    byte[] block = new byte[BlockCodec.getMaxBlockLength(CONTENT_BYTES)];
    int length =
        BlockCodec.encodeBlock(
            BlockCodec.VALUE_KIND, new byte[CONTENT_BYTES], CONTENT_BYTES, 0, block, 0);
    int hitCount = 0;
    for (long offset = 0; offset < blockCount; offset++) {
      if (cache.findDecodedBlock(fileId, offset, /* countsAsUse= */ false) != null) {
        hitCount++;
      } else {
        cache.addCompressedBlock(fileId, new BlockHandle(offset, length), block, 0);
        cache.decodeCompressedBlock(
            new BlockId(fileId, offset),
            /* countsAsUse= */ false,
            new RequestContext(new RequestBlocks(new ReadBudget(Runnable::run, 0))));
      }
    }
    return hitCount;
  }
}
