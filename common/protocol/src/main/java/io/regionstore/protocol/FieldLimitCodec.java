package io.regionstore.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.regionstore.rpc.Codec;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;

/**
 * A protobuf codec that counts a large message's fields before it parses them. A field of two bytes
 * becomes an object of dozens, so the size of a message does not bound its cost.
 */
final class FieldLimitCodec<T extends MessageLite> implements Codec<T> {
  /** For a request without rows or lists of keys. It holds any schema, or one chunk of a file. */
  static final int MAX_SMALL_REQUEST_BYTES = 2 << 20;

  /** An element of a packed field becomes no object. */
  private static final int PACKED_ELEMENTS_PER_FIELD = 8;

  /** A rule of an update has up to four fields, and a filter up to 10,240. */
  static final int MAX_FIELD_COUNT = 5 * Limits.MAX_ELEMENT_COUNT;

  /** The parser's own limit. */
  private static final int MAX_DEPTH = 100;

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
  public T decode(ByteBuf input) {
    Limits.checkLength("request", input.readableBytes(), maxSizeBytes);
    if (input.readableBytes() > MAX_FIELD_COUNT) {
      // Not in the constructor, because building descriptors would slow the start of every client.
      Descriptor type = ((Message) codec.decode(Unpooled.EMPTY_BUFFER)).getDescriptorForType();
      try {
        countFields(CodedInputStream.newInstance(input.nioBuffer()), type, 0, 0);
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
      checkLimits(++fieldCount, depth);
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      int wireType = WireFormat.getTagWireType(tag);
      if (field != null
          && field.getType() == FieldDescriptor.Type.MESSAGE
          && wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        fieldCount = countFields(input, field.getMessageType(), depth + 1, fieldCount);
        input.popLimit(outerLimit);
      } else if (field != null
          && field.isPackable()
          && wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        fieldCount += countVarints(input) / PACKED_ELEMENTS_PER_FIELD;
        checkLimits(fieldCount, depth);
      } else if (wireType != WireFormat.WIRETYPE_START_GROUP
          && wireType != WireFormat.WIRETYPE_END_GROUP) {
        input.skipField(tag);
      }
    }
    return fieldCount;
  }

  private static int countVarints(CodedInputStream input) throws IOException {
    int count = 0;
    for (int remainingBytes = input.readRawVarint32(); remainingBytes > 0; remainingBytes--) {
      count += input.readRawByte() >= 0 ? 1 : 0;
    }
    return count;
  }

  private static void checkLimits(int fieldCount, int depth) throws IOException {
    if (fieldCount > MAX_FIELD_COUNT || depth > MAX_DEPTH) {
      throw new IOException(
          "it has more than %d fields, or more than %d levels"
              .formatted(MAX_FIELD_COUNT, MAX_DEPTH));
    }
  }
}
