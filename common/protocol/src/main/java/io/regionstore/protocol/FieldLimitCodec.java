package io.regionstore.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.regionstore.rpc.Codec;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;

/** A protobuf codec that counts a large message's fields before it parses them. */
final class FieldLimitCodec<T extends MessageLite> implements Codec<T> {
  /** For a request without rows or lists of keys. It holds any schema, or one chunk of a file. */
  static final int MAX_SMALL_REQUEST_BYTES = 2 << 20;

  /** A rule of an update has up to four fields, and a filter up to 10,240. */
  static final int MAX_FIELD_COUNT = 5 * Limits.MAX_ELEMENT_COUNT;

  private static final FieldCounter COUNTER = new FieldCounter(MAX_FIELD_COUNT);

  private final Codec<T> codec;
  private final int maxSizeBytes;

  FieldLimitCodec(Codec<T> codec, int maxSizeBytes) {
    this.codec = codec;
    this.maxSizeBytes = maxSizeBytes;
  }

  /** Leaves the limit of the size to the transport. */
  FieldLimitCodec(Parser<T> parser) {
    this(Codec.forProtobuf(parser), Integer.MAX_VALUE);
  }

  @Override
  public void encode(T message, ByteBuf output) {
    codec.encode(message, output);
  }

  @Override
  public int getEncodedBytes(T message) {
    return codec.getEncodedBytes(message);
  }

  @Override
  public void checkEncodedBytes(int sizeBytes) {
    Limits.checkLength("request", sizeBytes, maxSizeBytes);
  }

  @Override
  public T decode(ByteBuf input) {
    checkEncodedBytes(input.readableBytes());
    if (input.readableBytes() > MAX_FIELD_COUNT) {
      // Not in the constructor, because building descriptors would slow the start of every client.
      Descriptor type = ((Message) codec.decode(Unpooled.EMPTY_BUFFER)).getDescriptorForType();
      try {
        COUNTER.countFields(CodedInputStream.newInstance(input.nioBuffer()), type);
      } catch (IOException malformed) {
        throw new StoreException(
            ErrorCode.INVALID_ARGUMENT, String.valueOf(malformed.getMessage()), malformed);
      }
    }
    return codec.decode(input);
  }
}
