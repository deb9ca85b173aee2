package io.regionstore.runtime.compression;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Operations on 8 bytes at a time. The first byte is the least significant of its word. */
final class Words {
  static final long LOW_BITS = 0x0101010101010101L;
  static final long HIGH_BITS = 0x8080808080808080L;
  static final long LOW_NIBBLES = 0x0f0f0f0f0f0f0f0fL;

  private static final VarHandle WORD_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  // This module is compiled for Java 17, which lacks these intrinsics. Only servers call them.
  private static final MethodHandle COMPRESS = findBitOperation("compress");
  private static final MethodHandle EXPAND = findBitOperation("expand");

  private Words() {}

  private static MethodHandle findBitOperation(String name) {
    try {
      return MethodHandles.lookup()
          .findStatic(Long.class, name, MethodType.methodType(long.class, long.class, long.class));
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("the template codec needs Long." + name + " of Java 19", exception);
    }
  }

  /** Returns the bits of {@code word} that {@code mask} selects, as adjacent low bits. */
  static long compressBits(long word, long mask) {
    try {
      return (long) COMPRESS.invokeExact(word, mask);
    } catch (Throwable failure) {
      throw new LinkageError("Long.compress failed", failure);
    }
  }

  /** Reverses {@link #compressBits}, and ignores further bits. */
  static long expandBits(long bits, long mask) {
    try {
      return (long) EXPAND.invokeExact(bits, mask);
    } catch (Throwable failure) {
      throw new LinkageError("Long.expand failed", failure);
    }
  }

  static long getWord(byte[] array, int offset) {
    return (long) WORD_VIEW.get(array, offset);
  }

  static void setWord(byte[] array, int offset, long word) {
    WORD_VIEW.set(array, offset, word);
  }

  /** Sets the high bit of each byte that is one of {@code count} ASCII codes from {@code first}. */
  static long matchRange(long word, int first, int count) {
    long ascii = word & ~HIGH_BITS;
    return (ascii + (0x80 - first) * LOW_BITS)
        & ~(ascii + (0x80 - first - count) * LOW_BITS)
        & ~word
        & HIGH_BITS;
  }

  /** Returns the mask of the first {@code count} bytes, which is positive and may exceed 8. */
  static long selectBytes(int count) {
    return -1L >>> Math.max(0, Long.SIZE - Byte.SIZE * count);
  }

  /** Returns the number of bytes before the first that is not 0. */
  static int countZeroBytes(long word) {
    return Long.numberOfTrailingZeros(word) >>> 3;
  }
}
