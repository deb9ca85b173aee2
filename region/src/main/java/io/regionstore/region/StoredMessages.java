package io.regionstore.region;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;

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
}
