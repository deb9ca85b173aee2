package io.regionstore.gateway;

import com.google.bigtable.v2.RowRange;
import com.google.bigtable.v2.RowSet;
import com.google.protobuf.ByteString;
import io.regionstore.protocol.KeyRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Converts a Bigtable row set to key ranges. A single key becomes the range up to its successor.
 */
final class RowSets {
  private static final ByteString ZERO_BYTE = ByteString.copyFrom(new byte[1]);

  static final KeyRange LOWEST_KEY_RANGE = new KeyRange(ZERO_BYTE, ZERO_BYTE.concat(ZERO_BYTE));

  private RowSets() {}

  /** Returns the keys of {@code rows} as non-empty, disjoint ranges in ascending order. */
  static List<KeyRange> convertToRanges(RowSet rows) {
    if (rows.getRowKeysCount() + rows.getRowRangesCount() == 0) {
      return List.of(KeyRange.ALL);
    }
    var ranges = new ArrayList<KeyRange>();
    rows.getRowKeysList().forEach(key -> ranges.add(new KeyRange(key, key.concat(ZERO_BYTE))));
    rows.getRowRangesList().forEach(range -> ranges.add(convertRange(range)));
    ranges.removeIf(KeyRange::isEmpty);
    ranges.sort(Comparator.comparing(KeyRange::start, KeyRange.KEY_ORDER));
    var mergedRanges = new ArrayList<KeyRange>();
    for (KeyRange range : ranges) {
      if (mergedRanges.isEmpty() || !mergedRanges.getLast().contains(range.start())) {
        mergedRanges.add(range);
      } else if (range.end().isEmpty()
          ? !mergedRanges.getLast().end().isEmpty()
          : !mergedRanges.getLast().contains(range.end())) {
        mergedRanges.add(new KeyRange(mergedRanges.removeLast().start(), range.end()));
      }
    }
    return mergedRanges;
  }

  static boolean isSingleKey(KeyRange range) {
    return !range.start().isEmpty() && findPredecessor(range.end()).equals(range.start());
  }

  /** Returns the highest key below {@code key}, or an empty key if there is no highest one. */
  static ByteString findPredecessor(ByteString key) {
    return key.endsWith(ZERO_BYTE) ? key.substring(0, key.size() - 1) : ByteString.EMPTY;
  }

  /** An empty bound is unbounded, whether it is open or closed. */
  static KeyRange convertRange(RowRange range) {
    ByteString start =
        range.hasStartKeyOpen() ? range.getStartKeyOpen() : range.getStartKeyClosed();
    ByteString end = range.hasEndKeyClosed() ? range.getEndKeyClosed() : range.getEndKeyOpen();
    if (!end.isEmpty() && KeyRange.KEY_ORDER.compare(start, end) > 0) {
      throw Statuses.createInvalidArgument(
          "the start key of the row range %s is above its end key"
              .formatted(new KeyRange(start, end)));
    }
    return new KeyRange(
        range.getStartKeyOpen().isEmpty() ? start : start.concat(ZERO_BYTE),
        range.getEndKeyClosed().isEmpty() ? end : end.concat(ZERO_BYTE));
  }
}
