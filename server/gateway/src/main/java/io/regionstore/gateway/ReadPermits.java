package io.regionstore.gateway;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.concurrent.Executor;

/**
 * Bounds the pages that a shard's {@code ReadRows} calls hold. A call needs one permit per open
 * reader. It waits for its first permit, round-robin by connection, and never for a further one, so
 * calls cannot deadlock. The last eighth of the permits is for connections that hold few.
 */
final class ReadPermits {
  static final int MAX_WAITER_COUNT = 10_000;

  private final Executor loop;
  private final int permitCount;
  private final WaiterQueue<ConnectionUsage, Runnable> waiters = new WaiterQueue<>();
  private int usedCount;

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
      addPermits(usage, 1);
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
    if (usedCount >= permitCount / 2) {
      return false;
    }
    addPermits(usage, 1);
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
    addPermits(usage, -releasedCount);
    while (usedCount < permitCount) {
      ConnectionUsage nextUsage = waiters.findOwner(this::canAcquirePermit);
      if (nextUsage == null) {
        return;
      }
      addPermits(nextUsage, 1);
      loop.execute(waiters.takeFirstElement(nextUsage));
    }
  }

  private boolean canAcquirePermit(ConnectionUsage usage) {
    boolean holdsFewPermits = usage.permitCount <= permitCount / 64;
    return usedCount < permitCount - (holdsFewPermits ? 0 : permitCount / 8);
  }

  private void addPermits(ConnectionUsage usage, int addedCount) {
    usedCount += addedCount;
    usage.permitCount += addedCount;
  }
}
