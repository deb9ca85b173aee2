package io.regionstore.client.internal.routing;

import io.regionstore.client.internal.core.RetryTiming;
import io.regionstore.protocol.DataMethods;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.TrafficClass;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Sends a table's calls through a {@link SendQueue} per server and kind, and rescues those that
 * wait for a server that has lost their keys.
 *
 * <p>A missing response alone neither fails nor repeats anything, because a slow server looks the
 * same as a paused one. It starts lookups at other servers, and an operation is sent again only
 * once the location cache names another owner.
 */
public final class CallTracker {
  /** A server may hold retries while their region opens, so they have a window of their own. */
  private record CallKind(int methodId, TrafficClass trafficClass, boolean isRetry) {}

  private static final class ServerCalls {
    /** Queued and outstanding calls, in the order in which they are checked for another owner. */
    final Set<Call<?>> calls = new LinkedHashSet<>();

    final Map<CallKind, SendQueue> queuesByKind = new HashMap<>();
    long unresponsiveSinceNanos;
    int writeCallCount;
    long lastWriteNanos;
    long lastWriteLatencyNanos;
    long lastSmallWriteLatencyNanos;

    /** What the server's last response to a write has asked for. */
    long requestedIntervalNanos;

    /**
     * Returns the interval between requests of any size. Fewer and larger requests raise the
     * capacity of a server that is busy, or at which small writes queue. See
     * journal/decisions/backlog.md and journal/decisions/throughput-mode.md.
     */
    long getRequestIntervalNanos() {
      long backlogIntervalNanos =
          writeCallCount > 1 && lastSmallWriteLatencyNanos > BACKLOG_LATENCY_NANOS
              ? lastSmallWriteLatencyNanos / 6
              : 0;
      return Math.min(
          MAX_REQUEST_INTERVAL_NANOS,
          Math.max(backlogIntervalNanos, writeCallCount > 0 ? requestedIntervalNanos : 0));
    }

    /**
     * Fewer requests relieve a network or server that is limited by their number. See
     * journal/decisions/network-limits.md.
     */
    long getWriteIntervalNanos() {
      if (writeCallCount > 1 && lastWriteLatencyNanos > CONGESTED_LATENCY_NANOS) {
        return Math.min(MAX_WRITE_INTERVAL_NANOS, lastWriteLatencyNanos / 2);
      }
      return writeCallCount < MAX_UNPACED_WRITE_CALLS ? 0 : MIN_WRITE_INTERVAL_NANOS;
    }

    boolean hasReducedWindow() {
      return queuesByKind.values().stream()
          .anyMatch(queue -> queue.window.getLimitBytes() < SendWindow.INITIAL_LIMIT_BYTES);
    }
  }

  private static final List<CallKind> FIRST_WRITE_KINDS =
      Stream.of(DataMethods.WRITE, DataMethods.LARGE_WRITE)
          .map(method -> new CallKind(method.id(), method.trafficClass(), /* isRetry= */ false))
          .toList();

  private static final String REROUTE_CAUSE = "the previous owner did not respond";

  /** Below the master's failure timeout, so that lookups are running when it reassigns regions. */
  private static final long OWNER_CHECK_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  /** Bounds the work of one check on operations that stay with their server. */
  private static final int MAX_CHECKED_OPERATIONS_PER_SERVER = 1_024;

  /** Half of a server's group commit interval, for which a write to a busy log waits anyway. */
  private static final long MIN_WRITE_INTERVAL_NANOS = 500_000;

  private static final long MAX_WRITE_INTERVAL_NANOS = 16_000_000;
  private static final long CONGESTED_LATENCY_NANOS = 8_000_000;
  private static final long BACKLOG_LATENCY_NANOS = 32_000_000;
  private static final long MAX_REQUEST_INTERVAL_NANOS = 24_000_000;
  private static final int MAX_UNPACED_WRITE_CALLS = 3;

  private static final Duration MAX_WAKE_UP_DELAY = Duration.ofMillis(1);

  /** Spans the time between two responses of a busy server. */
  private static final Duration COALESCING_DURATION = Duration.ofMillis(16);

