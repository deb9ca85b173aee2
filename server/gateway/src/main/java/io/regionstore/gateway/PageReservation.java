package io.regionstore.gateway;

import io.regionstore.client.ScanPage;
import io.regionstore.protocol.Limits;
import io.regionstore.runtime.WeightedSemaphore;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The memory of one page of a call, in the pool for its size. */
final class PageReservation {
  private static final int MAX_SMALL_PAGE_BYTES = 32 << 10;

  /** The value that is being sent is a copy, which matters only in a page above this size. */
  private static final int MAX_ORDINARY_PAGE_BYTES = 1 << 20;

  private record PendingRequest(long sizeBytes, Executor loop, Runnable callback) {}

  private final GatewayMemory memory;
  private final ConnectionUsage usage;
  private WeightedSemaphore pool;
  private WeightedSemaphore.Reservation reservation;
  private long reservedBytes;
  private @Nullable PendingRequest pendingRequest;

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
   * Returns false, with no effect, if {@code sizeBytes} are unavailable. Prefetched pages get only
   * half of a pool, because their call may have to wait for the memory of an earlier page before it
   * can send them.
   */
  boolean tryResize(long sizeBytes, boolean isPrefetch) {
    if (!tryResizeInRegularPool(sizeBytes, isPrefetch)
        && (isPrefetch || !tryResizeInSparePool(sizeBytes))) {
      return false;
    }
    setReservedBytes(sizeBytes);
    return true;
  }

  /** As {@link WeightedSemaphore.Reservation#acquireBytes}. */
  void acquireBytes(long sizeBytes, Executor loop, Runnable callback) {
    if (tryResize(sizeBytes, /* isPrefetch= */ false)) {
      callback.run();
    } else {
      releaseReservation();
      pool = selectPool(sizeBytes);
      reservation = pool.createReservation(usage);
      pendingRequest = new PendingRequest(sizeBytes, loop, callback);
      usage.waitingPages.add(this);
      reservation.acquireBytes(sizeBytes, loop, this::completePendingRequest);
    }
  }

  void releaseBytes() {
    usage.waitingPages.remove(this);
    pendingRequest = null;
    releaseReservation();
  }

  private void releaseReservation() {
    reservation.releaseBytes();
    setReservedBytes(0);
  }

  private void moveWaitersToSparePool() {
    while (!usage.waitingPages.isEmpty()) {
      PageReservation page = usage.waitingPages.getFirst();
      if (!page.tryResizeInSparePool(page.getPendingRequest().sizeBytes)) {
        return;
      }
      page.completePendingRequest();
    }
  }

  private PendingRequest getPendingRequest() {
    return Objects.requireNonNull(pendingRequest);
  }

  private void completePendingRequest() {
    PendingRequest request = getPendingRequest();
    pendingRequest = null;
    usage.waitingPages.remove(this);
    setReservedBytes(request.sizeBytes);
    request.callback.run();
  }

  private boolean tryResizeInRegularPool(long sizeBytes, boolean isPrefetch) {
    WeightedSemaphore newPool = sizeBytes > reservedBytes ? selectPool(sizeBytes) : pool;
    boolean isSamePool = newPool.equals(pool);
    if (sizeBytes > reservedBytes && (reservedBytes == 0 || !isSamePool) && newPool.hasWaiters()) {
      return false;
    }
    WeightedSemaphore.Reservation newReservation =
        isSamePool ? reservation : newPool.createReservation(usage);
    if (!newReservation.tryResize(sizeBytes, newPool.getCapacityBytes() / (isPrefetch ? 2 : 1))) {
      return false;
    }
    if (!isSamePool) {
      releaseReservation();
      pool = newPool;
      reservation = newReservation;
    }
    return true;
  }

  /** A failure has no effect, so a waiting page keeps its position in its regular pool. */
  private boolean tryResizeInSparePool(long sizeBytes) {
    if (usage.pageBytes - reservedBytes > memory.sparePages.getCapacityBytes() / 8) {
      return false;
    }
    WeightedSemaphore.Reservation spareReservation = memory.sparePages.createReservation(usage);
    if (!spareReservation.tryResize(sizeBytes)) {
      return false;
    }
    releaseReservation();
    pool = memory.sparePages;
    reservation = spareReservation;
    return true;
  }

  private void setReservedBytes(long sizeBytes) {
    long addedBytes = sizeBytes - reservedBytes;
    usage.pageBytes += addedBytes;
    reservedBytes = sizeBytes;
    if (addedBytes < 0 && !usage.waitingPages.isEmpty()) {
      usage.waitingPages.getFirst().getPendingRequest().loop.execute(this::moveWaitersToSparePool);
    }
  }

  private WeightedSemaphore selectPool(long sizeBytes) {
    return sizeBytes <= MAX_SMALL_PAGE_BYTES ? memory.smallPages : memory.largePages;
  }
}
