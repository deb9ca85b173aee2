package io.regionstore.master.membership;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The share of an ordinary server's load, from 0 to 1, that one server may have. It falls
 * multiplicatively while the server is an outlier, and rises additively after a hold period. Times
 * are counted in samples, of which there is one per second. See journal/decisions/slow-servers.md.
 */
public final class ServerWeight {
  /** A single pause that the failure detector tolerates affects at most two samples. */
  private static final int SLOW_SCORE_LIMIT = 3;

  /** Outlasts most episodes in which a virtual machine's host withholds its CPUs. */
  private static final int SUSTAINED_SLOW_SCORE_LIMIT = 20;

  /** Above this mean delay, any request to the server is slow. Bulk transfers can cause less. */
  private static final double DRAIN_HEARTBEAT_DELAY_MILLIS = 30;

  private static final double DECREASE_FACTOR = 0.7;

  /** On a responsive event loop the cause may be the load itself, so some of it stays. */
  private static final double MIN_RESPONSIVE_WEIGHT = 0.25;

  private static final double INCREMENT = 0.05;

  /** Overloaded servers lose more by keeping their load than a new one loses by taking it. */
  private static final double OVERLOAD_INCREMENT = 0.1;

  private static final int MIN_HOLD_SAMPLE_COUNT = 10;
  private static final int MAX_HOLD_SAMPLE_COUNT = 640;

  /** Reports lag, so this many samples after an increase lack some or all of the added load. */
  private static final int REPORT_LAG_SAMPLE_COUNT = 2;

  /**
   * The values before the latest samples that were neither outliers nor transient, oldest first.
   */
  private final Deque<Double> recentValues = new ArrayDeque<>();

  SlowStart.Phase startPhase = SlowStart.Phase.UNREPORTED;

  private double value = 1;
  private int slowScore;
  private boolean requiresSustainedSlowness;
  private boolean hasSlowEpisode;
  private boolean isOutlier;
  private int saturatedSampleCount;
  private boolean isDemoted;
  private boolean hasRisenSinceDemotion;

  /** It doubles with each relapse, and is reset after a long time at the full weight. */
  private int holdSampleCount = MIN_HOLD_SAMPLE_COUNT;

  private int healthySampleCount;

  public double getValue() {
    return value;
  }

  /** Returns false for an outlier, and from a demotion until the weight rises again. */
  public boolean canTakeLoad() {
    return !isOutlier && (!isDemoted || hasRisenSinceDemotion);
  }

  /** Returns whether the event loop has been saturated for some time, unlike the median one. */
  public boolean isSaturated() {
    return saturatedSampleCount >= SLOW_SCORE_LIMIT;
  }

  /** Returns how much weight the server lacks for having been slow, as opposed to being new. */
  double getLostWeight() {
    return isDemoted ? 1 - value : 0;
  }

  /** Returns how much weight the server lacks for being new. */
  double getMissingStartWeight() {
    return isDemoted ? 0 : 1 - value;
  }

  /** Returns whether the server must shed the load that exceeds its weight. */
  public boolean isSlow() {
    return isDemoted && isOutlier;
  }

  /** Returns whether the last sample was a slow one that would ordinarily lower the weight. */
  boolean hasSlowEpisode() {
    return hasSlowEpisode;
  }

  /** While this is true, the weight falls only after {@link #SUSTAINED_SLOW_SCORE_LIMIT}. */
  void setRequiresSustainedSlowness(boolean requiresSustainedSlowness) {
    this.requiresSustainedSlowness = requiresSustainedSlowness;
  }

  /** Ends a demotion or a slow start. */
  public void resetWeight() {
    value = 1;
    isDemoted = false;
  }

  /** Makes a new process take load gradually. */
  void beginSlowStart() {
    value = 0;
  }

