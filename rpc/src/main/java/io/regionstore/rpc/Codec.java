package io.regionstore.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;

/** Writes a message straight into a socket buffer, and reads it from one. */
public interface Codec<T> {
  void encode(T message, ByteBuf output);

  /** Decodes all of {@code input}, which is valid only during this call. Throws if malformed. */
  T decode(ByteBuf input);

  /** Returns the codec of the protobuf message that {@code parser} parses. */
  static <T extends MessageLite> Codec<T> forProtobuf(Parser<T> parser) {
    return new ProtobufCodec<>(parser);
  }
}
