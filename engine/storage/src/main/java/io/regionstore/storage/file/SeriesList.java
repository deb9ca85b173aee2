package io.regionstore.storage.file;

import io.regionstore.protocol.ByteReader;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.KeyBounds;
import io.regionstore.storage.row.Slice;

/**
 * The series of one store file in key order, from which a skip scan learns the next series without
 * reading a data block. It is encoded as a varint length and the concatenated prefixes.
 */
public record SeriesList(int prefixLength, byte[] prefixes) {
  /** The list is loaded with the summary, so a file that needs more bytes has none. */
  static final int MAX_SIZE_BYTES = 320 << 10;

  static SeriesList decode(ByteReader reader, int prefixLength) {
    var field = new Slice();
    field.readField(reader);
    return new SeriesList(prefixLength, field.toByteArray());
  }

  /**
   * Returns the index of the first series in scan direction that can have a key from the first
   * bound of {@code bounds} on. It is outside the list if there is none.
   */
  public int findFirstIndex(KeyBounds bounds, boolean isReverse) {
    if (!isReverse) {
      return countBelow(bounds.start(), Math.min(prefixLength, bounds.start().length));
    }
    return (bounds.hasEnd() ? countBelow(bounds.end(), bounds.end().length) : getSeriesCount()) - 1;
  }

  /** Points {@code target} at a prefix, or returns false if {@code index} is outside the list. */
  public boolean tryReadPrefix(int index, Slice target) {
    if (index < 0 || index * prefixLength >= prefixes.length) {
      return false;
    }
    target.set(prefixes, index * prefixLength, prefixLength);
    return true;
  }

  private int getSeriesCount() {
    return prefixes.length / prefixLength;
  }

  /** Returns how many prefixes are below the first {@code length} bytes of {@code key}. */
  private int countBelow(byte[] key, int length) {
    int low = 0;
    int high = getSeriesCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Bytes.compareRanges(prefixes, middle * prefixLength, prefixLength, key, 0, length) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
