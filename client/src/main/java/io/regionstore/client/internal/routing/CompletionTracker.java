package io.regionstore.client.internal.routing;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Finds a range of this client's operation ids that are <b>completed</b>: the operation has
 * finished, and each of its attempts got a response. No server can see such an id again, so none
 * needs its deduplication record.
 *
 * <p>Ids are counted in short periods. The range grows by whole periods, stops before one with an
 * unfinished operation, and starts again after one with an attempt that got no response.
 */
final class CompletionTracker {
  private static final long PERIOD_NANOS = Duration.ofMillis(100).toNanos();

  /** The ids of one client id from {@code firstTimeNanos} through {@code lastTimeNanos}. */
  record Range(long clientId, long firstTimeNanos, long lastTimeNanos) {}

  /** Consecutive ids. */
  static final class Period {
    private final long clientId;
    private final long firstTimeNanos;
    private long lastTimeNanos;
    private int unfinishedCount;
    private boolean hasAttemptWithoutResponse;

    private Period(long clientId, long firstTimeNanos) {
      this.clientId = clientId;
      this.firstTimeNanos = firstTimeNanos;
    }

    /** Records that no further attempt will use one of the ids. */
    void retireId(boolean hasAttemptWithoutResponse) {
      unfinishedCount--;
      this.hasAttemptWithoutResponse |= hasAttemptWithoutResponse;
    }
  }

  /** The periods after {@link #completedRange}. The operations' timeout bounds their number. */
  private final Deque<Period> periods = new ArrayDeque<>();

  private @Nullable Range completedRange;

  /** Counts a new id as unfinished. The times of one {@code clientId} ascend. */
  Period addId(long clientId, long timeNanos) {
    Period period = periods.peekLast();
    if (period == null
        || period.clientId != clientId
        || timeNanos - period.firstTimeNanos >= PERIOD_NANOS) {
      advanceCompletedRange();
      period = new Period(clientId, timeNanos);
      periods.add(period);
    }
    period.lastTimeNanos = timeNanos;
    period.unfinishedCount++;
    return period;
  }

  @Nullable Range getCompletedRange() {
    return completedRange;
  }

  private void advanceCompletedRange() {
    while (!periods.isEmpty() && periods.getFirst().unfinishedCount == 0) {
      Period period = periods.removeFirst();
      long firstTimeNanos =
          completedRange != null && completedRange.clientId() == period.clientId
              ? completedRange.firstTimeNanos()
              : period.firstTimeNanos;
      completedRange =
          period.hasAttemptWithoutResponse
              ? null
              : new Range(period.clientId, firstTimeNanos, period.lastTimeNanos);
    }
  }
}
