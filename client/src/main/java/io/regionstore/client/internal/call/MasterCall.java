package io.regionstore.client.internal.call;

import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.Failures;
import io.regionstore.client.internal.core.RetryTiming;
import io.regionstore.client.internal.routing.ClientContext;
import io.regionstore.protocol.ClusterInfo;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One administrative request, repeated until the active master responds to it.
 *
 * <p>It keeps asking random servers for the master, also while an attempt is outstanding, and sends
 * to any master that has no outstanding attempt. So it follows a failover from an unresponsive
 * master, and never repeats a request to one that is only slow. The master makes repeats harmless.
 */
public final class MasterCall<Q, R> implements AdminCall<R> {
  /** What a request does, which decides its timeout and the class of its failure. */
  public enum Kind {
    READ(false, false),
    LONG_READ(false, true),
    WRITE(true, false),
    LONG_WRITE(true, true);

    private final boolean isWrite;
    private final boolean isLong;

    Kind(boolean isWrite, boolean isLong) {
      this.isWrite = isWrite;
      this.isLong = isLong;
    }
  }

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  private final CompletableFuture<R> result = new CompletableFuture<>();

  private final ClientContext context;
  private final CallerScope scope;
  private final Kind kind;
  private final RpcMethod<Q, R> method;
  private final Q request;
  private final long startNanos;
  private final Set<String> awaitedMasters = new LinkedHashSet<>();
  private EventLoop.ScheduledTask deadlineTimer = () -> {};
  private EventLoop.ScheduledTask pollTimer = () -> {};
  private long deadlineNanos;
  private boolean isAmbiguous;
  private String retryCause;

  /** When the present series of attempts at {@link #failingMaster} began to fail. */
  private @Nullable Long unavailableSinceNanos;

  private String failingMaster = "";
  private boolean isProbing;

  /** How long the metadata log had been stalled at the last probe of a long request's master. */
  private Duration metadataStall = Duration.ZERO;

  public MasterCall(
      ClientContext context, CallerScope scope, Kind kind, RpcMethod<Q, R> method, Q request) {
    this.context = context;
    this.scope = scope;
    this.kind = kind;
    this.method = method.withCaller(scope.identity());
    this.request = request;
    this.startNanos = context.loop.getMonotonicNanos();
    this.retryCause = "no active master is known from " + context.directory.listServers();
  }

  @Override
  public CompletableFuture<R> start() {
    setDeadline(computeTimeout(Duration.ZERO));
    pollMaster();
    return result;
  }

  @Override
  public void fail(ErrorCode code, String message) {
    deadlineTimer.cancel();
    boolean mayHaveTakenEffect = kind.isWrite && (isAmbiguous || !awaitedMasters.isEmpty());
    result.completeExceptionally(Failures.createFailure(mayHaveTakenEffect, code, message));
  }

  /** Describes a stall of the metadata log that has used at least half of the operation timeout. */
  Optional<String> findStallCause() {
    return metadataStall.multipliedBy(2).compareTo(context.options.operationTimeout()) < 0
        ? Optional.empty()
        : Optional.of(
            "the metadata log has had no write quorum for at least %d ms"
                .formatted(metadataStall.toMillis()));
  }

  /** Returns the rest of an operation timeout that began {@code elapsed} ago. */
  private Duration computeTimeout(Duration elapsed) {
    Duration timeout = context.options.operationTimeout().minus(elapsed);
    return kind.isLong ? Collections.min(List.of(timeout, getRemainingAdminTimeout())) : timeout;
  }

  private void setDeadline(Duration timeout) {
    deadlineTimer.cancel();
    deadlineNanos = context.loop.getMonotonicNanos() + timeout.toNanos();
    deadlineTimer = context.loop.schedule(timeout, this::failWithTimeout);
  }

  private Duration getRemainingAdminTimeout() {
    return context.options.adminTimeout().minusNanos(context.timing.getElapsedNanos(startNanos));
  }

  private void failWithTimeout() {
    fail(
        ErrorCode.UNAVAILABLE,
        "%s timed out after %d ms: %s"
            .formatted(
                method.name(),
                TimeUnit.NANOSECONDS.toMillis(context.timing.getElapsedNanos(startNanos)),
                describeWait()));
  }

  private String describeWait() {
    if (awaitedMasters.isEmpty()) {
      return retryCause;
    }
    return "no response from "
        + awaitedMasters
        + findStallCause().map(cause -> "; " + cause).orElse("")
        + (failingMaster.isEmpty() ? "" : "; " + retryCause);
  }

  private void pollMaster() {
    if (!result.isDone()) {
      Futures.handleOutcome(
          context.directory.fetchClusterInfo(), this::handleClusterInfo, this::handlePollFailure);
    }
  }

