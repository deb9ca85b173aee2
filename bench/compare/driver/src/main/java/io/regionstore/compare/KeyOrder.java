package io.regionstore.compare;

import java.util.Arrays;

/** Maps a workload's keys to the stored keys. Each conversion is its own inverse. */
enum KeyOrder {
  UNCHANGED,

  /**
   * Complements every bit of a 16-byte key, which has the effect of a reversed timestamp: the
   * newest rows of a series come first, and HBase reads them with a forward scan.
   */
  INVERTED;

  static final int INVERTED_KEY_LENGTH = 16;

  /** The keys in {@code [startKey, endKey)}. An empty key is unbounded. */
  record Range(byte[] startKey, byte[] endKey) {}

  /** Converts a key or a prefix. */
  byte[] convertKey(byte[] key) {
    if (this == UNCHANGED) {
      return key;
    }
    byte[] complement = new byte[key.length];
    for (int index = 0; index < key.length; index++) {
      complement[index] = (byte) ~key[index];
    }
    return complement;
  }

  /** Converts the boundary below {@code key}. Once inverted, it lies above the key's complement. */
  byte[] convertBound(byte[] key) {
    if (this == UNCHANGED) {
      return key;
    }
    byte[] bound = convertKey(Arrays.copyOf(key, INVERTED_KEY_LENGTH));
    for (int index = bound.length - 1; index >= 0; index--) {
      if (++bound[index] != 0) {
        return bound;
      }
    }
    return new byte[0];
  }

  Range convertRange(byte[] startKey, byte[] endKey) {
    return this == UNCHANGED
        ? new Range(startKey, endKey)
        : new Range(convertBound(endKey), convertBound(startKey));
  }

  boolean convertDirection(boolean isReverse) {
    return isReverse != (this == INVERTED);
  }
}
