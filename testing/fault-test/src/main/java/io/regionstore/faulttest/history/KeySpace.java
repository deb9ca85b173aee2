package io.regionstore.faulttest.history;

import java.util.random.RandomGenerator;

/**
 * Chooses keys, and holds what all clients of a workload share. Confined to their common thread.
 *
 * <p>Half of the keys lie near the focus, which follows the splits, so that operations contend with
 * each other and with the split.
 */
final class KeySpace {
  /** Bounds the checker's search. A write with an unknown outcome stays open forever. */
  private static final int MAX_OPEN_WRITES_PER_KEY = 4;

  private static final int FOCUS_RADIUS = 4;
  private static final int HOT_KEY_COUNT = 16;

  private final int[] openWriteCounts;
  private final long[] lastValues;
  private long lastUniqueValue;
  private int focusKey;

  KeySpace(int keyCount) {
    if (keyCount < HOT_KEY_COUNT || keyCount > RowFormat.MAX_KEY_COUNT) {
      throw new IllegalArgumentException(
          "keyCount is %d, expected %d to %d"
              .formatted(keyCount, HOT_KEY_COUNT, RowFormat.MAX_KEY_COUNT));
    }
    openWriteCounts = new int[keyCount];
    lastValues = new long[keyCount];
  }

  int getKeyCount() {
    return lastValues.length;
  }

  int chooseKey(RandomGenerator random) {
    return switch (random.nextInt(4)) {
      case 0 -> random.nextInt(getKeyCount());
      case 1 -> random.nextInt(HOT_KEY_COUNT) * (getKeyCount() / HOT_KEY_COUNT);
      default -> chooseKeyNearFocus(random, FOCUS_RADIUS);
    };
  }

  int chooseKeyNearFocus(RandomGenerator random, int radius) {
    return Math.floorMod(focusKey + random.nextInt(-radius, radius), getKeyCount());
  }

  void setFocus(int key) {
    focusKey = key;
  }

  long createUniqueValue() {
    return ++lastUniqueValue;
  }

  /** Returns a guess at the row's value, so that a check-and-put sometimes matches. */
  long getLastValue(int key) {
    return lastValues[key];
  }

  void setLastValue(int key, long value) {
    lastValues[key] = value;
  }

  boolean tryOpenWrite(int key) {
    if (openWriteCounts[key] == MAX_OPEN_WRITES_PER_KEY) {
      return false;
    }
    openWriteCounts[key]++;
    return true;
  }

  void closeWrite(int key) {
    openWriteCounts[key]--;
  }
}
