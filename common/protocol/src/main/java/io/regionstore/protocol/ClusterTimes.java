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
 * @param reportedLagMicros how far the clocks that respond are ahead of {@code nowMicros}, while no
 *     majority has voted on that
 * @param maxLagMicros how far all these times can be behind, at least {@code reportedLagMicros}.
 *     {@code Long.MAX_VALUE} is unbounded
 */
public record ClusterTimes(
    long nowMicros,
    long erasureMicros,
    long trustedMicros,
    long latestMicros,
    long maxProtectedTimestampMicros,
    long reportedLagMicros,
    long maxLagMicros) {
  public static final String CONFIRMATION_ADVICE =
      "check the time with 'regionstore clock status', correct the clocks if it is wrong, and run 'regionstore clock confirm'";

  public static final String LAG_ADVICE =
      "start the processes that are down or declare them lost; if none is, " + CONFIRMATION_ADVICE;

  private static final long MAX_DRIFT_MICROS = 1_000_000;
  private static final long MAX_RETRY_WINDOW_MICROS = 120_000_000;

  /** How far the time that an operator confirms may be from cluster time. */
  public static final long MAX_CONFIRMATION_ERROR_MICROS = 5_000_000;

  public static ClusterTimes createWithoutSteps(long nowMicros) {
    return new ClusterTimes(nowMicros, nowMicros, nowMicros, nowMicros, nowMicros, 0, 0);
  }

  /** Returns whether {@code changeMicros} exceeds what drift and network delay explain. */
  public static boolean isStep(long changeMicros) {
    return Math.abs(changeMicros) > MAX_DRIFT_MICROS;
  }

  /** Returns {@code changeMicros} if it is a step forward, or else 0. */
  public static long filterForwardStep(long changeMicros) {
    return changeMicros > MAX_DRIFT_MICROS ? changeMicros : 0;
  }

  /** Rejects a confirmation if cluster time is {@code errorMicros} after the stated time. */
  public static void checkStatedTimeError(long errorMicros) {
    StoreException.checkArgument(
        Math.abs(errorMicros) <= MAX_CONFIRMATION_ERROR_MICROS,
        "the time is not confirmed, because cluster time differs from the stated time by %d s: check it again with 'regionstore clock status'"
            .formatted(errorMicros / 1_000_000));
  }

  /** Returns these times with {@code lagMicros} as both lags. */
  public ClusterTimes withLag(long lagMicros) {
    return new ClusterTimes(
        nowMicros,
        erasureMicros,
        trustedMicros,
        latestMicros,
        maxProtectedTimestampMicros,
        lagMicros,
        lagMicros);
  }

  /** Returns whether cluster time is the only time that may be correct. */
  public boolean isConfirmed() {
    return !hasUnconfirmedStep() && maxLagMicros == 0;
  }

  public boolean hasUnconfirmedStep() {
    return mayHideCells() || isStep(latestMicros - nowMicros);
  }

  /** Returns the latest time plus its lag. A lifetime that starts then does not end early. */
  public long getMaxTimeMicros() {
    return addLag(latestMicros, maxLagMicros);
  }

  /** Returns the time at which a cell must be live for an update to depend on it. */
  public long getUpdateTimeMicros() {
    return addLag(trustedMicros, maxLagMicros);
  }

  /** Returns whether a cell that is live by cluster time may have expired for an update. */
  public boolean mayRevealCells() {
    return isStep(getUpdateTimeMicros() - nowMicros);
  }

  /** Returns whether a cell that has expired by cluster time may be live. */
  public boolean mayHideCells() {
    return isStep(nowMicros - erasureMicros);
  }

  /** Returns the retryable error of a request that depends on cells which may have expired. */
  public StoreException createExpiredCellError(String cause) {
    return maxLagMicros > 0
        ? new StoreException(
            ErrorCode.UNAVAILABLE,
            cause
                + " cells that may have expired, because cluster time may be behind: "
                + LAG_ADVICE)
        : createUnconfirmedStepError(
            cause
                + " cells that may have expired, because a downtime or step of cluster time is unconfirmed: ",
            latestMicros - erasureMicros);
  }

  /**
   * Returns the retryable error of a write that would destroy cells which may still be live.
   *
   * @param unconfirmedMicros how far the erasure time is behind, which bounds the refusal's
   *     duration
   */
  public static StoreException createHiddenCellError(String cause, long unconfirmedMicros) {
    return createUnconfirmedStepError(
        cause
            + " cells that have expired only by an unconfirmed downtime or step of cluster time: ",
        unconfirmedMicros);
  }

  private static long addLag(long micros, long lagMicros) {
    return micros > Long.MAX_VALUE - lagMicros ? Long.MAX_VALUE : micros + lagMicros;
  }

  private static StoreException createUnconfirmedStepError(String cause, long unconfirmedMicros) {
    String message = cause + CONFIRMATION_ADVICE;
    return unconfirmedMicros > MAX_RETRY_WINDOW_MICROS
        ? new HiddenCellException(message)
        : new StoreException(ErrorCode.UNAVAILABLE, message);
  }
}
