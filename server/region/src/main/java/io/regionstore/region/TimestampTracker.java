package io.regionstore.region;

import io.regionstore.storage.AssignedTimestamps;

/** Derives the {@link AssignedTimestamps} of a region from its writes on this host. */
final class TimestampTracker {
  private static final long NO_OFFSET = Long.MAX_VALUE;

  private long maxOtherTimestampMicros;

  /** The minimum of an assigned timestamp minus the monotonic clock at its assignment. */
  private long minOffsetMicros = NO_OFFSET;

  TimestampTracker(long maxStoredTimestampMicros) {
    maxOtherTimestampMicros = maxStoredTimestampMicros;
  }

  void recordExplicitTimestamp(long timestampMicros) {
    maxOtherTimestampMicros = Math.max(maxOtherTimestampMicros, timestampMicros);
  }

  void recordAssignedTimestamp(long timestampMicros, long monotonicMicros) {
    minOffsetMicros = Math.min(minOffsetMicros, timestampMicros - monotonicMicros);
  }

  /** The result's time is at most {@code clusterTimeMicros}, so it erases no visible cell. */
  AssignedTimestamps computeAssignedTimestamps(long clusterTimeMicros, long monotonicMicros) {
    return minOffsetMicros == NO_OFFSET
        ? AssignedTimestamps.NONE
        : new AssignedTimestamps(
            maxOtherTimestampMicros,
            monotonicMicros + Math.min(minOffsetMicros, clusterTimeMicros - monotonicMicros));
  }
}
