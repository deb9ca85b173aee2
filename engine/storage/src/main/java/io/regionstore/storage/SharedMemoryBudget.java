package io.regionstore.storage;

import io.regionstore.runtime.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Starts the tasks of several event loops in order, while their reservations fit a capacity. A task
 * that exceeds it runs alone. A task must not wait for another of the same budget. Thread-safe.
 */
public final class SharedMemoryBudget {
  private final long capacityBytes;

  // The remaining state, and that of each reservation, is guarded by this object's monitor.
  private final Queue<Reservation> waiters = new ArrayDeque<>();
  private long usedBytes;

  public SharedMemoryBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /**
   * Reserves {@code sizeBytes} from the start of {@code task} until its result completes. The task
   * starts within this call if those bytes are free or zero, and otherwise later on {@code loop}.
   */
  public <T> CompletableFuture<T> runTask(
      Executor loop, long sizeBytes, Function<Reservation, CompletableFuture<T>> task) {
    var reservation = new Reservation(Math.min(sizeBytes, capacityBytes));
    CompletableFuture<T> result =
        admitOrEnqueue(reservation)
            ? Futures.invoke(() -> task.apply(reservation))
            : reservation.admission.thenComposeAsync(_ -> task.apply(reservation), loop);
    return result.whenComplete(
        (_, _) -> releaseAndAdmit(reservation).forEach(next -> next.admission.complete(null)));
  }

  /** Returns the total of the tasks that have not been admitted, each up to the capacity. */
  public synchronized long getWaitingBytes() {
    return waiters.stream().mapToLong(waiter -> waiter.sizeBytes).sum();
  }

  private synchronized boolean admitOrEnqueue(Reservation reservation) {
    if (reservation.sizeBytes == 0 || (waiters.isEmpty() && tryAddBytes(reservation.sizeBytes))) {
      return true;
    }
    waiters.add(reservation);
    return false;
  }

  /** Returns the waiters whose bytes are now reserved. */
  private synchronized List<Reservation> releaseAndAdmit(Reservation reservation) {
    usedBytes -= reservation.sizeBytes;
    reservation.isReleased = true;
    var admitted = new ArrayList<Reservation>();
    while (!waiters.isEmpty() && tryAddBytes(waiters.element().sizeBytes)) {
      admitted.add(waiters.remove());
    }
    return admitted;
  }

  private boolean tryAddBytes(long sizeBytes) {
    if (usedBytes + sizeBytes > capacityBytes) {
      return false;
    }
    usedBytes += sizeBytes;
    return true;
  }

  /** The bytes of one task. */
  public final class Reservation {
    private final CompletableFuture<Void> admission = new CompletableFuture<>();
    private long sizeBytes;
    private boolean isReleased;

    private Reservation(long sizeBytes) {
      this.sizeBytes = sizeBytes;
    }

    /**
     * Raises this reservation to {@code totalBytes} without waiting, and returns whether it now
     * covers them. An empty reservation does not overtake waiting tasks.
     */
    public boolean tryGrowTo(long totalBytes) {
      synchronized (SharedMemoryBudget.this) {
        long addedBytes = Math.max(0, Math.min(totalBytes, capacityBytes) - sizeBytes);
        if (isReleased || (sizeBytes == 0 && !waiters.isEmpty()) || !tryAddBytes(addedBytes)) {
          return false;
        }
        sizeBytes += addedBytes;
        return true;
      }
    }
  }
}
