package io.regionstore.protocol;

import com.google.protobuf.ByteString;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;

/** A growing buffer for the packed formats. Fixed-width integers are big-endian. */
public final class ByteWriter {
  static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private byte[] array;
  private int length;

  public ByteWriter(int initialCapacity) {
    array = new byte[initialCapacity];
  }

  /** Returns the backing array, which a later write may replace. */
  public byte[] getArray() {
    return array;
  }

  public int getLength() {
    return length;
  }

  /** Discards all but the first {@code newLength} bytes. */
  public void truncate(int newLength) {
    length = Objects.checkIndex(newLength, length + 1);
  }

  public void writeByte(int value) {
    reserve(1);
    array[length++] = (byte) value;
  }

  public void writeLong(long value) {
    reserve(Long.BYTES);
    LONG_VIEW.set(array, length, value);
    length += Long.BYTES;
  }

  /** Writes a non-negative value in 7-bit groups, lowest first. */
  public void writeVarint(int value) {
    reserve(5);
    int remainder = value;
    while ((remainder & ~0x7f) != 0) {
      array[length++] = (byte) (remainder | 0x80);
      remainder >>>= 7;
    }
    array[length++] = (byte) remainder;
  }

  public void writeBytes(byte[] source, int offset, int count) {
    reserve(count);
    System.arraycopy(source, offset, array, length, count);
    length += count;
  }

  /** Writes {@code count} as a varint, then the bytes. */
  public void writeField(byte[] source, int offset, int count) {
    writeVarint(count);
    writeBytes(source, offset, count);
  }

  public void writeField(byte[] source) {
    writeField(source, 0, source.length);
  }

  /** Replaces the bytes in [startOffset, endOffset), and moves those after them. */
  public void replaceRange(int startOffset, int endOffset, byte[] replacement) {
    Objects.checkFromToIndex(startOffset, endOffset, length);
    int addedLength = replacement.length - (endOffset - startOffset);
    reserve(addedLength);
    System.arraycopy(array, endOffset, array, endOffset + addedLength, length - endOffset);
    System.arraycopy(replacement, 0, array, startOffset, replacement.length);
    length += addedLength;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(array, length);
  }

  public ByteString toByteString() {
    return ByteString.copyFrom(array, 0, length);
  }

  /** Grows the backing array, if needed, to hold {@code count} more bytes. */
  public void reserve(int count) {
    if (count > array.length - length) {
      array = Arrays.copyOf(array, Math.max(Math.addExact(length, count), 2 * array.length));
    }
  }
}
