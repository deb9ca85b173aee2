package io.regionstore.master;

import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.RetiredRules;
import io.regionstore.protocol.RetirementOrigin;
import io.regionstore.protocol.TableSchema;
import java.util.List;
import java.util.Optional;

/**
 * Sums the steps of cluster time since a rule was retired. A backup misses the later ones, so its
 * restore takes them from a table or snapshot that has the same retired rule.
 */
final class RetirementOrigins {
  private RetirementOrigins() {}

  /** Returns the origin of {@code rules} with a further step and suspend. */
  static RetirementOrigin addSteps(
      RetiredRules rules, long stepMicros, long suspendMicros, boolean includesDowntime) {
    RetirementOrigin origin = rules.getOrigin();
    // Any step forward can be the correction of clocks that were behind at the finalization.
    if (!rules.hasMinRetiredAtMicros() && (stepMicros < 0 || !isAhead(origin))) {
      return origin;
    }
    return origin.toBuilder()
        .setStepSumMicros(origin.getStepSumMicros() + stepMicros + suspendMicros)
        .setJumpSumMicros(origin.getJumpSumMicros() + (includesDowntime ? 0 : stepMicros))
        .setHasStepBack(origin.getHasStepBack() || stepMicros < 0)
        .setMaxDowntimeMicros(
            Math.max(
                origin.getMaxDowntimeMicros(), suspendMicros + (includesDowntime ? stepMicros : 0)))
        .build();
  }

  /** Returns whether the time of {@code origin} was ahead, unless the clocks are behind now. */
  static boolean isAhead(RetirementOrigin origin) {
    return computeUpperBoundMicros(origin) < origin.getTimeMicros();
  }

  /** Returns an upper bound on the true time of the retirement, if the clocks are correct now. */
  static long computeUpperBoundMicros(RetirementOrigin origin) {
    // No later downtime is long enough to contain the start of the error that the jumps corrected.
    long correctionMicros =
        isStepBack(origin.getJumpSumMicros() + origin.getMaxDowntimeMicros())
            ? Math.min(origin.getJumpSumMicros(), origin.getStepSumMicros())
            : origin.getStepSumMicros();
    return isStepBack(correctionMicros)
        ? origin.getTimeMicros() + correctionMicros
        : Long.MAX_VALUE;
  }

  /** Returns whether the clocks had jumped back at the backup, and have since returned exactly. */
  static boolean wasBehindAtBackup(RetirementOrigin backupOrigin, RetirementOrigin presentOrigin) {
    return isStepBack(backupOrigin.getJumpSumMicros())
        && !ClusterTimes.isStep(presentOrigin.getJumpSumMicros());
  }

  /** Returns the element of {@code schemas} that records the same change as {@code rules}. */
  static Optional<RetiredRules> findSameRetirement(RetiredRules rules, List<TableSchema> schemas) {
    return schemas.stream()
        .flatMap(schema -> schema.getRetiredRulesList().stream())
        .filter(
            other ->
                other.hasOrigin()
                    && other.getOrigin().getTimeMicros() == rules.getOrigin().getTimeMicros()
                    && other.getRules().equals(rules.getRules()))
        .findFirst();
  }

  private static boolean isStepBack(long changeMicros) {
    return changeMicros < 0 && ClusterTimes.isStep(changeMicros);
  }
}
