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
  private final ConnectionUsage usage;
  private MemoryPool pool;
  private MemoryPool.Reservation reservation;
  private long reservedBytes;

  PageReservation(GatewayMemory memory, ConnectionUsage usage) {
    this.memory = memory;
    this.usage = usage;
    pool = memory.smallPages;
    reservation = pool.createReservation(usage);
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
    if (!tryResizeInRegularPool(sizeBytes, isPrefetch)
        && (isPrefetch || !tryResizeInSparePool(sizeBytes))) {
      return false;
    }
    setReservedBytes(sizeBytes);
    return true;
  }

  /** As {@link MemoryPool.Reservation#acquireBytes}. */
  void acquireBytes(long sizeBytes, Executor loop, Runnable callback) {
    if (tryResize(sizeBytes, /* isPrefetch= */ false)) {
      callback.run();
    } else {
      selectPool(sizeBytes);
      setReservedBytes(sizeBytes);
      reservation.acquireBytes(sizeBytes, loop, callback);
    }
  }

  void releaseBytes() {
    reservation.releaseBytes();
    setReservedBytes(0);
  }

  private boolean tryResizeInRegularPool(long sizeBytes, boolean isPrefetch) {
    if (sizeBytes > reservedBytes) {
      selectPool(sizeBytes);
      if (reservedBytes == 0 && pool.hasWaiters()) {
        return false;
      }
    }
    return reservation.tryResize(sizeBytes, pool.getCapacityBytes() / (isPrefetch ? 2 : 1));
  }

  private boolean tryResizeInSparePool(long sizeBytes) {
    if (usage.pageBytes - reservedBytes > memory.sparePages.getCapacityBytes() / 8) {
      return false;
    }
    setPool(memory.sparePages);
    return reservation.tryResize(sizeBytes);
  }

  private void setReservedBytes(long sizeBytes) {
    usage.pageBytes += sizeBytes - reservedBytes;
    reservedBytes = sizeBytes;
  }

  private void selectPool(long sizeBytes) {
    setPool(sizeBytes <= MAX_SMALL_PAGE_BYTES ? memory.smallPages : memory.largePages);
  }

  private void setPool(MemoryPool newPool) {
    if (!newPool.equals(pool)) {
      releaseBytes();
      pool = newPool;
      reservation = newPool.createReservation(usage);
    }
  }
}
