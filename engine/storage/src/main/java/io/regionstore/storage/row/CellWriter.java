package io.regionstore.storage.row;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.MutationCursor;
import org.jspecify.annotations.Nullable;

/**
 * Receives the cells that a merge selects. Cells that are adjacent in their delta form a run, which
 * is copied in one piece, or not at all if it is the whole result of a read.
 */
final class CellWriter {
  /** A larger output grows once more, to the input's size, and not by further copies. */
  private static final int MAX_DOUBLED_BYTES = 4 << 20;

  private final Slice run = new Slice();
  private @Nullable ByteWriter output;
  private boolean isRead;
  private long inputBytes;

  /** Starts a row. Its cells are discarded if {@code newOutput} is null. */
  void startRow(@Nullable ByteWriter newOutput, CellFilter filter, long newInputBytes) {
    output = newOutput;
    isRead = filter.isRead();
    inputBytes = newInputBytes;
    run.set(Bytes.EMPTY, 0, 0);
  }

  @SuppressWarnings("ReferenceEquality")
  void addCell(MutationCursor cell) {
    if (run.getArray() == cell.getArray() && run.getEndOffset() == cell.getOffset()) {
      run.set(run.getArray(), run.getOffset(), run.getLength() + cell.getLength());
    } else {
      flushRun();
      run.set(cell.getArray(), cell.getOffset(), cell.getLength());
    }
    if (isRead && output != null) {
      Limits.checkLength(
          "selected part of the row",
          (long) output.getLength() + run.getLength(),
          Limits.MAX_ROW_READ_BYTES);
    }
  }

  /** Appends the remaining cells to the output. */
  void finishRow() {
    flushRun();
    output = null;
  }

  /** Returns the cells of a row whose output started empty. They are valid until the next row. */
  Slice finishRowAsSlice() {
    ByteWriter buffer = output;
    if (buffer == null || buffer.getLength() == 0) {
      return run;
    }
    finishRow();
    return Slice.wrap(buffer);
  }

  private void flushRun() {
    if (output == null || run.getLength() == 0) {
      return;
    }
    if (isRead && output.getLength() > MAX_DOUBLED_BYTES) {
      output.reserve((int) Math.min(inputBytes, Limits.MAX_ROW_READ_BYTES) - output.getLength());
    }
    output.writeBytes(run.getArray(), run.getOffset(), run.getLength());
  }
}
