package io.regionstore.runtime.compression;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The bits in which a <em>masked</em> record may differ from a reference of the same length: the
 * low nibbles of decimals, and all bits of other fields, for the fields of a minimum change class.
 * Such a record is coded a word at a time, without a branch on its content.
 */
final class RecordMask {
  private static final int MAX_BITS_PER_STEP = 56;

  private static final int CACHE_SIZE = 251;

  /** Recent masks by the hash of their layouts, which most blocks of a table share. */
  private static final AtomicReferenceArray<RecordMask> CACHE =
      new AtomicReferenceArray<>(CACHE_SIZE);

  private static final int MAX_CACHED_RECORD_BYTES = 4 << 10;

  /** All that the mask depends on. See {@link #describeLayout}. */
  private final int[] layout;

  /** For each word of the record, the bits that must equal those of the reference. */
  final long[] constantBits;

  /** Each step codes the bits of its mask in the word at its offset. The offsets ascend. */
  final int[] stepOffsets;

  final long[] stepMasks;
  int stepCount;

  /** The indexes of the hexadecimal fields, which no step covers. */
  final int[] hexFields;

  int hexFieldCount;

  /** Returns the mask for the current widths of {@code template}. It must not be modified. */
  static RecordMask resolveMask(RecordTemplate template, int minChangeClass) {
    int[] layout = describeLayout(template, minChangeClass);
    int slot = Math.floorMod(Arrays.hashCode(layout), CACHE_SIZE);
    RecordMask mask = CACHE.get(slot);
    if (mask == null || !Arrays.equals(mask.layout, layout)) {
      mask = new RecordMask(template, minChangeClass, layout);
      if (template.referenceLength <= MAX_CACHED_RECORD_BYTES) {
        CACHE.set(slot, mask);
      }
    }
    return mask;
  }

  /** Returns the record's length, and then each varying field's offset, width and type, or -1. */
  private static int[] describeLayout(RecordTemplate template, int minChangeClass) {
    int[] layout = new int[1 + template.fieldCount];
    layout[0] = template.referenceLength;
    for (int index = 0; index < template.fieldCount; index++) {
      // An offset is below 2^17, a width below 2^8, and a type below 2^7.
      layout[1 + index] =
          template.changeClasses[index] < minChangeClass
              ? -1
              : template.offsets[index] << 15 | template.widths[index] << 7 | template.types[index];
    }
    return layout;
  }

  private RecordMask(RecordTemplate template, int minChangeClass, int[] layout) {
    this.layout = layout;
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
