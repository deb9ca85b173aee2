package io.regionstore.client;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.TimestampExemptions;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Collects the cells of one row of a load. Only those that remain count against its limit. */
final class LoadRowBuffer {
  /** The growth between two passes over a row that is near the limit, which amortizes them. */
  private static final int MIN_GROWTH_BYTES = Limits.MAX_MUTATION_BYTES / 4;

  private record Cell(
      int familyId, ByteBuffer qualifier, long timestampMicros, int offset, int length) {
    boolean hasColumnOf(Cell other) {
      return familyId == other.familyId && qualifier.equals(other.qualifier);
    }
  }

  /** Within a column: the newest timestamp first, and of equal ones the last added. */
  private static final Comparator<Cell> CELL_ORDER =
      Comparator.comparingInt(Cell::familyId)
          .thenComparing(Cell::qualifier)
          .thenComparing(
              Comparator.comparingLong(Cell::timestampMicros)
                  .thenComparingInt(Cell::offset)
                  .reversed());

  private final Supplier<Map<Integer, Integer>> versionLimits;
  private ByteWriter cells = new ByteWriter(0);
  private int nextPassBytes = Limits.MAX_MUTATION_BYTES;

  LoadRowBuffer(Supplier<Map<Integer, Integer>> versionLimits) {
    this.versionLimits = versionLimits;
  }

  boolean isEmpty() {
    return cells.getLength() == 0;
  }

  /** Returns false, with no effect, if it finds that the row would be too large. */
  boolean tryAddCells(byte[] packedCells, int length) {
    int previousLength = cells.getLength();
    cells.writeBytes(packedCells, 0, length);
    if (cells.getLength() > nextPassBytes && !tryFitLimit()) {
      cells.truncate(previousLength);
      return false;
    }
    return true;
  }

  /** Returns false, with no effect, if the row is too large even without its replaced cells. */
  boolean tryFitLimit() {
    if (cells.getLength() <= Limits.MAX_MUTATION_BYTES) {
      return true;
    }
    ByteWriter remaining = copyRemainingCells();
    if (remaining.getLength() > Limits.MAX_MUTATION_BYTES) {
      return false;
    }
    cells = remaining;
    nextPassBytes = Math.max(Limits.MAX_MUTATION_BYTES, cells.getLength() + MIN_GROWTH_BYTES);
    return true;
  }

  /** Appends the cells to {@code rows} as one field, and starts the next row. */
  void moveTo(ByteWriter rows) {
    rows.writeField(cells.getArray(), 0, cells.getLength());
    cells.truncate(0);
    nextPassBytes = Limits.MAX_MUTATION_BYTES;
  }

  private ByteWriter copyRemainingCells() {
    Map<Integer, Integer> maxVersionsByFamilyId = versionLimits.get();
    var remaining = new ByteWriter(0);
    Cell previous = null;
    int versionCount = 0;
    for (Cell cell : listSortedCells()) {
      if (previous == null || !cell.hasColumnOf(previous)) {
        versionCount = 0;
      } else if (cell.timestampMicros == previous.timestampMicros) {
        continue;
      }
      previous = cell;
      // The position of an assigned timestamp among the versions is unknown here.
      if (cell.timestampMicros == PackedMutations.SERVER_TIMESTAMP
          || ++versionCount
              <= maxVersionsByFamilyId.getOrDefault(cell.familyId, Integer.MAX_VALUE)) {
        remaining.writeBytes(cells.getArray(), cell.offset, cell.length);
      }
    }
    return remaining;
  }

  private List<Cell> listSortedCells() {
    var sorted = new ArrayList<Cell>();
    var cursor = new MutationCursor();
    for (cursor.reset(cells.getArray(), 0, cells.getLength()); cursor.advance(); ) {
      long timestampMicros = cursor.getTimestampMicros();
      sorted.add(
          new Cell(
              cursor.getFamilyId(),
              ByteBuffer.wrap(
                  cursor.getArray(), cursor.getQualifierOffset(), cursor.getQualifierLength()),
              TimestampExemptions.isExempt(timestampMicros)
                  ? TimestampExemptions.decodeTimestamp(timestampMicros)
                  : timestampMicros,
              cursor.getOffset(),
              cursor.getLength()));
    }
    sorted.sort(CELL_ORDER);
    return sorted;
  }
}
