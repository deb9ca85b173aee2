package io.regionstore.client.internal.call;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.client.internal.call.MasterCall.Kind;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.routing.ClientContext;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.ListSnapshotsRequest;
import io.regionstore.protocol.TableRequest;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.PeriodicTasks;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** Runs the steps of administrative operations, with one deadline and identity. */
public final class AdminCaller {
  private static final long UNUSED_TABLE_ID = Long.MAX_VALUE;

  /** Ends an abandoned call that only waits. A call also checks its scope before each attempt. */
  private static final Duration SCOPE_CHECK_INTERVAL = Duration.ofMillis(100);

  private final ClientContext context;
  private final CallerScope scope;

  /** Shared by all views. Confined to the event loop. */
  private final Set<AdminCall<?>> outstandingCalls;

  public AdminCaller(ClientContext context) {
    this(context, CallerScope.UNLIMITED, new LinkedHashSet<>());
  }

  private AdminCaller(
      ClientContext context, CallerScope scope, Set<AdminCall<?>> outstandingCalls) {
    this.context = context;
    this.scope = scope;
    this.outstandingCalls = outstandingCalls;
  }

  public CallerScope getScope() {
    return scope;
  }

  public AdminCaller withScope(CallerScope newScope) {
    return new AdminCaller(context, newScope, outstandingCalls);
  }

  /** Returns an id by which the master recognizes a repeated request. Runs on the event loop. */
  public long createRequestId() {
    return context.random.nextLong();
  }

  /** Passes {@code steps} a view that sends nothing once the returned future is done. */
  public <R> CompletableFuture<R> startCall(Function<AdminCaller, CompletableFuture<R>> steps) {
    return scope.startCall(callScope -> steps.apply(withScope(callScope)));
  }

  public CompletableFuture<Void> startVoidCall(
      Function<AdminCaller, CompletableFuture<Empty>> steps) {
    return startCall(caller -> steps.apply(caller).thenAccept(result -> {}));
  }

  public <Q, R, T> CompletableFuture<T> startRead(
      RpcMethod<Q, R> method, Q request, Function<R, T> decoder) {
    return startCall(
        caller -> caller.submitCall(Kind.READ, method, () -> request).thenApply(decoder));
  }

  public <Q, R> CompletableFuture<R> callAnyServer(
      RpcMethod<Q, R> method, Q request, boolean isWrite) {
    return startCall(caller -> caller.submitAnyServerCall(method, request, isWrite));
  }

  /** Resolves the table's id first, so that no attempt changes a later table of the same name. */
  public <Q, R> CompletableFuture<R> changeTable(
      Kind kind, RpcMethod<Q, R> method, String tableName, LongFunction<Q> requestFactory) {
    return submitCall(
            Kind.READ,
            AdminMethods.DESCRIBE_TABLE,
            TableRequest.newBuilder().setTableName(tableName)::build)
        .exceptionallyCompose(
            failure ->
                StoreException.getCode(failure) == ErrorCode.PERMISSION_DENIED
                    // The denial of the change itself names the right that it needs.
                    ? submitCall(Kind.READ, method, () -> requestFactory.apply(UNUSED_TABLE_ID))
                        .thenCompose(result -> failedFuture(failure))
                    : failedFuture(failure))
        .thenCompose(
            schema -> submitCall(kind, method, () -> requestFactory.apply(schema.getTableId())));
  }

  /**
   * Passes {@code creation} the master's count of drops. It is repeated with a later count if the
   * master has rejected it for too many drops, although no attempt had an unknown outcome.
   */
  public <R> CompletableFuture<R> submitCreation(
      Function<OptionalLong, CompletableFuture<R>> creation) {
    return fetchDropCount().thenCompose(dropCount -> attemptCreation(creation, dropCount));
  }

  private <R> CompletableFuture<R> attemptCreation(
      Function<OptionalLong, CompletableFuture<R>> creation, OptionalLong dropCount) {
    return creation
        .apply(dropCount)
        .exceptionallyCompose(
            failure -> {
              if (dropCount.isEmpty() || StoreException.getCode(failure) != ErrorCode.NOT_FOUND) {
                return failedFuture(failure);
              }
              return fetchDropCount()
                  .thenCompose(
                      laterCount ->
                          laterCount.orElse(0) - dropCount.getAsLong() > Limits.RETAINED_DROP_COUNT
                              ? attemptCreation(creation, laterCount)
                              : failedFuture(failure));
            });
  }

  /**
   * Reads the master's count of drops, with which it rejects a retried creation whose first attempt
   * it may have forgotten. A master of 0.4.0 has none. Any grant permits the read.
   */
  private CompletableFuture<OptionalLong> fetchDropCount() {
    return submitCall(
            Kind.READ,
            AdminMethods.LIST_SNAPSHOTS,
            ListSnapshotsRequest.newBuilder().setOmitsSnapshots(true)::build)
        .thenApply(
            list ->
                list.hasDropCount() ? OptionalLong.of(list.getDropCount()) : OptionalLong.empty())
        .exceptionallyCompose(
            failure ->
                StoreException.getCode(failure) == ErrorCode.PERMISSION_DENIED
                    // The audit log records the creation's own denial. A count of 0 is never too
                    // high.
                    ? CompletableFuture.completedFuture(OptionalLong.of(0))
                    : failedFuture(failure));
  }

  public <Q, R> CompletableFuture<R> submitAnyServerCall(
      RpcMethod<Q, R> method, Q request, boolean isWrite) {
    return submitCall(() -> new AnyServerCall<>(context, scope, isWrite, method, request));
  }

  /** Calls {@code requestFactory} once, on the event loop. */
  public <Q, R> CompletableFuture<R> submitCall(
      Kind kind, RpcMethod<Q, R> method, Supplier<Q> requestFactory) {
    return submitCall(() -> new MasterCall<>(context, scope, kind, method, requestFactory.get()));
  }

  public <R> CompletableFuture<R> submitCall(Supplier<AdminCall<R>> callFactory) {
    return context.submit(
        0,
        () -> {
          AdminCall<R> call = callFactory.get();
          outstandingCalls.add(call);
          PeriodicTasks.repeatAtInterval(
              context.loop,
              SCOPE_CHECK_INTERVAL,
              () -> outstandingCalls.contains(call),
              () -> call.failIfAbandoned(scope, context.loop.getMonotonicNanos()));
          return call.start().whenComplete((response, failure) -> outstandingCalls.remove(call));
        });
  }

  /** Runs on the event loop. */
  public void abortCalls() {
    List.copyOf(outstandingCalls)
        .forEach(call -> call.fail(ErrorCode.UNAVAILABLE, ClientContext.CLOSED_MESSAGE));
  }
}
