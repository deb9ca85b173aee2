package io.regionstore.storage.read;

import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.RetentionRule;
import io.regionstore.storage.columnar.CellColumn;
import io.regionstore.storage.columnar.ColumnarBlock;
import io.regionstore.storage.columnar.DecimalColumn;
import io.regionstore.storage.row.CellFilter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an aggregate needs of a columnar block, decoded without rebuilding a value.
 *
 * @param columns the selected columns
 * @param cellBytes the mean size of a cell, with its share of the key
 */
record BlockNumbers(List<SelectedColumn> columns, int cellBytes) {
  /**
   * One column, indexed by row.
   *
   * @param timestamps {@link CellColumn#NO_TIMESTAMP} where a row has no cell in the time range
   * @param numbersByInput null for the inputs that read other columns
   */
  record SelectedColumn(long[] timestamps, @Nullable DecimalColumn[] numbersByInput) {}

  /** Returns null if a row needs the merge, or a value needs the parser. */
  static @Nullable BlockNumbers decodeBlock(
      ColumnarBlock block, CellFilter filter, NumberParser[] parsers) {
    List<CellColumn> cellColumns = block.listCellColumns();
    if (cellColumns == null) {
      return null;
    }
    var columns = new ArrayList<SelectedColumn>();
    int cellCount = 0;
    for (CellColumn column : cellColumns) {
      cellCount += column.getCellCount();
      MutationCursor cell = column.createEmptyCell();
      if (filter.selectsColumn(cell)) {
        SelectedColumn selectedColumn = decodeColumn(column, cell, filter, parsers);
        if (selectedColumn == null) {
          return null;
        }
        columns.add(selectedColumn);
      }
    }
    return new BlockNumbers(columns, block.getContentLength() / Math.max(1, cellCount));
  }

  private static @Nullable SelectedColumn decodeColumn(
      CellColumn column, MutationCursor cell, CellFilter filter, NumberParser[] parsers) {
    long[] timestamps = column.decodeTimestamps();
    long startMicros = filter.selection().getStartTimestampMicros();
    long lastMicros = filter.getLastTimestampMicros();
    long oldestMicros = Long.MAX_VALUE;
    for (int index = 0; index < timestamps.length; index++) {
      long micros = timestamps[index];
      if (micros == CellColumn.NO_TIMESTAMP || micros < startMicros || micros > lastMicros) {
        timestamps[index] = CellColumn.NO_TIMESTAMP;
      } else {
        oldestMicros = Math.min(oldestMicros, micros);
      }
    }
    RetentionRule rule = filter.findRule(cell.getFamilyId());
    if (rule == null
        || (oldestMicros != Long.MAX_VALUE
            && filter.retention().isExpired(rule, 0, oldestMicros))) {
      return null;
    }
    @Nullable DecimalColumn[] numbersByInput = new DecimalColumn[parsers.length];
    for (int index = 0; index < parsers.length; index++) {
      if (parsers[index].readsColumn(cell)) {
        numbersByInput[index] = parsers[index].decodeColumn(column);
        if (numbersByInput[index] == null) {
          return null;
        }
      }
    }
    return new SelectedColumn(timestamps, numbersByInput);
  }
}
