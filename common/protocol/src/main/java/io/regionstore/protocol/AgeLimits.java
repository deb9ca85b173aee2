package io.regionstore.protocol;

import java.util.stream.Stream;

/** Relates an error of the time to the age limits of a table. */
public final class AgeLimits {
  /** An error that is this many times shorter than a lifetime is tolerated. */
  private static final int MIN_LIFETIME_TO_ERROR_RATIO = 100;

  private AgeLimits() {}

  /** Returns the shortest age in any rule of {@code schema}, or {@code Long.MAX_VALUE}. */
  public static long findShortestMicros(TableSchema schema) {
    return schema.getFamiliesList().stream()
        .mapToLong(family -> findShortestMicros(family.getRetention()))
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** Returns the shortest age in {@code rule}, or {@code Long.MAX_VALUE}. */
  public static long findShortestMicros(RetentionRule rule) {
    return rule.getMaxAgeMicros() > 0
        ? rule.getMaxAgeMicros()
        : streamChildren(rule)
            .mapToLong(AgeLimits::findShortestMicros)
            .reduce(Long.MAX_VALUE, Math::min);
  }

  /** Returns the longest age in any rule of {@code schema}, or 0. */
  public static long findLongestMicros(TableSchema schema) {
    return schema.getFamiliesList().stream()
        .mapToLong(family -> findLongestMicros(family.getRetention()))
        .reduce(0, Math::max);
  }

  private static long findLongestMicros(RetentionRule rule) {
    return streamChildren(rule)
        .mapToLong(AgeLimits::findLongestMicros)
        .reduce(rule.getMaxAgeMicros(), Math::max);
  }

  private static Stream<RetentionRule> streamChildren(RetentionRule rule) {
    return Stream.concat(
        rule.getAnyOf().getRulesList().stream(), rule.getAllOf().getRulesList().stream());
  }

  /** Returns 1% of {@code lifetimeMicros}, or {@code Long.MAX_VALUE} for that lifetime. */
  public static long computeToleranceMicros(long lifetimeMicros) {
    return lifetimeMicros == Long.MAX_VALUE
        ? Long.MAX_VALUE
        : lifetimeMicros / MIN_LIFETIME_TO_ERROR_RATIO;
  }
}
