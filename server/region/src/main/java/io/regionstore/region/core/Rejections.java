package io.regionstore.region.core;

import io.regionstore.protocol.HiddenCellException;
import io.regionstore.protocol.Rejection;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Collects the rows that a request's attempt does not execute, grouped by reason. */
public final class Rejections {
  /** About the duration of a split's commit. */
  private static final int OFFLINE_DELAY_MICROS = 1_000;

  /** An offline period beyond this is no ordinary split, and its retry delay grows. */
  private static final Duration SHORT_OFFLINE_DURATION = Duration.ofMillis(50);

  private static final int MAX_OFFLINE_DELAY_MICROS = 1 << 18;
  private static final int OVERLOAD_DELAY_MICROS = 10_000;

  public static final Rejection OFFLINE =
      Rejection.newBuilder()
          .setReason(Rejection.Reason.OFFLINE)
          .setRetryDelayMicros(OFFLINE_DELAY_MICROS)
          .build();

  /** Needs no growing delay, because {@link HeldRequests} paces its retries. */
  public static final Rejection OPENING =
      OFFLINE.toBuilder().setMessage("the region is opening").setIsOpening(true).build();

  public static final Rejection RANGE_LOCKED =
      OFFLINE.toBuilder()
          .setMessage("a conditional write or a range delete of the key is in progress")
          .setIsRangeLocked(true)
          .build();

  private final Map<Rejection, List<Integer>> rowIndexesByRejection = new LinkedHashMap<>();

  public void add(int rowIndex, Rejection rejection) {
    rowIndexesByRejection.computeIfAbsent(rejection, _ -> new ArrayList<>()).add(rowIndex);
  }

  public void addAll(Rejections other) {
    other.rowIndexesByRejection.forEach(
        (rejection, rowIndexes) -> rowIndexes.forEach(rowIndex -> add(rowIndex, rejection)));
  }

  public boolean hasInvalidRow() {
    return !rowIndexesByRejection.isEmpty()
        && rowIndexesByRejection.keySet().stream()
            .anyMatch(rejection -> rejection.getReason() == Rejection.Reason.INVALID);
  }

  public List<Rejection> toList() {
    var rejections = new ArrayList<Rejection>(rowIndexesByRejection.size());
    rowIndexesByRejection.forEach(
        (rejection, rowIndexes) ->
            rejections.add(rejection.toBuilder().addAllRowIndexes(rowIndexes).build()));
    return rejections;
  }

  /**
   * Returns a rejection whose delay is an eighth to a quarter of {@code offlineDuration}. Every
   * retry carries its rows again, so at a fixed delay the backlog's traffic would grow without
   * bound and slow the commit that it waits for. Delays are powers of two, so that equal rejections
   * merge.
   */
  public static Rejection createOffline(Duration offlineDuration) {
    if (offlineDuration.compareTo(SHORT_OFFLINE_DURATION) < 0) {
      return OFFLINE;
    }
    long delayMicros = Long.highestOneBit(TimeUnit.MICROSECONDS.convert(offlineDuration) / 4);
    return OFFLINE.toBuilder()
        .setRetryDelayMicros((int) Math.min(delayMicros, MAX_OFFLINE_DELAY_MICROS))
        .build();
  }

  public static Rejection createOverloaded(OverloadCause cause) {
    return createOverloaded(cause.getMessage());
  }

  public static Rejection createOverloaded(String cause) {
    return create(Rejection.Reason.OVERLOADED, cause).toBuilder()
        .setRetryDelayMicros(OVERLOAD_DELAY_MICROS)
        .build();
  }

  public static Rejection createStaleOperationId(long discardedTimeNanos) {
    return Rejection.newBuilder()
        .setReason(Rejection.Reason.STALE_OPERATION_ID)
        .setDiscardedOperationTimeNanos(discardedTimeNanos)
        .build();
  }

  public static Rejection create(Rejection.Reason reason, String message) {
    return Rejection.newBuilder().setReason(reason).setMessage(message).build();
  }

  /** Returns the rejection of a row that caused {@code exception}, or throws it if it did not. */
  public static Rejection createFromFailure(StoreException exception) {
    String message = String.valueOf(exception.getMessage());
    return switch (exception.getCode()) {
      case INVALID_ARGUMENT ->
          create(Rejection.Reason.INVALID, message).toBuilder()
              .setIsFailedIncrement(exception instanceof IncrementException)
              .build();
      case UNAVAILABLE ->
          createOverloaded(message).toBuilder()
              .setNeedsClockConfirmation(exception instanceof HiddenCellException)
              .build();
      default -> throw exception;
    };
  }
}
