package io.regionstore.client.internal.routing;

import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.internal.core.Failures;
import io.regionstore.client.internal.core.RetryTiming;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.protocol.Rejection;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.ErrorMessages;
import io.regionstore.runtime.ErrorReason;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;

/** Decides what follows an attempt that was rejected or failed. */
public final class RetryPolicy {
  /** Outlasts the refusals after a small step of the clocks. A larger one needs an operator. */
  private static final long CLOCK_CONFIRMATION_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private final ClientContext context;
  private final TableRouter router;
  private OptionalLong lastRateLimitNanos = OptionalLong.empty();

  RetryPolicy(ClientContext context, TableRouter router) {
    this.context = context;
    this.router = router;
  }

  /** Returns whether a rate limit has rejected an attempt on the table since {@code timeNanos}. */
  public boolean wasRateLimitedSince(long timeNanos) {
    return lastRateLimitNanos.isPresent() && lastRateLimitNanos.getAsLong() - timeNanos >= 0;
  }

  /**
   * Returns whether the failed {@code operation} may start again with a new timeout: it has waited
   * for a rate limit without an effect, and its caller's deadline was not what ended it.
   */
  public boolean hasTimedOutAtRateLimit(Operation operation) {
    return operation.hasExpiredInBacklog
        && wasRateLimitedSince(operation.startNanos)
        && mayRestartAtRateLimit(operation);
  }

  private boolean mayRestartAtRateLimit(Operation operation) {
    Duration timeout = context.options.operationTimeout();
    return operation.outlastsRateLimit()
        && operation.scope.limitTimeout(timeout, operation.startNanos).equals(timeout);
  }

  public void handleRejection(Call<?> call, Rejection rejection) {
    if (rejection.hasLocation()) {
      router.locator.addLocation(rejection.getLocation());
    }
    List<? extends Operation> operations = call.releaseRejected(rejection);
    String message = ErrorMessages.abbreviateText(rejection.getMessage());
    String detail = message.isEmpty() ? "" : " (" + message + ")";
    String cause = call.server + " responded with " + rejection.getReason() + detail;
    for (Operation operation : operations) {
      operation.retryCause = cause;
      operation.wasOverloaded = rejection.getReason() == Rejection.Reason.OVERLOADED;
    }
    if (rejection.getIsRateLimited()) {
      lastRateLimitNanos = OptionalLong.of(context.loop.getMonotonicNanos());
    }
    if (rejection.getNeedsClockConfirmation()) {
      operations.forEach(operation -> awaitClockConfirmation(operation, rejection, message));
      return;
    }
    switch (rejection.getReason()) {
      case NOT_SERVING -> operations.forEach(operation -> relocate(operation, call.server));
      case STALE_SCHEMA -> operations.forEach(router.locator::awaitLookup);
      case OVERLOADED -> {
        // A rate-limited write stays sheddable, so that it cannot hold a gateway's memory.
        if (!rejection.getIsRateLimited()) {
          operations.forEach(operation -> operation.unavailableSinceNanos = OptionalLong.empty());
        }
        if (operations.size() == call.operations.size()) {
          call.overloadDelay = getStatedDelay(rejection);
        }
        backOff(operations, rejection, RetryTiming.MAX_OVERLOAD_BACKOFF_NANOS);
      }
      case INVALID -> operations.forEach(operation -> failAsInvalid(operation, message));
      case STALE_OPERATION_ID -> {
        operations.forEach(operation -> renewId(operation, rejection));
        backOff(operations, rejection, RetryTiming.MAX_BACKOFF_NANOS);
      }
      case OFFLINE, REASON_UNSPECIFIED, UNRECOGNIZED -> {
        operations.forEach(this::refreshLocationIfStalled);
        backOff(operations, rejection, getMaxOfflineBackoffNanos(operations, rejection));
      }
    }
  }

  void handleCallFailure(Call<?> call, Throwable failure) {
    ErrorCode code = StoreException.getCode(failure);
    String cause = Failures.getMessage(failure);
    if (StoreException.hasReason(failure, ErrorReason.REQUEST_EXPIRED)) {
      router.unreachableServers.recordResponse(call.server);
    } else if (code == ErrorCode.CONNECTION_REFUSED
        || code == ErrorCode.UNAVAILABLE
        || code == ErrorCode.UNAUTHENTICATED) {
      router.unreachableServers.recordFailure(call.server, cause);
    }
    long nowNanos = context.loop.getMonotonicNanos();
    call.operations.stream()
        .filter(call::holds)
        .forEach(operation -> router.failIfAbandoned(operation, nowNanos));
    for (Operation operation : call.releaseRemaining()) {
      operation.isAmbiguous |= Failures.isAmbiguous(code);
      operation.retryCause = cause;
      operation.wasOverloaded = false;
      boolean mayBeFailureOfOtherRead = operation.wasCoalesced && call.operations.size() > 1;
      // Only a lookup can tell whether the table is gone or just unknown to this server.
      if (Failures.isFailureOfServer(failure)
          || code == ErrorCode.NOT_FOUND
          || mayBeFailureOfOtherRead) {
        relocate(operation, call.server);
      } else if (code == ErrorCode.INVALID_ARGUMENT && mayNeedClusterId(call, operation)) {
        router.locator.awaitLookup(operation);
      } else {
        router.fail(operation, code, cause);
      }
    }
  }

