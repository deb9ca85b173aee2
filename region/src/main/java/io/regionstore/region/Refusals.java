package io.regionstore.region;

import io.regionstore.protocol.Refusal;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Collects the rows that a request's attempt does not execute, grouped by reason. */
final class Refusals {
  /** About the duration of a split's commit. */
  private static final int OFFLINE_DELAY_MICROS = 1_000;

  private static final int OVERLOAD_DELAY_MICROS = 10_000;

  static final Refusal OFFLINE =
      Refusal.newBuilder()
          .setReason(Refusal.Reason.OFFLINE)
          .setRetryDelayMicros(OFFLINE_DELAY_MICROS)
          .build();

  private final Map<Refusal, List<Integer>> rowIndexesByRefusal = new LinkedHashMap<>();

  void add(int rowIndex, Refusal refusal) {
    rowIndexesByRefusal.computeIfAbsent(refusal, _ -> new ArrayList<>()).add(rowIndex);
  }

  List<Refusal> toList() {
    var refusals = new ArrayList<Refusal>(rowIndexesByRefusal.size());
    rowIndexesByRefusal.forEach(
        (refusal, rowIndexes) ->
            refusals.add(refusal.toBuilder().addAllRowIndexes(rowIndexes).build()));
    return refusals;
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
  static Refusal createInvalid(StoreException exception) {
    if (exception.getCode() != ErrorCode.INVALID_ARGUMENT) {
      throw exception;
    }
    return create(Refusal.Reason.INVALID, String.valueOf(exception.getMessage()));
  }
}
