package io.regionstore.spark;

import static java.util.Arrays.compareUnsigned;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Operations on sets of keys, each a list of sorted, disjoint and non-empty ranges. */
final class KeyRanges {
  static final byte[] UNBOUNDED = {};
  static final List<Range> ALL = List.of(new Range(UNBOUNDED, UNBOUNDED));

  /** The keys in [start, end). An empty {@code end} is unbounded. */
  record Range(byte[] start, byte[] end) implements Serializable {
    boolean endsAfter(byte[] key) {
      return end.length == 0 || compareUnsigned(end, key) > 0;
    }

    boolean endsAfterEndOf(Range other) {
      return other.end.length > 0 && endsAfter(other.end);
    }
  }

  private KeyRanges() {}

  /** Returns the lowest key above {@code key}. */
  static byte[] computeSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** Returns the lowest key above all keys that start with the non-empty {@code utf8Prefix}. */
  static byte[] computePrefixEnd(byte[] utf8Prefix) {
    byte[] end = utf8Prefix.clone();
    // UTF-8 has no byte 0xff, so this does not overflow.
    end[end.length - 1]++;
    return end;
  }

  static List<Range> computeUnion(Stream<Range> ranges) {
    var union = new ArrayList<Range>();
    for (Range range :
        ranges.sorted((first, second) -> compareUnsigned(first.start, second.start)).toList()) {
      int lastIndex = union.size() - 1;
      if (lastIndex < 0 || !union.get(lastIndex).endsAfter(range.start)) {
        union.add(range);
      } else if (range.endsAfterEndOf(union.get(lastIndex))) {
        union.set(lastIndex, new Range(union.get(lastIndex).start, range.end));
      }
    }
    return union;
  }

  /** Returns, for each of {@code bounds} that overlaps {@code ranges}, the overlapping parts. */
  static List<List<Range>> intersectEach(List<Range> bounds, List<Range> ranges) {
    var intersections = new ArrayList<List<Range>>();
    int firstIndex = 0;
    for (Range bound : bounds) {
      while (firstIndex < ranges.size() && !ranges.get(firstIndex).endsAfter(bound.start)) {
        firstIndex++;
      }
      var parts = new ArrayList<Range>();
      for (int index = firstIndex;
          index < ranges.size() && bound.endsAfter(ranges.get(index).start);
          index++) {
        Range range = ranges.get(index);
        parts.add(
            new Range(
                compareUnsigned(range.start, bound.start) > 0 ? range.start : bound.start,
                range.endsAfterEndOf(bound) ? bound.end : range.end));
      }
      if (!parts.isEmpty()) {
        intersections.add(parts);
      }
    }
    return intersections;
  }
}
