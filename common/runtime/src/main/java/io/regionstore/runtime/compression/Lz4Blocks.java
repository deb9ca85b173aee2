package io.regionstore.runtime.compression;

import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4JNIFastResetCompressor;
import net.jpountz.util.Native;

/** Implements {@link Codec#LZ4}. Thread-safe. */
final class Lz4Blocks {
  /** A quarter faster than 1, for blocks that are 1 to 2% larger. */
  private static final int ACCELERATION = 2;

  private static final LZ4Factory FACTORY = LZ4Factory.fastestInstance();

  /** Only the native library, which some platforms cannot load, has the acceleration parameter. */
  private static final boolean IS_NATIVE = Native.isLoaded();

  private Lz4Blocks() {}

  static int getMaxCompressedLength(int length) {
    return FACTORY.fastCompressor().maxCompressedLength(length);
  }

  static int compress(byte[] source, int offset, int length, byte[] target, int targetOffset) {
    if (!IS_NATIVE) {
      return FACTORY.fastCompressor().compress(source, offset, length, target, targetOffset);
    }
    try (LZ4JNIFastResetCompressor compressor = FACTORY.fastResetCompressor(ACCELERATION)) {
      return compressor.compress(source, offset, length, target, targetOffset);
    }
  }

  static int decompress(byte[] source, int offset, int length, byte[] target, int maxLength) {
    return FACTORY.safeDecompressor().decompress(source, offset, length, target, 0, maxLength);
  }
}
