package io.regionstore.master.membership;

import java.util.Collection;
import java.util.function.ToDoubleFunction;

/**
 * A server's latencies in one balancer interval. A latency is NaN if it had too few measurements.
 *
 * @param heartbeatDelayMillis the mean round trip of heartbeats above the shortest one of the
 *     session. It includes pauses and the wait in socket buffers, which a server cannot measure
 * @param readP90Millis the time of reads in the server, rounded up to a histogram bound
 * @param utilization the share of the time in which the event loop executed requests
 * @param busyShare the share of the time in which the event loop was not waiting for work. It shows
 *     saturation, but is not proportional to the load, because a busier loop has larger batches
 * @param nanosPerRow the execution time of requests, per row read or written
 * @param cpuShare the share of the time in which the event loop ran on a CPU, or 0 if it is not
 *     reported. Unlike the other components, it excludes pauses and the wait for a CPU
 * @param externalPauseShare the share of the time in pauses that the server's load cannot cause
 */
public record LatencySample(
    double heartbeatDelayMillis,
    double readP90Millis,
    double writeP90Millis,
    double utilization,
    double busyShare,
    double nanosPerRow,
    double cpuShare,
    double externalPauseShare) {
  static final LatencySample EMPTY =
      new LatencySample(Double.NaN, Double.NaN, Double.NaN, 0, 0, Double.NaN, 0, 0);

  // Latencies up to these thresholds are acceptable, whatever the other servers achieve.
  private static final double HEARTBEAT_THRESHOLD_MILLIS = 10;
  private static final double REQUEST_THRESHOLD_MILLIS = 32;

  /** An outlier has at least this multiple of the cluster's median latency. */
  private static final double OUTLIER_FACTOR = 4;

  private static final double STALL_THRESHOLD_MILLIS = 50;

  /** Above this, bursts of requests queue. */
  private static final double HIGH_BUSY_SHARE = 0.75;

  /** A loop that is busy or paused for less of each second delays heartbeats by under 32 ms. */
  private static final double IDLE_BUSY_SHARE = 0.25;

  private static final double LOW_BUSY_SHARE = 0.5;
  private static final double SATURATED_BUSY_SHARE = 0.9;
  private static final double MIN_BUSY_SHARE_DIFFERENCE = 0.15;
  private static final double MIN_NORMAL_SPEED = 0.75;

  /** A lower CPU share is mostly fixed overhead, and is no evidence of load. */
  private static final double MIN_SIGNIFICANT_CPU_SHARE = 0.05;

  /** A loop with a higher CPU share is not mostly paused, whatever the median is. */
  private static final double HIGH_CPU_SHARE = 0.5;

  private static final double HIGH_CPU_FACTOR = 2;

  /** This far above the median, a new owner would be faster, whatever the load is. */
  private static final double MAX_EXTERNAL_PAUSE_SHARE = 0.25;

  /** Returns the lower median of each component, over the samples that have it. */
  static LatencySample computeMedian(Collection<LatencySample> samples) {
    return new LatencySample(
        computeMedian(samples, LatencySample::heartbeatDelayMillis),
        computeMedian(samples, LatencySample::readP90Millis),
        computeMedian(samples, LatencySample::writeP90Millis),
        computeMedian(samples, LatencySample::utilization),
        computeMedian(samples, sample -> sample.hasRequests() ? sample.busyShare : Double.NaN),
        computeMedian(samples, LatencySample::nanosPerRow),
        computeMedian(samples, LatencySample::cpuShare),
        computeMedian(samples, LatencySample::externalPauseShare));
  }

  private static double computeMedian(
      Collection<LatencySample> samples, ToDoubleFunction<LatencySample> component) {
    double[] values =
        samples.stream().mapToDouble(component).filter(Double::isFinite).sorted().toArray();
    return values.length == 0 ? Double.NaN : values[(values.length - 1) / 2];
  }

  boolean hasRequests() {
    return !Double.isNaN(readP90Millis) || !Double.isNaN(writeP90Millis);
  }

  /** Late heartbeats of a mostly idle event loop are due to the network. A pause counts as busy. */
  boolean isStalled() {
    return heartbeatDelayMillis > STALL_THRESHOLD_MILLIS && busyShare > LOW_BUSY_SHARE;
  }

  /** Returns whether the event loop uses more CPU time than a paused or starved one would. */
  boolean hasHighCpuShare(LatencySample median) {
    return !isPausedExternally(median)
        && (cpuShare > HIGH_CPU_SHARE || exceedsMedianCpuShare(median, HIGH_CPU_FACTOR));
  }

  /** Returns whether the median shard has too little load for its latencies to be comparable. */
  boolean isLoadOutlier(LatencySample median) {
    return !isPausedExternally(median) && exceedsMedianCpuShare(median, OUTLIER_FACTOR);
  }

  private boolean isPausedExternally(LatencySample median) {
    return externalPauseShare > median.externalPauseShare + MAX_EXTERNAL_PAUSE_SHARE;
  }

  private boolean exceedsMedianCpuShare(LatencySample median, double factor) {
    return cpuShare > Math.max(MIN_SIGNIFICANT_CPU_SHARE, factor * median.cpuShare);
  }

  boolean lacksHeadroom() {
    return busyShare > HIGH_BUSY_SHARE || exceedsThresholds();
  }

  /** Returns whether the event loop is busier than the median, and is not mostly idle. */
  boolean isBusierThan(LatencySample median) {
    return isBusierThan(median, 1);
  }

  /** As {@link #isBusierThan(LatencySample)}, with the busy share times {@code loadFactor}. */
  boolean isBusierThan(LatencySample median, double loadFactor) {
    return busyShare * loadFactor > Math.max(LOW_BUSY_SHARE, median.busyShare);
  }

  /** While most heartbeats are very late, no server has the capacity to take another's load. */
  boolean isOutlier(LatencySample median) {
    if (median.heartbeatDelayMillis > STALL_THRESHOLD_MILLIS) {
      return false;
    }
    return isHeartbeatOutlier(median) || isRequestOutlier(median) || isSaturationOutlier(median);
  }

  double getRelativeSpeed(LatencySample median) {
    return median.nanosPerRow / nanosPerRow;
  }

  boolean hasLowSpeed(LatencySample median) {
    return getRelativeSpeed(median) < MIN_NORMAL_SPEED;
  }

  /** A server with a low speed has long queues after each burst, well before it is saturated. */
  boolean isSaturationOutlier(LatencySample median) {
    double threshold = hasLowSpeed(median) ? LOW_BUSY_SHARE : SATURATED_BUSY_SHARE;
    return busyShare > Math.max(threshold, median.busyShare + MIN_BUSY_SHARE_DIFFERENCE);
  }

  private boolean exceedsThresholds() {
    return heartbeatDelayMillis > HEARTBEAT_THRESHOLD_MILLIS
        || readP90Millis > REQUEST_THRESHOLD_MILLIS
        || writeP90Millis > REQUEST_THRESHOLD_MILLIS;
  }

  boolean isHeartbeatOutlier(LatencySample median) {
    return canLoopDelayHeartbeats(median)
        && isLatencyOutlier(
            heartbeatDelayMillis, median.heartbeatDelayMillis, HEARTBEAT_THRESHOLD_MILLIS);
  }

  /**
   * Pauses add to the busy time. Without them the network is congested, and moves would add to it.
   */
  private boolean canLoopDelayHeartbeats(LatencySample median) {
    double maxNormalBusyShare =
        hasRequests() ? Math.min(HIGH_BUSY_SHARE, median.busyShare + MIN_BUSY_SHARE_DIFFERENCE) : 0;
    return busyShare > Math.max(IDLE_BUSY_SHARE, maxNormalBusyShare);
  }

  /** In an overloaded cluster queue lengths differ widely, and moves would only add flushes. */
  private boolean isRequestOutlier(LatencySample median) {
    return !median.exceedsThresholds()
        && (isLatencyOutlier(readP90Millis, median.readP90Millis, REQUEST_THRESHOLD_MILLIS)
            || isLatencyOutlier(writeP90Millis, median.writeP90Millis, REQUEST_THRESHOLD_MILLIS));
  }

  private static boolean isLatencyOutlier(
      double millis, double medianMillis, double thresholdMillis) {
    return millis > thresholdMillis && millis >= OUTLIER_FACTOR * medianMillis;
  }
}
