package io.regionstore.client;

import io.regionstore.protocol.LoadFileContent;
import io.regionstore.runtime.StoreException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Sorted rows that {@link AsyncTable#load} adds to a table. A {@link LoadFileBuilder} creates it,
 * without a cluster. Immutable.
 */
public final class LoadFile {
  /** "RSLOAD02". The creation time, its complement, and the {@link LoadFileContent} follow. */
  private static final long TIMED_MAGIC = 0x5253_4c4f_4144_3032L;

  private static final int HEADER_BYTES = 3 * Long.BYTES;

  private final LoadFileContent content;
  private final long creationTimeMicros;

  LoadFile(LoadFileContent content, long creationTimeMicros) {
    this.content = content;
    this.creationTimeMicros = creationTimeMicros;
  }

  /**
   * Reads the result of {@link #toByteArray}.
   *
   * @throws InvalidRequestException if {@code bytes} are corrupt, truncated, or no load file
   */
  public static LoadFile parse(byte[] bytes) {
    try {
      ByteBuffer header = ByteBuffer.wrap(bytes);
      if (bytes.length < HEADER_BYTES || header.getLong() != TIMED_MAGIC) {
        return new LoadFile(LoadFileContent.parse(bytes.clone()), /* creationTimeMicros= */ 0);
      }
      long creationTimeMicros = header.getLong();
      if (header.getLong() != ~creationTimeMicros) {
        throw LoadFileContent.createError("is corrupt: its creation time does not match its copy");
      }
      return new LoadFile(
          LoadFileContent.parse(Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length)),
          creationTimeMicros);
    } catch (StoreException failure) {
      throw new InvalidRequestException(String.valueOf(failure.getMessage()));
    }
  }

  public byte[] toByteArray() {
    return ByteBuffer.allocate(HEADER_BYTES + content.getBytes().length)
        .putLong(TIMED_MAGIC)
        .putLong(creationTimeMicros)
        .putLong(~creationTimeMicros)
        .put(content.getBytes())
        .array();
  }

  /** Returns when the file's load was started, or 0 if that is unknown. */
  @InternalApi
  public long getCreationTimeMicros() {
    return creationTimeMicros;
  }

  @InternalApi
  public LoadFileContent getContent() {
    return content;
  }
}
