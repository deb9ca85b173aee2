package io.regionstore.runtime;

import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4JNIFastResetCompressor;
import net.jpountz.util.Native;

/** Compresses into the LZ4 block format. Thread-safe. */
public final class Lz4Blocks {
  private static final LZ4Factory FACTORY = LZ4Factory.fastestInstance();

  /** Only the native library, which some platforms cannot load, has the acceleration parameter. */
  private static final boolean IS_NATIVE = Native.isLoaded();

  private Lz4Blocks() {}

  public static int getMaxCompressedLength(int length) {
    return FACTORY.fastCompressor().maxCompressedLength(length);
  }

  /**
   * Compresses {@code length} bytes to {@code target[targetOffset]}, and returns the new length.
   *
   * @param acceleration 1 for the best ratio. A higher value is faster, and finds fewer matches
   */
  public static int compress(
      byte[] source, int offset, int length, byte[] target, int targetOffset, int acceleration) {
    if (!IS_NATIVE) {
      return FACTORY.fastCompressor().compress(source, offset, length, target, targetOffset);
    }
    try (LZ4JNIFastResetCompressor compressor = FACTORY.fastResetCompressor(acceleration)) {
      return compressor.compress(source, offset, length, target, targetOffset);
    }
  }
}
