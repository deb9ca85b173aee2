package io.regionstore.coordination;

import io.regionstore.coordination.StoreMessages.FindLeaderResponse;
import io.regionstore.coordination.StoreMessages.StoreRequest;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.ServerProtocol;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The member through which a process reaches the leader of one epoch, and the calls that are
 * pending there. Confined to the event loop.
 */
final class LeaderRoute {
  /** Two checks span at least one whole interval, and a pause of this process adds at most one. */
  private static final int MIN_STALLED_CHECKS = 2;

  private final Transport transport;
  private final Address member;
  private final FindLeaderResponse leader;
  private final Duration callTimeout;
  private final Map<Long, CompletableFuture<?>> pendingCalls = new LinkedHashMap<>();
  private long lastCallId;
  private int unresponsiveCheckCount;
  private boolean hasFailed;

  LeaderRoute(
      Transport transport, Address member, FindLeaderResponse leader, Duration callTimeout) {
    this.transport = transport;
    this.member = member;
    this.leader = leader;
    this.callTimeout = callTimeout;
  }

  /** Fails with {@code INVALID_ARGUMENT}, {@code UNAVAILABLE} or {@code OUTCOME_UNKNOWN}. */
  <R> CompletableFuture<R> sendRequest(
      RpcMethod<StoreRequest, R> method, StoreRequest.Builder request) {
    var result = new CompletableFuture<R>();
    long callId = ++lastCallId;
    pendingCalls.put(callId, result);
    request.setIdentity(leader.getIdentity()).setAllowsRelay(leader.getIsRelayed());
    Futures.handleOutcome(
        transport.call(
            CoordinatorSettings.getRpcAddress(member), method, request.build(), callTimeout),
        response -> {
          pendingCalls.remove(callId);
          unresponsiveCheckCount = 0;
          result.complete(response);
        },
        failure -> {
          pendingCalls.remove(callId);
          hasFailed = true;
          result.completeExceptionally(
              new StoreException(convertErrorCode(failure), describeFailure(member, failure)));
        });
    return result;
  }

  boolean hasTarget(Address otherMember, FindLeaderResponse otherLeader) {
    return member.equals(otherMember) && leader.equals(otherLeader);
  }

  boolean isRelayed() {
    return leader.getIsRelayed();
  }

  boolean hasFailed() {
    return hasFailed;
  }

  boolean hasPendingCalls() {
    return !pendingCalls.isEmpty();
  }

  boolean isStalled() {
    return unresponsiveCheckCount >= MIN_STALLED_CHECKS;
  }

  void countCheck() {
    unresponsiveCheckCount = hasPendingCalls() ? unresponsiveCheckCount + 1 : 0;
  }

  void markResponsive() {
    hasFailed = false;
    unresponsiveCheckCount = 0;
  }

  /** Fails the pending calls, unless their responses are still likely to arrive. */
  void markReplaced(FindLeaderResponse newLeader) {
    if (isStalled() || newLeader.getEpoch() != leader.getEpoch()) {
      var failure =
          new StoreException(
              ErrorCode.OUTCOME_UNKNOWN,
              "coordinator " + member + ": another member responds sooner");
      List.copyOf(pendingCalls.values()).forEach(call -> call.completeExceptionally(failure));
    }
  }

  static String describeFailure(Address member, Throwable failure) {
    return "coordinator " + member + ": " + Futures.unwrap(failure).getMessage();
  }

  private static ErrorCode convertErrorCode(Throwable failure) {
    return switch (StoreException.getCode(failure)) {
      case UNAVAILABLE, CONNECTION_REFUSED, UNAUTHENTICATED, PERMISSION_DENIED ->
          ErrorCode.UNAVAILABLE;
      case INVALID_ARGUMENT ->
          ServerProtocol.isOldCalleeFailure(failure)
              ? ErrorCode.UNAVAILABLE
              : ErrorCode.INVALID_ARGUMENT;
      default -> ErrorCode.OUTCOME_UNKNOWN;
    };
  }
}
