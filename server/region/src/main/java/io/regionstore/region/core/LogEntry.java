package io.regionstore.region.core;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.nio.ByteBuffer;

/**
 * The format of a region host's log entries. One entry holds the rows of one request, and names no
 * region. The log adds the LSN, and the file service the checksum.
 *
 * <pre>
 * entry = version(1 byte) tableId(8) maxTimestamp(8) rowEntry*
 * </pre>
 *
 * @see RowEntryCursor
 */
public final class LogEntry {
  public static final int HEADER_BYTES = 1 + 2 * Long.BYTES;
  private static final byte FORMAT_VERSION = 1;
  private static final int MAX_TIMESTAMP_OFFSET = 1 + Long.BYTES;

  /** No timestamp that the writer had assigned is above {@code maxTimestampMicros}. */
  public record Header(long tableId, long maxTimestampMicros) {}

  private LogEntry() {}

  /** Replaces the content of {@code entry} with a header. */
  public static void begin(ByteWriter entry, long tableId) {
    entry.truncate(0);
    entry.writeByte(FORMAT_VERSION);
    entry.writeLong(tableId);
    entry.writeLong(0);
  }

  public static void finish(ByteWriter entry, long maxTimestampMicros) {
    ByteBuffer.wrap(entry.getArray()).putLong(MAX_TIMESTAMP_OFFSET, maxTimestampMicros);
  }

  /** Returns the header of an entry, and positions {@code rows} before its first row. */
  public static Header read(byte[] bytes, int offset, int length, RowEntryCursor rows) {
    ByteBuffer entry = ByteBuffer.wrap(bytes, offset, length);
    if (length < HEADER_BYTES || entry.get() != FORMAT_VERSION) {
      throw new StoreException(
          ErrorCode.CORRUPTED,
          "a log entry of %d bytes does not have format version %d"
              .formatted(length, FORMAT_VERSION));
    }
    rows.reset(bytes, offset + HEADER_BYTES, length - HEADER_BYTES);
    return new Header(entry.getLong(), entry.getLong());
  }
}
