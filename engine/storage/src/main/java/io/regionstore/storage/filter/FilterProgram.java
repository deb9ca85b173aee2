package io.regionstore.storage.filter;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.ColumnSelector;
import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.FilterExpression;
import io.regionstore.protocol.TableSchema;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A compiled row filter. It is independent of any table, and any thread may run it. */
public final class FilterProgram {
  private final FilterCompiler.Node root;

  // What the leading operands of the outermost chain discard whatever follows them.
  private @Nullable ByteString onlyFamily;
  private @Nullable ByteString onlyQualifier;
  private long startMicros;
  private long endMicros;
  private int maxVersions;

  /**
   * Throws {@code INVALID_ARGUMENT} if a pattern is malformed. {@code expression} is within all
   * limits.
   */
  FilterProgram(FilterExpression expression) {

    root = FilterCompiler.compileNode(expression);
    collectBounds(expression);
  }

  /** Returns {@code selection} without some of the cells that cannot affect the filter's output. */
  public CellSelection narrowSelection(CellSelection selection, TableSchema schema) {
    CellSelection.Builder narrowed =
        selection.toBuilder()
            .setStartTimestampMicros(Math.max(startMicros, selection.getStartTimestampMicros()));
    if (selection.getMaxVersions() == 0) {
      narrowed.setMaxVersions(maxVersions);
      // A version limit counts the cells after endMicros too.
      if (maxVersions == 0 && selection.getEndTimestampMicros() == 0) {
        narrowed.setEndTimestampMicros(endMicros);
      }
    }
    for (FamilySchema family : schema.getFamiliesList()) {
      if (selection.getColumnsCount() == 0 && family.getNameBytes().equals(onlyFamily)) {
        var selector = ColumnSelector.newBuilder().setFamilyId(family.getFamilyId());
        narrowed.addColumns(
            onlyQualifier == null ? selector : selector.setQualifier(onlyQualifier));
      }
    }
    return narrowed.build();
  }

  /** Returns the cells that remain of {@code row}. */
  List<FilterRow.Cell> filterRow(FilterRow row) {
    List<FilterRow.Cell> cells = root.filterCells(row, row.decodeCells());
    if (!row.sunkCells.isEmpty()) {
      row.sunkCells.addAll(cells);
      cells = FilterRow.sortCells(row.sunkCells);
    }
    return cells;
  }

  /**
   * Returns whether {@code expression} keeps only the newest versions of whole columns, so that it
   * commutes with the bounds of the operands after it.
   */
  private boolean collectBounds(FilterExpression expression) {
    switch (expression.getKindCase()) {
      case CHAIN -> {
        for (FilterExpression operand : expression.getChain().getOperandsList()) {
          if (!collectBounds(operand)) {
            return false;
          }
        }
      }
      case FAMILY_PATTERN -> onlyFamily = findLiteral(expression.getFamilyPattern());
      case QUALIFIER_PATTERN -> onlyQualifier = findLiteral(expression.getQualifierPattern());
      case COLUMN_RANGE -> onlyFamily = expression.getColumnRange().getFamilyBytes();
      case COLUMN_CELL_LIMIT -> maxVersions = expression.getColumnCellLimit();
      case TIME_RANGE -> {
        startMicros = expression.getTimeRange().getStartMicros();
        endMicros = expression.getTimeRange().getEndMicros();
        return endMicros == 0;
      }
      case KEY_PATTERN, SAMPLE_PROBABILITY, PASS_ALL, STRIP_VALUE, LABEL -> {}
      default -> {
        return false;
      }
    }
    return true;
  }

  private static @Nullable ByteString findLiteral(ByteString pattern) {
    String literal = new PatternTokens(pattern.toString(StandardCharsets.ISO_8859_1)).findLiteral();
    return literal == null ? null : ByteString.copyFrom(literal, StandardCharsets.ISO_8859_1);
  }
}
