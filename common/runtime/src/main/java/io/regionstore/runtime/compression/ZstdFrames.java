package io.regionstore.runtime.compression;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.lang.ref.Cleaner;

/**
 * Implements {@link Codec#ZSTD}. Thread-safe. The measurements behind the parameters are in
 * journal/decisions/codecs.md.
 */
final class ZstdFrames {
  /**
   * The library accesses heap arrays without a copy, so a garbage collection may have to wait for
   * the end of a call. A frame of this size takes about half a millisecond.
   */
  static final int MAX_FRAME_CONTENT_BYTES = 256 << 10;

  /** Negative levels omit entropy coding, which is most of the gain over LZ4. */
  private static final int LEVEL = 1;

  // These find fewer short matches than the level's defaults, and take a tenth less time.
  private static final int MIN_MATCH_BYTES = 6;
  private static final int HASH_TABLE_BITS = 11;

  private static final Cleaner CLEANER = Cleaner.create();
  private static final ThreadLocal<Contexts> CONTEXTS =
      ThreadLocal.withInitial(ZstdFrames::createContexts);

  /** The native memory of one thread. It is freed after the thread has ended. */
  private record Contexts(ZstdCompressCtx compressor, ZstdDecompressCtx decompressor) {}

  private ZstdFrames() {}

  /** The bound is additive for frames of 128 KiB or more, so only the last has its own term. */
  static int getMaxCompressedLength(int length) {
    int lastFrameLength = length % MAX_FRAME_CONTENT_BYTES;
    return Math.toIntExact(
        Zstd.compressBound(length - lastFrameLength) + Zstd.compressBound(lastFrameLength));
  }

  static int compress(byte[] source, int offset, int length, byte[] target, int targetOffset) {
    ZstdCompressCtx compressor = CONTEXTS.get().compressor();
    int frameOffset = targetOffset;
    for (int position = 0; position < length; position += MAX_FRAME_CONTENT_BYTES) {
      frameOffset +=
          compressor.compressByteArray(
              target,
              frameOffset,
              target.length - frameOffset,
              source,
              offset + position,
              Math.min(MAX_FRAME_CONTENT_BYTES, length - position));
    }
    return frameOffset - targetOffset;
  }

  static int decompress(byte[] source, int offset, int length, byte[] target, int maxLength) {
    ZstdDecompressCtx decompressor = CONTEXTS.get().decompressor();
    int contentLength = 0;
    for (int position = 0; position < length; ) {
      int frameLength =
          maxLength <= MAX_FRAME_CONTENT_BYTES
              ? length
              : (int) Zstd.findFrameCompressedSize(source, offset + position, length - position);
      contentLength +=
          decompressor.decompressByteArray(
              target,
              contentLength,
              maxLength - contentLength,
              source,
              offset + position,
              frameLength);
      position += frameLength;
    }
    return contentLength;
  }

  private static Contexts createContexts() {
    var contexts =
        new Contexts(
            new ZstdCompressCtx()
                .setLevel(LEVEL)
                .setMinMatch(MIN_MATCH_BYTES)
                .setHashLog(HASH_TABLE_BITS),
            new ZstdDecompressCtx());
    CLEANER.register(contexts, contexts.compressor()::close);
    CLEANER.register(contexts, contexts.decompressor()::close);
    return contexts;
  }
}
