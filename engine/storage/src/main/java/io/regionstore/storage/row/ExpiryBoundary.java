package io.regionstore.storage.row;

import io.regionstore.protocol.RetentionRule;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/** The cells of one family that any of several rules expires, each at a time of its own. */
final class ExpiryBoundary {
  /**
   * A cell has expired if, for some entry, it has at least the key's number of newer versions and a
   * timestamp below the value. The values ascend with the keys.
   */
  private final NavigableMap<Long, Long> cutoffMicrosByVersionCount = new TreeMap<>();

  /** Adds the cells that {@code rule} expires. {@code computeCutoff} maps an age to a timestamp. */
  void addRule(RetentionRule rule, LongUnaryOperator computeCutoff) {
    switch (rule.getRuleCase()) {
      case MAX_VERSIONS -> addCutoff(Integer.toUnsignedLong(rule.getMaxVersions()), Long.MAX_VALUE);
      case MAX_AGE_MICROS ->
          addCutoff(
              0,
              rule.getMaxAgeMicros() < 0 ? 0 : computeCutoff.applyAsLong(rule.getMaxAgeMicros()));
      case ANY_OF ->
          rule.getAnyOf().getRulesList().forEach(operand -> addRule(operand, computeCutoff));
      case ALL_OF ->
          rule.getAllOf().getRulesList().stream()
              .map(operand -> createFromRule(operand, computeCutoff))
              .reduce(ExpiryBoundary::intersectWith)
              .ifPresent(boundary -> boundary.cutoffMicrosByVersionCount.forEach(this::addCutoff));
      case RULE_NOT_SET -> {}
    }
  }

  private static ExpiryBoundary createFromRule(
      RetentionRule rule, LongUnaryOperator computeCutoff) {
    var boundary = new ExpiryBoundary();
    boundary.addRule(rule, computeCutoff);
    return boundary;
  }

  private ExpiryBoundary intersectWith(ExpiryBoundary other) {
    var intersection = new ExpiryBoundary();
    Stream.of(this, other)
        .flatMap(boundary -> boundary.cutoffMicrosByVersionCount.keySet().stream())
        .forEach(
            versionCount ->
                intersection.addCutoff(
                    versionCount,
                    Math.min(getCutoffMicros(versionCount), other.getCutoffMicros(versionCount))));
    return intersection;
  }

  /**
   * Returns the timestamp below which a cell with {@code versionCount} newer versions has expired.
   * No timestamp is negative, so a cutoff of 0 expires nothing.
   */
  long getCutoffMicros(long versionCount) {
    Map.Entry<Long, Long> entry = cutoffMicrosByVersionCount.floorEntry(versionCount);
    return entry == null ? 0 : entry.getValue();
  }

  private void addCutoff(long versionCount, long cutoffMicros) {
    if (cutoffMicros <= getCutoffMicros(versionCount)) {
      return;
    }

    NavigableMap<Long, Long> laterCutoffs =
        cutoffMicrosByVersionCount.tailMap(versionCount, /* inclusive= */ true);
    while (!laterCutoffs.isEmpty() && laterCutoffs.firstEntry().getValue() <= cutoffMicros) {
      laterCutoffs.pollFirstEntry();
    }

    cutoffMicrosByVersionCount.put(versionCount, cutoffMicros);
  }
}
