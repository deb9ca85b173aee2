package io.regionstore.storage.columnar;

import java.util.Arrays;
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
  private final int bytesLength;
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
    bytesLength = type >= FieldType.BYTES ? input.readLength() : 0;
    bytesOffset = input.skipBytes(bytesLength);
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
      bytesPosition = bytesOffset + (int) numbers.sumValues(getStartVisit());
    }
  }

  int getType() {
    return type;
  }

  /** Returns the numbers of all visits of a decimal token. */
  DecimalColumn decodeDecimals() {
    return DecimalField.convertFields(
        numbers.decodeRange(0, getVisitCount()),
        formats.decodeRange(0, getVisitCount()),
        parameter);
  }

  /** Returns whether a field of this decimal token has a redundant leading zero. */
  boolean printsLeadingZeros() {
    if (formats instanceof IntegerSequence.Constant(long format)
        && DecimalField.getMinUnpaddedMagnitude((int) format, parameter)
            <= Math.max(0, numbers.getLowerBound())) {
      return false;
    }
    long[] allNumbers = numbers.decodeRange(0, getVisitCount());
    long[] allFormats = formats.decodeRange(0, getVisitCount());
    for (int index = 0; index < allNumbers.length; index++) {
      if (Math.abs(allNumbers[index])
          < DecimalField.getMinUnpaddedMagnitude((int) allFormats[index], parameter)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether all fields are ASCII without control characters, quotes and backslashes. */
  boolean printsOnlyWordCharacters() {
    for (int offset = bytesOffset; offset < bytesOffset + bytesLength; offset++) {
      byte character = getArray()[offset];
      if (character < ' ' || character == '"' || character == '\\') {
        return false;
      }
    }
    return type <= FieldType.UPPERCASE_HEX || type == FieldType.BYTES;
  }

  /** Returns the text of a decimal field that is the same in all visits, or else null. */
  byte @Nullable [] printConstantField() {
    if (type == FieldType.DECIMAL
        && formats instanceof IntegerSequence.Constant(long format)
        && numbers instanceof IntegerSequence.Constant(long number)) {
      byte[] text = new byte[MAX_NUMBER_BYTES + ColumnarBlock.PADDING_BYTES];
      return Arrays.copyOf(text, DecimalField.printField(text, 0, number, (int) format, parameter));
    }
    return null;
  }

  /** Returns whether every value has this token, and it is a word without a literal. */
  boolean isBareWord() {
    return type == FieldType.BINARY && getLiteralLength() == 0 && isSequential();
  }

  /** Writes a selected visit of a {@link #isBareWord bare word}, and returns its end offset. */
  int writeWord(byte[] target, int offset, int selectedIndex) {
    return BinaryField.printField(target, offset, selectedNumbers[selectedIndex], parameter);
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
    if (type == FieldType.BINARY) {
      for (int index = 0; index < count; index++) {
        int offset = writeLiteral(target, offsets[index]);
        offsets[index] =
            BinaryField.printField(target, offset, selectedNumbers[startIndex + index], parameter);
      }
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
