package io.regionstore.storage.columnar;

import io.regionstore.protocol.MutationCursor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One column of a block in which each row has at most one cell. Arrays are indexed by row. */
public final class CellColumn {
  /** The timestamp of a row without the cell. */
  public static final long NO_TIMESTAMP = Long.MIN_VALUE;

  private final ColumnDecoder column;
  private final long[] rowTimestamps;

  /** The row of each cell, or null if every row has one. */
  private final int @Nullable [] rowIndexes;

  CellColumn(ColumnDecoder column, long[] rowTimestamps, int @Nullable [] rowIndexes) {
    this.column = column;
    this.rowTimestamps = rowTimestamps;
    this.rowIndexes = rowIndexes;
  }

  /** Returns a cell that has only the family and the qualifier. */
  public MutationCursor createEmptyCell() {
    return column.createEmptyCell();
  }

  public int getCellCount() {
    return column.getVisitCount();
  }

  public long[] decodeTimestamps() {
    long[] offsets = column.decodeTimestampOffsets();
    if (rowIndexes == null) {
      for (int index = 0; index < offsets.length; index++) {
        offsets[index] += rowTimestamps[index];
      }
      return offsets;
    }
    long[] timestamps = new long[rowTimestamps.length];
    Arrays.fill(timestamps, NO_TIMESTAMP);
    for (int index = 0; index < offsets.length; index++) {
      timestamps[rowIndexes[index]] = rowTimestamps[rowIndexes[index]] + offsets[index];
    }
    return timestamps;
  }

  /** Returns the numbers from the stored integers, or null if the values must be parsed. */
  public @Nullable DecimalColumn decodeNumbers(NumberSyntax<?> syntax) {
    DecimalColumn cellNumbers = column.decodeNumbers(syntax);
    if (cellNumbers == null || rowIndexes == null) {
      return cellNumbers;
    }
    DecimalColumn rowNumbers = DecimalColumn.createEmpty(rowTimestamps.length);
    rowNumbers.copyNumbers(cellNumbers, rowIndexes);
    return rowNumbers;
  }
}
