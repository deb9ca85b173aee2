package io.regionstore.gateway;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.WaiterQueue;
import java.util.concurrent.Executor;

/**
 * Bounds the pages that a shard's {@code ReadRows} calls hold. A call needs one permit per open
 * reader. It waits for its first permit, round-robin by connection, and never for a further one, so
 * calls cannot deadlock. An eighth of the permits is spare, for connections that hold few.
 */
final class ReadPermits {
  static final int MAX_WAITER_COUNT = 10_000;

  private final Executor loop;
  private final int permitCount;
  private final WaiterQueue<ConnectionUsage, Runnable> waiters = new WaiterQueue<>();
  private int regularUsedCount;
  private int spareUsedCount;

  ReadPermits(Executor loop, int permitCount) {
    this.loop = loop;
    this.permitCount = permitCount;
  }

  /**
   * Runs {@code waiter} once it holds one permit, which may be at once.
   *
   * @throws StoreException {@code UNAVAILABLE} if {@link #MAX_WAITER_COUNT} calls are waiting
   */
  void acquirePermit(ConnectionUsage usage, Runnable waiter) {
    if (canAcquirePermit(usage)) {
      addPermit(usage);
      waiter.run();
    } else if (waiters.getElementCount() < MAX_WAITER_COUNT) {
      waiters.addElement(usage, waiter);
    } else {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "%d reads are waiting, and this shard's share of %s is %d"
              .formatted(
                  waiters.getElementCount(), GatewaySettings.MAX_READ_PAGES.key(), permitCount));
    }
  }

  /** Takes a permit for reading ahead. Half of the permits are reserved for first permits. */
  boolean tryAcquireExtraPermit(ConnectionUsage usage) {
    if (regularUsedCount + spareUsedCount >= permitCount / 2) {
      return false;
    }
    addPermit(usage);
    return true;
  }

  boolean hasWaiters() {
    return waiters.getElementCount() > 0;
  }

  /** Has no effect if a permit is already assigned to {@code waiter}. */
  void removeWaiter(ConnectionUsage usage, Runnable waiter) {
    waiters.removeElement(usage, waiter);
  }

  void releasePermits(ConnectionUsage usage, int releasedCount) {
    int releasedSpareCount = Math.min(releasedCount, usage.sparePermitCount);
    usage.permitCount -= releasedCount;
    usage.sparePermitCount -= releasedSpareCount;
    spareUsedCount -= releasedSpareCount;
    regularUsedCount -= releasedCount - releasedSpareCount;
    while (regularUsedCount + spareUsedCount < permitCount) {
      ConnectionUsage nextUsage = waiters.findOwner(this::canAcquirePermit);
      if (nextUsage == null) {
        return;
      }
      addPermit(nextUsage);
      loop.execute(waiters.takeFirstElement(nextUsage));
    }
  }

  private boolean hasRegularPermit() {
    return regularUsedCount < permitCount - permitCount / 8;
  }

  private boolean canAcquirePermit(ConnectionUsage usage) {
    return hasRegularPermit()
        || (spareUsedCount < permitCount / 8 && usage.permitCount <= permitCount / 64);
  }

  private void addPermit(ConnectionUsage usage) {
    if (hasRegularPermit()) {
      regularUsedCount++;
    } else {
      spareUsedCount++;
      usage.sparePermitCount++;
    }
    usage.permitCount++;
  }
}
