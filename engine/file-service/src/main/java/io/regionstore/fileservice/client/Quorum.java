package io.regionstore.fileservice.client;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Counts the outcomes of calls to several replicas. */
final class Quorum {
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private final List<String> failureMessages = new ArrayList<>();
  private final int toleratedFailureCount;
  private final String description;
  private int missingCount;

  private Quorum(int toleratedFailureCount, int requiredCount, String description) {
    this.toleratedFailureCount = toleratedFailureCount;
    this.missingCount = requiredCount;
    this.description = description;
  }

  /**
   * Completes once {@code requiredCount} of {@code calls} have succeeded. Fails with {@code
   * UNAVAILABLE} and the calls' messages once that is impossible.
   */
  static CompletableFuture<Void> awaitQuorum(
      List<? extends CompletableFuture<?>> calls, int requiredCount, String description) {
    var quorum = new Quorum(calls.size() - requiredCount, requiredCount, description);
    quorum.checkCompletion();
    calls.forEach(
        call -> Futures.handleOutcome(call, (value, failure) -> quorum.addOutcome(failure)));
    return quorum.result;
  }

  private void addOutcome(@Nullable Throwable failure) {
    if (failure == null) {
      missingCount--;
    } else {
      failureMessages.add(String.valueOf(failure.getMessage()));
    }
    checkCompletion();
  }

  private void checkCompletion() {
    if (missingCount <= 0) {
      result.complete(null);
    } else if (failureMessages.size() > toleratedFailureCount) {
      result.completeExceptionally(
          new StoreException(
              ErrorCode.UNAVAILABLE,
              "%s failed on too many file servers: %s".formatted(description, failureMessages)));
    }
  }
}
