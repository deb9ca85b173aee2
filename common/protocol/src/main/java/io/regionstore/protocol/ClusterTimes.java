package io.regionstore.protocol;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;

/**
 * Cluster time, and the range of times that may be correct while its steps are unconfirmed.
 *
 * @param nowMicros the cluster time, at which reads apply age limits
 * @param erasureMicros the earliest time that may be correct, at which age limits may erase data
 * @param trustedMicros the likeliest time if the clocks have stepped back, or else {@code
 *     nowMicros}
 * @param latestMicros the latest time that may be correct, which dates whatever can expire
 * @param maxProtectedTimestampMicros a later timestamp contains the unconfirmed steps, so they
 *     cannot have expired its cell
 */
public record ClusterTimes(
    long nowMicros,
    long erasureMicros,
    long trustedMicros,
    long latestMicros,
    long maxProtectedTimestampMicros) {
  public static final String CONFIRMATION_ADVICE =
      "check the time with 'regionstore clock status', correct the clocks if it is wrong, and run 'regionstore clock confirm --yes'";

  private static final long MAX_DRIFT_MICROS = 1_000_000;
  private static final long MAX_RETRY_WINDOW_MICROS = 120_000_000;

  public static ClusterTimes createWithoutSteps(long nowMicros) {
    return new ClusterTimes(nowMicros, nowMicros, nowMicros, nowMicros, nowMicros);
  }

  /** Returns whether {@code changeMicros} exceeds what drift and network delay explain. */
  public static boolean isStep(long changeMicros) {
    return Math.abs(changeMicros) > MAX_DRIFT_MICROS;
  }

  /** Returns whether cluster time is the only time that may be correct. */
  public boolean isConfirmed() {
    return !mayHideCells() && !isStep(latestMicros - nowMicros);
  }

  /** Returns whether a cell that has expired by cluster time may be live. */
  public boolean mayHideCells() {
    return isStep(nowMicros - erasureMicros);
  }

  /**
   * Returns the retryable error of a write that would destroy cells which may still be live.
   *
   * @param unconfirmedMicros how far the erasure time is behind, which bounds the refusal's
   *     duration
   */
  public static StoreException createHiddenCellError(String cause, long unconfirmedMicros) {
    String message =
        cause
            + " cells that have expired only by an unconfirmed downtime or step of cluster time: "
            + CONFIRMATION_ADVICE;
    return unconfirmedMicros > MAX_RETRY_WINDOW_MICROS
        ? new HiddenCellException(message)
        : new StoreException(ErrorCode.UNAVAILABLE, message);
  }
}
