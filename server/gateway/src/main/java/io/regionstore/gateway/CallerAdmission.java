package io.regionstore.gateway;

import io.regionstore.rpc.CallerIdentity;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the requests of clients without any right out of the gateway's memory. It grants nothing,
 * since the servers check every call.
 *
 * <p>A call is denied only by a check that has started after it, so a grant applies at once. An
 * admitted client is checked again in the background. One whose first check gets no response is
 * admitted. Confined to the event loop.
 */
final class CallerAdmission {
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RECHECK_INTERVAL = Duration.ofSeconds(5);
  private static final int MAX_CLIENT_COUNT = 10_000;

  private static final class ClientState {
    boolean isAdmitted;
    boolean isChecking;
    long checkStartNanos;
    boolean wasDenied;

    /** Shared by the calls that wait for the next check. */
    @Nullable CompletableFuture<Void> nextResult;
  }

  private final EventLoop loop;
  private final BiFunction<CallerIdentity, Duration, CompletableFuture<Void>> rightCheck;
  private final Map<CallerIdentity, ClientState> statesByIdentity = new HashMap<>();

  /** {@code rightCheck} fails with {@code PERMISSION_DENIED} for a client without any right. */
  CallerAdmission(
      EventLoop loop, BiFunction<CallerIdentity, Duration, CompletableFuture<Void>> rightCheck) {
    this.loop = loop;
    this.rightCheck = rightCheck;
  }

  /** Completes once the gateway may read the request of a new call. */
  CompletableFuture<Void> admitCaller(CallerIdentity identity) {
    if (identity.equals(CallerIdentity.SELF)) {
      return Futures.completedVoid();
    }
    if (statesByIdentity.size() > MAX_CLIENT_COUNT) {
      statesByIdentity.clear();
    }
    ClientState state = statesByIdentity.computeIfAbsent(identity, _ -> new ClientState());
    if (!state.isAdmitted && state.nextResult == null) {
      state.nextResult = new CompletableFuture<>();
    }
    CompletableFuture<Void> result = state.nextResult;
    if (!state.isChecking
        && (result != null
            || loop.getMonotonicNanos() - state.checkStartNanos >= RECHECK_INTERVAL.toNanos())) {
      startCheck(identity, state);
    }
    return result == null ? Futures.completedVoid() : result;
  }

  private void startCheck(CallerIdentity identity, ClientState state) {
    CompletableFuture<Void> result = state.nextResult;
    state.nextResult = null;
    state.isChecking = true;
    state.checkStartNanos = loop.getMonotonicNanos();
    Futures.handleOutcome(
        rightCheck.apply(identity, CHECK_TIMEOUT),
        (_, failure) -> {
          ErrorCode code = failure == null ? null : StoreException.getCode(failure);
          boolean isDenied =
              code == ErrorCode.PERMISSION_DENIED || code == ErrorCode.UNAUTHENTICATED;
          // A check without a response does not overrule a denial.
          state.wasDenied = isDenied || (state.wasDenied && failure != null);
          state.isAdmitted = !state.wasDenied;
          state.isChecking = false;
          boolean isAdmitted = state.isAdmitted;
          if (state.nextResult != null) {
            startCheck(identity, state);
          }
          if (result != null && !isAdmitted && failure != null) {
            result.completeExceptionally(failure);
          } else if (result != null) {
            result.complete(null);
          }
        });
  }
}
