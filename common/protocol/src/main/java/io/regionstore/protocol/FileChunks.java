package io.regionstore.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.zip.CRC32C;

/** The checksummed unit in which a backup or restore sends a file between client and server. */
public final class FileChunks {
  /** Bounds the time for which a chunk occupies a region server's event loop. */
  public static final int MAX_LENGTH = 1 << 20;

  private FileChunks() {}

  /** Returns a chunk that owns {@code content}. */
  public static FileChunk createChunk(byte[] content) {
    ByteString bytes = UnsafeByteOperations.unsafeWrap(content);
    return FileChunk.newBuilder().setContent(bytes).setChecksum(computeChecksum(bytes)).build();
  }

  /** Returns the content, or throws {@code UNAVAILABLE}, since another transfer may succeed. */
  public static ByteString verifyChunk(FileChunk chunk) {
    if (computeChecksum(chunk.getContent()) != chunk.getChecksum()) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "a chunk of " + chunk.getContent().size() + " bytes was corrupted in transit");
    }
    return chunk.getContent();
  }

  /** Returns the CRC32C of {@code bytes}. */
  public static int computeChecksum(ByteString bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes.asReadOnlyByteBuffer());
    return (int) checksum.getValue();
  }
}
