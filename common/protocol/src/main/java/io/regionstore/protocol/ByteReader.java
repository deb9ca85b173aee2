package io.regionstore.protocol;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.Objects;

/** Reads what {@link ByteWriter} wrote. Throws {@code INVALID_ARGUMENT} on malformed input. */
public final class ByteReader {
  private static final byte[] NO_BYTES = {};

  private byte[] array = NO_BYTES;
  private int position;
  private int limit;

  /** Points this reader at the given bytes. */
  public void reset(byte[] newArray, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, newArray.length);
    array = newArray;
    position = offset;
    limit = offset + length;
  }

  public byte[] getArray() {
    return array;
  }

  public int getPosition() {
    return position;
  }

  public boolean hasRemaining() {
    return position < limit;
  }

  public int readByte() {
    return array[skipBytes(1)] & 0xff;
  }

  public long readLong() {
    return (long) ByteWriter.LONG_VIEW.get(array, skipBytes(Long.BYTES));
  }

  public int readVarint() {
    return position < limit && array[position] >= 0 ? array[position++] : readMultiByteVarint();
  }

  private int readMultiByteVarint() {
    long value = 0;
    for (int shift = 0; shift < Integer.SIZE; shift += 7) {
      int group = readByte();
      value |= (group & 0x7fL) << shift;
      if (group < 0x80 && value <= Integer.MAX_VALUE) {
        return (int) value;
      }
    }
    throw new StoreException(
        ErrorCode.INVALID_ARGUMENT,
        "malformed data: a varint exceeds 31 bits at offset " + position);
  }

  /** Advances by {@code count} bytes, and returns the offset of the first. */
  public int skipBytes(int count) {
    if (count > limit - position) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "malformed data: expected %d more bytes, found %d".formatted(count, limit - position));
    }
    position += count;
    return position - count;
  }
}
