package io.regionstore.storage.row;

import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.protocol.RetentionRule;
import io.regionstore.storage.file.ExternalValue;

/**
 * Describes the usual rows, which a read can copy without a merge: they have no delete, one version
 * of each column, and all their cells in one family.
 */
public record PlainCells(int familyId, long oldestTimestampMicros) {
  /** Describes rows of any other kind. No family has its id. */
  static final PlainCells NONE = new PlainCells(-1, 0);

  /** Bounds the work that is lost on rows that turn out to need the merge. */
  static final int MAX_INSPECTED_BYTES = 64 << 10;

  public boolean isPlain() {
    return familyId != NONE.familyId;
  }

  /** Returns whether {@code filter}, which selects every column, outputs every cell. */
  public boolean isSelectedBy(CellFilter filter) {
    RetentionRule rule = isPlain() ? filter.findRule(familyId) : null;
    return rule != null && !filter.retention().isExpired(rule, 0, oldestTimestampMicros);
  }

  /** Returns the description of both these rows and the {@code other} ones. */
  public PlainCells combineWith(PlainCells other) {
    if (familyId != other.familyId) {
      return NONE;
    }
    return oldestTimestampMicros <= other.oldestTimestampMicros ? this : other;
  }

  /** Holds the cursors of an inspection, for reuse by one thread. */
  public static final class Inspector {
    private final MutationCursor cell = new MutationCursor();
    private final Column previousColumn = new Column();

    public PlainCells inspectDelta(Slice delta) {
      cell.reset(delta.getArray(), delta.getOffset(), delta.getLength());
      // A delta's deletes precede its cells.
      if (delta.getLength() > MAX_INSPECTED_BYTES
          || RetentionVersions.hasHeader(delta)
          || ExternalValue.isPointer(delta)
          || !cell.advance()
          || cell.getType() != MutationType.SET_CELL) {
        return NONE;
      }
      long oldestTimestampMicros = cell.getTimestampMicros();
      for (previousColumn.set(cell); cell.advance(); previousColumn.set(cell)) {
        if (previousColumn.getFamilyId() != cell.getFamilyId()
            || previousColumn.compareTo(cell) == 0) {
          return NONE;
        }
        oldestTimestampMicros = Math.min(oldestTimestampMicros, cell.getTimestampMicros());
      }
      return new PlainCells(previousColumn.getFamilyId(), oldestTimestampMicros);
    }
  }
}
