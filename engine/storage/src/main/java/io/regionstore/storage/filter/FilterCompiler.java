package io.regionstore.storage.filter;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.FilterColumnRange;
import io.regionstore.protocol.FilterCondition;
import io.regionstore.protocol.FilterExpression;
import io.regionstore.protocol.FilterList;
import io.regionstore.protocol.FilterTimeRange;
import io.regionstore.protocol.FilterValueRange;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.storage.filter.FilterRow.Cell;
import io.regionstore.storage.row.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Translates a valid {@link FilterExpression} into a tree of functions over lists of cells. */
final class FilterCompiler {
  /** Maps cells in cell order to cells in cell order. It does not modify its input. */
  interface Node {
    List<Cell> filterCells(FilterRow row, List<Cell> cells);
  }

  private FilterCompiler() {}

  /** Throws {@code INVALID_ARGUMENT} if a pattern is malformed. */
  static Node compileNode(FilterExpression expression) {
    Node node = compileKind(expression);
    return (row, cells) -> {
      row.addPass(cells);
      return cells.isEmpty() ? cells : node.filterCells(row, cells);
    };
  }

  private static Node compileKind(FilterExpression expression) {
    return switch (expression.getKindCase()) {
      case CHAIN -> compileChain(compileOperands(expression.getChain()));
      case INTERLEAVE -> compileInterleave(compileOperands(expression.getInterleave()));
      case CONDITION -> compileCondition(expression.getCondition());
      case SINK ->
          (row, cells) -> {
            row.sunkCells.addAll(cells);
            return List.of();
          };
      case PASS_ALL, KIND_NOT_SET -> (_, cells) -> cells;
      case BLOCK_ALL -> (_, _) -> List.of();
      case KEY_PATTERN -> {
        BytePattern pattern = BytePattern.compile(expression.getKeyPattern());
        yield selectRows(
            row ->
                row.matchPattern(
                    pattern, row.key.getArray(), row.key.getOffset(), row.key.getLength()));
      }
      case SAMPLE_PROBABILITY ->
          selectRows(row -> drawSample(row) < expression.getSampleProbability());
      case FAMILY_PATTERN -> {
        BytePattern pattern = BytePattern.compile(expression.getFamilyPattern());
        yield (row, cells) ->
            row.selectFamilies(
                cells, name -> row.matchPattern(pattern, name.toByteArray(), 0, name.size()));
      }
      case QUALIFIER_PATTERN -> {
        BytePattern pattern = BytePattern.compile(expression.getQualifierPattern());
        yield selectCells(
            (row, cell) ->
                row.matchPattern(
                    pattern, row.array, cell.qualifierOffset(), cell.qualifierLength()));
      }
      case VALUE_PATTERN -> {
        BytePattern pattern = BytePattern.compile(expression.getValuePattern());
        yield selectCells(
            (row, cell) ->
                row.matchPattern(pattern, row.array, cell.valueOffset(), cell.valueLength()));
      }
      case COLUMN_RANGE -> compileColumnRange(expression.getColumnRange());
      case VALUE_RANGE -> compileValueRange(expression.getValueRange());
      case VALUE_BITMASK ->
          compileValueBitmask(expression.getValueBitmask().getMask().toByteArray());
      case TIME_RANGE -> compileTimeRange(expression.getTimeRange());
      case ROW_CELL_OFFSET ->
          (_, cells) ->
              cells.subList(Math.min(expression.getRowCellOffset(), cells.size()), cells.size());
      case ROW_CELL_LIMIT ->
          (_, cells) -> cells.subList(0, Math.min(expression.getRowCellLimit(), cells.size()));
      case COLUMN_CELL_LIMIT ->
          (row, cells) -> limitColumns(row, cells, expression.getColumnCellLimit());
      case STRIP_VALUE -> (_, cells) -> cells.stream().map(Cell::withoutValue).toList();
      case LABEL ->
          (_, cells) -> cells.stream().map(cell -> cell.withLabel(expression.getLabel())).toList();
    };
  }

  private static List<Node> compileOperands(FilterList list) {
    return list.getOperandsList().stream().map(FilterCompiler::compileNode).toList();
  }

  private static Node compileChain(List<Node> operands) {
    return (row, cells) -> {
      List<Cell> output = cells;
      for (Node operand : operands) {
        output = operand.filterCells(row, output);
      }
      return output;
    };
  }

  private static Node compileInterleave(List<Node> operands) {
    return (row, cells) -> {
      var output = new ArrayList<Cell>();
      for (Node operand : operands) {
        List<Cell> operandOutput = operand.filterCells(row, cells);
        row.addPass(operandOutput);
        output.addAll(operandOutput);
      }
      return FilterRow.sortCells(output);
    };
  }

