package io.regionstore.storage.columnar;

import io.regionstore.storage.row.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A literal and the field after it, with the field's values in the block that is being encoded. */
final class Token extends PathRecorder.Node<Token> {
  private final TokenGraph.Occurrence occurrence;
  private final byte[] literal;
  private final int type;
  private final int width;

  // The literal's first and last 8 bytes, which are all that most literals have.
  private final long headWord;
  private final long headMask;
  private final long tailWord;

  private final LongList numbers = new LongList();

  /** The format of each decimal number, or the offset of each byte string in the block. */
  private final LongList attributes = new LongList();

  private final List<Token> knownSuccessors = new ArrayList<>();

  /** {@code width} is the length of a field whose {@link FieldType} has a fixed one, or 0. */
  Token(TokenGraph.Occurrence occurrence, byte[] literal, int type, int width) {
    this.occurrence = occurrence;
    this.literal = literal;
    this.type = type;
    this.width = width;
    headWord = Bytes.getPaddedLong(literal, 0, literal.length);
    headMask = literal.length >= Long.BYTES ? -1 : ~(-1L >>> (Byte.SIZE * literal.length));
    tailWord =
        literal.length > Long.BYTES ? Bytes.getLong(literal, literal.length - Long.BYTES) : 0;
  }

  TokenGraph.Occurrence getOccurrence() {
    return occurrence;
  }

  byte[] getLiteral() {
    return literal;
  }

  int getType() {
    return type;
  }

  int getWidth() {
    return width;
  }

  /** Returns the mutable list of the tokens that a {@link TextTokenizer} tries after this one. */
  List<Token> getKnownSuccessors() {
    return knownSuccessors;
  }

  boolean matchesLiteral(byte[] content, int offset, int endOffset) {
    int length = literal.length;
    if (length > endOffset - offset || (Bytes.getLong(content, offset) & headMask) != headWord) {
      return false;
    }
    if (length <= 2 * Long.BYTES) {
      return length <= Long.BYTES
          || Bytes.getLong(content, offset + length - Long.BYTES) == tailWord;
    }
    return Arrays.equals(literal, 0, length, content, offset, offset + length);
  }

  void addField(long number) {
    numbers.addValue(number);
  }

  void addField(long number, int attribute) {
    numbers.addValue(number);
    attributes.addValue(attribute);
  }

  void clearFields() {
    numbers.clear();
    attributes.clear();
  }

  /** Writes what {@link TokenDecoder} reads after the edges. It modifies the fields. */
  void writeToken(BlockOutput output, byte[] content) {
    int count = numbers.getCount();
    int parameter =
        switch (type) {
          case FieldType.DECIMAL ->
              DecimalField.normalizeFields(numbers.getArray(), attributes.getArray(), count);
          case FieldType.BINARY -> BinaryField.normalizeFields(numbers.getArray(), count, width);
          default -> width;
        };
    output.writeUnsigned(literal.length);
    output.writeBytes(literal, 0, literal.length);
    output.writeUnsigned((long) parameter << FieldType.ID_BITS | type);
    if (type == FieldType.DECIMAL) {
      IntegerEncoder.writeSequence(output, attributes);
    }
    if (type != FieldType.NONE) {
      IntegerEncoder.writeSequence(output, numbers);
    }
    if (type >= FieldType.BYTES) {
      output.writeUnsigned(Arrays.stream(numbers.getArray(), 0, count).sum());
      for (int index = 0; index < count; index++) {
        output.writeBytes(
            content, (int) attributes.getArray()[index], (int) numbers.getArray()[index]);
      }
    }
  }
}
