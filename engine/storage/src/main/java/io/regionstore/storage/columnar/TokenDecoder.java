package io.regionstore.storage.columnar;

import org.jspecify.annotations.Nullable;

/**
 * Decodes one token of a column's values.
 *
 * <pre>
 * token = edges literalLength literal (parameter * 8 + type) formats? numbers? (byteCount bytes)?
 * </pre>
 *
 * <p>See {@link PathNode} and {@link FieldType}. Formats and numbers are {@link IntegerSequence}s
 * with one element for each visit. Only decimal fields have formats.
 */
final class TokenDecoder extends LiteralNode {
  private static final IntegerSequence ZEROS = new IntegerSequence.Constant(0);
  private static final long[] NO_NUMBERS = {};

  /** The length of 18 digits with a sign and a decimal point. */
  private static final int MAX_NUMBER_BYTES = 20;

  private final int type;
  private final int parameter;
  private final IntegerSequence formats;
  private final IntegerSequence numbers;
  private final int bytesOffset;

  private long[] selectedNumbers = NO_NUMBERS;
  private long @Nullable [] selectedFormats;
  private int constantFormat;
  private int bytesPosition;

  TokenDecoder(BlockInput input, int nextIndex, int valueCount) {
    super(input, nextIndex, valueCount, valueCount);
    int descriptor = input.readBounded(Short.MAX_VALUE);
    type = descriptor & ((1 << FieldType.ID_BITS) - 1);
    parameter = descriptor >>> FieldType.ID_BITS;
    formats =
        type == FieldType.DECIMAL ? IntegerSequence.readSequence(input, getVisitCount()) : ZEROS;
    numbers = type == FieldType.NONE ? ZEROS : IntegerSequence.readSequence(input, getVisitCount());
    bytesOffset = type >= FieldType.BYTES ? input.skipBytes(input.readLength()) : 0;
  }

  /** Decodes the integers of the visits that {@link #selectPaths} has selected. */
  void loadSelectedFields() {
    if (type == FieldType.NONE || getStartVisit() == getEndVisit()) {
      return;
    }
    selectedNumbers = numbers.decodeRange(getStartVisit(), getEndVisit());
    if (formats instanceof IntegerSequence.Constant(long format)) {
      constantFormat = (int) format;
    } else {
      selectedFormats = formats.decodeRange(getStartVisit(), getEndVisit());
    }
    if (type >= FieldType.BYTES) {
      bytesPosition = bytesOffset;
      for (long length : numbers.decodeRange(0, getStartVisit())) {
        bytesPosition += (int) length;
      }
    }
  }

  /** Returns whether {@link #getMaxLength} applies. */
  boolean hasBoundedLength() {
    return type < FieldType.BYTES;
  }

  int getMaxLength() {
    return getLiteralLength() + MAX_NUMBER_BYTES;
  }

  /**
   * Writes {@code count} selected visits from {@code startIndex} on, each at its element of {@code
   * offsets}, which it advances.
   */
  void writeTokens(byte[] target, int[] offsets, int startIndex, int count) {
    if (type == FieldType.DECIMAL && selectedFormats == null) {
      for (int index = 0; index < count; index++) {
        offsets[index] = writeLiteral(target, offsets[index]);
      }
      DecimalField.printFields(
          target, offsets, count, selectedNumbers, startIndex, constantFormat, parameter);
      return;
    }
    for (int index = 0; index < count; index++) {
      offsets[index] = writeToken(target, offsets[index], startIndex + index);
    }
  }

  /** Writes the literal and the field of a selected visit, and returns their end offset. */
  int writeToken(byte[] target, int offset, int selectedIndex) {
    int position = writeLiteral(target, offset);
    if (type == FieldType.NONE) {
      return position;
    }
    long number = selectedNumbers[selectedIndex];
    return switch (type) {
      case FieldType.DECIMAL -> {
        int format =
            selectedFormats == null ? constantFormat : (int) selectedFormats[selectedIndex];
        yield DecimalField.printField(target, position, number, format, parameter);
      }
      case FieldType.LOWERCASE_HEX, FieldType.UPPERCASE_HEX ->
          HexField.printField(target, position, number, parameter, type);
      case FieldType.BINARY -> BinaryField.printField(target, position, number, parameter);
      case FieldType.VARINT -> Bits.writeVarint(target, position, number);
      case FieldType.BYTES -> copyBytes(target, position, (int) number);
      default -> copyBytes(target, Bits.writeVarint(target, position, number), (int) number);
    };
  }

  private int copyBytes(byte[] target, int offset, int length) {
    System.arraycopy(getArray(), bytesPosition, target, offset, length);
    bytesPosition += length;
    return offset + length;
  }
}
