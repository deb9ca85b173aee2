package io.regionstore.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Functions on {@link ChangeCursor}s. */
public final class ChangeCursors {
  private ChangeCursors() {}

  /** Returns the progress of {@code cursor} in {@code range}, which overlaps it. */
  public static ChangeCursor narrowCursor(ChangeCursor cursor, KeyRange range) {
    KeyRange part = range.intersect(KeyRange.of(cursor));
    ChangeCursor.Builder narrowed =
        cursor.toBuilder().setStartKey(part.start()).setEndKey(part.end());
    if (cursor.hasCopyKey() && KeyRange.KEY_ORDER.compare(cursor.getCopyKey(), part.start()) < 0) {
      narrowed.setCopyKey(part.start());
    } else if (!part.contains(cursor.getCopyKey())) {
      narrowed.clearCopyKey();
    }
    return narrowed.build();
  }

  /**
   * Returns the keys whose changes {@code cursor} follows, unless it has yet to copy all of them.
   */
  public static Optional<KeyRange> findFollowedRange(ChangeCursor cursor) {
    if (!cursor.hasCopyKey() || cursor.getFollowsUncopiedKeys()) {
      return Optional.of(KeyRange.of(cursor));
    }
    return cursor.getCopyKey().equals(cursor.getStartKey())
        ? Optional.empty()
        : Optional.of(new KeyRange(cursor.getStartKey(), cursor.getCopyKey()));
  }

  /** Returns the parts of {@code cursors} that lie in {@code range}. */
  public static List<ChangeCursor> narrowCursors(List<ChangeCursor> cursors, KeyRange range) {
    return cursors.stream()
        .filter(cursor -> range.overlaps(KeyRange.of(cursor)))
        .map(cursor -> narrowCursor(cursor, range))
        .toList();
  }

  /** Joins neighbours at the same change. {@code cursors} are adjacent, in key order. */
  public static List<ChangeCursor> coalesceCursors(Iterable<ChangeCursor> cursors) {
    var coalesced = new ArrayList<ChangeCursor>();
    for (ChangeCursor cursor : cursors) {
      int lastIndex = coalesced.size() - 1;
      if (lastIndex >= 0
          && coalesced.get(lastIndex).getNextChangeKey().equals(cursor.getNextChangeKey())) {
        coalesced.set(
            lastIndex, coalesced.get(lastIndex).toBuilder().setEndKey(cursor.getEndKey()).build());
      } else {
        coalesced.add(cursor);
      }
    }
    return coalesced;
  }
}
