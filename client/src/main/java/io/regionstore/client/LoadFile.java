package io.regionstore.client;

import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.LoadFileContent;
import io.regionstore.runtime.StoreException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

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
  private final long rowChecksum;

  LoadFile(LoadFileContent content, long creationTimeMicros) {
    this(content, creationTimeMicros, /* rowChecksum= */ 0);
  }

  private LoadFile(LoadFileContent content, long creationTimeMicros, long rowChecksum) {
    this.rowChecksum = rowChecksum;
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

  /** Returns a file without rows, with which the regions of {@code range} can be probed. */
  @InternalApi
  public static LoadFile createEmpty(long loadId, long creationTimeMicros, KeyRange range) {
    return new LoadFile(
        LoadFileContent.encode(loadId, range, List.of(), new byte[0], 0, 0), creationTimeMicros);
  }

  /**
   * Returns a copy that a region rejects if a load with the same name and other rows has covered
   * one of its row keys, or any key of a file from {@link #createEmpty}. 0 is for a load without a
   * name, and {@link #toByteArray} omits the checksum.
   */
  @InternalApi
  public LoadFile withRowChecksum(long rowChecksum) {
    return new LoadFile(content, creationTimeMicros, rowChecksum);
  }

  @InternalApi
  public long getRowChecksum() {
    return rowChecksum;
  }

  @InternalApi
  public LoadFileContent getContent() {
    return content;
  }
}
