package io.regionstore.runtime.compression;

import static io.regionstore.runtime.compression.Words.getWord;
import static io.regionstore.runtime.compression.Words.setWord;

import java.util.Objects;

/** Reads one payload of the format that {@link RecordTemplate} describes. */
final class TemplateDecoder {
  private static final int MAX_BYTES_PER_READ = 7;

  private final byte[] source;
  private final byte[] target;
  private final RecordTemplate template;
  private final int valuesOffset;
  private int valueBitOffset;
  private int sourcePosition;
  private int targetPosition;

  private TemplateDecoder(byte[] source, int offset, byte[] target) {
    this.source = source;
    this.target = target;
    template = new RecordTemplate(source, offset);
    sourcePosition = offset + template.encodedLength;
    int valuesLength = readVarint();
    valuesOffset = sourcePosition;
    sourcePosition += Objects.checkIndex(valuesLength, source.length - valuesOffset);
  }

  /**
   * Decodes {@code length} bytes to the start of {@code target}, and returns the content's length.
   *
   * @throws IndexOutOfBoundsException if the payload is malformed, or {@code target} is too short
   */
  static int decompress(byte[] source, int offset, int length, byte[] target) {
    var decoder = new TemplateDecoder(source, offset, target);
    decoder.copyGap();
    while (decoder.sourcePosition < offset + length) {
      decoder.decodeRecord();
    }
    Objects.checkFromToIndex(offset, decoder.sourcePosition, offset + length);
    return decoder.targetPosition;
  }

  private void decodeRecord() {
    int recordOffset = targetPosition;
    boolean hasExceptions = (source[sourcePosition] & 1) != 0;
    int minChangeClass = source[sourcePosition] >> 1 & 3;
    int referencePosition =
        minChangeClass == 0 ? decodeFlaggedFields() : decodeMaskedRecord(minChangeClass);
    int omittedLength = hasExceptions ? readVarint() : 0;
    targetPosition =
        copyReference(referencePosition, template.referenceLength - omittedLength, targetPosition);
    if (hasExceptions) {
      applyPatches(recordOffset);
      copyGap();
    }
    template.finishRecord(target, recordOffset, /* isComplete= */ omittedLength == 0);
  }

  /** Returns the length of the reference. */
  private int decodeMaskedRecord(int minChangeClass) {
    RecordMask mask = template.getMask(minChangeClass);
    byte[] reference = template.referenceArray;
    int referenceOffset = template.referenceOffset;
    int position = targetPosition;
    System.arraycopy(reference, referenceOffset, target, position, template.referenceLength);
    for (int index = 0; index < mask.stepCount; index++) {
      long stepMask = mask.stepMasks[index];
      int offset = mask.stepOffsets[index];
      long constantBits = getWord(reference, referenceOffset + offset) & ~stepMask;
      setWord(target, position + offset, constantBits | Words.expandBits(peekBits(), stepMask));
      valueBitOffset += Long.bitCount(stepMask);
    }
    for (int index = 0; index < mask.hexFieldCount; index++) {
      int fieldIndex = mask.hexFields[index];
      int fieldOffset = position + template.offsets[fieldIndex];
      int width = template.widths[fieldIndex];
      long followingBytes = getWord(target, fieldOffset + width);
      readNibbles(template.types[fieldIndex], fieldOffset, width);
      setWord(target, fieldOffset + width, followingBytes);
    }
    sourcePosition++;
    targetPosition += template.referenceLength;
    return template.referenceLength;
  }

  /** Decodes up to the end of the last changed field, and returns that offset in the reference. */
  private int decodeFlaggedFields() {
    int referencePosition = 0;
    int flagCount = RecordTemplate.FIRST_FIELD_FLAG + template.fieldCount;
    for (int firstBit = 0; firstBit < flagCount; firstBit += Long.SIZE) {
      long flags =
          getWord(source, sourcePosition + firstBit / Byte.SIZE)
              & -1L >>> Math.max(0, firstBit + Long.SIZE - flagCount)
              & (firstBit == 0 ? -1L << RecordTemplate.FIRST_FIELD_FLAG : -1);
      for (; flags != 0; flags &= flags - 1) {
        int fieldIndex =
            firstBit + Long.numberOfTrailingZeros(flags) - RecordTemplate.FIRST_FIELD_FLAG;
        int fieldOffset = template.offsets[fieldIndex];
        int position = copyReference(referencePosition, fieldOffset, targetPosition);
        targetPosition = position + decodeField(fieldIndex, position);
        referencePosition = fieldOffset + template.widths[fieldIndex];
      }
    }
    sourcePosition += template.flagsLength;
    return referencePosition;
  }

  /** Copies a range of the reference to {@code position}, and returns the end of the copy. */
  private int copyReference(int startOffset, int endOffset, int position) {
    byte[] reference = template.referenceArray;
    int offset = template.referenceOffset + startOffset;
    int length = endOffset - startOffset;
    if (length <= 2 * Long.BYTES) {
      setWord(target, position, getWord(reference, offset));
      setWord(target, position + Long.BYTES, getWord(reference, offset + Long.BYTES));
    } else {
      System.arraycopy(reference, offset, target, position, length);
    }
    return position + length;
  }

  /** Writes a field at {@code position}, and returns its width. */
  private int decodeField(int fieldIndex, int position) {
    int type = template.types[fieldIndex];
    int width = template.widths[fieldIndex];
    long bits = peekBits();
    if (type == TemplateField.WORD
        || (type == TemplateField.DECIMAL && (bits & 0xf) >= TemplateField.WIDTH_NIBBLE)) {
      int header = (int) bits & 0xff;
      width =
          type == TemplateField.WORD
              ? header
              : ((header & 0xf) - TemplateField.WIDTH_NIBBLE) << 4 | header >>> 4;
      template.changeWidth(fieldIndex, width);
      valueBitOffset += Byte.SIZE;
    }
    if (type <= TemplateField.WORD) {
      readBytes(position, width);
    } else {
      readNibbles(type, position, width);
    }
    return width;
  }

  private void readBytes(int position, int count) {
    for (int index = 0; index < count; index += MAX_BYTES_PER_READ) {
      setWord(target, position + index, peekBits());
      valueBitOffset += Byte.SIZE * Math.min(MAX_BYTES_PER_READ, count - index);
    }
  }

  private void readNibbles(int type, int position, int count) {
    int shift = valueBitOffset & 7;
    int offset = valuesOffset + (valueBitOffset >>> 3);
    int index = 0;
    do {
      long nibbles = getWord(source, offset + (index >>> 1)) >>> shift;
      setWord(target, position + index, TemplateField.decodeCharacters(type, nibbles));
      index += Long.BYTES;
    } while (index < count);
    valueBitOffset += 4 * count;
  }

  /** Returns at least the next 56 bits of the values. */
  private long peekBits() {
    return getWord(source, valuesOffset + (valueBitOffset >>> 3)) >>> (valueBitOffset & 7);
  }

  private void applyPatches(int recordOffset) {
    for (int patchCount = readVarint(); patchCount > 0; patchCount--) {
      int offset = recordOffset + readVarint();
      target[offset] = source[sourcePosition++];
    }
  }

  private void copyGap() {
    int length = readVarint();
    System.arraycopy(source, sourcePosition, target, targetPosition, length);
    sourcePosition += length;
    targetPosition += length;
  }

  private int readVarint() {
    int value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = source[sourcePosition++];
      value |= (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
