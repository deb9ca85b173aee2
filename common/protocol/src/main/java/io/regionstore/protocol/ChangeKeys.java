package io.regionstore.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;

/**
 * The sort key of a change in memtables, change files and cursors.
 *
 * <pre>
 * changeKey = position:8 rowKey     the row key of a range delete is empty
 * </pre>
 *
 * <p>Two servers can assign the same position to different rows, whose regions may merge later.
 */
public final class ChangeKeys {
  public static final int ROW_KEY_OFFSET = Long.BYTES;

  private ChangeKeys() {}

  /** Returns the lowest key of {@code position}, which is not negative. */
  public static ByteString createFirstKey(long position) {
    return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(0, position));
  }

  public static ByteString createKey(long position, byte[] rowKey) {
    return UnsafeByteOperations.unsafeWrap(
        ByteBuffer.allocate(Long.BYTES + rowKey.length).putLong(position).put(rowKey).array());
  }

  /** Returns the lowest key above that of a change. */
  public static ByteString createKeyAfter(long position, byte[] rowKey) {
    return UnsafeByteOperations.unsafeWrap(
        ByteBuffer.allocate(Long.BYTES + rowKey.length + 1).putLong(position).put(rowKey).array());
  }

  /** Returns the position at or below which every change precedes {@code cursor}. */
  public static long getWatermark(ChangeCursor cursor) {
    return getPosition(cursor.getNextChangeKey()) - 1;
  }

  public static boolean isValid(ByteString changeKey) {
    return changeKey.size() >= ROW_KEY_OFFSET && getPosition(changeKey) > 0;
  }

  public static long getPosition(ByteString changeKey) {
    return changeKey.asReadOnlyByteBuffer().getLong();
  }
}
