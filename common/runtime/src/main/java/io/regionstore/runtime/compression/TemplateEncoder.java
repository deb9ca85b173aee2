package io.regionstore.runtime.compression;

import static io.regionstore.runtime.compression.Words.getWord;

/**
 * Writes the payload that {@link RecordTemplate} describes. Any template encodes any input without
 * loss, and affects only the size. Not thread-safe.
 */
final class TemplateEncoder {
  /** The result for an input that the template does not reduce. */
  static final int NO_PAYLOAD = Integer.MAX_VALUE;

  /** A literal that needs more is probably misaligned, so its record ends. */
  private static final int MAX_PATCHES_PER_LITERAL = 3;

  /** Exceeds what the flags, widths and patches of one record take. */
  private static final int MAX_RECORD_OVERHEAD_BYTES = 4 << 10;

  /** A mask is built again after each change of a width. */
  private static final int MIN_STABLE_RECORD_COUNT = 3;

  private static final int MAX_VARINT_BYTES = 5;
  private static final int MAX_BYTES_PER_WRITE = 7;
  private static final int NO_WIDTH = -1;

  private final int[] patchOffsets =
      new int[MAX_PATCHES_PER_LITERAL * RecordTemplate.MAX_FIELD_COUNT];
  private int patchCount;

  /** The bytes of the reference that the last record lacks. */
  private int omittedLength;

  private int maskedBytes;

  private byte[] records = new byte[0];
  private int recordsLength;
  private byte[] values = new byte[0];
  private int valuesLength;
  private long pendingBits;
  private int pendingBitCount;

  /** No record extends beyond this offset of the input. */
  private int limit;

  /**
   * Encodes {@code length} bytes into this encoder's buffers. Returns the length of the payload,
   * which is less than {@code length}, or {@link #NO_PAYLOAD}.
   */
  int encodeRecords(byte[] encodedTemplate, byte[] source, int offset, int length) {
    resetBuffers(length + 2 * MAX_RECORD_OVERHEAD_BYTES);
    var template = new RecordTemplate(encodedTemplate, 0);
    long anchor = getWord(template.referenceArray, 0);
    int endOffset = offset + length;
    limit = endOffset - RecordTemplate.MARGIN_BYTES;
    int position = findAnchor(source, offset, anchor);
    writeGap(source, offset, position);
    while (position < endOffset) {
      int flagsOffset = recordsLength;
      int recordEnd =
          tryEncodeMaskedRecord(template, source, position)
              ? position + template.referenceLength
              : encodeRecord(template, source, position);
      int nextPosition = findAnchor(source, recordEnd, anchor);
      if (omittedLength > 0 || patchCount > 0 || nextPosition > recordEnd) {
        records[flagsOffset] |= 1;
        writeExceptions(source, position);
        writeGap(source, recordEnd, nextPosition);
      }
      template.finishRecord(source, position, /* isComplete= */ omittedLength == 0);
      position = nextPosition;
      if (recordsLength + valuesLength > position - offset + MAX_RECORD_OVERHEAD_BYTES) {
        return NO_PAYLOAD;
      }
    }
    valuesLength += pendingBitCount > 0 ? 1 : 0;
    int payloadLength =
        encodedTemplate.length
            + writeVarint(new byte[MAX_VARINT_BYTES], 0, valuesLength)
            + valuesLength
            + recordsLength;
    return payloadLength < length ? payloadLength : NO_PAYLOAD;
  }

  /** Copies the payload of the last successful {@link #encodeRecords}. */
  void writePayload(byte[] encodedTemplate, byte[] target, int targetOffset) {
    System.arraycopy(encodedTemplate, 0, target, targetOffset, encodedTemplate.length);
    int position = writeVarint(target, targetOffset + encodedTemplate.length, valuesLength);
    System.arraycopy(values, 0, target, position, valuesLength);
    System.arraycopy(records, 0, target, position + valuesLength, recordsLength);
  }

  /** Returns the bytes of the last input that are in masked records, which take the least time. */
  int getMaskedBytes() {
    return maskedBytes;
  }

  /** Returns an array that can hold the last input. Its use discards that input's payload. */
  byte[] getScratchArray() {
    return records;
  }

  private void resetBuffers(int capacity) {
    if (records.length < capacity) {
      records = new byte[capacity + capacity / 4];
      values = new byte[records.length];
    }
    maskedBytes = 0;
    recordsLength = 0;
    valuesLength = 0;
    pendingBits = 0;
    pendingBitCount = 0;
  }

  /** Returns the next offset at which a record starts, or the end of the input. */
  private int findAnchor(byte[] source, int offset, long anchor) {
    for (int position = offset; position <= limit - Long.BYTES; position++) {
      if (getWord(source, position) == anchor) {
        return position;
      }
    }
    return limit + RecordTemplate.MARGIN_BYTES;
  }

