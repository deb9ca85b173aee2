package io.regionstore.client.internal.core;

import io.regionstore.client.WriteSheddingPolicy;
import io.regionstore.rpc.CallerIdentity;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Who calls, and how long it waits for its operations, within the client's operation timeout.
 *
 * @param tableId the only table that the operations may reach, or 0 for any that has their name
 */
public record CallerScope(
    OptionalLong deadlineNanos,
    BooleanSupplier cancellation,
    CallerIdentity identity,
    WriteSheddingPolicy sheddingPolicy,
    long tableId) {
  public static final CallerScope UNLIMITED =
      createScope(CallerIdentity.SELF, WriteSheddingPolicy.NEVER);

  public static CallerScope createScope(
      CallerIdentity identity, WriteSheddingPolicy sheddingPolicy) {
    return new CallerScope(
        OptionalLong.empty(), () -> false, identity, sheddingPolicy, /* tableId= */ 0);
  }

  public CallerScope withDeadlineAfter(Duration timeout, long nowNanos) {
    long newDeadlineNanos =
        nowNanos + Math.min(Long.MAX_VALUE / 2, Math.max(0, TimeUnit.NANOSECONDS.convert(timeout)));
    return new CallerScope(
        OptionalLong.of(limitDeadline(newDeadlineNanos)),
        cancellation,
        identity,
        sheddingPolicy,
        tableId);
  }

  /** Returns a scope that is also cancelled once {@code condition} is true. */
  public CallerScope withCancellation(BooleanSupplier condition) {
    return new CallerScope(
        deadlineNanos,
        () -> cancellation.getAsBoolean() || condition.getAsBoolean(),
        identity,
        sheddingPolicy,
        tableId);
  }

  public CallerScope withTableId(long newTableId) {
    return new CallerScope(deadlineNanos, cancellation, identity, sheddingPolicy, newTableId);
  }

  /**
   * Starts {@code call} in a scope that is cancelled once the returned future is done, also by the
   * caller's {@code cancel} or {@code orTimeout}.
   */
  public <T> CompletableFuture<T> startCall(Function<CallerScope, CompletableFuture<T>> call) {
    var result = new CompletableFuture<T>();
    Futures.forward(
        Futures.invoke(
            () ->
                call.apply(
                    new CallerScope(
                        deadlineNanos, result::isDone, identity, sheddingPolicy, tableId))),
        result);
    return result;
  }

  /** Returns why nothing may be sent for the caller at {@code nowNanos}, or null. */
  public @Nullable String findEndReason(long nowNanos) {
    if (cancellation.getAsBoolean()) {
      return "the call was cancelled";
    }
    return deadlineNanos.isPresent() && nowNanos - deadlineNanos.getAsLong() >= 0
        ? "the call's deadline has passed"
        : null;
  }

  /**
   * Returns {@code timeout}, or the time from {@code nowNanos} to the deadline if that is shorter.
   */
  public Duration limitTimeout(Duration timeout, long nowNanos) {
    return deadlineNanos.isEmpty()
        ? timeout
        : Collections.min(List.of(timeout, Duration.ofNanos(deadlineNanos.getAsLong() - nowNanos)));
  }

  /** Returns the earlier of this scope's deadline and {@code otherNanos}. */
  public long limitDeadline(long otherNanos) {
    return otherNanos + Math.min(0, deadlineNanos.orElse(otherNanos) - otherNanos);
  }
}