  /**
   * A server executes an attempt only under the attempt's schema, and a replica rejects all rows.
   */
  private void failAsInvalid(Operation operation, String message) {
    Schema schema = operation.attemptSchema;
    router.failAsInvalid(
        operation,
        schema == null || schema.getMessage().hasReplicaSource()
            ? new InvalidRequestException(message)
            : InvalidRequestException.createForRow(message));
  }

  /**
   * Servers of 0.2.0 send no cluster id, and require one once they are upgraded. A lookup has it.
   */
  private boolean mayNeedClusterId(Call<?> call, Operation operation) {
    return !call.hasClusterId
        && (context.transport.hasClusterId() || !router.locator.isSchemaCurrentFor(operation));
  }

  private void awaitClockConfirmation(Operation operation, Rejection rejection, String message) {
    if (context.timing.getElapsedNanos(operation.startNanos) < CLOCK_CONFIRMATION_TIMEOUT_NANOS) {
      backOff(List.of(operation), rejection, RetryTiming.MAX_OVERLOAD_BACKOFF_NANOS);
    } else {
      router.fail(operation, ErrorCode.UNAVAILABLE, message);
    }
  }

  private void relocate(Operation operation, Address failedServer) {
    if (router.locator.hasOtherOwner(operation, failedServer)) {
      router.route(operation);
    } else {
      router.locator.awaitLookup(operation);
    }
  }

  /** A range lock rejects only its own keys, and usually lasts for one or two flushes. */
  private long getMaxOfflineBackoffNanos(
      List<? extends Operation> operations, Rejection rejection) {
    return rejection.getIsRangeLocked() && operations.stream().noneMatch(this::isStalled)
        ? RetryTiming.MAX_RANGE_LOCK_BACKOFF_NANOS
        : RetryTiming.MAX_BACKOFF_NANOS;
  }

  private boolean isStalled(Operation operation) {
    return context.timing.getElapsedNanos(operation.startNanos)
        >= RetryTiming.STALL_THRESHOLD_NANOS;
  }

  /** A server that is partitioned from the master may keep a region offline that it has lost. */
  private void refreshLocationIfStalled(Operation operation) {
    if (isStalled(operation)) {
      router.locator.refreshLocation(operation);
    }
  }

  private void renewId(Operation operation, Rejection rejection) {
    if (operation.mayHaveTakenEffect()) {
      router.fail(
          operation,
          ErrorCode.OUTCOME_UNKNOWN,
          "an attempt got no response, and the region no longer has deduplication records of that age");
    } else {
      operation.replaceId(
          context.operationIds.generateId(rejection.getDiscardedOperationTimeNanos()));
    }
  }

  private static Duration getStatedDelay(Rejection rejection) {
    return Duration.ofNanos(1000 * Integer.toUnsignedLong(rejection.getRetryDelayMicros()));
  }

  /**
   * A refusal must reach a gateway's client before that client's own deadline passes. A restart
   * would instead skip the delay.
   */
  private boolean isRetryTooLate(Operation operation, Duration delay) {
    long marginNanos =
        RetryTiming.getTargetLatencyNanos(operation.deadlineNanos - operation.startNanos);
    return !operation.isFinished
        && !operation.mayHaveTakenEffect()
        && !mayRestartAtRateLimit(operation)
        && context.timing.getElapsedNanos(operation.deadlineNanos) + delay.toNanos() + marginNanos
            >= 0;
  }

  private void backOff(
      List<? extends Operation> operations, Rejection rejection, long maxBackoffNanos) {
    if (operations.isEmpty()) {
      return;
    }
    Duration backoff = context.timing.drawBackoff(operations.get(0).startNanos, maxBackoffNanos);
    Duration statedDelay = getStatedDelay(rejection);
    // Half of the backoff is added to the stated delay as jitter.
    Duration delay = Collections.max(List.of(backoff, statedDelay.plus(backoff.dividedBy(2))));
    if (rejection.getIsRateLimited()) {
      operations.stream()
          .filter(operation -> isRetryTooLate(operation, delay))
          .forEach(router::failAsExpired);
    }
    context.loop.schedule(delay, () -> operations.forEach(router::route));
  }
}
