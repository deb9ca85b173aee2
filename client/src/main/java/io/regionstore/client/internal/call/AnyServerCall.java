package io.regionstore.client.internal.call;

import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.Failures;
import io.regionstore.client.internal.routing.ClientContext;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * One administrative request that every master and region server handles, even without an active
 * master. It tries the servers in turn until the operation timeout.
 */
public final class AnyServerCall<Q, R> implements AdminCall<R> {
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** Above the time after which a server reports that the coordination store is unavailable. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(15);

  private final CompletableFuture<R> result = new CompletableFuture<>();
  private final ClientContext context;
  private final CallerScope scope;
  private final boolean isWrite;
  private final RpcMethod<Q, R> method;
  private final Q request;
  private boolean isAttemptOutstanding;
  private boolean isAmbiguous;
  private String retryCause;

  public AnyServerCall(
      ClientContext context,
      CallerScope scope,
      boolean isWrite,
      RpcMethod<Q, R> method,
      Q request) {
    this.context = context;
    this.scope =
        scope.withDeadlineAfter(
            context.options.operationTimeout(), context.loop.getMonotonicNanos());
    this.isWrite = isWrite;
    this.method = (isWrite ? method.withStrictTimeout() : method).withCaller(scope.identity());
    this.request = request;
    this.retryCause = "no response from " + context.directory.listServers();
  }

  @Override
  public CompletableFuture<R> start() {
    Duration timeout = context.options.operationTimeout();
    EventLoop.ScheduledTask deadlineTimer =
        context.loop.schedule(
            timeout,
            () ->
                fail(
                    ErrorCode.UNAVAILABLE,
                    "%s timed out after %d ms: %s"
                        .formatted(method.name(), timeout.toMillis(), retryCause)));
    chooseServer();
    return result.whenComplete((response, failure) -> deadlineTimer.cancel());
  }

  @Override
  public void fail(ErrorCode code, String message) {
    boolean mayHaveTakenEffect = isWrite && (isAmbiguous || isAttemptOutstanding);
    result.completeExceptionally(Failures.createFailure(mayHaveTakenEffect, code, message));
  }

  private void chooseServer() {
    if (!result.isDone()) {
      Futures.handleOutcome(
          context.directory.findResponsiveServer(isWrite),
          server -> sendAttempt(server),
          failure -> handleFailure(failure));
    }
  }

  private void sendAttempt(Address server) {
    long nowNanos = context.loop.getMonotonicNanos();
    if (result.isDone() || failIfAbandoned(scope, nowNanos)) {
      return;
    }
    isAttemptOutstanding = true;
    Futures.handleOutcome(
        context.transport.call(
            server, method, request, scope.limitTimeout(ATTEMPT_TIMEOUT, nowNanos)),
        result::complete,
        failure -> {
          isAttemptOutstanding = false;
          isAmbiguous |= Failures.isAmbiguous(StoreException.getCode(failure));
          handleFailure(failure);
        });
  }

  private void handleFailure(Throwable failure) {
    retryCause = Failures.getMessage(failure);
    if (Failures.isRetryable(failure) && context.directory.hasReachedCluster()) {
      context.loop.schedule(RETRY_DELAY, this::chooseServer);
    } else {
      fail(StoreException.getCode(failure), retryCause);
    }
  }
}
