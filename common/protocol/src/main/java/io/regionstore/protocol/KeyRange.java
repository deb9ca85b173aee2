package io.regionstore.protocol;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Comparator;

/** The row keys in [start, end), in unsigned byte order. An empty end is unbounded. */
public record KeyRange(ByteString start, ByteString end) {
  public static final KeyRange ALL = new KeyRange(ByteString.EMPTY, ByteString.EMPTY);
  public static final Comparator<ByteString> KEY_ORDER = KeyRange::compareKeys;

  /** Returns the first key above those that start with {@code prefix}. Empty means unbounded. */
  public static byte[] computePrefixEnd(byte[] prefix) {
    int length = prefix.length;
    while (length > 0 && prefix[length - 1] == (byte) 0xff) {
      length--;
    }
    byte[] endKey = Arrays.copyOf(prefix, length);
    if (length > 0) {
      endKey[length - 1]++;
    }
    return endKey;
  }

  public static KeyRange copyOf(byte[] start, byte[] end) {
    return new KeyRange(ByteString.copyFrom(start), ByteString.copyFrom(end));
  }

  public static KeyRange of(RegionRecord record) {
    return new KeyRange(record.getStartKey(), record.getEndKey());
  }

  public static KeyRange of(RegionLocation location) {
    return new KeyRange(location.getStartKey(), location.getEndKey());
  }

  public static KeyRange of(FileReference reference) {
    return new KeyRange(reference.getLowerBound(), reference.getUpperBound());
  }

  public static KeyRange of(RangeTombstone tombstone) {
    return new KeyRange(tombstone.getStartKey(), tombstone.getEndKey());
  }

  public static KeyRange of(LoadedRange loaded) {
    return new KeyRange(loaded.getStartKey(), loaded.getEndKey());
  }

  public static KeyRange of(ChangeFile file) {
    return new KeyRange(file.getStartRowKey(), file.getEndRowKey());
  }

  public static KeyRange of(ChangeCursor cursor) {
    return new KeyRange(cursor.getStartKey(), cursor.getEndKey());
  }

  public static KeyRange of(RangeDeleteChange change) {
    return new KeyRange(change.getStartKey(), change.getEndKey());
  }

  public boolean isEmpty() {
    return !isBelowEnd(start);
  }

  public boolean contains(ByteString key) {
    return KEY_ORDER.compare(key, start) >= 0 && isBelowEnd(key);
  }

  public boolean encloses(KeyRange other) {
    return intersect(other).equals(other);
  }

  public boolean overlaps(KeyRange other) {
    return !intersect(other).isEmpty();
  }

  /** Returns the keys that are in both ranges. The result may be empty. */
  public KeyRange intersect(KeyRange other) {
    return new KeyRange(
        KEY_ORDER.compare(start, other.start) >= 0 ? start : other.start,
        !other.end.isEmpty() && isBelowEnd(other.end) ? other.end : end);
  }

  private boolean isBelowEnd(ByteString key) {
    return end.isEmpty() || KEY_ORDER.compare(key, end) < 0;
  }

  @Override
  public String toString() {
    return "[%s, %s)"
        .formatted(ByteText.format(start.toByteArray()), ByteText.format(end.toByteArray()));
  }

  /** Unlike protobuf's comparator, this allocates no iterators. */
  private static int compareKeys(ByteString first, ByteString second) {
    int commonLength = Math.min(first.size(), second.size());
    for (int index = 0; index < commonLength; index++) {
      int order = Byte.compareUnsigned(first.byteAt(index), second.byteAt(index));
      if (order != 0) {
        return order;
      }
    }
    return Integer.compare(first.size(), second.size());
  }
}