  private void handleClusterInfo(ClusterInfo info) {
    String master = info.getMasterAddress();
    if (result.isDone()) {
      return;
    }
    if (awaitedMasters.contains(master)) {
      if (kind.isLong && !isProbing) {
        probeMaster(master);
      }
    } else if (!master.isEmpty()) {
      sendAttempt(master);
    }
    schedulePoll();
  }

  /**
   * A long request's operation timeout counts from its master's last progress. Other servers go on
   * naming a master that is paused, or whose metadata log is stalled.
   */
  private void probeMaster(String master) {
    isProbing = true;
    Futures.handleOutcome(
        context
            .transport
            .call(
                Address.parse(master),
                DataMethods.GET_CLUSTER_INFO,
                Empty.getDefaultInstance(),
                PROBE_TIMEOUT)
            .whenComplete((info, failure) -> isProbing = false),
        info -> extendDeadline(master, info),
        failure -> {});
  }

  private void extendDeadline(String master, ClusterInfo info) {
    if (result.isDone() || !info.getMasterAddress().equals(master)) {
      return;
    }
    metadataStall = Duration.ofMillis(info.getMetadataStallMillis());
    Duration timeout = computeTimeout(metadataStall);
    if (context.loop.getMonotonicNanos() + timeout.toNanos() - deadlineNanos > 0) {
      setDeadline(timeout);
    }
  }

  private void handlePollFailure(Throwable failure) {
    retryCause = Failures.getMessage(failure);
    ErrorCode code = StoreException.getCode(failure);
    if (Failures.isDenial(code)) {
      fail(code, retryCause);
    } else if (context.directory.hasReachedCluster()) {
      schedulePoll();
    } else {
      fail(ErrorCode.UNAVAILABLE, retryCause);
    }
  }

  private void schedulePoll() {
    pollTimer.cancel();
    Duration delay =
        awaitedMasters.isEmpty()
            ? context.timing.drawBackoff(startNanos, RetryTiming.MAX_BACKOFF_NANOS)
            : POLL_INTERVAL;
    pollTimer = context.loop.schedule(delay, this::pollMaster);
  }

  private void sendAttempt(String master) {
    long nowNanos = context.loop.getMonotonicNanos();
    if (failIfAbandoned(scope, nowNanos)) {
      return;
    }
    // After a pause of this process, a response can precede the deadline timer.
    if (nowNanos - deadlineNanos >= 0) {
      failWithTimeout();
      return;
    }
    Duration timeout =
        kind.isLong
            ? getRemainingAdminTimeout()
            : context.timing.getAttemptTimeout(startNanos, deadlineNanos);
    Duration maxExtension =
        context.timing.getMaxExtension(timeout, scope.limitDeadline(deadlineNanos));
    RpcMethod<Q, R> attemptMethod =
        kind.isWrite
            ? RetryTiming.configureWrite(
                method, maxExtension, method.requestCodec().getEncodedBytes(request))
            : method.withMaxExtension(maxExtension);
    CompletableFuture<R> attempt =
        context.transport.call(
            Address.parse(master), attemptMethod, request, scope.limitTimeout(timeout, nowNanos));
    awaitedMasters.add(master);
    metadataStall = Duration.ZERO;
    Futures.handleOutcome(
        attempt,
        response -> {
          deadlineTimer.cancel();
          result.complete(response);
        },
        failure -> handleAttemptFailure(master, failure));
  }

  private void handleAttemptFailure(String master, Throwable failure) {
    ErrorCode code = StoreException.getCode(failure);
    awaitedMasters.remove(master);
    isAmbiguous |= Failures.isAmbiguous(code);
    retryCause = Failures.getMessage(failure);
    if (!Failures.isFailureOfServer(failure)) {
      fail(code, retryCause);
    } else if (measureUnavailableNanos(master, code)
        >= context.options.operationTimeout().toNanos()) {
      failWithTimeout();
    } else {
      schedulePoll();
    }
  }

  /**
   * A master that fails each attempt slowly would otherwise renew a long request's deadline
   * forever.
   */
  private long measureUnavailableNanos(String master, ErrorCode code) {
    if (code != ErrorCode.UNAVAILABLE && code != ErrorCode.OUTCOME_UNKNOWN) {
      unavailableSinceNanos = null;
      return 0;
    }
    if (unavailableSinceNanos == null || !master.equals(failingMaster)) {
      failingMaster = master;
      unavailableSinceNanos = context.loop.getMonotonicNanos();
    }
    return context.timing.getElapsedNanos(unavailableSinceNanos);
  }
}
