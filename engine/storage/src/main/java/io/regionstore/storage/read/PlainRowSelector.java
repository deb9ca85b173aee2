package io.regionstore.storage.read;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.storage.file.SortedBlock;
import io.regionstore.storage.row.CellFilter;
import io.regionstore.storage.row.Slice;
import java.util.function.BiConsumer;

/** Applies the columns and the time range of a filter to plain and live rows, without a merge. */
final class PlainRowSelector implements SourceCursor.EntrySink {
  private final CellFilter filter;
  private final BiConsumer<Slice, Slice> consumer;
  private final MutationCursor cell = new MutationCursor();
  private final ByteWriter selectedCells = new ByteWriter(0);
  private int examinedRowCount;
  private long examinedBytes;

  /** {@code consumer} receives the key and the output cells of each row with a selected cell. */
  PlainRowSelector(CellFilter filter, BiConsumer<Slice, Slice> consumer) {
    this.filter = filter;
    this.consumer = consumer;
  }

  @Override
  public void appendEntries(SortedBlock block, int firstIndex, int lastIndex) {
    var key = new Slice();
    var cells = new Slice();
    Slice outputCells = filter.selection().getIsKeysOnly() ? new Slice() : cells;
    int direction = lastIndex < firstIndex ? -1 : 1;
    for (int index = firstIndex; index != lastIndex + direction; index += direction) {
      key.readField(block.getContent(), block.getEntryOffset(index));
      cells.readField(block.getContent(), key.getEndOffset());
      examinedRowCount++;
      examinedBytes += cells.getLength();
      if (!filter.selectsEveryColumn()) {
        removeUnselectedCells(cells);
      }
      if (cells.getLength() > 0) {
        consumer.accept(key, outputCells);
      }
    }
  }

  /** Returns the cost of the rows since the last call, at {@code rowCostBytes} and their size. */
  long takeCostBytes(long rowCostBytes) {
    long costBytes =
        examinedRowCount * rowCostBytes + examinedBytes / RowReader.SKIPPED_BYTES_DIVISOR;
    examinedRowCount = 0;
    examinedBytes = 0;
    return costBytes;
  }

  private void removeUnselectedCells(Slice cells) {
    selectedCells.truncate(0);
    for (cell.reset(cells.getArray(), cells.getOffset(), cells.getLength()); cell.advance(); ) {
      if (filter.selectsPlainCell(cell)) {
        if (cell.getLength() == cells.getLength()) {
          return;
        }
        selectedCells.writeBytes(cell.getArray(), cell.getOffset(), cell.getLength());
      }
    }
    cells.set(selectedCells.getArray(), 0, selectedCells.getLength());
  }
}
