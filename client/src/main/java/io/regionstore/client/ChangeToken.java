package io.regionstore.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.regionstore.client.internal.core.Arguments;
import io.regionstore.protocol.ChangeCursor;
import io.regionstore.protocol.ChangeCursors;
import io.regionstore.protocol.ChangeKeys;
import io.regionstore.protocol.ChangeTokenContent;
import io.regionstore.protocol.KeyRange;
import io.regionstore.runtime.ErrorCode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A point in the change stream of a key range of one table. Immutable. {@link #toString} returns
 * text that {@link #parse} accepts in any process.
 */
public final class ChangeToken {
  @InternalApi public final ChangeTokenContent content;

  @InternalApi
  public ChangeToken(ChangeTokenContent content) {
    this.content = content;
  }

  /** Throws {@link InvalidRequestException} unless {@code text} is a whole token. */
  public static ChangeToken parse(String text) {
    try {
      byte[] bytes = Base64.getUrlDecoder().decode(text);
      var token =
          new ChangeToken(
              ChangeTokenContent.parseFrom(
                  Arrays.copyOf(bytes, Math.max(0, bytes.length - Integer.BYTES))));
      if (token.toString().equals(text) && token.hasValidCursors()) {
        return token;
      }
      throw new InvalidRequestException("the change token is empty, truncated or modified");
    } catch (IllegalArgumentException | InvalidProtocolBufferException failure) {
      throw new InvalidRequestException(
          ErrorCode.INVALID_ARGUMENT,
          "the change token is malformed: " + failure.getMessage(),
          failure);
    }
  }

  public byte[] getStartKey() {
    return content.getCursors(0).getStartKey().toByteArray();
  }

  /** Returns the exclusive end of the key range. Empty is unbounded. */
  public byte[] getEndKey() {
    return content.getCursors(content.getCursorsCount() - 1).getEndKey().toByteArray();
  }

  /** Returns a position at or below which every change of the key range precedes this token. */
  public long getWatermark() {
    return content.getCursorsList().stream()
        .mapToLong(ChangeKeys::getWatermark)
        .min()
        .orElseThrow();
  }

  /**
   * Returns this point for the keys that are also in [startKey, endKey), to divide a stream among
   * consumers. An empty key is unbounded.
   */
  public ChangeToken withRange(byte[] startKey, byte[] endKey) {
    KeyRange range = Arguments.copyRange(startKey, endKey);
    List<ChangeCursor> cursors = ChangeCursors.narrowCursors(content.getCursorsList(), range);
    if (cursors.isEmpty()) {
      throw new InvalidRequestException("the change token has no key in " + range);
    }
    return withCursors(cursors);
  }

  /**
   * Returns the point of this stream and key range that precedes every change at or above {@code
   * position}, which is a time in microseconds. A read from it fails as from an expired token if
   * the table had no stream at that time.
   */
  public ChangeToken withStartPosition(long position) {
    return new ChangeToken(
            content.toBuilder().clearHistories().setStartPosition(Math.max(1, position)).build())
        .withCursors(
            List.of(
                ChangeCursor.newBuilder()
                    .setStartKey(ByteString.copyFrom(getStartKey()))
                    .setEndKey(ByteString.copyFrom(getEndKey()))
                    .setNextChangeKey(ChangeKeys.createFirstKey(Math.max(1, position)))
                    .build()));
  }

  /** {@code cursors} are adjacent, in key order. */
  @InternalApi
  public ChangeToken withCursors(Iterable<ChangeCursor> cursors) {
    return new ChangeToken(
        content.toBuilder()
            .clearCursors()
            .addAllCursors(ChangeCursors.coalesceCursors(cursors))
            .build());
  }

  /** Returns the content and its CRC32C in URL-safe Base64. */
  @Override
  public String toString() {
    byte[] bytes = content.toByteArray();
    var checksum = new CRC32C();
    checksum.update(bytes);
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(
            ByteBuffer.allocate(bytes.length + Integer.BYTES)
                .put(bytes)
                .putInt((int) checksum.getValue())
                .array());
  }

  private boolean hasValidCursors() {
    ByteString expectedStartKey = null;
    for (ChangeCursor cursor : content.getCursorsList()) {
      if (!ChangeKeys.isValid(cursor.getNextChangeKey())
          || cursor.hasCopyKey()
          || KeyRange.of(cursor).isEmpty()
          || (expectedStartKey != null
              && (expectedStartKey.isEmpty() || !expectedStartKey.equals(cursor.getStartKey())))) {
        return false;
      }
      expectedStartKey = cursor.getEndKey();
    }
    return expectedStartKey != null;
  }
}
