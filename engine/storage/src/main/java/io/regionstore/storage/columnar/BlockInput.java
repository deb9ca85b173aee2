package io.regionstore.storage.columnar;

import io.regionstore.protocol.ByteReader;
import io.regionstore.runtime.ArrayScope;
import io.regionstore.runtime.compression.Codec;
import io.regionstore.storage.row.Slice;
import java.util.List;
import java.util.Objects;
import java.util.zip.DataFormatException;

/** Reads the directory of a {@link ColumnarBlock}, and locates its bit streams. */
final class BlockInput {
  /** The codecs of a directory, by stored id. */
  static final List<Codec> CODECS = List.of(Codec.NONE, Codec.LZ4, Codec.ZSTD);

  static final int MAX_DIRECTORY_BYTES = 1 << 20;

  /** The decompressed directory, a copy of the streams, and padding. */
  private final byte[] array;

  private final int directoryLength;
  private final int endOffset;
  private int position;
  private int streamOffset;

  BlockInput(Slice payload, ArrayScope arrays) throws DataFormatException {
    var reader = new ByteReader();
    reader.reset(payload.getArray(), payload.getOffset(), payload.getLength());
    Codec codec = CODECS.get(reader.readByte());
    directoryLength = Objects.checkIndex(reader.readVarint(), MAX_DIRECTORY_BYTES + 1);
    int compressedLength = reader.readVarint();
    int compressedOffset = reader.skipBytes(compressedLength);
    int streamsLength = payload.getEndOffset() - reader.getPosition();
    streamOffset = directoryLength;
    endOffset = directoryLength + streamsLength;
    array = arrays.acquireArray(endOffset + ColumnarBlock.PADDING_BYTES);
    codec.decompress(
        payload.getArray(), compressedOffset, compressedLength, array, directoryLength);
    System.arraycopy(payload.getArray(), reader.getPosition(), array, streamOffset, streamsLength);
  }

  byte[] getArray() {
    return array;
  }

  long readSigned() {
    return Bits.decodeZigzag(readUnsigned());
  }

  /** Reads an unsigned integer, and throws if it exceeds {@code maxValue}. */
  int readBounded(int maxValue) {
    return (int) Objects.checkIndex(readUnsigned(), maxValue + 1L);
  }

  /** Reads the length of a part of the directory, or of a stream. */
  int readLength() {
    return readBounded(endOffset);
  }

  /** Skips {@code length} bytes of the directory, and returns their offset. */
  int skipBytes(int length) {
    int offset = Objects.checkFromIndexSize(position, length, directoryLength);
    position += length;
    return offset;
  }

  /** Skips the next stream, which has {@code length} bytes, and returns its offset in bits. */
  int skipStream(int length) {
    int offset = Objects.checkFromIndexSize(streamOffset, length, endOffset);
    streamOffset += length;
    return offset * Byte.SIZE;
  }

  private long readUnsigned() {
    long group = array[position++];
    long value = group & 0x7f;
    for (int shift = 7; group < 0; shift += 7) {
      group = array[position++];
      value |= (group & 0x7f) << shift;
    }
    return value;
  }
}
