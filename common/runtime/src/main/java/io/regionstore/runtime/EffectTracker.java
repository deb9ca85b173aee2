package io.regionstore.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Keeps a request of several steps or attempts from failing with a code that promises no effect,
 * once it may have had one. Confined to the event loop.
 */
public final class EffectTracker {
  private boolean mayHaveTakenEffect;

  private EffectTracker() {}

  /** Runs {@code request}, which must pass each step with an effect to {@link #trackStep}. */
  public static <T> CompletableFuture<T> runRequest(
      Function<EffectTracker, CompletableFuture<T>> request) {
    var tracker = new EffectTracker();
    CompletableFuture<T> result = request.apply(tracker);
    return result.exceptionallyCompose(
        failure -> tracker.mayHaveTakenEffect ? reportFailureAsUnknown(result) : result);
  }

  /** Returns {@code step}, which follows a commit. Its failures all leave the outcome unknown. */
  public static <T> CompletableFuture<T> reportFailureAsUnknown(CompletableFuture<T> step) {
    return step.exceptionallyCompose(
        failure ->
            switch (StoreException.getCode(failure)) {
              case OUTCOME_UNKNOWN, FENCED, CORRUPTED, INTERNAL -> step;
              default ->
                  Futures.fail(
                      ErrorCode.OUTCOME_UNKNOWN,
                      "the request may have taken effect: " + Futures.unwrap(failure).getMessage());
            });
  }

  /** Returns {@code step}, which has had no effect only if it rejects its arguments. */
  public <T> CompletableFuture<T> trackStep(CompletableFuture<T> step) {
    return step.whenComplete(
        (value, failure) -> {
          ErrorCode code = failure == null ? null : StoreException.getCode(failure);
          mayHaveTakenEffect |= code != ErrorCode.INVALID_ARGUMENT && code != ErrorCode.NOT_FOUND;
        });
  }
}
