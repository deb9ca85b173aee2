package io.regionstore.rpc;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;

/** Copies a message that is already serialized. */
record ByteStringCodec() implements Codec<ByteString> {
  @Override
  public void encode(ByteString message, ByteBuf output) {
    output.writeBytes(message.asReadOnlyByteBuffer());
  }

  @Override
  public int getEncodedBytes(ByteString message) {
    return message.size();
  }

  @Override
  public ByteString decode(ByteBuf input) {
    return ByteString.copyFrom(input.nioBuffer());
  }
}