  /**
   * Advances by one sample.
   *
   * @param isTransient whether the sample reflects moves or a replay, and not the present weight
   * @param maxDecrease the most weight that the other servers can take over
   */
  void update(
      LatencySample sample,
      LatencySample median,
      boolean isWarmingUp,
      boolean isTransient,
      double maxDecrease) {
    isOutlier = sample.isOutlier(median);
    hasSlowEpisode = false;
    boolean isSaturated = sample.isSaturationOutlier(median);
    saturatedSampleCount = isSaturated ? saturatedSampleCount + 1 : 0;
    if (isOutlier) {
      healthySampleCount = Math.max(0, healthySampleCount - SLOW_SCORE_LIMIT);
      // Ordinary balancing relieves a server that is saturated only because it has more load.
      boolean isExempt = isTransient || (isSaturated && !sample.hasLowSpeed(median));
      hasSlowEpisode =
          !isWarmingUp
              && !sample.isLoadOutlier(median)
              && (sample.isStalled() || !isExempt)
              && ++slowScore >= SLOW_SCORE_LIMIT;
      if (hasSlowEpisode
          && (!requiresSustainedSlowness || slowScore >= SUSTAINED_SLOW_SCORE_LIMIT)) {
        slowScore = 0;
        demoteTo(Math.max(computeReducedValue(sample, median), value - maxDecrease));
      }
      return;
    }
    slowScore = Math.max(0, slowScore - 1);
    healthySampleCount = Math.min(healthySampleCount + 1, 2 * MAX_HOLD_SAMPLE_COUNT);
    if (healthySampleCount >= holdSampleCount + MAX_HOLD_SAMPLE_COUNT) {
      holdSampleCount = MIN_HOLD_SAMPLE_COUNT;
      hasRisenSinceDemotion = false;
    }
    if (isTransient) {
      return;
    }
    recordValue();
    if (isDemoted) {
      if (healthySampleCount > holdSampleCount
          && !sample.isBusierThan(median, computeLoadFactor())) {
        value = Math.min(1, value + INCREMENT);
        hasRisenSinceDemotion = true;
        isDemoted = value < 1;
      }
    } else if (canContinueSlowStart(sample, median, isWarmingUp)) {
      value = Math.min(1, value + (median.lacksHeadroom() ? OVERLOAD_INCREMENT : INCREMENT));
    }
  }

  private void recordValue() {
    if (recentValues.size() > REPORT_LAG_SAMPLE_COUNT) {
      recentValues.removeFirst();
    }
    recentValues.addLast(value);
  }

  /** Returns the factor by which the weight has risen since the load that the sample measured. */
  private double computeLoadFactor() {
    return Math.max(1, value / Math.max(INCREMENT, recentValues.getFirst()));
  }

  /** Even beside saturated servers, load during the warm-up does more harm than good. */
  private static boolean canContinueSlowStart(
      LatencySample sample, LatencySample median, boolean isWarmingUp) {
    return !isWarmingUp && !(sample.lacksHeadroom() && sample.isBusierThan(median));
  }

  private double computeReducedValue(LatencySample sample, LatencySample median) {
    if (sample.isHeartbeatOutlier(median)
        && !sample.hasHighCpuShare(median)
        && sample.heartbeatDelayMillis() > DRAIN_HEARTBEAT_DELAY_MILLIS) {
      return 0;
    }
    double reducedValue = value * DECREASE_FACTOR;
    if (sample.isSaturationOutlier(median) && sample.hasLowSpeed(median)) {
      reducedValue = Math.min(reducedValue, sample.getRelativeSpeed(median));
    }
    return Math.min(value, Math.max(MIN_RESPONSIVE_WEIGHT, reducedValue));
  }

  private void demoteTo(double reducedValue) {
    if (hasRisenSinceDemotion) {
      holdSampleCount = Math.min(2 * holdSampleCount, MAX_HOLD_SAMPLE_COUNT);
    }
    value = reducedValue;
    isDemoted = value < 1;
    hasRisenSinceDemotion = false;
    healthySampleCount = 0;
  }
}
