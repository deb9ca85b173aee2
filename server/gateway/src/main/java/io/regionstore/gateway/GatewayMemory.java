package io.regionstore.gateway;

/**
 * The memory pools of a gateway, as fractions of its heap. Reads and writes, and small and large
 * messages, have separate pools, so that a backlog of one kind does not block the others.
 *
 * <p>Messages in transit are in direct memory, whose default limit is the size of the heap.
 */
final class GatewayMemory {
  /** The fixed cost of each write call, and the start of its unparsed request. */
  final MemoryPool writeCalls;

  /** The same for all other calls. */
  final MemoryPool readCalls;

  /** The rest of the unparsed requests. */
  final MemoryPool largeRequests;

  final MemoryPool parsedWrites;
  final MemoryPool parsedReads;

  // Prefetching uses at most half of a pool of pages, so any one page fits in the other half.
  final MemoryPool smallPages;
  final MemoryPool largePages;

  /** The pages of connections that hold few others, while the pool for their size is full. */
  final MemoryPool sparePages;

  final MemoryPool unsentResponses;

  /** Bounds the operations in the shards' clients, which may outlive their cancelled calls. */
  final long maxPendingBytes;

  GatewayMemory(long heapBytes) {
    writeCalls = new MemoryPool("write calls", heapBytes / 32, heapBytes / 32);
    readCalls = new MemoryPool("read and administrative calls", heapBytes / 12, heapBytes / 12);
    largeRequests = new MemoryPool("large requests", heapBytes / 6, heapBytes / 12);
    parsedWrites = new MemoryPool("parsed writes", heapBytes / 5, heapBytes / 7);
    parsedReads = new MemoryPool("parsed reads", heapBytes / 16, heapBytes / 24);
    smallPages = new MemoryPool("small pages", heapBytes / 32, heapBytes / 64);
    largePages = new MemoryPool("large pages", heapBytes / 5, heapBytes / 10);
    sparePages = new MemoryPool("spare pages", heapBytes / 32, Long.MAX_VALUE);
    unsentResponses = new MemoryPool("unsent responses", heapBytes / 3, heapBytes / 6);
    maxPendingBytes = heapBytes / 5;
  }

  /** Also returns true if a pool that has no queue is about to reject reads. */
  boolean hasWaitingReads() {
    return isNearlyExhausted()
        || largePages.hasWaiters()
        || smallPages.hasWaiters()
        || parsedReads.hasWaiters();
  }

  /** Covers the pools that a call uses until its caller has read its status. */
  boolean isNearlyExhausted() {
    // One call takes at most half of a pool, so it never causes this alone.
    return readCalls.getUsedFraction() > 0.75 || unsentResponses.getUsedFraction() > 0.75;
  }
}
