package io.regionstore.storage.cache;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Decoded blocks within a byte budget, evicted by the CLOCK algorithm. It is deterministic, and
 * confined to the event loop. An entry is its own hash table node, which saves two CPU cache misses
 * in each lookup.
 */
public final class DecodedBlockCache {
  private static final int ENTRY_OVERHEAD_BYTES = 128;
  private static final int CAPACITY_BYTES_PER_BUCKET = 2 << 10;

  private final long capacityBytes;
  private final @Nullable Entry[] buckets;
  private final ArrayDeque<Entry> evictionQueue = new ArrayDeque<>();
  private long sizeBytes;

  /** A logical clock, which counts the blocks that long scans have decoded. */
  private long scanTick;

  DecodedBlockCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    this.buckets = new Entry[Math.toIntExact(1 + capacityBytes / CAPACITY_BYTES_PER_BUCKET)];
  }

  /** Returns a block, or null. A block that {@code countsAsUse} survives the next pass. */
  @Nullable Cacheable findBlock(long fileId, long offset, boolean countsAsUse) {
    Entry entry = findEntry(fileId, offset);
    return entry == null ? null : entry.getBlock(countsAsUse);
  }

  @Nullable Entry findEntry(long fileId, long offset) {
    Entry entry = buckets[getBucketIndex(fileId, offset)];
    while (entry != null && (entry.offset != offset || entry.fileId != fileId)) {
      entry = entry.next;
    }
    return entry;
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  boolean hasFreeSpace(Cacheable block) {
    return sizeBytes + getEntryBytes(block) <= capacityBytes;
  }

  void addBlock(BlockId id, Cacheable block) {
    if (getEntryBytes(block) > capacityBytes
        || findBlock(id.fileId(), id.offset(), /* countsAsUse= */ false) != null) {
      return;
    }
    while (!hasFreeSpace(block)) {
      evictOrRequeueEntry();
    }
    int bucketIndex = getBucketIndex(id.fileId(), id.offset());
    var entry = new Entry(id, block, buckets[bucketIndex]);
    buckets[bucketIndex] = entry;
    evictionQueue.add(entry);
    sizeBytes += getEntryBytes(block);
  }

  long advanceScanTick() {
    return ++scanTick;
  }

  /**
   * Makes space for {@code block} by evicting entries that have had no lookup since {@code tick}.
   * Returns false at the first other entry, which the next call passes over.
   */
  boolean tryEvictIdleEntries(Cacheable block, long tick) {
    while (!hasFreeSpace(block) && !evictionQueue.isEmpty()) {
      Entry entry = evictionQueue.remove();
      if (entry.lookupTick >= tick) {
        evictionQueue.add(entry);
        break;
      }
      evictEntry(entry);
    }
    return hasFreeSpace(block);
  }

  void evictAll() {
    while (!evictionQueue.isEmpty()) {
      evictOrRequeueEntry();
    }
  }

  private void evictOrRequeueEntry() {
    Entry entry = evictionQueue.remove();
    if (entry.isUsed) {
      entry.isUsed = false;
      evictionQueue.add(entry);
    } else {
      evictEntry(entry);
    }
  }

  private void evictEntry(Entry entry) {
    sizeBytes -= entry.sizeBytes;
    int bucketIndex = getBucketIndex(entry.fileId, entry.offset);
    if (buckets[bucketIndex] == entry) {
      buckets[bucketIndex] = entry.next;
    }
    for (Entry other = buckets[bucketIndex]; other != null; other = other.next) {
      if (other.next == entry) {
        other.next = entry.next;
      }
    }
    entry.block = null;
    entry.next = null;
  }

  private int getBucketIndex(long fileId, long offset) {
    return (int) Math.unsignedMultiplyHigh(BlockId.computeHash(fileId, offset), buckets.length);
  }

  public static long getEntryBytes(Cacheable block) {
    return block.getSizeBytes() + ENTRY_OVERHEAD_BYTES;
  }

  /** A cached block. A reference to the entry needs no lookup, and does not prevent eviction. */
  public final class Entry {
    private final long fileId;
    private final long offset;
    private final long sizeBytes;
    private @Nullable Cacheable block;
    private @Nullable Entry next;
    private boolean isUsed;
    private long lookupTick = scanTick;

    private Entry(BlockId id, Cacheable block, @Nullable Entry next) {
      this.fileId = id.fileId();
      this.offset = id.offset();
      this.block = block;
      this.sizeBytes = getEntryBytes(block);
      this.next = next;
    }

    public boolean isEvicted() {
      return block == null;
    }

    /** Returns null after the eviction. */
    public @Nullable Cacheable getBlock(boolean countsAsUse) {
      isUsed |= countsAsUse;
      lookupTick = scanTick;
      return block;
    }
  }
}
