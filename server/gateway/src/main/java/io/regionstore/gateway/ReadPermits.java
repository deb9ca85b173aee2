package io.regionstore.gateway;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Executor;

/**
 * Bounds the pages that a shard's {@code ReadRows} calls hold. A call needs one permit per open
 * reader. It waits for its first permit in arrival order, and never for a further one, so calls
 * cannot deadlock.
 */
final class ReadPermits {
  static final int MAX_WAITER_COUNT = 10_000;

  private final Executor loop;
  private final int permitCount;
  private final SequencedSet<Runnable> waiters = new LinkedHashSet<>();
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
  void acquirePermit(Runnable waiter) {
    if (usedCount < permitCount) {
      usedCount++;
      waiter.run();
    } else if (waiters.size() < MAX_WAITER_COUNT) {
      waiters.add(waiter);
    } else {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "%d reads are waiting, and this shard's share of %s is %d"
              .formatted(waiters.size(), GatewaySettings.MAX_READ_PAGES.key(), permitCount));
    }
  }

  /** Takes a permit for reading ahead. Half of the permits are reserved for first permits. */
  boolean tryAcquireExtraPermit() {
    if (usedCount >= permitCount / 2) {
      return false;
    }
    usedCount++;
    return true;
  }

  /** Has no effect if a permit is already assigned to {@code waiter}. */
  void removeWaiter(Runnable waiter) {
    waiters.remove(waiter);
  }

  void releasePermits(int releasedCount) {
    usedCount -= releasedCount;
    while (usedCount < permitCount && !waiters.isEmpty()) {
      usedCount++;
      loop.execute(waiters.removeFirst());
    }
  }
}
