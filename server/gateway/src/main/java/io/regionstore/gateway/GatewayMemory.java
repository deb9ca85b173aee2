package io.regionstore.gateway;

import io.regionstore.runtime.WeightedSemaphore;

/**
 * The memory pools of a gateway, as fractions of its heap. Reads and writes, and small and large
 * messages, have separate pools, so that a backlog of one kind does not block the others.
 *
 * <p>Messages in transit are in direct memory, whose default limit is the size of the heap.
 */
final class GatewayMemory {
  /** The fixed cost of each write call, and the start of its unparsed request. */
  final WeightedSemaphore writeCalls;

  /** The rest of {@link #writeCalls} is spare, for light connections. */
  final long regularWriteCallBytes;

  /**
   * The most {@link ConnectionUsage#writeBytes} of a light connection: an eighth of the spare
   * bytes.
   */
  final long maxLightConnectionBytes;

  /** As {@link #writeCalls}, for all other calls. */
  final WeightedSemaphore readCalls;

  /** The rest of the unparsed requests. */
  final WeightedSemaphore largeRequests;

  final WeightedSemaphore parsedWrites;
  final WeightedSemaphore parsedReads;

  // Prefetching uses at most half of a pool of pages, so any one page fits in the other half.
  final WeightedSemaphore smallPages;
  final WeightedSemaphore largePages;

  /** The pages of connections that hold few others, while the pool for their size is full. */
  final WeightedSemaphore sparePages;

  /**
   * The groups of aggregates. A query may wait for a page while it holds some, but not the reverse.
   */
  final WeightedSemaphore groups;

  /** The groups that {@link #groups} has no space for. */
  final WeightedSemaphore spareGroups;

  final WeightedSemaphore unsentResponses;

  /** Bounds the operations in the shards' clients, which may outlive their cancelled calls. */
  final long maxPendingBytes;

  GatewayMemory(long heapBytes) {
    regularWriteCallBytes = heapBytes / 32;
    writeCalls =
        new WeightedSemaphore(
            "write calls", regularWriteCallBytes + heapBytes / 256, regularWriteCallBytes);
    maxLightConnectionBytes = heapBytes / 2048;
    readCalls = new WeightedSemaphore("read and administrative calls", heapBytes / 12);
    largeRequests = new WeightedSemaphore("large requests", heapBytes / 6, heapBytes / 12);
    parsedWrites = new WeightedSemaphore("parsed writes", heapBytes / 5, heapBytes / 7);
    parsedReads = new WeightedSemaphore("parsed reads", heapBytes / 16, heapBytes / 24);
    smallPages = new WeightedSemaphore("small pages", heapBytes / 32, heapBytes / 64);
    largePages = new WeightedSemaphore("large pages", heapBytes / 5, heapBytes / 10);
    sparePages = new WeightedSemaphore("spare pages", heapBytes / 32, Long.MAX_VALUE);
    groups = new WeightedSemaphore("groups of aggregates", heapBytes / 6);
    spareGroups = new WeightedSemaphore("spare groups", heapBytes / 32);
    unsentResponses = new WeightedSemaphore("unsent responses", heapBytes / 3, heapBytes / 6);
    maxPendingBytes = heapBytes / 5;
  }

  /** Also returns true if a pool that has no queue is about to reject reads. */
  boolean hasWaitingReads() {
    return isNearlyExhausted()
        || largePages.hasWaiters()
        || smallPages.hasWaiters()
        || groups.hasWaiters()
        || parsedReads.hasWaiters();
  }

  /** Covers the pools that a call uses until its caller has read its status. */
  boolean isNearlyExhausted() {
    // One call takes at most half of a pool, so it never causes this alone.
    return readCalls.getUsedFraction() > 0.75 || unsentResponses.getUsedFraction() > 0.75;
  }
}
