package io.regionstore.rpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Serializes a protobuf message into a buffer's own memory, and parses it from a copy in the heap.
 *
 * @param aliasesInput whether fields of type bytes refer to that copy, and are not copied again
 */
record ProtobufCodec<T extends MessageLite>(Parser<T> parser, boolean aliasesInput)
    implements Codec<T> {
  @Override
  public void encode(T message, ByteBuf output) {
    int size = message.getSerializedSize();
    if (size == 0) {
      return;
    }
    int start = output.ensureWritable(size).writerIndex();
    CodedOutputStream stream = CodedOutputStream.newInstance(output.internalNioBuffer(start, size));
    try {
      message.writeTo(stream);
      stream.flush();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    output.writerIndex(start + size);
  }

  @Override
  public int getEncodedBytes(T message) {
    return message.getSerializedSize();
  }

  @Override
  public T decode(ByteBuf input) {
    try {
      CodedInputStream stream =
          UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(input)).newCodedInput();
      stream.enableAliasing(aliasesInput);
      T message = parser.parseFrom(stream);
      stream.checkLastTagWas(0);
      return message;
    } catch (InvalidProtocolBufferException exception) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT, "malformed message: " + exception.getMessage());
    }
  }
}
