package io.regionstore.gateway;

import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.regionstore.client.AsyncAdmin;
import io.regionstore.client.GatewayClient;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/** Connects futures to gRPC calls. Its methods are called from the handler of a call. */
final class Calls {
  private Calls() {}

  /** Ends the call with the response or the failure of {@code handler}. */
  static <R> void sendResponse(StreamObserver<R> observer, Supplier<CompletableFuture<R>> handler) {
    sendResponses(observer, () -> handler.get().thenApply(List::of));
  }

  /** As {@link #sendResponse}, for a stream that is small enough to need no flow control. */
  static <R> void sendResponses(
      StreamObserver<R> observer, Supplier<CompletableFuture<List<R>>> handler) {
    // With a handler, sending to a cancelled call is a no-op instead of an exception.
    ((ServerCallStreamObserver<R>) observer).setOnCancelHandler(() -> {});
    Futures.handleOutcome(
        Futures.invoke(handler),
        responses -> {
          responses.forEach(observer::onNext);
          observer.onCompleted();
        },
        failure -> sendFailure(observer, failure));
  }

  static void sendFailure(StreamObserver<?> observer, Throwable failure) {
    observer.onError(
        Statuses.convertFailure(failure).asRuntimeException(Status.trailersFromThrowable(failure)));
  }

  /** Returns {@code target}, or its view with the remaining time if the caller has a deadline. */
  static <T> T applyDeadline(T target, BiFunction<T, Duration, T> viewFactory) {
    Deadline deadline = Context.current().getDeadline();
    return deadline == null
        ? target
        : viewFactory.apply(target, Duration.ofNanos(deadline.timeRemaining(TimeUnit.NANOSECONDS)));
  }

  /**
   * Sends nothing for {@code action} after the caller's deadline, or once the caller disconnects.
   */
  static <T> CompletableFuture<T> callAdmin(
      GatewayClient client, Function<AsyncAdmin, CompletableFuture<T>> action) {
    AsyncAdmin admin = client.getDelegatedAdmin(CallerInterceptor.getCurrentCaller());
    return cancelWithCall(action.apply(applyDeadline(admin, AsyncAdmin::withDeadlineAfter)));
  }

  /** Ends the retries of {@code write} at the caller's deadline, or when the caller disconnects. */
  static <T> CompletableFuture<T> cancelWithCall(CompletableFuture<T> write) {
    Context.current().addListener(_ -> write.cancel(false), Runnable::run);
    return write;
  }
}
