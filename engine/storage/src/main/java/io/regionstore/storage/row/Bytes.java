package io.regionstore.storage.row;

import io.regionstore.storage.file.BloomFilter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Big-endian access to byte arrays, and unsigned comparison of their slices. */
public final class Bytes {
  public static final byte[] EMPTY = new byte[0];
  public static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private Bytes() {}

  public static int getInt(byte[] array, int offset) {
    return (int) INT_VIEW.get(array, offset);
  }

  public static void setInt(byte[] array, int offset, int value) {
    INT_VIEW.set(array, offset, value);
  }

  public static long getLong(byte[] array, int offset) {
    return (long) LONG_VIEW.get(array, offset);
  }

  public static void setLong(byte[] array, int offset, long value) {
    LONG_VIEW.set(array, offset, value);
  }

  /** Returns the 8 bytes at {@code offset}, with zeros for those at or after {@code endOffset}. */
  public static long getPaddedLong(byte[] array, int offset, int endOffset) {
    if (endOffset - offset >= Long.BYTES) {
      return getLong(array, offset);
    }
    if (endOffset > offset && array.length - offset >= Long.BYTES) {
      return getLong(array, offset) & ~(-1L >>> (Byte.SIZE * (endOffset - offset)));
    }
    long value = 0;
    for (int index = offset; index < endOffset; index++) {
      value |= (array[index] & 0xffL) << (Byte.SIZE * (Long.BYTES - 1 - (index - offset)));
    }
    return value;
  }

  /** Compares two ranges in unsigned order. For short ones it is faster than the JDK's method. */
  public static int compareRanges(
      byte[] left, int leftOffset, int leftLength, byte[] right, int rightOffset, int rightLength) {
    int commonLength = Math.min(leftLength, rightLength);
    if (commonLength > 2 * Long.BYTES) {
      return Arrays.compareUnsigned(
          left, leftOffset, leftOffset + leftLength, right, rightOffset, rightOffset + rightLength);
    }
    long leftWord = getPaddedLong(left, leftOffset, leftOffset + commonLength);
    long rightWord = getPaddedLong(right, rightOffset, rightOffset + commonLength);
    if (leftWord == rightWord && commonLength > Long.BYTES) {
      leftWord = getLong(left, leftOffset + commonLength - Long.BYTES);
      rightWord = getLong(right, rightOffset + commonLength - Long.BYTES);
    }
    return leftWord == rightWord
        ? leftLength - rightLength
        : Long.compareUnsigned(leftWord, rightWord);
  }

  /** Returns the lowest key above the given one. */
  public static byte[] createSuccessor(byte[] array, int offset, int length) {
    byte[] successor = new byte[length + 1];
    System.arraycopy(array, offset, successor, 0, length);
    return successor;
  }

  /** A bijective hash function. It is part of the file format, through {@link BloomFilter}. */
  public static long mixBits(long value) {
    long mixed = (value ^ (value >>> 32)) * GOLDEN_RATIO;
    mixed = (mixed ^ (mixed >>> 29)) * GOLDEN_RATIO;
    return mixed ^ (mixed >>> 32);
  }

  public static byte[] concatenate(byte[] first, byte[] second) {
    byte[] result = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, result, first.length, second.length);
    return result;
  }
}
