package io.regionstore.storage.filter;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.TableSchema;
import io.regionstore.storage.ReadContext;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.Retention;
import io.regionstore.storage.row.Slice;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** One row during the evaluation of a filter: its cells, the output of sinks, and the work done. */
public final class FilterRow {

  private static final int STEPS_PER_CELL = 8;
  private static final int STEPS_PER_COST_BYTE = 4;
  private static final int RESERVED_BYTES_PER_CELL = 20;

  /**
   * A cell whose qualifier and value are in {@link #array}.
   *
   * @param index the cell's index in the input, which copies share
   * @param label empty if the cell has none
   */
  public record Cell(
      int index,
      int familyId,
      int qualifierOffset,
      int qualifierLength,
      long timestampMicros,
      int valueOffset,
      int valueLength,
      String label) {
    Cell withoutValue() {
      return new Cell(
          index,
          familyId,
          qualifierOffset,
          qualifierLength,
          timestampMicros,
          valueOffset,
          0,
          label);
    }

    Cell withLabel(String newLabel) {
      return new Cell(
          index,
          familyId,
          qualifierOffset,
          qualifierLength,
          timestampMicros,
          valueOffset,
          valueLength,
          newLabel);
    }
  }

  /** The evaluation needs more steps than its row allows. */
  static final class StepLimitException extends RuntimeException {
    StepLimitException() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  final Slice key;
  final byte[] array;
  final TableSchema schema;
  final long nowMicros;
  final List<Cell> sunkCells = new ArrayList<>();
  private final long maxStepCount;
  private long stepCount;

  FilterRow(Slice key, byte[] packedCells, Retention retention, long maxStepCount) {
    this.key = key;
    this.array = packedCells;
    this.schema = retention.schema();
    this.nowMicros = retention.nowMicros();
    this.maxStepCount = maxStepCount;
  }

  /** Sorts {@code cells} into cell order. Copies of one cell keep their order. */
  static List<Cell> sortCells(List<Cell> cells) {
    cells.sort(Comparator.comparingInt(Cell::index));
    return cells;
  }

  /** Discards the work and the output of an evaluation that did not complete. */
  void resetEvaluation() {
    stepCount = 0;
    sunkCells.clear();
  }

  List<Cell> decodeCells() {
    var cells = new ArrayList<Cell>();
    var cursor = new MutationCursor();
    for (cursor.reset(array, 0, array.length); cursor.advance(); ) {
      addSteps(STEPS_PER_CELL);
      cells.add(
          new Cell(
              cells.size(),
              cursor.getFamilyId(),
              cursor.getQualifierOffset(),
              cursor.getQualifierLength(),
              cursor.getTimestampMicros(),
              cursor.getValueOffset(),
              cursor.getValueLength(),
              ""));
    }
    return cells;
  }

  /** Replaces the content of {@code output} with {@code cells}. */
  void encodeCells(List<Cell> cells, ByteWriter output, ReadContext context) {
    long sizeBytes = 0;
    for (Cell cell : cells) {
      sizeBytes += cell.qualifierLength() + cell.valueLength();
    }
    Limits.checkLength("filtered row", sizeBytes, Limits.MAX_ROW_READ_BYTES);
    int reservedBytes = (int) sizeBytes + RESERVED_BYTES_PER_CELL * cells.size();
    if (reservedBytes > ReadContext.LONG_STEP_BYTES) {
      context.announceLongStep();
    }
    context.reserveRowMemory(reservedBytes);
    output.truncate(0);
    output.reserve(reservedBytes);
    for (Cell cell : cells) {
      if (!cell.label().isEmpty()) {
        byte[] label = cell.label().getBytes(StandardCharsets.UTF_8);
        PackedMutations.writeSetCell(
            output, PackedMutations.LABEL_FAMILY_ID, label, 0, Bytes.EMPTY);
      }
      PackedMutations.writeSetCell(
          output,
          cell.familyId(),
          copyBytes(cell.qualifierOffset(), cell.qualifierLength()),
          cell.timestampMicros(),
          copyBytes(cell.valueOffset(), cell.valueLength()));
      Limits.checkLength("filtered row", output.getLength(), Limits.MAX_ROW_READ_BYTES);
    }
  }

  boolean isSameColumn(Cell first, Cell second) {
    addSteps(first.qualifierLength() / Long.BYTES);
    return first.familyId() == second.familyId()
        && Arrays.equals(
            array,
            first.qualifierOffset(),
            first.qualifierOffset() + first.qualifierLength(),
            array,
            second.qualifierOffset(),
            second.qualifierOffset() + second.qualifierLength());
  }

  boolean matchPattern(BytePattern pattern, byte[] bytes, int offset, int length) {
    addSteps(pattern.estimateSteps(length));
    return pattern.matches(bytes, offset, length);
  }

  /** Returns the cells whose family name satisfies {@code test}, which runs once per family. */
  List<Cell> selectFamilies(List<Cell> cells, Predicate<ByteString> test) {
    var selectedCells = new ArrayList<Cell>();
    int familyId = PackedMutations.LABEL_FAMILY_ID;
    boolean isSelected = false;
    for (Cell cell : cells) {
      if (cell.familyId() != familyId) {
        familyId = cell.familyId();
        isSelected = test.test(getFamilyName(familyId));
      }
      if (isSelected) {
        selectedCells.add(cell);
      }
    }
    return selectedCells;
  }

  /** Accounts for a pass over {@code cells}. */
  void addPass(List<Cell> cells) {
    addSteps(STEPS_PER_CELL * (cells.size() + 1L));
  }

  /** Accounts for work that is about to be done, or throws {@link StepLimitException}. */
  void addSteps(long count) {
    stepCount += count;
    if (stepCount > maxStepCount) {
      throw new StepLimitException();
    }
  }

  /** Returns the work so far, in bytes of output that take as long to produce. */
  long getCostBytes() {
    return stepCount / STEPS_PER_COST_BYTE;
  }

  private ByteString getFamilyName(int familyId) {
    addSteps(schema.getFamiliesCount());
    for (FamilySchema family : schema.getFamiliesList()) {
      if (family.getFamilyId() == familyId) {
        return family.getNameBytes();
      }
    }
    throw new IllegalStateException("a read selected the unknown familyId=" + familyId);
  }

  private byte[] copyBytes(int offset, int length) {
    return Arrays.copyOfRange(array, offset, offset + length);
  }
}
