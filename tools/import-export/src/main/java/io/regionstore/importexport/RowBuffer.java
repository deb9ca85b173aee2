package io.regionstore.importexport;

import io.regionstore.protocol.ByteWriter;
import java.io.IOException;
import java.util.Arrays;

/**
 * Rows in two arrays, which it sorts by an MSD radix sort with digits of five bytes. It has no
 * object per row, so a comparison misses no cache, and the collector copies nothing.
 */
final class RowBuffer {
  private static final int INDEX_BITS = 20;
  private static final int MAX_ROW_COUNT = 1 << INDEX_BITS;
  private static final int DIGIT_BYTES = 5;
  private static final int LENGTH_BITS = 3;

  /** Two end offsets and a sort entry. */
  private static final long ROW_OVERHEAD_BYTES = 16;

  private final ByteWriter keys = new ByteWriter(0);
  private final ByteWriter cells = new ByteWriter(0);

  /** Row i lies between elements i and i + 1. */
  private int[] keyOffsets = new int[2];

  private int[] cellOffsets = new int[2];
  private int rowCount;

  void addRow(byte[] key, byte[] rowCells, int length) {
    keys.writeBytes(key, 0, key.length);
    cells.writeBytes(rowCells, 0, length);
    if (++rowCount == keyOffsets.length) {
      keyOffsets = Arrays.copyOf(keyOffsets, 2 * rowCount);
      cellOffsets = Arrays.copyOf(cellOffsets, 2 * rowCount);
    }
    keyOffsets[rowCount] = keys.getLength();
    cellOffsets[rowCount] = cells.getLength();
  }

  boolean isEmpty() {
    return rowCount == 0;
  }

  boolean isFull(long maxBytes) {
    return rowCount == MAX_ROW_COUNT
        || (long) keys.getLength() + cells.getLength() + rowCount * ROW_OVERHEAD_BYTES >= maxBytes;
  }

  /** Passes all rows to {@code sink} in order, and removes them. */
  void drainRows(RowSorter.RowSink sink) throws IOException {
    scanRows(sink);
    keys.truncate(0);
    cells.truncate(0);
    rowCount = 0;
  }

  /** Passes all rows to {@code sink} in order. */
  void scanRows(RowSorter.RowSink sink) throws IOException {
    var entries = new long[rowCount];
    Arrays.setAll(entries, index -> index);
    sortEntries(entries, 0, rowCount, /* depth= */ 0);
    for (long entry : entries) {
      int index = getRowIndex(entry);
      sink.acceptRow(
          Arrays.copyOfRange(keys.getArray(), keyOffsets[index], keyOffsets[index + 1]),
          Arrays.copyOfRange(cells.getArray(), cellOffsets[index], cellOffsets[index + 1]));
    }
  }

  /**
   * Sorts entries whose keys share {@code depth} bytes. An entry is a digit and a row index, so the
   * sort is stable.
   */
  private void sortEntries(long[] entries, int start, int end, int depth) {
    for (int position = start; position < end; position++) {
      int index = getRowIndex(entries[position]);
      entries[position] = readDigit(index, depth) << INDEX_BITS | index;
    }
    Arrays.sort(entries, start, end);
    for (int groupStart = start, groupEnd; groupStart < end; groupStart = groupEnd) {
      long digit = entries[groupStart] >>> INDEX_BITS;
      groupEnd = groupStart + 1;
      while (groupEnd < end && entries[groupEnd] >>> INDEX_BITS == digit) {
        groupEnd++;
      }
      if (groupEnd - groupStart > 1 && digit % (1 << LENGTH_BITS) == DIGIT_BYTES) {
        sortEntries(entries, groupStart, groupEnd, depth + DIGIT_BYTES);
      }
    }
  }

  /** Returns the key's bytes from {@code depth} on, padded with zeros, followed by their count. */
  private long readDigit(int index, int depth) {
    int offset = keyOffsets[index] + depth;
    int length = Math.min(DIGIT_BYTES, keyOffsets[index + 1] - offset);
    long digit = 0;
    for (int position = 0; position < DIGIT_BYTES; position++) {
      digit =
          digit << Byte.SIZE | (position < length ? keys.getArray()[offset + position] & 0xff : 0);
    }
    return digit << LENGTH_BITS | length;
  }

  private static int getRowIndex(long entry) {
    return (int) entry & (MAX_ROW_COUNT - 1);
  }
}
