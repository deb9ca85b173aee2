package io.regionstore.protocol;

import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An immutable search structure over disjoint key ranges. A lookup allocates nothing. */
public final class RangeIndex<T> {
  private final List<T> values;
  private final byte[][] startKeys;
  private final byte[][] endKeys;

  /** The first 8 bytes of each bound, which decide most comparisons without a cache miss. */
  private final long[] startHeads;

  private final long[] endHeads;

  public RangeIndex(Collection<T> unsortedValues, Function<T, KeyRange> getRange) {
    values =
        unsortedValues.stream()
            .sorted(Comparator.comparing(getRange.andThen(KeyRange::start), KeyRange.KEY_ORDER))
            .toList();
    startKeys =
        values.stream()
            .map(getRange)
            .map(range -> range.start().toByteArray())
            .toArray(byte[][]::new);
    endKeys =
        values.stream()
            .map(getRange)
            .map(range -> range.end().toByteArray())
            .toArray(byte[][]::new);
    startHeads = Arrays.stream(startKeys).mapToLong(key -> readHead(key, 0, key.length)).toArray();
    endHeads =
        Arrays.stream(endKeys)
            .mapToLong(key -> key.length == 0 ? -1 : readHead(key, 0, key.length))
            .toArray();
  }

  private RangeIndex(RangeIndex<T> base, int startIndex, int endIndex, RangeIndex<T> inserted) {
    List<T> newValues = new ArrayList<>(base.values);
    newValues.subList(startIndex, endIndex).clear();
    newValues.addAll(startIndex, inserted.values);
    values = Collections.unmodifiableList(newValues);
    int count = values.size();
    startKeys = splice(base.startKeys, startIndex, endIndex, inserted.startKeys, new byte[count][]);
    endKeys = splice(base.endKeys, startIndex, endIndex, inserted.endKeys, new byte[count][]);
    startHeads =
        splice(base.startHeads, startIndex, endIndex, inserted.startHeads, new long[count]);
    endHeads = splice(base.endHeads, startIndex, endIndex, inserted.endHeads, new long[count]);
  }

  /**
   * Returns a copy with {@code replacements} in place of the values that start in {@code range}.
   * They start there too. It copies arrays, but neither sorts nor copies keys.
   */
  public RangeIndex<T> replaceValues(KeyRange range, RangeIndex<T> replacements) {
    int endIndex =
        range.end().isEmpty() ? values.size() : countStartKeysBelow(range.end().toByteArray());
    return new RangeIndex<>(
        this, countStartKeysBelow(range.start().toByteArray()), endIndex, replacements);
  }

  private int countStartKeysBelow(byte[] key) {
    int index = Arrays.binarySearch(startKeys, key, Arrays::compareUnsigned);
    return index < 0 ? ~index : index;
  }

  /** Fills {@code target} with {@code base}, with {@code inserted} in place of an index range. */
  private static <A> A splice(A base, int startIndex, int endIndex, A inserted, A target) {
    int insertedCount = Array.getLength(inserted);
    System.arraycopy(base, 0, target, 0, startIndex);
    System.arraycopy(inserted, 0, target, startIndex, insertedCount);
    System.arraycopy(
        base, endIndex, target, startIndex + insertedCount, Array.getLength(base) - endIndex);
    return target;
  }

  /** Returns the values in key order. */
  public List<T> getValues() {
    return values;
  }

  /** Returns the value whose range holds the given key. */
  public @Nullable T find(byte[] array, int keyOffset, int keyLength) {
    return search(array, keyOffset, keyLength, 0);
  }

  /** Returns the value whose range holds the keys just below {@code key}; empty is the end. */
  public @Nullable T findBelow(byte[] key) {
    if (key.length == 0) {
      return !values.isEmpty() && endKeys[values.size() - 1].length == 0
          ? values.get(values.size() - 1)
          : null;
    }
    return search(key, 0, key.length, 1);
  }

  /** A bound counts as reached if the key compares to it with at least {@code threshold}. */
  private @Nullable T search(byte[] array, int keyOffset, int keyLength, int threshold) {
    int keyEnd = keyOffset + keyLength;
    long head = readHead(array, keyOffset, keyLength);
    int low = 0;
    int high = startKeys.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order =
          head != startHeads[middle]
              ? Long.compareUnsigned(head, startHeads[middle])
              : compareKey(array, keyOffset, keyEnd, startKeys[middle]);
      if (order >= threshold) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    int index = low - 1;
    boolean isInside =
        index >= 0
            && (head != endHeads[index]
                ? Long.compareUnsigned(head, endHeads[index]) < 0
                : endKeys[index].length == 0
                    || compareKey(array, keyOffset, keyEnd, endKeys[index]) < threshold);
    return isInside ? values.get(index) : null;
  }

  private static int compareKey(byte[] array, int keyOffset, int keyEnd, byte[] bound) {
    return Arrays.compareUnsigned(array, keyOffset, keyEnd, bound, 0, bound.length);
  }

  /** Returns the first 8 bytes of a key, padded with zeros. */
  private static long readHead(byte[] array, int keyOffset, int keyLength) {
    if (keyLength >= Long.BYTES) {
      return (long) ByteWriter.LONG_VIEW.get(array, keyOffset);
    }
    long head = 0;
    for (int index = 0; index < Long.BYTES; index++) {
      head = head << Byte.SIZE | (index < keyLength ? array[keyOffset + index] & 0xFF : 0);
    }
    return head;
  }
}
