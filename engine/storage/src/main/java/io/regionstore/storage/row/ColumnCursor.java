package io.regionstore.storage.row;

import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the columns of a row that can have thousands of deltas. A column costs time only
 * for the deltas that have a mutation of it.
 */
final class ColumnCursor {
  /** The mutations of the current column in one delta. */
  static final class ColumnDelta implements Comparable<ColumnDelta> {
    /** Counted from the newest delta. */
    final int deltaIndex;

    final Slice deletes = new Slice();
    final Slice cells = new Slice();

    private final DeltaReader reader;

    /** The cursor of {@code reader} that is at the lower column. */
    private MutationCursor nextMutation;

    private ColumnDelta(int deltaIndex, DeltaReader reader) {
      this.deltaIndex = deltaIndex;
      this.reader = reader;
      nextMutation = reader.cell;
    }

    @Override
    public int compareTo(ColumnDelta other) {
      int order = Column.compareColumns(nextMutation, other.nextMutation);
      return order != 0 ? order : Integer.compare(deltaIndex, other.deltaIndex);
    }

    /** Advances past the columns that {@code isSkipped} accepts, and returns whether any remain. */
    private boolean skipColumns(Predicate<MutationCursor> isSkipped) {
      reader.skipCells(isSkipped);
      while (reader.hasDelete() && (isAtFamilyDelete() || isSkipped.test(reader.delete))) {
        reader.advanceDelete();
      }

      boolean isCellFirst =
          !reader.hasDelete()
              || (reader.hasCell() && Column.compareColumns(reader.cell, reader.delete) <= 0);
      nextMutation = isCellFirst ? reader.cell : reader.delete;
      return reader.hasCell() || reader.hasDelete();
    }

    /** As {@link #skipColumns}, and points the slices at the skipped mutations of one column. */
    private boolean readColumn(Predicate<MutationCursor> isThroughColumn) {
      byte[] array = reader.getCells().getArray();
      int deletesOffset = reader.hasDelete() ? reader.delete.getOffset() : 0;
      int deletesLength = 0;
      while (reader.hasDelete() && !isAtFamilyDelete() && isThroughColumn.test(reader.delete)) {
        deletesLength += reader.delete.getLength();
        reader.advanceDelete();
      }

      deletes.set(array, deletesOffset, deletesLength);
      int cellsOffset = getCellOffset();
      boolean hasColumn = skipColumns(isThroughColumn);
      cells.set(array, cellsOffset, getCellOffset() - cellsOffset);
      return hasColumn;
    }

    private int getCellOffset() {
      return reader.hasCell() ? reader.cell.getOffset() : reader.getCells().getEndOffset();
    }

    private boolean isAtFamilyDelete() {
      return reader.delete.getType() == MutationType.DELETE_FAMILY;
    }
  }

  private final List<CellFilter.Span> spans;
  private final Map<Integer, Integer> newestDeleteIndexesByFamilyId = new HashMap<>();
  private final PriorityQueue<ColumnDelta> queue = new PriorityQueue<>();
  private final List<ColumnDelta> deltas = new ArrayList<>();
  private final Column column = new Column();

  @SuppressWarnings("UnnecessaryLambda") // A method reference would be allocated for each column.
  private final Predicate<MutationCursor> isThroughColumn = cell -> column.compareTo(cell) >= 0;

  /** Precedes all of {@code queue}, so consecutive columns of one delta do not reorder it. */
  private @Nullable ColumnDelta firstDelta;

  private int spanIndex;

  /** Consumes {@code readers}, which are ordered newest first. */
  ColumnCursor(List<DeltaReader> readers, List<CellFilter.Span> spans) {
    this.spans = spans;
    for (int index = 0; index < readers.size(); index++) {
      DeltaReader reader = readers.get(index);
      var delta = new ColumnDelta(index, reader);
      for (; reader.hasDelete(); reader.advanceDelete()) {
        if (delta.isAtFamilyDelete()) {
          newestDeleteIndexesByFamilyId.putIfAbsent(reader.delete.getFamilyId(), index);
        }
      }

      reader.rewindDeletes();
      if (delta.skipColumns(_ -> false)) {
        queue.add(delta);
      }
    }

    firstDelta = queue.poll();
  }

  /** Moves to the next column of the spans, or returns false if there is none. */
  boolean advance() {
    while (firstDelta != null && spanIndex < spans.size()) {
      CellFilter.Span span = spans.get(spanIndex);
      if (span.startsAfter(firstDelta.nextMutation)) {
        reorderDeltas(firstDelta, firstDelta.skipColumns(span::startsAfter));
      } else if (span.contains(firstDelta.nextMutation)) {
        column.set(firstDelta.nextMutation);
        collectDeltas();
        return true;
      } else {
        spanIndex++;
      }
    }

    return false;
  }

  Column getColumn() {
    return column;
  }

  /** Returns the column's deltas, newest first, without those that a family delete masks. */
  List<ColumnDelta> getDeltas() {
    return deltas;
  }

  private void collectDeltas() {
    deltas.clear();
    int maxDeltaIndex =
        newestDeleteIndexesByFamilyId.getOrDefault(column.getFamilyId(), Integer.MAX_VALUE);
    while (firstDelta != null && column.compareTo(firstDelta.nextMutation) == 0) {
      if (firstDelta.deltaIndex <= maxDeltaIndex) {
        deltas.add(firstDelta);
      }

      reorderDeltas(firstDelta, firstDelta.readColumn(isThroughColumn));
    }
  }

  private void reorderDeltas(ColumnDelta advancedDelta, boolean hasColumn) {
    ColumnDelta nextDelta = queue.peek();
    if (!hasColumn) {
      firstDelta = queue.poll();
    } else if (nextDelta != null && nextDelta.compareTo(advancedDelta) < 0) {
      firstDelta = queue.poll();
      queue.add(advancedDelta);
    }
  }
}
