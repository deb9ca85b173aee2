package io.regionstore.region.core;

import io.regionstore.fileservice.FileService;
import io.regionstore.metadata.ClusterView;
import io.regionstore.protocol.MemtableUsage;

/**
 * A host's share of the disk space that recovery can use. A replay may have to spill every
 * unflushed row, and its files are no larger than what its memtable counts as unflushed. So while
 * the memtables of all hosts fit that space, the regions of any host can reopen on any other.
 */
public record SpillSpace(FileService fileService, ClusterView cluster) {
  /** Returns the memtable size that all hosts can have at once. */
  public long getEqualShareBytes() {
    return fileService.getSpillCapacityBytes() / getServerCount();
  }

  /**
   * Returns the last reported memtable size, plus an equal part of the space that none uses. A
   * deficit counts in full, because this host's own flushes since that report may have caused it.
   */
  long getMaxMemtableBytes() {
    MemtableUsage usage = cluster.getMemtableUsage();
    long unusedBytes = fileService.getSpillCapacityBytes() - usage.getTotalBytes();
    return usage.getOwnBytes() + Math.min(unusedBytes, unusedBytes / getServerCount());
  }

  /** Returns the space that neither the other hosts' memtables nor {@code ownBytes} need. */
  long getUnusedBytes(long ownBytes) {
    MemtableUsage usage = cluster.getMemtableUsage();
    return fileService.getSpillCapacityBytes()
        - (Math.max(0, usage.getTotalBytes() - usage.getOwnBytes()) + ownBytes);
  }

  /** Returns whether files of {@code byteCount} may fit as spills, but not as other store files. */
  public boolean acceptsOnlyAsSpill(long byteCount) {
    return fileService.lacksStoreFileSpace()
        && byteCount
            <= Math.max(fileService.getSpillCapacityBytes(), FileService.MAX_SMALL_SPILL_BYTES);
  }

  private int getServerCount() {
    return Math.max(1, cluster.getMemtableUsage().getServerCount());
  }
}
