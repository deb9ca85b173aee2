package io.regionstore.storage;

/**
 * The times of a flush or compaction.
 *
 * @param readMicros the time at which reads apply age limits
 * @param erasureMicros the time at which age limits erase cells, at most {@code readMicros}
 * @param uptimeMicros the clock of operation ids, by which deduplication records expire
 */
public record StorageTimes(long readMicros, long erasureMicros, long uptimeMicros) {}
