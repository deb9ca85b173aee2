package io.regionstore.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * An asynchronous semaphore whose permits are bytes. Waiters are served round-robin by owner, and
 * in FIFO order within one. The holder of a reservation must not wait for another of the same
 * semaphore. Thread-safe.
 */
public final class WeightedSemaphore {
  private final String name;
  private final long capacityBytes;
  private final long maxReservationBytes;

  // These, and the sizes of each reservation, are guarded by this object's monitor.
  private final WaiterQueue<Object, Reservation> waiters = new WaiterQueue<>();
  private long usedBytes;
  private long waitingBytes;

  /** A reservation that exceeds {@code capacityBytes} is granted alone. */
  public WeightedSemaphore(String name, long capacityBytes) {
    this(name, capacityBytes, capacityBytes);
  }

  /** A reservation counts as at most {@code maxReservationBytes}, so that one of any size fits. */
  public WeightedSemaphore(String name, long capacityBytes, long maxReservationBytes) {
    this.name = name;
    this.capacityBytes = capacityBytes;
    this.maxReservationBytes = maxReservationBytes;
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  public synchronized long getUsedBytes() {
    return usedBytes;
  }

  public synchronized double getUsedFraction() {
    return (double) usedBytes / capacityBytes;
  }

  public synchronized long getWaitingBytes() {
    return waitingBytes;
  }

  public synchronized boolean hasWaiters() {
    return waiters.getElementCount() > 0;
  }

  /** All reservations without an owner wait in one queue. */
  public Reservation createReservation() {
    return createReservation(this);
  }

  public Reservation createReservation(Object owner) {
    return new Reservation(owner);
  }

  /**
   * Reserves {@code sizeBytes} from the start of {@code task} until its result completes. The task
   * starts within this call if those bytes are free or zero, and otherwise later on {@code loop}.
   */
  public <T> CompletableFuture<T> runTask(
      Executor loop, long sizeBytes, Function<Reservation, CompletableFuture<T>> task) {
    Reservation reservation = createReservation();
    var grant = new CompletableFuture<Void>();
    CompletableFuture<T> result =
        reservation.acquireOrEnqueue(sizeBytes, () -> grant.complete(null))
            ? Futures.invoke(() -> task.apply(reservation))
            : grant.thenComposeAsync(granted -> task.apply(reservation), loop);
    return result.whenComplete((value, failure) -> reservation.releaseBytes());
  }

  /** For a semaphore of one event loop. A waiting task starts within the release of its bytes. */
  public <T> CompletableFuture<T> runTask(long sizeBytes, Supplier<CompletableFuture<T>> task) {
    return runTask(Runnable::run, sizeBytes, reservation -> task.get());
  }

  /** Returns the listeners of the granted waiters, which the caller runs outside the monitor. */
  private List<Runnable> grantWaiters() {
    if (!hasWaiters()) {
      return List.of();
    }
    var listeners = new ArrayList<Runnable>();
    while (hasWaiters()) {
      Object owner = Objects.requireNonNull(waiters.findOwner(anyOwner -> true));
      if (usedBytes + waiters.getFirstElement(owner).requestedBytes > capacityBytes) {
        break;
      }
      Reservation waiter = waiters.takeFirstElement(owner);
      waitingBytes -= waiter.requestedBytes;
      waiter.setReservedBytes(waiter.requestedBytes);
      listeners.add(waiter.grantListener);
    }
    return listeners;
  }

  /** A resizable share of the capacity, initially empty. */
  public final class Reservation {
    private final Object owner;
    private long reservedBytes;
    private long requestedBytes;
    private Runnable grantListener = () -> {};

    /** A release cancels the callback of an earlier grant. */
    private volatile long releaseCount;

    private Reservation(Object owner) {
      this.owner = owner;
    }

    /**
     * Runs {@code callback} once this empty reservation holds {@code sizeBytes}: at once, or later
     * on {@code loop}, which must be the thread that releases it.
     */
    public void acquireBytes(long sizeBytes, Executor loop, Runnable callback) {
      long expectedReleaseCount = releaseCount;
      if (acquireOrEnqueue(
          sizeBytes, () -> loop.execute(() -> runUnlessReleased(expectedReleaseCount, callback)))) {
        callback.run();
      }
    }

    public boolean tryResize(long sizeBytes) {
      return tryResize(sizeBytes, capacityBytes);
    }

    /**
     * Returns false, with no effect, if growth would raise the usage above {@code maxUsedBytes}.
     */
    public boolean tryResize(long sizeBytes, long maxUsedBytes) {
      List<Runnable> listeners;
      synchronized (WeightedSemaphore.this) {
        if (!trySetReservedBytes(sizeBytes, maxUsedBytes)) {
          return false;
        }
        listeners = grantWaiters();
      }
      listeners.forEach(Runnable::run);
      return true;
    }

    /**
     * Raises a task's reservation to {@code totalBytes} without waiting, and returns whether it now
     * covers them. An empty one does not overtake waiters, and one whose task has ended stays
     * empty.
     */
    public boolean tryGrowTo(long totalBytes) {
      synchronized (WeightedSemaphore.this) {
        return releaseCount == 0
            && (reservedBytes > 0 || !hasWaiters())
            && trySetReservedBytes(Math.max(totalBytes, reservedBytes), capacityBytes);
      }
    }

    /** Also cancels a wait. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // Every write holds the monitor.
    public void releaseBytes() {
      List<Runnable> listeners;
      synchronized (WeightedSemaphore.this) {
        releaseCount++;
        if (waiters.removeElement(owner, this)) {
          waitingBytes -= requestedBytes;
        }
        setReservedBytes(0);
        listeners = grantWaiters();
      }
      listeners.forEach(Runnable::run);
    }

    public String describeExhaustion() {
      return "memory for %s is exhausted: %d of %d bytes are in use"
          .formatted(name, getUsedBytes(), capacityBytes);
    }

    /** Returns whether the bytes are reserved. Otherwise {@code listener} runs once they are. */
    private boolean acquireOrEnqueue(long sizeBytes, Runnable listener) {
      synchronized (WeightedSemaphore.this) {
        if ((sizeBytes == 0 || !hasWaiters()) && trySetReservedBytes(sizeBytes, capacityBytes)) {
          return true;
        }
        requestedBytes = Math.min(sizeBytes, maxReservationBytes);
        grantListener = listener;
        waitingBytes += requestedBytes;
        waiters.addElement(owner, this);
        return false;
      }
    }

    private boolean trySetReservedBytes(long sizeBytes, long maxUsedBytes) {
      long countedBytes = Math.min(sizeBytes, maxReservationBytes);
      long growthBytes = countedBytes - reservedBytes;
      if (growthBytes > 0 && usedBytes + growthBytes > Math.min(maxUsedBytes, capacityBytes)) {
        return false;
      }
      setReservedBytes(countedBytes);
      return true;
    }

    private void setReservedBytes(long sizeBytes) {
      usedBytes += sizeBytes - reservedBytes;
      reservedBytes = sizeBytes;
    }

    private void runUnlessReleased(long expectedReleaseCount, Runnable callback) {
      if (releaseCount == expectedReleaseCount) {
        callback.run();
      }
    }
  }
}
