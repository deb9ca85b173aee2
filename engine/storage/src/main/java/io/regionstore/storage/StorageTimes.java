package io.regionstore.storage;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The times of a flush or compaction.
 *
 * @param readMicros the time at which reads apply age limits
 * @param erasureMicros the time at which age limits erase cells, at most {@code readMicros}
 * @param uptimeMicros the clock of operation ids, by which deduplication records expire
 */
public record StorageTimes(long readMicros, long erasureMicros, long uptimeMicros) {

  /** Returns the operation time below which deduplication records may be discarded. */
  long getMinOperationTimeNanos(Duration deduplicationRetention) {
    return TimeUnit.MICROSECONDS.toNanos(uptimeMicros) - deduplicationRetention.toNanos();
  }
}
