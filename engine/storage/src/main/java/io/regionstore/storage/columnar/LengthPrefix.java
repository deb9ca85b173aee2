package io.regionstore.storage.columnar;

/**
 * Writes the varint length of a field after its content. It reserves as many bytes as the previous
 * length took, and moves the content if that was wrong.
 */
final class LengthPrefix {
  private int reservedBytes = 1;

  int getContentOffset(int fieldOffset) {
    return fieldOffset + reservedBytes;
  }

  /** Completes the field at {@code fieldOffset}, and returns its end offset. */
  int finishField(byte[] target, int fieldOffset, int contentEnd) {
    int contentOffset = fieldOffset + reservedBytes;
    int length = contentEnd - contentOffset;
    if (length <= Byte.MAX_VALUE && reservedBytes == 1) {
      target[fieldOffset] = (byte) length;
      return contentEnd;
    }
    int prefixBytes = Bits.getVarintLength(length);
    if (prefixBytes != reservedBytes) {
      System.arraycopy(target, contentOffset, target, fieldOffset + prefixBytes, length);
      reservedBytes = prefixBytes;
    }
    return Bits.writeVarint(target, fieldOffset, length) + length;
  }
}
