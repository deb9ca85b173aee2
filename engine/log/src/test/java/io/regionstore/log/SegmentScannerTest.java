package io.regionstore.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.runtime.compression.Codec;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class SegmentScannerTest {
  private final byte[] segment = writeSegment();

  @Test
  void acceptsEveryPrefixInChunksOfAnyLength() {
    for (int length = 0; length <= segment.length; length++) {
      for (int chunkLength : List.of(1, 7, 24, segment.length)) {
        assertThat(isValid(Arrays.copyOf(segment, length), chunkLength)).isTrue();
      }
    }
  }

  @Test
  void rejectsInversionOfAnyByte() {
    for (int offset = 0; offset < segment.length; offset++) {
      byte[] changedSegment = segment.clone();
      changedSegment[offset] = (byte) ~segment[offset];
      assertThat(isValid(changedSegment, 50)).as("offset=%d", offset).isFalse();
    }
  }

  private static boolean isValid(byte[] content, int chunkLength) {
    var scanner = new SegmentScanner();
    for (int offset = 0; offset < content.length; offset += chunkLength) {
      int endOffset = Math.min(content.length, offset + chunkLength);
      scanner.addBytes(Arrays.copyOfRange(content, offset, endOffset));
    }
    return scanner.isValid();
  }

  private static byte[] writeSegment() {
    var output = new ByteArrayOutputStream();
    for (int payloadBytes : List.of(100, 0, 5)) {
      byte[] batch = new byte[BatchHeader.SIZE_BYTES + payloadBytes];
      new SplittableRandom(payloadBytes).nextBytes(batch);
      BatchHeader.writeHeader(batch, batch.length, /* firstLsn= */ 1, Codec.NONE);
      output.writeBytes(batch);
    }
    return output.toByteArray();
  }
}
