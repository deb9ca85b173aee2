package io.regionstore.master;

import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.RetiredRules;
import io.regionstore.protocol.RetirementOrigin;
import io.regionstore.protocol.TableSchema;
import java.util.Comparator;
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
    long downtimeMicros = suspendMicros + (includesDowntime ? stepMicros : 0);
    // A downtime can also hide the correction of clocks that were behind. Assuming so would expire
    // cells that the restored table has shown.
    if (origin.getIsRestored() && isAhead(origin)) {
      downtimeMicros = Math.min(0, downtimeMicros);
    }
    long jumpMicros = includesDowntime ? 0 : stepMicros;
    return origin.toBuilder()
        .setStepSumMicros(origin.getStepSumMicros() + jumpMicros + downtimeMicros)
        .setJumpSumMicros(origin.getJumpSumMicros() + jumpMicros)
        .setHasStepBack(origin.getHasStepBack() || stepMicros < 0)
        .setDowntimeStepBackSumMicros(
            origin.getDowntimeStepBackSumMicros() + Math.min(0, stepMicros - jumpMicros))
        .setMaxDowntimeMicros(Math.max(origin.getMaxDowntimeMicros(), downtimeMicros))
        .build();
  }

  /** Returns whether the time of {@code origin} was ahead, unless the clocks are behind now. */
  static boolean isAhead(RetirementOrigin origin) {
    return computeUpperBoundMicros(origin) < origin.getTimeMicros();
  }

  /**
   * Returns whether a step back that no jump has reverted may have corrected the time of {@code
   * origin}. Unlike {@link #isAhead}, it holds even if a downtime can explain that step.
   */
  static boolean mayBeAhead(RetirementOrigin origin) {
    long sumMicros = origin.getJumpSumMicros() + origin.getDowntimeStepBackSumMicros();
    return origin.getDowntimeStepBackSumMicros() < 0 ? sumMicros < 0 : isStepBack(sumMicros);
  }

  /** Returns whether jumps have measured an error that the steps before the retirement contain. */
  static boolean isErrorSizeKnown(RetiredRules rules) {
    return isCorrectedByJumps(rules.getOrigin()) && isAheadWithinPendingSteps(rules);
  }

  /** Returns an upper bound on the true time of the retirement, if the clocks are correct now. */
  static long computeUpperBoundMicros(RetirementOrigin origin) {
    long correctionMicros =
        isCorrectedByJumps(origin)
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

  /** Returns whether the clocks had jumped back at the backup, and may not have returned yet. */
  static boolean mayBeBehindSinceBackup(
      RetirementOrigin backupOrigin, RetirementOrigin presentOrigin, ClusterTimes times) {
    return isStepBack(backupOrigin.getJumpSumMicros())
        && isStepBack(presentOrigin.getJumpSumMicros())
        && isStepBack(times.nowMicros() - times.latestMicros());
  }

  /**
   * Returns the element of {@code schemas} that records the same change as {@code rules}. It
   * prefers one that is not restored, because that has followed every step.
   */
  static Optional<RetiredRules> findSameRetirement(RetiredRules rules, List<TableSchema> schemas) {
    return schemas.stream()
        .flatMap(schema -> schema.getRetiredRulesList().stream())
        .filter(
            other ->
                other.hasOrigin()
                    && other.getOrigin().getTimeMicros() == rules.getOrigin().getTimeMicros()
                    && other.getRules().equals(rules.getRules()))
        .min(Comparator.comparing(other -> other.getOrigin().getIsRestored()));
  }

  /**
   * Returns whether the time was ahead by at most the steps that were pending at the retirement.
   */
  private static boolean isAheadWithinPendingSteps(RetiredRules rules) {
    return rules.hasMinRetiredAtMicros()
        && isAhead(rules.getOrigin())
        && !isStepBack(computeUpperBoundMicros(rules.getOrigin()) - rules.getMinRetiredAtMicros());
  }

  /** Returns whether no later downtime can contain the start of the error that jumps corrected. */
  private static boolean isCorrectedByJumps(RetirementOrigin origin) {
    return isStepBack(origin.getJumpSumMicros() + origin.getMaxDowntimeMicros());
  }

  private static boolean isStepBack(long changeMicros) {
    return changeMicros < 0 && ClusterTimes.isStep(changeMicros);
  }
}
