package io.regionstore.storage;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decoded blocks within a byte budget. It is deterministic, and confined to the event loop.
 *
 * <p>A data block starts in the probation queue, and moves to the main queue only if it is used
 * again before it reaches the head. So a long scan evicts little else. The main queue, which
 * indexes and filters enter directly, gives a used block a second pass. A hit only sets a flag.
 */
final class BlockCache {
  private static final int ENTRY_OVERHEAD_BYTES = 160;
  private static final double PROBATION_SHARE = 0.25;

  private final long capacityBytes;
  private final Map<BlockId, Entry> entries = new HashMap<>();
  private final ArrayDeque<Entry> probationQueue = new ArrayDeque<>();
  private final ArrayDeque<Entry> mainQueue = new ArrayDeque<>();
  private long probationBytes;
  private long sizeBytes;

  record BlockId(long fileId, long offset) {}

  BlockCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns a block, or null. A block that {@code countsAsUse} stays in the cache for longer. */
  @Nullable Cacheable findBlock(BlockId id, boolean countsAsUse) {
    Entry entry = entries.get(id);
    if (entry == null) {
      return null;
    }
    entry.isUsed |= countsAsUse;
    return entry.block;
  }

  void addBlock(BlockId id, Cacheable block, boolean isMetadata) {
    var entry = new Entry(id, block);
    if (entry.sizeBytes > capacityBytes || entries.putIfAbsent(id, entry) != null) {
      return;
    }
    while (sizeBytes + entry.sizeBytes > capacityBytes) {
      evictOrPromoteEntry();
    }
    sizeBytes += entry.sizeBytes;
    if (isMetadata) {
      mainQueue.add(entry);
    } else {
      probationQueue.add(entry);
      probationBytes += entry.sizeBytes;
    }
  }

  private void evictOrPromoteEntry() {
    boolean isFromProbation =
        mainQueue.isEmpty() || probationBytes > PROBATION_SHARE * capacityBytes;
    Entry entry = isFromProbation ? probationQueue.remove() : mainQueue.remove();
    if (isFromProbation) {
      probationBytes -= entry.sizeBytes;
    }
    if (entry.isUsed) {
      entry.isUsed = false;
      mainQueue.add(entry);
    } else {
      entries.remove(entry.id);
      sizeBytes -= entry.sizeBytes;
    }
  }

  private static final class Entry {
    final BlockId id;
    final Cacheable block;
    final long sizeBytes;
    boolean isUsed;

    Entry(BlockId id, Cacheable block) {
      this.id = id;
      this.block = block;
      this.sizeBytes = block.getSizeBytes() + ENTRY_OVERHEAD_BYTES;
    }
  }

  /**
   * Returns the offset under which the summary of the store file at {@code startOffset} is cached.
   */
  static long getSummaryOffset(long startOffset) {
    return ~startOffset;
  }
}
