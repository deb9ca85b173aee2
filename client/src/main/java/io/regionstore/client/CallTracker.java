package io.regionstore.client;

import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Sends a table's calls, and rescues those that wait for a server that has lost their keys.
 *
 * <p>Silence alone neither fails nor repeats anything, because a slow server looks the same as a
 * paused one. It starts lookups at other servers, and an operation is sent again only once the
 * location cache names another owner.
 */
final class CallTracker {
  private static final class ServerCalls {
    final Set<Call<?>> calls = new LinkedHashSet<>();
    long silentSinceNanos;

    ServerCalls(long silentSinceNanos) {
      this.silentSinceNanos = silentSinceNanos;
    }
  }

  private final ClientContext context;
  private final TableRouter router;
  private final Map<Address, ServerCalls> callsByServer = new LinkedHashMap<>();

  CallTracker(ClientContext context, TableRouter router) {
    this.context = context;
    this.router = router;
  }

  /** Sends {@code request}. {@code responseHandler} must release each of {@code operations}. */
  <O extends Operation, Q, R> void sendCall(
      Address server,
      RpcMethod<Q, R> method,
      Q request,
      List<O> operations,
      BiConsumer<Call<O>, R> responseHandler) {
    long nowNanos = context.loop.getMonotonicNanos();
    var call = new Call<>(server, nowNanos, operations);
    for (O operation : operations) {
      operation.call = call;
    }
    ServerCalls serverCalls =
        callsByServer.computeIfAbsent(server, unused -> new ServerCalls(nowNanos));
    serverCalls.calls.add(call);
    Duration timeout = context.timing.getAttemptTimeout(operations.get(0).startNanos);
    Futures.handleOutcome(
        context.transport.call(server, method, request, timeout),
        response -> {
          serverCalls.silentSinceNanos = context.loop.getMonotonicNanos();
          removeCall(serverCalls, call);
          responseHandler.accept(call, response);
        },
        failure -> {
          removeCall(serverCalls, call);
          router.retryPolicy.handleCallFailure(call, failure);
        });
  }

  /** Runs periodically while the table has unfinished operations. */
  void rerouteStalledCalls() {
    for (ServerCalls serverCalls : List.copyOf(callsByServer.values())) {
      boolean isSilent = hasStalled(serverCalls.silentSinceNanos);
      serverCalls.calls.stream()
          .takeWhile(call -> isSilent || hasStalled(call.sentNanos))
          .toList()
          .forEach(call -> rerouteCall(call, isSilent));
    }
  }

  private void rerouteCall(Call<?> call, boolean isServerSilent) {
    if (isServerSilent) {
      context.directory.demoteServer(call.server.withShardIndex(0));
    }
    for (Operation operation : call.operations) {
      if (!call.holds(operation)) {
        continue;
      }
      if (router.locator.hasOtherOwner(operation, call.server)) {
        operation.call = null;
        operation.isAmbiguous = true;
        router.route(operation);
      } else if (isServerSilent) {
        router.locator.refreshLocation(operation);
      }
    }
  }

  private boolean hasStalled(long sinceNanos) {
    return context.timing.getElapsedNanos(sinceNanos) >= RetryTiming.STALL_THRESHOLD_NANOS;
  }

  private void removeCall(ServerCalls serverCalls, Call<?> call) {
    if (serverCalls.calls.remove(call) && serverCalls.calls.isEmpty()) {
      callsByServer.remove(call.server);
    }
  }
}
