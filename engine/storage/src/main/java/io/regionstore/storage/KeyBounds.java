package io.regionstore.storage;

import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.KeyRange;
import java.util.Arrays;

/** A {@link KeyRange} as arrays, which slices compare against without a copy. */
record KeyBounds(byte[] start, byte[] end) {
  static final KeyBounds ALL = new KeyBounds(Bytes.EMPTY, Bytes.EMPTY);

  static KeyBounds of(KeyRange range) {
    return new KeyBounds(range.start().toByteArray(), range.end().toByteArray());
  }

  static KeyBounds of(FileReference reference) {
    return of(KeyRange.of(reference));
  }

  /** Returns the bounds that contain only {@code key}. */
  static KeyBounds ofKey(byte[] key) {
    return new KeyBounds(key, Bytes.createSuccessor(key, 0, key.length));
  }

  boolean hasEnd() {
    return end.length > 0;
  }

  /** Returns the bound at which a scan starts. */
  byte[] getFirstBound(boolean isReverse) {
    return isReverse ? end : start;
  }

  boolean isEmpty() {
    return hasEnd() && Arrays.compareUnsigned(start, end) >= 0;
  }

  boolean contains(Slice key) {
    return key.compareTo(start) >= 0 && isBelowEnd(key);
  }

  /** Returns whether a scan that started within these bounds has left them at {@code key}. */
  boolean isPassed(Slice key, boolean isReverse) {
    return isReverse ? key.compareTo(start) < 0 : !isBelowEnd(key);
  }

  KeyBounds intersect(KeyBounds other) {
    return new KeyBounds(
        Arrays.compareUnsigned(start, other.start) >= 0 ? start : other.start,
        !other.hasEnd() || (hasEnd() && Arrays.compareUnsigned(end, other.end) <= 0)
            ? end
            : other.end);
  }

  /** Returns the narrowest bounds that contain both these and {@code other}. */
  KeyBounds span(KeyBounds other) {
    return new KeyBounds(
        Arrays.compareUnsigned(start, other.start) <= 0 ? start : other.start,
        !hasEnd() || (other.hasEnd() && Arrays.compareUnsigned(end, other.end) >= 0)
            ? end
            : other.end);
  }

  private boolean isBelowEnd(Slice key) {
    return !hasEnd() || key.compareTo(end) < 0;
  }
}
