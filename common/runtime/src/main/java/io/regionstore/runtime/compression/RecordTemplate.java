package io.regionstore.runtime.compression;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The state that the encoder and the decoder of one {@link Codec#TEMPLATE} payload share: a
 * <em>reference</em> record and the offsets of its fields. The content is a sequence of records,
 * each stored as its differences from the reference, with <em>gaps</em> of other bytes between
 * them. A complete record becomes the next reference.
 *
 * <pre>
 * payload    = template valuesLength:varint values gap record*
 * template   = fieldCount:1 (literalLength:1 literal type:1 width:1 changeClass:1)+
 * record     = flags exceptions?
 * exceptions = omittedLength:varint patchCount:varint (offset:varint byte:1)* gap
 * gap        = length:varint bytes
 * </pre>
 *
 * <p>The first reference is the template, with '0' in every byte of a field. Bit 0 of {@code flags}
 * says that {@code exceptions} follows. Bits 1 and 2 are the minimum change class of a {@link
 * RecordMask}, and {@code flags} then has one byte. If they are 0, bit {@code n + 3} says that
 * field {@code n} has changed. An incomplete record omits the end of the reference. A patch
 * replaces one byte of the record.
 *
 * <p>{@code values} holds the changed fields, as a stream of bits with the least significant first.
 * A character of a numeric {@link TemplateField} takes a nibble, and any other a byte. A word
 * starts with a byte for its width. A decimal whose width has changed starts with two nibbles,
 * whose values are {@code 12 + width / 16} and {@code width % 16}. A masked record has the bits of
 * its steps, and then its hexadecimal fields. The last {@link #MARGIN_BYTES} of the content are
 * always in a gap.
 */
final class RecordTemplate {
  static final int MAX_FIELD_COUNT = 255;
  static final int MAX_LITERAL_BYTES = 255;

  /** Loads and stores of whole words exceed a record by less than this. */
  static final int MARGIN_BYTES = 16;

  static final int FIRST_FIELD_FLAG = 3;

  final int fieldCount;
  final int flagsLength;
  final int encodedLength;
  final byte[] types;
  final byte[] changeClasses;
  final int[] widths;

  /** The offset of each field in the reference. */
  final int[] offsets;

  byte[] referenceArray;
  int referenceOffset;
  int referenceLength;

  /** The change of each field's width in the current record. */
  private final int[] widthChanges;

  private boolean hasWidthChange;

  /** The number of records since the widths of the reference last changed, or a high one. */
  int stableRecordCount = Short.MAX_VALUE;

  private final @Nullable RecordMask[] masksByChangeClass =
      new RecordMask[TemplateField.CHANGES_USUALLY + 1];

  /** Decodes the template at {@code source[offset]}. */
  RecordTemplate(byte[] source, int offset) {
    fieldCount = Byte.toUnsignedInt(source[offset]);
    flagsLength = (FIRST_FIELD_FLAG + fieldCount + Byte.SIZE - 1) / Byte.SIZE;
    types = new byte[fieldCount];
    changeClasses = new byte[fieldCount];
    widths = new int[fieldCount];
    offsets = new int[fieldCount];
    widthChanges = new int[fieldCount];
    int position = offset + 1;
    for (int index = 0; index < fieldCount; index++) {
      int literalLength = Byte.toUnsignedInt(source[position]);
      position += 1 + literalLength;
      types[index] = source[position++];
      widths[index] = Byte.toUnsignedInt(source[position++]);
      changeClasses[index] = source[position++];
      offsets[index] = referenceLength + literalLength;
      referenceLength = offsets[index] + widths[index];
    }
    encodedLength = position - offset;
    referenceArray = new byte[referenceLength + MARGIN_BYTES];
    Arrays.fill(referenceArray, (byte) '0');
    position = offset + 1;
    for (int index = 0; index < fieldCount; index++) {
      int literalLength = Byte.toUnsignedInt(source[position]);
      System.arraycopy(
          source, position + 1, referenceArray, offsets[index] - literalLength, literalLength);
      position += literalLength + 4;
    }
  }

  RecordMask getMask(int minChangeClass) {
    RecordMask mask = masksByChangeClass[minChangeClass];
    if (mask == null) {
      mask = RecordMask.resolveMask(this, minChangeClass);
      masksByChangeClass[minChangeClass] = mask;
    }
    return mask;
  }

  /** Records that a field of the current record has another width than in the reference. */
  void changeWidth(int fieldIndex, int width) {
    widthChanges[fieldIndex] = width - widths[fieldIndex];
    hasWidthChange = true;
  }

  /** Ends the current record, which starts at {@code array[offset]}. */
  void finishRecord(byte[] array, int offset, boolean isComplete) {
    stableRecordCount++;
    if (isComplete) {
      referenceArray = array;
      referenceOffset = offset;
    }
    if (hasWidthChange) {
      if (isComplete) {
        applyWidthChanges();
      }
      Arrays.fill(widthChanges, 0);
      hasWidthChange = false;
    }
  }

  private void applyWidthChanges() {
    int shift = 0;
    for (int index = 0; index < fieldCount; index++) {
      offsets[index] += shift;
      widths[index] += widthChanges[index];
      shift += widthChanges[index];
    }
    referenceLength += shift;
    stableRecordCount = 0;
    Arrays.fill(masksByChangeClass, null);
  }
}