  /** How long a reduced window outlives the last call to its server. */
  private static final Duration WINDOW_RETENTION = Duration.ofSeconds(10);

  private final ClientContext context;
  private final TableRouter router;
  private final Map<Address, ServerCalls> callsByServer = new LinkedHashMap<>();

  private int queuedCallCount;

  CallTracker(ClientContext context, TableRouter router) {
    this.context = context;
    this.router = router;
  }

  /**
   * Sends a request when the window of {@code server} admits it.
   *
   * @param requestEncoder receives those of {@code operations} that are still to be sent then
   * @param responseHandler must release each operation of the call
   */
  public <O extends Operation, Q, R> void sendCall(
      Address server,
      RpcMethod<Q, R> method,
      List<O> operations,
      long payloadBytes,
      Function<List<O>, Q> requestEncoder,
      BiConsumer<Call<O>, R> responseHandler) {
    long nowNanos = context.loop.getMonotonicNanos();
    var call = new Call<>(server, nowNanos, operations, payloadBytes);
    for (O operation : operations) {
      operation.call = call;
      operation.wasSentAsBulk |= method.trafficClass() == TrafficClass.LARGE_WRITE;
    }
    ServerCalls serverCalls = callsByServer.computeIfAbsent(server, address -> new ServerCalls());
    if (serverCalls.calls.isEmpty()) {
      serverCalls.unresponsiveSinceNanos = nowNanos;
    }
    serverCalls.calls.add(call);
    if (call.isWrite) {
      serverCalls.writeCallCount++;
      serverCalls.lastWriteNanos = nowNanos;
    }
    SendQueue queue =
        serverCalls.queuesByKind.computeIfAbsent(
            new CallKind(method.id(), method.trafficClass(), operations.get(0).retryCause != null),
            kind -> new SendQueue(context.loop, lateCall -> shedCall(serverCalls, lateCall)));
    queuedCallCount++;
    queue.submitCall(
        call,
        () -> {
          queuedCallCount--;
          if (!retainLiveOperations(call)) {
            releaseCall(serverCalls, queue, call);
            return;
          }
          Q request = requestEncoder.apply(call.operations);
          call.isSent = true;
          call.hasClusterId = context.transport.hasClusterId();
          long sentNanos = context.loop.getMonotonicNanos();
          Duration timeout =
              context.timing.getAttemptTimeout(
                  call.operations.get(0).startNanos, call.deadlineNanos);
          Futures.handleOutcome(
              call.isWrite
                  ? sendWrite(call, method.withCaller(router.identity), request, timeout)
                  : context.transport.call(
                      server,
                      method
                          .withCaller(router.identity)
                          .withMaxExtension(
                              context.timing.getMaxExtension(timeout, call.deadlineNanos)),
                      request,
                      timeout),
              response -> {
                serverCalls.unresponsiveSinceNanos = context.loop.getMonotonicNanos();
                router.unreachableServers.recordResponse(server);
                try {
                  responseHandler.accept(call, response);
                } finally {
                  finishCall(serverCalls, queue, call, sentNanos);
                }
              },
              failure -> {
                router.retryPolicy.handleCallFailure(call, failure);
                finishCall(serverCalls, queue, call, sentNanos);
              });
        });
  }

  /**
   * Returns how long a small write to {@code server} should wait for further rows. It is positive
   * only while several writes are outstanding. See journal/decisions/write-linger.md.
   */
  public long getWriteLingerNanos(Address server) {
    ServerCalls serverCalls = callsByServer.get(server);
    return serverCalls == null
        ? 0
        : serverCalls.getWriteIntervalNanos()
            - context.timing.getElapsedNanos(serverCalls.lastWriteNanos);
  }

  /**
   * Returns how long any request to {@code server} should wait for further operations. Reads leave
   * with the writes, so that both share a packet.
   */
  long getRequestLingerNanos(Address server, boolean isWrite) {
    ServerCalls serverCalls = callsByServer.get(server);
    if (serverCalls == null || serverCalls.getRequestIntervalNanos() <= 0) {
      return 0;
    }
    long intervalNanos = serverCalls.getRequestIntervalNanos();
    long elapsedNanos = context.timing.getElapsedNanos(serverCalls.lastWriteNanos);
    return intervalNanos - (isWrite ? elapsedNanos : elapsedNanos % intervalNanos);
  }

