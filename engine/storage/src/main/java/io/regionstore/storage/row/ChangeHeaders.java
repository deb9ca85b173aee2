package io.regionstore.storage.row;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.PackedChanges;
import io.regionstore.protocol.RowEntryCursor;
import java.util.Arrays;

/**
 * Marks a logged row entry as a change of its table's stream. The header precedes the entry's
 * mutations, so it follows them through replays, log followers and moves. Its tag is no valid
 * mutation, so a request cannot have it.
 *
 * <pre>
 * header = 0x06 position:8 streamId:4
 * </pre>
 */
public final class ChangeHeaders {
  public static final int HEADER_BYTES = 1 + Long.BYTES + Integer.BYTES;
  private static final byte TAG = 6;
  private static final int STREAM_ID_OFFSET = 1 + Long.BYTES;
  private static final int MAX_VARINT_BYTES = 5;

  private ChangeHeaders() {}

  /**
   * Adds a header to the current entry of {@code entry}, which reads {@code output}. The cursor
   * must then be reset.
   */
  public static void insertHeader(
      ByteWriter output, RowEntryCursor entry, long position, int streamId) {
    var length = new ByteWriter(MAX_VARINT_BYTES);
    length.writeVarint(HEADER_BYTES + entry.getMutationsLength());
    int offset = length.getLength();
    byte[] prefix = Arrays.copyOf(length.getArray(), offset + HEADER_BYTES);
    prefix[offset] = TAG;
    Bytes.setLong(prefix, offset + 1, position);
    Bytes.setInt(prefix, offset + STREAM_ID_OFFSET, streamId);
    output.replaceRange(
        entry.getResultOffset() + entry.getResultLength(), entry.getMutationsOffset(), prefix);
  }

  public static boolean hasHeader(RowEntryCursor entry) {
    return entry.getMutationsLength() > 0 && entry.getArray()[entry.getMutationsOffset()] == TAG;
  }

  public static long getPosition(RowEntryCursor entry) {
    return Bytes.getLong(entry.getArray(), entry.getMutationsOffset() + 1);
  }

  public static int getStreamId(RowEntryCursor entry) {
    return Bytes.getInt(entry.getArray(), entry.getMutationsOffset() + STREAM_ID_OFFSET);
  }

  /**
   * A replicated change has no operation id, and has its source's position in place of the time.
   */
  public static long getSourcePosition(RowEntryCursor entry) {
    return entry.getClientId() == RowEntryCursor.NO_CLIENT_ID
        ? entry.getOperationTimeNanos()
        : PackedChanges.NO_SOURCE_POSITION;
  }
}
