package io.regionstore.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.runtime.Settings;
import io.regionstore.simulation.Simulation;
import io.regionstore.storage.cache.BackgroundDecoder.StoredBlock;
import io.regionstore.storage.file.BlockCodec;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The bounds of a decoder that has space for two blocks. */
final class BackgroundDecoderTest {
  private static final int CONTENT_BYTES = BackgroundDecoder.MIN_TASK_BYTES;
  private static final BlockId FIRST_ID = new BlockId(1, 0);
  private static final BlockId SECOND_ID = new BlockId(2, 0);

  private final Simulation simulation = new Simulation(1);
  private final BackgroundDecoder decoder =
      new BackgroundDecoder(
          simulation.startProcess("server", new Settings(Map.of())).getContext().environment(),
          2 * CONTENT_BYTES);

  @Test
  void evictsOnlyOldBlocksForNewOnes() {
    decoder.startTask(List.of(createBlock(FIRST_ID, 0), createBlock(SECOND_ID, 0)));
    assertThat(decoder.tryMakeSpace(CONTENT_BYTES)).isFalse();

    simulation.runFor(BackgroundDecoder.MIN_EVICTION_AGE.multipliedBy(2));

    assertThat(decoder.tryMakeSpace(CONTENT_BYTES)).isTrue();
    assertThat(decoder.takeBlock(FIRST_ID)).isNull();
    assertThat(decoder.takeBlock(SECOND_ID)).isNotNull();
  }

  @Test
  void startsNoTaskWhileThePoolIsBehind() {
    for (int count = 0; count < BackgroundDecoder.MAX_TASK_COUNT; count++) {
      assertThat(decoder.tryMakeSpace(CONTENT_BYTES)).isTrue();
      decoder.startTask(List.of(createBlock(FIRST_ID, 0)));
      assertThat(decoder.takeBlock(FIRST_ID)).isNull();
    }
    assertThat(decoder.tryMakeSpace(CONTENT_BYTES)).isFalse();

    simulation.runFor(Duration.ofSeconds(1));

    assertThat(decoder.tryMakeSpace(CONTENT_BYTES)).isTrue();
  }

  @Test
  void leavesAMalformedBlockToTheScan() {
    decoder.startTask(List.of(createBlock(FIRST_ID, 0xFF)));

    simulation.runFor(Duration.ofSeconds(1));

    assertThat(decoder.takeBlock(FIRST_ID)).isNull();
  }

  /** A content of zeros is a sequence of entries with empty keys and values. */
  private static StoredBlock createBlock(BlockId id, int contentByte) {
    byte[] content = new byte[CONTENT_BYTES];
    Arrays.fill(content, (byte) contentByte);
    byte[] block = new byte[BlockCodec.getMaxBlockLength(CONTENT_BYTES)];
    BlockCodec.encodeBlock(BlockCodec.DATA_KIND, content, CONTENT_BYTES, 0, block, 0);
    return new StoredBlock(id, block);
  }
}
