package io.regionstore.protocol;

import com.google.protobuf.ByteString;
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

  public static boolean isValid(ByteString changeKey) {
    return changeKey.size() >= ROW_KEY_OFFSET && getPosition(changeKey) > 0;
  }

  public static long getPosition(ByteString changeKey) {
    return changeKey.asReadOnlyByteBuffer().getLong();
  }
}