  private static Node compileCondition(FilterCondition condition) {
    Node predicate = compileNode(condition.getPredicate());
    Node absentBranch = (_, _) -> List.of();
    Node ifTrue = condition.hasIfTrue() ? compileNode(condition.getIfTrue()) : absentBranch;
    Node ifFalse = condition.hasIfFalse() ? compileNode(condition.getIfFalse()) : absentBranch;
    return (row, cells) ->
        (predicate.filterCells(row, cells).isEmpty() ? ifFalse : ifTrue).filterCells(row, cells);
  }

  private static Node compileColumnRange(FilterColumnRange range) {
    var qualifiers =
        new ByteRange(
            range.hasStartOpen()
                ? createSuccessor(range.getStartOpen())
                : range.getStartClosed().toByteArray(),
            switch (range.getEndCase()) {
              case END_CLOSED -> createSuccessor(range.getEndClosed());
              case END_OPEN -> range.getEndOpen().toByteArray();
              case END_NOT_SET -> null;
            });
    return compileChain(
        List.of(
            (row, cells) -> row.selectFamilies(cells, range.getFamilyBytes()::equals),
            selectCells(
                (row, cell) ->
                    qualifiers.contains(row, cell.qualifierOffset(), cell.qualifierLength()))));
  }

  private static Node compileValueRange(FilterValueRange range) {
    var values =
        new ByteRange(
            range.hasStartOpen()
                ? createSuccessor(range.getStartOpen())
                : range.getStartClosed().toByteArray(),
            switch (range.getEndCase()) {
              case END_CLOSED -> createSuccessor(range.getEndClosed());
              case END_OPEN -> range.getEndOpen().toByteArray();
              case END_NOT_SET -> null;
            });
    return selectCells((row, cell) -> values.contains(row, cell.valueOffset(), cell.valueLength()));
  }

  private static Node compileValueBitmask(byte[] mask) {
    return selectCells(
        (row, cell) -> {
          if (cell.valueLength() != mask.length) {
            return false;
          }
          row.addSteps(mask.length);
          return IntStream.range(0, mask.length)
              .allMatch(
                  index -> (row.array[cell.valueOffset() + index] & mask[index]) == mask[index]);
        });
  }

  private static Node compileTimeRange(FilterTimeRange range) {
    long endMicros = range.getEndMicros() == 0 ? PackedMutations.END_OF_TIME : range.getEndMicros();
    return selectCells(
        (_, cell) ->
            cell.timestampMicros() >= range.getStartMicros() && cell.timestampMicros() < endMicros);
  }

  private static Node selectRows(Predicate<FilterRow> test) {
    return (row, cells) -> test.test(row) ? cells : List.of();
  }

  private static Node selectCells(BiPredicate<FilterRow, Cell> test) {
    return (row, cells) -> {
      var output = new ArrayList<Cell>();
      for (Cell cell : cells) {
        if (test.test(row, cell)) {
          output.add(cell);
        }
      }
      return output;
    };
  }

  private static List<Cell> limitColumns(FilterRow row, List<Cell> cells, int limit) {
    var output = new ArrayList<Cell>();
    int columnStartIndex = 0;
    for (int index = 0; index < cells.size(); index++) {
      if (!row.isSameColumn(cells.get(columnStartIndex), cells.get(index))) {
        columnStartIndex = index;
      }
      if (index - columnStartIndex < limit) {
        output.add(cells.get(index));
      }
    }
    return output;
  }

  /** Returns a number in [0, 1) that varies with the key, the time and the work done on the row. */
  private static double drawSample(FilterRow row) {
    var checksum = new CRC32C();
    checksum.update(row.key.getArray(), row.key.getOffset(), row.key.getLength());
    long seed =
        new SplittableRandom(row.nowMicros).nextLong()
            + (checksum.getValue() << Integer.SIZE)
            + row.getCostBytes();
    return new SplittableRandom(seed).nextDouble();
  }

  private static byte[] createSuccessor(ByteString bytes) {
    return Bytes.createSuccessor(bytes.toByteArray(), 0, bytes.size());
  }

  /** The byte strings in [start, end). A null end is unbounded. */
  private record ByteRange(byte[] start, byte @Nullable [] end) {
    boolean contains(FilterRow row, int offset, int length) {
      row.addSteps(Math.min(length, start.length + (end == null ? 0 : end.length)) / Long.BYTES);
      return Arrays.compareUnsigned(row.array, offset, offset + length, start, 0, start.length) >= 0
          && (end == null
              || Arrays.compareUnsigned(row.array, offset, offset + length, end, 0, end.length)
                  < 0);
    }
  }
}