  private boolean tryEncodeMaskedRecord(RecordTemplate template, byte[] source, int offset) {
    if (template.stableRecordCount < MIN_STABLE_RECORD_COUNT
        || offset + template.referenceLength > limit) {
      return false;
    }
    for (int changeClass = TemplateField.CHANGES_USUALLY; changeClass > 0; changeClass--) {
      RecordMask mask = template.getMask(changeClass);
      if (hasConstantBits(template, mask.constantBits, source, offset)) {
        if (!tryWriteMaskedValues(template, mask, source, offset)) {
          return false;
        }
        records[recordsLength++] = (byte) (changeClass << 1);
        patchCount = 0;
        omittedLength = 0;
        maskedBytes += template.referenceLength;
        return true;
      }
    }
    return false;
  }

  private static boolean hasConstantBits(
      RecordTemplate template, long[] constantBits, byte[] source, int offset) {
    byte[] reference = template.referenceArray;
    int referenceOffset = template.referenceOffset;
    for (int index = 0; index < constantBits.length; index++) {
      long difference =
          getWord(source, offset + index * Long.BYTES)
              ^ getWord(reference, referenceOffset + index * Long.BYTES);
      if ((difference & constantBits[index]) != 0) {
        return false;
      }
    }
    return true;
  }

  /** Writes nothing if a hexadecimal field has a foreign character. */
  private boolean tryWriteMaskedValues(
      RecordTemplate template, RecordMask mask, byte[] source, int offset) {
    int savedLength = valuesLength;
    long savedBits = pendingBits;
    int savedBitCount = pendingBitCount;
    for (int index = 0; index < mask.stepCount; index++) {
      long stepMask = mask.stepMasks[index];
      writeBits(
          Words.compressBits(getWord(source, offset + mask.stepOffsets[index]), stepMask),
          Long.bitCount(stepMask));
    }
    for (int index = 0; index < mask.hexFieldCount; index++) {
      int fieldIndex = mask.hexFields[index];
      int fieldOffset = offset + template.offsets[fieldIndex];
      if (!writeNibbles(
          template.types[fieldIndex], source, fieldOffset, template.widths[fieldIndex])) {
        valuesLength = savedLength;
        pendingBits = savedBits;
        pendingBitCount = savedBitCount;
        Words.setWord(values, valuesLength, pendingBits);
        return false;
      }
    }
    return true;
  }

  /** Writes the flags and changed fields of a record, collects its patches, and returns its end. */
  private int encodeRecord(RecordTemplate template, byte[] source, int startOffset) {
    int flagsOffset = recordsLength;
    for (int index = 0; index < template.flagsLength; index += Long.BYTES) {
      Words.setWord(records, flagsOffset + index, 0);
    }
    recordsLength += template.flagsLength;
    patchCount = 0;
    int position = startOffset;
    int referencePosition = 0;
    int fieldIndex = 0;
    int patchedFieldIndex = -1;
    int firstPatchIndex = 0;
    while (true) {
      int maxLength = Math.min(template.referenceLength - referencePosition, limit - position);
      int equalLength =
          countEqualBytes(
              source,
              position,
              template.referenceArray,
              template.referenceOffset + referencePosition,
              maxLength);
      position += equalLength;
      referencePosition += equalLength;
      if (equalLength == maxLength) {
        break;
      }
      fieldIndex = findField(template, fieldIndex, referencePosition, source[position]);
      int offsetInField = referencePosition - template.offsets[fieldIndex];
      if (offsetInField >= 0) {
        position -= offsetInField;
        referencePosition -= offsetInField;
        int width = encodeField(template, fieldIndex, source, position);
        if (width == NO_WIDTH) {
          break;
        }
        position += width;
        referencePosition += template.widths[fieldIndex];
        int flagIndex = RecordTemplate.FIRST_FIELD_FLAG + fieldIndex++;
        records[flagsOffset + (flagIndex >>> 3)] |= (byte) (1 << (flagIndex & 7));
        continue;
      }
      if (fieldIndex != patchedFieldIndex) {
        patchedFieldIndex = fieldIndex;
        firstPatchIndex = patchCount;
      } else if (patchCount - firstPatchIndex == MAX_PATCHES_PER_LITERAL) {
        patchCount = firstPatchIndex;
        referencePosition -= position - patchOffsets[firstPatchIndex];
        position = patchOffsets[firstPatchIndex];
        break;
      }
      patchOffsets[patchCount++] = position++;
      referencePosition++;
    }
    omittedLength = template.referenceLength - referencePosition;
    return position;
  }

  private static int countEqualBytes(
      byte[] left, int leftOffset, byte[] right, int rightOffset, int maxLength) {
    int length = 0;
    long difference;
    while ((difference = getWord(left, leftOffset + length) ^ getWord(right, rightOffset + length))
            == 0
        && length + Long.BYTES < maxLength) {
      length += Long.BYTES;
    }
    return Math.min(maxLength, length + Words.countZeroBytes(difference));
  }

  /**
   * Returns the first field from {@code firstIndex} on that ends after {@code referencePosition},
   * or that ends there and is extended by {@code character}.
   */
  private static int findField(
      RecordTemplate template, int firstIndex, int referencePosition, byte character) {
    for (int index = firstIndex; ; index++) {
      int endOffset = template.offsets[index] + template.widths[index];
      if (endOffset > referencePosition
          || (endOffset == referencePosition
              && TemplateField.hasVariableWidth(template.types[index])
              && TemplateField.contains(template.types[index], character))) {
        return index;
      }
    }
  }

