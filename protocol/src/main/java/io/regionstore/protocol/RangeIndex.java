package io.regionstore.protocol;

import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An immutable search structure over disjoint key ranges. A lookup allocates nothing. */
public final class RangeIndex<T> {
  private final List<T> values;
  private final byte[][] startKeys;
  private final byte[][] endKeys;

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
    int low = 0;
    int high = startKeys.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      byte[] startKey = startKeys[middle];
      if (Arrays.compareUnsigned(array, keyOffset, keyEnd, startKey, 0, startKey.length)
          >= threshold) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    if (low == 0) {
      return null;
    }
    byte[] endKey = endKeys[low - 1];
    boolean isPastEnd =
        endKey.length > 0
            && Arrays.compareUnsigned(array, keyOffset, keyEnd, endKey, 0, endKey.length)
                >= threshold;
    return isPastEnd ? null : values.get(low - 1);
  }
}
