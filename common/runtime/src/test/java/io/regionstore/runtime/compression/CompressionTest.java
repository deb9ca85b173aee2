package io.regionstore.runtime.compression;

import static io.regionstore.runtime.compression.ZstdFrames.MAX_FRAME_CONTENT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.runtime.compression.AdaptiveCompressor.Payload;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CompressionTest {
  private static final int BLOCK_BYTES = 8 << 10;
  private static final int SOURCE_OFFSET = 5;
  private static final int PAYLOAD_OFFSET = 13;

  private final Random random = new Random(1);
  private final AdaptiveCompressor compressor = new AdaptiveCompressor();

  @ParameterizedTest
  @EnumSource(names = {"NONE", "LZ4", "ZSTD"})
  void restoresContentAroundFrameBoundaries(Codec codec) {
    for (int frameCount = 0; frameCount < 4; frameCount++) {
      for (int extraBytes : List.of(0, 1, MAX_FRAME_CONTENT_BYTES - 1)) {
        int length = frameCount * MAX_FRAME_CONTENT_BYTES + extraBytes;
        for (byte[] source :
            List.of(
                createDigits(SOURCE_OFFSET + length), createRandomBytes(SOURCE_OFFSET + length))) {
          byte[] target = allocateTarget(length);
          int payloadLength = codec.compress(source, SOURCE_OFFSET, length, target, PAYLOAD_OFFSET);
          assertThat(decompressPayload(new Payload(codec, payloadLength), target, length))
              .isEqualTo(Arrays.copyOfRange(source, SOURCE_OFFSET, source.length));
        }
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "LZ4", "ZSTD"})
  void rejectsTruncatedPayloadAndWrongContentLength(Codec codec) {
    for (int length : List.of(BLOCK_BYTES, 2 * MAX_FRAME_CONTENT_BYTES + 1)) {
      byte[] target = allocateTarget(length);
      int payloadLength = codec.compress(createDigits(length), 0, length, target, 0);
      byte[] content = new byte[length + 1];
      assertThatThrownBy(() -> codec.decompress(target, 0, payloadLength - 1, content, length))
          .isInstanceOf(DataFormatException.class);
      for (int wrongLength : List.of(length - 1, length + 1)) {
        assertThatThrownBy(() -> codec.decompress(target, 0, payloadLength, content, wrongLength))
            .isInstanceOf(DataFormatException.class)
            .hasMessageContaining("codec=" + codec);
      }
    }
  }

  @Test
  void selectsZstdForDigits() {
    assertThat(compressBlocks(100, this::createDigits)).containsOnly(Codec.ZSTD);
  }

  @Test
  void selectsLz4IfZstdSavesLittleMore() {
    assertThat(compressBlocks(100, this::createPaddedBytes)).containsOnly(Codec.LZ4);
  }

  @Test
  void skipsCompressionAfterRandomBytesUntilTheNextProbe() {
    assertThat(compressBlocks(100, this::createRandomBytes)).containsOnly(Codec.NONE);
    assertThat(compressBlocks(64, this::createDigits)).startsWith(Codec.NONE);
    assertThat(compressBlocks(100, this::createDigits)).containsOnly(Codec.ZSTD);
  }

  @Test
  void storesRandomBytesUncompressedBetweenProbes() {
    compressBlocks(100, this::createDigits);
    assertThat(compressAndVerify(createRandomBytes(BLOCK_BYTES)))
        .isEqualTo(new Payload(Codec.NONE, BLOCK_BYTES));
    assertThat(compressBlocks(1, this::createDigits)).containsExactly(Codec.ZSTD);
  }

  @Test
  void probesWithin64BlocksAfterLargeValue() {
    compressAndVerify(createRandomBytes(1_000 * BLOCK_BYTES));
    assertThat(compressBlocks(65, this::createDigits)).endsWith(Codec.ZSTD);
  }

  @Test
  void probesLargeValueAfterSmallBlocks() {
    compressBlocks(100, this::createRandomBytes);
    assertThat(compressAndVerify(createDigits(100 * BLOCK_BYTES)).codec()).isEqualTo(Codec.ZSTD);
  }

  private List<Codec> compressBlocks(int blockCount, IntFunction<byte[]> contentFactory) {
    return Stream.generate(() -> compressAndVerify(contentFactory.apply(BLOCK_BYTES)).codec())
        .limit(blockCount)
        .toList();
  }

  private Payload compressAndVerify(byte[] content) {
    byte[] target = allocateTarget(content.length);
    Payload payload = compressor.compress(content, 0, content.length, target, PAYLOAD_OFFSET);
    assertThat(decompressPayload(payload, target, content.length)).isEqualTo(content);
    return payload;
  }

  private static byte[] allocateTarget(int contentLength) {
    return new byte[PAYLOAD_OFFSET + Codec.getMaxPayloadLength(contentLength)];
  }

  private static byte[] decompressPayload(Payload payload, byte[] array, int contentLength) {
    byte[] content = new byte[contentLength];
    try {
      payload.codec().decompress(array, PAYLOAD_OFFSET, payload.length(), content, contentLength);
    } catch (DataFormatException exception) {
      throw new AssertionError(exception);
    }
    return content;
  }

  private byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private byte[] createPaddedBytes(int length) {
    return Arrays.copyOf(createRandomBytes(length / 3), length);
  }

  private byte[] createDigits(int length) {
    byte[] bytes = new byte[length];
    for (int index = 0; index < length; index++) {
      bytes[index] = (byte) ('0' + random.nextInt(10));
    }
    return bytes;
  }
}
