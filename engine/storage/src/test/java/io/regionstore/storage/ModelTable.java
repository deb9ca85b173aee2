package io.regionstore.storage;

import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RetentionRule;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.TableSchema;
import io.regionstore.storage.TestData.Cell;
import io.regionstore.storage.TestData.DeleteColumn;
import io.regionstore.storage.TestData.DeleteFamily;
import io.regionstore.storage.TestData.DeleteRow;
import io.regionstore.storage.TestData.Mutation;
import io.regionstore.storage.TestData.Row;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The specification of a table: sorted lists of cells, with retention after every mutation. */
final class ModelTable {
  private static final Comparator<Cell> CELL_ORDER =
      Comparator.comparingInt(Cell::familyId)
          .thenComparing(Cell::qualifier)
          .thenComparingLong(cell -> -cell.timestampMicros());

  private final NavigableMap<String, List<Cell>> rows = new TreeMap<>();
  private TableSchema schema;

  ModelTable(TableSchema schema) {
    this.schema = schema;
  }

  /** Forgets what the present rules have expired, and then adopts those of {@code newSchema}. */
  void changeSchema(TableSchema newSchema, long nowMicros) {
    rows.replaceAll((key, _) -> getVisibleCells(key, nowMicros));
    schema = newSchema;
  }

  void applyMutations(String key, List<Mutation> mutations, long nowMicros) {
    for (Mutation mutation : mutations) {
      var cells = new ArrayList<>(getVisibleCells(key, nowMicros));
      cells.removeIf(cell -> isRemovedBy(mutation, cell));
      if (mutation instanceof Cell cell) {
        cells.add(cell);
        cells.sort(CELL_ORDER);
      }
      rows.put(key, cells);
    }
  }

  List<Cell> readRow(String key, CellSelection selection, long nowMicros) {
    List<Cell> cells =
        getVisibleCells(key, nowMicros).stream()
            .filter(cell -> isSelected(selection, cell))
            .toList();
    return cells.stream()
        .filter(
            cell ->
                selection.getMaxVersions() == 0
                    || countNewerVersions(cells, cell) < selection.getMaxVersions())
        .toList();
  }

  List<Row> scanRows(ScanRequest request, long nowMicros) {
    var range = new KeyRange(request.getStartKey(), request.getEndKey());
    return (request.getIsReverse() ? rows.descendingKeySet() : rows.keySet())
        .stream()
            .filter(key -> range.contains(TestData.toByteString(key)))
            .map(key -> new Row(key, readRow(key, request.getSelection(), nowMicros)))
            .filter(row -> !row.cells().isEmpty())
            .map(
                row -> request.getSelection().getIsKeysOnly() ? new Row(row.key(), List.of()) : row)
            .limit(request.getMaxRowCount() == 0 ? Long.MAX_VALUE : request.getMaxRowCount())
            .toList();
  }

  private List<Cell> getVisibleCells(String key, long nowMicros) {
    List<Cell> cells = rows.getOrDefault(key, List.of());
    return cells.stream()
        .filter(
            cell ->
                !isExpired(
                    schema.getFamilies(cell.familyId() - 1).getRetention(),
                    countNewerVersions(cells, cell),
                    nowMicros - cell.timestampMicros()))
        .toList();
  }

  private static boolean isRemovedBy(Mutation mutation, Cell cell) {
    return switch (mutation) {
      case DeleteRow() -> true;
      case DeleteFamily(int familyId) -> cell.familyId() == familyId;
      case DeleteColumn(int familyId, String qualifier, long startMicros, long endMicros) ->
          cell.familyId() == familyId
              && cell.qualifier().equals(qualifier)
              && cell.timestampMicros() >= startMicros
              && cell.timestampMicros() < endMicros;
      case Cell newCell -> CELL_ORDER.compare(newCell, cell) == 0;
    };
  }

  private static boolean isExpired(RetentionRule rule, int newerVersionCount, long ageMicros) {
    Predicate<RetentionRule> isSelectedBy = child -> isExpired(child, newerVersionCount, ageMicros);
    return switch (rule.getRuleCase()) {
      case MAX_VERSIONS -> newerVersionCount >= rule.getMaxVersions();
      case MAX_AGE_MICROS -> ageMicros > rule.getMaxAgeMicros();
      case ANY_OF -> rule.getAnyOf().getRulesList().stream().anyMatch(isSelectedBy);
      case ALL_OF -> rule.getAllOf().getRulesList().stream().allMatch(isSelectedBy);
      case RULE_NOT_SET -> false;
    };
  }

  private static boolean isSelected(CellSelection selection, Cell cell) {
    return cell.timestampMicros() >= selection.getStartTimestampMicros()
        && (selection.getEndTimestampMicros() == 0
            || cell.timestampMicros() < selection.getEndTimestampMicros())
        && (selection.getColumnsCount() == 0
            || selection.getColumnsList().stream()
                .anyMatch(
                    column ->
                        column.getFamilyId() == cell.familyId()
                            && (!column.hasQualifier()
                                || TestData.toText(column.getQualifier())
                                    .equals(cell.qualifier()))));
  }

  private static int countNewerVersions(List<Cell> cells, Cell cell) {
    int count = 0;
    for (Cell other : cells) {
      if (other.familyId() == cell.familyId()
          && other.timestampMicros() > cell.timestampMicros()
          && other.qualifier().equals(cell.qualifier())) {
        count++;
      }
    }
    return count;
  }
}
