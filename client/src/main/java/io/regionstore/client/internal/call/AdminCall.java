package io.regionstore.client.internal.call;

import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.runtime.ErrorCode;
import java.util.concurrent.CompletableFuture;

/** One administrative request with its retries. */
public interface AdminCall<R> {
  /** Sends the first attempt, and returns the final outcome. */
  CompletableFuture<R> start();

  /** Ends the call with a failure, unless it has ended. */
  void fail(ErrorCode code, String message);

  /**
   * Fails the call if its caller no longer waits at {@code nowNanos}, and returns whether it did.
   */
  default boolean failIfAbandoned(CallerScope scope, long nowNanos) {
    String reason = scope.findEndReason(nowNanos);
    if (reason != null) {
      fail(ErrorCode.UNAVAILABLE, reason);
    }
    return reason != null;
  }
}
