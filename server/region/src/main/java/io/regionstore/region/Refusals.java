package io.regionstore.region;

import io.regionstore.protocol.Refusal;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Collects the rows that a request's attempt does not execute, grouped by reason. */
final class Refusals {
  /** About the duration of a split's commit. */
  private static final int OFFLINE_DELAY_MICROS = 1_000;

  /** An offline period beyond this is no ordinary split, and its retry delay grows. */
  private static final Duration SHORT_OFFLINE_DURATION = Duration.ofMillis(50);

  private static final int MAX_OFFLINE_DELAY_MICROS = 1 << 18;
  private static final int OVERLOAD_DELAY_MICROS = 10_000;

  static final Refusal OFFLINE =
      Refusal.newBuilder()
          .setReason(Refusal.Reason.OFFLINE)
          .setRetryDelayMicros(OFFLINE_DELAY_MICROS)
          .build();

  /** Needs no growing delay, because {@link HeldRefusals} paces its retries. */
  static final Refusal OPENING = OFFLINE.toBuilder().setMessage("the region is opening").build();

  private final Map<Refusal, List<Integer>> rowIndexesByRefusal = new LinkedHashMap<>();

  void add(int rowIndex, Refusal refusal) {
    rowIndexesByRefusal.computeIfAbsent(refusal, _ -> new ArrayList<>()).add(rowIndex);
  }

  boolean hasInvalidRow() {
    return rowIndexesByRefusal.keySet().stream()
        .anyMatch(refusal -> refusal.getReason() == Refusal.Reason.INVALID);
  }

  List<Refusal> toList() {
    var refusals = new ArrayList<Refusal>(rowIndexesByRefusal.size());
    rowIndexesByRefusal.forEach(
        (refusal, rowIndexes) ->
            refusals.add(refusal.toBuilder().addAllRowIndexes(rowIndexes).build()));
    return refusals;
  }

  /**
   * Returns a refusal whose delay is an eighth to a quarter of {@code offlineDuration}. Every retry
   * carries its rows again, so at a fixed delay the backlog's traffic would grow without bound and
   * slow the commit that it waits for. Delays are powers of two, so that equal refusals merge.
   */
  static Refusal createOffline(Duration offlineDuration) {
    if (offlineDuration.compareTo(SHORT_OFFLINE_DURATION) < 0) {
      return OFFLINE;
    }
    long delayMicros = Long.highestOneBit(TimeUnit.MICROSECONDS.convert(offlineDuration) / 4);
    return OFFLINE.toBuilder()
        .setRetryDelayMicros((int) Math.min(delayMicros, MAX_OFFLINE_DELAY_MICROS))
        .build();
  }

  static boolean isOpening(Refusal refusal) {
    return refusal.getMessage().equals(OPENING.getMessage());
  }

  static Refusal createOverloaded(OverloadCause cause) {
    return createOverloaded(cause.getMessage());
  }

  static Refusal createOverloaded(String cause) {
    return create(Refusal.Reason.OVERLOADED, cause).toBuilder()
        .setRetryDelayMicros(OVERLOAD_DELAY_MICROS)
        .build();
  }

  static Refusal create(Refusal.Reason reason, String message) {
    return Refusal.newBuilder().setReason(reason).setMessage(message).build();
  }

  /** Returns the refusal of a row that caused {@code exception}, or throws it if it did not. */
  static Refusal createFromFailure(StoreException exception) {
    String message = String.valueOf(exception.getMessage());
    return switch (exception.getCode()) {
      case INVALID_ARGUMENT ->
          create(Refusal.Reason.INVALID, message).toBuilder()
              .setIsFailedIncrement(exception instanceof IncrementException)
              .build();
      case UNAVAILABLE -> createOverloaded(message);
      default -> throw exception;
    };
  }
}
