package io.regionstore.runtime.compression;

import static io.regionstore.runtime.compression.Words.getWord;

import java.util.stream.LongStream;

/**
 * Finds <em>anchors</em> in a sample of records whose boundaries are unknown: strings of 8 bytes
 * that occur once in each record. Most constant strings do, so the commonest number of occurrences
 * is the number of records.
 */
final class AnchorFinder {
  static final int MIN_RECORD_COUNT = 4;

  /** The candidates start within this many bytes, which should cover one record. */
  private static final int MAX_CANDIDATE_COUNT = 1 << 10;

  private static final int TABLE_BITS = 13;
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final long[] candidates;
  private final int[] occurrenceCounts;

  /** An open-addressed table of the distinct candidates: their indexes plus 1, or 0. */
  private final short[] table = new short[1 << TABLE_BITS];

  private AnchorFinder(byte[] source, int offset, int length) {
    candidates = new long[Math.min(MAX_CANDIDATE_COUNT, length / MIN_RECORD_COUNT)];
    occurrenceCounts = new int[candidates.length];
    for (int index = 0; index <= length - Long.BYTES; index++) {
      long word = getWord(source, offset + index);
      int slot = findSlot(word);
      if (table[slot] != 0) {
        occurrenceCounts[table[slot] - 1]++;
      } else if (index < candidates.length) {
        candidates[index] = word;
        occurrenceCounts[index] = 1;
        table[slot] = (short) (index + 1);
      }
    }
  }

  /** Returns up to two anchors. Digits can be part of a name, or a value that changes slowly. */
  static long[] findAnchors(byte[] source, int offset, int length) {
    var finder = new AnchorFinder(source, offset, length);
    return LongStream.concat(
            finder.selectAnchor(/* allowsDigits= */ false),
            finder.selectAnchor(/* allowsDigits= */ true))
        .distinct()
        .toArray();
  }

  private int findSlot(long word) {
    int slot = (int) ((word * HASH_MULTIPLIER) >>> (Long.SIZE - TABLE_BITS));
    while (table[slot] != 0 && candidates[table[slot] - 1] != word) {
      slot = (slot + 1) & (table.length - 1);
    }
    return slot;
  }

  /** Prefers the first in the sample, and text to binary data, whose high bytes change in time. */
  private LongStream selectAnchor(boolean allowsDigits) {
    int recordCount = estimateRecordCount(allowsDigits);
    LongStream binaryAnchor = LongStream.empty();
    boolean hasBinaryAnchor = false;
    for (int index = 0; index < candidates.length; index++) {
      if (isEligible(index, allowsDigits) && Math.abs(occurrenceCounts[index] - recordCount) <= 1) {
        if (Words.matchRange(candidates[index], ' ', '~' - ' ' + 1) == Words.HIGH_BITS) {
          return LongStream.of(candidates[index]);
        }
        if (!hasBinaryAnchor) {
          hasBinaryAnchor = true;
          binaryAnchor = LongStream.of(candidates[index]);
        }
      }
    }
    return binaryAnchor;
  }

  /** Returns the number of occurrences, give or take one, whose strings cover the most bytes. */
  private int estimateRecordCount(boolean allowsDigits) {
    int maxCount = 0;
    for (int count : occurrenceCounts) {
      maxCount = Math.max(maxCount, count);
    }
    int[] coverages = new int[maxCount + 2];
    for (int index = 0; index < candidates.length; index++) {
      if (isEligible(index, allowsDigits)) {
        coverages[occurrenceCounts[index]] += occurrenceCounts[index];
      }
    }
    int bestCount = 0;
    int bestCoverage = 0;
    for (int count = MIN_RECORD_COUNT; count <= maxCount; count++) {
      int coverage = coverages[count - 1] + coverages[count] + coverages[count + 1];
      if (coverage > bestCoverage) {
        bestCount = count;
        bestCoverage = coverage;
      }
    }
    return bestCount;
  }

  private boolean isEligible(int index, boolean allowsDigits) {
    return occurrenceCounts[index] >= MIN_RECORD_COUNT
        && (allowsDigits || Words.matchRange(candidates[index], '0', 10) == 0);
  }
}
