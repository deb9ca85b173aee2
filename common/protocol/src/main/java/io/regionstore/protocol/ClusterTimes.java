package io.regionstore.protocol;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Cluster time, and the times that protect data from its recent steps.
 *
 * @param nowMicros the cluster time, at which reads apply age limits
 * @param stableMicros the cluster time without its recent steps in either direction
 * @param erasureMicros the time at which age limits may erase data. It is at most {@code nowMicros}
 * @param latestMicros the latest time that may be correct, which dates whatever can expire
 * @param jumpMicros the part of {@code nowMicros - stableMicros} that no downtime explains, or 0
 * @param formerTimeLagsMicros how far each earlier time that a recent step has left is behind
 */
public record ClusterTimes(
    long nowMicros,
    long stableMicros,
    long erasureMicros,
    long latestMicros,
    long jumpMicros,
    List<Long> formerTimeLagsMicros) {
  private static final long MAX_DRIFT_MICROS = 1_000_000;

  public static ClusterTimes createWithoutSteps(long nowMicros) {
    return new ClusterTimes(
        nowMicros, nowMicros, nowMicros, nowMicros, /* jumpMicros= */ 0, List.of());
  }

  /** Returns whether {@code changeMicros} exceeds what drift and network delay explain. */
  public static boolean isStep(long changeMicros) {
    return Math.abs(changeMicros) > MAX_DRIFT_MICROS;
  }

  /** Returns the cluster time without the forward steps that have not been reverted. */
  public long getEarlierTimeMicros() {
    return Math.min(nowMicros, stableMicros);
  }

  /** Returns the cluster time without the steps back that have not been reverted. */
  public long getLaterTimeMicros() {
    return Math.max(nowMicros, stableMicros);
  }

  /** Returns the times up to cluster time that may be correct, in ascending order. */
  public LongStream streamCandidateTimesMicros() {
    return LongStream.concat(
            LongStream.of(erasureMicros, nowMicros),
            formerTimeLagsMicros.stream().mapToLong(lagMicros -> nowMicros - lagMicros))
        .filter(timeMicros -> timeMicros >= Math.min(erasureMicros, nowMicros))
        .distinct()
        .sorted();
  }

  /** Returns the retryable error of a write that would erase cells which may still be live. */
  public static StoreException createPendingStepError(String cause) {
    return new StoreException(
        ErrorCode.UNAVAILABLE,
        cause
            + " cells that have expired only by a recent step of cluster time, or a downtime: correct the clocks, delete the cells, or wait for up to master.clock-step-delay");
  }
}
