package io.regionstore.workload;

import java.util.List;

/** A row's key and the values of its columns, in qualifier order. */
public record Row(byte[] key, List<byte[]> values) {
  /** Returns the qualifier of a column: empty for the first, and two bytes for the others. */
  public static byte[] encodeQualifier(int columnIndex) {
    return columnIndex == 0
        ? new byte[0]
        : new byte[] {(byte) (columnIndex >> 8), (byte) columnIndex};
  }
}
