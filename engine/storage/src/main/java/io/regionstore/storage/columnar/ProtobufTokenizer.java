package io.regionstore.storage.columnar;

import com.google.protobuf.WireFormat;

/**
 * Splits values in the protobuf wire format into fields, with each tag as a literal. The fields of
 * a nested message follow its length. Whatever does not parse is one last token.
 */
final class ProtobufTokenizer implements Tokenizer {
  private static final int MAX_VARINT_BYTES = 10;

  @Override
  public Token splitValue(TokenGraph graph, byte[] content, int offset, int endOffset) {
    Token token = graph.startValue();
    for (int position = offset; position < endOffset && !graph.isFull(); ) {
      int fieldEnd = findFieldEnd(content, position, endOffset);
      if (fieldEnd < 0) {
        return Tokenizer.appendRemainder(graph, token, content, position, endOffset);
      }
      int tagEnd = findVarintEnd(content, position, endOffset);
      int wireType = WireFormat.getTagWireType(content[position]);
      if (wireType == WireFormat.WIRETYPE_FIXED32 || wireType == WireFormat.WIRETYPE_FIXED64) {
        token =
            graph.appendToken(
                token, content, position, tagEnd, FieldType.BINARY, fieldEnd - tagEnd);
        token.addField(BinaryField.readWord(content, tagEnd, fieldEnd - tagEnd));
        position = fieldEnd;
        continue;
      }
      int varintEnd = findVarintEnd(content, tagEnd, endOffset);
      if (isMessage(content, varintEnd, fieldEnd)) {
        token = graph.appendToken(token, content, position, tagEnd, FieldType.VARINT, 0);
        token.addField(readVarint(content, tagEnd, varintEnd));
        position = varintEnd;
      } else {
        token = graph.appendToken(token, content, position, tagEnd, FieldType.DELIMITED_BYTES, 0);
        token.addField(fieldEnd - varintEnd, varintEnd);
        position = fieldEnd;
      }
    }
    return token;
  }

  /** Returns whether {@code content[offset, endOffset)} consists of zero or more whole fields. */
  static boolean isMessage(byte[] content, int offset, int endOffset) {
    int position = offset;
    while (position >= 0 && position < endOffset) {
      position = findFieldEnd(content, position, endOffset);
    }
    return position == endOffset;
  }

  /** Returns the end offset of the field whose tag is at {@code offset}, or -1. */
  private static int findFieldEnd(byte[] content, int offset, int endOffset) {
    int tagEnd = findVarintEnd(content, offset, endOffset);
    if (tagEnd < 0) {
      return -1;
    }
    int fieldEnd =
        switch (WireFormat.getTagWireType(content[offset])) {
          case WireFormat.WIRETYPE_VARINT -> findVarintEnd(content, tagEnd, endOffset);
          case WireFormat.WIRETYPE_FIXED32 -> tagEnd + Integer.BYTES;
          case WireFormat.WIRETYPE_FIXED64 -> tagEnd + Long.BYTES;
          case WireFormat.WIRETYPE_LENGTH_DELIMITED -> {
            int lengthEnd = findVarintEnd(content, tagEnd, endOffset);
            long length = lengthEnd < 0 ? -1 : readVarint(content, tagEnd, lengthEnd);
            yield length < 0 || length > endOffset ? -1 : lengthEnd + (int) length;
          }
          default -> -1;
        };
    return fieldEnd <= endOffset ? fieldEnd : -1;
  }

  /** Returns the end offset of a varint of at most 64 bits in its shortest form, or -1. */
  private static int findVarintEnd(byte[] content, int offset, int endOffset) {
    for (int length = 1; length <= Math.min(MAX_VARINT_BYTES, endOffset - offset); length++) {
      int group = content[offset + length - 1];
      if (group >= 0) {
        boolean isCanonical = length == MAX_VARINT_BYTES ? group == 1 : group > 0 || length == 1;
        return isCanonical ? offset + length : -1;
      }
    }
    return -1;
  }

  private static long readVarint(byte[] content, int offset, int endOffset) {
    long value = 0;
    for (int position = endOffset - 1; position >= offset; position--) {
      value = value << 7 | (content[position] & 0x7f);
    }
    return value;
  }
}
