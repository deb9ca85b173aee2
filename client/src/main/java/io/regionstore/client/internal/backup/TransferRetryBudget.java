package io.regionstore.client.internal.backup;

import io.regionstore.client.internal.core.Failures;
import io.regionstore.client.internal.routing.ClientContext;
import io.regionstore.runtime.ErrorReason;
import io.regionstore.runtime.StoreException;

/**
 * Allows the retries of one transfer until a single outage has lasted for the operation timeout.
 */
final class TransferRetryBudget {
  /** An attempt may take the whole timeout to fail. */
  private static final int MIN_ATTEMPT_COUNT = 3;

  /** Bounds a transfer that starts again and again, and fails at the same offset. */
  private static final int MAX_OUTAGES_WITHOUT_ADVANCE = 10;

  private final ClientContext context;
  private int failureCount;
  private long firstFailureNanos;
  private long lastFailureNanos;
  private long maxAcknowledgedBytes;
  private int outageCount;

  TransferRetryBudget(ClientContext context) {
    this.context = context;
  }

  /** Ends an outage: a server has accepted the first {@code acknowledgedBytes} of an attempt. */
  void recordProgress(long acknowledgedBytes) {
    if (acknowledgedBytes > maxAcknowledgedBytes) {
      maxAcknowledgedBytes = acknowledgedBytes;
      outageCount = 0;
    }
    if (outageCount <= MAX_OUTAGES_WITHOUT_ADVANCE) {
      failureCount = 0;
    }
  }

  boolean allowsRetry(Throwable failure) {
    long previousFailureNanos = lastFailureNanos;
    lastFailureNanos = context.loop.getMonotonicNanos();
    if (StoreException.hasReason(failure, ErrorReason.UPLOAD_LIMIT)) {
      // Other uploads advance or expire, so the wait for them is no part of an outage.
      firstFailureNanos += lastFailureNanos - previousFailureNanos;
      return !context.isClosed();
    }

    if (failureCount++ == 0) {
      firstFailureNanos = lastFailureNanos;
      outageCount++;
    }
    return Failures.isFailureOfServer(failure)
        && !context.isClosed()
        && (failureCount < MIN_ATTEMPT_COUNT
            || context.timing.getElapsedNanos(firstFailureNanos)
                < context.options.operationTimeout().toNanos());
  }
}
