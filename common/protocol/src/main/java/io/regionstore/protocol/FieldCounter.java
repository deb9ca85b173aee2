package io.regionstore.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/**
 * Counts the fields of an encoded protobuf message without parsing it. A field of two bytes becomes
 * an object of dozens, so the size of a message does not bound its cost.
 */
public final class FieldCounter {
  /** An element of a packed field becomes no object. */
  private static final int PACKED_ELEMENTS_PER_FIELD = 8;

  /** The parser's own limit. */
  private static final int MAX_DEPTH = 100;

  private final int maxFieldCount;

  public FieldCounter(int maxFieldCount) {
    this.maxFieldCount = maxFieldCount;
  }

  /**
   * Returns the number of fields in {@code input}, including nested ones.
   *
   * @throws IOException if it is malformed, or has too many fields or levels
   */
  public int countFields(CodedInputStream input, Descriptor type) throws IOException {
    return countFields(input, type, 0, 0);
  }

  /** Returns {@code precedingCount} plus the fields of one message, including nested ones. */
  private int countFields(CodedInputStream input, Descriptor type, int depth, int precedingCount)
      throws IOException {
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

  private void checkLimits(int fieldCount, int depth) throws IOException {
    if (fieldCount > maxFieldCount) {
      throw new IOException("it has more than " + maxFieldCount + " fields");
    }
    if (depth > MAX_DEPTH) {
      throw new IOException(
          "it has too many levels of nesting: more than " + MAX_DEPTH + " levels");
    }
  }
}
