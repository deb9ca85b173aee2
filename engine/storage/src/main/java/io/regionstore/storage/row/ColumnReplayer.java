package io.regionstore.storage.row;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.storage.row.ColumnCursor.ColumnDelta;
import java.util.List;

/**
 * Computes the cells that survive the retired rules, in one pass over a row's columns. It applies a
 * column's deltas oldest first, and between two of them the rules that were retired meanwhile.
 */
final class ColumnReplayer {
  /** See {@link RetiredRuleCombiner#countExpiredVersions}. */
  interface ExpiryCounter {
    int countExpiredVersions(
        Column column, int startVersion, int endVersion, TimestampSet versions);
  }

  private final ColumnCursor columns;
  private final ExpiryCounter expiryCounter;
  private final int currentVersion;

  /** For each delta, the first retention version whose rules apply to it. */
  private final int[] startVersions;

  private final TimestampSet versions = new TimestampSet();
  private final MutationCursor cell = new MutationCursor();

  /** The location of each slot's cell: an index into the column's deltas, and an array offset. */
  private int[] deltaIndexesBySlot = new int[1];

  private int[] offsetsBySlot = new int[1];

  /** Consumes {@code readers}, which are ordered newest first and include the row's oldest. */
  ColumnReplayer(List<DeltaReader> readers, CellFilter filter, ExpiryCounter expiryCounter) {
    this.expiryCounter = expiryCounter;
    columns = new ColumnCursor(readers, filter.spans());
    currentVersion = RetentionVersions.getCurrent(filter.retention().schema());
    startVersions = new int[readers.size()];
    // A server with an outdated schema can have given a later delta an earlier retention version.
    int maxVersion = 0;
    for (int index = readers.size() - 1; index >= 0; index--) {
      maxVersion = Math.max(maxVersion, readers.get(index).getRetentionVersion());
      startVersions[index] = Math.min(maxVersion, currentVersion);
    }
  }

  /** Computes the survivors of the next column, or returns false if there is none. */
  boolean replayNextColumn() {
    if (!columns.advance()) {
      return false;
    }

    List<ColumnDelta> deltas = columns.getDeltas();
    versions.reset(deltas);
    if (versions.getSlotCount() > offsetsBySlot.length) {
      deltaIndexesBySlot = new int[versions.getSlotCount()];
      offsetsBySlot = new int[versions.getSlotCount()];
    }

    for (int index = deltas.size() - 1; index >= 0; index--) {
      ColumnDelta delta = deltas.get(index);
      versions.applyDeletes(delta.deletes);
      for (delta.cells.resetCursor(cell); cell.advance(); ) {
        int slot = versions.findSlot(cell.getTimestampMicros());
        versions.addSlot(slot);
        deltaIndexesBySlot[slot] = index;
        offsetsBySlot[slot] = cell.getOffset();
      }

      int endVersion =
          index == 0 ? currentVersion : startVersions[deltas.get(index - 1).deltaIndex];
      versions.removeRanks(
          0,
          expiryCounter.countExpiredVersions(
              columns.getColumn(), startVersions[delta.deltaIndex], endVersion, versions));
    }

    return true;
  }

  /** Appends the survivors of the column that {@link #replayNextColumn} has reached. */
  void writeSurvivors(ByteWriter output) {
    for (int slot = versions.getSlotCount() - 1; slot >= 0; slot--) {
      if (versions.containsSlot(slot)) {
        Slice cells = columns.getDeltas().get(deltaIndexesBySlot[slot]).cells;
        int offset = offsetsBySlot[slot];
        cell.reset(cells.getArray(), offset, cells.getEndOffset() - offset);
        cell.advance();
        output.writeBytes(cells.getArray(), offset, cell.getLength());
      }
    }
  }
}
