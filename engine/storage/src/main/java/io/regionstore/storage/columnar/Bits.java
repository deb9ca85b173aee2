package io.regionstore.storage.columnar;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Bit fields, least significant bit first, and variable-length integers in byte arrays. */
final class Bits {
  /** One unaligned load returns at least this many bits. */
  static final int MIN_LOADED_BITS = Long.SIZE - Byte.SIZE + 1;

  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Bits() {}

  /** Returns the number of significant bits of the unsigned {@code value}. */
  static int getWidth(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  static long encodeZigzag(long value) {
    return (value << 1) ^ (value >> (Long.SIZE - 1));
  }

  static long decodeZigzag(long value) {
    return (value >>> 1) ^ -(value & 1);
  }

  static void storeWord(byte[] array, int offset, long word) {
    LONG_VIEW.set(array, offset, word);
  }

  /** Returns at least {@link #MIN_LOADED_BITS} bits from {@code bitOffset} on. */
  static long loadBits(byte[] array, int bitOffset) {
    return (long) LONG_VIEW.get(array, bitOffset >>> 3) >>> (bitOffset & 7);
  }

  /** Returns a field of 0 to 64 bits. */
  static long readField(byte[] array, int bitOffset, int width) {
    if (width <= MIN_LOADED_BITS) {
      return loadBits(array, bitOffset) & ((1L << width) - 1);
    }
    long word = loadBits(array, bitOffset) | loadBits(array, bitOffset + Byte.SIZE) << Byte.SIZE;
    return word & (-1L >>> (Long.SIZE - width));
  }

  static int getVarintLength(long value) {
    return (getWidth(value | 1) + 6) / 7;
  }

  /** Writes the shortest varint of the unsigned {@code value}, and returns its end offset. */
  static int writeVarint(byte[] target, int offset, long value) {
    int position = offset;
    long remainder = value;
    for (; (remainder & ~0x7fL) != 0; remainder >>>= 7) {
      target[position++] = (byte) (remainder | 0x80);
    }
    target[position] = (byte) remainder;
    return position + 1;
  }
}
