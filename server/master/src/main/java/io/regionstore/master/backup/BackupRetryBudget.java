package io.regionstore.master.backup;

import io.regionstore.backup.BackupFailures;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Allows a job's retries until it has had failures in ten separate minutes without advancing. So
 * the many failures of one crash count once, however long their repetition takes.
 */
final class BackupRetryBudget {
  private static final int MAX_FAILED_PERIOD_COUNT = 10;
  private static final Duration PERIOD = Duration.ofMinutes(1);

  /** A wrong endpoint should fail a new job while its user waits. */
  private static final Duration FIRST_CONTACT_TIMEOUT = Duration.ofSeconds(15);

  private final EventLoop loop;
  private final long startNanos;
  private boolean hasResponse;
  private boolean hasReachedStorage;
  private long maxCompletedBytes;
  private int failedPeriodCount;
  private long periodStartNanos;
  private @Nullable Throwable lastFailure;

  BackupRetryBudget(EventLoop loop) {
    this.loop = loop;
    startNanos = loop.getMonotonicNanos();
  }

  boolean hasResponse() {
    return hasResponse || hasReachedStorage;
  }

  /** The endpoint is right, but the credential may still lack a right that the job needs. */
  void recordResponse() {
    hasResponse = true;
  }

  void recordStorageContact() {
    hasReachedStorage = true;
  }

  void recordProgress(long completedBytes) {
    hasReachedStorage = true;
    if (completedBytes > maxCompletedBytes) {
      maxCompletedBytes = completedBytes;
      failedPeriodCount = 0;
      lastFailure = null;
    }
  }

  /** Records {@code failure} if it is retryable. */
  boolean allowsRetry(Throwable failure) {
    if (!isRetryable(failure)) {
      return false;
    }
    lastFailure = failure;
    long nowNanos = loop.getMonotonicNanos();
    if (failedPeriodCount == 0 || nowNanos - periodStartNanos >= PERIOD.toNanos()) {
      failedPeriodCount++;
      periodStartNanos = nowNanos;
    }
    return failedPeriodCount <= MAX_FAILED_PERIOD_COUNT
        && (hasResponse() || nowNanos - startNanos < FIRST_CONTACT_TIMEOUT.toNanos());
  }

  /** Returns the last retryable failure since the job last advanced. */
  Optional<Throwable> findLastFailure() {
    return Optional.ofNullable(lastFailure);
  }

  /**
   * After the storage has accepted a request of the job, {@code PERMISSION_DENIED} can come from a
   * key rotation in progress, or from the credential of a single server.
   */
  private boolean isRetryable(Throwable failure) {
    return BackupFailures.isRetryable(failure)
        || (hasReachedStorage && StoreException.getCode(failure) == ErrorCode.PERMISSION_DENIED);
  }
}