  /** Returns the field's width, or {@link #NO_WIDTH} if it does not fit and nothing was written. */
  private int encodeField(RecordTemplate template, int fieldIndex, byte[] source, int offset) {
    int type = template.types[fieldIndex];
    int previousWidth = template.widths[fieldIndex];
    if (type == TemplateField.DECIMAL) {
      long word = getWord(source, offset);
      if (previousWidth < Long.BYTES
          && TemplateField.countCharacters(TemplateField.DECIMAL, word) == previousWidth
          && offset + previousWidth <= limit) {
        writeBits(TemplateField.encodeCharacters(TemplateField.DECIMAL, word), 4 * previousWidth);
        return previousWidth;
      }
    }
    int width = measureField(type, previousWidth, source, offset);
    if (width == NO_WIDTH) {
      return NO_WIDTH;
    }
    if (width != previousWidth) {
      template.changeWidth(fieldIndex, width);
    }
    if (type == TemplateField.WORD) {
      writeBits(width, Byte.SIZE);
    } else if (width != previousWidth) {
      writeBits((TemplateField.WIDTH_NIBBLE + (width >>> 4)) | (width & 0xf) << 4, Byte.SIZE);
    }
    if (type <= TemplateField.WORD) {
      writeBytes(source, offset, width);
    } else {
      writeNibbles(type, source, offset, width);
    }
    return width;
  }

  private int measureField(int type, int previousWidth, byte[] source, int offset) {
    if (!TemplateField.hasVariableWidth(type)) {
      return offset + previousWidth <= limit
              && (type == TemplateField.BINARY
                  || countNumericBytes(type, source, offset, previousWidth) == previousWidth)
          ? previousWidth
          : NO_WIDTH;
    }
    int maxWidth = Math.min(TemplateField.MAX_VARIABLE_WIDTH, limit - offset);
    if (type == TemplateField.DECIMAL) {
      return countNumericBytes(type, source, offset, maxWidth);
    }
    int width = 0;
    while (width < maxWidth && TemplateField.contains(type, source[offset + width])) {
      width++;
    }
    return width;
  }

  private static int countNumericBytes(int type, byte[] source, int offset, int maxCount) {
    int count = 0;
    int countInWord;
    while ((countInWord = TemplateField.countCharacters(type, getWord(source, offset + count)))
            == Long.BYTES
        && count + Long.BYTES < maxCount) {
      count += Long.BYTES;
    }
    return Math.min(maxCount, count + countInWord);
  }

  private void writeBytes(byte[] source, int offset, int count) {
    int index = 0;
    for (; count - index > MAX_BYTES_PER_WRITE; index += MAX_BYTES_PER_WRITE) {
      writeBits(getWord(source, offset + index), Byte.SIZE * MAX_BYTES_PER_WRITE);
    }
    writeBits(getWord(source, offset + index), Byte.SIZE * (count - index));
  }

  /** Returns whether all characters belong to {@code type}. */
  private boolean writeNibbles(int type, byte[] source, int offset, int count) {
    long foreignCharacters = 0;
    for (int index = 0; index < count; index += Long.BYTES) {
      long word = getWord(source, offset + index);
      int characterCount = Math.min(Long.BYTES, count - index);
      foreignCharacters |=
          TemplateField.findForeignCharacters(type, word) & Words.selectBytes(characterCount);
      writeBits(TemplateField.encodeCharacters(type, word), 4 * characterCount);
    }
    return foreignCharacters == 0;
  }

  /** Appends the lowest {@code bitCount} of {@code bits}, which are at most 56. */
  private void writeBits(long bits, int bitCount) {
    long word = pendingBits | (bits & ~(-1L << bitCount)) << pendingBitCount;
    int totalBitCount = pendingBitCount + bitCount;
    Words.setWord(values, valuesLength, word);
    valuesLength += totalBitCount >>> 3;
    pendingBits = word >>> (totalBitCount & ~7);
    pendingBitCount = totalBitCount & 7;
  }

  private void writeExceptions(byte[] source, int recordOffset) {
    recordsLength = writeVarint(records, recordsLength, omittedLength);
    recordsLength = writeVarint(records, recordsLength, patchCount);
    for (int index = 0; index < patchCount; index++) {
      recordsLength = writeVarint(records, recordsLength, patchOffsets[index] - recordOffset);
      records[recordsLength++] = source[patchOffsets[index]];
    }
  }

  private void writeGap(byte[] source, int offset, int endOffset) {
    recordsLength = writeVarint(records, recordsLength, endOffset - offset);
    System.arraycopy(source, offset, records, recordsLength, endOffset - offset);
    recordsLength += endOffset - offset;
  }

  /** Returns the offset after the varint. */
  private static int writeVarint(byte[] target, int offset, int value) {
    int position = offset;
    int remainder = value;
    for (; remainder >= 0x80; remainder >>>= 7) {
      target[position++] = (byte) (remainder | 0x80);
    }
    target[position] = (byte) remainder;
    return position + 1;
  }
}
