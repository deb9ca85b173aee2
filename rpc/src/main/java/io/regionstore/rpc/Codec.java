package io.regionstore.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;

/** Writes a message straight into a socket buffer, and reads it from one. */
public interface Codec<T> {
  void encode(T message, ByteBuf output);

  /**
   * Decodes all of {@code input}, or throws if it is malformed. Unless it is retained, the input of
   * a request is valid until its handler returns, and that of a response only during this call.
   */
  T decode(ByteBuf input);

  /** Returns the codec of the protobuf message that {@code parser} parses. */
  static <T extends MessageLite> Codec<T> forProtobuf(Parser<T> parser) {
    return new ProtobufCodec<>(parser);
  }
}
