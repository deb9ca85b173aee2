package io.regionstore.runtime.compression;

/**
 * The bits in which a <em>masked</em> record may differ from a reference of the same length: the
 * low nibbles of decimals, and all bits of other fields, for the fields of a minimum change class.
 * Such a record is coded a word at a time, without a branch on its content.
 */
final class RecordMask {
  private static final int MAX_BITS_PER_STEP = 56;

  /** For each word of the record, the bits that must equal those of the reference. */
  final long[] constantBits;

  /** Each step codes the bits of its mask in the word at its offset. The offsets ascend. */
  final int[] stepOffsets;

  final long[] stepMasks;
  int stepCount;

  /** The indexes of the hexadecimal fields, which no step covers. */
  final int[] hexFields;

  int hexFieldCount;

  RecordMask(RecordTemplate template, int minChangeClass) {
    int length = template.referenceLength;
    constantBits = new long[(length + Long.BYTES - 1) / Long.BYTES];
    stepOffsets = new int[length / (Long.BYTES - 1) + 1];
    stepMasks = new long[stepOffsets.length];
    hexFields = new int[template.fieldCount];
    byte[] varyingBits = new byte[length + 2 * Long.BYTES];
    for (int index = 0; index < template.fieldCount; index++) {
      if (template.changeClasses[index] >= minChangeClass) {
        if (TemplateField.isHex(template.types[index])) {
          hexFields[hexFieldCount++] = index;
        } else {
          markField(template, index, varyingBits);
        }
      }
    }
    addSteps(varyingBits, length);
    for (int index = 0; index < hexFieldCount; index++) {
      markField(template, hexFields[index], varyingBits);
    }
    Words.setWord(varyingBits, length, -1);
    for (int index = 0; index < constantBits.length; index++) {
      constantBits[index] = ~Words.getWord(varyingBits, index * Long.BYTES);
    }
  }

  private static void markField(RecordTemplate template, int fieldIndex, byte[] varyingBits) {
    long bits = template.types[fieldIndex] == TemplateField.DECIMAL ? Words.LOW_NIBBLES : -1;
    int endOffset = template.offsets[fieldIndex] + template.widths[fieldIndex];
    for (int offset = template.offsets[fieldIndex]; offset < endOffset; offset += Long.BYTES) {
      long fieldBits = bits & Words.selectBytes(endOffset - offset);
      Words.setWord(varyingBits, offset, Words.getWord(varyingBits, offset) | fieldBits);
    }
  }

  private void addSteps(byte[] varyingBits, int length) {
    for (int offset = 0; offset < length; ) {
      long mask = Words.getWord(varyingBits, offset);
      if ((mask & 0xff) == 0) {
        offset += Words.countZeroBytes(mask);
        continue;
      }
      int byteCount = Long.bitCount(mask) > MAX_BITS_PER_STEP ? Long.BYTES - 1 : Long.BYTES;
      stepOffsets[stepCount] = offset;
      stepMasks[stepCount++] = mask & Words.selectBytes(byteCount);
      offset += byteCount;
    }
  }
}
