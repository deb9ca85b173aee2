package io.regionstore.storage.row;

import io.regionstore.protocol.RetentionRule;
import io.regionstore.protocol.RetentionRules;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The cells of one family that any of several rules expires, each at a time of its own. */
final class ExpiryBoundary {
  /** The time at which the result of {@link #buildRule} must be evaluated. */
  static final long EVALUATION_TIME_MICROS = Long.MAX_VALUE;

  /**
   * A cell has expired if, for some entry, it has at least the key's number of newer versions and a
   * timestamp below the value. The values ascend with the keys.
   */
  private final NavigableMap<Long, Long> cutoffMicrosByVersionCount = new TreeMap<>();

  /** Adds the cells that {@code rule} expires at {@code nowMicros}. */
  void addRule(RetentionRule rule, long nowMicros) {
    switch (rule.getRuleCase()) {
      case MAX_VERSIONS ->
          addCutoff(Integer.toUnsignedLong(rule.getMaxVersions()), EVALUATION_TIME_MICROS);
      case MAX_AGE_MICROS ->
          addCutoff(0, rule.getMaxAgeMicros() < 0 ? 0 : nowMicros - rule.getMaxAgeMicros());
      case ANY_OF -> rule.getAnyOf().getRulesList().forEach(operand -> addRule(operand, nowMicros));
      case ALL_OF ->
          rule.getAllOf().getRulesList().stream()
              .map(operand -> createFromRule(operand, nowMicros))
              .reduce(ExpiryBoundary::intersectWith)
              .ifPresent(boundary -> boundary.cutoffMicrosByVersionCount.forEach(this::addCutoff));
      case RULE_NOT_SET -> {}
    }
  }

  /** Returns an equivalent rule, whose evaluation is a binary search of the cutoffs. */
  RetentionRule buildRule() {
    return buildSearchTree(List.copyOf(cutoffMicrosByVersionCount.entrySet()));
  }

  private static ExpiryBoundary createFromRule(RetentionRule rule, long nowMicros) {
    var boundary = new ExpiryBoundary();
    boundary.addRule(rule, nowMicros);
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

  /** No timestamp is negative, so a cutoff of 0 expires nothing. */
  private long getCutoffMicros(long versionCount) {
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

  /** A cell that the middle cutoff does not expire meets at most one of its two conditions. */
  private static RetentionRule buildSearchTree(List<Map.Entry<Long, Long>> cutoffs) {
    if (cutoffs.isEmpty()) {
      return RetentionRule.getDefaultInstance();
    }

    int middleIndex = cutoffs.size() / 2;
    Map.Entry<Long, Long> cutoff = cutoffs.get(middleIndex);
    RetentionRule versionLimit =
        RetentionRule.newBuilder().setMaxVersions(cutoff.getKey().intValue()).build();
    RetentionRule ageLimit =
        RetentionRule.newBuilder()
            .setMaxAgeMicros(EVALUATION_TIME_MICROS - cutoff.getValue())
            .build();
    RetentionRule lowerTree = buildSearchTree(cutoffs.subList(0, middleIndex));
    RetentionRule upperTree = buildSearchTree(cutoffs.subList(middleIndex + 1, cutoffs.size()));
    return RetentionRule.newBuilder()
        .setAnyOf(
            RetentionRules.newBuilder()
                .addRules(buildConjunction(versionLimit, ageLimit))
                .addRules(buildConjunction(ageLimit, lowerTree))
                .addRules(buildConjunction(versionLimit, upperTree)))
        .build();
  }

  private static RetentionRule buildConjunction(RetentionRule first, RetentionRule second) {
    return RetentionRule.newBuilder()
        .setAllOf(RetentionRules.newBuilder().addRules(first).addRules(second))
        .build();
  }
}
