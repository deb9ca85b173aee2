package io.regionstore.faulttest.history;

import java.util.List;
import java.util.Map;

/**
 * What the checker found in a history.
 *
 * @param violations each starts with the name of the violated invariant
 * @param faultCounts the number of faults of each kind
 * @param splitUnavailability over all splits that an operation observed
 * @param faultedSplitUnavailability over those of them that overlap a fault
 * @param mergeUnavailability over all requested merges, each with the move that preceded it
 */
public record Verdict(
    List<String> violations,
    long acknowledgedCount,
    long refusedCount,
    long unknownCount,
    int scanCount,
    long rangeDeleteCount,
    int listingCount,
    int moveCount,
    int splitCount,
    int mergeCount,
    int snapshotCount,
    int faultCount,
    Map<String, Long> faultCounts,
    Distribution splitUnavailability,
    Distribution faultedSplitUnavailability,
    Distribution mergeUnavailability,
    Distribution faultedMergeUnavailability,
    Distribution settlingTime) {
  public boolean isOk() {
    return violations.isEmpty();
  }
}
