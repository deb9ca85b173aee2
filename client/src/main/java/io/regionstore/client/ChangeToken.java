package io.regionstore.client;

import com.google.protobuf.InvalidProtocolBufferException;
import io.regionstore.client.internal.core.Arguments;
import io.regionstore.protocol.ChangeCursor;
import io.regionstore.protocol.ChangeKeys;
import io.regionstore.protocol.ChangeTokenContent;
import io.regionstore.protocol.KeyRange;
import io.regionstore.runtime.ErrorCode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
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
        .mapToLong(cursor -> ChangeKeys.getPosition(cursor.getNextChangeKey()) - 1)
        .min()
        .orElseThrow();
  }

  /**
   * Returns this point for the keys that are also in [startKey, endKey), to divide a stream among
   * consumers. An empty key is unbounded.
   */
  public ChangeToken withRange(byte[] startKey, byte[] endKey) {
    KeyRange range = Arguments.copyRange(startKey, endKey);
    ChangeTokenContent.Builder narrowed = content.toBuilder().clearCursors();
    for (ChangeCursor cursor : content.getCursorsList()) {
      KeyRange part = range.intersect(KeyRange.of(cursor));
      if (!part.isEmpty()) {
        narrowed.addCursors(cursor.toBuilder().setStartKey(part.start()).setEndKey(part.end()));
      }
    }
    if (narrowed.getCursorsCount() == 0) {
      throw new InvalidRequestException("the change token has no key in " + range);
    }
    return new ChangeToken(narrowed.build());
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
    return content.getCursorsCount() > 0
        && content.getCursorsList().stream()
            .allMatch(cursor -> ChangeKeys.isValid(cursor.getNextChangeKey()));
  }
}
