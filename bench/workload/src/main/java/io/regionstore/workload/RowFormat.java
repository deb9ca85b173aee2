package io.regionstore.workload;

import java.util.List;

/** Maps positions to rows. Keys sort as their positions do. Thread-safe. */
interface RowFormat {
  interface ValueCheck {
    boolean acceptsValues(long position, List<byte[]> values);
  }

  byte[] encodeKey(long position);

  /** Returns the position of {@code key}, or {@link Positions#INVALID}. */
  long decodeKey(byte[] key);

  Row createRow(long position);

  /** Returns the check for the values that a read of {@code series} may return if it starts now. */
  ValueCheck createValueCheck(int series);

  /** Returns the bytes of a row's key and values. */
  int getRowSize();

  /** Returns the key range that contains all keys of this format. */
  default TablePartition getPartition() {
    return TablePartition.WHOLE_TABLE;
  }
}
