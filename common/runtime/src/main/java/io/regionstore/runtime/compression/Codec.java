package io.regionstore.runtime.compression;

import com.github.luben.zstd.ZstdException;
import java.util.List;
import java.util.zip.DataFormatException;
import net.jpountz.lz4.LZ4Exception;

/** The encodings of a stored payload. Thread-safe. */
public enum Codec {
  NONE,

  /** One block in the LZ4 block format. */
  LZ4,

  /** One or more frames of RFC 8878. */
  ZSTD,

  /** Records as differences from their predecessors. See {@link RecordTemplate}. */
  TEMPLATE;

  private static final int SELF_TEST_BYTES = 1 << 10;

  /**
   * Loads the native libraries, which would otherwise block an event loop for some 300 ms at their
   * first use.
   */
  public static void loadLibraries() {
    try {
      byte[] content = new byte[SELF_TEST_BYTES];
      byte[] payload = new byte[getMaxPayloadLength(content.length)];
      for (Codec codec : List.of(LZ4, ZSTD)) {
        int payloadLength = codec.compress(content, 0, content.length, payload, 0);
        codec.decompress(payload, 0, payloadLength, content, content.length);
      }
    } catch (LinkageError | DataFormatException failure) {
      throw new IllegalStateException(
          "cannot load the compression libraries; java.io.tmpdir=%s must be writable and allow execution: %s"
              .formatted(System.getProperty("java.io.tmpdir"), failure),
          failure);
    }
  }

  /** Returns the space that any codec needs to compress {@code contentLength} bytes. */
  public static int getMaxPayloadLength(int contentLength) {
    return Math.max(
        Lz4Blocks.getMaxCompressedLength(contentLength),
        ZstdFrames.getMaxCompressedLength(contentLength));
  }

  /**
   * Compresses {@code length} bytes to {@code target[targetOffset]}, and returns the new length.
   */
  int compress(byte[] source, int offset, int length, byte[] target, int targetOffset) {
    return switch (this) {
      case NONE -> {
        System.arraycopy(source, offset, target, targetOffset, length);
        yield length;
      }
      case LZ4 -> Lz4Blocks.compress(source, offset, length, target, targetOffset);
      case ZSTD -> ZstdFrames.compress(source, offset, length, target, targetOffset);
      case TEMPLATE -> throw new IllegalStateException("codec=TEMPLATE needs a RecordCompressor");
    };
  }

  /**
   * Decompresses {@code length} bytes to the start of {@code target}.
   *
   * @throws DataFormatException unless they encode exactly {@code contentLength} bytes
   */
  public void decompress(byte[] source, int offset, int length, byte[] target, int contentLength)
      throws DataFormatException {
    try {
      int actualLength =
          switch (this) {
            case NONE -> {
              System.arraycopy(source, offset, target, 0, Math.min(length, contentLength));
              yield length;
            }
            case LZ4 -> Lz4Blocks.decompress(source, offset, length, target, contentLength);
            case ZSTD -> ZstdFrames.decompress(source, offset, length, target, contentLength);
            case TEMPLATE -> TemplateDecoder.decompress(source, offset, length, target);
          };
      if (actualLength != contentLength) {
        throw createFormatException(
            "it has %d bytes, expected %d".formatted(actualLength, contentLength));
      }
    } catch (LZ4Exception | ZstdException | IndexOutOfBoundsException exception) {
      throw createFormatException(exception.toString());
    }
  }

  private DataFormatException createFormatException(String problem) {
    return new DataFormatException(
        "does not decompress with codec=%s: %s".formatted(this, problem));
  }
}
