package io.regionstore.storage.columnar;

import io.regionstore.storage.row.Bytes;

/** A node whose every visit outputs the same bytes first. They are stored after its edges. */
class LiteralNode extends PathNode {
  private final byte[] array;
  private final int literalLength;
  private final int literalOffset;

  // Two stores are faster than a copy of a short range.
  private final long firstWord;
  private final long secondWord;

  LiteralNode(BlockInput input, int nextIndex, int pathCount, int maxVisitCount) {
    super(input, nextIndex, pathCount, maxVisitCount);
    array = input.getArray();
    literalLength = input.readLength();
    literalOffset = input.skipBytes(literalLength);
    firstWord = Bytes.getLong(array, literalOffset);
    secondWord = Bytes.getLong(array, literalOffset + Long.BYTES);
  }

  final byte[] getArray() {
    return array;
  }

  final int getLiteralOffset() {
    return literalOffset;
  }

  final int getLiteralLength() {
    return literalLength;
  }

  /** Returns a copy of the literal, followed by {@code zeroCount} zero bytes. */
  final byte[] copyLiteral(int zeroCount) {
    byte[] copy = new byte[literalLength + zeroCount];
    System.arraycopy(array, literalOffset, copy, 0, literalLength);
    return copy;
  }

  /** Writes the literal, and returns its end offset. It may overwrite 16 further bytes. */
  final int writeLiteral(byte[] target, int offset) {
    if (literalLength <= 2 * Long.BYTES) {
      Bytes.setLong(target, offset, firstWord);
      Bytes.setLong(target, offset + Long.BYTES, secondWord);
    } else {
      System.arraycopy(array, literalOffset, target, offset, literalLength);
    }
    return offset + literalLength;
  }
}
