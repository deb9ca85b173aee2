package io.regionstore.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** Writes a message straight into a socket buffer, and reads it from one. */
public interface Codec<T> {
  void encode(T message, ByteBuf output);

  /**
   * Writes the start of the encoding, and returns the rest: a payload that the transport may retain
   * and send without a copy. Its owner may release it afterwards, but must not change it.
   */
  default ByteBuf encodeHead(T message, ByteBuf output) {
    encode(message, output);
    return Unpooled.EMPTY_BUFFER;
  }

  /** Returns the size of the encoding, or 0 if it is known only after encoding. */
  default int getEncodedBytes(T message) {
    return 0;
  }

  /** Throws if {@link #decode} rejects every input of {@code sizeBytes}. */
  default void checkEncodedBytes(int sizeBytes) {}

  /**
   * Decodes all of {@code input}, or throws if it is malformed. Unless it is retained, the input of
   * a request is valid until its handler returns, and that of a response only during this call.
   */
  T decode(ByteBuf input);

  /** Returns the codec of the protobuf message that {@code parser} parses. */
  static <T extends MessageLite> Codec<T> forProtobuf(Parser<T> parser) {
    return new ProtobufCodec<>(parser, /* aliasesInput= */ false);
  }

  /** Saves a copy of each field of type bytes, which then keeps its whole message reachable. */
  static <T extends MessageLite> Codec<T> forAliasedProtobuf(Parser<T> parser) {
    return new ProtobufCodec<>(parser, /* aliasesInput= */ true);
  }

  /** Returns the codec of a message without content, which needs no parser. */
  static <T> Codec<T> forConstant(T constant) {
    return new Codec<>() {
      @Override
      public void encode(T message, ByteBuf output) {}

      @Override
      public T decode(ByteBuf input) {
        return constant;
      }
    };
  }
}
