package io.regionstore.storage;

/**
 * The timestamps of a region that only its present owner has assigned. The owner's monotonic clock
 * has measured the age of their cells, so no step of cluster time can have expired them.
 *
 * @param maxOtherTimestampMicros no explicit timestamp, and none of an earlier owner, is higher
 * @param timeMicros the time at which age limits may erase the cells with higher timestamps
 */
public record AssignedTimestamps(long maxOtherTimestampMicros, long timeMicros) {
  public static final AssignedTimestamps NONE = new AssignedTimestamps(Long.MAX_VALUE, 0);
}
