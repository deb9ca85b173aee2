package io.regionstore.rpc;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;

/** Writes a message straight into a socket buffer, and reads it from one. */
public interface Codec<T> {
  void encode(T message, ByteBuf output);

  /** Decodes all of {@code input}, which is valid only during this call. Throws if malformed. */
  T decode(ByteBuf input);

  /** Returns the codec of the protobuf message that {@code parser} parses. */
  static <T extends MessageLite> Codec<T> forProtobuf(Parser<T> parser) {
    return new Codec<>() {
      @Override
      public void encode(T message, ByteBuf output) {
        output.writeBytes(message.toByteArray());
      }

      @Override
      public T decode(ByteBuf input) {
        try {
          return parser.parseFrom(input.nioBuffer());
        } catch (InvalidProtocolBufferException exception) {
          throw new StoreException(
              ErrorCode.INVALID_ARGUMENT, "malformed message: " + exception.getMessage());
        }
      }
    };
  }
}
