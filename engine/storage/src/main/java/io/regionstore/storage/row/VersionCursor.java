package io.regionstore.storage.row;

import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.protocol.RetentionRule;

/** Iterates over the cells of sorted mutations, and counts the versions of each column. */
final class VersionCursor {
  final MutationCursor cell = new MutationCursor();
  private final MutationCursor previous = new MutationCursor();
  private boolean hasPrevious;
  private int newerVersionCount;

  VersionCursor(Slice mutations) {
    mutations.resetCursor(cell);
    mutations.resetCursor(previous);
  }

  boolean advance() {
    while (cell.advance()) {
      boolean followsCell =
          hasPrevious && previous.advance() && previous.getType() == MutationType.SET_CELL;
      hasPrevious = true;
      if (cell.getType() == MutationType.SET_CELL) {
        boolean isSameColumn = followsCell && Column.compareColumns(previous, cell) == 0;
        newerVersionCount = isSameColumn ? newerVersionCount + 1 : 0;
        return true;
      }
    }
    return false;
  }

  int getNewerVersionCount() {
    return newerVersionCount;
  }

  boolean isExpired(Retention retention) {
    RetentionRule rule = retention.findRule(cell.getFamilyId());
    return rule != null && retention.isExpired(rule, newerVersionCount, cell.getTimestampMicros());
  }
}
