package io.regionstore.master;

import java.util.Collection;
import java.util.function.ToDoubleFunction;

/**
 * A server's latencies in one balancer interval. A latency is NaN if it had too few measurements.
 *
 * @param heartbeatDelayMillis the mean round trip of heartbeats above the shortest one of the
 *     session. It includes pauses and the wait in socket buffers, which a server cannot measure
 * @param readP90Millis the time of reads in the server, rounded up to a histogram bound
 * @param utilization the share of the time in which the event loop executed requests
 */
record LatencySample(
    double heartbeatDelayMillis, double readP90Millis, double writeP90Millis, double utilization) {
  static final LatencySample EMPTY = new LatencySample(Double.NaN, Double.NaN, Double.NaN, 0);

  // Latencies up to these thresholds are acceptable, whatever the other servers achieve.
  static final double HEARTBEAT_THRESHOLD_MILLIS = 10;
  private static final double REQUEST_THRESHOLD_MILLIS = 32;

  /** An outlier has at least this multiple of the cluster's median latency. */
  private static final double OUTLIER_FACTOR = 4;

  /** Returns the lower median of each component, over the samples that have it. */
  static LatencySample computeMedian(Collection<LatencySample> samples) {
    return new LatencySample(
        computeMedian(samples, LatencySample::heartbeatDelayMillis),
        computeMedian(samples, LatencySample::readP90Millis),
        computeMedian(samples, LatencySample::writeP90Millis),
        computeMedian(samples, LatencySample::utilization));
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

  boolean exceedsThresholds() {
    return heartbeatDelayMillis > HEARTBEAT_THRESHOLD_MILLIS
        || readP90Millis > REQUEST_THRESHOLD_MILLIS
        || writeP90Millis > REQUEST_THRESHOLD_MILLIS;
  }

  boolean isHeartbeatOutlier(LatencySample median) {
    return isOutlier(heartbeatDelayMillis, median.heartbeatDelayMillis, HEARTBEAT_THRESHOLD_MILLIS);
  }

  /** In an overloaded cluster queue lengths differ widely, and moves would only add flushes. */
  boolean isRequestOutlier(LatencySample median) {
    return !median.exceedsThresholds()
        && (isOutlier(readP90Millis, median.readP90Millis, REQUEST_THRESHOLD_MILLIS)
            || isOutlier(writeP90Millis, median.writeP90Millis, REQUEST_THRESHOLD_MILLIS));
  }

  private static boolean isOutlier(double millis, double medianMillis, double thresholdMillis) {
    return millis > thresholdMillis && millis >= OUTLIER_FACTOR * medianMillis;
  }
}