  /** Records the {@code request_interval_micros} in the response to {@code call}. */
  public void setRequestInterval(Call<?> call, int intervalMicros) {
    ServerCalls serverCalls = callsByServer.get(call.server);
    if (serverCalls == null) {
      return;
    }
    serverCalls.requestedIntervalNanos = 1_000L * intervalMicros;
    if (intervalMicros > 0 && serverCalls.writeCallCount > 1) {
      // Most calls now wait for their request's interval, so the loop need not wake for each.
      context.loop.coalesceWakeUps(MAX_WAKE_UP_DELAY, COALESCING_DURATION);
    }
  }

  /** Returns the limit on the outstanding bytes of first, small writes to {@code server}. */
  long getWriteWindowBytes(Address server) {
    ServerCalls serverCalls = callsByServer.get(server);
    SendQueue queue =
        serverCalls == null ? null : serverCalls.queuesByKind.get(FIRST_WRITE_KINDS.get(0));
    return queue == null ? SendWindow.INITIAL_LIMIT_BYTES : queue.window.getLimitBytes();
  }

  boolean hasQueuedCalls() {
    return queuedCallCount > 0;
  }

  /**
   * Returns whether a queue of first write attempts to {@code server} meets {@code condition}. An
   * unresponsive server does not count, since its keys may soon have another owner.
   */
  boolean testWriteQueues(Address server, Predicate<SendQueue> condition) {
    ServerCalls serverCalls = callsByServer.get(server);
    if (serverCalls == null) {
      return false;
    }
    for (CallKind kind : FIRST_WRITE_KINDS) {
      SendQueue queue = serverCalls.queuesByKind.get(kind);
      if (queue != null && condition.test(queue)) {
        return !hasStalled(serverCalls.unresponsiveSinceNanos);
      }
    }
    return false;
  }

  /**
   * Runs periodically while the table has unfinished operations, and after a lookup with a change.
   *
   * @return whether a server is unresponsive
   */
  boolean rerouteStalledCalls() {
    callsByServer
        .values()
        .removeIf(
            serverCalls ->
                serverCalls.calls.isEmpty()
                    && context.timing.getElapsedNanos(serverCalls.unresponsiveSinceNanos)
                        > WINDOW_RETENTION.toNanos());
    boolean hasUnresponsiveServer = false;
    for (ServerCalls serverCalls : List.copyOf(callsByServer.values())) {
      boolean isUnresponsive =
          !serverCalls.calls.isEmpty() && needsOwnerCheck(serverCalls.unresponsiveSinceNanos);
      checkNextCalls(serverCalls, isUnresponsive);
      hasUnresponsiveServer |= isUnresponsive;
    }
    return hasUnresponsiveServer;
  }

  /** A request has one timeout, which must not exceed the deadline of any of its callers. */
  private <Q, R> CompletableFuture<R> sendWrite(
      Call<?> call, RpcMethod<Q, R> method, Q request, Duration maxTimeout) {
    long nowNanos = context.loop.getMonotonicNanos();
    long deadlineNanos = call.deadlineNanos;
    for (Operation operation : call.operations) {
      deadlineNanos = operation.scope.limitDeadline(deadlineNanos);
    }
    Duration timeout = Duration.ofNanos(Math.min(maxTimeout.toNanos(), deadlineNanos - nowNanos));
    RpcMethod<Q, R> strictMethod =
        RetryTiming.configureWrite(
            method, context.timing.getMaxExtension(timeout, deadlineNanos), call.windowBytesAtSend);
    CompletableFuture<R> response =
        context.transport.call(call.server, strictMethod, request, timeout);
    long expiryNanos =
        context.loop.getMonotonicNanos()
            + timeout.plus(strictMethod.options().transitAllowance()).toNanos();
    call.operations.forEach(operation -> operation.extendAttemptExpiry(expiryNanos));
    return response;
  }

