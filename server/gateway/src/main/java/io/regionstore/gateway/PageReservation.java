package io.regionstore.gateway;

import io.regionstore.client.ScanPage;
import io.regionstore.protocol.Limits;
import java.util.concurrent.Executor;

/** The memory of one page of a {@code ReadRows} call, in the pool for its size. */
final class PageReservation {
  private static final int MAX_SMALL_PAGE_BYTES = 32 << 10;

  /** The value that is being sent is a copy, which matters only in a page above this size. */
  private static final int MAX_ORDINARY_PAGE_BYTES = 1 << 20;

  private final GatewayMemory memory;
  private MemoryPool pool;
  private MemoryPool.Reservation reservation;
  private long reservedBytes;

  PageReservation(GatewayMemory memory) {
    this.memory = memory;
    pool = memory.smallPages;
    reservation = pool.createReservation();
  }

  static long estimatePageBytes(ScanPage page) {
    long sizeBytes = page.estimateHeapBytes();
    return sizeBytes <= MAX_ORDINARY_PAGE_BYTES
        ? sizeBytes
        : sizeBytes + Math.min(sizeBytes, Limits.MAX_VALUE_BYTES);
  }

  /**
   * Returns false if {@code sizeBytes} are unavailable. Prefetched pages get only half of a pool,
   * because their call may have to wait for the memory of an earlier page before it can send them.
   */
  boolean tryResize(long sizeBytes, boolean isPrefetch) {
    if (sizeBytes > reservedBytes) {
      selectPool(sizeBytes);
      if (reservedBytes == 0 && pool.hasWaiters()) {
        return false;
      }
    }
    if (!reservation.tryResize(sizeBytes, pool.getCapacityBytes() / (isPrefetch ? 2 : 1))) {
      return false;
    }
    reservedBytes = sizeBytes;
    return true;
  }

  /** As {@link MemoryPool.Reservation#acquireBytes}. */
  void acquireBytes(long sizeBytes, Executor loop, Runnable callback) {
    selectPool(sizeBytes);
    reservedBytes = sizeBytes;
    reservation.acquireBytes(sizeBytes, loop, callback);
  }

  void releaseBytes() {
    reservation.releaseBytes();
    reservedBytes = 0;
  }

  private void selectPool(long sizeBytes) {
    MemoryPool newPool = sizeBytes <= MAX_SMALL_PAGE_BYTES ? memory.smallPages : memory.largePages;
    if (!newPool.equals(pool)) {
      releaseBytes();
      pool = newPool;
      reservation = newPool.createReservation();
    }
  }
}
