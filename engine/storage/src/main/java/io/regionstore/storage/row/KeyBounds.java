package io.regionstore.storage.row;

import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.KeyRange;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A {@link KeyRange} as arrays, which slices compare against without a copy. */
public record KeyBounds(byte[] start, byte[] end) {
  public static final KeyBounds ALL = new KeyBounds(Bytes.EMPTY, Bytes.EMPTY);

  public static KeyBounds of(KeyRange range) {
    return new KeyBounds(range.start().toByteArray(), range.end().toByteArray());
  }

  public static KeyBounds of(FileReference reference) {
    return of(KeyRange.of(reference));
  }

  /** Returns the bounds that contain only {@code key}. */
  public static KeyBounds ofKey(byte[] key) {
    return new KeyBounds(key, Bytes.createSuccessor(key, 0, key.length));
  }

  /** Returns the bounds of the keys that start with {@code prefix}. */
  public static KeyBounds ofPrefix(byte[] prefix) {
    return new KeyBounds(prefix, KeyRange.computePrefixEnd(prefix));
  }

  public boolean hasEnd() {
    return end.length > 0;
  }

  /** Returns the bound at which a scan starts. */
  public byte[] getFirstBound(boolean isReverse) {
    return isReverse ? end : start;
  }

  public boolean isEmpty() {
    return hasEnd() && Arrays.compareUnsigned(start, end) >= 0;
  }

  public boolean contains(Slice key) {
    return key.compareTo(start) >= 0 && isBelowEnd(key);
  }

  /** Returns whether a scan that started within these bounds has left them at {@code key}. */
  public boolean isPassed(Slice key, boolean isReverse) {
    return isReverse ? key.compareTo(start) < 0 : !isBelowEnd(key);
  }

  /**
   * Returns all keys on that side of these bounds which has {@code key}, or null if it is inside.
   */
  public @Nullable KeyBounds findGap(Slice key) {
    if (key.compareTo(start) < 0) {
      return new KeyBounds(Bytes.EMPTY, start);
    }
    return isBelowEnd(key) ? null : new KeyBounds(end, Bytes.EMPTY);
  }

  public KeyBounds intersect(KeyBounds other) {
    return new KeyBounds(
        Arrays.compareUnsigned(start, other.start) >= 0 ? start : other.start,
        !other.hasEnd() || (hasEnd() && Arrays.compareUnsigned(end, other.end) <= 0)
            ? end
            : other.end);
  }

  /** Returns what remains for a scan that continues at {@code boundary}. */
  public KeyBounds resumeAt(byte[] boundary, boolean isReverse) {
    return intersect(
        isReverse ? new KeyBounds(Bytes.EMPTY, boundary) : new KeyBounds(boundary, Bytes.EMPTY));
  }

  /** Returns the narrowest bounds that contain both these and {@code other}. */
  public KeyBounds span(KeyBounds other) {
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
