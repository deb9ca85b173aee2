package io.regionstore.storage.columnar;

import org.jspecify.annotations.Nullable;

/**
 * Decodes values that all have the same tokens, one token of several values at a time. Each value
 * grows in its own slot of a buffer, so the loops have a constant type and format.
 */
final class ValueBatch {
  /** Keeps the buffer in the first-level cache. */
  private static final int MAX_VALUE_COUNT = 24;

  private static final int MIN_VALUE_COUNT = 6;
  private static final int MIN_TOKEN_COUNT = 5;

  private final TokenDecoder[] tokens;
  private final int valueCount;
  private final int slotBytes;
  private final byte[] buffer;
  private final int[] endOffsets;
  private int valueIndex;

  private ValueBatch(TokenDecoder[] tokens, int valueCount, int slotBytes) {
    this.tokens = tokens;
    this.valueCount = valueCount;
    this.slotBytes = slotBytes;
    endOffsets = new int[Math.min(valueCount, MAX_VALUE_COUNT)];
    buffer = new byte[endOffsets.length * slotBytes];
  }

  /** Returns a batch for the {@code valueCount} selected values of {@code tokens}, or null. */
  static @Nullable ValueBatch createIfFaster(TokenDecoder[] tokens, int valueCount) {
    if (valueCount < MIN_VALUE_COUNT || tokens.length < MIN_TOKEN_COUNT) {
      return null;
    }
    int slotBytes = ColumnarBlock.PADDING_BYTES;
    for (TokenDecoder token : tokens) {
      if (!token.isSequential() || !token.hasBoundedLength()) {
        return null;
      }
      slotBytes += token.getMaxLength();
    }
    return new ValueBatch(tokens, valueCount, slotBytes);
  }

  /** Writes the next value, and returns its end offset. */
  int copyNextValue(byte[] target, int offset) {
    int slot = valueIndex % MAX_VALUE_COUNT;
    if (slot == 0) {
      fillBuffer();
    }
    valueIndex++;
    int length = endOffsets[slot] - slot * slotBytes;
    System.arraycopy(buffer, slot * slotBytes, target, offset, length);
    return offset + length;
  }

  private void fillBuffer() {
    int count = Math.min(MAX_VALUE_COUNT, valueCount - valueIndex);
    for (int slot = 0; slot < count; slot++) {
      endOffsets[slot] = slot * slotBytes;
    }
    for (int index = 1; index < tokens.length; index++) {
      tokens[index].writeTokens(buffer, endOffsets, valueIndex, count);
    }
  }
}
