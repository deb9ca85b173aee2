package io.regionstore.storage.row;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.protocol.PackedMutations;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads one delta with two forward-only cursors: one over its deletes, one over its cells. */
public final class DeltaReader {
  final MutationCursor delete = new MutationCursor();
  final MutationCursor cell = new MutationCursor();

  private final Slice cells = new Slice();
  private @Nullable CellIndex cellIndex;
  private int retentionVersion;
  private int deletesOffset;
  private boolean hasRowDelete;
  private boolean hasDelete;
  private boolean hasCell;

  public static boolean containsCell(Slice delta) {
    var reader = new DeltaReader();
    reader.reset(delta, 0, null);
    return reader.hasCell();
  }

  /** Positions the cursors on the first family or column delete and on the first cell. */
  void reset(Slice delta, int newRetentionVersion, @Nullable CellIndex newCellIndex) {
    retentionVersion = newRetentionVersion;
    cellIndex = newCellIndex;
    cell.reset(delta.getArray(), delta.getOffset(), delta.getLength());
    advanceCell();
    hasRowDelete = hasCell && cell.getType() == MutationType.DELETE_ROW;
    deletesOffset = delta.getOffset() + (hasRowDelete ? cell.getLength() : 0);
    while (hasCell && cell.getType() != MutationType.SET_CELL) {
      advanceCell();
    }
    int endOffset = delta.getOffset() + delta.getLength();
    int cellsOffset = hasCell ? cell.getOffset() : endOffset;
    cells.set(delta.getArray(), cellsOffset, endOffset - cellsOffset);
    rewindDeletes();
  }

  /** Returns all cells of the delta, wherever the cursor is. */
  Slice getCells() {
    return cells;
  }

  /** Returns a copy of all deletes of the delta, with capacity for its cells. */
  ByteWriter copyDeletes() {
    var output = new ByteWriter(1 + cells.getEndOffset() - deletesOffset);
    if (hasRowDelete) {
      PackedMutations.writeDeleteRow(output);
    }

    output.writeBytes(cells.getArray(), deletesOffset, cells.getOffset() - deletesOffset);
    return output;
  }

  int getRetentionVersion() {
    return retentionVersion;
  }

  boolean hasRowDelete() {
    return hasRowDelete;
  }

  boolean hasDelete() {
    return hasDelete;
  }

  boolean hasCell() {
    return hasCell;
  }

  void rewindDeletes() {
    hasDelete = cells.getOffset() > deletesOffset;
    if (hasDelete) {
      delete.reset(cells.getArray(), deletesOffset, cells.getOffset() - deletesOffset);
      advanceDelete();
    }
  }

  void advanceDelete() {
    hasDelete = delete.advance();
  }

  void advanceCell() {
    hasCell = cell.advance();
  }

  /** Advances past the leading cells that {@code isSkipped} accepts. */
  void skipCells(Predicate<MutationCursor> isSkipped) {
    if (!hasCell || !isSkipped.test(cell)) {
      return;
    }
    // Most calls skip one older version, which is cheaper than a search of the index.
    advanceCell();
    if (cellIndex != null && hasCell && isSkipped.test(cell)) {
      int offset = cellIndex.findSeekOffset(cells, isSkipped);
      if (offset > cell.getOffset()) {
        cell.reset(cells.getArray(), offset, cells.getOffset() + cells.getLength() - offset);
        advanceCell();
      }
    }
    while (hasCell && isSkipped.test(cell)) {
      advanceCell();
    }
  }

  /** Returns whether a delete covers a cell of an older delta. Calls come in cell order. */
  boolean masksCell(MutationCursor olderCell) {
    for (; hasDelete; advanceDelete()) {
      boolean isFamilyDelete = delete.getType() == MutationType.DELETE_FAMILY;
      int order =
          isFamilyDelete
              ? Integer.compare(delete.getFamilyId(), olderCell.getFamilyId())
              : Column.compareColumns(delete, olderCell);
      if (order > 0) {
        return false;
      }
      if (order == 0 && isFamilyDelete) {
        return true;
      }
      if (order == 0 && olderCell.getTimestampMicros() >= delete.getTimestampMicros()) {
        return olderCell.getTimestampMicros() < delete.getEndTimestampMicros();
      }
    }
    return false;
  }
}
