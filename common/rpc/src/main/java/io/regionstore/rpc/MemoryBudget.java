package io.regionstore.rpc;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the bytes that all connections hold for one purpose. Thread-safe.
 *
 * <p>A connection may hold as many bytes as it leaves free, so large frames leave room for small
 * ones. One frame at a time, the overflow frame, is admitted beyond the limit, so a frame of any
 * size can complete.
 */
final class MemoryBudget {
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong rejectionCount = new AtomicLong();
  private final AtomicBoolean hasOverflowFrame = new AtomicBoolean();

  MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  Account createAccount() {
    return new Account();
  }

  long getRejectionCount() {
    return rejectionCount.get();
  }

  boolean isEmpty() {
    return usedBytes.get() == 0 && !hasOverflowFrame.get();
  }

  /** The bytes of one connection. Confined to its event loop. */
  final class Account {
    private long countedBytes;
    private long overflowBytes;

    long getHeldBytes() {
      return countedBytes + overflowBytes;
    }

    boolean tryReserveBytes(long sizeBytes) {
      for (long used = usedBytes.get();
          countedBytes + sizeBytes <= limitBytes - used - sizeBytes;
          used = usedBytes.get()) {
        if (usedBytes.compareAndSet(used, used + sizeBytes)) {
          countedBytes += sizeBytes;
          return true;
        }
      }
      if (hasOverflowFrame.compareAndSet(false, true)) {
        overflowBytes = Math.max(1, sizeBytes);
        return true;
      }
      rejectionCount.incrementAndGet();
      return false;
    }

    /** Replaces all reservations by {@code heldBytes}, whatever the limit. */
    void setHeldBytes(long heldBytes) {
      long releasedBytes = getHeldBytes() - heldBytes;
      if (overflowBytes > 0 && releasedBytes > 0) {
        overflowBytes = Math.max(0, overflowBytes - releasedBytes);
        if (overflowBytes == 0) {
          hasOverflowFrame.set(false);
        }
      }
      long addedBytes = heldBytes - overflowBytes - countedBytes;
      if (addedBytes != 0) {
        countedBytes += addedBytes;
        usedBytes.addAndGet(addedBytes);
      }
    }
  }
}
