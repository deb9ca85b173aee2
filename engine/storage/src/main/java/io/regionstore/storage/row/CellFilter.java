package io.regionstore.storage.row;

import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.ColumnSelector;
import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.RetentionRule;
import io.regionstore.protocol.TableSchema;
import io.regionstore.storage.columnar.Projection;
import io.regionstore.storage.filter.FilterProgram;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cells that a merge outputs.
 *
 * @param spans disjoint and in column order
 * @param isRead whether the output goes to a client, and not into a memtable or file
 * @param program what a read applies to the output of the merge, if anything
 */
public record CellFilter(
    Retention retention,
    CellSelection selection,
    List<Span> spans,
    boolean isRead,
    @Nullable FilterProgram program) {
  private static final List<Span> WHOLE_ROW =
      List.of(new Span(Column.of(0, Bytes.EMPTY), Extent.ROW));
  private static final Comparator<ColumnSelector> SELECTOR_ORDER =
      Comparator.comparingInt(ColumnSelector::getFamilyId)
          .thenComparing(ColumnSelector::hasQualifier)
          .thenComparing(ColumnSelector::getQualifier, KeyRange.KEY_ORDER);

  /** A projection tests each column of each block against every span. */
  private static final int MAX_PROJECTED_SPAN_COUNT = 64;

  static final CellFilter KEEP_ALL = forRewrite(TableSchema.getDefaultInstance(), 0);

  enum Extent {
    ROW,
    FAMILY,
    COLUMN
  }

  /** The columns from {@code firstColumn} to the end of its row or family, or that column alone. */
  record Span(Column firstColumn, Extent extent) {
    boolean startsAfter(MutationCursor cell) {
      return extent != Extent.ROW && firstColumn.compareTo(cell) > 0;
    }

    boolean contains(MutationCursor cell) {
      return switch (extent) {
        case ROW -> true;
        case FAMILY -> firstColumn.getFamilyId() == cell.getFamilyId();
        case COLUMN -> firstColumn.compareTo(cell) == 0;
      };
    }
  }

  public static CellFilter forRewrite(TableSchema schema, long nowMicros) {
    return new CellFilter(
        new Retention(schema, nowMicros),
        CellSelection.getDefaultInstance(),
        WHOLE_ROW,
        /* isRead= */ false,
        null);
  }

  /** Returns a rewrite that applies no age limit: at a time of 0, no cell has reached one. */
  public static CellFilter forVersionLimits(TableSchema schema) {
    return forRewrite(schema, 0);
  }

  /** Returns a filter that selects the key of every row that has a cell, expired or not. */
  public static CellFilter forKeysOfStoredRows() {
    return new CellFilter(
        KEEP_ALL.retention,
        CellSelection.newBuilder().setIsKeysOnly(true).build(),
        WHOLE_ROW,
        /* isRead= */ false,
        null);
  }

  public static CellFilter forRead(TableSchema schema, long nowMicros, CellSelection selection) {
    return forRead(schema, nowMicros, selection, null);
  }

  public static CellFilter forRead(
      TableSchema schema,
      long nowMicros,
      CellSelection selection,
      @Nullable FilterProgram program) {
    List<Span> spans = selection.getColumnsCount() == 0 ? WHOLE_ROW : createSpans(selection);
    return new CellFilter(
        new Retention(schema, nowMicros), selection, spans, /* isRead= */ true, program);
  }

  /** Returns a filter that passes what {@code newRetention} keeps of the selected columns. */
  CellFilter forRewriteOfSameColumns(Retention newRetention) {
    return new CellFilter(
        newRetention, CellSelection.getDefaultInstance(), spans, /* isRead= */ false, null);
  }

  /** Returns the rule of a family, or null if none of its cells is output. */
  public @Nullable RetentionRule findRule(int familyId) {
    return isRead ? retention.findRule(familyId) : retention.findStorageRule(familyId);
  }

  /** Returns whether the newest version of every column is output, unless it has expired. */
  public boolean selectsEveryColumn() {
    return selection.getColumnsCount() == 0 && !hasTimeRange();
  }

  public boolean hasTimeRange() {
    return selection.getStartTimestampMicros() != 0 || selection.getEndTimestampMicros() != 0;
  }

  /** Returns the highest selected timestamp. */
  public long getLastTimestampMicros() {
    long endMicros = selection.getEndTimestampMicros();
    return endMicros == 0 ? Long.MAX_VALUE : Math.max(0, endMicros) - 1;
  }

  /**
   * Returns whether every row is selected that has one source, no delete, and cells of any family
   * with timestamps in [minMicros, maxMicros].
   */
  public boolean selectsEveryRow(long minMicros, long maxMicros) {
    TableSchema schema = retention.schema();
    if (program != null
        || selection.getColumnsCount() > 0
        || minMicros < selection.getStartTimestampMicros()
        || maxMicros > getLastTimestampMicros()
        || RetentionVersions.getCurrent(schema) > 0
        || schema.getFamiliesCount() != schema.getLastFamilyId()) {
      return false;
    }
    for (FamilySchema family : schema.getFamiliesList()) {
      if (retention.isExpired(family.getRetention(), 0, minMicros)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether a scan returns a bare, {@link PlainCells plain} and live row as stored. */
  public boolean returnsStoredRows() {
    return !selection.getIsKeysOnly() && selectsEveryColumn() && canTestPlainCells();
  }

  /**
   * Returns whether {@link #selectsPlainCell} can replace the merge of a bare, plain and live row.
   */
  public boolean canTestPlainCells() {
    return program == null
        && spans.size() <= MAX_PROJECTED_SPAN_COUNT
        && RetentionVersions.getCurrent(retention.schema()) == 0;
  }

  /** Returns whether {@code cell} is in the selected columns and time range. */
  public boolean selectsPlainCell(MutationCursor cell) {
    return cell.getTimestampMicros() >= selection.getStartTimestampMicros()
        && isBelowEndTimestamp(cell.getTimestampMicros())
        && selectsColumn(cell);
  }

  /** Returns whether {@code cell} is in the selected columns. */
  public boolean selectsColumn(MutationCursor cell) {
    for (int index = 0; index < spans.size(); index++) {
      if (spans.get(index).contains(cell)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the parts of stored rows that a scan with this filter reads, or null for all. */
  public @Nullable Projection createProjection() {
    boolean needsValues = program != null || !selection.getIsKeysOnly();
    return (needsValues && selection.getColumnsCount() == 0)
            || spans.size() > MAX_PROJECTED_SPAN_COUNT
        ? null
        : new Projection(this::selectsColumn, needsValues);
  }

  boolean isBelowEndTimestamp(long timestampMicros) {
    return selection.getEndTimestampMicros() == 0
        || timestampMicros < selection.getEndTimestampMicros();
  }

  private static List<Span> createSpans(CellSelection selection) {
    var selectors = new ArrayList<>(selection.getColumnsList());
    selectors.sort(SELECTOR_ORDER);
    var spans = new ArrayList<Span>();
    ColumnSelector previous = null;
    for (ColumnSelector selector : selectors) {
      if (previous == null
          || previous.getFamilyId() != selector.getFamilyId()
          || (previous.hasQualifier()
              && !previous.getQualifier().equals(selector.getQualifier()))) {
        spans.add(
            new Span(
                Column.of(selector.getFamilyId(), selector.getQualifier().toByteArray()),
                selector.hasQualifier() ? Extent.COLUMN : Extent.FAMILY));
        previous = selector;
      }
    }
    return spans;
  }
}