  /** Continues in round-robin order, so that the cost does not grow with the backlog. */
  private void checkNextCalls(ServerCalls serverCalls, boolean isUnresponsive) {
    Set<Call<?>> calls = serverCalls.calls;
    int budget = MAX_CHECKED_OPERATIONS_PER_SERVER;
    for (int callCount = calls.size();
        callCount > 0 && budget > 0 && !calls.isEmpty();
        callCount--) {
      Call<?> call = calls.iterator().next();
      calls.remove(call);
      calls.add(call);
      budget -=
          isUnresponsive || needsOwnerCheck(call.createdNanos)
              ? rerouteCall(call, isUnresponsive)
              : 1;
    }
  }

  /** Returns the number of operations that it checked, or 0 if it rerouted any. */
  private int rerouteCall(Call<?> call, boolean isServerUnresponsive) {
    if (isServerUnresponsive) {
      context.directory.demoteServer(call.server.withShardIndex(0));
    }
    boolean hasRerouted = false;
    for (Operation operation : call.operations) {
      if (!call.holds(operation)) {
        continue;
      }
      if (router.locator.hasOtherOwner(operation, call.server)) {
        operation.call = null;
        operation.isAmbiguous |= call.isSent;
        operation.retryCause = REROUTE_CAUSE;
        router.route(operation);
        hasRerouted = true;
      } else if (isServerUnresponsive && !operation.expectsSlowResponse()) {
        router.locator.refreshLocation(operation);
      }
    }
    return hasRerouted ? 0 : call.operations.size();
  }

  /** Drops the finished, rerouted and abandoned operations, and returns whether any remain. */
  private <O extends Operation> boolean retainLiveOperations(Call<O> call) {
    long nowNanos = context.loop.getMonotonicNanos();
    var liveOperations = new ArrayList<O>(call.operations.size());
    for (O operation : call.operations) {
      if (call.holds(operation) && !router.failIfAbandoned(operation, nowNanos)) {
        liveOperations.add(operation);
      }
    }
    if (liveOperations.isEmpty()) {
      return false;
    }
    call.operations = liveOperations;
    return true;
  }

  private void shedCall(ServerCalls serverCalls, Call<?> call) {
    queuedCallCount--;
    call.operations.stream().filter(call::holds).forEach(router::failAsExpired);
    removeCall(serverCalls, call);
  }

  private void finishCall(ServerCalls serverCalls, SendQueue queue, Call<?> call, long sentNanos) {
    if (call.isWrite) {
      serverCalls.lastWriteLatencyNanos = context.timing.getElapsedNanos(sentNanos);
      if (call.sizeBytes < DataMethods.LARGE_WRITE_BYTES && call.overloadDelay == null) {
        serverCalls.lastSmallWriteLatencyNanos = serverCalls.lastWriteLatencyNanos;
      }
    }
    if (call.overloadDelay == null) {
      queue.window.recordLatency(call, context.timing.getElapsedNanos(sentNanos));
      releaseCall(serverCalls, queue, call);
    } else {
      // Rejections are fast, so a window limits their rate only if they occupy it for a while.
      queue.window.recordRejection(call.sizeBytes);
      context.loop.schedule(call.overloadDelay, () -> releaseCall(serverCalls, queue, call));
    }
  }

  private void releaseCall(ServerCalls serverCalls, SendQueue queue, Call<?> call) {
    removeCall(serverCalls, call);
    queue.releaseCall(call);
  }

  private boolean needsOwnerCheck(long sinceNanos) {
    return context.timing.getElapsedNanos(sinceNanos) >= OWNER_CHECK_DELAY_NANOS;
  }

  private boolean hasStalled(long sinceNanos) {
    return context.timing.getElapsedNanos(sinceNanos) >= RetryTiming.STALL_THRESHOLD_NANOS;
  }

  private void removeCall(ServerCalls serverCalls, Call<?> call) {
    if (call.isWrite) {
      serverCalls.writeCallCount--;
    }
    if (serverCalls.calls.remove(call)
        && serverCalls.calls.isEmpty()
        && !serverCalls.hasReducedWindow()) {
      callsByServer.remove(call.server);
    }
  }
}
