package io.regionstore.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import io.netty.buffer.ByteBuf;
import io.regionstore.rpc.Codec;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.util.function.Supplier;

/**
 * A protobuf codec that counts a large message's fields before it parses them. A field of two bytes
 * becomes an object of dozens, so the size of a message does not bound its cost.
 */
final class FieldLimitCodec<T extends MessageLite> implements Codec<T> {
  /** A rule of an update has up to four fields, and a filter up to 10,240. */
  static final int MAX_FIELD_COUNT = 5 * Limits.MAX_ELEMENT_COUNT;

  /** The parser's own limit. */
  private static final int MAX_DEPTH = 100;

  private final Codec<T> codec;

  /** Lazy, because building descriptors would slow the start of every client. */
  private final Supplier<Descriptor> descriptor;

  FieldLimitCodec(Parser<T> parser, Supplier<Descriptor> descriptor) {
    this.codec = Codec.forProtobuf(parser);
    this.descriptor = descriptor;
  }

  @Override
  public void encode(T message, ByteBuf output) {
    codec.encode(message, output);
  }

  @Override
  public T decode(ByteBuf input) {
    if (input.readableBytes() > MAX_FIELD_COUNT) {
      try {
        countFields(CodedInputStream.newInstance(input.nioBuffer()), descriptor.get(), 0, 0);
      } catch (IOException malformed) {
        throw new StoreException(
            ErrorCode.INVALID_ARGUMENT, String.valueOf(malformed.getMessage()), malformed);
      }
    }
    return codec.decode(input);
  }

  /** Returns {@code precedingCount} plus the fields of one message, including nested ones. */
  private static int countFields(
      CodedInputStream input, Descriptor type, int depth, int precedingCount) throws IOException {
    int fieldCount = precedingCount;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      if (++fieldCount > MAX_FIELD_COUNT || depth > MAX_DEPTH) {
        throw new IOException(
            "it has more than %d fields, or more than %d levels"
                .formatted(MAX_FIELD_COUNT, MAX_DEPTH));
      }
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      int wireType = WireFormat.getTagWireType(tag);
      if (field != null
          && field.getType() == FieldDescriptor.Type.MESSAGE
          && wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        fieldCount = countFields(input, field.getMessageType(), depth + 1, fieldCount);
        input.popLimit(outerLimit);
      } else if (wireType != WireFormat.WIRETYPE_START_GROUP
          && wireType != WireFormat.WIRETYPE_END_GROUP) {
        input.skipField(tag);
      }
    }
    return fieldCount;
  }
}
