package io.regionstore.region.core;

import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.protocol.GrowthRestrictions;

/** Why a host rejects work with {@code OVERLOADED}. The lowercase name is a metric's label. */
public enum OverloadCause {
  DEADLINE("the request's timeout expired before its execution"),
  QUEUE_DELAY("the request queue is too slow"),
  QUEUE_FULL("the request queue is full"),
  PENDING_WRITES("too many writes are waiting for blocks or for the log"),
  PENDING_READS("too many reads are waiting for the log"),
  BLOCKED_REQUESTS("too many requests are waiting for blocks of store files"),
  LARGE_ROWS("too many requests are waiting for the memory for large rows"),
  LOG_DELAY("the log is too slow for the request's timeout"),
  LOG_BACKLOG("the file servers are not keeping up with the log"),
  DISK_FULL(
      "the file servers' disks are full; see file-server.reserved-space, and 'regionstore check' for undo snapshots that 'snapshot drop' would free"),
  MEMTABLE_MEMORY("the memtables exceed region.memtable-memory"),
  LOG_SIZE("flushes are not keeping up with region.log-max-size"),
  FILE_COUNT("the region has more than region.max-file-count files"),
  RECORD_SIZE("the region's file references are too large, and await a compaction"),
  METADATA_SIZE(GrowthRestrictions.describeRestriction(GrowthRestriction.NO_WRITES));

  private final String message;

  OverloadCause(String message) {
    this.message = message;
  }

  public String getMessage() {
    return message;
  }
}
