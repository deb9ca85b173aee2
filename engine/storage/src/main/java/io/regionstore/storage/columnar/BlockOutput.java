package io.regionstore.storage.columnar;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.runtime.compression.AdaptiveCompressor;
import io.regionstore.runtime.compression.Codec;
import java.util.Arrays;

/** Collects the directory and the bit streams of a {@link ColumnarBlock}. */
final class BlockOutput {
  private final ByteWriter directory = new ByteWriter(0);
  private byte[] compressedDirectory = new byte[0];
  private byte[] streams = new byte[256];
  private int streamsLength;
  private long pendingBits;
  private int pendingBitCount;

  void clear() {
    directory.truncate(0);
    streamsLength = 0;
  }

  int getDirectoryLength() {
    return directory.getLength();
  }

  void writeUnsigned(long value) {
    long remainder = value;
    for (; (remainder & ~0x7fL) != 0; remainder >>>= 7) {
      directory.writeByte((int) remainder | 0x80);
    }
    directory.writeByte((int) remainder);
  }

  void writeSigned(long value) {
    writeUnsigned(Bits.encodeZigzag(value));
  }

  void writeBytes(byte[] source, int offset, int length) {
    directory.writeBytes(source, offset, length);
  }

  /** Starts a bit stream of at most {@code bitCount} bits. */
  void startStream(int bitCount) {
    int requiredLength = streamsLength + bitCount / Byte.SIZE + 2 * Long.BYTES;
    if (requiredLength > streams.length) {
      streams = Arrays.copyOf(streams, 2 * requiredLength);
    }
  }

  /** Appends {@code value}, which has at most {@code width} significant bits, to the stream. */
  void writeBits(long value, int width) {
    pendingBits |= value << pendingBitCount;
    int bitCount = pendingBitCount + width;
    if (bitCount >= Long.SIZE) {
      Bits.storeWord(streams, streamsLength, pendingBits);
      streamsLength += Long.BYTES;
      pendingBits = value >>> 1 >>> (Long.SIZE - 1 - pendingBitCount);
    }
    pendingBitCount = bitCount & (Long.SIZE - 1);
  }

  /** Pads the stream to a whole byte. */
  void finishStream() {
    Bits.storeWord(streams, streamsLength, pendingBits);
    streamsLength += Math.ceilDiv(pendingBitCount, Byte.SIZE);
    pendingBits = 0;
    pendingBitCount = 0;
  }

  /** Replaces the content of {@code payload}. */
  void writePayload(AdaptiveCompressor compressor, ByteWriter payload) {
    int maxLength = Codec.getMaxPayloadLength(directory.getLength());
    if (compressedDirectory.length < maxLength) {
      compressedDirectory = new byte[2 * maxLength];
    }
    AdaptiveCompressor.Payload compressed =
        compressor.compress(directory.getArray(), 0, directory.getLength(), compressedDirectory, 0);
    payload.truncate(0);
    payload.writeByte(BlockInput.CODECS.indexOf(compressed.codec()));
    payload.writeVarint(directory.getLength());
    payload.writeField(compressedDirectory, 0, compressed.length());
    payload.writeBytes(streams, 0, streamsLength);
  }
}
