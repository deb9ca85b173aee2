package io.regionstore.coordination;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.function.ToIntFunction;

/** Parses records that this system stored. */
public final class StoredMessages {
  private StoredMessages() {}

  /** Throws {@code CORRUPTED}, naming {@code source}, if {@code bytes} is not such a message. */
  public static <T> T parse(Parser<T> parser, byte[] bytes, String source) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException exception) {
      throw new StoreException(ErrorCode.CORRUPTED, "cannot parse " + source, exception);
    }
  }

  /** As {@link #parse}, and also rejects a format version outside 1 to {@code maxFormatVersion}. */
  public static <T> T parseVersioned(
      Parser<T> parser,
      byte[] bytes,
      String source,
      ToIntFunction<T> getFormatVersion,
      int maxFormatVersion) {
    T message = parse(parser, bytes, source);
    int formatVersion = getFormatVersion.applyAsInt(message);
    if (formatVersion < 1 || formatVersion > maxFormatVersion) {
      throw new StoreException(
          ErrorCode.CORRUPTED,
          "%s has unsupported formatVersion=%d, expected 1 to %d"
              .formatted(source, formatVersion, maxFormatVersion));
    }
    return message;
  }
}
