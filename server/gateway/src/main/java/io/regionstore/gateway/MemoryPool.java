package io.regionstore.gateway;

import java.util.Objects;
import java.util.concurrent.Executor;

/**
 * A limit in bytes that all shards of a gateway share. Waiters are served round-robin by owner, and
 * in FIFO order within one. Thread-safe.
 */
final class MemoryPool {
  private final String name;
  private final long capacityBytes;
  private final long maxReservationBytes;
  private final WaiterQueue<Object, Reservation> waiters = new WaiterQueue<>();
  private long usedBytes;

  /** A reservation counts as at most {@code maxReservationBytes}, so that one of any size fits. */
  MemoryPool(String name, long capacityBytes, long maxReservationBytes) {
    this.name = name;
    this.capacityBytes = capacityBytes;
    this.maxReservationBytes = maxReservationBytes;
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  synchronized long getUsedBytes() {
    return usedBytes;
  }

  synchronized double getUsedFraction() {
    return (double) usedBytes / capacityBytes;
  }

  synchronized boolean hasWaiters() {
    return waiters.getElementCount() > 0;
  }

  /** All reservations without an owner wait in one queue. */
  Reservation createReservation() {
    return createReservation(this);
  }

  Reservation createReservation(Object owner) {
    return new Reservation(owner);
  }

  private void grantWaiters() {
    while (hasWaiters()) {
      Object owner = Objects.requireNonNull(waiters.findOwner(_ -> true));
      if (usedBytes + waiters.getFirstElement(owner).requestedBytes > capacityBytes) {
        return;
      }
      Reservation waiter = waiters.takeFirstElement(owner);
      waiter.reservedBytes = waiter.requestedBytes;
      usedBytes += waiter.reservedBytes;
      waiter.grantListener.run();
    }
  }

  /** A resizable share of the pool, initially empty. It is used on one event loop. */
  final class Reservation {
    private final Object owner;

    // Guarded by the pool.
    private long reservedBytes;
    private long requestedBytes;
    private Runnable grantListener = () -> {};

    /** Incremented by each release, which cancels the callback of an earlier grant. */
    private int generation;

    private Reservation(Object owner) {
      this.owner = owner;
    }

    boolean tryResize(long sizeBytes) {
      return tryResize(sizeBytes, capacityBytes);
    }

    /** Returns false, with no effect, if growth would take the pool above {@code maxUsedBytes}. */
    boolean tryResize(long sizeBytes, long maxUsedBytes) {
      synchronized (MemoryPool.this) {
        long growthBytes = Math.min(sizeBytes, maxReservationBytes) - reservedBytes;
        if (growthBytes > 0 && usedBytes + growthBytes > Math.min(maxUsedBytes, capacityBytes)) {
          return false;
        }
        reservedBytes += growthBytes;
        usedBytes += growthBytes;
        grantWaiters();
        return true;
      }
    }

    /**
     * Runs {@code callback} once this empty reservation holds {@code sizeBytes}: at once, or later
     * on {@code loop}.
     */
    void acquireBytes(long sizeBytes, Executor loop, Runnable callback) {
      synchronized (MemoryPool.this) {
        if ((sizeBytes > 0 && hasWaiters()) || !tryResize(sizeBytes)) {
          int expectedGeneration = generation;
          requestedBytes = Math.min(sizeBytes, maxReservationBytes);
          grantListener = () -> loop.execute(() -> runUnlessReleased(expectedGeneration, callback));
          waiters.addElement(owner, this);
          return;
        }
      }
      callback.run();
    }

    /** Also cancels a wait. */
    void releaseBytes() {
      generation++;
      synchronized (MemoryPool.this) {
        waiters.removeElement(owner, this);
        tryResize(0);
      }
    }

    String describeExhaustion() {
      return "the gateway's memory for %s is exhausted: %d of %d bytes are in use"
          .formatted(name, getUsedBytes(), capacityBytes);
    }

    private void runUnlessReleased(int expectedGeneration, Runnable callback) {
      if (generation == expectedGeneration) {
        callback.run();
      }
    }
  }
}
