package io.regionstore.coordination;

import io.regionstore.coordination.StoreMessages.FindLeaderResponse;
import io.regionstore.coordination.StoreMessages.OperationResult;
import io.regionstore.coordination.StoreMessages.StoreOperation;
import io.regionstore.coordination.StoreMessages.StoreRequest;
import io.regionstore.coordination.StoreMessages.StoreResponse;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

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
  private final OperationBatcher reads;
  private final OperationBatcher writes;
  private long lastCallId;
  private int unresponsiveCheckCount;
  private boolean hasFailed;

  LeaderRoute(
      Executor loop,
      Transport transport,
      Address member,
      FindLeaderResponse leader,
      Duration callTimeout) {
    reads = new OperationBatcher(loop, batch -> sendRequest(StoreMethods.READ_RECORDS, batch));
    writes = new OperationBatcher(loop, batch -> sendRequest(StoreMethods.WRITE_RECORDS, batch));
    this.transport = transport;
    this.member = member;
    this.leader = leader;
    this.callTimeout = callTimeout;
  }

  /** Fails with {@code INVALID_ARGUMENT}, {@code UNAVAILABLE} or {@code OUTCOME_UNKNOWN}. */
  CompletableFuture<OperationResult> sendOperation(StoreOperation operation) {
    return (StoreMethods.isWrite(operation) ? writes : reads)
        .submitOperation(operation)
        .thenApply(
            result -> {
              if (result.getErrorCode() != 0) {
                throw convertFailure(
                    new StoreException(
                        ErrorCode.fromNumber(result.getErrorCode()), result.getErrorMessage()));
              }
              return result;
            });
  }

  private CompletableFuture<StoreResponse> sendRequest(
      RpcMethod<StoreRequest, StoreResponse> method, List<StoreOperation> operations) {
    var result = new CompletableFuture<StoreResponse>();
    long callId = ++lastCallId;
    pendingCalls.put(callId, result);
    StoreRequest request =
        StoreRequest.newBuilder()
            .setIdentity(leader.getIdentity())
            .setAllowsRelay(leader.getIsRelayed())
            .addAllOperations(operations)
            .build();
    Futures.handleOutcome(
        transport.call(CoordinatorSettings.getRpcAddress(member), method, request, callTimeout),
        response -> {
          pendingCalls.remove(callId);
          unresponsiveCheckCount = 0;
          result.complete(response);
        },
        failure -> {
          pendingCalls.remove(callId);
          result.completeExceptionally(convertFailure(failure));
        });
    return result;
  }

  /** Also makes the next call search for the leader. */
  private StoreException convertFailure(Throwable failure) {
    hasFailed = true;
    return new StoreException(convertErrorCode(failure), describeFailure(member, failure));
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
      case INVALID_ARGUMENT -> ErrorCode.INVALID_ARGUMENT;
      default -> ErrorCode.OUTCOME_UNKNOWN;
    };
  }
}
