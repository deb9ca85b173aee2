package io.regionstore.protocol;

import java.util.List;

/**
 * What a flush or compaction wrote.
 *
 * @param files durable files with disjoint bounds, in key order; none if no data remains
 * @param discardedOperationTimeNanos the newest time among the deduplication records left out, or 0
 */
public record JobOutput(List<FileReference> files, long discardedOperationTimeNanos) {}
